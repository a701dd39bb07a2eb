//! Chooses the server for each chain, and moves on when one fails or names the sequencer.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::refuse_field;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use buttonwood_protocol::limits::MAX_CHAINS;
use buttonwood_runtime::Host;
use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::TrustRoots;
use crate::failure::Failure;
use crate::reachability::Prober;
use crate::retry_budget::RetryBudget;
use crate::server::Server;
use crate::silence_detector::ServerList;

const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Routes {
    /// Never empty.
    servers: Vec<Arc<Server>>,
    known_servers: ServerList,
    pub trust_roots: TrustRoots,
    state: Mutex<State>,
    prober: Prober,
    /// Held during a probe.
    probed_at: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct State {
    /// The server for a chain without a route.
    default_index: usize,
    /// The key `None` stands for the calls that concern no chain.
    by_chain: HashMap<Option<ChainId>, Route>,
    /// The servers that the latest probe found silent. Never all of them.
    silent_indexes: Vec<usize>,
    /// Only for chains that have answered `OVERLOADED`.
    retry_budgets: HashMap<Option<ChainId>, Arc<RetryBudget>>,
}

#[derive(Clone)]
struct Route {
    server_index: usize,
    /// A sequencer that a server named. It is used until it fails.
    redirect: Option<Arc<Server>>,
}

/// Returns whether another server may answer differently.
fn is_server_specific(code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(
        code,
        Unavailable | NotSequencer | WrongChain | ChainStopped | InvalidResponse | Unauthenticated
    )
}

async fn try_connection(address: String) -> bool {
    TcpStream::connect(address).await.is_ok()
}

pub(crate) async fn partition_by_distance(
    urls: &[impl AsRef<str>],
    trust_roots: &TrustRoots,
) -> Result<(Vec<String>, Vec<String>), ApiError> {
    let mut servers = Vec::new();
    for url in urls.iter().map(AsRef::as_ref) {
        let server = Server::new(url, trust_roots, &ServerList::default())?;
        servers.push((url.to_owned(), server.address.clone()));
    }
    Ok(Host::real().partition_by_distance(servers).await)
}

impl State {
    fn get_route(&self, chain: Option<ChainId>) -> Route {
        let route = self.by_chain.get(&chain).cloned();
        route.unwrap_or(Route { server_index: self.default_index, redirect: None })
    }
}

impl Routes {
    pub fn new(urls: &[impl AsRef<str>], trust_roots: TrustRoots) -> Result<Self, ApiError> {
        Self::build(urls, trust_roots, ServerList::default())
    }

    /// The new routes have their own connections, and share the measured speeds of servers.
    pub fn with_urls(&self, urls: &[impl AsRef<str>]) -> Result<Self, ApiError> {
        Self::build(urls, self.trust_roots.clone(), self.known_servers.create_sibling())
    }

    fn build(
        urls: &[impl AsRef<str>],
        trust_roots: TrustRoots,
        known_servers: ServerList,
    ) -> Result<Self, ApiError> {
        if urls.is_empty() {
            return Err(refuse_field("urls", "at least one URL is required"));
        }
        let servers: Vec<_> = urls
            .iter()
            .map(|url| Server::new(url.as_ref(), &trust_roots, &known_servers))
            .collect::<Result<_, _>>()?;
        known_servers.set_servers(&servers);
        let (state, prober) = Default::default();
        Ok(Self { servers, known_servers, trust_roots, state, prober, probed_at: None.into() })
    }

    pub fn get_servers(&self) -> &[Arc<Server>] {
        &self.servers
    }

    /// First moves the routes off a server that was found slow.
    fn lock_routes(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        if let Some((slow_index, new_index)) = self.known_servers.replacement.lock().take() {
            let State { default_index, by_chain, .. } = &mut *state;
            let indexes = by_chain.values_mut().map(|route| &mut route.server_index);
            for index in indexes.chain([default_index]).filter(|index| **index == slow_index) {
                *index = new_index;
            }
        }
        state
    }

    pub fn select_server(&self, chain: Option<ChainId>, follows_redirects: bool) -> Arc<Server> {
        let route = self.lock_routes().get_route(chain);
        let redirect = route.redirect.filter(|_| follows_redirects);
        redirect.unwrap_or_else(|| self.servers[route.server_index].clone())
    }

    /// Moves every route to the server at `index` of [`Self::get_servers`].
    pub fn prefer_server(&self, index: usize) {
        let mut state = self.state.lock();
        state.default_index = index;
        state.by_chain.clear();
    }

    /// Returns the budget of the calls to `chain` that are retried after `OVERLOADED`.
    pub fn get_retry_budget(&self, chain: Option<ChainId>) -> Arc<RetryBudget> {
        let chain = chain.filter(|chain| (chain.0 as usize) < MAX_CHAINS);
        self.state.lock().retry_budgets.entry(chain).or_default().clone()
    }

    pub fn record_success(&self, chain: Option<ChainId>) {
        if let Some(budget) = self.state.lock().retry_budgets.get(&chain) {
            budget.record_success();
        }
    }

    /// Returns whether a failure with `code` calls for [`Self::leave_silent_servers`]. A server that
    /// was silent may have returned, and may be the only one that can answer.
    pub fn needs_probe(&self, code: ErrorCode) -> bool {
        code == ErrorCode::Unavailable
            || is_server_specific(code) && !self.state.lock().silent_indexes.is_empty()
    }

    /// Runs [`Self::leave_silent_servers`] in the background, unless it is running or has just run.
    pub fn spawn_probe(self: &Arc<Self>) {
        if self.probed_at.try_lock().is_ok_and(|probed_at| self.is_probe_due(*probed_at)) {
            let routes = self.clone();
            tokio::spawn(async move { routes.leave_silent_servers().await });
        }
    }

    fn is_probe_due(&self, probed_at: Option<Instant>) -> bool {
        self.servers.len() >= 3 && probed_at.is_none_or(|time| time.elapsed() >= MIN_PROBE_INTERVAL)
    }

    /// Moves every route off the servers whose hosts are silent. Hosts often fail together, and a
    /// call would wait for each one's connect timeout.
    pub async fn leave_silent_servers(&self) {
        let mut probed_at = self.probed_at.lock().await;
        if !self.is_probe_due(*probed_at) {
            return;
        }
        // Also before the probe, which its caller may cancel.
        *probed_at = Some(Instant::now());
        let attempts = self.servers.iter().map(|server| server.address.clone()).map(try_connection);
        let silent_indexes = self.prober.list_silent_servers(Vec::from_iter(attempts)).await;
        self.state.lock().silent_indexes.clone_from(&silent_indexes);
        for index in silent_indexes {
            self.servers[index].mark_silent(MIN_PROBE_INTERVAL);
            self.record_failure(
                None,
                &self.servers[index],
                &Failure::from_lost_connection("silent"),
            );
        }
        *probed_at = Some(Instant::now());
    }

    /// Moves the route only if it still leads to `server`, so that concurrent failures move it once.
    pub fn record_failure(&self, chain: Option<ChainId>, server: &Arc<Server>, failure: &Failure) {
        if !(is_server_specific(failure.error.code) || failure.error.is_server_overloaded)
            || chain.is_some_and(|chain| chain.0 as usize >= MAX_CHAINS)
        {
            return;
        }
        let mut state = self.lock_routes();
        let silent_indexes = state.silent_indexes.clone();
        let skip_server = |index: usize| {
            if !Arc::ptr_eq(&self.servers[index], server) {
                return index;
            }
            let mut later_indexes = (index + 1..).map(|later| later % self.servers.len());
            later_indexes.find(|later| !silent_indexes.contains(later)).expect("one has accepted")
        };
        let leave_server = |route: &mut Route| {
            route.server_index = skip_server(route.server_index);
            route.redirect.take_if(|redirect| Arc::ptr_eq(redirect, server));
        };
        if failure.is_server_down {
            state.default_index = skip_server(state.default_index);
            state.by_chain.values_mut().for_each(leave_server);
            return;
        }
        let mut route = state.get_route(chain);
        leave_server(&mut route);
        if let Some(address) = &failure.sequencer_address
            && route.redirect.is_none()
        {
            // A redirect never leaves TLS.
            let url = if server.is_tls { format!("https://{address}") } else { address.clone() };
            let has_address = |known: &&Arc<Server>| known.url.trim_start_matches("http://") == url;
            let known = self.servers.iter().find(has_address).cloned();
            route.redirect =
                known.or_else(|| Server::new(&url, &self.trust_roots, &self.known_servers).ok());
            route.redirect.iter().for_each(|server| server.detector.slowness.mark_sequencer());
        }
        state.by_chain.insert(chain, route);
    }
}
