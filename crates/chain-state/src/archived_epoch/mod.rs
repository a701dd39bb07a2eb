//! Reads one item, receipt or proof of an archived epoch without the rest.

mod layout;
mod packing;
mod record_reader;
mod zero_runs;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use buttonwood_delivery::ExitLog;
use buttonwood_merkle::log::GroupedLog;
use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    BatchReceipt, Certificate, ChainId, ClaimBundle, ClaimReceipt, ClaimedExit, EpochTransfers,
    Exit, Hash, LedgerBatch, OperationInclusion, OperationReceipt, Position, ReceiptLog,
    SignedOperation, TransferKind, Withdrawal, hash_exits,
};

pub(super) use self::layout::{
    ArchivableEpoch, EncodedOperations, archive_epoch, encode_for_archive,
};
use self::layout::{CLAIMED_EXIT_BYTES, EpochLayout, GROUP_LEVEL, GROUP_SIZE, WITHDRAWAL_BYTES};
use self::packing::restore_payments;
pub(super) use self::packing::unpack_record;
use self::record_reader::RecordReader;
use super::tables::{EpochLocation, decode_value};
use super::{ArchivedSource, EpochReader, ItemReader, ProvenKind, report_read_failure};

/// Returns the indexes of the group that holds `index`, in a log of `size` leaves.
fn find_group(index: u32, size: u32) -> Range<u32> {
    let start = index - index % GROUP_SIZE;
    start..size.min(start + GROUP_SIZE)
}

/// Returns the multiproof of the ascending `indexes`. `hash_group` returns a group's leaves.
fn prove_leaves(
    size: u32,
    indexes: &[u64],
    group_roots: &[Hash],
    mut hash_group: impl FnMut(Range<u32>) -> Result<Vec<Hash>, ApiError>,
) -> Result<Vec<Hash>, ApiError> {
    let mut leaves_by_start = BTreeMap::new();
    for group in indexes.iter().map(|index| find_group(*index as u32, size)) {
        if leaves_by_start.last_key_value().is_none_or(|(start, _)| *start != group.start) {
            leaves_by_start.insert(group.start, hash_group(group)?);
        }
    }
    let log = GroupedLog { size: size.into(), level: GROUP_LEVEL, group_roots };
    let get_leaves = |group: Range<u64>| leaves_by_start[&(group.start as u32)].clone();
    Ok(log.prove(indexes, get_leaves).expect("the leaves exist"))
}

pub struct ArchivedEpoch {
    record: RecordReader,
    chain: ChainId,
    location: EpochLocation,
    layout: EpochLayout,
    is_over_quota: bool,
}

impl ItemReader for ArchivedEpoch {
    fn get_timestamp_ms(&self) -> u64 {
        self.layout.timestamp_ms
    }

    fn get_first_position(&self) -> Position {
        self.location.first_position
    }

    fn is_over_quota(&self) -> bool {
        self.is_over_quota
    }

    fn read_exit(&self, index: u32) -> Result<Exit, ApiError> {
        Ok(self.read_exits(index..index + 1)?[0])
    }

    fn read_credit(&self, index: u32) -> Result<Exit, ApiError> {
        Ok(self.read_credits(index..index + 1)?[0])
    }

    fn read_operation(&self, index: u32) -> Result<SignedOperation, ApiError> {
        Ok(self.read_operations(index..index + 1)?.remove(0))
    }
}

impl ArchivedEpoch {
    pub(super) fn open(source: ArchivedSource) -> Result<Self, ApiError> {
        let certificate = source.find_certificate();
        let ArchivedSource { archive, chain, location, .. } = source;
        let (record, layout) =
            RecordReader::open(archive, &location).map_err(report_read_failure)?;
        let is_over_quota =
            certificate.map_err(report_read_failure)?.is_some_and(|it| it.inclusion.is_over_quota);
        Ok(Self { record, chain, location, layout, is_over_quota })
    }

    fn read_bytes(&self, range: Range<usize>) -> Result<Vec<u8>, ApiError> {
        self.record.read_range(range).map_err(report_read_failure)
    }

    fn read_exits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, ApiError> {
        let start =
            self.layout.withdrawals_offset as usize + indexes.start as usize * WITHDRAWAL_BYTES;
        let bytes = self.read_bytes(start..start + indexes.len() * WITHDRAWAL_BYTES)?;
        let build_exit = |(index, bytes)| {
            let Withdrawal { destination, payment } = decode_value(bytes);
            let position = Position(self.location.first_position.0 + u64::from(index));
            let destinations = &self.layout.destinations;
            let first = destinations.binary_search_by_key(&index, |first| first.0);
            let range_start = first.map_or(position, |found| destinations[found].1);
            Exit { source: self.chain, position, range_start, destination, payment }
        };
        Ok(indexes.zip(bytes.chunks(WITHDRAWAL_BYTES)).map(build_exit).collect())
    }

    fn read_credits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, ApiError> {
        let runs = &self.layout.credit_runs;
        let locate_credit = |index| {
            let run = &runs[runs.partition_point(|run| run.first_index <= index) - 1];
            let offset = (index - run.first_index) as usize * CLAIMED_EXIT_BYTES;
            (run.source, run.offset as usize + offset)
        };
        let credits = Vec::from_iter(indexes.map(locate_credit));
        let (Some(&(_, start)), Some(&(_, last))) = (credits.first(), credits.last()) else {
            return Ok(Vec::new());
        };
        let bytes = self.read_bytes(start..last + CLAIMED_EXIT_BYTES)?;
        let build_credit = |(source, offset): (ChainId, usize)| {
            let claimed: ClaimedExit = decode_value(&bytes[offset - start..][..CLAIMED_EXIT_BYTES]);
            claimed.to_exit(source, self.chain)
        };
        Ok(credits.into_iter().map(build_credit).collect())
    }

    /// Reads the operations at `indexes`, which are in one group.
    fn read_operations(&self, indexes: Range<u32>) -> Result<Vec<SignedOperation>, ApiError> {
        let mut first_output =
            self.layout.operation_groups[(indexes.start / GROUP_SIZE) as usize].1 as usize;
        let group = find_group(indexes.start, self.location.operation_count);
        let mut results = Vec::with_capacity(indexes.len());
        for (index, signed) in group.zip(self.read_stored_group(indexes.start)?) {
            let outputs = first_output..first_output + signed.operation.get_outputs().len();
            first_output = outputs.end;
            if indexes.contains(&index) {
                results.push(self.complete_operation(signed, &self.layout.exit_indexes[outputs]));
            }
        }
        results.into_iter().collect()
    }

    /// Tries every read even after a failure, so that one download from the object store serves all.
    fn complete_operation(
        &self,
        mut signed: SignedOperation,
        exit_indexes: &[u32],
    ) -> Result<SignedOperation, ApiError> {
        if self.record.is_packed() {
            let exits = Vec::from_iter(exit_indexes.iter().map(|index| self.read_exit(*index)));
            let exits = exits.into_iter().collect::<Result<Vec<_>, _>>()?;
            restore_payments(&mut signed, exits.iter().map(|exit| exit.payment));
        }
        Ok(signed)
    }

    /// Reads the group that holds the operation at `index`. A packed record lacks its payments.
    fn read_stored_group(&self, index: u32) -> Result<Vec<SignedOperation>, ApiError> {
        let groups = &self.layout.operation_groups[(index / GROUP_SIZE) as usize..];
        let end = groups.get(1).map_or(usize::MAX, |next| next.0 as usize);
        let bytes = self.read_bytes(groups[0].0 as usize..end)?;
        let mut remaining = &bytes[..];
        let operations = find_group(index, self.location.operation_count)
            .map(|_| SignedOperation::deserialize(&mut remaining));
        Ok(operations.collect::<Result<_, _>>().expect("the layout locates the operations"))
    }

    fn prove_exits(&self, indexes: &[u64]) -> Result<Vec<Hash>, ApiError> {
        let hash_group = |group| Ok(hash_exits(&self.read_exits(group)?));
        prove_leaves(self.location.exit_count, indexes, &self.layout.exit_group_roots, hash_group)
    }
}

impl EpochReader for ArchivedEpoch {
    fn build_batch_receipt(
        &self,
        kind: ProvenKind,
        indexes: &[u32],
        certificate: Arc<Certificate>,
    ) -> Result<BatchReceipt, ApiError> {
        let (layout, count) = (&self.layout, self.location.operation_count);
        let (log, size, group_roots) = match kind {
            ProvenKind::Operations => {
                let log = ReceiptLog::Operations {
                    count,
                    authorizations_hash: layout.authorizations_hash,
                };
                (log, count, &layout.operation_group_roots)
            }
            ProvenKind::Credits => {
                (ReceiptLog::Credits, layout.credit_count, &layout.credit_group_roots)
            }
        };
        let mut items = Vec::with_capacity(indexes.len());
        let hash_group = |group: Range<u32>| {
            let (hashes, leaves) = match kind {
                ProvenKind::Operations => {
                    let batch = LedgerBatch::new(&self.read_operations(group.clone())?);
                    (batch.content_hashes, batch.operation_log.get_leaves().to_vec())
                }
                ProvenKind::Credits => {
                    let leaves = hash_exits(&self.read_credits(group.clone())?);
                    (leaves.clone(), leaves)
                }
            };
            items.extend(
                group.zip(hashes).filter(|(index, _)| indexes.binary_search(index).is_ok()),
            );
            Ok(leaves)
        };
        let leaf_indexes = Vec::from_iter(indexes.iter().copied().map(u64::from));
        let proof = prove_leaves(size, &leaf_indexes, group_roots, hash_group)?;
        Ok(BatchReceipt { certificate, log, items, proof })
    }

    fn load_exit_log(&self) -> Result<ExitLog, ApiError> {
        self.read_exits(0..self.location.exit_count).map(ExitLog::from_exits)
    }

    fn get_content_hash(&self, index: u32) -> Result<Hash, ApiError> {
        Ok(self.read_operation(index)?.compute_content_hash())
    }

    fn build_operation_receipt(
        &self,
        index: u32,
        certificate: Arc<Certificate>,
    ) -> Result<OperationReceipt, ApiError> {
        let (layout, group) = (&self.layout, self.read_stored_group(index)?);
        let (earlier, rest) = group.split_at((index % GROUP_SIZE) as usize);
        let count_outputs = |signed: &SignedOperation| signed.operation.get_outputs().len();
        let first_output = layout.operation_groups[(index / GROUP_SIZE) as usize].1 as usize
            + earlier.iter().map(count_outputs).sum::<usize>();
        let exit_indexes = &layout.exit_indexes[first_output..][..count_outputs(&rest[0])];
        let inclusion = if exit_indexes.is_empty() {
            let count = self.location.operation_count;
            let hash_group = |group| {
                Ok(LedgerBatch::new(&self.read_operations(group)?)
                    .operation_log
                    .get_leaves()
                    .to_vec())
            };
            OperationInclusion::Ledger {
                content_hash: rest[0].compute_content_hash(),
                index,
                count,
                authorizations_hash: layout.authorizations_hash,
                proof: prove_leaves(
                    count,
                    &[index.into()],
                    &layout.operation_group_roots,
                    hash_group,
                )?,
            }
        } else {
            let mut sorted = Vec::from_iter(exit_indexes.iter().copied().map(u64::from));
            sorted.sort_unstable();
            let runs = exit_indexes.chunk_by(|left, right| left + 1 == *right);
            OperationInclusion::Exits {
                exits: runs
                    .map(|run| self.read_exits(run[0]..run[run.len() - 1] + 1))
                    .collect::<Result<Vec<_>, _>>()?
                    .concat(),
                proof: self.prove_exits(&sorted)?,
            }
        };
        Ok(OperationReceipt { certificate, inclusion })
    }

    fn build_claim_receipt(
        &self,
        claim_index: u32,
        certificate: Arc<Certificate>,
    ) -> Result<ClaimReceipt, ApiError> {
        let EpochLayout { credit_count, credit_group_roots, .. } = &self.layout;
        let hash_group = |group| Ok(hash_exits(&self.read_credits(group)?));
        let proof =
            prove_leaves(*credit_count, &[claim_index.into()], credit_group_roots, hash_group)?;
        Ok(ClaimReceipt { certificate, exit: self.read_credit(claim_index)?, claim_index, proof })
    }

    fn build_claim_bundle(
        &self,
        position: Position,
        max_count: usize,
        certificate: &Certificate,
    ) -> Result<ClaimBundle, ApiError> {
        let start = (position.0 - self.location.first_position.0) as u32;
        let mut run_starts = self.layout.destinations.iter().map(|first| first.0);
        let run_end = run_starts.find(|index| *index > start).unwrap_or(self.location.exit_count);
        let indexes = start..run_end.min(start + max_count as u32);
        let exits = self.read_exits(indexes.clone())?;
        Ok(ClaimBundle {
            destination: exits[0].destination,
            source: certificate.header.compute_summary(),
            inclusion: certificate.inclusion.clone(),
            exits: exits.iter().map(Into::into).collect(),
            exit_proof: self.prove_exits(&Vec::from_iter(indexes.map(u64::from)))?,
        })
    }

    fn list_transfers(
        &self,
        kind: TransferKind,
        certificate: Arc<Certificate>,
    ) -> Result<EpochTransfers, ApiError> {
        let transfers = match kind {
            TransferKind::Exits => self.read_exits(0..self.location.exit_count),
            TransferKind::Credits => self.read_credits(0..self.layout.credit_count),
        }?;
        Ok(EpochTransfers { certificate, transfers, witness_bytes: self.location.witness_bytes })
    }
}
