//! Estimates the mean of a host's delays, and how much it lengthens the nodes' timeouts.
//!
//! Their peers on the same machine then wait too, and a hedge or an election would only add load.

use std::time::Duration;

use super::compute_decay;

/// Timeouts grow in proportion to a sample's mean delay above this. The shortest is 40 ms.
const MAX_HARMLESS_DELAY: Duration = Duration::from_millis(1);
const MAX_FACTOR: f64 = 12.0;
/// The factor rises at once, and falls at this rate, so that the next burst finds it high.
const FACTOR_HALF_LIFE: Duration = Duration::from_secs(2);
/// One freeze of the machine counts for no more, so that it is forgotten within a few seconds.
const MAX_DELAY: Duration = Duration::from_millis(250);

/// The nodes' waits count as at least this many, so that one preemption does not decide their mean.
const MIN_WAKEUP_COUNT: u64 = 32;

pub(crate) fn compute_congestion_factor(mean_delay: Duration) -> f64 {
    mean_delay.div_duration_f64(MAX_HARMLESS_DELAY).clamp(1.0, MAX_FACTOR)
}

#[derive(Default)]
pub(super) struct DelayEstimator {
    factor: f64,
    /// Of the unfinished sample.
    delay_sum: Duration,
    delay_count: u32,
    /// The finished samples' weighted sums.
    recent_delay_sum: Duration,
    recent_delay_count: f64,
}

impl DelayEstimator {
    pub fn get_factor(&self) -> f64 {
        self.factor
    }

    pub fn get_mean_delay(&self) -> Duration {
        self.recent_delay_sum.div_f64(self.recent_delay_count.max(1.0))
    }

    pub fn record_timer(&mut self, delay: Duration) {
        self.delay_sum += delay.min(MAX_DELAY);
        self.delay_count += 1;
    }

    /// Takes all delays of one sample.
    pub fn record_waits(&mut self, total_time: Duration, wakeup_count: u64) {
        let count = u32::try_from(wakeup_count.max(MIN_WAKEUP_COUNT)).unwrap_or(u32::MAX);
        (self.delay_sum, self.delay_count) = (total_time.min(MAX_DELAY * count), count);
    }

    /// `elapsed` is the time since the previous sample.
    pub fn finish_sample(&mut self, elapsed: Duration) {
        let (sum, count) =
            (std::mem::take(&mut self.delay_sum), std::mem::take(&mut self.delay_count));
        let decayed_factor = self.factor * (-elapsed.div_duration_f64(FACTOR_HALF_LIFE)).exp2();
        self.factor = decayed_factor.max(compute_congestion_factor(sum / count.max(1)));
        let decay = compute_decay(elapsed.min(MAX_DELAY * 2));
        self.recent_delay_sum = self.recent_delay_sum.mul_f64(decay) + sum;
        self.recent_delay_count = self.recent_delay_count * decay + f64::from(count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host_load::SAMPLE_INTERVAL;

    fn run_for_seconds(estimator: &mut DelayEstimator, second_count: u32, delay_us: u64) {
        for _ in 0..4 * second_count {
            (0..32).for_each(|_| estimator.record_timer(Duration::from_micros(delay_us)));
            estimator.finish_sample(SAMPLE_INTERVAL);
        }
    }

    #[test]
    fn timeouts_grow_in_proportion_to_the_delay_and_shrink_afterwards() {
        let mut estimator = DelayEstimator::default();
        let factors = [900, 3_000, 50_000, 300, 0].map(|delay_us| {
            run_for_seconds(&mut estimator, 4, delay_us);
            estimator.get_factor().round()
        });
        assert_eq!(factors, [1.0, 3.0, 12.0, 3.0, 1.0]);
    }

    #[test]
    fn mean_delay_follows_a_change_and_soon_forgets_a_freeze() {
        let mut estimator = DelayEstimator::default();
        run_for_seconds(&mut estimator, 4, 100);
        run_for_seconds(&mut estimator, 3, 8_000);
        assert_eq!(estimator.get_mean_delay().as_millis(), 7);
        run_for_seconds(&mut estimator, 10, 100);
        estimator.record_timer(Duration::from_secs(60));
        estimator.finish_sample(Duration::from_secs(60));
        run_for_seconds(&mut estimator, 2, 100);
        assert!(estimator.get_mean_delay() < Duration::from_millis(1));
    }
}
