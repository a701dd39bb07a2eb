//! [`CacheBudget`]: the memory for the runs' filters follows the rate of new ids, not their number.
//!
//! A filter that is not cached costs a 4 KiB read for each look-up, which only a busy chain notices.

use std::ops::RangeInclusive;

/// 100,000 ids a second get the filters of 800 million.
const BYTES_PER_ID_PER_SECOND: u64 = 16 << 10;
/// The filters of about 500,000 ids.
const MIN_BYTES: u64 = 1 << 20;
/// Those of about 2 billion.
const MAX_BYTES: u64 = 4 << 30;
/// The ids of one epoch, or of a few, count as those of this time.
const MIN_DURATION_MS: u64 = 1_000;
/// Longer than a failover or a stall, which must not empty a large cache.
const DECAY_TIME_CONSTANT_MS: u64 = 60_000;

#[derive(Clone, Copy)]
pub struct CacheBudget {
    byte_count: u64,
    /// The execution time of the last id that was flushed.
    updated_at_ms: Option<u64>,
}

impl CacheBudget {
    /// Until the first flush the rate is unknown. Only a filter that a look-up has needed takes memory.
    pub const INITIAL: Self = Self { byte_count: MAX_BYTES, updated_at_ms: None };

    pub fn get_byte_count(self) -> u64 {
        self.byte_count
    }

    /// Takes in a flush of `id_count` ids, which were executed at `times_ms`.
    pub fn record_flush(&mut self, id_count: u64, times_ms: RangeInclusive<u64>) {
        let (first_ms, last_ms) = times_ms.into_inner();
        let duration_ms = last_ms.saturating_sub(first_ms).max(MIN_DURATION_MS);
        let required = id_count * BYTES_PER_ID_PER_SECOND * 1_000 / duration_ms;
        let decayed = self.updated_at_ms.replace(last_ms).map_or(0, |earlier_ms| {
            let elapsed_ms = last_ms.saturating_sub(earlier_ms);
            self.byte_count * DECAY_TIME_CONSTANT_MS
                / DECAY_TIME_CONSTANT_MS.saturating_add(elapsed_ms)
        });
        self.byte_count = required.max(decayed).clamp(MIN_BYTES, MAX_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_rises_with_one_flush_and_decays_slowly() {
        let (mut budget, mut time_ms) = (CacheBudget::INITIAL, 0);
        for (ids_per_second, flush_count, expected_mib) in [
            (1_024, 1, 16),
            (1_024, 1_000, 16),
            (65_536, 1, 1_024),
            (1, 1, 877),
            (1, 60, 1),
            (1_000_000, 1, 4_096),
        ] {
            for _ in 0..flush_count {
                budget.record_flush(10 * ids_per_second, time_ms..=time_ms + 10_000);
                time_ms += 10_000;
            }
            assert_eq!(budget.get_byte_count() >> 20, expected_mib, "at {time_ms} ms");
        }
    }
}
