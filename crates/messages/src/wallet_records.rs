//! The calls that read a wallet's records, and the states of wallets.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Address, RecordKey, WalletState};

/// The most keys in one [`GetRecords`].
pub const MAX_READ_RECORDS: usize = 16;

/// Answered with the record of each key, all at one committed height.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetRecords {
    pub wallet: Address,
    pub keys: Vec<RecordKey>,
}

/// Answered at one committed height. It has at most [`crate::listing::MAX_PAGE_ITEMS`] wallets.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetWalletStates {
    pub wallets: Vec<Address>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletStates {
    /// In request order.
    pub states: Vec<WalletState>,
    pub requires_open_wallets: bool,
}
