//! Bounds how often one chain's submissions reach the proposer.
//!
//! A checkpoint costs far more than a header, and any submission can cause one. So the submissions
//! of a chain that is above its rate wait, and are then released together to share a checkpoint.

use std::time::Duration;

use tokio::time::Instant;

/// The releases that a chain may make without waiting, after a quiet period. They cover a failover,
/// in which the new sequencer resubmits and then seals at once.
pub const RELEASE_BURST: u32 = 4;

pub struct Pacer {
    interval: Duration,
    latest_release_at: Instant,
    /// When the whole burst is available again.
    refilled_at: Instant,
}

impl Pacer {
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self { interval, latest_release_at: now, refilled_at: now }
    }

    /// Returns when a submission that arrives at `now` may proceed: at most one interval later.
    pub fn schedule_release(&mut self, now: Instant) -> Instant {
        if self.latest_release_at <= now {
            let debt = self.refilled_at.saturating_duration_since(now);
            self.latest_release_at = now + debt.saturating_sub(self.interval * (RELEASE_BURST - 1));
            self.refilled_at = now + debt + self.interval;
        }
        self.latest_release_at
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const INTERVAL: Duration = Duration::from_secs(1);

    #[test]
    fn flood_is_released_once_an_interval_and_waits_no_longer() {
        let start = Instant::now();
        let (mut pacer, mut releases) = (Pacer::new(INTERVAL, start), BTreeSet::new());
        for now in (0..60_000).map(|elapsed_ms| start + Duration::from_millis(elapsed_ms)) {
            let release_at = pacer.schedule_release(now);
            assert!((now..=now + INTERVAL).contains(&release_at));
            releases.insert(release_at);
        }
        assert_eq!(releases.len() as u32, RELEASE_BURST + 60);
    }

    #[test]
    fn chain_within_its_rate_never_waits_and_keeps_its_burst() {
        let start = Instant::now();
        let mut pacer = Pacer::new(INTERVAL, start);
        let seconds = (0..60).chain([60; RELEASE_BURST as usize]);
        for now in seconds.map(|second| start + INTERVAL * second) {
            assert_eq!(pacer.schedule_release(now), now);
        }
        assert_eq!(pacer.schedule_release(start + INTERVAL * 60), start + INTERVAL * 61);
    }
}
