//! A ledger's state in memory.

use std::collections::BTreeMap;

use crate::{Address, Amount, LedgerState, RecordKey, TokenId, TokenSupply, WalletRecord};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct MemoryLedgerState {
    pub balances: BTreeMap<(Address, TokenId), Amount>,
    pub supplies: BTreeMap<u32, TokenSupply>,
    pub records: BTreeMap<(Address, RecordKey), WalletRecord>,
}

impl LedgerState for MemoryLedgerState {
    fn get_balance(&mut self, wallet: Address, token: TokenId) -> Amount {
        self.balances.get(&(wallet, token)).copied().unwrap_or_default()
    }

    fn set_balance(&mut self, wallet: Address, token: TokenId, amount: Amount) {
        self.balances.insert((wallet, token), amount);
    }

    fn get_supply(&mut self, index: u32) -> Option<TokenSupply> {
        self.supplies.get(&index).copied()
    }

    fn set_supply(&mut self, index: u32, supply: TokenSupply) {
        self.supplies.insert(index, supply);
    }

    fn get_record(&mut self, wallet: Address, key: RecordKey) -> Option<WalletRecord> {
        self.records.get(&(wallet, key)).cloned()
    }

    fn set_record(&mut self, wallet: Address, key: RecordKey, record: WalletRecord) {
        self.records.insert((wallet, key), record);
    }
}
