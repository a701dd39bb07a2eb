//! [`HeightCache`]: what was recently decoded or rebuilt of certified epochs, for reads at random heights.
//!
//! A status, or an entry of a wallet's history, needs one item of an epoch, and a block is read whole.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use buttonwood_protocol::Height;
use tokio::time::Instant;

pub(super) const MAX_IDLE_TIME: Duration = Duration::from_secs(3);

pub struct HeightCache<T> {
    entries: BTreeMap<Height, Entry<T>>,
    /// In the order of eviction. An epoch that was read since its last turn gets another.
    heights: VecDeque<Height>,
    weight: usize,
    max_weight: usize,
    get_weight: fn(&T) -> usize,
    used_at: Instant,
}

struct Entry<T> {
    epoch: T,
    was_read: bool,
}

impl<T: Clone> HeightCache<T> {
    pub fn new(max_weight: usize, get_weight: fn(&T) -> usize) -> Self {
        let (entries, heights) = Default::default();
        Self { entries, heights, weight: 0, max_weight, get_weight, used_at: Instant::now() }
    }

    pub fn get_epoch(&mut self, height: Height) -> Option<T> {
        let entry = self.entries.get_mut(&height)?;
        (entry.was_read, self.used_at) = (true, Instant::now());
        Some(entry.epoch.clone())
    }

    /// The epoch at `height` must be certified.
    pub fn insert_epoch(&mut self, height: Height, epoch: T) {
        self.used_at = Instant::now();
        if self.entries.contains_key(&height) {
            return;
        }
        self.weight += (self.get_weight)(&epoch);
        while self.weight > self.max_weight
            && let Some(oldest) = self.heights.pop_front()
        {
            let entry = self.entries.get_mut(&oldest).expect("each queued height has an entry");
            if std::mem::take(&mut entry.was_read) {
                self.heights.push_back(oldest);
            } else {
                self.weight -= (self.get_weight)(&entry.epoch);
                self.entries.remove(&oldest);
            }
        }
        self.entries.insert(height, Entry { epoch, was_read: false });
        self.heights.push_back(height);
    }

    pub fn clear_if_idle(&mut self) {
        if !self.entries.is_empty() && self.used_at.elapsed() >= MAX_IDLE_TIME {
            *self = Self::new(self.max_weight, self.get_weight);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn full_cache_evicts_unread_epochs_first_and_an_idle_one_is_cleared() {
        let mut cache = HeightCache::new(200, |weight| *weight);
        for height in (0..100).chain([0]).map(Height) {
            cache.insert_epoch(height, 2);
        }
        cache.get_epoch(Height(0)).unwrap();
        cache.insert_epoch(Height(u64::MAX), 1);
        cache.clear_if_idle();
        let heights = [0, 1, 2, u64::MAX].map(Height);
        assert_eq!(heights.map(|it| cache.get_epoch(it).is_some()), [true, false, true, true]);
        tokio::time::advance(MAX_IDLE_TIME).await;
        cache.clear_if_idle();
        assert_eq!((cache.entries.len(), cache.weight), (0, 0));
    }
}
