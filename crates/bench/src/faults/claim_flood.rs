//! `flood_claims`: extra clients send invalid claims, or valid claims of spam exits, at a fixed rate.
//!
//! The history gets only their wrong answers. The credits of valid claims reach it through the
//! destination's credit stream.

use std::time::Duration;

use anyhow::ensure;
use buttonwood_client::{ApiError, ClaimResults, RetryPolicy};
use buttonwood_protocol::{ChainId, ClaimBundle, Position, encode};
use buttonwood_rogue::{Forgery, forge_claim};
use rand::seq::IndexedRandom;
use strum::VariantArray;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, timeout};

use super::injection::Injection;
use super::rogue::{compute_duration, get_target_chain, record_violation};
use crate::trace::ClaimType;

/// Each has its own connection, so a gateway takes it for a client of its own.
const CLIENT_COUNT: usize = 8;
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// A claim that is due while this many are unanswered is not sent.
const MAX_CLAIMS_IN_FLIGHT: usize = 20_000;
/// For the certificate that forged proofs start from.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

struct FinishedCall {
    answer: Result<ClaimResults, ApiError>,
    proof_bytes: usize,
    latency: Duration,
}

#[derive(Default)]
struct Answers {
    credited_count: u64,
    refused_count: u64,
    retriable_count: u64,
    first_wrong_answer: Option<String>,
    /// The sums over the credited claims.
    proof_bytes: u64,
    latency: Duration,
}

impl Answers {
    fn add_answer(&mut self, claim_type: ClaimType, call: FinishedCall) {
        let FinishedCall { answer, proof_bytes, latency } = call;
        let answer = answer.and_then(|mut results| results.remove(0));
        match &answer {
            Err(error) if error.is_retriable() => return self.retriable_count += 1,
            Err(_) => self.refused_count += 1,
            Ok(_) => {
                self.credited_count += 1;
                self.proof_bytes += proof_bytes as u64;
                self.latency += latency;
            }
        }
        if answer.is_ok() != (claim_type == ClaimType::ValidSpamExit) {
            let answer = answer.map(|receipt| receipt.exit);
            self.first_wrong_answer.get_or_insert_with(|| format!("{answer:?}"));
        }
    }
}

pub(super) async fn flood_claims(
    injection: &Injection<'_>,
    source: ChainId,
    claim_type: ClaimType,
    claims_per_second: u32,
) -> anyhow::Result<()> {
    let Injection { context, fault, .. } = *injection;
    let (target, client) = (get_target_chain(fault)?, context.load.get_client());
    let trace = client.get_table().get_trace();
    let (duration, token) =
        (compute_duration(trace, fault), trace.get_token_id(trace.filler_token));
    let certificate = client.get_unrecorded_client(source).get_certificate(source, None);
    let certificate = timeout(READ_TIMEOUT, certificate).await??;
    let forge_random_claim = || {
        let forgery = *Forgery::VARIANTS.choose(&mut rand::rng()).expect("there are variants");
        forge_claim(forgery, &certificate, target, Position(rand::random::<u64>() / 2), token)
    };

    let open_client = |index| client.open_connection(index).with_retry_policy(RetryPolicy::none());
    let clients = Vec::from_iter((1..=CLIENT_COUNT).map(open_client));
    let (mut calls, mut answers) = (JoinSet::new(), Answers::default());
    let (started_at, mut ticks) = (Instant::now(), interval(BATCH_INTERVAL));
    let (mut due_count, mut sent_count) = (0, 0);
    while started_at.elapsed() < duration {
        ticks.tick().await;
        while let Some(answer) = calls.try_join_next() {
            answers.add_answer(claim_type, answer?);
        }
        let count = (started_at.elapsed().as_secs_f64() * f64::from(claims_per_second)) as usize
            - due_count;
        due_count += count;
        let count = count.min(MAX_CLAIMS_IN_FLIGHT - calls.len());
        let bundles: Vec<ClaimBundle> = match (claim_type, context.rogue_chains.find_chain(source))
        {
            (ClaimType::InvalidProof, _) => (0..count).map(|_| forge_random_claim()).collect(),
            (ClaimType::ValidSpamExit, Some(rogue)) => {
                rogue.draw_proofs(target, count as u32).await?
            }
            // Its takeover may still be under way.
            (ClaimType::ValidSpamExit, None) => Vec::new(),
        };
        for bundle in bundles {
            let client = clients[sent_count % CLIENT_COUNT].clone();
            calls.spawn(async move {
                let (proof_bytes, sent_at) = (encode(&bundle).len(), Instant::now());
                let answer = client.claim(&bundle).await;
                FinishedCall { answer, proof_bytes, latency: sent_at.elapsed() }
            });
            sent_count += 1;
        }
    }
    let Answers { credited_count, refused_count, retriable_count, .. } = answers;
    if let Some(mean_proof_bytes) = answers.proof_bytes.checked_div(credited_count) {
        injection.add_count("mean_proof_bytes", mean_proof_bytes);
        injection.add_count("mean_latency_us", answers.latency.as_micros() as u64 / credited_count);
    }
    injection.add_note(format!(
        "sent {sent_count} of {due_count} due {claim_type} claims to chain {target}: \
         {credited_count} credited, {refused_count} refused, {retriable_count} retriable errors"
    ));
    if let Some(answer) = answers.first_wrong_answer {
        record_violation(
            context,
            format!("chain {target} answered a claim of type {claim_type} with {answer}"),
        );
    }
    ensure!(
        sent_count > 0 || due_count == 0,
        "source_chain {source} has no certified spam exit to chain {target}"
    );
    Ok(())
}
