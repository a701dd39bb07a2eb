//! Chooses the server for each chain, and moves on when one fails or names the sequencer.

use std::sync::{Arc, Mutex};

use buttonwood_api::field::refuse_field;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use buttonwood_protocol::limits::MAX_CHAINS;
use foldhash::HashMap;
use tokio::sync::Semaphore;

use crate::failure::Failure;
use crate::server::Server;
use crate::{TrustRoots, lock_mutex};

/// Further calls to an overloaded chain wait their turn in the client. Otherwise the rate of retries
/// grows with the backlog, until refusing them is all that the servers do.
const MAX_OVERLOAD_RETRIES: usize = 8_192;

pub(crate) struct Routes {
    /// Never empty.
    servers: Vec<Arc<Server>>,
    pub trust_roots: TrustRoots,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The server for a chain without a route.
    default_index: usize,
    /// The key `None` stands for the calls that concern no chain.
    by_chain: HashMap<Option<ChainId>, Route>,
    /// Only for chains that have answered `OVERLOADED`.
    retry_windows: HashMap<Option<ChainId>, Arc<Semaphore>>,
}

#[derive(Clone)]
struct Route {
    server_index: usize,
    /// A sequencer that a server named. It is used until it fails.
    redirect: Option<Arc<Server>>,
}

impl State {
    fn get_route(&self, chain: Option<ChainId>) -> Route {
        let route = self.by_chain.get(&chain).cloned();
        route.unwrap_or(Route { server_index: self.default_index, redirect: None })
    }
}

impl Routes {
    pub fn new(urls: &[impl AsRef<str>], trust_roots: TrustRoots) -> Result<Self, ApiError> {
        if urls.is_empty() {
            return Err(refuse_field("urls", "at least one URL is required"));
        }
        let servers = urls
            .iter()
            .map(|url| Server::new(url.as_ref(), &trust_roots))
            .collect::<Result<_, _>>()?;
        Ok(Self { servers, trust_roots, state: Mutex::default() })
    }

    pub fn get_servers(&self) -> &[Arc<Server>] {
        &self.servers
    }

    pub fn select_server(&self, chain: Option<ChainId>, follows_redirects: bool) -> Arc<Server> {
        let route = lock_mutex(&self.state).get_route(chain);
        let redirect = route.redirect.filter(|_| follows_redirects);
        redirect.unwrap_or_else(|| self.servers[route.server_index].clone())
    }

    /// Returns the permits for the calls to `chain` that are retried after `OVERLOADED`.
    pub fn get_retry_window(&self, chain: Option<ChainId>) -> Arc<Semaphore> {
        let chain = chain.filter(|chain| (chain.0 as usize) < MAX_CHAINS);
        let build_window = || Arc::new(Semaphore::new(MAX_OVERLOAD_RETRIES));
        lock_mutex(&self.state).retry_windows.entry(chain).or_insert_with(build_window).clone()
    }

    /// Moves the route only if it still leads to `server`, so that concurrent failures move it once.
    pub fn record_failure(&self, chain: Option<ChainId>, server: &Arc<Server>, failure: &Failure) {
        use ErrorCode::*;
        let is_server_specific = matches!(
            failure.error.code,
            Unavailable | NotSequencer | WrongChain | ChainStopped | InvalidResponse
        );
        if !is_server_specific || chain.is_some_and(|chain| chain.0 as usize >= MAX_CHAINS) {
            return;
        }
        let skip_server = |index: usize| match Arc::ptr_eq(&self.servers[index], server) {
            true => (index + 1) % self.servers.len(),
            false => index,
        };
        let leave_server = |route: &mut Route| {
            route.server_index = skip_server(route.server_index);
            route.redirect.take_if(|redirect| Arc::ptr_eq(redirect, server));
        };
        let mut state = lock_mutex(&self.state);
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
            route.redirect = known.or_else(|| Server::new(&url, &self.trust_roots).ok());
        }
        state.by_chain.insert(chain, route);
    }
}
