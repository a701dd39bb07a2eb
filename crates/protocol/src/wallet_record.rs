//! A wallet's records: small values on its chain, which it changes by compare-and-swap, and on which
//! it can make a payment depend.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::read_list;
use crate::limits::{MAX_RECORD_CHANGES, MAX_RECORD_VALUE_BYTES};
use crate::units::define_bytes;

define_bytes!(
    /// Identifies a record among those of one wallet on one chain.
    RecordKey(16),
    "record key"
);
define_bytes!(
    /// The part of a record that a [`RecordGuard`] compares.
    RecordRunId(16),
    "run id"
);

/// It is public, and is never deleted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletRecord {
    pub run_id: RecordRunId,
    #[borsh(deserialize_with = "read_list::<MAX_RECORD_VALUE_BYTES, _, _>")]
    pub value: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordChange {
    pub key: RecordKey,
    /// The whole current record, so the change can be undone from its operation alone.
    pub expected: Option<WalletRecord>,
    pub record: WalletRecord,
}

/// Lets an operation execute only while its sender's record at `key` has `run_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordGuard {
    pub key: RecordKey,
    pub run_id: RecordRunId,
}

/// Returns whether `changes` are 1 to [`MAX_RECORD_CHANGES`], of distinct unreserved keys and of bounded values.
pub(crate) fn are_changes_valid(changes: &[RecordChange]) -> bool {
    let is_valid = |(index, change): (usize, &RecordChange)| {
        let mut records = change.expected.iter().chain([&change.record]);
        records.all(|record| record.value.len() <= MAX_RECORD_VALUE_BYTES)
            && !change.key.is_reserved()
            && changes[..index].iter().all(|earlier| earlier.key != change.key)
    };
    (1..=MAX_RECORD_CHANGES).contains(&changes.len()) && changes.iter().enumerate().all(is_valid)
}
