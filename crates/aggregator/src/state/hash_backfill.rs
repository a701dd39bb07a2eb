//! Adds the hashes of the checkpoints that releases 0.1.0 and 0.2.0 have archived.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_protocol::Hash;
use buttonwood_storage::{RecordLocation, StorageError, Store};

use super::CheckpointReader;
use super::checkpoint_log::{BLOCK_CHECKPOINTS, read_checkpoints};
use super::checkpoint_reader::report_read_failure;
use super::tables::Key;

const BATCH_CHECKPOINTS: u64 = 32 * BLOCK_CHECKPOINTS;

/// The hashes of the whole blocks that follow checkpoint `after_sequence`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HashBatch {
    after_sequence: u64,
    hashes: Vec<Hash>,
    is_last: bool,
}

impl HashBatch {
    pub(super) fn write_to(&self, store: &mut Store) {
        let mut last_sequence = self.after_sequence;
        for hashes in self.hashes.chunks(BLOCK_CHECKPOINTS as usize) {
            last_sequence += BLOCK_CHECKPOINTS;
            Key::BlockHashes { last_sequence }.write_value(store, &hashes);
        }
        Key::BackfillCursor
            .write_value(store, &if self.is_last { u64::MAX } else { last_sequence });
    }
}

impl CheckpointReader {
    /// Returns `None` once every block has its hashes. Fails retriably while the next block is incomplete.
    pub fn plan_hash_batch(&self) -> Result<Option<HashBatch>, AggregatorError> {
        match self.read_hash_batch().map_err(report_read_failure)? {
            Some(batch) if batch.hashes.is_empty() => {
                Err(AggregatorError::Unavailable("its block is incomplete".to_owned()))
            }
            batch => Ok(batch),
        }
    }

    fn read_hash_batch(&self) -> Result<Option<HashBatch>, StorageError> {
        let first_row = Key::BlockHashes { last_sequence: BLOCK_CHECKPOINTS };
        let first_row: Vec<Hash> = first_row.try_read_value(&self.store)?.unwrap_or_default();
        let after_sequence = match Key::BackfillCursor.try_read_value(&self.store)? {
            Some(sequence) => sequence,
            // No earlier release has archived a checkpoint.
            None if first_row.len() as u64 == BLOCK_CHECKPOINTS => return Ok(None),
            None => 0,
        };
        let archived_count = self.unarchived.first().map_or(0, |it| it.checkpoint.sequence - 1);
        let end_sequence = archived_count - archived_count % BLOCK_CHECKPOINTS;
        let count = end_sequence.saturating_sub(after_sequence).min(BATCH_CHECKPOINTS);
        let mut hashes = Vec::new();
        while (hashes.len() as u64) < count {
            let record = read_checkpoints(&self.store, after_sequence + 1 + hashes.len() as u64)?;
            hashes.extend(record.iter().map(|signed| signed.checkpoint.compute_hash()));
        }
        // A block's own row of hashes will lack the checkpoints that release 0.1.0 has archived alone.
        let next_record: Option<RecordLocation> =
            Key::Checkpoint { sequence: end_sequence + 1 }.try_read_value(&self.store)?;
        let is_last = after_sequence + count >= end_sequence && next_record.is_none();
        Ok((count > 0 || !is_last).then_some(HashBatch { after_sequence, hashes, is_last }))
    }
}
