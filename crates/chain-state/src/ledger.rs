//! The wallet ledger's state: the changes of one epoch, first as a draft and then in its entry.

use std::borrow::Borrow;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Address, Amount, Height, LedgerState, RecordKey, TokenId, TokenSupply, WALLET_RULES_RECORD,
    WalletRecord,
};
use buttonwood_storage::{Store, StoreView};
use tokio::time::Instant;

use super::BalanceCache;
use super::tables::{BALANCES, RECORDS, SUPPLIES};

/// The new value of each balance and supply that an epoch changes, in key order. With them a replica
/// applies the epoch without reading its ledger.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LedgerChanges {
    pub(crate) balances: Vec<((Address, TokenId), Amount)>,
    pub(crate) supplies: Vec<(u32, TokenSupply)>,
}

impl LedgerChanges {
    pub fn write_to(&self, store: &mut Store) {
        self.write_beside(store, Duration::ZERO, |_| ());
    }

    /// Writes the balances while `work`, which must use none, makes other changes.
    pub fn write_beside<T>(
        &self,
        store: &mut Store,
        estimated_cost: Duration,
        work: impl FnOnce(&mut Store) -> T,
    ) -> T {
        for (index, supply) in &self.supplies {
            SUPPLIES.put(store, index, supply);
        }
        let balances = self.balances.iter();
        let rows = balances.map(|&(key, amount)| (key, (amount != Amount::ZERO).then_some(amount)));
        BALANCES.write_sorted_beside(store, rows, estimated_cost, work)
    }
}

/// One epoch's writes.
#[derive(Default)]
pub struct LedgerWrites {
    /// Oldest first.
    balances: Vec<((Address, TokenId), Amount)>,
    supplies: BTreeMap<u32, TokenSupply>,
    /// They are not in the [`LedgerChanges`], because the operations hold them.
    records: BTreeMap<(Address, RecordKey), WalletRecord>,
}

impl LedgerWrites {
    pub fn to_changes(&self) -> LedgerChanges {
        // Sorts 8 bytes for each write, instead of 48: its wallet's first bytes, and its age.
        let mut order =
            Vec::from_iter(self.balances.iter().rev().zip(0u32..).map(|(write, age)| {
                let prefix = write.0.0.0.first_chunk().expect("an address has 20 bytes");
                u64::from(u32::from_be_bytes(*prefix)) << u32::BITS | u64::from(age)
            }));
        order.sort_unstable();
        let get_write =
            |entry: &u64| self.balances[self.balances.len() - 1 - *entry as u32 as usize];
        let mut balances = Vec::with_capacity(order.len());
        for group in order.chunk_by(|left, right| (left ^ right) >> u32::BITS == 0) {
            let start = balances.len();
            balances.extend(group.iter().map(get_write));
            // This sort is stable, so each key's last write stays first.
            balances[start..].sort_by_key(|(key, _)| *key);
        }
        balances.dedup_by_key(|(key, _)| *key);
        LedgerChanges { balances, supplies: self.supplies.clone().into_iter().collect() }
    }
}

/// The writes that the store lacks: those of the draft, and of the sealed epochs before it.
#[derive(Default)]
pub struct DraftLedger {
    writes: LedgerWrites,
    unapplied: VecDeque<(Height, Arc<LedgerWrites>)>,
    /// It has every balance in `unapplied` and `writes`.
    pub cache: BalanceCache,
    /// `None` until the store has been asked.
    has_wallet_rules: Option<bool>,
}

impl DraftLedger {
    /// Continues over a `store` that has the epochs up to `applied_height`.
    pub fn advance_base(&mut self, store: &StoreView, applied_height: Height, now: Instant) {
        self.unapplied.retain(|(height, _)| *height > applied_height);
        if self.writes.balances.is_empty() {
            let unapplied = self.unapplied.iter().flat_map(|(_, writes)| &writes.balances);
            self.cache.load_rows(store, unapplied.copied(), now);
        }
    }

    /// Returns the ledger state that `store` has with these writes.
    pub fn overlay_store(&mut self, store: impl Borrow<StoreView>) -> impl LedgerState {
        Overlay { changes: self, store }
    }

    /// Ends the draft's writes, as those of the epoch at `height`.
    pub fn seal_writes(&mut self, height: Height) -> Arc<LedgerWrites> {
        let writes = Arc::new(std::mem::take(&mut self.writes));
        self.unapplied.push_back((height, writes.clone()));
        writes
    }

    pub fn into_changes(self) -> LedgerChanges {
        self.writes.to_changes()
    }
}

struct Overlay<'a, S> {
    changes: &'a mut DraftLedger,
    store: S,
}

impl<S> Overlay<'_, S> {
    /// Yields the newest writes first.
    fn iterate_layers(&self) -> impl Iterator<Item = &LedgerWrites> {
        let sealed = self.changes.unapplied.iter().rev().map(|(_, writes)| &**writes);
        [&self.changes.writes].into_iter().chain(sealed)
    }
}

impl<S: Borrow<StoreView>> LedgerState for Overlay<'_, S> {
    fn get_balance(&mut self, wallet: Address, token: TokenId) -> Amount {
        self.changes.cache.get_balance(self.store.borrow(), (wallet, token))
    }

    fn set_balance(&mut self, wallet: Address, token: TokenId, amount: Amount) {
        self.changes.writes.balances.push(((wallet, token), amount));
        self.changes.cache.set_balance((wallet, token), amount);
    }

    fn get_supply(&mut self, index: u32) -> Option<TokenSupply> {
        self.iterate_layers()
            .find_map(|writes| writes.supplies.get(&index).copied())
            .or_else(|| SUPPLIES.read_or_stop(self.store.borrow(), &index))
    }

    fn set_supply(&mut self, index: u32, supply: TokenSupply) {
        self.changes.writes.supplies.insert(index, supply);
    }

    fn get_record(&mut self, wallet: Address, key: RecordKey) -> Option<WalletRecord> {
        self.iterate_layers()
            .find_map(|writes| writes.records.get(&(wallet, key)).cloned())
            .or_else(|| RECORDS.read_or_stop(self.store.borrow(), &(wallet, key)))
    }

    fn set_record(&mut self, wallet: Address, key: RecordKey, record: WalletRecord) {
        if (wallet, key) == WALLET_RULES_RECORD {
            self.changes.has_wallet_rules = Some(true);
        }
        self.changes.writes.records.insert((wallet, key), record);
    }

    #[inline]
    fn has_wallet_rules(&mut self) -> bool {
        let read_store =
            || RECORDS.read_or_stop(self.store.borrow(), &WALLET_RULES_RECORD).is_some();
        *self.changes.has_wallet_rules.get_or_insert_with(read_store)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn changes_hold_each_keys_last_write_in_the_order_of_its_bytes() {
        let mut random = StdRng::seed_from_u64(1);
        let balances = Vec::from_iter((0..5_000).map(|amount| {
            let mut wallet = [0; 20];
            [0, 3, 4, 15, 16, 19]
                .iter()
                .for_each(|index| wallet[*index] = random.random_range(0..2) * 200);
            ((Address(wallet), random.random_range(0..3u64).into()), Amount(amount))
        }));
        let expected = BTreeMap::from_iter(
            balances.iter().map(|&(key, amount)| (BALANCES.build_key(&key), (key, amount))),
        );
        let changes = LedgerWrites { balances, ..LedgerWrites::default() }.to_changes();
        assert_eq!(changes.balances, Vec::from_iter(expected.into_values()));
    }
}
