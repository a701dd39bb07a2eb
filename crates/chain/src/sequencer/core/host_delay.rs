//! The part of the batch delay that gives a saturated host fewer epochs.
//!
//! A scheduler serves a quiet chain's short tasks first. Its epochs hardly queue, so they would stay small
//! and keep the host saturated, while the busiest chain falls behind. So every sequencer of a host steers
//! the host's spare CPU toward a target. Beside other busy programs that would only add latency, so it
//! steers only while the nodes use most of the CPU. See `journal/batching-on-host-load.md`.

use std::time::Duration;

use buttonwood_runtime::HostLoad;
use tokio::time::Instant;

/// Of the host's cores. With more spare, the delay never rises.
const TARGET_SPARE_FRACTION: f64 = 0.1;
/// Of the CPU time that the host's programs use.
const MIN_NODE_FRACTION: f64 = 0.6;
/// The delay is proportional to an epoch's interval, which is about this long without it.
const BASE_INTERVAL: Duration = Duration::from_millis(50);
/// How long the interval takes to double on a host without spare CPU.
const DOUBLING_TIME: Duration = Duration::from_millis(500);
/// How long it takes to halve with twice the target spare. More spare shortens this in proportion.
const HALVING_TIME: Duration = Duration::from_secs(2);
/// The host's measure covers about this much of the time since the last update.
const MAX_RISE_TIME: Duration = Duration::from_secs(1);
/// Below the interval of an idle chain's epochs.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// Whatever saturates a host, an epoch's stages wait about this many times for its CPU.
const CPU_WAITS_PER_EPOCH: u32 = 10;
/// Other busy programs cause such waits without delaying an epoch much.
const HARMLESS_CPU_DELAY: Duration = Duration::from_millis(1);

pub struct HostDelay {
    /// What the steering adds to [`BASE_INTERVAL`].
    steered_delay: Duration,
    cpu_wait_delay: Duration,
    has_spare_cpu: bool,
    updated_at: Instant,
}

impl HostDelay {
    pub fn new(now: Instant) -> Self {
        Self {
            steered_delay: Duration::ZERO,
            cpu_wait_delay: Duration::ZERO,
            has_spare_cpu: true,
            updated_at: now,
        }
    }

    pub fn has_spare_cpu(&self) -> bool {
        self.has_spare_cpu
    }

    pub fn get_delay(&self) -> Duration {
        self.steered_delay.max(self.cpu_wait_delay).min(MAX_DELAY)
    }

    pub fn update_delay(&mut self, load: HostLoad, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let (cores, spare_cores) = (f64::from(load.cores), f64::from(load.spare_cores));
        // An unmeasured host counts as idle. `min` also replaces a NaN.
        let spare_fraction = (spare_cores / cores).abs().min(1.0);
        let shortage = 1.0 - spare_fraction / TARGET_SPARE_FRACTION;
        self.has_spare_cpu = shortage <= 0.0;
        let used_cores = cores * (1.0 - f64::from(load.stolen_fraction)) - spare_cores;
        let is_own_load = f64::from(load.node_cores) >= MIN_NODE_FRACTION * used_cores;
        let doubling_count = match shortage > 0.0 {
            true if is_own_load => {
                shortage * elapsed.min(MAX_RISE_TIME).div_duration_f64(DOUBLING_TIME)
            }
            true => -elapsed.div_duration_f64(HALVING_TIME),
            false => shortage * elapsed.div_duration_f64(HALVING_TIME),
        };
        let interval = (BASE_INTERVAL + self.steered_delay).mul_f64(doubling_count.exp2());
        self.steered_delay = interval.saturating_sub(BASE_INTERVAL).min(MAX_DELAY);
        let cpu_wait = load.cpu_delay.saturating_sub(HARMLESS_CPU_DELAY);
        self.cpu_wait_delay =
            cpu_wait.saturating_mul(CPU_WAITS_PER_EPOCH * u32::from(shortage > 0.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

    fn build_load(spare_cores: f32, node_cores: f32, cpu_delay_ms: u64) -> HostLoad {
        let cpu_delay = Duration::from_millis(cpu_delay_ms);
        HostLoad { cores: 32.0, spare_cores, node_cores, cpu_delay, ..HostLoad::default() }
    }

    /// Returns the delay after each `(load, update_count)` in turn.
    fn compute_delay_ms(phases: &[(HostLoad, usize)]) -> u128 {
        let mut now = Instant::now();
        let mut delay = HostDelay::new(now);
        for load in phases.iter().flat_map(|(load, count)| std::iter::repeat_n(*load, *count)) {
            now += UPDATE_INTERVAL;
            delay.update_delay(load, now);
        }
        (delay.get_delay().as_micros() + 500) / 1_000
    }

    #[test]
    fn host_with_spare_cores_or_without_a_measure_gets_no_delay() {
        for load in [build_load(10.0, 22.0, 50), build_load(3.3, 28.0, 50), HostLoad::default()] {
            assert_eq!(compute_delay_ms(&[(load, 100)]), 0, "{load:?}");
        }
    }

    #[test]
    fn other_busy_programs_add_only_the_waits_for_a_cpu() {
        let delays_ms =
            [1, 6].map(|delay_ms| compute_delay_ms(&[(build_load(0.0, 15.0, delay_ms), 100)]));
        assert_eq!(delays_ms, [0, 50]);
    }

    #[test]
    fn delay_doubles_twice_a_second_and_ends_soon_after_the_load() {
        let (saturated, idle) = (build_load(0.0, 28.0, 1), build_load(16.0, 16.0, 0));
        assert_eq!([6, 100].map(|count| compute_delay_ms(&[(saturated, count)])), [350, 2_000]);
        assert_eq!(compute_delay_ms(&[(saturated, 100), (idle, 12)]), 0);
    }

    /// In this model of 32 cores, an epoch costs 3.8 ms and a transfer 100 µs, and the measure lags.
    #[test]
    fn model_host_with_thousands_of_chains_settles_with_spare_cpu() {
        for chain_count in [1_000.0, 2_000.0, 4_000.0] {
            let (mut now, mut used_cores) = (Instant::now(), 0.0);
            let mut delay = HostDelay::new(now);
            for step in 0..400 {
                let interval_s = (BASE_INTERVAL + delay.get_delay()).as_secs_f32();
                let demand = chain_count / (interval_s + chain_count / 30_000.0) * 3.8e-3 + 1.5;
                used_cores += 0.2 * (demand.min(32.0) - used_cores);
                now += UPDATE_INTERVAL;
                delay.update_delay(build_load(32.0 - used_cores, used_cores, 1), now);
                let is_settled = (26.0..31.0).contains(&demand);
                assert!(
                    step < 120 || is_settled,
                    "{demand} cores for {chain_count} chains at step {step}"
                );
            }
        }
    }
}
