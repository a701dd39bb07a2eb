//! What halts the aggregator, what works during a halt, and what its end voids.

use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_messages::recovery::Halt;
use buttonwood_protocol::*;

use super::fixture::*;
use crate::state::{Proposal, RecoveryCommand};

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
