//! The batch delay of a sequencer whose machine is running out of CPU for a busy network's transfers.
//!
//! A scheduler serves a quiet chain's short tasks first. Its epochs hardly queue, so they would stay small
//! and keep the machine saturated, while its busiest chain falls behind. Their waits for a CPU look the
//! same beside other busy programs, where longer epochs only add latency. So the delay needs both those
//! waits and a busy network. See `journal/many-chains.md`.

use std::collections::BTreeMap;
use std::f64::consts::LN_2;
use std::time::Duration;

use buttonwood_protocol::{ChainId, Position};
use tokio::time::Instant;

/// About the mean wait of a wake-up on a machine that has no room for a burst of twice the rate.
const MIN_OVERLOADED_WAKEUP_DELAY: Duration = Duration::from_micros(300);
/// Fewer transfers take under five cores of the whole network.
const MIN_BUSY_EXITS_PER_SECOND: f64 = 50_000.0;
/// So that no single chain makes the network seem busy, as by spam.
const MAX_SOURCE_EXITS_PER_SECOND: f64 = MIN_BUSY_EXITS_PER_SECOND / 4.0;
/// A source may exceed that rate by the exits of this time.
const MAX_SOURCE_BURST: Duration = Duration::from_secs(1);
/// Of an exit's weight in the network's rate.
const RATE_HALF_LIFE: Duration = Duration::from_millis(500);
/// A transfer waits for two batches, so this leaves half of a 2 s latency for a burst's backlog.
const MAX_DELAY: Duration = Duration::from_millis(400);
const RISE_HALF_LIFE: Duration = Duration::from_millis(200);
const FALL_HALF_LIFE: Duration = Duration::from_secs(4);
/// From this delay on, a sequencer also gives up latency and disk space in other ways to save CPU.
const MIN_OVERLOADED_DELAY: Duration = Duration::from_millis(100);

pub struct OverloadEstimate {
    /// By source, the highest end of its exits that a verified bundle has shown, and the time up to which
    /// they have used [`MAX_SOURCE_EXITS_PER_SECOND`].
    pub(super) exit_ends: BTreeMap<ChainId, (Position, Instant)>,
    /// The weighted count of all sources' exits, to any destination, as of `updated_at`.
    recent_exit_count: f64,
    delay: Duration,
    updated_at: Instant,
}

fn compute_weight(age: Duration, half_life: Duration) -> f64 {
    (-age.div_duration_f64(half_life)).exp2()
}

impl OverloadEstimate {
    pub fn new(now: Instant) -> Self {
        let exit_ends = BTreeMap::new();
        Self { exit_ends, recent_exit_count: 0.0, delay: Duration::ZERO, updated_at: now }
    }

    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    pub fn is_overloaded(&self) -> bool {
        self.delay >= MIN_OVERLOADED_DELAY
    }

    /// Takes in that `source` has certified its exits before `end`.
    pub fn record_exit_end(&mut self, source: ChainId, end: Position, now: Instant) {
        let (known_end, used_until) = self.exit_ends.entry(source).or_insert((end, now));
        let new_count = end.0.saturating_sub(known_end.0) as f64;
        let unused_time = (now - *used_until).min(MAX_SOURCE_BURST);
        let used_s = (new_count / MAX_SOURCE_EXITS_PER_SECOND).min(unused_time.as_secs_f64());
        self.recent_exit_count += used_s * MAX_SOURCE_EXITS_PER_SECOND;
        *used_until = now - unused_time.saturating_sub(Duration::from_secs_f64(used_s));
        *known_end = end.max(*known_end);
    }

    /// `wakeup_delay` is how long the sequencer's thread has recently waited for a CPU after a wake-up.
    pub fn update_delay(&mut self, wakeup_delay: Duration, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        // The exits since the last update are spread over that time, so the count is halfway decayed here.
        let exit_weight = compute_weight(elapsed / 2, RATE_HALF_LIFE);
        let exits_per_second =
            self.recent_exit_count * exit_weight * LN_2 / RATE_HALF_LIFE.as_secs_f64();
        self.recent_exit_count *= exit_weight * exit_weight;
        let is_rising = exits_per_second >= MIN_BUSY_EXITS_PER_SECOND
            && wakeup_delay >= MIN_OVERLOADED_WAKEUP_DELAY;
        self.delay = match is_rising {
            true => {
                MAX_DELAY
                    - (MAX_DELAY - self.delay).mul_f64(compute_weight(elapsed, RISE_HALF_LIFE))
            }
            false => self.delay.mul_f64(compute_weight(elapsed, FALL_HALF_LIFE)),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each phase is `(source_count, exits_per_second, wakeup_delay_us, duration_ms)`. Every `interval_ms`,
    /// each source's bundle arrives twice, and an epoch commits. Returns the final delay.
    fn compute_delay_ms(interval_ms: u64, phases: &[(u32, u64, u64, u64)]) -> u128 {
        let (mut now, mut end) = (Instant::now(), Position(1 << 40));
        let mut estimate = OverloadEstimate::new(now);
        for &(source_count, exits_per_second, wakeup_delay_us, duration_ms) in phases {
            for _ in 0..duration_ms / interval_ms {
                now += Duration::from_millis(interval_ms);
                end.0 += exits_per_second * interval_ms / 1_000 / u64::from(source_count);
                for source in (0..source_count).chain(0..source_count) {
                    estimate.record_exit_end(ChainId(source), end, now);
                }
                estimate.update_delay(Duration::from_micros(wakeup_delay_us), now);
            }
        }
        (estimate.get_delay().as_micros() + 500) / 1_000
    }

    #[test]
    fn delay_needs_both_a_busy_network_and_waits_for_a_cpu() {
        for interval_ms in [50, 500] {
            let delays_ms =
                [(55_000, 300), (55_000, 299), (45_000, 5_000)].map(|(rate, delay_us)| {
                    compute_delay_ms(interval_ms, &[(10, rate, delay_us, 10_000)])
                });
            assert_eq!(delays_ms, [400, 0, 0], "interval_ms={interval_ms}");
        }
    }

    #[test]
    fn three_sources_or_a_short_burst_add_no_delay() {
        assert_eq!(compute_delay_ms(50, &[(3, 5_000_000, 5_000, 10_000)]), 0);
        assert_eq!(
            compute_delay_ms(50, &[(10, 15_000, 5_000, 5_000), (10, 60_000, 5_000, 500)]),
            0
        );
    }

    #[test]
    fn delay_rises_within_a_second_and_falls_with_its_half_life() {
        assert!(compute_delay_ms(50, &[(100, 170_000, 1_000, 1_000)]) > 350);
        assert_eq!(
            compute_delay_ms(50, &[(100, 170_000, 1_000, 5_000), (100, 170_000, 0, 8_000)]),
            100
        );
    }
}
