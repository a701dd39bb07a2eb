//! A sequencer's balances in memory, so that filling a draft rarely reads the store.
//!
//! Look-ups that miss pay for loading the table in key order. Once a key range is loaded, an absent
//! key there has the balance zero, which most first credits need to know. The table is split into shards by
//! address, so that several cores can load it.

use std::time::Duration;

use buttonwood_protocol::{Address, Amount, ChainId, TokenId};
use buttonwood_runtime::map_computations;
use buttonwood_storage::StoreView;
use foldhash::HashMap;
use tokio::time::Instant;

use super::cache_limit::CacheLimit;
use super::tables::{self, BALANCES};

type Key = (Address, TokenId);

/// The first byte of each shard's last address. The widths spread over a factor of two, so the shards
/// double their tables at different times, and no epoch waits for more than one.
const LAST_ADDRESS_BYTES: [u8; 16] =
    [10, 22, 34, 47, 60, 74, 89, 104, 120, 137, 154, 172, 191, 211, 232, 255];
const SHARD_COUNT: usize = LAST_ADDRESS_BYTES.len();
/// By an address's first byte.
const SHARD_INDEXES: [u8; 256] = {
    let (mut indexes, mut byte) = ([0; _], 1);
    while byte < indexes.len() {
        let previous = indexes[byte - 1];
        indexes[byte] = previous + (byte > LAST_ADDRESS_BYTES[previous as usize] as usize) as u8;
        byte += 1;
    }
    indexes
};
/// A scan takes about as long for this many rows as a look-up takes for one.
const ROWS_PER_MISS: usize = 32;
const ROW_COST: Duration = Duration::from_nanos(600);
/// The draft waits for a load, so this bounds it to about 50 ms of CPU.
const MAX_ROWS_PER_SHARD_LOAD: usize = 4_096;
/// The range of the limit, which follows the rate of changes. Loading stops at half of the limit, at
/// most about 450 MB. The rest is for the keys that drafts touch.
const MIN_ENTRIES: usize = 1_500;
const MAX_ENTRIES: usize = 12_000_000;

/// Valid for one term. It includes the draft, whose failure to commit ends the term.
pub struct BalanceCache {
    shards: Box<[Shard; SHARD_COUNT]>,
    /// The shard that a full cache empties next.
    next_evicted_index: usize,
    /// The store's values of some keys that are not loaded.
    prefetched: HashMap<Key, Amount>,
    miss_count: usize,
    limit: CacheLimit,
}

struct Shard {
    balances: HashMap<Key, Amount>,
    /// Every nonzero balance of the shard below this key is in `balances`. With `None`, all are.
    first_unloaded_key: Option<Key>,
}

fn get_shard_index((wallet, _): Key) -> usize {
    SHARD_INDEXES[usize::from(wallet.0[0])].into()
}

fn read_balance(store: &StoreView, key: Key) -> Amount {
    BALANCES.read_or_stop(store, &key).unwrap_or_default()
}

impl Shard {
    fn new(index: usize) -> Self {
        let mut wallet = Address([0; _]);
        wallet.0[0] = index.checked_sub(1).map_or(0, |previous| LAST_ADDRESS_BYTES[previous] + 1);
        let first_key = (wallet, TokenId { issuer: ChainId(0), index: 0 });
        Self { balances: HashMap::default(), first_unloaded_key: Some(first_key) }
    }

    fn is_loaded(&self, key: Key) -> bool {
        self.first_unloaded_key.is_none_or(|first| key < first)
    }

    fn get_balance(&self, key: Key) -> Option<Amount> {
        self.balances.get(&key).copied().or_else(|| self.is_loaded(key).then_some(Amount::ZERO))
    }

    fn load_rows(&mut self, store: &StoreView, row_count: usize) {
        let Some(first) = self.first_unloaded_key else { return };
        let last_address_byte = LAST_ADDRESS_BYTES[get_shard_index(first)];
        let mut rows = tables::list_balances_from(store, first, last_address_byte, row_count + 1);
        self.first_unloaded_key = rows.drain(row_count.min(rows.len())..).next().map(|row| row.0);
        for (key, amount) in rows {
            self.balances.entry(key).or_insert(amount);
        }
    }
}

impl Default for BalanceCache {
    fn default() -> Self {
        Self::new(CacheLimit::new(MIN_ENTRIES, MAX_ENTRIES))
    }
}

impl BalanceCache {
    fn new(limit: CacheLimit) -> Self {
        let shards = Box::new(std::array::from_fn(Shard::new));
        Self { shards, next_evicted_index: 0, prefetched: HashMap::default(), miss_count: 0, limit }
    }

    pub fn get_balance(&mut self, store: &StoreView, key: Key) -> Amount {
        self.shards[get_shard_index(key)].get_balance(key).unwrap_or_else(|| {
            self.miss_count += 1;
            self.prefetched.get(&key).copied().unwrap_or_else(|| read_balance(store, key))
        })
    }

    pub fn set_balance(&mut self, key: Key, amount: Amount) {
        self.limit.record_access();
        self.shards[get_shard_index(key)].balances.insert(key, amount);
    }

    /// Returns whether no look-up reads the store.
    pub fn is_complete(&self) -> bool {
        self.shards.iter().all(|shard| shard.first_unloaded_key.is_none())
    }

    /// Returns whether `key` is in a range for which no look-up reads the store.
    pub fn is_loaded(&self, key: Key) -> bool {
        self.shards[get_shard_index(key)].is_loaded(key)
    }

    /// Reads those of `keys` for which [`Self::get_balance`] would read `store`.
    pub fn read_missing(
        &self,
        store: &StoreView,
        keys: impl Iterator<Item = Key>,
    ) -> Vec<(Key, Amount)> {
        let missing = keys.filter(|key| {
            let shard = &self.shards[get_shard_index(*key)];
            !shard.is_loaded(*key) && !shard.balances.contains_key(key)
        });
        missing.map(|key| (key, read_balance(store, key))).collect()
    }

    /// Brings the entries of `keys` into the processor's cache. No look-up here depends on another,
    /// so their cache misses overlap, unlike those of the updates that follow.
    pub fn warm_entries(&self, keys: impl Iterator<Item = Key>) {
        // Reading a key may be a cache miss too.
        let keys = Vec::from_iter(keys);
        let amounts =
            keys.iter().filter_map(|key| self.shards[get_shard_index(*key)].balances.get(key));
        std::hint::black_box(amounts.fold(0, |bits, amount| bits ^ amount.0));
    }

    /// Replaces the prefetched rows. They must be replaced again before the store changes.
    pub fn set_prefetched(&mut self, rows: HashMap<Key, Amount>) {
        self.prefetched = rows;
    }

    /// Returns about how much work [`Self::load_rows`] has.
    pub fn estimate_load_cost(&self) -> Duration {
        ROW_COST * self.count_due_rows() as u32
    }

    fn count_entries(&self) -> usize {
        self.shards.iter().map(|shard| shard.balances.len()).sum()
    }

    fn count_due_rows(&self) -> usize {
        let room = (self.limit.get_entry_limit() / 2).saturating_sub(self.count_entries());
        (self.miss_count * ROWS_PER_MISS).min(MAX_ROWS_PER_SHARD_LOAD * SHARD_COUNT).min(room)
    }

    fn evict_shards(&mut self, unapplied: impl IntoIterator<Item = (Key, Amount)>) {
        let (entry_limit, mut is_evicted) = (self.limit.get_entry_limit(), [false; SHARD_COUNT]);
        while self.count_entries() > entry_limit - entry_limit / SHARD_COUNT {
            let index = self.next_evicted_index;
            (self.next_evicted_index, is_evicted[index]) = ((index + 1) % SHARD_COUNT, true);
            // Its memory is reused, unless the limit has fallen.
            let mut balances = std::mem::take(&mut self.shards[index].balances);
            balances.clear();
            balances.shrink_to(2 * entry_limit / SHARD_COUNT);
            self.shards[index] = Shard { balances, ..Shard::new(index) };
        }
        for (key, amount) in unapplied.into_iter().filter(|it| is_evicted[get_shard_index(it.0)]) {
            self.shards[get_shard_index(key)].balances.insert(key, amount);
        }
    }

    /// Loads further rows. A full cache first empties some shards, but for the `unapplied` writes, which are
    /// those that `store` lacks, oldest first.
    pub fn load_rows(
        &mut self,
        store: &StoreView,
        unapplied: impl IntoIterator<Item = (Key, Amount)>,
        now: Instant,
    ) {
        self.limit.update_limit(now);
        if self.count_entries() >= self.limit.get_entry_limit() {
            self.evict_shards(unapplied);
        }
        let (cost, row_count) = (self.estimate_load_cost(), self.count_due_rows());
        self.miss_count = 0;
        let unloaded = self.shards.iter_mut().filter(|shard| shard.first_unloaded_key.is_some());
        let shards = Vec::from_iter(unloaded.take(row_count.div_ceil(MAX_ROWS_PER_SHARD_LOAD)));
        let shard_row_count = row_count.min(MAX_ROWS_PER_SHARD_LOAD);
        map_computations(cost, shards, |shard| shard.load_rows(store, shard_row_count));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, VecDeque};

    use buttonwood_protocol::{NetworkId, NodeId};
    use buttonwood_runtime::Host;
    use buttonwood_storage::{DataDirectory, DirectoryIdentity, Store};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn cache_agrees_with_the_store_while_it_loads_fills_and_empties() {
        let identity = DirectoryIdentity { network: NetworkId([1; 32]), node: NodeId::Checker(1) };
        let mut random = StdRng::seed_from_u64(1);
        for (max_entries, expected_states) in [(1 << 20, (true, false)), (300, (false, true))] {
            let path = tempfile::tempdir().unwrap();
            let directory = DataDirectory::open(&Host::real(), path.path(), identity).unwrap();
            let (mut store, mut expected) = (Store::open(&directory).unwrap(), BTreeMap::new());
            let draw_key = |random: &mut StdRng| {
                let token = TokenId {
                    issuer: ChainId(random.random_range(0..2)),
                    index: random.random_range(0..2),
                };
                (Address([random.random(); 20]), token)
            };
            for _ in 0..600 {
                let key = draw_key(&mut random);
                BALANCES.put(&mut store, &key, expected.entry(key).or_insert(Amount(7)));
            }
            let limit = CacheLimit::new(max_entries, max_entries);
            let (mut cache, mut has_emptied) = (BalanceCache::new(limit), false);
            let mut unapplied = VecDeque::new();
            for _ in 0..3_000 {
                let entry_count = cache.count_entries();
                cache.load_rows(&store.get_view(), unapplied.clone(), Instant::now());
                has_emptied |= cache.count_entries() < entry_count;
                let key = draw_key(&mut random);
                let amount = expected.entry(key).or_default();
                let prefetched = cache.read_missing(
                    &store.get_view(),
                    random.random_bool(0.5).then_some(key).into_iter(),
                );
                cache.set_prefetched(prefetched.into_iter().collect());
                assert_eq!(cache.get_balance(&store.get_view(), key), *amount);
                *amount = Amount(random.random_range(0..3));
                cache.set_balance(key, *amount);
                unapplied.push_back((key, *amount));
                match (unapplied.len() > 100).then(|| unapplied.pop_front()).flatten() {
                    Some((key, Amount::ZERO)) => BALANCES.delete(&mut store, &key),
                    Some((key, amount)) => BALANCES.put(&mut store, &key, &amount),
                    None => {}
                }
            }
            assert_eq!((cache.is_complete(), has_emptied), expected_states);
        }
    }
}
