//! A rogue chain's answers to clients: enough for transfers from and to it to settle.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_chain::Epoch;
use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainReply, ChainRequest, ClaimProof, ExitStatus, GetClaimProof, OperationStatus,
    ReadTransfers,
};
use buttonwood_messages::packed::PackedResults;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{
    Address, Certificate, ChainId, ClaimBundle, ClaimReceipt, EpochTransfers, Height,
    OperationReceipt, Position, SignedOperation, TransferId, TransferKind, VerifiedClaims,
};
use futures::future::join_all;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::history::{CertifiedEntry, SealedEpoch};
use super::sealer::Job;
use super::{AnswerMode, Chain};
use crate::run_blocking;

const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(12);
/// A page ends once it has this many epochs or transfers.
const MAX_PAGE_EPOCHS: usize = 256;
const MAX_PAGE_TRANSFERS: usize = 20_000;

fn report_unavailable(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, cause)
}

impl Chain {
    pub(super) async fn answer_request(
        &self,
        request: ChainRequest,
    ) -> Result<ChainReply, ApiError> {
        let answer = timeout(CALL_TIMEOUT, self.route_request(request)).await;
        answer.map_err(|_| report_unavailable("the answer was not certified in time"))?
    }

    async fn route_request(&self, request: ChainRequest) -> Result<ChainReply, ApiError> {
        use {ChainReply as Reply, ChainRequest as Request};
        Ok(match request {
            Request::SubmitPacked(_)
                if *self.answer_mode.borrow() == AnswerMode::OversizedErrors =>
            {
                return Err(ApiError { message: "x".repeat(1 << 20), ..report_unavailable("") });
            }
            Request::SubmitPacked(call) => {
                let parts = call.parts.iter().map(async |part| {
                    let results =
                        part.decode_operations().map(async |it| self.submit_operation(it?).await);
                    PackedResults::from_results(join_all(results).await)
                });
                Reply::SubmitPacked(join_all(parts).await)
            }
            Request::SubmitOperations(call) => {
                let results =
                    call.operations.into_iter().map(|signed| self.submit_operation(signed));
                Reply::SubmitOperations(join_all(results).await)
            }
            Request::SubmitClaim(call) => Reply::SubmitClaim(self.submit_claim(call.bundle).await?),
            Request::GetOperation(call) => {
                let certified_timestamp_ms = self.latest_certificate.borrow().header.timestamp_ms;
                let receipt = self.find_operation(call.sender, call.transfer_id).await?;
                let unknown = OperationStatus::Unknown { certified_timestamp_ms };
                Reply::GetOperation(receipt.map_or(unknown, OperationStatus::Certified))
            }
            Request::GetExitStatus(call) => {
                let receipt = self.find_credit(call.exit.source, call.exit.position).await;
                let unclaimed = ExitStatus::Unclaimed { hold: None };
                Reply::GetExitStatus(receipt.map_or(unclaimed, ExitStatus::Claimed))
            }
            Request::GetClaim(call) => {
                Reply::GetClaim(self.find_credit(call.source, call.position).await)
            }
            Request::GetCertificate(call) => {
                let height = call.height.unwrap_or(self.latest_certificate.borrow().header.height);
                Reply::GetCertificate(
                    self.wait_until_certified(height.max(Height(1))).await.certificate,
                )
            }
            Request::GetClaimProof(call) if call.exit_root_height.is_none() => {
                Reply::GetClaimProof(self.get_claim_proof(call).await?)
            }
            Request::ContinueTransfers(call) => {
                Reply::ContinueTransfers(self.read_transfers(call.0).await?)
            }
            Request::ReadTransfers(call) => Reply::ReadTransfers(self.read_transfers(call).await?),
            _ => {
                let message = format!("rogue chain {} does not serve this call", self.hub.chain);
                return Err(ApiError::new(ErrorCode::NotFound, message));
            }
        })
    }

    fn refuse_if_withholding(&self) -> Result<(), ApiError> {
        match *self.answer_mode.borrow() == AnswerMode::WithholdExitData {
            true => {
                Err(report_unavailable(format!("chain {} withholds its exits", self.hub.chain)))
            }
            false => Ok(()),
        }
    }

    /// `height` is at least 1.
    async fn wait_until_certified(&self, height: Height) -> CertifiedEntry {
        let mut latest = self.latest_certificate.subscribe();
        drop(latest.wait_for(|certificate| certificate.header.height >= height).await);
        self.lock_history().get_certified(height).expect("the epoch is certified")
    }

    async fn load_ordinary_epoch(&self, height: Height) -> (Arc<Epoch>, Arc<Certificate>) {
        match self.wait_until_certified(height).await {
            CertifiedEntry { epoch: SealedEpoch::Ordinary(epoch), certificate } => {
                (epoch, certificate)
            }
            _ => unreachable!("a spam epoch has no operation or credit"),
        }
    }

    async fn find_operation(
        &self,
        sender: Address,
        transfer_id: TransferId,
    ) -> Result<Option<OperationReceipt>, ApiError> {
        let location = self.lock_history().operations.get(&(sender, transfer_id)).copied();
        let Some((height, index)) = location else { return Ok(None) };
        let (epoch, certificate) = self.load_ordinary_epoch(height).await;
        self.refuse_if_withholding()?;
        Ok(Some(epoch.build_operation_receipt(index, certificate)))
    }

    async fn find_credit(&self, source: ChainId, position: Position) -> Option<ClaimReceipt> {
        let (height, index) = *self.lock_history().credits.get(&(source, position))?;
        let (epoch, certificate) = self.load_ordinary_epoch(height).await;
        epoch.build_claim_receipt(index, certificate).ok()
    }

    fn queue_job(&self, job: Job) -> Result<(), ApiError> {
        self.jobs
            .try_send(job)
            .map_err(|_| ApiError::new(ErrorCode::Overloaded, "the queue is full"))
    }

    async fn submit_operation(
        &self,
        signed: SignedOperation,
    ) -> Result<OperationReceipt, ApiError> {
        let registry = self.hub.context.registry.get();
        signed.operation.validate(self.hub.chain, registry.get_chain_count())?;
        if signed.verify_signature(registry.get_network()).is_err() {
            return Err(ApiError::new(ErrorCode::InvalidSignature, "the signature is invalid"));
        }
        let (reply, decision) = oneshot::channel();
        self.queue_job(Job::Operation(signed.clone(), reply))?;
        decision.await.map_err(report_unavailable)??;
        let receipt =
            self.find_operation(signed.compute_sender(), signed.operation.transfer_id).await?;
        receipt.filter(|receipt| receipt.is_for(&signed)).ok_or_else(|| {
            ApiError::new(
                ErrorCode::TransferIdConflict,
                "the sender used this transfer id for other contents",
            )
        })
    }

    pub(super) fn verify_claims(&self, bundle: ClaimBundle) -> Result<VerifiedClaims, ApiError> {
        if bundle.destination != self.hub.chain {
            let message = format!("the claim is for chain {}", bundle.destination);
            return Err(ApiError::new(ErrorCode::WrongChain, message));
        }
        Ok(bundle.verify(&self.hub.context.registry.get(), &self.checkpoint_cache)?)
    }

    async fn submit_claim(
        &self,
        bundle: ClaimBundle,
    ) -> Result<Vec<Result<ClaimReceipt, ApiError>>, ApiError> {
        let exits = Vec::from_iter(bundle.iterate_exits());
        let (reply, decision) = oneshot::channel();
        let report = Box::new(move |_| reply.send(()).unwrap_or_default());
        self.queue_job(Job::Claims(self.verify_claims(bundle)?, report))?;
        decision.await.map_err(report_unavailable)?;
        let receipts =
            join_all(exits.iter().map(|exit| self.find_credit(exit.source, exit.position))).await;
        Ok(receipts.into_iter().map(|receipt| Ok(receipt.expect("the job credited it"))).collect())
    }

    async fn get_claim_proof(&self, request: GetClaimProof) -> Result<ClaimProof, ApiError> {
        self.refuse_if_withholding()?;
        let position = request.position;
        let entry = self.lock_history().find_exit_epoch(position).ok_or_else(|| {
            ApiError::new(
                ErrorCode::NotCertified,
                format!("position {position} has no certified exit"),
            )
        })?;
        let max_count = request.max_exit_count.clamp(1, MAX_BUNDLE_EXITS as u32);
        let bundle = run_blocking(move || entry.build_claim_bundle(position, max_count)).await;
        Ok(ClaimProof { bundle, exit_tree_proof: None })
    }

    async fn read_transfers(
        &self,
        ReadTransfers { kind, from_height }: ReadTransfers,
    ) -> Result<Vec<EpochTransfers>, ApiError> {
        drop(
            timeout(LONG_POLL_TIMEOUT, self.wait_until_certified(from_height.max(Height(1)))).await,
        );
        let (mut epochs, mut transfer_count) = (Vec::new(), 0);
        for height in (from_height.0..=u64::MAX).take(MAX_PAGE_EPOCHS).map(Height) {
            let entry = self.lock_history().get_certified(height);
            let Some(entry) = entry.filter(|_| transfer_count < MAX_PAGE_TRANSFERS) else { break };
            let (certificate, witness_bytes) =
                (entry.certificate.clone(), entry.get_witness_bytes());
            let (transfers, returns) = match (kind, &entry.epoch) {
                (TransferKind::Credits, SealedEpoch::Ordinary(epoch)) => {
                    (epoch.executed.credits.clone(), epoch.executed.returns.clone())
                }
                (TransferKind::Credits, SealedEpoch::Spam(_)) => Default::default(),
                (TransferKind::Exits, _) => {
                    self.refuse_if_withholding()?;
                    (
                        run_blocking(move || entry.load_exit_log().get_exits().to_vec()).await,
                        Vec::new(),
                    )
                }
            };
            transfer_count += transfers.len();
            epochs.push(EpochTransfers::new(certificate, (transfers, &returns), witness_bytes));
        }
        Ok(epochs)
    }
}
