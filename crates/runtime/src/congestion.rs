//! Estimates how long a node's thread waits for a CPU, and how much that lengthens its timeouts.
//!
//! Its peers on the same machine then wait too, and a hedge or an election would only add load. Other
//! programs cause such waits too, so they alone lengthen no epoch: see `journal/batching-policy.md`.

use std::time::Duration;

/// Timeouts grow in proportion to a wake-up's mean delay above this. The shortest is 40 ms.
const MAX_HARMLESS_DELAY_NS: f64 = 1e6;
const MAX_FACTOR: f64 = 12.0;
/// The factor rises at once, and falls at this rate, so that the next burst finds it high.
const HALF_LIFE: Duration = Duration::from_secs(2);
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// With fewer, one preemption would decide the mean.
const MIN_SAMPLE_WAKEUPS: u64 = 32;
/// Of a sample's weight in the mean delay.
const MEAN_HALF_LIFE: Duration = Duration::from_secs(1);

/// The scheduler's cumulative counters for one thread.
#[derive(Clone, Copy, Default)]
pub(crate) struct RunQueueCounters {
    /// The time for which the thread was runnable but not running.
    pub wait_ns: u64,
    pub wakeup_count: u64,
}

pub(crate) struct CongestionEstimator {
    previous: Option<RunQueueCounters>,
    factor: f64,
    /// The samples' weighted sums.
    recent_wait_ns: f64,
    recent_wakeup_count: f64,
}

impl CongestionEstimator {
    pub const fn new() -> Self {
        Self { previous: None, factor: 1.0, recent_wait_ns: 0.0, recent_wakeup_count: 0.0 }
    }

    pub fn get_factor(&self) -> f64 {
        self.factor
    }

    /// Returns the mean wait for a CPU of the last seconds' wake-ups.
    pub fn get_wakeup_delay(&self) -> Duration {
        let wakeup_count = self.recent_wakeup_count.max(MIN_SAMPLE_WAKEUPS as f64);
        Duration::from_nanos((self.recent_wait_ns / wakeup_count) as u64)
    }

    /// Takes a sample that follows the previous one by `elapsed`.
    pub fn add_sample(&mut self, sample: RunQueueCounters, elapsed: Duration) {
        let Some(previous) = self.previous.replace(sample) else { return };
        let wakeup_count = sample.wakeup_count.saturating_sub(previous.wakeup_count);
        let wait_ns = sample.wait_ns.saturating_sub(previous.wait_ns);
        let delay_ns = wait_ns as f64 / wakeup_count.max(MIN_SAMPLE_WAKEUPS) as f64;
        let decayed_factor = self.factor * (-elapsed.div_duration_f64(HALF_LIFE)).exp2();
        self.factor = decayed_factor.max(delay_ns / MAX_HARMLESS_DELAY_NS).clamp(1.0, MAX_FACTOR);
        let weight = (-elapsed.div_duration_f64(MEAN_HALF_LIFE)).exp2();
        self.recent_wait_ns = self.recent_wait_ns * weight + wait_ns as f64;
        self.recent_wakeup_count = self.recent_wakeup_count * weight + wakeup_count as f64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_grow_in_proportion_to_the_delay_and_shrink_afterwards() {
        let (mut estimator, mut counters) =
            (CongestionEstimator::new(), RunQueueCounters::default());
        let run_for_four_seconds = |delay_us: u64| {
            for _ in 0..16 {
                counters.wakeup_count += 100;
                counters.wait_ns += 100 * 1_000 * delay_us;
                estimator.add_sample(counters, SAMPLE_INTERVAL);
            }
            estimator.get_factor().round()
        };
        let factors = [900, 3_000, 50_000, 300, 0].map(run_for_four_seconds);
        assert_eq!(factors, [1.0, 3.0, 12.0, 3.0, 1.0]);
    }

    #[test]
    fn wakeup_delay_is_a_mean_in_which_recent_wakeups_weigh_most() {
        let (mut estimator, mut counters) =
            (CongestionEstimator::new(), RunQueueCounters::default());
        let run_for_one_second = |(wakeup_count, delay_us): (u64, u64)| {
            counters.wakeup_count += wakeup_count;
            counters.wait_ns += wakeup_count * 1_000 * delay_us;
            estimator.add_sample(counters, Duration::from_secs(1));
            estimator.get_wakeup_delay().as_micros()
        };
        let samples = [(0, 0), (2, 3_200), (199, 1_000), (100, 0)];
        assert_eq!(samples.map(run_for_one_second), [0, 200, 1_011, 505]);
    }
}
