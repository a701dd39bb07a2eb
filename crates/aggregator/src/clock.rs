//! Checkpoint time: elapsed monotonic time, slewed toward the median of the replicas' wall clocks.

use std::time::Duration;

use buttonwood_protocol::REPLICA_COUNT;
use tokio::time::Instant;

/// Checkpoint time runs at most 1% fast or slow, so quotas and expiry are off by no more than that.
const SLEW_DIVISOR: u32 = 100;

/// The current wall clock of each replica, if it is known, in milliseconds since 1970.
pub type WallClocks = [Option<u64>; REPLICA_COUNT as usize];

pub struct CheckpointClock {
    /// Since 1970. The fraction of a millisecond is kept, so frequent calls lose no time.
    time: Duration,
    updated_at: Instant,
}

impl CheckpointClock {
    /// Returns a clock that read `time_ms` at `instant`.
    pub fn new(time_ms: u64, instant: Instant) -> Self {
        Self { time: Duration::from_millis(time_ms), updated_at: instant }
    }

    /// Returns the time at `now`, in milliseconds since 1970. It never decreases.
    pub fn advance_time(&mut self, now: Instant, wall_clocks: WallClocks) -> u64 {
        let elapsed = now.saturating_duration_since(self.updated_at);
        let unslewed = self.time + elapsed;
        // An unknown clock votes for no correction, so a correction needs two clocks that agree on
        // its direction.
        let mut votes = wall_clocks.map(|time_ms| time_ms.map_or(unslewed, Duration::from_millis));
        votes.sort_unstable();
        let max_slew = elapsed / SLEW_DIVISOR;
        self.time = votes[votes.len() / 2].clamp(unslewed - max_slew, unslewed + max_slew);
        self.updated_at += elapsed;
        self.time.as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: i64 = 3_600_000;

    /// Returns the clock's offset from true time after 100 s in steps of 20 ms.
    fn compute_offset_ms(wall_offsets_ms: [Option<i64>; 3]) -> i64 {
        let start = Instant::now();
        let mut clock = CheckpointClock::new(START_MS, start);
        let mut time_ms = START_MS;
        for elapsed_ms in (20..=100_000).step_by(20) {
            let wall_clocks = wall_offsets_ms
                .map(|offset_ms| (START_MS + elapsed_ms).checked_add_signed(offset_ms?));
            let next_ms =
                clock.advance_time(start + Duration::from_millis(elapsed_ms), wall_clocks);
            assert!(next_ms > time_ms);
            time_ms = next_ms;
        }
        time_ms as i64 - (START_MS + 100_000) as i64
    }

    #[test]
    fn one_wrong_clock_has_no_effect() {
        for wrong in [Some(HOUR_MS), Some(-HOUR_MS)] {
            assert_eq!(compute_offset_ms([wrong, Some(0), Some(0)]), 0);
            assert_eq!(compute_offset_ms([wrong, Some(0), None]), 0);
            assert_eq!(compute_offset_ms([wrong, None, None]), 0);
        }
    }

    #[test]
    fn slews_by_at_most_one_percent() {
        assert_eq!(compute_offset_ms([Some(HOUR_MS); 3]), 1_000);
        assert_eq!(compute_offset_ms([Some(-HOUR_MS); 3]), -1_000);
    }

    #[test]
    fn converges_on_the_median_or_the_nearer_of_two_clocks() {
        assert_eq!(compute_offset_ms([Some(100), Some(HOUR_MS), Some(300)]), 300);
        assert_eq!(compute_offset_ms([Some(-200), Some(-HOUR_MS), None]), -200);
    }
}
