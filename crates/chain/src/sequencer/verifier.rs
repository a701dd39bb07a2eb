//! Does what needs no lock on the chain's state, on several cores: checks signatures and claim
//! proofs, and looks up transfer ids in the last flush.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ClaimBundle, ClaimMode, Registry, VerifiedClaims, verify_signatures};
use futures::StreamExt;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use tokio::sync::mpsc;

use super::job::{ClaimJob, ClaimOrigin, Job, OperationJob, VerifiedJob};
use super::prefetch::look_up_transfer_ids;
use super::retirement::{has_unexpected_retirement_proof, lacks_retirement_proof};
use super::{Chain, Sequencer};

const MAX_CONCURRENT_CHUNKS: usize = 8;
const SIGNATURE_COST: Duration = Duration::from_micros(15);
const EXIT_PROOF_COST: Duration = Duration::from_nanos(500);

/// Passes the intake's jobs on to `output`, in order, except that a delivery that waits for the
/// aggregator delays no other job.
pub async fn run_verifier(sequencer: &Sequencer, output: mpsc::Sender<Vec<VerifiedJob>>) {
    let host = sequencer.chain.context.get_host();
    let mut verifying = FuturesOrdered::new();
    // The sources' credit windows bound these deliveries.
    let mut completing = FuturesUnordered::new();
    let start_verification = |chunk: Vec<Job>, registry: Arc<Registry>| {
        let (chain, random_seed) = (Arc::clone(&sequencer.chain), host.get_random_seed());
        let cost = chunk.iter().map(estimate_cost).sum();
        let flushed = sequencer.flushed.lock().clone();
        host.run_computation(cost, move || {
            let mut jobs = verify_chunk(chunk, &chain, &registry, random_seed);
            for job in &mut jobs {
                if let (Job::Operations(job), Some(flushed)) = (job, &flushed) {
                    look_up_transfer_ids(job, flushed);
                }
            }
            jobs
        })
    };
    loop {
        tokio::select! {
            biased;
            Some(jobs) = verifying.next() => {
                if output.send(jobs).await.is_err() {
                    return;
                }
            }
            Some(job) = completing.next(), if verifying.len() < MAX_CONCURRENT_CHUNKS => {
                if let Some(job) = job {
                    let registry = sequencer.chain.context.registry.get();
                    verifying.push_back(start_verification(vec![job], registry));
                }
            }
            mut chunk = sequencer.intake.take_chunk(), if verifying.len() < MAX_CONCURRENT_CHUNKS => {
                let registry = sequencer.chain.context.registry.get();
                let incomplete = chunk.extract_if(.., |job| is_incomplete_delivery(job, &registry));
                completing.extend(incomplete.map(|job| complete_delivery(&sequencer.chain, job)));
                verifying.push_back(start_verification(chunk, registry));
            }
        }
    }
}

/// A client's bundle is completed before it is queued, so only deliveries count.
fn is_incomplete_delivery(job: &Job, registry: &Registry) -> bool {
    let Job::Claims(ClaimJob { bundle, origin: ClaimOrigin::Relayer { .. } }) = job else {
        return false;
    };
    lacks_retirement_proof(&bundle.inclusion, registry)
        || has_unexpected_retirement_proof(&bundle.inclusion, registry)
}

/// Returns `None` after it has answered `job` with a retriable error.
async fn complete_delivery(chain: &Chain, job: Job) -> Option<Job> {
    let Job::Claims(mut job) = job else { return Some(job) };
    // Each source fetches as a client of its own.
    let client = ClientId(job.bundle.source.chain.0.into());
    match chain.complete_inclusion(client, &mut job.bundle.inclusion).await {
        Ok(()) => Some(Job::Claims(job)),
        Err(error) => {
            job.origin.send_answer(Err(error));
            None
        }
    }
}

fn estimate_cost(job: &Job) -> Duration {
    match job {
        Job::Operations(job) => SIGNATURE_COST * job.operations.len() as u32,
        // Most checkpoint signatures are cached.
        Job::Claims(job) => SIGNATURE_COST / 4 + EXIT_PROOF_COST * job.bundle.exits.len() as u32,
    }
}

/// Marks each operation with an invalid signature, and answers each invalid claim.
fn verify_chunk(
    mut jobs: Vec<Job>,
    chain: &Chain,
    registry: &Registry,
    random_seed: [u8; 32],
) -> Vec<VerifiedJob> {
    let network = registry.get_network();
    let operation_jobs = jobs.iter_mut().filter_map(|job| match job {
        Job::Operations(OperationJob { operations, .. }) => Some(operations.as_mut_slice()),
        Job::Claims(_) => None,
    });
    let operations = Vec::from_iter(operation_jobs.flatten().filter(|operation| operation.is_ok()));
    let queued = operations.iter().filter_map(|operation| operation.as_ref().ok());
    let checks = Vec::from_iter(queued.map(|queued| queued.signed.build_check(network)));
    for (operation, is_valid) in operations.into_iter().zip(verify_signatures(&checks, random_seed))
    {
        if !is_valid {
            let message = format!(
                "the signature is not the signer's over this operation on network {network}"
            );
            *operation = Err(ApiError::new(ErrorCode::InvalidSignature, message));
        }
    }
    let verify_job = |job| match job {
        Job::Operations(job) => Some(Job::Operations(job)),
        Job::Claims(ClaimJob { bundle, origin }) => {
            match verify_claims(bundle, &origin, chain, registry) {
                Ok(bundle) => Some(Job::Claims(ClaimJob { bundle, origin })),
                Err(error) => {
                    origin.send_answer(Err(error));
                    None
                }
            }
        }
    };
    jobs.into_iter().filter_map(verify_job).collect()
}

fn verify_claims(
    mut bundle: ClaimBundle,
    origin: &ClaimOrigin,
    chain: &Chain,
    registry: &Registry,
) -> Result<VerifiedClaims, ApiError> {
    if bundle.destination != chain.id {
        let message =
            format!("the exits are for chain {}, not for chain {}", bundle.destination, chain.id);
        return Err(ApiError::new(ErrorCode::WrongChain, message));
    }
    if matches!(origin, ClaimOrigin::Relayer { .. })
        && (bundle.inclusion.is_over_quota
            || bundle.exits.iter().any(|exit| exit.payment.claim_mode == ClaimMode::Manual))
    {
        let message = "a relayer may deliver neither manual nor over-quota exits";
        return Err(ApiError::new(ErrorCode::InvalidArgument, message));
    }
    let sequence = bundle.inclusion.get_checkpoint().sequence;
    // Either the key was retired while the job was queued, or the checkpoint's path is empty.
    if lacks_retirement_proof(&bundle.inclusion, registry) {
        let proof = chain.retirement_cache.get_proof(sequence);
        bundle.inclusion.retirement_proof = proof.ok_or_else(|| {
            let message =
                format!("the retirement proof of checkpoint {sequence} is not fetched yet");
            ApiError::new(ErrorCode::Unavailable, message)
        })?;
    }
    let verified = bundle.verify(registry, &chain.checkpoint_cache)?;
    if !verified.inclusion.retirement_proof.is_empty() {
        // The epoch's witness needs the same path.
        chain.retirement_cache.insert_proof(sequence, &verified.inclusion.retirement_proof);
    }
    Ok(verified)
}
