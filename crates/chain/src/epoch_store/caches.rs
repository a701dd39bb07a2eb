//! The certified epochs that an epoch store has in memory.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use buttonwood_delivery::CertifiedExits;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::Height;
use tokio::sync::{OnceCell, SetOnce};
use tokio::time::Instant;

use super::height_cache::{HeightCache, MAX_IDLE_TIME};
use super::recent_epochs::{EPOCH_OVERHEAD_BYTES, RecentEpochs};
use crate::EpochCache;
use crate::state::{EpochItems, LoadedEpoch};

/// An epoch in memory takes about three times its witness.
const MAX_CACHED_WITNESS_BYTES: usize = 16 << 20;
/// About 13 MB with their logs.
const MAX_CACHED_EXITS: usize = 64 << 10;
/// About 200,000 transfers in small epochs.
const MAX_RANDOM_WITNESS_BYTES: usize = 64 << 20;
/// Of exits, credits, operations and epochs together. About 50 MB.
const MAX_CACHED_ITEMS: usize = 1 << 18;

/// The consecutive epochs of one source.
pub type LoadedEpochs = Arc<[LoadedEpoch]>;
type Heights = (Height, Height);

/// A load that is under way. It waits in the queue of each client that needs it, so that no client waits
/// for another's backlog. The first turn serves all of them.
pub struct Load {
    pub epochs: Arc<SetOnce<LoadedEpochs>>,
    /// Lets one call of the client at a time queue the load.
    pub client_turn: Arc<OnceCell<()>>,
}

pub fn join_entry<K: Ord, T: Default>(entries: &mut BTreeMap<K, Weak<T>>, key: K) -> Arc<T> {
    entries.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
        if entries.len().is_power_of_two() {
            entries.retain(|_, entry| entry.strong_count() > 0);
        }
        let entry = Arc::default();
        entries.insert(key, Arc::downgrade(&entry));
        entry
    })
}

pub fn find_epoch(epochs: &[LoadedEpoch], height: Height) -> Option<&LoadedEpoch> {
    epochs.get(
        height.0.checked_sub(epochs.first()?.1.header.height.0)?.try_into().unwrap_or(usize::MAX),
    )
}

pub struct Caches {
    /// Apart from `old`, so that no request evicts the epochs that fresh receipts are made from.
    recent: RecentEpochs<LoadedEpoch>,
    /// For readers of consecutive or whole epochs, by their first height.
    old: EpochCache<LoadedEpochs>,
    old_read_at: Instant,
    /// For receipts and proofs. Apart from `old`, because a subscriber would fill it in passing.
    random: HeightCache<LoadedEpoch>,
    pub items: HeightCache<Arc<EpochItems>>,
    pub deliveries: EpochCache<CertifiedExits>,
    /// The loads that are under way. After a failover, thousands of retries need the same few
    /// epochs, more than a cache holds.
    pending_loads: BTreeMap<Heights, Weak<SetOnce<LoadedEpochs>>>,
    client_turns: BTreeMap<(ClientId, Heights), Weak<OnceCell<()>>>,
}

impl Caches {
    pub fn new() -> Self {
        Self {
            recent: RecentEpochs::new(Instant::now()),
            random: HeightCache::new(MAX_RANDOM_WITNESS_BYTES, |(epoch, _)| {
                epoch.witness.len() + EPOCH_OVERHEAD_BYTES
            }),
            items: HeightCache::new(MAX_CACHED_ITEMS, |epoch| {
                1 + epoch.exits.len() + epoch.credits.len() + epoch.operations.len()
            }),
            old: EpochCache::new(MAX_CACHED_WITNESS_BYTES, |epochs| {
                epochs.iter().map(|(epoch, _)| epoch.witness.len()).sum()
            }),
            old_read_at: Instant::now(),
            deliveries: EpochCache::new(MAX_CACHED_EXITS, |exits| exits.log.get_exits().len()),
            pending_loads: BTreeMap::new(),
            client_turns: BTreeMap::new(),
        }
    }

    pub fn add_recent_epoch(&mut self, epoch: LoadedEpoch) {
        let (height, witness_bytes) = (epoch.1.header.height, epoch.0.witness.len());
        self.recent.add_epoch(height, epoch, witness_bytes, Instant::now());
        self.items.clear_if_idle();
        self.random.clear_if_idle();
        let is_in_use = self.old_read_at.elapsed() < MAX_IDLE_TIME;
        self.old.retain_epochs(|_| is_in_use);
    }

    pub fn add_old_epochs(&mut self, first_height: Height, epochs: LoadedEpochs) {
        self.old_read_at = Instant::now();
        self.old.insert_epoch(first_height, epochs);
    }

    /// Adds `epochs` for a read of one item at `height`, unless another reader of the same load has.
    pub fn add_random_epochs(&mut self, height: Height, epochs: &[LoadedEpoch]) {
        if self.random.get_epoch(height).is_none() {
            for epoch in epochs {
                self.random.insert_epoch(epoch.1.header.height, epoch.clone());
            }
        }
    }

    pub fn has_recent_epoch(&mut self, height: Height) -> bool {
        self.recent.get_epoch(height, Instant::now()).is_some()
    }

    pub fn get_epoch(&mut self, height: Height) -> Option<LoadedEpoch> {
        let recent = self.recent.get_epoch(height, Instant::now()).cloned();
        recent.or_else(|| self.random.get_epoch(height)).or_else(|| {
            let epochs = self.old.find_epoch(|_, epochs| find_epoch(epochs, height).is_some())?;
            self.old_read_at = Instant::now();
            find_epoch(&epochs, height).cloned()
        })
    }

    pub fn join_load(&mut self, client: ClientId, heights: RangeInclusive<Height>) -> Load {
        let heights = heights.into_inner();
        Load {
            epochs: join_entry(&mut self.pending_loads, heights),
            client_turn: join_entry(&mut self.client_turns, (client, heights)),
        }
    }
}
