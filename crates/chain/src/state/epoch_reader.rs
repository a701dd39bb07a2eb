//! [`EpochReader`]: what an epoch in memory and one in the archive have in common.

use std::sync::Arc;

use buttonwood_delivery::ExitLog;
use buttonwood_protocol::{
    Certificate, ClaimBundle, ClaimReceipt, EpochTransfers, Hash, OperationReceipt, Position,
    TransferKind,
};

/// What receipts and proofs are made from. Every index and position is in the epoch.
pub trait EpochReader {
    fn get_content_hash(&self, index: u32) -> Hash;

    fn build_operation_receipt(
        &self,
        index: u32,
        certificate: Arc<Certificate>,
    ) -> OperationReceipt;

    fn build_claim_receipt(&self, claim_index: u32, certificate: Arc<Certificate>) -> ClaimReceipt;

    /// Bundles up to `max_count` exits from `position` to its destination.
    fn build_claim_bundle(
        &self,
        position: Position,
        max_count: usize,
        certificate: &Certificate,
    ) -> ClaimBundle;

    fn list_transfers(&self, kind: TransferKind, certificate: Arc<Certificate>) -> EpochTransfers;

    fn load_exit_log(&self) -> ExitLog;
}
