//! What halts the aggregator, what works during a halt, and what its end voids.

use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_messages::recovery::Halt;
use buttonwood_protocol::*;

use super::fixture::*;
use crate::round::Decision;
use crate::signer::Signer;
use crate::state::{Proposal, RecoveryCommand, matches_local_hash};

const EVIDENCE: Halt = Halt::UnknownCheckpoint { sequence: 9 };

impl Leader {
    fn commit_halt(&mut self, halt: Halt) -> bool {
        let key = build_key(AGGREGATOR_SEED).get_public_key();
        self.state.apply_recovery_command(&mut self.store, RecoveryCommand::Halt { key, halt })
    }

    fn commit_resumption(&mut self, loss_accepted_at_ms: Option<u64>) -> bool {
        let key = build_key(NEXT_AGGREGATOR_SEED).get_public_key();
        let version = self.state.get_registry().get_version().0 + 1;
        let update = sign_update(version, RegistryChange::RotateAggregatorKey { key });
        let rotation = self.signer.build_registry_entry(&self.state, &update).unwrap();
        let command = RecoveryCommand::Resume {
            signatures: self.signer.list_signatures(&self.state).unwrap(),
            rotation,
            loss_accepted_at_ms,
        };
        self.state.apply_recovery_command(&mut self.store, command)
    }

    fn check_first_epoch(&self, version: u32) -> Result<(), AggregatorError> {
        let first = build_first_header(0);
        let header =
            EpochHeader { registry_version: RegistryVersion(version), ..build_successor(&first) };
        self.state.check_successor(&first, &first.compute_hash(), &header)
    }
}

#[test]
fn only_a_checkpoint_of_the_current_key_that_the_log_lacks_is_evidence() {
    let mut leader = Leader::new();
    let [earlier, latest] = [(); 2].map(|()| leader.commit_proposal(Proposal::default()));
    let is_evidence = |leader: &Leader, checkpoint: Checkpoint, seed| {
        let view = leader.build_view();
        let signed = checkpoint.sign(get_network(), &build_key(seed));
        view.plan_evidence_check(signed)(&view.reader).unwrap()
    };
    let unknown = [
        Checkpoint { time_ms: 1, ..earlier },
        Checkpoint { time_ms: 1, ..latest },
        Checkpoint { sequence: u64::MAX, registry_version: RegistryVersion(7), ..latest },
    ];
    for checkpoint in [earlier, latest, Checkpoint { sequence: 0, ..latest }] {
        assert!(!is_evidence(&leader, checkpoint, AGGREGATOR_SEED));
    }
    for checkpoint in unknown {
        assert!(is_evidence(&leader, checkpoint, AGGREGATOR_SEED));
        assert!(!is_evidence(&leader, checkpoint, UNLISTED_SEED));
    }

    // A rotation ends the halt that a stolen key has caused, and voids no epoch.
    assert!(leader.commit_halt(EVIDENCE) && leader.commit_resumption(None));
    assert_eq!(leader.check_first_epoch(0), Ok(()));
    assert!(unknown.iter().all(|checkpoint| !is_evidence(&leader, *checkpoint, AGGREGATOR_SEED)));
    assert!(!leader.commit_halt(EVIDENCE));
}

#[test]
fn a_restored_aggregator_pins_exactly_the_cut_and_refuses_every_earlier_header() {
    let mut leader = Leader::new();
    assert!(!leader.commit_resumption(Some(0)));
    let cut = leader.commit_proposal(Proposal::default());
    assert!(leader.commit_halt(Halt::Restored));
    let proposal = Proposal { sequence: cut.sequence + 1, ..Proposal::default() };
    assert!(!leader.state.apply_proposal(&mut leader.store, proposal));
    assert!(!leader.commit_halt(EVIDENCE) && !leader.commit_resumption(None));

    let update = sign_update(1, RegistryChange::SetAttestationThreshold { threshold: 1 });
    let command = RecoveryCommand::ApplyEntry(RegistryEntry { update, retirement: None });
    assert!(leader.state.apply_recovery_command(&mut leader.store, command));
    assert!(leader.commit_resumption(Some(0)));
    let registry = leader.state.get_registry();
    assert!(registry.is_checkpoint_key_retired(cut.sequence));
    assert!(!registry.is_checkpoint_key_retired(cut.sequence + 1));
    assert_eq!(leader.check_first_epoch(1), Err(AggregatorError::LostHistory(RegistryVersion(2))));
    assert_eq!(leader.check_first_epoch(2), Ok(()));
}

#[test]
fn a_sequencer_that_has_missed_a_loss_gets_no_header_of_its_version_certified() {
    let mut leader = Leader::new();
    assert!(leader.commit_halt(Halt::Restored) && leader.commit_resumption(Some(0)));
    let registry_version = RegistryVersion(1);
    let header = EpochHeader { registry_version, ..build_successor(&build_first_header(0)) };
    for (checked_version, expected_error, expected_height) in
        [(0, Some(AggregatorError::LostHistory(registry_version)), 0), (1, None, 1)]
    {
        let mut calls = leader.verify_calls(vec![vec![attest_with(&header, &[0, 1], 1)]]);
        calls[0].submission.origin = crate::submission::Origin::Checker {
            checked_version: RegistryVersion(checked_version),
        };
        let Decision::Reply(result) = leader.run_round(&calls).remove(0) else {
            panic!("the round has given no reply")
        };
        assert_eq!(result.err(), expected_error);
        assert_eq!(leader.state.get_chain(ChainId(0)).unwrap().header.height.0, expected_height);
    }
}

#[test]
fn a_revert_pins_the_cut_instead_of_a_lost_rotation_and_survives_a_reload() {
    let (mut original, mut leader) = (Leader::new(), Leader::new());
    let cut = leader.build_view().checkpoint;
    let lost_key = build_key(UNLISTED_SEED);
    original.signer = Signer::new(vec![build_key(AGGREGATOR_SEED), lost_key.clone()]);
    original.commit_proposal(Proposal::default());
    let lost = original.build_view().checkpoint;
    original.commit_change(RegistryChange::RotateAggregatorKey { key: lost_key.get_public_key() });
    let lost_proof = original.build_view().reader.read_retirement_proof(2).unwrap();

    let (registry, key_version) = (original.state.get_registry(), RegistryVersion(0));
    let key = build_key(NEXT_AGGREGATOR_SEED).get_public_key();
    let update = sign_update(2, RegistryChange::RevertCheckpoints { key, key_version });
    let command = RecoveryCommand::ResumeWithRevert {
        signatures: leader.signer.list_signatures(&leader.state).unwrap(),
        lost_entries: registry.get_entries_after(key_version).to_vec(),
        revert: leader.signer.build_next_entry(&leader.state, registry, &update).unwrap(),
        loss_accepted_at_ms: 0,
    };
    assert!(!leader.state.apply_recovery_command(&mut leader.store, command.clone()));
    assert!(leader.commit_halt(Halt::Restored));
    assert!(leader.state.apply_recovery_command(&mut leader.store, command));
    leader.reload_state();
    let (view, cache) = (leader.build_view(), &CheckpointCache::default());
    let reverted = leader.state.get_registry();
    assert_eq!(cut.verify(&view.reader.read_retirement_proof(1).unwrap(), reverted, cache), Ok(()));
    assert_eq!(view.checkpoint.verify(&[], reverted, cache), Ok(()));
    assert_eq!(lost.verify(&lost_proof, registry, cache), Ok(()));
    assert!(lost.verify(&lost_proof, reverted, cache).is_err());
    assert!(original.build_view().checkpoint.verify(&[], reverted, cache).is_err());
}

#[test]
fn the_backfill_waits_for_the_block_in_which_the_upgrade_fell() {
    let (mut leader, mut checkpoints) = (Leader::new(), Vec::new());
    for (checkpoint_count, is_complete) in [(80, false), (140, true)] {
        while checkpoints.len() < checkpoint_count {
            let is_serial = checkpoints.len() < 70;
            checkpoints.push(leader.commit_proposal(Proposal { is_serial, ..Proposal::default() }));
        }
        let batch = leader.build_view().reader.plan_hash_batch().unwrap().unwrap();
        leader.state.apply_recovery_command(&mut leader.store, RecoveryCommand::StoreHashes(batch));
        leader.reload_state();
        let next_batch = leader.build_view().reader.plan_hash_batch();
        assert_eq!(matches!(next_batch, Ok(None)), is_complete, "{next_batch:?}");
    }
    let view = leader.store.get_view();
    assert!(checkpoints[..127].iter().all(|it| matches_local_hash(&view, it).unwrap()));
}

#[test]
fn the_backfill_stores_the_hashes_of_an_earlier_release() {
    let mut leader = Leader::new();
    let build_proposal = |index| Proposal { is_serial: index < 2_100, ..Proposal::default() };
    let checkpoints =
        Vec::from_iter((0..2_200).map(|index| leader.commit_proposal(build_proposal(index))));
    let count_matches = |leader: &Leader| {
        let view = leader.store.get_view();
        checkpoints[..2_099].iter().filter(|it| matches_local_hash(&view, it).unwrap()).count()
    };
    for expected_count in [0, 2_047] {
        assert_eq!(count_matches(&leader), expected_count);
        let batch = leader.build_view().reader.plan_hash_batch().unwrap().unwrap();
        leader.state.apply_recovery_command(&mut leader.store, RecoveryCommand::StoreHashes(batch));
        leader.reload_state();
    }
    assert_eq!(count_matches(&leader), 2_099);
    assert!(leader.build_view().reader.plan_hash_batch().unwrap().is_none());
}

#[test]
fn chains_record_only_a_loss_that_a_release_after_0_2_0_has_accepted() {
    let mut legacy = Leader::new();
    legacy.commit_proposal(Proposal::default());
    assert!(legacy.commit_halt(Halt::Restored) && legacy.commit_resumption(Some(7)));
    let list = legacy.state.list_losses();
    assert_eq!((list.losses.len(), list.first_recorded_version), (1, None));

    let mut leader = Leader::new();
    leader.commit_proposal(Proposal::default());
    assert!(leader.commit_halt(Halt::Restored));
    let key = build_key(NEXT_AGGREGATOR_SEED).get_public_key();
    let update = sign_update(1, RegistryChange::RotateAggregatorKey { key });
    let command = RecoveryCommand::ResumeWithRevert {
        signatures: leader.signer.list_signatures(&leader.state).unwrap(),
        lost_entries: Vec::new(),
        revert: leader.signer.build_registry_entry(&leader.state, &update).unwrap(),
        loss_accepted_at_ms: 7,
    };
    assert!(leader.state.apply_recovery_command(&mut leader.store, command));
    let list = leader.state.list_losses();
    assert_eq!((list.losses.len(), list.first_recorded_version), (1, Some(RegistryVersion(1))));
}
