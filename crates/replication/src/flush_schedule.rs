//! When the applied state is due to be flushed.

use std::time::Duration;

use buttonwood_runtime::Host;
use tokio::time::Instant;

use crate::ReplicationSettings;

/// This many thresholds are flushed however recent the last flush is, which bounds memory and the
/// replay after a restart.
const MAX_DEFERRED_THRESHOLDS: u64 = 32;
/// Applying waits for a running flush once this many thresholds have accumulated behind it.
const MAX_BACKLOG_THRESHOLDS: u64 = 48;
/// A log write that takes this long shows that the disk is congested.
const CONGESTED_WRITE_DURATION: Duration = Duration::from_millis(100);
/// How often a congested disk postpones one flush, each time by half of its interval.
const MAX_POSTPONEMENTS: u32 = 4;

/// Covers the time from one flush to the next.
pub(crate) struct FlushSchedule {
    threshold_bytes: u64,
    interval: Duration,
    earliest_at: Instant,
    postponement_count: u32,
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
            interval,
            earliest_at: Instant::now() + interval,
            postponement_count: 0,
        }
    }

    /// Returns whether to flush now. A congested disk postpones the flush, because its writes would
    /// delay the log syncs of every replica on that disk.
    pub fn poll_due(&mut self, unflushed_bytes: u64, log_write_duration: Duration) -> bool {
        let threshold_count = unflushed_bytes / self.threshold_bytes;
        if threshold_count >= MAX_DEFERRED_THRESHOLDS {
            return true;
        }
        let now = Instant::now();
        if threshold_count == 0 || now < self.earliest_at {
            return false;
        }
        if log_write_duration >= CONGESTED_WRITE_DURATION
            && self.postponement_count < MAX_POSTPONEMENTS
        {
            self.postponement_count += 1;
            self.earliest_at = now + self.interval / 2;
        }
        now >= self.earliest_at
    }

    pub fn is_backlog_full(&self, unflushed_bytes: u64) -> bool {
        unflushed_bytes / self.threshold_bytes >= MAX_BACKLOG_THRESHOLDS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_secs(10);

    /// Returns the time until a schedule with `threshold_count` unflushed thresholds is due.
    async fn wait_until_due(threshold_count: u64, log_write_duration: Duration) -> Duration {
        let started_at = Instant::now();
        let mut schedule = FlushSchedule {
            threshold_bytes: 1000,
            interval: INTERVAL,
            earliest_at: started_at + INTERVAL,
            postponement_count: 0,
        };
        while !schedule.poll_due(threshold_count * 1000, log_write_duration) {
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        started_at.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn congestion_postpones_a_flush_within_the_limits_of_time_and_bytes() {
        assert_eq!(wait_until_due(1, CONGESTED_WRITE_DURATION / 2).await, INTERVAL);
        assert_eq!(wait_until_due(1, CONGESTED_WRITE_DURATION).await, 3 * INTERVAL);
        let delay = wait_until_due(MAX_DEFERRED_THRESHOLDS, CONGESTED_WRITE_DURATION).await;
        assert_eq!(delay, Duration::ZERO);
    }
}
