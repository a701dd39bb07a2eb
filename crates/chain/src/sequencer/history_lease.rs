//! Keeps a sequencer that was cut off during a recovery from answering from the lost history.
//!
//! A read needs a recent registry, and no unchecked rotation of the aggregator's key in it. Gateways
//! can supply that registry too, so reads outlast an outage of the aggregator.

use std::time::Duration;

use buttonwood_messages::recovery::HISTORY_LEASE_DURATION;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_node::{MembershipDigest, NodeContext, pull_registry_entries};
use buttonwood_protocol::{NodeId, RegistryVersion};
use buttonwood_runtime::LocalTime;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// The aggregator usually answers within this time. Only then are the gateways asked.
const GATEWAY_PULL_DELAY: Duration = Duration::from_millis(300);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(4);

pub struct HistoryLease {
    context: NodeContext,
    /// The start of the last call that has shown the cached registry to be current.
    renewed_at: Mutex<LocalTime>,
    /// Held during a renewal, which concurrent reads share.
    renewal: tokio::sync::Mutex<()>,
    /// No loss was accepted after the sequencer's start, up to this version.
    pub(super) checked_version: watch::Sender<RegistryVersion>,
}

impl HistoryLease {
    pub fn new(
        context: NodeContext,
        renewed_at: LocalTime,
        start_version: RegistryVersion,
    ) -> Self {
        Self {
            context,
            renewed_at: Mutex::new(renewed_at),
            renewal: Default::default(),
            checked_version: watch::Sender::new(start_version),
        }
    }

    /// Takes in the latest registry `version`, from the reply to a call that began at `requested_at`.
    pub fn record_version(&self, version: RegistryVersion, requested_at: LocalTime) {
        if version <= self.context.registry.get().get_version() {
            *self.renewed_at.lock() = requested_at;
        }
    }

    /// It never succeeds after an accepted loss, which ends the sequencer and cancels its calls.
    pub async fn confirm_history(&self) -> Result<(), ApiError> {
        let called_at = self.context.get_host().get_local_time();
        // Boxed, because this rare path would otherwise enlarge every call's future.
        if !self.is_valid_at(called_at)
            && Box::pin(timeout(RENEWAL_TIMEOUT, self.renew_lease(called_at))).await != Ok(true)
        {
            let message = "the sequencer reaches neither the aggregator nor half of the gateways, so it \
                           cannot tell whether a recovery has discarded its epochs";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let key_version = self.context.registry.get().get_aggregator_key().1;
        _ = self.checked_version.subscribe().wait_for(|version| *version >= key_version).await;
        Ok(())
    }

    fn is_valid_at(&self, time: LocalTime) -> bool {
        time.duration_since(*self.renewed_at.lock()) <= HISTORY_LEASE_DURATION
    }

    async fn renew_lease(&self, called_at: LocalTime) -> bool {
        let _guard = self.renewal.lock().await;
        if self.is_valid_at(called_at) {
            return true;
        }
        let requested_at = self.context.get_host().get_local_time();
        tokio::select! {
            biased;
            Some(_) = self.context.registry.fetch_latest() => {}
            true = self.pull_gateway_registry() => {}
            else => return false,
        }
        *self.renewed_at.lock() = requested_at;
        true
    }

    async fn pull_gateway_registry(&self) -> bool {
        sleep(GATEWAY_PULL_DELAY).await;
        let NodeContext { endpoint, registry, .. } = &self.context;
        let digest = MembershipDigest::compute(&registry.get(), endpoint.get_directory());
        let mut pulls = FuturesUnordered::new();
        for node in endpoint.get_directory().list_nodes() {
            if let NodeId::Gateway(_) = node {
                pulls.push(pull_registry_entries(endpoint, node, &digest));
            }
        }
        // Any half of the gateways includes one of the majority that `accept-loss` has reached.
        let mut missing_count = pulls.len().div_ceil(2);
        while let Some(result) = pulls.next().await {
            missing_count -=
                usize::from(result.is_ok_and(|entries| registry.extend(&entries).is_ok()));
            if missing_count == 0 {
                return true;
            }
        }
        false
    }
}
