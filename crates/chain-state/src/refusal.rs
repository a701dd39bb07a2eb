//! The records that keep a refused operation from executing later. They are replicated, but are in
//! no header or witness. An extra record is always safe, so they carry no height.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::hash_parts;
use buttonwood_messages::ErrorCode;
use buttonwood_protocol::encode;
use buttonwood_storage::Store;

use super::SigningFence;
use super::tables::{EXPIRED_REFUSALS, OperationKey, REFUSALS, SIGNING_FENCE};

/// Refuses each signing of one transfer id whose `valid_until_ms` is at most this one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusal {
    pub key: OperationKey,
    pub valid_until_ms: u64,
    pub code: ErrorCode,
}

impl Refusal {
    fn supersedes_record(&self, stored: Option<Self>) -> bool {
        stored.is_none_or(|stored| stored.valid_until_ms < self.valid_until_ms)
    }
}

/// Returns one of 65,536 buckets, which bounds the table of expired records.
pub fn compute_refusal_bucket(key: &OperationKey) -> u32 {
    let [high, low, ..] = hash_parts(&[&encode(key)]);
    u16::from_be_bytes([high, low]).into()
}

/// What one epoch does to the records.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RefusalChanges {
    /// The records whose time a certified header has passed. They are deleted first.
    pub expired: Vec<OperationKey>,
    pub recorded: Vec<Refusal>,
}

impl RefusalChanges {
    /// Of two records with one key, the one with the later `valid_until_ms` stays.
    pub fn write_to(&self, store: &mut Store) {
        for key in &self.expired {
            let Some(expired) = REFUSALS.get(store, key) else { continue };
            REFUSALS.delete(store, key);
            let bucket = compute_refusal_bucket(key);
            if expired.supersedes_record(EXPIRED_REFUSALS.get(store, &bucket)) {
                EXPIRED_REFUSALS.put(store, &bucket, &expired);
            }
        }
        for refusal in &self.recorded {
            if refusal.supersedes_record(REFUSALS.get(store, &refusal.key)) {
                REFUSALS.put(store, &refusal.key, refusal);
            }
        }
    }
}

/// Returns up to `limit` records that follow the key `after` in the table's order.
pub fn list_refusals(store: &Store, after: Option<OperationKey>, limit: usize) -> Vec<Refusal> {
    REFUSALS.list_after(store, after.as_ref(), limit)
}

/// What stands for the decisions that a recovery or a rebuild has lost.
#[derive(Default)]
pub struct RevivedRefusals {
    /// Each bucket's latest deleted record, if the chain's timestamp has not passed it. That happens only
    /// after a recovery, which returns the timestamp to that of the cut.
    pub records: Vec<Refusal>,
    pub fence: SigningFence,
}

pub fn list_revived_refusals(store: &Store, timestamp_ms: u64) -> RevivedRefusals {
    let mut records = EXPIRED_REFUSALS.list_after(store, None, usize::MAX);
    records.retain(|refusal| refusal.valid_until_ms >= timestamp_ms);
    RevivedRefusals { records, fence: SIGNING_FENCE.get(store, &()).unwrap_or_default() }
}
