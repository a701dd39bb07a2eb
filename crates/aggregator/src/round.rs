//! The leader's two decisions in a round: what to propose, and afterwards what to answer.
//!
//! A leader answers a request only from a state that follows its round's proposal. So no answer
//! needs to predict a proposal's outcome.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_messages::aggregator::{AggregatorError, Certifications, QuotaLevel};
use buttonwood_protocol::{ChainId, EpochHeader, Hash, RegistryUpdate, RegistryVersion};

use crate::pipeline::Pipeline;
use crate::signer::Signer;
use crate::state::{AggregatorState, CertifiedHeader, ChainEntry, Proposal, StateView};
use crate::submission::{Origin, Submission, Verdict, VerifiedSubmission};

/// This many of the latest checkpoints have just been written, so reading them waits for no disk.
const RECENT_CHECKPOINT_COUNT: u64 = 256;

#[derive(Debug)]
pub enum Decision<T> {
    Reply(Result<T, AggregatorError>),
    /// The headers were certified so long ago that their checkpoints may be only on disk.
    ReadInclusions(Vec<CertifiedHeader>, QuotaLevel),
    /// The next proposal has to carry the request.
    Defer,
    /// The registry has changed since the signatures were verified.
    VerifyAgain,
}

/// Collects the parts of `submissions` that the checkpoint after those in `pipeline` can accept at `time_ms`.
pub fn plan_proposal(
    state: &AggregatorState,
    pipeline: &Pipeline,
    mut submissions: Vec<&VerifiedSubmission>,
    time_ms: u64,
) -> Proposal {
    let version = state.get_registry().get_version();
    submissions.retain(|verified| {
        verified.registry_version == version && check_losses(state, &verified.submission).is_ok()
    });
    // Concurrent calls of one chain may arrive in any order.
    submissions.sort_by_key(|verified| verified.submission.get_first_height());
    let mut proposal = Proposal { time_ms, ..Proposal::default() };
    let mut planned = BTreeMap::<ChainId, (&EpochHeader, &Hash)>::new();
    let mut equivocating_chains = BTreeSet::new();
    for VerifiedSubmission { submission, verdicts, .. } in submissions {
        let Ok(entry) = state.get_chain(submission.chain) else { continue };
        let latest = planned.entry(submission.chain).or_insert(pipeline.get_latest_header(entry));
        for (attested, verdict) in submission.headers.iter().zip(verdicts) {
            let header = &attested.signed.header;
            let certified = entry.get_certified_header(header.height);
            if certified.is_some_and(|certified| certified.signed.header != *header) {
                if verdict.is_signed
                    && is_new_evidence(state, entry, header)
                    && equivocating_chains.insert(submission.chain)
                {
                    proposal.equivocations.push(attested.signed.clone());
                }
                break;
            }
            if header.height <= latest.0.height {
                continue;
            }
            if check_header(state, *latest, (header, verdict), time_ms).is_err() {
                break;
            }
            *latest = (header, &verdict.header_hash);
            if verdict.return_count > 0 {
                proposal.return_counts.insert(proposal.headers.len() as u32, verdict.return_count);
            }
            proposal.headers.push(attested.signed.clone());
        }
    }
    proposal
}

/// An honest chain replaces an epoch that it sealed before a rotation of the aggregator's key if that
/// epoch cites a forged checkpoint. The replaced `conflicting` header may still be in transit.
fn is_new_evidence(state: &AggregatorState, entry: &ChainEntry, conflicting: &EpochHeader) -> bool {
    let (_, key_version) = state.get_registry().get_aggregator_key();
    entry.equivocation.is_none() && conflicting.registry_version >= key_version
}

/// Refuses a sequencer that has missed a loss. Its successor discards the same headers.
fn check_losses(state: &AggregatorState, submission: &Submission) -> Result<(), AggregatorError> {
    let min_version = state.get_min_registry_version();
    match submission.origin {
        Origin::Sequencer { checked_version } | Origin::Checker { checked_version }
            if checked_version < min_version =>
        {
            Err(AggregatorError::LostHistory(min_version))
        }
        _ => Ok(()),
    }
}

fn check_header(
    state: &AggregatorState,
    (previous, previous_hash): (&EpochHeader, &Hash),
    (header, verdict): (&EpochHeader, &Verdict),
    time_ms: u64,
) -> Result<(), AggregatorError> {
    state.check_successor(previous, previous_hash, header)?;
    let version = state.get_registry().get_version();
    match verdict {
        Verdict { is_signed: false, .. } => Err(AggregatorError::InvalidSignature(version)),
        Verdict { is_attested: false, .. } => {
            Err(AggregatorError::InsufficientAttestations(version))
        }
        Verdict { has_unconfirmed_claims: true, .. } => Err(AggregatorError::UnconfirmedClaims),
        _ if header.exit_count > verdict.return_count => {
            let is_parent_applied = state.get_chain(header.chain)?.header.height == previous.height;
            let registry = state.get_registry();
            state.withdrawal_lags.check_header(registry, header, is_parent_applied, time_ms)
        }
        _ => Ok(()),
    }
}

/// `view` must have been current at some time after the submission arrived.
pub fn decide_submission(
    view: &StateView,
    verified: &VerifiedSubmission,
) -> Decision<Certifications> {
    let VerifiedSubmission { submission, verdicts, .. } = verified;
    let entry = check_losses(view.state, submission).and(view.state.get_chain(submission.chain));
    let entry = match entry {
        Ok(entry) => entry,
        Err(error) => return Decision::Reply(Err(error)),
    };
    let headers = submission.headers.iter().map(|attested| &attested.signed.header);
    let certified = Vec::from_iter(headers.map_while(|header| {
        entry.get_certified_header(header.height).filter(|found| found.signed.header == *header)
    }));
    if let Some(first) = certified.first() {
        let quota = view.get_quota_level(entry);
        // A recent checkpoint's retirement proof may need the object store, so a failed read is repeated.
        if first.sequence + RECENT_CHECKPOINT_COUNT >= view.checkpoint.checkpoint.sequence
            && let Ok(inclusions) = view.reader.read_inclusions(certified.iter().copied())
        {
            return Decision::Reply(Ok(Certifications { inclusions, quota }));
        }
        return Decision::ReadInclusions(certified.into_iter().cloned().collect(), quota);
    }
    let version = view.state.get_registry().get_version();
    if verified.registry_version != version {
        return Decision::VerifyAgain;
    }
    let (header, verdict) = (&submission.headers[0].signed.header, &verdicts[0]);
    let stored_height = entry.header.stored_height;
    let error = if header.height <= stored_height {
        AggregatorError::AlreadyStored { stored_height }
    } else if header.height > entry.header.height {
        let previous = (&entry.header, &entry.header_hash);
        match check_header(view.state, previous, (header, verdict), view.state.get_time_ms()) {
            Ok(()) => return Decision::Defer,
            Err(error) => error,
        }
    } else if !verdict.is_signed {
        AggregatorError::InvalidSignature(version)
    } else if is_new_evidence(view.state, entry, header) {
        // The evidence is committed before the chain learns of the refusal.
        return Decision::Defer;
    } else {
        AggregatorError::Equivocation { height: header.height }
    };
    Decision::Reply(Err(error))
}

/// `state` must have been current at some time after the update arrived. Returns `None` if the next
/// proposal has to carry the update.
pub fn decide_update(
    state: &AggregatorState,
    signer: &Signer,
    update: &RegistryUpdate,
) -> Option<Result<RegistryVersion, AggregatorError>> {
    let previous_version = RegistryVersion(update.version.0.saturating_sub(1));
    let applied = state.get_registry().get_entries_after(previous_version).first();
    if applied.is_some_and(|entry| entry.update == *update) {
        return Some(Ok(update.version));
    }
    let cause = signer.build_registry_entry(state, update).err()?;
    Some(Err(AggregatorError::InvalidRequest(cause)))
}
