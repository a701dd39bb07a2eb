//! Reads stored checkpoints and the logs of retired keys, without the state's lock.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::future::ready;
use std::ops::Range;

use buttonwood_merkle::log::{compute_root, compute_subtree_hash, list_proof_subtrees};
use buttonwood_messages::aggregator::{AggregatorError, RETIREMENT_RANGE_LEAVES, RetirementRange};
use buttonwood_protocol::{
    CheckpointInclusion, Hash, SignedCheckpoint, hash_retired_checkpoint_leaf,
};
use buttonwood_runtime::Host;
use buttonwood_storage::{StorageError, StoreView};

use super::chain_entry::CertifiedHeader;
use super::checkpoint_log::{matches_local_hash, read_checkpoint_hashes, read_checkpoints};
use super::key_log::MIN_STORED_LEVEL;
use super::tables::Key;

/// A read may wait for the disk. It fails with a retriable error until corrupt data has been repaired.
#[derive(Clone)]
pub struct CheckpointReader {
    pub(super) store: StoreView,
    pub(super) unarchived: Vec<SignedCheckpoint>,
    /// The checkpoint sequences of each retired key.
    pub(super) retired_sequences: Vec<Range<u64>>,
}

/// The part of a call that runs on a blocking thread.
pub trait StoredRead<T>:
    FnOnce(&CheckpointReader) -> Result<T, AggregatorError> + Clone + Send + 'static
{
}

impl<T, F> StoredRead<T> for F where
    F: FnOnce(&CheckpointReader) -> Result<T, AggregatorError> + Clone + Send + 'static
{
}

pub(super) fn report_read_failure(error: StorageError) -> AggregatorError {
    if !matches!(error, StorageError::NotFetched) {
        tracing::warn!(%error, "cannot read a stored checkpoint or key log");
    }
    AggregatorError::Unavailable("a read of its local storage has failed".to_owned())
}

impl CheckpointReader {
    /// Runs `read` on a blocking thread, and again after each download from the object store.
    pub async fn run_read<T: Send + 'static>(
        mut self,
        host: &Host,
        read: impl StoredRead<T>,
    ) -> Result<T, AggregatorError> {
        let archive = self.store.share_archive();
        let run_read = move || {
            let (reader, read) = (self.clone(), read.clone());
            host.run_blocking(move || read(&reader))
        };
        // The callers' read budgets bound the downloads.
        let result = archive.repeat_read(ready(Some(())), run_read).await;
        result.map_err(|error| AggregatorError::Unavailable(error.describe_for_client()))?
    }

    pub fn read_inclusions<'a>(
        &self,
        headers: impl IntoIterator<Item = &'a CertifiedHeader>,
    ) -> Result<Vec<CheckpointInclusion>, AggregatorError> {
        headers.into_iter().map(|certified| self.read_inclusion(certified)).collect()
    }

    fn read_inclusion(
        &self,
        certified: &CertifiedHeader,
    ) -> Result<CheckpointInclusion, AggregatorError> {
        let CertifiedHeader { sequence, leaf_index, is_over_quota, .. } = *certified;
        let is_retired = self.retired_sequences.last().is_some_and(|last| sequence < last.end);
        Ok(CheckpointInclusion {
            checkpoint: self.read_checkpoint(sequence)?,
            leaf_index,
            is_over_quota,
            proof: certified.proof.clone(),
            retirement_proof: match is_retired {
                true => self.read_retirement_proof(sequence)?,
                false => Vec::new(),
            },
        })
    }

    /// Returns the first of `checkpoints` that the log lacks. One with a stored hash needs no
    /// object store, so that an old claim does not stall its chain while that is down.
    pub fn find_missing_checkpoint(
        &self,
        checkpoints: &[SignedCheckpoint],
    ) -> Result<Option<SignedCheckpoint>, AggregatorError> {
        for signed in checkpoints {
            let is_in_block = matches_local_hash(&self.store, &signed.checkpoint);
            if !is_in_block.map_err(report_read_failure)? && self.lacks_checkpoint(signed)? {
                return Ok(Some(*signed));
            }
        }
        Ok(None)
    }

    /// Returns whether the log lacks `signed`.
    pub fn lacks_checkpoint(&self, signed: &SignedCheckpoint) -> Result<bool, AggregatorError> {
        let sequence = signed.checkpoint.sequence;
        let latest_sequence = self.unarchived.last().map_or(0, |it| it.checkpoint.sequence);
        Ok(!(1..=latest_sequence).contains(&sequence)
            || self.read_checkpoint(sequence)?.checkpoint != signed.checkpoint)
    }

    fn read_checkpoint(&self, sequence: u64) -> Result<SignedCheckpoint, AggregatorError> {
        let mut unarchived = self.unarchived.iter().rev();
        if let Some(signed) = unarchived.find(|signed| signed.checkpoint.sequence == sequence) {
            return Ok(*signed);
        }
        Ok(read_checkpoints(&self.store, sequence).map_err(report_read_failure)?[0])
    }

    /// Returns the leaves at `indexes` of a retired key's `log`.
    fn read_leaves(
        &self,
        log: &Range<u64>,
        indexes: Range<u64>,
    ) -> Result<Vec<Hash>, StorageError> {
        let (mut leaves, count) = (Vec::new(), (indexes.end - indexes.start) as usize);
        while leaves.len() < count {
            let sequence = log.start + indexes.start + leaves.len() as u64;
            let hashes = read_checkpoint_hashes(&self.store, sequence)?.into_iter();
            let hashes = hashes.take(count - leaves.len());
            leaves.extend(hashes.map(|hash| hash_retired_checkpoint_leaf(&hash)));
        }
        Ok(leaves)
    }

    pub fn read_retirement_proof(&self, sequence: u64) -> Result<Vec<Hash>, AggregatorError> {
        let log = self.find_retired_log(sequence)?;
        self.read_multiproof(&log, &[sequence - log.start])
    }

    pub fn read_retirement_range(&self, sequence: u64) -> Result<RetirementRange, AggregatorError> {
        let log = self.find_retired_log(sequence)?;
        let start = (sequence - log.start) / RETIREMENT_RANGE_LEAVES * RETIREMENT_RANGE_LEAVES;
        let end = (start + RETIREMENT_RANGE_LEAVES).min(log.end - log.start);
        let leaves = self.read_leaves(&log, start..end).map_err(report_read_failure)?;
        let mut left_hashes = self.read_multiproof(&log, &Vec::from_iter(start..end))?;
        // One perfect subtree precedes the range for each set bit of its start.
        let right_hashes = left_hashes.split_off(start.count_ones() as usize);
        Ok(RetirementRange { first_sequence: log.start + start, left_hashes, leaves, right_hashes })
    }

    /// Returns the sequences of the retired key that signed checkpoint `sequence`.
    fn find_retired_log(&self, sequence: u64) -> Result<Range<u64>, AggregatorError> {
        let log = self.retired_sequences.iter().find(|sequences| sequences.contains(&sequence));
        log.cloned().ok_or_else(|| {
            AggregatorError::InvalidRequest(format!("no retired key signed checkpoint {sequence}"))
        })
    }

    fn read_multiproof(
        &self,
        log: &Range<u64>,
        indexes: &[u64],
    ) -> Result<Vec<Hash>, AggregatorError> {
        let subtrees = list_proof_subtrees(log.end - log.start, indexes);
        let (mut failure, mut groups) = (None, BTreeMap::new());
        let mut read_subtree = |level, index: u64| {
            if level >= MIN_STORED_LEVEL {
                let key = Key::LogSubtree { first_sequence: log.start, level, index };
                return Ok(key.try_read_value(&self.store)?.expect("the subtree is stored"));
            }
            let (start, group_size) = (index << level, 1 << MIN_STORED_LEVEL);
            let group_start = start - start % group_size;
            let group_end = (group_start + group_size).min(log.end - log.start);
            let leaves = match groups.entry(group_start) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(self.read_leaves(log, group_start..group_end)?)
                }
            };
            Ok(compute_root(&leaves[(start - group_start) as usize..][..1 << level]))
        };
        let mut read_hash = |level, index| {
            read_subtree(level, index).unwrap_or_else(|error: StorageError| {
                failure = Some(error);
                Hash::default()
            })
        };
        let subtrees = subtrees.expect("the indexes are in the log").into_iter();
        let proof = subtrees.map(|subtree| compute_subtree_hash(subtree, &mut read_hash)).collect();
        failure.map_or(Ok(proof), |error| Err(report_read_failure(error)))
    }
}
