//! The calls that get a claim proof, submit claims and look one up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::{
    check_length, decode_field, encode_field, parse_chain, parse_max_count, parse_optional_height,
    refuse_field, require_field,
};
use buttonwood_api::limits::{MAX_CLAIM_PROOF_BYTES, MAX_REQUEST_CLAIMS};
use buttonwood_api::{Detail, proto};
use buttonwood_messages::chain::{ClientId, GetClaim, GetClaimProof, SubmitClaim};
use buttonwood_messages::recovery::GetStartVersion;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{ChainId, ClaimBundle, ClaimReceipt, Position};
use buttonwood_runtime::SharedFetch;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

use crate::access::{Scope, check_submission, report_denial};
use crate::admission::{CallKind, Permit};
use crate::gateway::{CallResult, Gateway, WINDOWED_CALL_TIMEOUT, refuse_reply};

/// Beyond this size, a proof counts by its bytes if that is more than by its exits.
const SMALL_PROOF_BYTES: usize = 4 << 10;
pub(crate) const PROOF_BYTES_PER_ITEM: usize = 128;
/// A proof that counts by its bytes holds its items this long unless the chain accepts it. A chain
/// rejects one within milliseconds, so the limit in flight alone would not bound their rate.
const FAILED_PROOF_HOLD_DURATION: Duration = Duration::from_secs(1);
/// An unanswered claim keeps its slot in the window at least this long. At the fixed cadence it waits 10 s for
/// its certificate, so it then leaves a full window as soon as its chain has read it.
const WINDOW_HOLD_DURATION: Duration = Duration::from_millis(250);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// For each chain of the registry whose window has been full, a call whose reply shows that the chain has read
/// the earlier ones. All clients' calls share one connection, so unread claims would delay every one of them.
#[derive(Default)]
pub(crate) struct ReadProbes(Mutex<BTreeMap<ChainId, Arc<SharedFetch<()>>>>);

pub(crate) struct AdmittedClaim {
    bundle: ClaimBundle,
    pub permit: Arc<Permit>,
    detail: Detail,
}

/// The response to one claim among several, if a call of its own would have failed with `error`.
pub(crate) fn build_claim_failure(error: proto::Error) -> proto::ClaimResponse {
    proto::ClaimResponse { error: error.into(), ..Default::default() }
}

async fn hold_permits(_permits: impl Send, duration: Duration) {
    sleep(duration).await;
}

fn parse_bundle(request: &proto::ClaimRequest) -> Result<ClaimBundle, ApiError> {
    check_length("proof", request.proof.len(), MAX_CLAIM_PROOF_BYTES)?;
    let bundle: ClaimBundle = decode_field("proof", &request.proof)?;
    check_length("proof.exits", bundle.exits.len(), MAX_BUNDLE_EXITS)?;
    let destination = bundle.destination;
    match request.chain {
        _ if bundle.exits.is_empty() => Err(refuse_field("proof", "it holds no exit")),
        Some(chain) if chain != destination.0 => {
            let message = format!("the proof is for chain {destination}, not for chain {chain}");
            Err(ApiError::new(ErrorCode::WrongChain, message))
        }
        _ => Ok(bundle),
    }
}

/// Without the source's key, a position that has no certified exit looks like one of another chain's exit.
fn redact_proof_error(error: proto::Error, source: ChainId, scope: &Scope) -> proto::Error {
    use ErrorCode::*;
    match ApiError::from(error.clone()).code {
        // The registry or the server's own load has decided these.
        UnknownChain | WrongChain | NotSequencer | Overloaded => error,
        code if code == NotCertified || !code.is_retriable() => report_denial(scope).into(),
        _ => proto::Error { message: format!("chain {source} cannot give a proof now"), ..error },
    }
}

impl Gateway {
    pub async fn get_claim_proof(
        &self,
        client: ClientId,
        request: proto::GetClaimProofRequest,
        scope: &Scope,
    ) -> CallResult<proto::GetClaimProofResponse> {
        let source = parse_chain("source", request.source)?;
        let position = Position(require_field("position", request.position)?);
        let max_exit_count = parse_max_count("max_exit_count", request.max_exit_count, 1)?;
        check_length("max_exit_count", max_exit_count as usize, MAX_BUNDLE_EXITS)?;
        let exit_root_height = parse_optional_height("exit_root_height", request.exit_root_height)?;
        let call = GetClaimProof { position, max_exit_count, exit_root_height };
        let read_proof = self.call_chain(client, source, max_exit_count as usize, call);
        let proof = match scope.contains(source) {
            true => read_proof.await?,
            // Its proof has another of the source's certificates.
            false if exit_root_height.is_some() => return Err(report_denial(scope).into()),
            false => match read_proof.await {
                Ok(proof) if scope.contains(proof.bundle.destination) => proof,
                Ok(_) => return Err(report_denial(scope).into()),
                Err(error) => return Err(redact_proof_error(error, source, scope)),
            },
        };
        Ok(proto::GetClaimProofResponse {
            proof: encode_field(&proof.bundle),
            destination: Some(proof.bundle.destination.0),
            source_height: Some(proof.bundle.source.height.0),
            exits: proof.bundle.iterate_exits().map(|exit| (&exit).into()).collect(),
            exit_tree_proof: proof.exit_tree_proof.as_ref().map(encode_field).unwrap_or_default(),
        })
    }

    pub async fn claim(
        &self,
        client: ClientId,
        request: proto::ClaimRequest,
        scope: &Scope,
    ) -> CallResult<proto::ClaimResponse> {
        self.run_claim(self.admit_claim(client, request, scope)?).await
    }

    pub fn admit_claim(
        &self,
        client: ClientId,
        request: proto::ClaimRequest,
        scope: &Scope,
    ) -> Result<AdmittedClaim, ApiError> {
        let bundle = parse_bundle(&request)?;
        check_submission(scope, &[bundle.source.chain, bundle.destination])?;
        let extra_bytes = request.proof.len().saturating_sub(SMALL_PROOF_BYTES);
        let item_count = bundle.exits.len().max(extra_bytes / PROOF_BYTES_PER_ITEM);
        let permit =
            Arc::new(self.admission.try_acquire(client, bundle.destination, item_count)?);
        Ok(AdmittedClaim {
            bundle,
            permit,
            detail: Detail::from_encoded_only(request.encoded_only),
        })
    }

    pub async fn run_claim(
        &self,
        AdmittedClaim { bundle, permit, detail }: AdmittedClaim,
    ) -> CallResult<proto::ClaimResponse> {
        let (chain, exit_count) = (bundle.destination, bundle.exits.len());
        let positions = Vec::from_iter(bundle.exits.iter().map(|exit| exit.position));
        if self.are_refunded(permit.client, (bundle.source.chain, chain), &positions).await {
            let message = format!("chain {chain} is retired, and the source has refunded the exit");
            let error = proto::Error::from(ApiError::new(ErrorCode::InvalidDestination, message));
            let result = proto::ClaimResult { error: error.into(), ..Default::default() };
            return Ok(proto::ClaimResponse {
                results: vec![result; exit_count],
                ..Default::default()
            });
        }
        // A task of its own, so that cancelling the call does not release the permit.
        let hold_task = (permit.item_count > exit_count)
            .then(|| tokio::spawn(hold_permits(permit.clone(), FAILED_PROOF_HOLD_DURATION)));
        let returnable =
            bundle.iterate_exits().enumerate().filter(|(_, it)| it.payment.terms.is_returnable());
        let returnable_exits = BTreeMap::from_iter(returnable);
        let results = self.forward_claim(&permit, bundle).await?;
        if let Some(task) = hold_task {
            task.abort();
        }
        if results.len() != exit_count {
            return Err(refuse_reply(chain));
        }
        let results = results.into_iter().enumerate().map(|(index, result)| match result {
            Ok(receipt) => proto::ClaimResult {
                receipt: proto::ClaimReceipt::new(&receipt, detail).into(),
                ..Default::default()
            },
            Err(ApiError { return_receipt: Some(receipt), .. })
                if returnable_exits.get(&index).is_some_and(|exit| receipt.is_for(exit)) =>
            {
                proto::ClaimResult {
                    error: proto::Error::from_return(&receipt).into(),
                    ..Default::default()
                }
            }
            Err(error) => proto::ClaimResult {
                error: self.describe_error(chain, error).into(),
                ..Default::default()
            },
        });
        Ok(proto::ClaimResponse { results: results.collect(), ..Default::default() })
    }

    /// Sends `bundle` to its destination once the client's window for that chain has a free slot.
    async fn forward_claim(
        &self,
        permit: &Arc<Permit>,
        bundle: ClaimBundle,
    ) -> CallResult<Vec<Result<ClaimReceipt, ApiError>>> {
        let reply = timeout(WINDOWED_CALL_TIMEOUT, async {
            let window = permit.wait_for_window(CallKind::Claim).await;
            // A task of its own, because the chain keeps working on a cancelled claim. The window
            // exists only while a permit does.
            let hold = self.streams.get_gateway().hold_window(permit.clone(), window);
            let hold_task = tokio::spawn(timeout(WINDOWED_CALL_TIMEOUT, hold));
            let reply = self.call_admitted(permit, None, SubmitClaim { bundle }).await;
            hold_task.abort();
            reply
        });
        reply.await.map_err(|_| {
            let chain = permit.chain;
            let message = format!("chain {chain} did not answer this client's claims in time");
            ApiError::new(ErrorCode::Unavailable, message)
        })?
    }

    /// Keeps an unanswered claim's `slot` until the window is full and the chain has read the claim.
    async fn hold_window(self: Arc<Self>, permit: Arc<Permit>, slot: OwnedSemaphorePermit) {
        let Permit { client, chain, .. } = *permit;
        sleep(WINDOW_HOLD_DURATION).await;
        while slot.semaphore().available_permits() > 0 {
            sleep(WINDOW_HOLD_DURATION).await;
        }
        if chain.0 < self.backend.get_registry().get_chain_count() {
            let create_probes = || Arc::new(SharedFetch::new(MIN_PROBE_INTERVAL));
            let probes =
                self.read_probes.0.lock().entry(chain).or_insert_with(create_probes).clone();
            // Boxed, because this rare path would otherwise enlarge every claim's task.
            let probe = async {
                drop(Box::pin(self.forward_call(client, chain, None, GetStartVersion)).await)
            };
            probes.run_fetch(probe).await;
        }
    }

    pub async fn claim_batch(
        &self,
        client: ClientId,
        request: proto::ClaimBatchRequest,
        scope: &Scope,
    ) -> CallResult<proto::ClaimBatchResponse> {
        check_length("claims", request.claims.len(), MAX_REQUEST_CLAIMS)?;
        let claims = request.claims.into_iter().map(|claim| async move {
            self.claim(client, claim, scope).await.unwrap_or_else(build_claim_failure)
        });
        Ok(proto::ClaimBatchResponse { claims: futures::future::join_all(claims).await })
    }

    pub async fn is_claimed(
        &self,
        client: ClientId,
        request: proto::IsClaimedRequest,
    ) -> CallResult<proto::IsClaimedResponse> {
        let destination = parse_chain("destination", request.destination)?;
        let source = parse_chain("source", request.source)?;
        let position = Position(require_field("position", request.position)?);
        self.check_chain(source).await?;
        let receipt = match self.are_refunded(client, (source, destination), &[position]).await {
            true => None,
            false => self.call_chain(client, destination, 1, GetClaim { source, position }).await?,
        };
        let receipt = receipt.map(|receipt| proto::ClaimReceipt::new(&receipt, Detail::Readable));
        Ok(proto::IsClaimedResponse { claimed: Some(receipt.is_some()), receipt: receipt.into() })
    }
}
