//! Turns a sealed epoch into its command, and lets the leader apply that without decoding it again.

use std::collections::VecDeque;

use buttonwood_protocol::{ChainId, OperationHashes};
use bytes::Bytes;
use parking_lot::Mutex;

use super::rows::{DecodedEntry, RowEntry, encode_entry};
use super::{Command, SealedEpoch};

/// Up to this lag, an epoch's timestamp serves as its seal time, which saves a table row.
const MAX_TIMESTAMP_LAG_MS: u64 = 100;

/// `decoded` is derived from `command` alone, so a replica without it gets the same state.
pub struct PreparedEpoch {
    command: Bytes,
    decoded: DecodedEntry,
}

/// A sequencer's proposals that are not applied yet, in order.
#[derive(Default)]
pub struct PreparedEpochs(Mutex<VecDeque<PreparedEpoch>>);

impl PreparedEpoch {
    /// `hashes` are those with which the entry's operations were verified and executed.
    ///
    /// # Panics
    /// If the rows give other hashes or balances. Every replica would apply them, and no checker sees either.
    pub fn new(
        chain: ChainId,
        sealed: SealedEpoch,
        sealed_at_ms: Option<u64>,
        hashes: &[OperationHashes],
    ) -> Self {
        let max_implied_time_ms = sealed.entry.timestamp_ms.saturating_add(MAX_TIMESTAMP_LAG_MS);
        let sealed_at_ms = sealed_at_ms.filter(|time_ms| *time_ms > max_implied_time_ms);
        let mut executed_changes = None;
        let command = Command::build_rows(|bytes| {
            executed_changes = Some(encode_entry(chain, sealed, sealed_at_ms, hashes, bytes));
        });
        let rows = Command::borrow_rows(&command).expect("the command holds rows");
        let decoded = RowEntry::open(rows).and_then(|entry| entry.decode_rows());
        let decoded = decoded.expect("the encoder writes valid rows");
        let verified_hashes = hashes.iter().map(|hashes| &hashes.content_hash);
        assert!(
            decoded.items.batch.content_hashes.iter().eq(verified_hashes),
            "the rows do not hold the operations whose signatures were verified"
        );
        let has_executed_changes = executed_changes.as_ref() == Some(&decoded.ledger_changes);
        assert!(has_executed_changes, "the rows do not hold the balances that were computed");
        Self { command, decoded }
    }
}

impl PreparedEpochs {
    /// Returns the command to propose.
    pub fn add_epoch(&self, epoch: PreparedEpoch) -> Bytes {
        let command = epoch.command.clone();
        self.0.lock().push_back(epoch);
        command
    }

    pub(super) fn take_epoch(&self, command: &[u8]) -> Option<DecodedEntry> {
        Some(self.0.lock().pop_front_if(|epoch| epoch.command == command)?.decoded)
    }
}
