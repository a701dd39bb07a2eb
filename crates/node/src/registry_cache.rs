//! A node's copy of the registry, extended from the aggregator when a later version turns up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use buttonwood_messages::aggregator::GetRegistry;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, ChainRecord, KeyHolder, NodeId, Registry, RegistryChange, RegistryEntry,
    RegistryError, RegistryVersion,
};
use buttonwood_runtime::SharedFetch;
use buttonwood_transport::Endpoint;
use futures::FutureExt;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::AggregatorClient;
use crate::registry_proxy::fetch_through_checker;

/// Untrusted input can name any version, so fetches are spaced by at least this.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(250);
/// After a change of the registry, every client waits for a fetch by its gateway.
const MIN_GATEWAY_FETCH_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct RegistryCache(Arc<Shared>);

struct Shared {
    registry: watch::Sender<Arc<Registry>>,
    /// Authenticates peers under the operator key of `registry`.
    endpoint: Endpoint,
    aggregator: AggregatorClient,
    /// Yields whether the fetch succeeded.
    fetches: SharedFetch<bool>,
    proxy_fetches: SharedFetch<()>,
    has_dropped_entries: AtomicBool,
}

fn set_operator_keys(endpoint: &Endpoint, registry: &Registry) {
    endpoint.set_operator_key(registry.get_operator_key(), registry.get_operator_key_index());
    let updates = registry.get_entries_after(RegistryVersion(0)).iter().map(|entry| &entry.update);
    let rotations =
        updates.filter(|it| matches!(it.change, RegistryChange::RotateOperatorKey { .. }));
    endpoint.set_aggregator_keys(registry.list_keys(KeyHolder::Aggregator).into());
    endpoint.set_key_rotations(rotations.cloned().collect());
}

impl RegistryCache {
    pub fn new(registry: Registry, endpoint: Endpoint, aggregator: AggregatorClient) -> Self {
        set_operator_keys(&endpoint, &registry);
        let registry = watch::Sender::new(Arc::new(registry));
        let fetches = SharedFetch::new(match endpoint.get_node_id() {
            NodeId::Gateway(_) => MIN_GATEWAY_FETCH_INTERVAL,
            _ => MIN_FETCH_INTERVAL,
        });
        Self(Arc::new(Shared {
            registry,
            endpoint,
            aggregator,
            fetches,
            proxy_fetches: SharedFetch::new(MIN_FETCH_INTERVAL),
            has_dropped_entries: AtomicBool::new(false),
        }))
    }

    /// Returns whether a recovery has ever replaced registry entries that this node held.
    pub fn has_dropped_entries(&self) -> bool {
        self.0.has_dropped_entries.load(Ordering::SeqCst)
    }

    pub fn record_dropped_entries(&self) {
        self.0.has_dropped_entries.store(true, Ordering::SeqCst);
    }

    /// Returns the latest version that this node knows.
    pub fn get(&self) -> Arc<Registry> {
        self.0.registry.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Registry>> {
        self.0.registry.subscribe()
    }

    /// Verifies and adopts those of `entries` that are new. The aggregator must have committed them.
    pub fn extend(&self, entries: &[RegistryEntry]) -> Result<(), RegistryError> {
        let mut result = Ok(());
        self.0.registry.send_if_modified(|registry| {
            let version = registry.get_version();
            if entries.last().is_some_and(|entry| entry.update.version > version) {
                result = Arc::make_mut(registry).apply_later_entries(entries);
                set_operator_keys(&self.0.endpoint, registry);
            }
            registry.get_version() > version
        });
        result
    }

    /// Adopts the result of [`Registry::find_successor`]. Versions then have another meaning, so the
    /// node must restart.
    pub(crate) fn adopt_successor(&self, successor: Registry) {
        self.record_dropped_entries();
        self.0.registry.send_replace(Arc::new(successor));
    }

    /// Returns a registry of at least `version`, or `None` if one fetch does not yield it.
    pub async fn fetch_version(&self, version: RegistryVersion) -> Option<Arc<Registry>> {
        self.fetch_matching(|registry| registry.get_version() >= version).await
    }

    /// Returns the record of `chain`, or `None` if one fetch does not yield a registry that lists it.
    pub async fn fetch_chain(&self, chain: ChainId) -> Option<ChainRecord> {
        let registry = self.fetch_matching(|registry| registry.get_chain(chain).is_some()).await?;
        registry.get_chain(chain).cloned()
    }

    /// Returns as soon as the registry meets `condition`. A push or the fetch in flight usually
    /// achieves that while this caller's own fetch still waits for [`MIN_FETCH_INTERVAL`].
    async fn fetch_matching(
        &self,
        condition: impl Fn(&Arc<Registry>) -> bool,
    ) -> Option<Arc<Registry>> {
        if let Some(registry) = Some(self.get()).filter(&condition) {
            return Some(registry);
        }
        let mut registry = self.watch();
        let fetch = async {
            self.fetch_from_proxy().await;
            if !condition(&self.get()) {
                self.fetch_latest().await;
            }
        };
        tokio::select! {
            biased;
            () = registry.wait_for(&condition).map(drop) => {}
            () = fetch => {}
        }
        Some(self.get()).filter(condition)
    }

    /// A checker may withhold entries, so this shows only that a version exists, and never that it is the latest.
    async fn fetch_from_proxy(&self) {
        if self.0.endpoint.get_node_id().get_chain().is_none() {
            return;
        }
        // As in `fetch_latest`.
        let (cache, mut task) = (self.clone(), JoinSet::new());
        task.spawn(async move {
            let fetch = async {
                let (registry, after) = (cache.get(), cache.get_fetch_start());
                let entries = fetch_through_checker(&cache.0.endpoint, &registry, after).await;
                cache.adopt_fetched_entries(&entries.unwrap_or_default());
            };
            cache.0.proxy_fetches.run_fetch(fetch).await;
        });
        task.join_next().await;
    }

    /// Returns a registry that was the latest at some time after this call began, or `None` if the
    /// aggregator is unreachable. Concurrent callers share a fetch.
    pub async fn fetch_latest(&self) -> Option<Arc<Registry>> {
        // The fetch holds a lock. It has its own task, because a caller with several futures may stop
        // polling this one while it waits for another fetch.
        let (cache, mut task) = (self.clone(), JoinSet::new());
        task.spawn(async move { cache.0.fetches.run_fetch(cache.fetch_entries()).await });
        task.join_next().await?.ok()?.then(|| self.get())
    }

    /// [`Self::fetch_latest`] for a call that needs it to answer `question`. The error is retriable.
    pub async fn fetch_latest_for(&self, question: String) -> Result<Arc<Registry>, ApiError> {
        self.fetch_latest().await.ok_or_else(|| {
            ApiError::new(ErrorCode::Unavailable, format!("cannot ask the aggregator {question}"))
        })
    }

    /// A fetch includes the last known entry, so that a fork is not extended.
    fn get_fetch_start(&self) -> RegistryVersion {
        RegistryVersion(self.get().get_version().0.saturating_sub(1))
    }

    async fn fetch_entries(&self) -> bool {
        let entries = self.0.aggregator.call(GetRegistry { after: self.get_fetch_start() }).await;
        let entries =
            entries.inspect_err(|error| tracing::debug!(%error, "cannot fetch the registry"));
        entries.is_ok_and(|entries| self.adopt_fetched_entries(&entries))
    }

    fn adopt_fetched_entries(&self, entries: &[RegistryEntry]) -> bool {
        self.extend(entries)
            .inspect_err(|error| tracing::error!(%error, "fetched an invalid registry entry"))
            .is_ok()
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::TestNetwork;
    use buttonwood_protocol::{Amount, Position};
    use buttonwood_runtime::Host;
    use futures::future::poll_immediate;

    use super::*;

    /// The cache reaches no aggregator.
    fn create_cache() -> (RegistryCache, TestNetwork) {
        let mut nodes = buttonwood_transport::testing::TestNetwork::default();
        nodes.add_node(NodeId::Operator, 0, "");
        let endpoint = nodes.build_endpoint(Host::real(), NodeId::Operator);
        let (network, aggregator) =
            (TestNetwork::new(1, Amount(1), Position(0)), AggregatorClient::new(&endpoint));
        (RegistryCache::new(network.registry.clone(), endpoint, aggregator), network)
    }

    #[tokio::test(start_paused = true)]
    async fn a_version_is_returned_when_it_arrives_without_waiting_for_the_next_fetch() {
        let (cache, mut network) = create_cache();
        let mut fetch = std::pin::pin!(cache.fetch_version(RegistryVersion(1)));
        assert!(poll_immediate(&mut fetch).await.is_none());
        network.rotate_aggregator_key();
        cache.extend(network.registry.get_entries_after(RegistryVersion(0))).unwrap();
        let registry = poll_immediate(&mut fetch).await.flatten();
        assert_eq!(registry.map(|registry| registry.get_version()), Some(RegistryVersion(1)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_fetch_that_is_no_longer_polled_blocks_no_other() {
        let (cache, _) = create_cache();
        let mut suspended_fetch = std::pin::pin!(cache.fetch_latest());
        assert!(poll_immediate(&mut suspended_fetch).await.is_none());
        assert!(tokio::time::timeout(Duration::from_secs(60), cache.fetch_latest()).await.is_ok());
    }
}
