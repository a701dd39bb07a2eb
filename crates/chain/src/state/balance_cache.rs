//! A sequencer's balances in memory, so that filling a draft rarely reads the store.
//!
//! Look-ups that miss pay for loading the table in key order. Once a key range is loaded, an absent
//! key there has the balance zero, which most first credits need to know.

use std::time::Duration;

use buttonwood_protocol::{Address, Amount, ChainId, TokenId};
use buttonwood_storage::Store;
use foldhash::HashMap;

use super::tables::{self, BALANCES};

type Key = (Address, TokenId);

const FIRST_KEY: Key = (Address([0; 20]), TokenId { issuer: ChainId(0), index: 0 });
/// A scan takes about as long for this many rows as a look-up takes for one.
const ROWS_PER_MISS: usize = 32;
const ROW_COST: Duration = Duration::from_nanos(300);
const MAX_ROWS_PER_LOAD: usize = 16_384;
/// Loading stops at half of this, about 90 MB. The rest is for the keys that drafts touch.
const MAX_ENTRIES: usize = 3_500_000;

/// Valid for one term. It includes the draft, whose failure to commit ends the term.
pub struct BalanceCache {
    balances: HashMap<Key, Amount>,
    /// Every nonzero balance below this key is in `balances`. With `None`, all are.
    first_unloaded_key: Option<Key>,
    miss_count: usize,
    max_entries: usize,
}

impl Default for BalanceCache {
    fn default() -> Self {
        Self::new(MAX_ENTRIES)
    }
}

impl BalanceCache {
    fn new(max_entries: usize) -> Self {
        let (balances, first_unloaded_key) = (HashMap::default(), Some(FIRST_KEY));
        Self { balances, first_unloaded_key, miss_count: 0, max_entries }
    }

    pub fn get_balance(&mut self, store: &Store, key: Key) -> Amount {
        if let Some(amount) = self.balances.get(&key) {
            return *amount;
        }
        if self.first_unloaded_key.is_none_or(|first| key < first) {
            return Amount::ZERO;
        }
        self.miss_count += 1;
        BALANCES.get(store, &key).unwrap_or_default()
    }

    pub fn set_balance(&mut self, key: Key, amount: Amount) {
        self.balances.insert(key, amount);
    }

    /// Returns about how long [`Self::load_rows`] takes.
    pub fn estimate_load_cost(&self) -> Duration {
        ROW_COST * self.count_due_rows() as u32
    }

    fn count_due_rows(&self) -> usize {
        match self.balances.len() < self.max_entries / 2 {
            true => (self.miss_count * ROWS_PER_MISS).min(MAX_ROWS_PER_LOAD),
            false => 0,
        }
    }

    pub fn is_full(&self) -> bool {
        self.balances.len() >= self.max_entries
    }

    /// Loads further rows, or empties a full cache. Only then must `store` have every change that
    /// was set.
    pub fn load_rows(&mut self, store: &Store) {
        if self.is_full() {
            *self = Self::new(self.max_entries);
        }
        let row_count = self.count_due_rows();
        self.miss_count = 0;
        if let Some(first) = self.first_unloaded_key.filter(|_| row_count > 0) {
            let mut rows = tables::list_balances_from(store, first, row_count + 1);
            self.first_unloaded_key =
                rows.drain(row_count.min(rows.len())..).next().map(|row| row.0);
            for (key, amount) in rows {
                self.balances.entry(key).or_insert(amount);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use buttonwood_protocol::{NetworkId, NodeId};
    use buttonwood_runtime::Host;
    use buttonwood_storage::{DataDirectory, DirectoryIdentity};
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
            let (mut cache, mut has_emptied) = (BalanceCache::new(max_entries), false);
            for _ in 0..1_000 {
                let entry_count = cache.balances.len();
                cache.load_rows(&store);
                has_emptied |= cache.balances.len() < entry_count;
                let key = draw_key(&mut random);
                let amount = expected.entry(key).or_default();
                assert_eq!(cache.get_balance(&store, key), *amount);
                *amount = Amount(random.random_range(0..3));
                cache.set_balance(key, *amount);
                match *amount {
                    Amount::ZERO => BALANCES.delete(&mut store, &key),
                    _ => BALANCES.put(&mut store, &key, amount),
                }
            }
            assert_eq!((cache.first_unloaded_key.is_none(), has_emptied), expected_states);
        }
    }
}
