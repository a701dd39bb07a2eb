//! What the checks judge: every answer that a client received, and the network's final state.

use std::sync::Arc;

use buttonwood_messages::ApiError;
use buttonwood_messages::aggregator::NetworkStatus;
use buttonwood_messages::chain::{ChainReply, ChainRequest};
use buttonwood_messages::health::NetworkProblemKind;
use buttonwood_protocol::{
    Certificate, CertifiedEpoch, ChainGenesis, ChainId, Checkpoint, ClaimReceipt, Genesis, Height,
    NodeId, OperationReceipt, RegistryEntry, SignedOperation,
};
use buttonwood_runtime::simulation::get_running_process;

/// When a call was sent. Every call and checkpoint read with an index below these counts precedes
/// it in real time.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallStart {
    pub call_count: usize,
    pub checkpoint_count: usize,
    pub elapsed_ms: u64,
}

/// One call. Without an answer, its result is `Unavailable`.
#[derive(Clone, Debug)]
pub struct Call {
    pub chain: ChainId,
    pub start: CallStart,
    pub answered_at_ms: u64,
    pub request: ChainRequest,
    pub result: Result<ChainReply, ApiError>,
}

/// The latest checkpoint, as the network's status reported it.
#[derive(Clone, Debug)]
pub struct CheckpointRead {
    pub start: CallStart,
    pub answered_at_ms: u64,
    pub checkpoint: Checkpoint,
    /// By chain id: the certified height.
    pub heights: Vec<Height>,
    pub reports_time_lag: bool,
}

#[derive(Default)]
pub(crate) struct History {
    /// Both are in the order of their answers.
    pub calls: Vec<Call>,
    pub checkpoints: Vec<CheckpointRead>,
}

fn get_elapsed_ms() -> u64 {
    get_running_process().map_or(0, |process| process.elapsed_ms)
}

impl History {
    pub fn start_call(&self) -> CallStart {
        let (call_count, checkpoint_count) = (self.calls.len(), self.checkpoints.len());
        CallStart { call_count, checkpoint_count, elapsed_ms: get_elapsed_ms() }
    }

    pub fn record_call(
        &mut self,
        start: CallStart,
        chain: ChainId,
        request: ChainRequest,
        result: Result<ChainReply, ApiError>,
    ) {
        self.calls.push(Call { chain, start, answered_at_ms: get_elapsed_ms(), request, result });
    }

    pub fn record_network_status(&mut self, start: CallStart, status: &NetworkStatus) {
        self.checkpoints.push(CheckpointRead {
            start,
            answered_at_ms: get_elapsed_ms(),
            checkpoint: status.checkpoint.checkpoint,
            heights: status.chains.iter().map(|chain| chain.header.height).collect(),
            reports_time_lag: status
                .problems
                .iter()
                .any(|problem| problem.kind == NetworkProblemKind::TimeLag),
        });
    }
}

#[derive(Clone)]
pub struct Outcome {
    pub genesis: Genesis,
    pub chain_geneses: Vec<ChainGenesis>,
    pub registry_entries: Vec<RegistryEntry>,
    /// In the order of their answers. The last ones read every wallet's balances.
    pub calls: Vec<Call>,
    pub checkpoints: Vec<CheckpointRead>,
    /// By chain id: every epoch, as exported at the end.
    pub epochs: Vec<Vec<CertifiedEpoch>>,
    /// Each replica that became leader, with its incarnation and the term.
    pub elections: Vec<(NodeId, u64, u64)>,
    /// The message of each chain replica that halted.
    pub halts: Vec<String>,
    /// Whether checkpoint time must follow the true time: at most one of the aggregator's clocks was
    /// wrong, and no process was suspended for long.
    pub has_accurate_time: bool,
    /// Whether one of those clocks was wrong in a run with an outage. A leader that then has only that
    /// clock and one other cannot tell the time, and has to report its lag.
    pub may_time_lag: bool,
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
            Ok(ChainReply::ReadTransfers(epochs) | ChainReply::ContinueTransfers(epochs)) => {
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
