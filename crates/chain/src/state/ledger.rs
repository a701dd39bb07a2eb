//! The wallet ledger's state: the changes of one epoch, first as a draft and then in its entry.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Address, Amount, LedgerState, TokenId, TokenSupply};
use buttonwood_storage::Store;

use super::BalanceCache;
use super::tables::{BALANCES, SUPPLIES};

/// The new value of each balance and supply that an epoch changes, in key order. With them a replica
/// applies the epoch without reading its ledger.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LedgerChanges {
    balances: Vec<((Address, TokenId), Amount)>,
    supplies: Vec<(u32, TokenSupply)>,
}

impl LedgerChanges {
    pub fn write_to(&self, store: &mut Store) {
        for (key, amount) in &self.balances {
            match *amount {
                Amount::ZERO => BALANCES.delete(store, key),
                _ => BALANCES.put(store, key, amount),
            }
        }
        for (index, supply) in &self.supplies {
            SUPPLIES.put(store, index, supply);
        }
    }
}

/// Changes that are kept apart from the store.
#[derive(Default)]
pub struct DraftLedger {
    /// Every write, oldest first. `cache` has them too.
    balances: Vec<((Address, TokenId), Amount)>,
    supplies: BTreeMap<u32, TokenSupply>,
    pub cache: BalanceCache,
}

impl DraftLedger {
    /// Starts without changes. `cache` has every change that `store` lacks.
    pub fn new(mut cache: BalanceCache, store: &Store) -> Self {
        cache.load_rows(store);
        Self { cache, ..Self::default() }
    }

    /// Returns the ledger state that `store` has with these changes.
    pub fn overlay_store<'a>(&'a mut self, store: &'a Store) -> impl LedgerState {
        Overlay { changes: self, store }
    }

    /// Also returns the cache, as it is once the changes are applied.
    pub fn into_changes(self) -> (LedgerChanges, BalanceCache) {
        let Self { mut balances, supplies, cache } = self;
        // The sort is stable, so each key's last write comes first.
        balances.reverse();
        balances.sort_by_key(|(key, _)| *key);
        balances.dedup_by_key(|(key, _)| *key);
        (LedgerChanges { balances, supplies: supplies.into_iter().collect() }, cache)
    }
}

struct Overlay<'a> {
    changes: &'a mut DraftLedger,
    store: &'a Store,
}

impl LedgerState for Overlay<'_> {
    fn get_balance(&mut self, wallet: Address, token: TokenId) -> Amount {
        self.changes.cache.get_balance(self.store, (wallet, token))
    }

    fn set_balance(&mut self, wallet: Address, token: TokenId, amount: Amount) {
        self.changes.balances.push(((wallet, token), amount));
        self.changes.cache.set_balance((wallet, token), amount);
    }

    fn get_supply(&mut self, index: u32) -> Option<TokenSupply> {
        self.changes.supplies.get(&index).copied().or_else(|| SUPPLIES.get(self.store, &index))
    }

    fn set_supply(&mut self, index: u32, supply: TokenSupply) {
        self.changes.supplies.insert(index, supply);
    }
}
