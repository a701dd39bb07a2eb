//! A bounded table of token buckets, one for each key. The caller supplies the time.
//!
//! A key without an entry has a full bucket, so full buckets are removed. A table that is still at its
//! limit evicts the keys that have used the fewest tokens, so new keys never reset a heavy user's bucket.

use std::collections::BTreeMap;

use tokio::time::Instant;

use crate::RateLimiter;

/// A smaller table is not searched for full buckets.
const MIN_SWEPT_KEY_COUNT: usize = 64;
/// One eviction frees this fraction of the table, so that an insertion takes amortized logarithmic time.
const EVICTION_DIVISOR: usize = 8;

#[derive(Clone, Debug)]
pub struct KeyedRateLimiter<K> {
    rate_per_second: u64,
    burst: u64,
    max_key_count: usize,
    /// The size at which the next insertion first removes entries.
    sweep_key_count: usize,
    buckets: BTreeMap<K, RateLimiter>,
}

impl<K: Ord + Clone> KeyedRateLimiter<K> {
    pub fn new(rate_per_second: u64, burst: u64, max_key_count: usize) -> Self {
        assert!(max_key_count > 0, "max_key_count must be positive");
        let sweep_key_count = MIN_SWEPT_KEY_COUNT.min(max_key_count);
        Self { rate_per_second, burst, max_key_count, sweep_key_count, buckets: BTreeMap::new() }
    }

    /// Adds no entry.
    pub fn get_available(&self, key: &K, now: Instant) -> u64 {
        self.buckets.get(key).map_or(self.burst, |bucket| bucket.get_available(now))
    }

    /// Takes `count` tokens of `key` if that many are available, and otherwise none.
    pub fn try_take(&mut self, key: K, count: u64, now: Instant) -> bool {
        self.get_bucket(key, now).try_take(count, now)
    }

    pub fn get_bucket(&mut self, key: K, now: Instant) -> &mut RateLimiter {
        self.get_bucket_with_limits(key, self.rate_per_second, self.burst, now)
    }

    /// For a key whose limits differ from the table's. A bucket with other limits is replaced by a full one.
    pub fn get_bucket_with_limits(
        &mut self,
        key: K,
        rate_per_second: u64,
        burst: u64,
        now: Instant,
    ) -> &mut RateLimiter {
        if self.buckets.len() >= self.sweep_key_count && !self.buckets.contains_key(&key) {
            self.remove_lightest_keys(now);
        }
        let full_bucket = RateLimiter::new(rate_per_second, burst, now);
        let bucket = self.buckets.entry(key).or_insert_with(|| full_bucket.clone());
        if !bucket.has_limits(rate_per_second, burst) {
            *bucket = full_bucket;
        }
        bucket
    }

    pub fn get_key_count(&self) -> usize {
        self.buckets.len()
    }

    fn remove_lightest_keys(&mut self, now: Instant) {
        self.buckets.retain(|_, bucket| bucket.get_used(now) > 0);
        let kept_count = self.max_key_count - self.max_key_count.div_ceil(EVICTION_DIVISOR);
        if let Some(excess_count) = self.buckets.len().checked_sub(kept_count) {
            let usages = self.buckets.iter().map(|(key, it)| (it.get_used(now), key.clone()));
            let mut usages = Vec::from_iter(usages);
            usages.sort_unstable();
            for (_, key) in &usages[..excess_count] {
                self.buckets.remove(key);
            }
        }
        self.sweep_key_count =
            (2 * self.buckets.len()).max(MIN_SWEPT_KEY_COUNT).min(self.max_key_count);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_key_has_its_own_bucket() {
        let (mut limiter, start) = (KeyedRateLimiter::new(10, 5, 100), Instant::now());
        assert_eq!([0, 0, 1].map(|key| limiter.try_take(key, 4, start)), [true, false, true]);
        let later = start + Duration::from_millis(200);
        assert_eq!([0, 2].map(|key| limiter.get_available(&key, later)), [3, 5]);
    }

    #[test]
    fn new_keys_stay_within_the_limit_and_do_not_reset_a_heavier_key() {
        let now = Instant::now();
        for max_key_count in [2, 9, 1_000] {
            let mut limiter = KeyedRateLimiter::new(10, 5, max_key_count);
            assert!(limiter.try_take(0, 5, now));
            for key in 1..10_000 {
                assert!(limiter.try_take(key, 4, now));
                assert!(limiter.get_key_count() <= max_key_count);
            }
            assert_eq!(limiter.get_available(&0, now), 0, "max_key_count={max_key_count}");
        }
    }

    #[test]
    fn refilled_buckets_are_removed_before_the_limit() {
        let (mut limiter, start) = (KeyedRateLimiter::new(10, 5, 1 << 20), Instant::now());
        for key in 0..10_000 {
            limiter.try_take(key, 1, start + Duration::from_secs(key));
        }
        assert!(limiter.get_key_count() <= MIN_SWEPT_KEY_COUNT);
    }

    #[test]
    fn changed_limits_replace_a_bucket() {
        let (mut limiter, now) = (KeyedRateLimiter::new(10, 5, 100), Instant::now());
        let mut take = |burst| limiter.get_bucket_with_limits(0, 1, burst, now).try_take(20, now);
        assert_eq!([20, 20, 30].map(&mut take), [true, false, true]);
    }
}
