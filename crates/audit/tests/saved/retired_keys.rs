//! Epochs under an aggregator key whose rotation only another export or chain has.

use buttonwood_audit::{Verdict, reconcile_chains};
use buttonwood_protocol::testing::TOKEN;
use tempfile::tempdir;

use crate::network::{Network, build_withdrawal, continue_audit};

/// Returns a network whose chain 1 has two epochs under a retired key, and their earlier export.
fn build_rotated_network() -> (Network, Vec<u8>) {
    let mut network = Network::new(2, 100);
    (0..2).for_each(|_| drop(network.append_epoch(1, &[], &[])));
    let earlier_export = network.export_chain(1);
    let pinned = network.inner.rotate_aggregator_key();
    for (index, epoch) in (0..).zip(&mut network.epochs[1]) {
        epoch.certificate.inclusion.retirement_proof = pinned.prove(&[index]).unwrap();
    }
    (network, earlier_export)
}

fn forge_epochs(epoch_count: usize) -> Network {
    let (mut forger, actions) = (Network::new(2, 100), [build_withdrawal(0, TOKEN, 1)]);
    (0..epoch_count).for_each(|_| drop(forger.append_epoch(1, &[], &actions)));
    forger
}

#[test]
fn a_rotation_in_one_chains_state_refuses_a_later_checkpoint_of_another_chain() {
    let ((network, _), directory) = (build_rotated_network(), tempdir().unwrap());
    continue_audit(directory.path(), &network.export_chain(0)).unwrap();
    let result = continue_audit(directory.path(), &forge_epochs(3).export_chain(1));
    let error = result.map(drop).unwrap_err().to_string();
    assert!(error.contains("epoch 3 of chain 1") && error.contains("retired"), "{error}");
    continue_audit(directory.path(), &network.export_chain(1)).unwrap();
}

#[test]
fn epochs_under_a_retired_key_balance_only_after_an_export_with_the_rotation() {
    let ((network, earlier_export), directory) = (build_rotated_network(), tempdir().unwrap());
    for (export, expected) in [
        (earlier_export, Verdict::Incomplete),
        (network.export_range(1, 2..2), Verdict::Incomplete),
        (network.export_range(1, 0..1), Verdict::Incomplete),
        (network.export_range(1, 1..2), Verdict::Balanced),
        (network.export_range(1, 2..2), Verdict::Balanced),
    ] {
        let mut audits = [export, network.export_chain(0)]
            .map(|export| continue_audit(directory.path(), &export).unwrap());
        assert_eq!(reconcile_chains(&mut audits).unwrap().verdict, expected);
    }
}

#[test]
fn audited_bytes_are_verified_again_under_a_later_rotation() {
    let ((mut network, _), directory) = (build_rotated_network(), tempdir().unwrap());
    let forger = forge_epochs(2);
    continue_audit(directory.path(), &forger.export_chain(1)).unwrap();
    network.epochs = forger.epochs;
    let error = continue_audit(directory.path(), &network.export_chain(1)).map(drop).unwrap_err();
    assert!(error.to_string().contains("retired key"), "{error}");
}
