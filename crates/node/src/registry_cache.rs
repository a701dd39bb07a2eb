//! A node's copy of the registry, extended from the aggregator when a later version turns up.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::GetRegistry;
use buttonwood_protocol::{Registry, RegistryVersion};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until};

use crate::AggregatorClient;

/// Untrusted input can name any version, so fetches are spaced by at least this.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct RegistryCache(Arc<Shared>);

struct Shared {
    registry: watch::Sender<Arc<Registry>>,
    aggregator: AggregatorClient,
    /// Held during a fetch.
    last_fetch: Mutex<Option<Fetch>>,
}

#[derive(Clone, Copy)]
struct Fetch {
    started_at: Instant,
    has_succeeded: bool,
}

impl RegistryCache {
    pub fn new(registry: Registry, aggregator: AggregatorClient) -> Self {
        let registry = watch::Sender::new(Arc::new(registry));
        Self(Arc::new(Shared { registry, aggregator, last_fetch: Mutex::default() }))
    }

    /// Returns the latest version that this node knows.
    pub fn get(&self) -> Arc<Registry> {
        self.0.registry.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Registry>> {
        self.0.registry.subscribe()
    }

    /// Returns a registry of at least `version`, or `None` if one fetch does not yield it.
    pub async fn fetch_version(&self, version: RegistryVersion) -> Option<Arc<Registry>> {
        let get_if_recent =
            || Some(self.get()).filter(|registry| registry.get_version() >= version);
        if let Some(registry) = get_if_recent() {
            return Some(registry);
        }
        self.fetch_latest().await;
        get_if_recent()
    }

    /// Returns a registry that was the latest at some time after this call began, or `None` if the
    /// aggregator is unreachable. Concurrent callers share a fetch.
    pub async fn fetch_latest(&self) -> Option<Arc<Registry>> {
        let called_at = Instant::now();
        let mut last_fetch = self.0.last_fetch.lock().await;
        if let Some(fetch) = *last_fetch {
            if fetch.started_at > called_at {
                return fetch.has_succeeded.then(|| self.get());
            }
            sleep_until(fetch.started_at + MIN_FETCH_INTERVAL).await;
        }
        let fetch = last_fetch.insert(Fetch { started_at: Instant::now(), has_succeeded: false });
        let known = self.get();
        let entries = self.0.aggregator.call(GetRegistry { after: known.get_version() }).await;
        let entries = entries
            .inspect_err(|error| tracing::debug!(%error, "cannot fetch the registry"))
            .ok()?;
        if !entries.is_empty() {
            let mut registry = Registry::clone(&known);
            let applied = entries.into_iter().try_for_each(|entry| registry.apply_entry(entry));
            applied
                .inspect_err(|error| tracing::error!(%error, "fetched an invalid registry entry"))
                .ok()?;
            self.0.registry.send_replace(Arc::new(registry));
        }
        fetch.has_succeeded = true;
        Some(self.get())
    }
}
