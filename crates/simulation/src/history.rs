//! What the checks judge: every answer that a client received, and the network's final state.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::{ChainReply, ChainRequest};
use buttonwood_protocol::{
    Address, Certificate, CertifiedEpoch, ChainGenesis, ChainId, Checkpoint, ClaimReceipt, Genesis,
    NodeId, OperationReceipt, RegistryEntry, SignedOperation, TransferId,
};

pub(crate) type OperationKey = (ChainId, Address, TransferId);
/// Each signing of a transfer id, with the `preceding_count` of the first call that sent it.
pub type Signings = BTreeMap<OperationKey, Vec<(SignedOperation, usize)>>;

pub(crate) fn get_operation_key(signed: &SignedOperation) -> OperationKey {
    (signed.operation.chain, signed.compute_sender(), signed.operation.transfer_id)
}

/// One answered call.
#[derive(Clone, Debug)]
pub struct Call {
    pub chain: ChainId,
    /// The number of calls that had been answered when this one was sent. Every call with a lower
    /// index precedes it in real time.
    pub preceding_count: usize,
    pub answered_at_ms: u64,
    pub request: ChainRequest,
    pub result: Result<ChainReply, ApiError>,
}

/// The latest checkpoint, as an aggregator replica reported it.
#[derive(Clone, Debug)]
pub struct CheckpointRead {
    /// As in [`Call`].
    pub preceding_count: usize,
    pub checkpoint: Checkpoint,
}

#[derive(Default)]
pub(crate) struct History {
    /// In the order of their answers.
    pub calls: Vec<Call>,
    pub signings: Signings,
    pub checkpoints: Vec<CheckpointRead>,
}

#[derive(Clone)]
pub struct Outcome {
    pub genesis: Genesis,
    pub chain_geneses: Vec<ChainGenesis>,
    pub registry_entries: Vec<RegistryEntry>,
    /// In the order of their answers. The last ones read every wallet's balances.
    pub calls: Vec<Call>,
    pub signings: Signings,
    pub checkpoints: Vec<CheckpointRead>,
    /// By chain id: every epoch, as exported at the end.
    pub epochs: Vec<Vec<CertifiedEpoch>>,
    /// Each replica that became leader, with its incarnation and the term.
    pub elections: Vec<(NodeId, u64, u64)>,
    /// The message of each chain replica that halted.
    pub halts: Vec<String>,
}

impl Call {
    /// Lists each operation of a submission that was answered item by item, with its result.
    pub fn list_operation_results(
        &self,
    ) -> Vec<(&SignedOperation, &Result<OperationReceipt, ApiError>)> {
        match (&self.request, &self.result) {
            (ChainRequest::SubmitOperations(call), Ok(ChainReply::SubmitOperations(results))) => {
                call.operations.iter().zip(results).collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn list_operation_receipts(&self) -> Vec<&OperationReceipt> {
        use buttonwood_messages::chain::OperationStatus::Certified;
        match &self.result {
            Ok(ChainReply::SubmitOperations(results)) => results.iter().flatten().collect(),
            Ok(ChainReply::GetOperation(Certified(receipt))) => vec![receipt],
            _ => Vec::new(),
        }
    }

    pub fn list_claim_receipts(&self) -> Vec<&ClaimReceipt> {
        use buttonwood_messages::chain::ExitStatus::Claimed;
        match &self.result {
            Ok(ChainReply::SubmitClaim(results)) => results.iter().flatten().collect(),
            Ok(
                ChainReply::GetClaim(Some(receipt)) | ChainReply::GetExitStatus(Claimed(receipt)),
            ) => {
                vec![receipt]
            }
            _ => Vec::new(),
        }
    }

    /// Lists every certificate in the answer, without consecutive repeats.
    pub fn list_certificates(&self) -> Vec<&Certificate> {
        let mut certificates: Vec<&Certificate> = match &self.result {
            Ok(ChainReply::GetCertificate(certificate)) => vec![certificate],
            Ok(ChainReply::GetClaimProof(proof)) => {
                proof.exit_tree_proof.iter().map(|proof| &proof.certificate).collect()
            }
            Ok(ChainReply::ReadEpochs(epochs)) => {
                epochs.iter().map(|epoch| &epoch.certificate).collect()
            }
            Ok(ChainReply::ReadTransfers(epochs)) => {
                epochs.iter().map(|epoch| &*epoch.certificate).collect()
            }
            _ => {
                let operations = self.list_operation_receipts().into_iter();
                let claims = self.list_claim_receipts().into_iter();
                let certificates = operations.map(|receipt| &receipt.certificate);
                certificates
                    .chain(claims.map(|claim| &claim.certificate))
                    .map(Arc::as_ref)
                    .collect()
            }
        };
        certificates.dedup();
        certificates
    }

    /// Lists the call's error, or the errors of its items.
    pub fn list_errors(&self) -> Vec<&ApiError> {
        match &self.result {
            Err(error) => vec![error],
            Ok(ChainReply::SubmitOperations(results)) => {
                results.iter().filter_map(|result| result.as_ref().err()).collect()
            }
            Ok(ChainReply::SubmitClaim(results)) => {
                results.iter().filter_map(|result| result.as_ref().err()).collect()
            }
            Ok(_) => Vec::new(),
        }
    }
}
