//! [`EpochCache`]: the most recently used epochs, bounded by their number and their weight.

use std::collections::VecDeque;

use buttonwood_protocol::Height;

const MAX_CACHED_EPOCHS: usize = 16;
/// A busy chain seals 16 in under a second.
const MAX_CACHED_HEAVY_EPOCHS: usize = 64;
/// Epochs are heavy if this many of them exceed the limit of the weight.
const HEAVY_EPOCH_DIVISOR: usize = 2_048;

pub struct EpochCache<T> {
    /// The most recently used one is last.
    entries: VecDeque<(Height, T)>,
    max_weight: usize,
    get_weight: fn(&T) -> usize,
}

impl<T: Clone> EpochCache<T> {
    /// The epoch that was inserted last does not count toward `max_weight`, so any epoch fits.
    pub fn new(max_weight: usize, get_weight: fn(&T) -> usize) -> Self {
        Self { entries: VecDeque::new(), max_weight, get_weight }
    }

    pub fn insert_epoch(&mut self, height: Height, epoch: T) {
        self.entries.retain(|entry| entry.0 != height);
        let is_heavy =
            self.sum_weights() > self.entries.len() * (self.max_weight / HEAVY_EPOCH_DIVISOR);
        let max_count = if is_heavy { MAX_CACHED_HEAVY_EPOCHS } else { MAX_CACHED_EPOCHS };
        while self.entries.len() >= max_count || self.sum_weights() > self.max_weight {
            self.entries.pop_front();
        }
        self.entries.push_back((height, epoch));
    }

    pub fn get_epoch(&mut self, height: Height) -> Option<T> {
        self.find_epoch(|cached_height, _| cached_height == height)
    }

    pub fn find_epoch(&mut self, is_match: impl Fn(Height, &T) -> bool) -> Option<T> {
        let index = self.entries.iter().rposition(|(height, epoch)| is_match(*height, epoch))?;
        let (height, epoch) = self.entries.remove(index)?;
        self.entries.push_back((height, epoch.clone()));
        Some(epoch)
    }

    pub fn retain_epochs(&mut self, is_kept: impl Fn(&T) -> bool) {
        self.entries.retain(|entry| is_kept(&entry.1));
    }

    fn sum_weights(&self) -> usize {
        self.entries.iter().map(|entry| (self.get_weight)(&entry.1)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each epoch is its own weight. Heights count from 0.
    fn fill_cache(max_weight: usize, weights: &[usize]) -> EpochCache<usize> {
        let mut cache = EpochCache::new(max_weight, |weight| *weight);
        for (height, weight) in (0..).zip(weights) {
            cache.insert_epoch(Height(height), *weight);
        }
        cache
    }

    fn list_heights(cache: &EpochCache<usize>) -> Vec<u64> {
        cache.entries.iter().map(|(height, _)| height.0).collect()
    }

    #[test]
    fn full_cache_evicts_the_least_recently_used_epoch() {
        let mut cache = fill_cache(HEAVY_EPOCH_DIVISOR, &[1; MAX_CACHED_EPOCHS]);
        assert_eq!(cache.get_epoch(Height(0)), Some(1));
        cache.insert_epoch(Height(99), 2);
        assert_eq!(
            [0, 1, 99].map(|height| cache.get_epoch(Height(height))),
            [Some(1), None, Some(2)]
        );
    }

    #[test]
    fn cache_holds_more_heavy_epochs_than_light_ones() {
        let count_entries =
            |weight| fill_cache(4 * HEAVY_EPOCH_DIVISOR, &[weight; 100]).entries.len();
        assert_eq!([4, 5].map(count_entries), [MAX_CACHED_EPOCHS, MAX_CACHED_HEAVY_EPOCHS]);
    }

    #[test]
    fn epoch_above_max_weight_stays_until_the_next_insertion() {
        assert_eq!(list_heights(&fill_cache(10, &[4, 4, 4, 50])), [1, 2, 3]);
        assert_eq!(list_heights(&fill_cache(10, &[4, 4, 4, 50, 1])), [4]);
    }

    #[test]
    fn repeated_insertion_of_a_height_evicts_no_other() {
        let mut cache = fill_cache(10, &[4, 4]);
        (0..5).for_each(|_| cache.insert_epoch(Height(1), 4));
        assert_eq!(list_heights(&cache), [0, 1]);
    }
}
