//! The `Client` handle: connecting, and deriving handles with other servers or policies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::ApiKey;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Genesis, NetworkId, Registry, is_loopback};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::destinations::PolicyCache;
use crate::failure::Failure;
use crate::retry::Caller;
use crate::routes::{Routes, partition_by_distance};
use crate::verifier::{Verifier, fetch_network_info};
use crate::wallet::SigningTimes;
use crate::{FailedAttempt, RetryPolicy, TrustRoots};

/// A gateway answers within about a second, also without the aggregator.
const PARTITION_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PARTITION_PROBES: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct ClientSettings {
    /// The id against which every response is verified. Only loopback URLs may go without it.
    pub expected_network: Option<NetworkId>,
    pub retry: RetryPolicy,
    pub trust_roots: TrustRoots,
    /// For gateways that have an `api_keys_file`. Every server gets it, so use `https` URLs.
    pub api_key: Option<ApiKey>,
}

/// Clones share one HTTP/2 connection for each server in use.
#[derive(Clone)]
pub struct Client {
    pub(crate) caller: Caller,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) policies: Arc<PolicyCache>,
    pub(crate) signing_times: Arc<Mutex<SigningTimes>>,
}

impl Client {
    /// Fetches and verifies the genesis and registry. Each URL is the `https://host[:port]`,
    /// `http://host:port` or `host:port` of a gateway or a chain replica; the first that is in this
    /// machine's zone is used until it fails.
    pub async fn connect(
        urls: &[impl AsRef<str>],
        settings: ClientSettings,
    ) -> Result<Self, ApiError> {
        let trust_roots =
            settings.trust_roots.with_identity(settings.expected_network, settings.api_key);
        let (nearby_urls, distant_urls) = partition_by_distance(urls, &trust_roots).await?;
        let routes = Arc::new(Routes::new(&[nearby_urls, distant_urls].concat(), trust_roots)?);
        let remote_server =
            routes.get_servers().iter().find(|server| !is_loopback(&server.address));
        if let Some(server) = remote_server.filter(|_| settings.expected_network.is_none()) {
            let message = format!(
                "{} is not on this machine, so it needs the network id that the operator has \
                 published (--network or expected_network); without it a server can forge receipts",
                server.url
            );
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
        let caller = Caller { routes, policy: settings.retry, observer: None };
        // Retrying is futile once no server is left whose certificate could be trusted.
        let candidate_urls =
            &Mutex::new(BTreeSet::from_iter(urls.iter().map(|url| url.as_ref().to_owned())));
        let trust_roots = &caller.routes.trust_roots;
        let verifier = caller.call(None, |server| async move {
            let requested_at = Instant::now();
            let info = fetch_network_info(&server).await.map_err(|failure| {
                let failure = failure.explain_connection(&server.url);
                let mut urls = candidate_urls.lock();
                match failure.find_certificate_error() {
                    Some(cause) if urls.remove(&server.url) && urls.is_empty() => {
                        Failure::new(ErrorCode::InvalidArgument, format!("{}: {cause}", server.url))
                    }
                    _ => failure,
                }
            })?;
            let found = info.genesis.compute_network_id();
            if let Some(expected) = settings.expected_network.filter(|expected| *expected != found)
            {
                let message = format!("{} is in network {found}, not {expected}", server.url);
                return Err(Failure::new(ErrorCode::InvalidArgument, message));
            }
            let verifier = trust_roots.create_verifier(&info)?;
            verifier.confirm_clock_reading(&info, requested_at);
            Ok(verifier)
        });
        let verifier = Arc::new(verifier.await?);
        trust_roots.verifier.get_or_init(|| verifier.clone());
        let client =
            Self { caller, verifier, policies: Arc::default(), signing_times: Arc::default() };
        if client.verifier.get_clock_reading().is_none() && !settings.retry.deadline.is_zero() {
            let limit = PARTITION_PROBE_TIMEOUT.min(settings.retry.deadline);
            timeout(limit, Box::pin(client.leave_partitioned_server())).await.ok();
        }
        Ok(client)
    }

    /// Moves to another server that reaches the aggregator, if there is one. A partitioned gateway
    /// holds a call to a chain for longer than a short deadline, so no retry would leave it.
    async fn leave_partitioned_server(&self) {
        let (routes, current) = (&self.caller.routes, self.caller.select_server(None));
        let servers = routes.get_servers().iter().enumerate();
        let others = servers.filter(|(_, server)| !Arc::ptr_eq(server, &current));
        let probes = others.take(MAX_PARTITION_PROBES).map(|(index, server)| async move {
            let info = self.verifier.load_network_info(server).await.ok()?;
            info.checkpoint.map(|_| index)
        });
        let mut indexes = FuturesUnordered::from_iter(probes).filter_map(std::future::ready);
        if let Some(index) = indexes.next().await {
            routes.prefer_server(index);
        }
    }

    /// Returns a client with its own connections, to `urls`, that shares the verified registry and
    /// checkpoints. It connects on first use.
    pub fn with_urls(&self, urls: &[impl AsRef<str>]) -> Result<Self, ApiError> {
        let mut client = self.clone();
        client.caller.routes = Arc::new(self.caller.routes.with_urls(urls)?);
        Ok(client)
    }

    /// Splits `urls` into those that accept a connection within 10 ms of the fastest, and the others.
    /// For a program that spreads its load over several servers with [`Self::with_urls`].
    pub async fn partition_by_distance(
        &self,
        urls: &[impl AsRef<str>],
    ) -> Result<(Vec<String>, Vec<String>), ApiError> {
        partition_by_distance(urls, &self.caller.routes.trust_roots).await
    }

    /// Shares the connections, and is cheap enough for one call.
    pub fn with_retry_policy(&self, retry: RetryPolicy) -> Self {
        let mut client = self.clone();
        client.caller.policy = retry;
        client
    }

    /// Returns a client that shows each failed attempt to `observer`. It shares the connections,
    /// and is cheap enough for one call.
    pub fn with_observer(&self, observer: impl Fn(&FailedAttempt) + Send + Sync + 'static) -> Self {
        let mut client = self.clone();
        client.caller.observer = Some(Arc::new(observer));
        client
    }

    pub fn get_network_id(&self) -> NetworkId {
        self.verifier.network
    }

    pub fn get_genesis(&self) -> Arc<Genesis> {
        self.verifier.genesis.clone()
    }

    /// Returns the latest version that the client has verified.
    pub fn get_registry(&self) -> Arc<Registry> {
        self.verifier.get_registry()
    }
}
