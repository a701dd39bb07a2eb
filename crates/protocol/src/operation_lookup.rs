//! A read of a wallet's transfer ids that its chain signs, because no header proves that an id is unused.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::read_list;
use crate::{Address, Height, RecordKey, TransferId, WalletRecord};

/// Bounds the memory of a decoded result. No query may have more ids or keys.
const MAX_LOOKUP_ITEMS: usize = 1_000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LookupQuery {
    pub sender: Address,
    pub transfer_ids: Vec<TransferId>,
    pub record_keys: Vec<RecordKey>,
}

/// The chain reads the fields in this order.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LookupResult {
    /// Of the latest certified header. No signing with an earlier `valid_until_ms` executes later.
    pub certified_timestamp_ms: u64,
    /// By record key.
    #[borsh(deserialize_with = "read_list::<MAX_LOOKUP_ITEMS, _, _>")]
    pub records: Vec<Option<WalletRecord>>,
    /// By transfer id, that of the committed epoch that has its operation.
    #[borsh(deserialize_with = "read_list::<MAX_LOOKUP_ITEMS, _, _>")]
    pub heights: Vec<Option<Height>>,
}
