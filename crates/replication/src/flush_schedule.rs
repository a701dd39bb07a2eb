//! When the applied state is due to be flushed.

use std::time::Duration;

use buttonwood_runtime::Host;
use tokio::time::Instant;

use crate::ReplicationSettings;

/// This many thresholds are flushed however recent the last flush is, which bounds memory and the
/// replay after a restart.
const MAX_DEFERRED_THRESHOLDS: u64 = 64;
/// Applying waits for a running flush once this many thresholds have accumulated behind it. That
/// is about 6 s of the busiest chain, whose flush takes up to 4 s when it compacts.
const MAX_BACKLOG_THRESHOLDS: u64 = 160;

/// Covers the time from one flush to the next.
pub(crate) struct FlushSchedule {
    threshold_bytes: u64,
    earliest_at: Instant,
    /// A quarter of the interval before `earliest_at`.
    early_at: Instant,
}

impl FlushSchedule {
    /// Draws 0.5 to 1.5 times each setting, so that replicas under the same load flush at different
    /// times.
    pub fn draw(host: &Host, settings: &ReplicationSettings) -> Self {
        let random = host.get_random_u64();
        let add_jitter = |value: u64| value.div_ceil(2).saturating_add(random % value.max(1));
        let interval = Duration::from_millis(add_jitter(settings.min_flush_interval_ms.into()));
        Self {
            threshold_bytes: add_jitter(settings.flush_interval_bytes),
            earliest_at: Instant::now() + interval,
            early_at: Instant::now() + interval * 3 / 4,
        }
    }

    pub fn is_due(&self, unflushed_bytes: u64) -> bool {
        let threshold_count = unflushed_bytes / self.threshold_bytes;
        threshold_count >= MAX_DEFERRED_THRESHOLDS
            || threshold_count >= 1 && Instant::now() >= self.earliest_at
    }

    /// Returns whether a flush is nearly due with `unflushed_bytes`.
    pub fn is_nearly_due(&self, unflushed_bytes: u64) -> bool {
        unflushed_bytes >= self.threshold_bytes - self.threshold_bytes / 3
            && Instant::now() >= self.early_at
    }

    pub fn is_backlog_full(&self, unflushed_bytes: u64) -> bool {
        unflushed_bytes / self.threshold_bytes >= MAX_BACKLOG_THRESHOLDS
    }
}
