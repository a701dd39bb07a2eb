//! [`RecordItems`]: reads the items of an epoch that is archived as an `EpochRecord`.

use std::mem::take;
use std::ops::Range;

use borsh::BorshDeserialize;
use buttonwood_protocol::{ChainId, ClaimedExit, Exit, SignedOperation, Withdrawal};
use buttonwood_storage::{StorageError, decode_value};

use super::layout::{CLAIMED_EXIT_BYTES, CreditRun, EpochLayout, GROUP_SIZE, WITHDRAWAL_BYTES};
use super::packing::restore_payments;
use super::record_reader::RecordReader;
use super::{StoredItems, find_group};

/// The last four fields are those of the [`EpochLayout`].
pub struct RecordItems {
    record: RecordReader,
    chain: ChainId,
    operation_count: u32,
    withdrawals_offset: usize,
    credit_runs: Vec<CreditRun>,
    operation_groups: Vec<(u32, u32)>,
    exit_indexes: Vec<u32>,
}

impl RecordItems {
    /// Takes the offsets out of `layout`.
    pub fn new(
        record: RecordReader,
        chain: ChainId,
        operation_count: u32,
        layout: &mut EpochLayout,
    ) -> Self {
        Self {
            record,
            chain,
            operation_count,
            withdrawals_offset: layout.withdrawals_offset as usize,
            credit_runs: take(&mut layout.credit_runs),
            operation_groups: take(&mut layout.operation_groups),
            exit_indexes: take(&mut layout.exit_indexes),
        }
    }

    /// Reads the group that holds the operation at `index`, with each operation's exit indexes. A packed
    /// record lacks the payments.
    fn read_stored_group(
        &self,
        index: u32,
    ) -> Result<Vec<(SignedOperation, &[u32])>, StorageError> {
        let groups = &self.operation_groups[(index / GROUP_SIZE) as usize..];
        let end = groups.get(1).map_or(usize::MAX, |next| next.0 as usize);
        let bytes = self.record.read_range(groups[0].0 as usize..end)?;
        let (mut remaining, mut exit_indexes) =
            (&bytes[..], &self.exit_indexes[groups[0].1 as usize..]);
        let operations = find_group(index, self.operation_count).map(|_| {
            let signed = SignedOperation::deserialize(&mut remaining).ok()?;
            let own_indexes = exit_indexes.split_off(..signed.operation.get_outputs().len())?;
            Some((signed, own_indexes))
        });
        Ok(operations.collect::<Option<_>>().expect("the layout locates the operations"))
    }

    /// Tries every read even after a failure, so that one download from the object store serves all.
    fn complete_operation(
        &self,
        (mut signed, exit_indexes): (SignedOperation, &[u32]),
    ) -> Result<SignedOperation, StorageError> {
        if self.record.is_packed() {
            let reads = exit_indexes.iter().map(|index| self.read_withdrawals(*index..index + 1));
            let withdrawals = Vec::from_iter(reads).into_iter().collect::<Result<Vec<_>, _>>()?;
            restore_payments(&mut signed, withdrawals.iter().map(|it| it[0].payment));
        }
        Ok(signed)
    }
}

impl StoredItems for RecordItems {
    fn read_withdrawals(&self, indexes: Range<u32>) -> Result<Vec<Withdrawal>, StorageError> {
        let start = self.withdrawals_offset + indexes.start as usize * WITHDRAWAL_BYTES;
        let bytes = self.record.read_range(start..start + indexes.len() * WITHDRAWAL_BYTES)?;
        Ok(bytes.chunks(WITHDRAWAL_BYTES).map(decode_value).collect())
    }

    fn read_credits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, StorageError> {
        let runs = &self.credit_runs;
        let locate_credit = |index| {
            let run = &runs[runs.partition_point(|run| run.first_index <= index) - 1];
            let offset = (index - run.first_index) as usize * CLAIMED_EXIT_BYTES;
            (run.source, run.offset as usize + offset)
        };
        let credits = Vec::from_iter(indexes.map(locate_credit));
        let (Some(&(_, start)), Some(&(_, last))) = (credits.first(), credits.last()) else {
            return Ok(Vec::new());
        };
        let bytes = self.record.read_range(start..last + CLAIMED_EXIT_BYTES)?;
        let build_credit = |(source, offset): (ChainId, usize)| {
            let claimed: ClaimedExit = decode_value(&bytes[offset - start..][..CLAIMED_EXIT_BYTES]);
            claimed.to_exit(source, self.chain)
        };
        Ok(credits.into_iter().map(build_credit).collect())
    }

    fn read_operations(&self, indexes: Range<u32>) -> Result<Vec<SignedOperation>, StorageError> {
        let group = self.read_stored_group(indexes.start)?.into_iter();
        let selected = group.skip((indexes.start % GROUP_SIZE) as usize).take(indexes.len());
        Vec::from_iter(selected.map(|stored| self.complete_operation(stored))).into_iter().collect()
    }

    fn read_exit_indexes(&self, index: u32) -> Result<Vec<u32>, StorageError> {
        Ok(self.read_stored_group(index)?[(index % GROUP_SIZE) as usize].1.to_vec())
    }
}
