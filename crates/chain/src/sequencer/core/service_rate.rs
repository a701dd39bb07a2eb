//! The rate at which a stage finishes work while it has any. Idle time does not count.

use std::time::Duration;

use tokio::time::Instant;

/// Of a sample's weight, in busy time.
const HALF_LIFE: Duration = Duration::from_millis(500);
/// A longer sample has only this weight, so that a stall is forgotten soon after its end.
const MAX_SAMPLE_WEIGHT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ServiceRate {
    /// The samples' weighted sums.
    work: f64,
    busy_seconds: f64,
    /// Since the last sample, without the current busy period.
    unsampled_time: Duration,
    busy_since: Option<Instant>,
}

impl ServiceRate {
    pub fn set_busy(&mut self, is_busy: bool, now: Instant) {
        if let Some(start) = std::mem::replace(&mut self.busy_since, is_busy.then_some(now)) {
            self.unsampled_time += now - start;
        }
    }

    /// Takes in that the busy time since the last call has finished `work`, and returns that time.
    pub fn add_sample(&mut self, work: u64, now: Instant) -> Duration {
        self.set_busy(self.busy_since.is_some(), now);
        let time = std::mem::take(&mut self.unsampled_time);
        let scale = MAX_SAMPLE_WEIGHT.div_duration_f64(time.max(MAX_SAMPLE_WEIGHT));
        let decay = (-time.div_duration_f64(HALF_LIFE)).exp2();
        self.work = self.work * decay + work as f64 * scale;
        self.busy_seconds = self.busy_seconds * decay + time.as_secs_f64() * scale;
        time
    }

    /// Returns the work that takes `duration`: none before the first sample.
    pub fn compute_work(&self, duration: Duration) -> u64 {
        // The cast saturates, and takes 0 / 0 to 0.
        (self.work / self.busy_seconds * duration.as_secs_f64()).round() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each period is `(idle_ms, busy_ms, work)`.
    fn compute_rate(periods: &[(u64, u64, u64)]) -> u64 {
        let (mut rate, mut now) = (ServiceRate::default(), Instant::now());
        for &(idle_ms, busy_ms, work) in periods {
            now += Duration::from_millis(idle_ms);
            rate.set_busy(true, now);
            now += Duration::from_millis(busy_ms);
            rate.add_sample(work, now);
            rate.set_busy(false, now);
        }
        rate.compute_work(Duration::from_secs(1))
    }

    #[test]
    fn rate_depends_neither_on_idle_time_nor_on_the_sampling_interval() {
        assert_eq!(compute_rate(&[]), 0);
        for period in [(0, 10, 20), (5_000, 10, 20), (0, 8_000, 16_000)] {
            assert_eq!(compute_rate(&[period; 3]), 2_000, "period={period:?}");
        }
    }

    #[test]
    fn rate_follows_a_slowdown_and_recovers_from_a_stall() {
        let fast = vec![(0, 10, 1_000); 100];
        assert!(compute_rate(&[&fast[..], &[(0, 1_000, 2_000); 4]].concat()) < 2_500);
        assert!(compute_rate(&[&[(0, 60_000, 1)], &fast[..]].concat()) > 60_000);
    }
}
