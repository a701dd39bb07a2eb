//! Decides how much to lengthen a node's timeouts while its own thread waits for a CPU.
//!
//! Its peers on the same machine then wait too, and a hedge or an election would only add load. Batching
//! does not use this signal: see `journal/batching-policy.md`.

use std::time::Duration;

/// Timeouts grow while the mean delay of a wake-up is above this band, and shrink below it. Without
/// the band they shrink while a backlog drains, and the next burst finds them short.
const STEADY_DELAY_NS: (f64, f64) = (200e3, 500e3);
const MAX_FACTOR: f64 = 12.0;
/// The highest rate of change of the factor's logarithm. Saturation reaches the maximum in 2 s.
const MAX_GAIN_PER_SECOND: f64 = 1.25;
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// With fewer, one preemption would decide the mean.
const MIN_SAMPLE_WAKEUPS: u64 = 32;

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
}

impl CongestionEstimator {
    pub const fn new() -> Self {
        Self { previous: None, factor: 1.0 }
    }

    pub fn get_factor(&self) -> f64 {
        self.factor
    }

    /// Takes a sample that follows the previous one by `elapsed`.
    pub fn add_sample(&mut self, sample: RunQueueCounters, elapsed: Duration) {
        let Some(previous) = self.previous.replace(sample) else { return };
        let wakeup_count = sample.wakeup_count.saturating_sub(previous.wakeup_count);
        let wait_ns = sample.wait_ns.saturating_sub(previous.wait_ns);
        let delay_ns = wait_ns as f64 / wakeup_count.max(MIN_SAMPLE_WAKEUPS) as f64;
        let (low_ns, high_ns) = STEADY_DELAY_NS;
        let error = (delay_ns / delay_ns.clamp(low_ns, high_ns)).ln().clamp(-1.0, 1.0);
        // A large increase after a rare sample would overshoot.
        let step = if error > 0.0 { elapsed.min(2 * SAMPLE_INTERVAL) } else { elapsed };
        let change = (MAX_GAIN_PER_SECOND * error * step.as_secs_f64()).exp();
        self.factor = (self.factor * change).clamp(1.0, MAX_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_grow_only_while_wakeups_wait_and_shrink_afterwards() {
        let (mut estimator, mut counters) =
            (CongestionEstimator::new(), RunQueueCounters::default());
        let run_for_three_seconds = |delay_us: u64| {
            for _ in 0..12 {
                counters.wakeup_count += 100;
                counters.wait_ns += 100 * 1_000 * delay_us;
                estimator.add_sample(counters, SAMPLE_INTERVAL);
            }
            estimator.get_factor()
        };
        assert_eq!([400, 3_000, 300, 0].map(run_for_three_seconds), [1.0, 12.0, 12.0, 1.0]);
    }
}
