//! [`RotationNotice`]: keeps a gateway from confirming a registry that may lack a rotation of the aggregator's key.
//!
//! While the aggregator is unreachable, half of the gateways renew a sequencer's lease. The operator announces
//! a rotation to a majority of them before it commits. So that half has one that knows it, or does not answer.

use std::time::Duration;

use buttonwood_protocol::RegistryVersion;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::RegistryCache;

const FETCH_INTERVAL: Duration = Duration::from_millis(500);
/// A rotation that the aggregator still lacks after this has been given up.
const MAX_NOTICE_AGE: Duration = Duration::from_secs(600);

/// The version of the latest announced rotation, and the time of that announcement.
#[derive(Clone, Default)]
pub(crate) struct RotationNotice(watch::Sender<Option<(RegistryVersion, Instant)>>);

impl RotationNotice {
    pub fn record_announcement(&self, version: RegistryVersion) {
        // A delayed announcement must not replace a later one.
        self.0.send_modify(|notice| *notice = (*notice).max(Some((version, Instant::now()))));
    }

    pub fn is_pending(&self, registry: &RegistryCache) -> bool {
        self.0.borrow().is_some_and(|(version, _)| registry.get().get_version() < version)
    }

    /// Fetches each announced version, because its command may end before it has published it.
    pub async fn follow_announcements(&self, registry: &RegistryCache) {
        let mut notices = self.0.subscribe();
        loop {
            while self.is_pending(registry) {
                sleep(FETCH_INTERVAL).await;
                if registry.fetch_latest().await.is_some() {
                    self.0.send_if_modified(|notice| {
                        notice.take_if(|(_, time)| time.elapsed() > MAX_NOTICE_AGE).is_some()
                    });
                }
            }
            _ = notices.changed().await;
        }
    }
}
