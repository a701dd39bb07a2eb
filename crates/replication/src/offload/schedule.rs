//! When the archive's bytes are old enough to move, and when to probe those that have moved.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const STEPS_PER_DELAY: u32 = 10;
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(200);
/// A problem is retried at least this often.
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(30);
/// Closer samples are dropped, which bounds them for a long delay.
const MAX_SAMPLE_COUNT: u32 = 64;

/// Every replica keeps one, so that a change of leader delays nothing.
pub(super) struct OffloadSchedule {
    delay: Duration,
    /// The archive's length at each time, oldest first.
    samples: VecDeque<(Instant, u64)>,
    due_end: u64,
    probed_at: Instant,
}

impl OffloadSchedule {
    pub fn new(delay: Duration, now: Instant) -> Self {
        Self { delay, samples: VecDeque::new(), due_end: 0, probed_at: now }
    }

    /// Returns 0.5 to 1.5 times the time between two steps, so that groups do not upload together.
    pub fn draw_interval(&self, random: u64) -> Duration {
        let interval = (self.delay / STEPS_PER_DELAY).clamp(MIN_STEP_INTERVAL, MAX_STEP_INTERVAL);
        interval * (50 + (random % 100) as u32) / 100
    }

    /// Returns a length that the archive had at least the delay before `now`.
    pub fn record_length(&mut self, length: u64, now: Instant) -> u64 {
        if self.samples.back().is_none_or(|(time, _)| now - *time >= self.delay / MAX_SAMPLE_COUNT)
        {
            self.samples.push_back((now, length));
        }
        while let Some((_, length)) =
            self.samples.pop_front_if(|(time, _)| now - *time >= self.delay)
        {
            self.due_end = length;
        }
        self.due_end
    }

    /// Returns true once in about `STEPS_PER_DELAY` steps.
    pub fn take_probe(&mut self, now: Instant) -> bool {
        let is_due = now - self.probed_at >= self.draw_interval(50) * STEPS_PER_DELAY;
        if is_due {
            self.probed_at = now;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_are_due_after_the_delay_and_soon_after_it() {
        let (start, delay_seconds) = (Instant::now(), 86_400);
        let mut schedule = OffloadSchedule::new(Duration::from_secs(delay_seconds), start);
        for second in (0..3 * delay_seconds).step_by(30) {
            let due_end = schedule.record_length(second, start + Duration::from_secs(second));
            let max_end = second.saturating_sub(delay_seconds);
            assert!((max_end.saturating_sub(delay_seconds / 50)..=max_end).contains(&due_end));
            assert!(schedule.samples.len() <= MAX_SAMPLE_COUNT as usize + 1);
        }
    }
}
