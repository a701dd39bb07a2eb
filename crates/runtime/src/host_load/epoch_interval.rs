//! [`EpochIntervalController`]: how long the sequencers of a busy host collect items for an epoch.
//!
//! An epoch has a fixed cost, so longer intervals free CPU. Queues grow long before the last core is
//! busy, and a scheduler serves a quiet chain's short tasks first, so no chain's own queue shows when to
//! do that. One controller therefore serves the host. See `journal/chain/batching-on-host-load.md`.

use std::time::Duration;

use super::HostLoad;

/// The interval on a host with [`BASE_SPARE_FRACTION`] of its cores spare.
const BASE_INTERVAL: Duration = Duration::from_millis(25);
const BASE_SPARE_FRACTION: f64 = 0.36;
/// The interval doubles with each such fraction of the cores that is no longer spare.
const SPARE_FRACTION_PER_DOUBLING: f64 = 0.04;
/// An idle host's state, which counts as no interval. A lower one would delay the reaction to a burst.
const MIN_INTERVAL: Duration = Duration::from_micros(12_500);
/// Below the interval of an idle chain's epochs.
pub(super) const MAX_INTERVAL: Duration = Duration::from_secs(2);
/// For each core that is not stolen. Fewer epochs take under a tenth of the CPU, so a longer interval would free little.
const MIN_EPOCHS_PER_SECOND: f64 = 25.0;
/// Of the CPU time that the host's programs use. Beside other busy programs no interval frees a core.
const MIN_NODE_FRACTION: f64 = 0.6;
/// The interval approaches its target with a time constant of this plus [`INTERVALS_PER_RESPONSE`]
/// intervals, because a change takes effect only as the open batches end.
const MIN_RESPONSE_TIME: Duration = Duration::from_millis(300);
const INTERVALS_PER_RESPONSE: u32 = 4;

/// What happened on the host since the previous sample.
#[derive(Clone, Copy)]
pub(super) struct IntervalSample {
    pub elapsed: Duration,
    pub spare_fraction: f64,
    pub epoch_count: u64,
}

pub(super) struct EpochIntervalController {
    interval: Duration,
    /// A mean over the response time.
    epochs_per_second: f64,
}

impl EpochIntervalController {
    pub fn new() -> Self {
        Self { interval: MIN_INTERVAL, epochs_per_second: 0.0 }
    }

    pub fn get_interval(&self) -> Duration {
        if self.interval > MIN_INTERVAL { self.interval } else { Duration::ZERO }
    }

    /// `load` has the host's means over about a second.
    pub fn add_sample(&mut self, sample: IntervalSample, load: HostLoad) {
        let response_time = MIN_RESPONSE_TIME + INTERVALS_PER_RESPONSE * self.interval;
        let weight = 1.0 - (-sample.elapsed.div_duration_f64(response_time)).exp();
        let epochs_per_second = sample.epoch_count as f64 / sample.elapsed.as_secs_f64();
        self.epochs_per_second += weight * (epochs_per_second - self.epochs_per_second);

        // Each of these is a number of doublings of the current interval.
        let for_spare_cpu = BASE_INTERVAL.div_duration_f64(self.interval).log2()
            + (BASE_SPARE_FRACTION - sample.spare_fraction) / SPARE_FRACTION_PER_DOUBLING;
        let granted_cores = load.cores * (1.0 - load.stolen_fraction);
        let min_epochs_per_second = MIN_EPOCHS_PER_SECOND * f64::from(granted_cores);
        let for_epoch_rate = (self.epochs_per_second / min_epochs_per_second).log2().max(-2.0);
        let used_cores = granted_cores - load.spare_cores;
        let is_own_load = f64::from(load.node_cores) >= MIN_NODE_FRACTION * f64::from(used_cores);
        let max_doublings = if is_own_load { for_epoch_rate } else { -1.0 };

        let factor = (weight * for_spare_cpu.min(max_doublings)).exp2();
        let interval = Duration::try_from_secs_f64(self.interval.as_secs_f64() * factor);
        self.interval = interval.unwrap_or(MIN_INTERVAL).clamp(MIN_INTERVAL, MAX_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_millis(50);
    const CORES: f64 = 32.0;

    /// A host of 32 cores, on which an epoch costs 3.8 ms and chains get items by Zipf's law.
    #[derive(Clone, Copy)]
    struct ModelLoad {
        chain_count: u32,
        items_per_second: f64,
        /// What the nodes use apart from the epochs.
        other_node_cores: f64,
        foreign_cores: f64,
    }

    const PEAK: ModelLoad = ModelLoad {
        chain_count: 300,
        items_per_second: 30_000.0,
        other_node_cores: 2.0,
        foreign_cores: 0.0,
    };

    /// Returns the interval in ms after each step. An interval takes effect when it has passed once.
    fn run_model(phases: &[(ModelLoad, u32)]) -> Vec<u128> {
        let (mut controller, mut intervals) = (EpochIntervalController::new(), VecDeque::new());
        for &(load, seconds) in phases {
            for _ in 0..seconds * 20 {
                let interval = controller.get_interval();
                intervals.push_front(interval);
                let lag_steps = 1 + interval.div_duration_f64(STEP) as usize;
                let interval = intervals[lag_steps.min(intervals.len() - 1)].max(BASE_INTERVAL);
                let ranks = (1..=load.chain_count).map(f64::from);
                let weight_sum: f64 = ranks.clone().map(f64::recip).sum();
                let gaps_s = ranks.map(|rank| rank * weight_sum / load.items_per_second);
                let epochs_per_second: f64 =
                    gaps_s.map(|gap_s| (interval.as_secs_f64() + gap_s).recip()).sum();
                let demand = epochs_per_second * 3.8e-3 + load.other_node_cores;
                let node_cores = demand.min(CORES - load.foreign_cores);
                let spare_cores = CORES - load.foreign_cores - node_cores;
                let epoch_count = (epochs_per_second * STEP.as_secs_f64()) as u64;
                controller.add_sample(
                    IntervalSample {
                        elapsed: STEP,
                        spare_fraction: spare_cores / CORES,
                        epoch_count,
                    },
                    HostLoad {
                        cores: CORES as f32,
                        spare_cores: spare_cores as f32,
                        node_cores: node_cores as f32,
                        ..HostLoad::default()
                    },
                );
            }
        }
        intervals.iter().rev().map(Duration::as_millis).collect()
    }

    #[test]
    fn interval_settles_for_any_chain_count() {
        let cases = [(100, 0..1), (300, 25..50), (1_000, 70..140), (4_000, 200..500)];
        for (chain_count, expected_ms) in cases {
            let intervals_ms = run_model(&[(ModelLoad { chain_count, ..PEAK }, 20)]);
            let last_ms = intervals_ms[intervals_ms.len() - 1];
            assert!(expected_ms.contains(&last_ms), "{last_ms} ms for {chain_count} chains");
            let is_settled = |interval_ms: &u128| interval_ms.abs_diff(last_ms) <= last_ms / 10;
            assert!(intervals_ms[100..].iter().all(is_settled), "{chain_count}: {intervals_ms:?}");
        }
    }

    #[test]
    fn interval_rises_within_a_second_of_an_overload_and_ends_soon_after_it() {
        let overload = ModelLoad { items_per_second: 400_000.0, other_node_cores: 24.0, ..PEAK };
        let quiet = ModelLoad { items_per_second: 1_000.0, ..PEAK };
        let intervals_ms = run_model(&[(PEAK, 5), (overload, 10), (quiet, 2)]);
        assert!(intervals_ms[120] >= 150, "{intervals_ms:?}");
        assert_eq!(intervals_ms.last(), Some(&0));
    }

    #[test]
    fn saturation_that_fewer_epochs_cannot_end_adds_no_interval() {
        let few_chains = ModelLoad { chain_count: 15, other_node_cores: CORES, ..PEAK };
        let busy_neighbours = ModelLoad { foreign_cores: 16.0, ..PEAK };
        for load in [few_chains, busy_neighbours] {
            assert_eq!(run_model(&[(load, 10)]).into_iter().max(), Some(0));
        }
    }

    #[test]
    fn unmeasured_host_gets_no_interval() {
        let mut controller = EpochIntervalController::new();
        let sample = IntervalSample { elapsed: STEP, spare_fraction: 1.0, epoch_count: 1_000 };
        controller.add_sample(sample, HostLoad::default());
        assert_eq!(controller.get_interval(), Duration::ZERO);
    }
}
