//! Decides how much to lengthen batching intervals while the machine's CPUs are nearly saturated.
//!
//! Every epoch, checkpoint and message has a fixed cost in wake-ups. Short intervals give low latency
//! while there is CPU to spare, and long ones free that cost for transfers when there is none. Each
//! process runs this controller on the same machine-wide input, so they move together.

use std::time::Duration;

/// Intervals grow above this band of utilization and shrink below it. Without the band they shrink
/// while a backlog drains, and the next burst finds them short.
const STEADY_UTILIZATION: (f64, f64) = (0.6, 0.8);
const MAX_FACTOR: f64 = 5.0;
/// The rate of change of the factor's logarithm for each unit of error. Full saturation reaches the
/// maximum in about a second.
const GAIN_PER_SECOND: f64 = 7.0;
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Cumulative time of all CPUs, in any one unit.
#[derive(Clone, Copy, Default)]
pub(crate) struct CpuTime {
    pub idle: u64,
    pub total: u64,
}

pub(crate) struct CongestionController {
    previous: Option<CpuTime>,
    factor: f64,
}

impl CongestionController {
    pub fn new() -> Self {
        Self { previous: None, factor: 1.0 }
    }

    pub fn get_factor(&self) -> f64 {
        self.factor
    }

    /// Takes a sample that follows the previous one by `elapsed`.
    pub fn add_sample(&mut self, sample: CpuTime, elapsed: Duration) {
        let Some(previous) = self.previous.replace(sample) else { return };
        let total = sample.total.saturating_sub(previous.total).max(1);
        let utilization = 1.0 - sample.idle.saturating_sub(previous.idle) as f64 / total as f64;
        let (low, high) = STEADY_UTILIZATION;
        let exponent = GAIN_PER_SECOND * (utilization - utilization.clamp(low, high));
        // A larger step after a rare sample would overshoot.
        let step = elapsed.min(2 * SAMPLE_INTERVAL).as_secs_f64();
        self.factor = (self.factor * (exponent * step).exp()).clamp(1.0, MAX_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_grow_only_near_saturation_and_shrink_afterwards() {
        let (mut controller, mut time) = (CongestionController::new(), CpuTime::default());
        let mut run_for_two_seconds = |idle_percent| {
            for _ in 0..8 {
                time = CpuTime { idle: time.idle + idle_percent, total: time.total + 100 };
                controller.add_sample(time, SAMPLE_INTERVAL);
            }
            controller.get_factor()
        };
        assert_eq!(
            [25, 0, 35, 60].map(&mut run_for_two_seconds).map(f64::round),
            [1.0, 5.0, 5.0, 1.0]
        );
    }
}
