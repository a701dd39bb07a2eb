//! A cache's limit that follows the rate of its use, so that a quiet chain's cache stays small.

use std::time::Duration;

use tokio::time::Instant;

/// The limit is about the number of accesses in this time.
const COVERED_DURATION: Duration = Duration::from_secs(45);
/// From this rate on, misses would slow the chain, so the limit is the maximum.
const BUSY_ACCESSES_PER_SECOND: f64 = 10_000.0;
/// The time constant of the rate's moving average, and so of a rising limit.
const RISE_TIME_CONSTANT: Duration = Duration::from_secs(2);
/// Longer than a failover or a stall, which must not empty a large cache.
const DECAY_TIME_CONSTANT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub struct CacheLimit {
    min_entries: usize,
    max_entries: usize,
    entry_limit: f64,
    accesses_per_second: f64,
    /// Since `updated_at`.
    access_count: u32,
    updated_at: Option<Instant>,
}

impl CacheLimit {
    pub fn new(min_entries: usize, max_entries: usize) -> Self {
        Self {
            min_entries,
            max_entries,
            entry_limit: 0.0,
            accesses_per_second: 0.0,
            access_count: 0,
            updated_at: None,
        }
    }

    pub fn record_access(&mut self) {
        self.access_count = self.access_count.saturating_add(1);
    }

    /// Only [`Self::update_limit`] changes the result.
    pub fn get_entry_limit(&self) -> usize {
        (self.entry_limit as usize).clamp(self.min_entries, self.max_entries)
    }

    pub fn update_limit(&mut self, now: Instant) {
        let elapsed_s = (now - self.updated_at.replace(now).unwrap_or(now)).as_secs_f64();
        let access_count = f64::from(std::mem::take(&mut self.access_count));
        let [covered_s, rise_s, decay_s] =
            [COVERED_DURATION, RISE_TIME_CONSTANT, DECAY_TIME_CONSTANT].map(|it| it.as_secs_f64());
        self.accesses_per_second =
            (self.accesses_per_second * rise_s + access_count) / (rise_s + elapsed_s);
        let required = match self.accesses_per_second < BUSY_ACCESSES_PER_SECOND {
            true => self.accesses_per_second * covered_s,
            false => self.max_entries as f64,
        };
        self.entry_limit = required.max(self.entry_limit * decay_s / (decay_s + elapsed_s));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_rises_quickly_and_decays_slowly_at_either_cadence() {
        for epoch_ms in [100, 10_000] {
            let (mut limit, mut now) = (CacheLimit::new(1_000, 1_000_000), Instant::now());
            limit.update_limit(now);
            for (accesses_per_second, duration_s, expected_range) in [
                (100, 30, 4_400..=4_500),
                (20_000, 10, 1_000_000..=1_000_000),
                (0, 10, 800_000..=900_000),
                (0, 600, 1_000..=1_000),
            ] {
                for _ in 0..duration_s * 1_000 / epoch_ms {
                    (0..accesses_per_second * epoch_ms / 1_000).for_each(|_| limit.record_access());
                    now += Duration::from_millis(epoch_ms);
                    limit.update_limit(now);
                }
                let entry_limit = limit.get_entry_limit();
                assert!(expected_range.contains(&entry_limit), "the limit is {entry_limit}");
            }
        }
    }
}
