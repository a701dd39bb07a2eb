//! The rules for headers, checkpoints, quotas and equivocation.

use std::collections::BTreeMap;

use buttonwood_merkle::log::compute_root;
use buttonwood_messages::aggregator::AggregatorError::{self, *};
use buttonwood_protocol::limits::MAX_UNSTORED_EPOCHS;
use buttonwood_protocol::*;

use super::fixture::*;
use crate::pipeline::Pipeline;
use crate::round::{Decision, plan_proposal};
use crate::state::Proposal;
use crate::submission::Submission;

const VERSION: RegistryVersion = RegistryVersion(0);

#[test]
fn one_checkpoint_certifies_overlapping_and_reordered_calls_once() {
    let mut leader = Leader::new();
    let parent = leader.state.get_latest_checkpoint().unwrap();
    assert_eq!((parent.sequence, parent.previous_hash), (1, get_network().0));
    let (first, second) = (build_headers(0, 3), build_headers(1, 1));
    let calls = [&first[2..], &first[..1], &second[..], &first[..2]];
    let attested = calls.map(|headers| headers.iter().map(attest_header).collect());
    let decisions = leader.run_round(&leader.verify_calls(attested.into()));
    for (headers, decision) in calls.into_iter().zip(decisions) {
        let Decision::Reply(Ok(reply)) = decision else { panic!("{decision:?}") };
        assert_eq!(reply.inclusions.len(), headers.len());
        for (header, inclusion) in headers.iter().zip(&reply.inclusions) {
            leader.verify_inclusion(header, inclusion);
        }
    }
    let checkpoint = leader.state.get_latest_checkpoint().unwrap();
    assert_eq!((checkpoint.header_count, checkpoint.previous_hash), (4, parent.compute_hash()));
    let latest_headers = [&first[2], &second[0], &build_first_header(2)];
    let leaves = latest_headers.map(|header| hash_network_leaf(&header.compute_hash()));
    assert_eq!(checkpoint.network_root, compute_root(&leaves));
}

#[test]
fn resubmission_returns_the_original_inclusion_without_attestations() {
    let mut leader = Leader::new();
    let headers = build_headers(0, 2);
    let original = leader.submit_header(attest_header(&headers[0])).unwrap();
    leader.reload_state();
    let resubmission = vec![attest_with(&headers[0], &[], 0), attest_header(&headers[1])];
    let inclusions = leader.submit_headers(resubmission).unwrap().inclusions;
    assert_eq!(inclusions[0], original);
    leader.verify_inclusion(&headers[1], &inclusions[1]);
    assert_eq!(leader.read_inclusions(ChainId(0)), inclusions);
}

#[test]
fn header_that_breaks_a_rule_is_refused() {
    let mut leader = Leader::new();
    let valid = build_headers(0, 1).remove(0);
    let mut refuse = |change: fn(&mut EpochHeader)| {
        let mut header = valid.clone();
        change(&mut header);
        leader.submit_header(attest_header(&header)).unwrap_err()
    };
    let not_next = NotNextHeader { certified_height: Height(0) };
    assert_eq!(refuse(|header| header.height = Height(2)), not_next);
    assert_eq!(refuse(|header| header.height = Height(u64::MAX)), not_next);
    assert_eq!(refuse(|header| header.previous_hash = [1; 32]), not_next);
    assert_eq!(
        refuse(|header| header.height = Height(0)),
        AlreadyStored { stored_height: Height(0) }
    );
    assert_eq!(refuse(|header| header.chain = ChainId(3)), UnknownChain(ChainId(3)));
    assert_eq!(
        refuse(|header| header.timestamp_ms = GENESIS_TIME_MS + 1),
        FutureTimestamp { timestamp_ms: GENESIS_TIME_MS + 1, checkpoint_time_ms: GENESIS_TIME_MS }
    );
    assert!(matches!(refuse(|header| header.registry_version.0 = 1), InvalidRequest(_)));
    assert!(matches!(refuse(|header| header.stored_height.0 = 1), InvalidRequest(_)));
    let valid = EpochHeader { timestamp_ms: GENESIS_TIME_MS, ..valid };
    assert!(leader.submit_header(attest_header(&valid)).is_ok());
}

#[test]
fn header_needs_the_threshold_of_distinct_listed_checkers() {
    let mut leader = Leader::new();
    let headers = build_headers(0, 2);
    let mut for_another_header = attest_header(&headers[0]);
    for_another_header.attestations[1] = attest_header(&headers[1]).attestations[1];
    let insufficient = [&[][..], &[0], &[0, 0], &[0, 3]];
    let insufficient = insufficient.map(|checkers| attest_with(&headers[0], checkers, 0));
    for attested in insufficient.into_iter().chain([for_another_header.clone()]) {
        assert_eq!(leader.submit_header(attested), Err(InsufficientAttestations(VERSION)));
    }
    for_another_header.attestations.extend(attest_with(&headers[0], &[2], 0).attestations);
    assert!(leader.submit_header(for_another_header).is_ok());
}

#[test]
fn invalid_signature_affects_only_its_own_header() {
    let mut leader = Leader::new();
    let mut calls =
        [0, 1].map(|chain| build_headers(chain, 3).iter().map(attest_header).collect::<Vec<_>>());
    calls[0][1].signed.signature = calls[1][1].signed.signature;
    let verified = leader.verify_calls(calls.clone().into());
    assert!(verified[0].has_invalid_signature && !verified[1].has_invalid_signature);
    let certified_counts = leader.run_round(&verified).into_iter().map(|decision| match decision {
        Decision::Reply(Ok(reply)) => reply.inclusions.len(),
        decision => panic!("{decision:?}"),
    });
    assert_eq!(certified_counts.collect::<Vec<_>>(), [1, 3]);
    assert_eq!(leader.submit_header(calls[0][1].clone()), Err(InvalidSignature(VERSION)));
}

#[test]
fn malformed_submission_is_refused_before_verification() {
    let attested: Vec<_> = build_headers(0, 65).iter().map(attest_header).collect();
    let refuse = |chain, headers| Submission::new(ChainId(chain), headers).unwrap_err();
    let mut padded = attested[0].clone();
    padded.attestations = vec![padded.attestations[0]; 256];
    let gap = vec![attested[0].clone(), attested[2].clone()];
    for headers in [Vec::new(), attested.clone(), gap, vec![padded]] {
        assert!(matches!(refuse(0, headers), InvalidRequest(_)));
    }
    assert!(matches!(refuse(1, attested[..1].to_vec()), PermissionDenied(_)));
}

#[test]
fn certificates_are_kept_exactly_above_the_stored_height() {
    let mut leader = Leader::new();
    let mut headers = build_headers(0, MAX_UNSTORED_EPOCHS as usize + 1);
    let mut next = headers.pop().unwrap();
    let reply = leader.submit_headers(headers.iter().map(attest_header).collect()).unwrap();
    assert!(matches!(leader.submit_header(attest_header(&next)), Err(InvalidRequest(_))));
    next.stored_height = Height(10);
    leader.submit_header(attest_header(&next)).unwrap();
    let already_stored = Err(AlreadyStored { stored_height: Height(10) });
    assert_eq!(leader.submit_header(attest_header(&headers[9])), already_stored);
    assert_eq!(leader.submit_header(attest_header(&headers[10])).unwrap(), reply.inclusions[10]);
    assert_eq!(leader.read_inclusions(ChainId(0)).len(), 55);
    let lowered = EpochHeader { stored_height: Height(9), ..build_successor(&next) };
    assert!(matches!(leader.submit_header(attest_header(&lowered)), Err(InvalidRequest(_))));
}

#[test]
fn epoch_above_the_quota_level_is_marked_and_empties_the_bucket() {
    let mut leader = Leader::new();
    let mut header = build_first_header(0);
    for (elapsed_ms, exit_count, expected) in [
        (0, 150, (false, 50)),
        (0, 51, (true, 0)),
        (0, 0, (false, 0)),
        (105, 10, (false, 0)),
        (5, 1, (false, 0)),
        (60_000, 200, (false, 0)),
        (60_000, 201, (true, 0)),
    ] {
        leader.time_ms += elapsed_ms;
        header = EpochHeader { exit_count, ..build_successor(&header) };
        let reply = leader.submit_headers(vec![attest_header(&header)]).unwrap();
        leader.verify_inclusion(&header, &reply.inclusions[0]);
        assert_eq!((reply.inclusions[0].is_over_quota, reply.quota.available_exits), expected);
    }
    let chains = leader.build_view().build_network_status(&BTreeMap::new()).chains;
    assert_eq!((chains[0].is_over_quota, chains[1].available_exits), (true, 200));
}

#[test]
fn first_signed_equivocation_is_kept_and_repeats_propose_nothing() {
    let mut leader = Leader::new();
    let headers: Vec<_> = build_headers(0, 3).iter().map(attest_header).collect();
    leader.submit_headers(headers.clone()).unwrap();
    let build_conflict = |exit_count| {
        attest_with(&EpochHeader { exit_count, ..headers[1].signed.header.clone() }, &[], 0)
    };
    let mut unsigned = build_conflict(1);
    unsigned.signed.signature = headers[1].signed.signature;
    assert_eq!(leader.submit_header(unsigned), Err(InvalidSignature(VERSION)));
    let refusal: Result<_, AggregatorError> = Err(Equivocation { height: Height(2) });
    assert_eq!(leader.submit_header(build_conflict(2)), refusal);
    assert_eq!(leader.submit_header(build_conflict(3)), refusal);
    let repeat = leader.verify_calls(vec![vec![build_conflict(3)]]);
    assert_eq!(
        plan_proposal(&leader.state, &Pipeline::new(&leader.state), repeat.iter().collect(), 0)
            .equivocations,
        []
    );
    leader.reload_state();
    let expected = Box::new([headers[1].signed.clone(), build_conflict(2).signed]);
    assert_eq!(leader.state.get_chain(ChainId(0)).unwrap().equivocation, Some(expected));
}

#[test]
fn equivocation_within_one_round_is_refused_after_its_evidence_commits() {
    let mut leader = Leader::new();
    let header = build_headers(0, 1).remove(0);
    let conflict = EpochHeader { exit_count: 1, ..header.clone() };
    let calls =
        leader.verify_calls([header, conflict].map(|header| vec![attest_header(&header)]).into());
    assert!(matches!(leader.run_round(&calls)[..], [Decision::Reply(Ok(_)), Decision::Defer]));
    assert!(matches!(
        leader.run_round(&calls[1..])[..],
        [Decision::Reply(Err(Equivocation { .. }))]
    ));
}

#[test]
fn proposal_with_a_stale_parent_changes_nothing() {
    let mut leader = Leader::new();
    let stale_signature = leader.build_view().checkpoint.signature;
    let latest = leader.commit_proposal(Proposal::default());
    for parent in [None, Some((1u64, stale_signature)), Some((3, stale_signature))] {
        let headers = vec![attest_header(&build_headers(0, 1)[0]).signed];
        // In the format of release 0.1.0.
        let command = encode(&(parent, 0u64, 0u32, headers, None::<u8>));
        let proposal = Proposal::from_bytes(&command, VERSION);
        assert!(!leader.state.apply_proposal(&mut leader.store, proposal));
    }
    assert_eq!(leader.state.get_latest_checkpoint(), Some(latest));
    assert_eq!(leader.state.get_chain(ChainId(0)).unwrap().header.height, Height(0));
}

#[test]
fn apply_skips_unlinked_headers_and_never_lowers_the_time() {
    let mut leader = Leader::new();
    let chain = build_headers(0, 3);
    let headers = [&chain[0], &chain[0], &chain[2], &build_headers(3, 1)[0]];
    let headers = headers.map(|header| attest_header(header).signed).into();
    leader.time_ms = 0;
    let checkpoint = leader.commit_proposal(Proposal { headers, ..Proposal::default() });
    assert_eq!((checkpoint.header_count, checkpoint.time_ms), (1, GENESIS_TIME_MS));
}

/// Lowers chain 0's burst from 200 to 10, and returns which of `epochs` are then over quota. Each is an
/// exit count and a registry version.
fn list_flags_after_lowering(epochs: &[(u32, u32)], is_released_entry: bool) -> Vec<bool> {
    let (mut leader, mut header) = (Leader::new(), build_first_header(0));
    let quota = Quota { exits_per_second: 10, burst_seconds: 1 };
    let update = sign_update(1, RegistryChange::SetChainQuota { chain: ChainId(0), quota });
    let registry_entry = leader.signer.build_registry_entry(&leader.state, &update).ok();
    let proposal = Proposal { registry_entry, time_ms: leader.time_ms, ..Proposal::default() };
    let mut proposal = Pipeline::new(&leader.state)
        .push_proposal(&leader.state, &leader.signer, proposal)
        .unwrap();
    proposal.carries_over_quota &= !is_released_entry;
    let decoded = Proposal::from_bytes(&proposal.to_bytes(), VERSION);
    assert!(leader.state.apply_proposal(&mut leader.store, decoded));
    Vec::from_iter(epochs.iter().map(|&(exit_count, version)| {
        leader.reload_state();
        let registry_version = RegistryVersion(version);
        header = EpochHeader { exit_count, registry_version, ..build_successor(&header) };
        leader.submit_headers(vec![attest_header(&header)]).unwrap().inclusions[0].is_over_quota
    }))
}

#[test]
fn a_lowered_quota_spares_the_old_level_once_and_only_until_the_chain_knows_it() {
    assert_eq!(
        list_flags_after_lowering(&[(120, 0), (80, 1), (1, 1)], false),
        [false, false, true]
    );
    assert_eq!(list_flags_after_lowering(&[(120, 0), (81, 0), (1, 0)], false), [false, true, true]);
    assert_eq!(list_flags_after_lowering(&[(0, 1), (11, 0)], false), [false, true]);
    assert_eq!(list_flags_after_lowering(&[(11, 0)], true), [true]);
}
