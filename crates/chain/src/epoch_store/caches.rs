//! The certified epochs that an epoch store has in memory.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use buttonwood_delivery::CertifiedExits;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::Height;
use tokio::sync::{OnceCell, SetOnce};
use tokio::time::Instant;

use super::item_cache::ItemCache;
use super::recent_epochs::RecentEpochs;
use crate::EpochCache;
use crate::state::LoadedEpoch;

/// An epoch in memory takes about three times its witness.
const MAX_CACHED_WITNESS_BYTES: usize = 16 << 20;
/// About 13 MB with their logs.
const MAX_CACHED_EXITS: usize = 64 << 10;
/// Old epochs are dropped when none has been read for this long.
const MAX_IDLE_TIME: Duration = Duration::from_secs(3);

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
    /// By their first height.
    old: EpochCache<LoadedEpochs>,
    old_read_at: Instant,
    pub items: ItemCache,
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
            items: ItemCache::new(),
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
        let is_in_use = self.old_read_at.elapsed() < MAX_IDLE_TIME;
        self.old.retain_epochs(|_| is_in_use);
    }

    pub fn add_old_epochs(&mut self, first_height: Height, epochs: LoadedEpochs) {
        self.old_read_at = Instant::now();
        self.old.insert_epoch(first_height, epochs);
    }

    pub fn has_recent_epoch(&mut self, height: Height) -> bool {
        self.recent.get_epoch(height, Instant::now()).is_some()
    }

    pub fn get_epoch(&mut self, height: Height) -> Option<LoadedEpoch> {
        self.recent.get_epoch(height, Instant::now()).cloned().or_else(|| {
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
