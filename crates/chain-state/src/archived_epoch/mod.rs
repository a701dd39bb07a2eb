//! Reads one item, receipt or proof of an archived epoch without the rest.

mod derived_exits;
mod layout;
mod packing;
mod record_items;
mod record_reader;
mod row_items;

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use buttonwood_delivery::ExitLog;
use buttonwood_merkle::log::GroupedLog;
use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    BatchReceipt, Certificate, ChainId, ClaimBundle, ClaimReceipt, ClaimReturn, EpochTransfers,
    Exit, Hash, LedgerBatch, OperationInclusion, OperationReceipt, Position, ReceiptLog,
    SignedOperation, TransferKind, Withdrawal, hash_exits, iterate_refund_credits,
    replace_returned_leaves,
};
use buttonwood_storage::StorageError;

use self::derived_exits::DerivedExits;
pub(super) use self::layout::{
    ArchivableEpoch, archive_epoch, encode_for_archive, encode_rows_for_archive,
};
use self::layout::{EpochLayout, GROUP_LEVEL, GROUP_SIZE};
pub(super) use self::packing::unpack_record;
use self::record_items::RecordItems;
use self::record_reader::RecordReader;
use self::row_items::RowItems;
use super::epoch_reader::check_credited;
use super::rows::ItemsHeader;
use super::tables::{EpochLocation, decode_value};
use super::{ArchivedSource, EpochReader, ItemCounts, ItemReader, ProvenKind, report_read_failure};

const IS_LAYOUT: &str = "a checksummed layout has the format in which it was stored";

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

/// An epoch's record, in one of its forms. Every index is in the epoch.
trait StoredItems {
    fn read_withdrawals(&self, indexes: Range<u32>) -> Result<Vec<Withdrawal>, StorageError>;
    fn read_credits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, StorageError>;
    /// `indexes` are in one group.
    fn read_operations(&self, indexes: Range<u32>) -> Result<Vec<SignedOperation>, StorageError>;
    /// Returns the index among the withdrawals of each output of the operation at `index`.
    fn read_exit_indexes(&self, index: u32) -> Result<Vec<u32>, StorageError>;
}

pub struct ArchivedEpoch {
    items: Box<dyn StoredItems + Send>,
    chain: ChainId,
    location: EpochLocation,
    layout: EpochLayout,
    returns: Vec<ClaimReturn>,
    derived_exits: DerivedExits,
    /// The last credits, which have no rows.
    refund_credits: Vec<Exit>,
    is_over_quota: bool,
    booked_at_ms: u64,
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

    fn get_booking_time_ms(&self) -> u64 {
        self.booked_at_ms
    }

    fn count_items(&self) -> ItemCounts {
        let EpochLocation { operation_count, exit_count, .. } = self.location;
        ItemCounts { credit_count: self.layout.credit_count, operation_count, exit_count }
    }

    fn list_exits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, ApiError> {
        self.read_exits(indexes)
    }

    fn list_credits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, ApiError> {
        self.read_credits(indexes)
    }

    fn get_returns(&self) -> &[ClaimReturn] {
        &self.returns
    }

    /// Tries every group even after a failure, so that one download from the object store serves all.
    fn list_operations(&self, indexes: Range<u32>) -> Result<Vec<SignedOperation>, ApiError> {
        let (mut reads, mut start) = (Vec::new(), indexes.start);
        while start < indexes.end {
            let end = find_group(start, indexes.end).end;
            reads.push(self.read_operations(start..end));
            start = end;
        }
        Ok(reads.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
    }
}

impl ArchivedEpoch {
    pub(super) fn open(source: ArchivedSource) -> Result<Self, ApiError> {
        let certificate = source.find_certificate();
        let ArchivedSource { archive, chain, location, .. } = source;
        let bytes = archive.try_read_record(location.layout).map_err(report_read_failure)?;
        let mut remaining = &bytes[..];
        let mut layout = EpochLayout::deserialize(&mut remaining).expect(IS_LAYOUT);
        let (mut returns, mut derived_exits, mut refund_credits) = Default::default();
        let items: Box<dyn StoredItems + Send> = if layout.is_for_rows() {
            let mut header = ItemsHeader::deserialize(&mut remaining).expect(IS_LAYOUT);
            if !remaining.is_empty() {
                (returns, derived_exits) =
                    (take(&mut header.extension.returns), decode_value(remaining));
            }
            refund_credits = iterate_refund_credits(&header.extension.refunds).collect();
            Box::new(RowItems::new(archive, location.record, &header))
        } else {
            let page_offsets = (!remaining.is_empty()).then(|| decode_value(remaining));
            let record = RecordReader::new(archive, location.record, page_offsets);
            Box::new(RecordItems::new(record, chain, location.operation_count, &mut layout))
        };
        let certificate = certificate.map_err(report_read_failure)?;
        let is_over_quota = certificate.as_ref().is_some_and(|it| it.inclusion.is_over_quota);
        let booked_at_ms = certificate.map_or(0, |it| it.inclusion.get_checkpoint().time_ms);
        Ok(Self {
            items,
            chain,
            location,
            layout,
            returns,
            derived_exits,
            refund_credits,
            is_over_quota,
            booked_at_ms,
        })
    }

    fn read_exits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, ApiError> {
        let withdrawals = self
            .derived_exits
            .read_exits(&*self.items, indexes.clone())
            .map_err(report_read_failure)?;
        let build_exit = |(index, Withdrawal { destination, payment })| {
            let position = Position(self.location.first_position.0 + u64::from(index));
            let destinations = &self.layout.destinations;
            let first = destinations.binary_search_by_key(&index, |first| first.0);
            let range_start = first.map_or(position, |found| destinations[found].1);
            Exit { source: self.chain, position, range_start, destination, payment }
        };
        Ok(indexes.zip(withdrawals).map(build_exit).collect())
    }

    fn read_credits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, ApiError> {
        let claim_count = self.layout.credit_count - self.refund_credits.len() as u32;
        let claims = indexes.start.min(claim_count)..indexes.end.min(claim_count);
        let mut credits = self.items.read_credits(claims).map_err(report_read_failure)?;
        let [start, end] =
            [indexes.start, indexes.end].map(|it| it.saturating_sub(claim_count) as usize);
        credits.extend_from_slice(&self.refund_credits[start..end]);
        Ok(credits)
    }

    fn hash_claims(&self, indexes: Range<u32>) -> Result<Vec<Hash>, ApiError> {
        let claims = self.read_credits(indexes.clone())?;
        let mut leaves = hash_exits(&claims);
        replace_returned_leaves((indexes.start, &claims), &self.returns, &mut leaves);
        Ok(leaves)
    }

    /// Reads the operations at `indexes`, which are in one group.
    fn read_operations(&self, indexes: Range<u32>) -> Result<Vec<SignedOperation>, ApiError> {
        self.items.read_operations(indexes).map_err(report_read_failure)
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
                    let batch = LedgerBatch::new(
                        &self.read_operations(group.clone())?,
                        layout.timestamp_ms,
                    );
                    (batch.content_hashes, batch.operation_log.get_leaves().to_vec())
                }
                ProvenKind::Credits => {
                    let leaves = self.hash_claims(group.clone())?;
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
        let layout = &self.layout;
        let mut exit_indexes = self.items.read_exit_indexes(index).map_err(report_read_failure)?;
        exit_indexes
            .iter_mut()
            .for_each(|index| *index = self.derived_exits.find_exit_index(*index));
        let inclusion = if exit_indexes.is_empty() {
            let count = self.location.operation_count;
            let hash_group = |group| {
                Ok(LedgerBatch::new(&self.read_operations(group)?, layout.timestamp_ms)
                    .operation_log
                    .get_leaves()
                    .to_vec())
            };
            OperationInclusion::Ledger {
                content_hash: self.get_content_hash(index)?,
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
        let hash_group = |group| self.hash_claims(group);
        let proof =
            prove_leaves(*credit_count, &[claim_index.into()], credit_group_roots, hash_group)?;
        let exit = self.read_credit(claim_index)?;
        check_credited(ClaimReceipt { certificate, exit, claim_index, proof }, &self.returns)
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
            TransferKind::Exits => (self.read_exits(0..self.location.exit_count)?, &[][..]),
            TransferKind::Credits => {
                (self.read_credits(0..self.layout.credit_count)?, &self.returns[..])
            }
        };
        Ok(EpochTransfers::new(certificate, transfers, self.location.witness_bytes))
    }
}
