//! Several proposals in flight.

use buttonwood_protocol::*;

use super::fixture::*;
use crate::pipeline::Pipeline;
use crate::round::{Decision, decide_submission, plan_proposal};
use crate::signer::Signer;
use crate::state::Proposal;
use crate::submission::VerifiedSubmission;

/// Plans one proposal for each of three consecutive headers, and applies none.
fn plan_three_rounds(leader: &Leader) -> Vec<(VerifiedSubmission, Proposal)> {
    let first = EpochHeader { timestamp_ms: leader.time_ms, ..build_headers(0, 1).remove(0) };
    let headers = std::iter::successors(Some(first), |header| Some(build_successor(header)));
    let calls = headers.take(3).map(|header| vec![attest_header(&header)]).collect();
    let mut pipeline = Pipeline::new(&leader.state);
    let plan_round = |verified| {
        let proposal = plan_proposal(&leader.state, &pipeline, vec![&verified], 0);
        (verified, pipeline.push_proposal(&leader.state, &leader.signer, proposal).unwrap())
    };
    leader.verify_calls(calls).into_iter().map(plan_round).collect()
}

fn read_checkpoint(leader: &Leader, verified: &VerifiedSubmission) -> SignedCheckpoint {
    let Decision::Reply(Ok(reply)) = decide_submission(&leader.build_view(), verified) else {
        panic!("the header is not certified");
    };
    leader.verify_inclusion(&verified.submission.headers[0].signed.header, &reply.inclusions[0]);
    reply.inclusions[0].checkpoint
}

#[test]
fn pipelined_certificates_survive_a_restart_and_the_destruction_of_their_key() {
    let mut leader = Leader::new();
    leader.time_ms += 1_000;
    leader.commit_proposal(Proposal::default());
    let rounds = plan_three_rounds(&leader);
    for (_, proposal) in &rounds {
        let decoded = Proposal::from_bytes(&proposal.to_bytes(), RegistryVersion(9));
        assert!(leader.state.apply_proposal(&mut leader.store, decoded));
    }
    let read_checkpoints = |leader: &Leader| {
        Vec::from_iter(rounds.iter().map(|(verified, _)| read_checkpoint(leader, verified)))
    };
    let expected = read_checkpoints(&leader);
    assert!(expected.iter().map(|signed| signed.checkpoint.sequence).eq(3..=5));
    leader.reload_state();
    assert_eq!(read_checkpoints(&leader), expected);

    let key = build_key(NEXT_AGGREGATOR_SEED);
    leader.commit_change(RegistryChange::RotateAggregatorKey { key: key.get_public_key() });
    leader.signer = Signer::new(vec![key]);
    assert_eq!(leader.state.get_unarchived_checkpoints().len(), 1);
    assert_eq!(read_checkpoints(&leader), expected);
}

#[test]
fn proposal_has_no_effect_after_a_lost_predecessor_or_a_registry_change() {
    let mut leader = Leader::new();
    let (_, second) = plan_three_rounds(&leader).remove(1);
    assert!(!leader.state.apply_proposal(&mut leader.store, second.clone()));
    leader.commit_change(RegistryChange::RemoveChecker { checker: CheckerId(0) });
    assert_eq!(second.sequence, leader.state.get_sequence() + 1);
    assert!(!leader.state.apply_proposal(&mut leader.store, second));
}

#[test]
fn key_is_not_retired_before_its_signatures_are_archived() {
    let mut leader = Leader::new();
    let key = build_key(NEXT_AGGREGATOR_SEED).get_public_key();
    let update = sign_update(1, RegistryChange::RotateAggregatorKey { key });
    let registry_entry = leader.signer.build_registry_entry(&leader.state, &update).ok();
    let proposal = Proposal { sequence: 2, registry_entry, ..Proposal::default() };
    assert!(leader.state.apply_proposal(&mut leader.store, proposal));
    assert_eq!(leader.state.get_registry().get_version(), RegistryVersion(0));
}
