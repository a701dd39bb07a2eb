//! The wallet ledger's state: in the store, and as changed by an epoch that is not yet committed.

use buttonwood_protocol::{Address, Amount, LedgerState, TokenId, TokenSupply};
use buttonwood_storage::Store;
use foldhash::HashMap;

use super::tables::{BALANCES, SUPPLIES};

pub struct StoredLedger<'a>(pub &'a mut Store);

impl LedgerState for StoredLedger<'_> {
    fn get_balance(&mut self, wallet: Address, token: TokenId) -> Amount {
        BALANCES.get(self.0, &(wallet, token)).unwrap_or_default()
    }

    fn set_balance(&mut self, wallet: Address, token: TokenId, amount: Amount) {
        match amount {
            Amount::ZERO => BALANCES.delete(self.0, &(wallet, token)),
            _ => BALANCES.put(self.0, &(wallet, token), &amount),
        }
    }

    fn get_supply(&mut self, index: u32) -> Option<TokenSupply> {
        SUPPLIES.get(self.0, &index)
    }

    fn set_supply(&mut self, index: u32, supply: TokenSupply) {
        SUPPLIES.put(self.0, &index, &supply);
    }
}

/// Changes that are kept apart from the store.
#[derive(Default)]
pub struct DraftLedger {
    balances: HashMap<(Address, TokenId), Amount>,
    supplies: HashMap<u32, TokenSupply>,
}

impl DraftLedger {
    /// Returns the ledger state that `store` has with these changes.
    pub fn overlay_store<'a>(&'a mut self, store: &'a Store) -> impl LedgerState {
        Overlay { changes: self, store }
    }
}

struct Overlay<'a> {
    changes: &'a mut DraftLedger,
    store: &'a Store,
}

impl LedgerState for Overlay<'_> {
    fn get_balance(&mut self, wallet: Address, token: TokenId) -> Amount {
        let changed = self.changes.balances.get(&(wallet, token)).copied();
        changed.or_else(|| BALANCES.get(self.store, &(wallet, token))).unwrap_or_default()
    }

    fn set_balance(&mut self, wallet: Address, token: TokenId, amount: Amount) {
        self.changes.balances.insert((wallet, token), amount);
    }

    fn get_supply(&mut self, index: u32) -> Option<TokenSupply> {
        self.changes.supplies.get(&index).copied().or_else(|| SUPPLIES.get(self.store, &index))
    }

    fn set_supply(&mut self, index: u32, supply: TokenSupply) {
        self.changes.supplies.insert(index, supply);
    }
}
