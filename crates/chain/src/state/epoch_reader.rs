//! [`EpochReader`]: what an epoch in memory and one in the archive have in common.

use std::sync::Arc;

use buttonwood_delivery::ExitLog;
use buttonwood_protocol::{
    Certificate, ClaimBundle, ClaimReceipt, EpochTransfers, Hash, OperationReceipt, Position,
    TransferKind,
};

use super::Epoch;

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

impl EpochReader for Epoch {
    fn load_exit_log(&self) -> ExitLog {
        ExitLog::from_executed(self.executed.clone())
    }

    fn get_content_hash(&self, index: u32) -> Hash {
        self.batch.content_hashes[index as usize]
    }

    fn build_operation_receipt(
        &self,
        index: u32,
        certificate: Arc<Certificate>,
    ) -> OperationReceipt {
        Self::build_operation_receipt(self, index, certificate)
    }

    fn build_claim_receipt(&self, claim_index: u32, certificate: Arc<Certificate>) -> ClaimReceipt {
        Self::build_claim_receipt(self, claim_index, certificate)
    }

    fn build_claim_bundle(
        &self,
        position: Position,
        max_count: usize,
        certificate: &Certificate,
    ) -> ClaimBundle {
        Self::build_claim_bundle(self, position, max_count, certificate)
    }

    fn list_transfers(&self, kind: TransferKind, certificate: Arc<Certificate>) -> EpochTransfers {
        let transfers = match kind {
            TransferKind::Exits => self.executed.exits.clone(),
            TransferKind::Credits => self.executed.credits.clone(),
        };
        EpochTransfers { certificate, transfers, witness_bytes: self.witness.len() as u32 }
    }
}
