//! [`ItemCache`]: the decoded items of certified epochs that were read recently.
//!
//! A page of a wallet's history takes one item from each of many epochs, and a block is decoded whole.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::Height;
use tokio::time::Instant;

use crate::state::EpochItems;

/// Of exits, credits, operations and epochs together. About 50 MB.
const MAX_CACHED_ITEMS: usize = 1 << 18;
const MAX_IDLE_TIME: Duration = Duration::from_secs(3);

pub struct ItemCache {
    epochs: BTreeMap<Height, Entry>,
    /// In the order of eviction. An epoch that was read since its last turn gets another.
    heights: VecDeque<Height>,
    item_count: usize,
    used_at: Instant,
}

struct Entry {
    items: Arc<EpochItems>,
    was_read: bool,
}

fn count_items(epoch: &EpochItems) -> usize {
    1 + epoch.exits.len() + epoch.credits.len() + epoch.operations.len()
}

impl ItemCache {
    pub fn new() -> Self {
        let (epochs, heights) = Default::default();
        Self { epochs, heights, item_count: 0, used_at: Instant::now() }
    }

    pub fn get_items(&mut self, height: Height) -> Option<Arc<EpochItems>> {
        let entry = self.epochs.get_mut(&height)?;
        (entry.was_read, self.used_at) = (true, Instant::now());
        Some(entry.items.clone())
    }

    /// The epoch at `height` must be certified.
    pub fn insert_items(&mut self, height: Height, items: Arc<EpochItems>) {
        self.used_at = Instant::now();
        if self.epochs.contains_key(&height) {
            return;
        }
        self.item_count += count_items(&items);
        while self.item_count > MAX_CACHED_ITEMS
            && let Some(oldest) = self.heights.pop_front()
        {
            let entry = self.epochs.get_mut(&oldest).expect("each queued height has an entry");
            if std::mem::take(&mut entry.was_read) {
                self.heights.push_back(oldest);
            } else {
                self.item_count -= count_items(&entry.items);
                self.epochs.remove(&oldest);
            }
        }
        self.epochs.insert(height, Entry { items, was_read: false });
        self.heights.push_back(height);
    }

    pub fn clear_if_idle(&mut self) {
        if !self.epochs.is_empty() && self.used_at.elapsed() >= MAX_IDLE_TIME {
            *self = Self::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::Position;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn full_cache_evicts_unread_epochs_first_and_an_idle_one_is_cleared() {
        let items = Arc::new(EpochItems {
            returns: Vec::new(),
            timestamp_ms: 0,
            first_position: Position(0),
            is_over_quota: false,
            booked_at_ms: 0,
            exits: Vec::new(),
            credits: Vec::new(),
            operations: Vec::new(),
        });
        let mut cache = ItemCache::new();
        for height in (0..MAX_CACHED_ITEMS as u64).chain([0]).map(Height) {
            cache.insert_items(height, items.clone());
        }
        cache.get_items(Height(0)).unwrap();
        cache.insert_items(Height(u64::MAX), items);
        cache.clear_if_idle();
        let heights = [0, 1, 2, u64::MAX].map(Height);
        assert_eq!(heights.map(|it| cache.get_items(it).is_some()), [true, false, true, true]);
        tokio::time::advance(MAX_IDLE_TIME).await;
        cache.clear_if_idle();
        assert_eq!((cache.epochs.len(), cache.item_count), (0, 0));
    }
}
