//! [`TimerGrid`]: the deadlines at which a long timer costs one wake-up, which other timers share.
//!
//! Tokio keeps a long timer in a slot of 64 ms. It wakes its thread at the start of that slot, and again at
//! the deadline, unless the two are equal. See `journal/replication/idle-cost.md`.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

const SLOT: Duration = Duration::from_millis(64);
/// A shorter timeout stays exact, because a slot would be too large a part of it.
const MIN_ROUNDED_TIMEOUT: Duration = SLOT.saturating_mul(4);
/// Tokio rounds a deadline up to a millisecond, so the grid may precede its slots by less than that.
const ORIGIN_LEAD: Duration = Duration::from_micros(900);

/// Unless it is aligned, the grid starts at its first use.
#[derive(Clone, Default)]
pub struct TimerGrid(Arc<OnceLock<Instant>>);

impl TimerGrid {
    /// Aligns the grid with the slots of the runtime that has just been built.
    pub fn align_with_new_runtime(&self) {
        self.0.get_or_init(|| Instant::now() - ORIGIN_LEAD);
    }

    /// Returns `start + timeout`, or for a long `timeout` the first slot from then on.
    pub fn round_deadline(&self, start: Instant, timeout: Duration) -> Instant {
        let deadline = start + timeout;
        match self.measure_phase(deadline, SLOT) {
            phase if phase.is_zero() || timeout < MIN_ROUNDED_TIMEOUT => deadline,
            phase => deadline + (SLOT - phase),
        }
    }

    /// Waits for the next multiple of `interval`, rounded likewise, so that periodic tasks share a wake-up.
    pub async fn wait_for_tick(&self, interval: Duration) {
        let now = Instant::now();
        sleep_until(self.round_deadline(now - self.measure_phase(now, interval), interval)).await;
    }

    /// Returns how long `time` is after the last multiple of `interval`.
    fn measure_phase(&self, time: Instant, interval: Duration) -> Duration {
        let elapsed = time - *self.0.get_or_init(|| time.min(Instant::now()));
        Duration::from_nanos_u128(elapsed.as_nanos() % interval.as_nanos())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn long_ticks_fall_on_slots_without_drift_and_short_ones_stay_exact() {
        for (interval_ms, expected_ms) in
            [(1_000, [1_024, 2_048, 3_008, 4_032]), (90, [90, 180, 270, 360])]
        {
            let (grid, start) = (TimerGrid::default(), Instant::now());
            for time_ms in expected_ms {
                grid.wait_for_tick(Duration::from_millis(interval_ms)).await;
                assert_eq!(start.elapsed().as_millis(), time_ms);
            }
        }
    }
}
