//! Bounds the work between the intake and the certificate by the time that it takes.
//!
//! Everything behind the intake is served in order, so only a backlog that stays in the intake can be
//! prioritized or refused. Work is counted in the bytes that it adds to an epoch. See `journal/network/overload-bounds-in-time.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::service_rate::ServiceRate;

/// The work in flight takes this much longer than the fastest epoch.
const TARGET_DURATION: Duration = Duration::from_secs(1);
/// Bounds the fastest epoch's latency, which a sequencer that starts under overload overestimates.
const MAX_BASE_LATENCY: Duration = Duration::from_secs(1);
/// On a host with spare CPU, the work in flight takes this long instead. A latency there is that of a slow
/// follower, disk or hub, which less work would not shorten, so the limit would fall to its minimum.
const SPARE_CPU_DURATION: Duration = Duration::from_secs(3);
/// That longer time holds only as much as is verified and executed in this, which is about a third of an
/// epoch's CPU time. The host's spare cores may be closed to this process.
const COMPUTATION_DURATION: Duration = Duration::from_millis(300);
/// With less queueing, the measured rate shows the offered load rather than the capacity.
const MIN_SATURATED_QUEUEING: Duration = Duration::from_millis(250);
/// One short epoch among long ones does not show spare capacity.
const SATURATION_DURATION: Duration = Duration::from_secs(5);
/// The least limit without such queueing, so that an idle chain takes a burst at once.
const MIN_UNSATURATED_BYTES: usize = 2 << 20;
/// About 190 withdrawals. A smaller epoch would be mostly its fixed cost.
const MIN_BYTES: usize = 64 << 10;

pub struct WorkLimit {
    rate: ServiceRate,
    /// Of verification and execution alone, with their waits for a CPU.
    computation_rate: ServiceRate,
    base_latency: Duration,
    /// When an epoch last had [`MIN_SATURATED_QUEUEING`], and when one last took [`SPARE_CPU_DURATION`].
    saturation_times: [Option<Instant>; 2],
    max_bytes: usize,
}

impl WorkLimit {
    pub fn new() -> Self {
        Self {
            rate: ServiceRate::default(),
            computation_rate: ServiceRate::default(),
            base_latency: MAX_BASE_LATENCY,
            saturation_times: [None; 2],
            max_bytes: MIN_UNSATURATED_BYTES,
        }
    }

    pub fn get_max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// A draft that only waits for its seal is not busy. `is_computing` while jobs are verified or executed.
    pub fn set_busy(&mut self, is_busy: bool, is_computing: bool, now: Instant) {
        self.rate.set_busy(is_busy, now);
        self.computation_rate.set_busy(is_computing, now);
    }

    /// Takes in an epoch of `byte_count` bytes that was certified `latency` after its seal.
    pub fn record_epoch(
        &mut self,
        byte_count: usize,
        latency: Duration,
        has_spare_cpu: bool,
        now: Instant,
    ) {
        // It also covers the stages before the seal.
        let busy_time = self.rate.add_sample(byte_count as u64, now);
        self.computation_rate.add_sample(byte_count as u64, now);
        self.base_latency = self.base_latency.min(latency);
        let mut compute_limit = |index: usize, duration, saturated_latency| {
            let saturated_at = &mut self.saturation_times[index];
            if latency.max(busy_time) >= saturated_latency {
                *saturated_at = Some(now);
            }
            let is_saturated = saturated_at.is_some_and(|time| now - time < SATURATION_DURATION);
            let min_bytes = if is_saturated { MIN_BYTES } else { MIN_UNSATURATED_BYTES };
            min_bytes.max(self.rate.compute_work(duration) as usize)
        };
        let base = self.base_latency;
        let short_limit = compute_limit(0, TARGET_DURATION + base, base + MIN_SATURATED_QUEUEING);
        let long_limit = compute_limit(1, SPARE_CPU_DURATION, SPARE_CPU_DURATION);
        let computed_bytes = self.computation_rate.compute_work(COMPUTATION_DURATION) as usize;
        self.max_bytes = match has_spare_cpu {
            true => short_limit.max(long_limit.min(computed_bytes)),
            false => short_limit,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends `epoch_count` epochs of the limit's size, one at a time. Returns the last one's latency.
    fn run_epochs(base_latency_ms: u64, bytes_per_second: f64, epoch_count: usize) -> Duration {
        let (mut limit, mut now) = (WorkLimit::new(), Instant::now());
        let mut latency = Duration::ZERO;
        limit.set_busy(true, false, now);
        for index in 0..=epoch_count {
            let byte_count = if index == 0 { 0 } else { limit.get_max_bytes() };
            latency = Duration::from_millis(base_latency_ms)
                + Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
            now += latency;
            limit.record_epoch(byte_count, latency, false, now);
        }
        latency
    }

    #[test]
    fn work_takes_about_a_second_at_any_capacity_and_distance() {
        for base_latency_ms in [5, 300, 900] {
            for bytes_per_second in [1e5, 1e6, 1e8] {
                let latency = run_epochs(base_latency_ms, bytes_per_second, 20);
                let work_ms = latency.as_millis() as u64 - base_latency_ms;
                assert!((950..=1_050).contains(&work_ms), "{work_ms} ms at {bytes_per_second}");
            }
        }
    }

    #[test]
    fn slow_or_erratic_commits_do_not_shrink_the_limit_of_a_host_with_spare_cpu() {
        for latencies_ms in [[2_000; 4], [200, 2_500, 1_800, 2_900]] {
            let (mut limit, mut now) = (WorkLimit::new(), Instant::now());
            limit.set_busy(true, false, now);
            for latency_ms in [10; 100].into_iter().chain(latencies_ms.repeat(10)) {
                let latency = Duration::from_millis(latency_ms);
                now += latency;
                limit.record_epoch(limit.get_max_bytes().min(4 << 20), latency, true, now);
                assert!(limit.get_max_bytes() >= 4 << 20, "{} bytes", limit.get_max_bytes());
            }
        }
    }

    #[test]
    fn work_of_a_starved_chain_takes_about_a_second_on_a_host_with_spare_cpu() {
        for bytes_per_second in [2e5, 1e6] {
            let (mut limit, mut now) = (WorkLimit::new(), Instant::now());
            let mut duration = Duration::ZERO;
            for index in 0..20 {
                let byte_count = if index == 0 { 350 } else { limit.get_max_bytes() };
                duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
                limit.set_busy(true, true, now);
                limit.set_busy(true, false, now + duration / 3);
                now += duration;
                limit.record_epoch(byte_count, duration * 2 / 3, true, now);
            }
            assert!(duration.as_millis() <= 1_100, "{duration:?} at {bytes_per_second}");
        }
    }

    #[test]
    fn slow_link_bounds_the_work_of_a_host_with_spare_cpu() {
        let (mut limit, mut now) = (WorkLimit::new(), Instant::now());
        limit.set_busy(true, false, now);
        let latency = Duration::from_secs(20);
        now += latency;
        limit.record_epoch(2_000_000, latency, true, now);
        assert_eq!(limit.get_max_bytes(), 300_000);
    }
}
