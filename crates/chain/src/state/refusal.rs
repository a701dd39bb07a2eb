//! The records that keep a refused operation from executing later. They are replicated, but are in
//! no header or witness. An extra record is always safe, so they carry no height.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::ErrorCode;
use buttonwood_storage::Store;

use super::tables::{OperationKey, REFUSALS};

/// Refuses each signing of one transfer id whose `valid_until_ms` is at most this one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusal {
    pub key: OperationKey,
    pub valid_until_ms: u64,
    pub code: ErrorCode,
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
            REFUSALS.delete(store, key);
        }
        for refusal in &self.recorded {
            let stored = REFUSALS.get(store, &refusal.key);
            if stored.is_none_or(|stored| stored.valid_until_ms < refusal.valid_until_ms) {
                REFUSALS.put(store, &refusal.key, refusal);
            }
        }
    }
}

/// Returns up to `limit` records that follow the key `after` in the table's order.
pub fn list_refusals(store: &Store, after: Option<OperationKey>, limit: usize) -> Vec<Refusal> {
    REFUSALS.list_after(store, after.as_ref(), limit)
}
