//! [`RecentEpochs`]: the latest certified epochs. A chain keeps more of them while many reads need them.

use std::collections::VecDeque;
use std::time::Duration;

use buttonwood_protocol::Height;
use buttonwood_runtime::RateLimiter;
use tokio::time::Instant;

/// With less, a subscriber of a chain with 350,000 credits a second falls to the archive after 0.5 s. An
/// epoch in memory takes about three times its witness.
const MAX_WITNESS_BYTES: usize = 64 << 20;
/// What an epoch counts beside its witness.
pub(super) const EPOCH_OVERHEAD_BYTES: usize = 2 << 10;
/// Two slots of the fixed cadence, and a margin.
const MAX_AGE: Duration = Duration::from_secs(25);
/// An epoch is fresh while it is among this many latest ones, or younger than `MAX_FRESH_AGE`.
const FRESH_EPOCH_COUNT: usize = 16;
const MAX_FRESH_AGE: Duration = Duration::from_secs(2);
/// With more reads of epochs that are not fresh, those stay too, for `MAX_AGE` after the last such read.
const MAX_LATE_READS_PER_SECOND: u64 = 200;

struct Entry<T> {
    height: Height,
    epoch: T,
    byte_count: usize,
    added_at: Instant,
}

pub struct RecentEpochs<T> {
    /// By ascending height.
    entries: VecDeque<Entry<T>>,
    byte_count: usize,
    late_reads: RateLimiter,
    keeps_all_until: Instant,
}

impl<T> RecentEpochs<T> {
    pub fn new(now: Instant) -> Self {
        let rate = MAX_LATE_READS_PER_SECOND;
        let late_reads = RateLimiter::new(rate, rate, now);
        Self { entries: VecDeque::new(), byte_count: 0, late_reads, keeps_all_until: now }
    }

    /// The added epoch does not count toward the limit of bytes, so any epoch fits.
    pub fn add_epoch(&mut self, height: Height, epoch: T, witness_bytes: usize, now: Instant) {
        while let Some(replaced) = self.entries.pop_back_if(|entry| entry.height >= height) {
            self.byte_count -= replaced.byte_count;
        }
        while let Some(oldest) = self.entries.front()
            && (self.byte_count > MAX_WITNESS_BYTES
                || now - oldest.added_at > MAX_AGE
                || now >= self.keeps_all_until && !self.is_fresh(0, 1, now))
        {
            self.byte_count -= oldest.byte_count;
            self.entries.pop_front();
        }
        let byte_count = witness_bytes + EPOCH_OVERHEAD_BYTES;
        self.byte_count += byte_count;
        self.entries.push_back(Entry { height, epoch, byte_count, added_at: now });
    }

    /// Returns whether the entry at `index` is fresh once `added_count` more follow.
    fn is_fresh(&self, index: usize, added_count: usize, now: Instant) -> bool {
        self.entries.len() + added_count - index <= FRESH_EPOCH_COUNT
            || now - self.entries[index].added_at < MAX_FRESH_AGE
    }

    pub fn get_epoch(&mut self, height: Height, now: Instant) -> Option<&T> {
        let index = self.entries.binary_search_by_key(&height, |entry| entry.height);
        let is_late = index.map_or_else(|index| index == 0, |index| !self.is_fresh(index, 0, now));
        if is_late && !self.late_reads.try_take(1, now) {
            self.keeps_all_until = now + MAX_AGE;
        }
        Some(&self.entries[index.ok()?].epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds an epoch every `interval_ms` for a minute, each followed by `read_count` reads of height 0.
    fn count_kept_epochs((interval_ms, witness_bytes, read_count): (u64, usize, usize)) -> usize {
        let start = Instant::now();
        let mut epochs = RecentEpochs::new(start);
        for index in 0..60_000 / interval_ms {
            let now = start + Duration::from_millis(index * interval_ms);
            epochs.add_epoch(Height(index + 1), index, witness_bytes, now);
            assert_eq!(epochs.get_epoch(Height(index + 1), now), Some(&index));
            (0..read_count).for_each(|_| assert_eq!(epochs.get_epoch(Height(0), now), None));
        }
        epochs.entries.len()
    }

    #[test]
    fn chain_keeps_its_fresh_epochs_and_more_only_for_frequent_late_reads() {
        let cases = [(500, 0, 0), (10_000, 0, 0), (10, 0, 0), (10, 0, 1), (10, 0, 3)];
        assert_eq!(cases.map(count_kept_epochs), [16, 3, 200, 200, 2_501]);
    }

    #[test]
    fn witnesses_bound_the_epochs_and_any_epoch_fits() {
        assert_eq!([(10, 4 << 20, 3), (10, 100 << 20, 0)].map(count_kept_epochs), [16, 1]);
    }
}
