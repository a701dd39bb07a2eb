//! Checks signatures and claim proofs, which need no chain state, on several cores.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, CheckpointCache, ClaimBundle, ClaimMode, Registry, VerifiedClaims, verify_signatures,
};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::mpsc;

use super::Sequencer;
use super::job::{ClaimJob, ClaimOrigin, Job, OperationJob, VerifiedJob};

const MAX_CONCURRENT_CHUNKS: usize = 8;
const SIGNATURE_COST: Duration = Duration::from_micros(15);
const EXIT_PROOF_COST: Duration = Duration::from_nanos(500);

/// Passes the intake's jobs on to `output`, in order.
pub async fn run_verifier(sequencer: &Sequencer, output: mpsc::Sender<Vec<VerifiedJob>>) {
    let host = sequencer.chain.context.get_host();
    let mut verifying = FuturesOrdered::new();
    loop {
        tokio::select! {
            biased;
            Some(jobs) = verifying.next() => {
                if output.send(jobs).await.is_err() {
                    return;
                }
            }
            chunk = sequencer.intake.take_chunk(), if verifying.len() < MAX_CONCURRENT_CHUNKS => {
                let chain = Arc::clone(&sequencer.chain);
                let (registry, random_seed) = (chain.context.registry.get(), host.get_random_seed());
                let cost = chunk.iter().map(estimate_cost).sum();
                verifying.push_back(host.run_computation(cost, move || {
                    verify_chunk(chunk, chain.id, &registry, &chain.checkpoint_cache, random_seed)
                }));
            }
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
    chain: ChainId,
    registry: &Registry,
    cache: &CheckpointCache,
    random_seed: [u8; 32],
) -> Vec<VerifiedJob> {
    let network = registry.get_network();
    let operation_jobs = jobs.iter_mut().filter_map(|job| match job {
        Job::Operations(OperationJob { operations, .. }) => Some(operations.as_mut_slice()),
        Job::Claims(_) => None,
    });
    let operations = Vec::from_iter(operation_jobs.flatten().filter(|operation| operation.is_ok()));
    let signed = operations.iter().filter_map(|operation| operation.as_ref().ok());
    let checks = Vec::from_iter(signed.map(|signed| signed.build_check(network)));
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
            match verify_claims(bundle, &origin, chain, registry, cache) {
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
    bundle: ClaimBundle,
    origin: &ClaimOrigin,
    chain: ChainId,
    registry: &Registry,
    cache: &CheckpointCache,
) -> Result<VerifiedClaims, ApiError> {
    if bundle.destination != chain {
        let message =
            format!("the exits are for chain {}, not for chain {chain}", bundle.destination);
        return Err(ApiError::new(ErrorCode::WrongChain, message));
    }
    if matches!(origin, ClaimOrigin::Relayer { .. })
        && (bundle.inclusion.is_over_quota
            || bundle.exits.iter().any(|exit| exit.payment.claim_mode == ClaimMode::Manual))
    {
        let message = "a relayer may deliver neither manual nor over-quota exits";
        return Err(ApiError::new(ErrorCode::InvalidArgument, message));
    }
    Ok(bundle.verify(registry, cache)?)
}
