//! The call that reads a wallet's records.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Address, RecordKey};

/// The most keys in one [`GetRecords`].
pub const MAX_READ_RECORDS: usize = 16;

/// Answered with the record of each key, all at one committed height.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetRecords {
    pub wallet: Address,
    pub keys: Vec<RecordKey>,
}
