//! [`EpochReader`]: what an epoch in memory and one in the archive have in common.

use std::ops::Range;
use std::sync::Arc;

use buttonwood_delivery::ExitLog;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    BatchReceipt, Certificate, ClaimBundle, ClaimReceipt, ClaimReturn, EpochTransfers, Exit, Hash,
    OperationReceipt, Position, ReceiptLog, ReturnReceipt, SignedOperation, TransferKind,
    find_return_reason,
};

use super::Epoch;

/// Returns the retriable error for a failed read of stored data, which the replica then repairs.
pub fn report_read_failure(error: impl std::error::Error + 'static) -> ApiError {
    // After `NotFetched`, the epoch store downloads what is missing and repeats the read.
    let storage_error = (&error as &dyn std::error::Error).downcast_ref();
    if !matches!(storage_error, Some(buttonwood_storage::StorageError::NotFetched)) {
        tracing::warn!(%error, "a read of stored data failed");
    }
    ApiError::new(
        ErrorCode::Unavailable,
        "the sequencer is repairing the stored data that this call needs",
    )
}

pub struct ItemCounts {
    pub credit_count: u32,
    pub operation_count: u32,
    pub exit_count: u32,
}

/// An epoch's items, without proofs. Every index is in the epoch. Every error is retriable.
pub trait ItemReader {
    fn get_timestamp_ms(&self) -> u64;
    fn get_first_position(&self) -> Position;
    /// `false` for an uncertified epoch.
    fn is_over_quota(&self) -> bool;
    /// The time of the checkpoint that certifies the epoch, or 0 for an uncertified one.
    fn get_booking_time_ms(&self) -> u64;
    fn count_items(&self) -> ItemCounts;
    fn list_exits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, ApiError>;
    /// They include the claims of [`Self::get_returns`].
    fn list_credits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, ApiError>;
    fn get_returns(&self) -> &[ClaimReturn];
    fn list_operations(&self, indexes: Range<u32>) -> Result<Vec<SignedOperation>, ApiError>;

    fn read_exit(&self, index: u32) -> Result<Exit, ApiError> {
        Ok(self.list_exits(index..index + 1)?.remove(0))
    }

    fn read_credit(&self, index: u32) -> Result<Exit, ApiError> {
        Ok(self.list_credits(index..index + 1)?.remove(0))
    }

    fn read_operation(&self, index: u32) -> Result<SignedOperation, ApiError> {
        Ok(self.list_operations(index..index + 1)?.remove(0))
    }
}

pub struct EpochItems {
    pub timestamp_ms: u64,
    pub first_position: Position,
    pub is_over_quota: bool,
    pub booked_at_ms: u64,
    pub exits: Vec<Exit>,
    pub credits: Vec<Exit>,
    pub returns: Vec<ClaimReturn>,
    pub operations: Vec<SignedOperation>,
}

impl ItemReader for EpochItems {
    fn get_timestamp_ms(&self) -> u64 {
        self.timestamp_ms
    }

    fn get_first_position(&self) -> Position {
        self.first_position
    }

    fn is_over_quota(&self) -> bool {
        self.is_over_quota
    }

    fn get_booking_time_ms(&self) -> u64 {
        self.booked_at_ms
    }

    fn count_items(&self) -> ItemCounts {
        ItemCounts {
            credit_count: self.credits.len() as u32,
            operation_count: self.operations.len() as u32,
            exit_count: self.exits.len() as u32,
        }
    }

    fn list_exits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, ApiError> {
        Ok(self.exits[indexes.start as usize..indexes.end as usize].to_vec())
    }

    fn list_credits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, ApiError> {
        Ok(self.credits[indexes.start as usize..indexes.end as usize].to_vec())
    }

    fn get_returns(&self) -> &[ClaimReturn] {
        &self.returns
    }

    fn list_operations(&self, indexes: Range<u32>) -> Result<Vec<SignedOperation>, ApiError> {
        Ok(self.operations[indexes.start as usize..indexes.end as usize].to_vec())
    }
}

/// What receipts and proofs are made from. Every index and position is in the epoch. Every error but
/// that of a returned claim is retriable.
pub trait EpochReader {
    /// `indexes` ascend, and there is at least one.
    fn build_batch_receipt(
        &self,
        kind: ProvenKind,
        indexes: &[u32],
        certificate: Arc<Certificate>,
    ) -> Result<BatchReceipt, ApiError>;

    fn get_content_hash(&self, index: u32) -> Result<Hash, ApiError>;

    fn build_operation_receipt(
        &self,
        index: u32,
        certificate: Arc<Certificate>,
    ) -> Result<OperationReceipt, ApiError>;

    /// Fails with [`ApiError::from_return`] if the epoch has returned that claim.
    fn build_claim_receipt(
        &self,
        claim_index: u32,
        certificate: Arc<Certificate>,
    ) -> Result<ClaimReceipt, ApiError>;

    /// Bundles up to `max_count` exits from `position` to its destination.
    fn build_claim_bundle(
        &self,
        position: Position,
        max_count: usize,
        certificate: &Certificate,
    ) -> Result<ClaimBundle, ApiError>;

    fn list_transfers(
        &self,
        kind: TransferKind,
        certificate: Arc<Certificate>,
    ) -> Result<EpochTransfers, ApiError>;

    fn load_exit_log(&self) -> Result<ExitLog, ApiError>;
}

/// `receipt` has the path of a leaf under the `claim_root` of an epoch with `returns`.
pub(crate) fn check_credited(
    receipt: ClaimReceipt,
    returns: &[ClaimReturn],
) -> Result<ClaimReceipt, ApiError> {
    let Some(reason) = find_return_reason(returns, receipt.claim_index) else { return Ok(receipt) };
    let ClaimReceipt { certificate, exit, claim_index, proof } = receipt;
    Err(ApiError::from_return(
        ReturnReceipt { certificate, exit, reason, claim_index, proof }.into(),
    ))
}

/// What the indexes of a [`BatchReceipt`] count.
#[derive(Clone, Copy)]
pub enum ProvenKind {
    Operations,
    Credits,
}

impl EpochReader for Epoch {
    fn build_batch_receipt(
        &self,
        kind: ProvenKind,
        indexes: &[u32],
        certificate: Arc<Certificate>,
    ) -> Result<BatchReceipt, ApiError> {
        let (log, merkle_log, hashes) = match kind {
            ProvenKind::Operations => {
                let (hashes, authorizations_hash) =
                    (&self.batch.content_hashes[..], self.batch.authorizations_hash);
                let log =
                    ReceiptLog::Operations { count: hashes.len() as u32, authorizations_hash };
                (log, &self.batch.operation_log, hashes)
            }
            ProvenKind::Credits => (
                ReceiptLog::Credits,
                &self.executed.claim_log,
                self.executed.claim_log.get_leaves(),
            ),
        };
        let items = indexes.iter().map(|index| (*index, hashes[*index as usize])).collect();
        let proof = merkle_log.prove(&Vec::from_iter(indexes.iter().copied().map(u64::from)));
        Ok(BatchReceipt { certificate, log, items, proof: proof.expect("the leaves exist") })
    }

    fn get_content_hash(&self, index: u32) -> Result<Hash, ApiError> {
        Ok(Self::get_content_hash(self, index))
    }

    fn build_operation_receipt(
        &self,
        index: u32,
        certificate: Arc<Certificate>,
    ) -> Result<OperationReceipt, ApiError> {
        Ok(Self::build_operation_receipt(self, index, certificate))
    }

    fn build_claim_receipt(
        &self,
        claim_index: u32,
        certificate: Arc<Certificate>,
    ) -> Result<ClaimReceipt, ApiError> {
        Self::build_claim_receipt(self, claim_index, certificate)
    }

    fn build_claim_bundle(
        &self,
        position: Position,
        max_count: usize,
        certificate: &Certificate,
    ) -> Result<ClaimBundle, ApiError> {
        Ok(Self::build_claim_bundle(self, position, max_count, certificate))
    }

    fn list_transfers(
        &self,
        kind: TransferKind,
        certificate: Arc<Certificate>,
    ) -> Result<EpochTransfers, ApiError> {
        Ok(Self::list_transfers(self, kind, certificate))
    }

    fn load_exit_log(&self) -> Result<ExitLog, ApiError> {
        Ok(Self::load_exit_log(self))
    }
}
