//! Registry updates, and their effect on headers and certificates.

use std::collections::BTreeMap;

use buttonwood_merkle::log::MerkleLog;
use buttonwood_messages::aggregator::AggregatorError::*;
use buttonwood_protocol::*;

use super::fixture::*;
use crate::round::{Decision, decide_update};
use crate::state::{Proposal, StateView};

fn build_rotation(seed: u8) -> RegistryChange {
    RegistryChange::RotateAggregatorKey { key: build_key(seed).get_public_key() }
}

fn build_activation(is_active: bool) -> RegistryChange {
    RegistryChange::SetChainActive { chain: ChainId(0), is_active }
}

#[test]
fn update_is_applied_once_and_an_invalid_one_is_refused() {
    let mut leader = Leader::new();
    let update = sign_update(1, build_activation(false));
    assert_eq!(decide_update(&leader.state, &leader.signer, &update), None);
    leader.commit_change(build_activation(false));
    assert_eq!(decide_update(&leader.state, &leader.signer, &update), Some(Ok(RegistryVersion(1))));
    for (update, expected_cause) in [
        (sign_update(0, build_activation(false)), "the next version is 2"),
        (sign_update(1, build_activation(true)), "the next version is 2"),
        (sign_update(3, build_activation(true)), "the next version is 2"),
        (RegistryUpdate { version: RegistryVersion(2), ..update }, "not signed"),
        (sign_update(2, build_rotation(UNLISTED_SEED)), "lacks the secret key"),
    ] {
        let result = decide_update(&leader.state, &leader.signer, &update);
        let Some(Err(InvalidRequest(cause))) = result else { panic!("{result:?}") };
        assert!(cause.contains(expected_cause), "cause={cause}");
    }
}

#[test]
fn paused_chain_gets_its_old_certificates_but_no_new_one() {
    let mut leader = Leader::new();
    let headers = build_headers(0, 2);
    let original = leader.submit_header(attest_header(&headers[0]));
    leader.commit_change(build_activation(false));
    assert_eq!(leader.submit_header(attest_header(&headers[0])), original);
    assert_eq!(leader.submit_header(attest_header(&headers[1])), Err(InactiveChain(ChainId(0))));
    leader.commit_change(build_activation(true));
    assert!(leader.submit_header(attest_header(&headers[1])).is_ok());
}

#[test]
fn status_has_the_refusal_of_an_old_header_only_once_the_chain_is_late() {
    let mut leader = Leader::new();
    let refusals = BTreeMap::from([(ChainId(0), AlreadyStored { stored_height: Height(0) })]);
    for (elapsed_ms, is_reported) in [(12_000, false), (1, true)] {
        leader.time_ms += elapsed_ms;
        leader.commit_proposal(Proposal::default());
        let status = leader.build_view().build_network_status(&refusals);
        assert_eq!(status.chains[0].refusal.is_some(), is_reported);
    }
}

#[test]
fn status_of_a_resumed_chain_omits_the_refusal_for_its_pause() {
    let mut leader = Leader::new();
    let refusals = BTreeMap::from([(ChainId(0), InactiveChain(ChainId(0)))]);
    for is_active in [false, true] {
        leader.commit_change(build_activation(is_active));
        let status = leader.build_view().build_network_status(&refusals);
        assert_eq!(status.chains[0].refusal.is_none(), is_active);
    }
}

#[test]
fn signatures_are_judged_under_the_current_registry() {
    let mut leader = Leader::new();
    let header = build_headers(0, 1).remove(0);
    let verified = leader.verify_calls(vec![vec![attest_header(&header)]]);
    leader.commit_change(RegistryChange::RemoveChecker { checker: CheckerId(0) });
    assert!(matches!(leader.run_round(&verified)[..], [Decision::VerifyAgain]));
    let refusal = leader.submit_header(attest_header(&header));
    assert_eq!(refusal, Err(InsufficientAttestations(RegistryVersion(1))));

    let new_key = build_key(UNLISTED_SEED);
    let key = new_key.get_public_key();
    leader.commit_change(RegistryChange::RotateChainKey { chain: ChainId(0), key });
    let mut attested = attest_with(&header, &[1, 2], 0);
    assert_eq!(leader.submit_header(attested.clone()), Err(InvalidSignature(RegistryVersion(2))));
    attested.signed = SignedHeader::sign(header, get_network(), &new_key);
    assert!(leader.submit_header(attested).is_ok());
}

#[test]
fn admitted_chain_and_changed_quota_survive_a_reload() {
    let mut leader = Leader::new();
    leader.time_ms += 500;
    let (key, ledger_hash) = (build_chain_key(3).get_public_key(), Hash::default());
    leader.commit_change(RegistryChange::AdmitChain {
        key,
        quota: QUOTA,
        ledger_hash,
        has_replicas: true,
    });
    let quota = Quota { exits_per_second: 7, burst_seconds: 1 };
    let before = leader.commit_change(RegistryChange::SetChainQuota { chain: ChainId(1), quota });
    let status = leader.build_view().build_network_status(&BTreeMap::new());
    assert_eq!(status.chains[1].available_exits, 7);
    assert_eq!(status.chains[3].certified_at_ms, GENESIS_TIME_MS + 500);

    leader.reload_state();
    let reloaded = leader.build_view().build_network_status(&BTreeMap::new());
    assert_eq!(encode(&reloaded), encode(&status));
    let after = leader.commit_proposal(Proposal::default());
    assert_eq!((after.chain_count, after.network_root), (4, before.network_root));
    assert!(leader.submit_header(attest_header(&build_headers(3, 1)[0])).is_ok());
}

#[test]
fn certificates_stay_valid_across_key_rotations_and_reloads() {
    let mut leader = Leader::new();
    let headers = build_headers(0, 18);
    let mut attestation_version = 0;
    for (index, header) in headers.iter().enumerate() {
        let rotations = [(6, NEXT_AGGREGATOR_SEED), (15, AGGREGATOR_SEED)];
        if let Some((_, seed)) = rotations.into_iter().find(|(at_index, _)| *at_index == index) {
            attestation_version = leader.commit_change(build_rotation(seed)).registry_version.0;
            let outdated = attest_with(header, &[0, 1], attestation_version - 1);
            assert!(matches!(leader.submit_header(outdated), Err(InsufficientAttestations(_))));
        }
        leader.submit_header(attest_with(header, &[0, 1], attestation_version)).unwrap();
        if index % 5 == 4 {
            leader.reload_state();
        }
    }
    let view = leader.build_view();
    let inclusions = leader.read_inclusions(ChainId(0));
    assert_eq!(inclusions.len(), headers.len());
    for (index, (header, inclusion)) in headers.iter().zip(&inclusions).enumerate() {
        assert_eq!(inclusion.retirement_proof.is_empty(), index >= 15);
        leader.verify_inclusion(header, inclusion);
    }
    for sequence in [0, view.checkpoint.checkpoint.sequence, u64::MAX] {
        assert!(matches!(view.reader.read_retirement_proof(sequence), Err(InvalidRequest(_))));
    }
}

#[test]
fn rotation_that_pins_an_outdated_root_is_ignored() {
    let mut leader = Leader::new();
    let update = sign_update(1, build_rotation(NEXT_AGGREGATOR_SEED));
    let registry_entry = Some(leader.signer.build_registry_entry(&leader.state, &update).unwrap());
    leader.commit_proposal(Proposal::default());
    let checkpoint = leader.commit_proposal(Proposal { registry_entry, ..Proposal::default() });
    assert_eq!(checkpoint.registry_version, RegistryVersion(0));
}

#[test]
fn a_retirement_range_yields_the_path_of_each_of_its_checkpoints() {
    let mut leader = Leader::new();
    for (checkpoint_count, seed) in [(2, NEXT_AGGREGATOR_SEED), (800, AGGREGATOR_SEED)] {
        for _ in 0..checkpoint_count {
            leader.commit_proposal(Proposal::default());
        }
        leader.commit_change(build_rotation(seed));
    }
    let StateView { checkpoint, reader, .. } = leader.build_view();
    for sequence in 1..checkpoint.checkpoint.sequence {
        let range = reader.read_retirement_range(sequence).unwrap();
        let index = sequence - range.first_sequence;
        let inner_hashes = MerkleLog::new(range.leaves).prove(&[index]).unwrap();
        let path = [range.left_hashes, inner_hashes, range.right_hashes].concat();
        assert_eq!(Ok(path), reader.read_retirement_proof(sequence), "checkpoint {sequence}");
    }
}

#[test]
fn an_old_certificate_is_read_outside_the_round() {
    let mut leader = Leader::new();
    let attested = attest_header(&build_headers(0, 1)[0]);
    let original = leader.submit_header(attested.clone()).unwrap();
    for _ in 0..300 {
        leader.commit_proposal(Proposal::default());
    }
    let decision = leader.run_round(&leader.verify_calls(vec![vec![attested]])).remove(0);
    let Decision::ReadInclusions(headers, _) = decision else { panic!("{decision:?}") };
    assert_eq!(leader.build_view().reader.read_inclusions(&headers), Ok(vec![original]));
}

#[test]
fn checkpoints_of_both_releases_are_read_back_and_proven_and_blocks_are_smaller() {
    let mut leader = Leader::new();
    let mut checkpoints = vec![leader.build_view().checkpoint];
    let mut archive_lengths = Vec::new();
    for (count, is_serial) in [(100, true), (28, false), (128, false), (30, false)] {
        for _ in 0..count {
            leader.time_ms += 30;
            leader.commit_proposal(Proposal { is_serial, ..Proposal::default() });
            checkpoints.push(leader.build_view().checkpoint);
        }
        leader.reload_state();
        archive_lengths.push(leader.store.get_flushed_snapshot().get_archive_prefix().get_length());
    }
    assert_eq!(archive_lengths[0], 100 * (8 + encode(&checkpoints[0]).len() as u64));
    assert!(archive_lengths[2] - archive_lengths[1] < 128 * 135, "{archive_lengths:?}");

    let pinned_root = leader.state.compute_key_log_root().1;
    leader.commit_change(build_rotation(NEXT_AGGREGATOR_SEED));
    let reader = leader.build_view().reader;
    let hashes = checkpoints.iter().map(|signed| signed.checkpoint.compute_hash());
    let log = MerkleLog::new(
        hashes.map(|hash| buttonwood_protocol::hash_retired_checkpoint_leaf(&hash)).collect(),
    );
    assert_eq!(log.get_root(), pinned_root);
    for (index, signed) in (0..).zip(&checkpoints) {
        assert_eq!(reader.lacks_checkpoint(signed), Ok(false));
        let mut altered = *signed;
        altered.checkpoint.time_ms += 1;
        assert_eq!(reader.find_missing_checkpoint(&[*signed, altered]), Ok(Some(altered)));
        assert_eq!(reader.read_retirement_proof(index + 1), Ok(log.prove(&[index]).unwrap()));
    }
}

#[test]
fn a_block_is_written_after_an_offload_has_retained_a_checkpoint_of_the_first_release() {
    let mut leader = Leader::new();
    let headers = vec![attest_header(&build_headers(0, 1)[0]).signed];
    leader.commit_proposal(Proposal { headers, is_serial: true, ..Proposal::default() });
    let expected = leader.read_inclusions(ChainId(0));
    assert_eq!(expected.len(), 1);
    // The chain has not stored its certificate, whose checkpoint is archived alone.
    for _ in 0..10 {
        leader.commit_proposal(Proposal { is_serial: true, ..Proposal::default() });
    }
    let archive_end = leader.store.get_local_offsets().end;
    leader.state.retain_unstored_checkpoints(&mut leader.store, archive_end);
    let checkpoints = Vec::from_iter((0..70).map(|_| {
        leader.commit_proposal(Proposal::default());
        leader.build_view().checkpoint
    }));

    let last_record = leader.store.append_record(&[0]);
    let reader = leader.build_view().reader;
    assert!(checkpoints.iter().all(|signed| reader.lacks_checkpoint(signed) == Ok(false)));
    // The retained checkpoint needs no archive record.
    leader.store.discard_archive_before(last_record);
    leader.reload_state();
    assert_eq!(leader.read_inclusions(ChainId(0)), expected);
}

#[test]
fn retirement_proofs_need_no_archive_record() {
    let mut leader = Leader::new();
    for _ in 0..300 {
        leader.commit_proposal(Proposal::default());
    }
    leader.commit_change(build_rotation(NEXT_AGGREGATOR_SEED));
    let read_proofs = |leader: &mut Leader| {
        let reader = leader.build_view().reader;
        Vec::from_iter((1..=300).map(|sequence| {
            let leaves = reader.read_retirement_range(sequence).unwrap().leaves;
            (reader.read_retirement_proof(sequence).unwrap(), leaves)
        }))
    };
    let expected = read_proofs(&mut leader);
    let last_record = leader.store.append_record(&[0]);
    leader.store.discard_archive_before(last_record);
    leader.reload_state();
    assert_eq!(read_proofs(&mut leader), expected);
}
