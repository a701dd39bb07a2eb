//! An audit that continues from its saved state gives the verdict of one that never stopped.

use std::fs;
use std::path::{Path, PathBuf};

use buttonwood_protocol::testing::{TOKEN, derive_key};
use buttonwood_protocol::*;
use tempfile::tempdir;

use crate::network::{Network, build_withdrawal, continue_audit, get_wallet};

/// Chain 0 sends 10 in each of its 6 epochs, gets 3 in each, and ends with 58.
fn build_network() -> Network {
    let mut network = Network::new(2, 100);
    for _ in 0..6 {
        let claims = network.append_epoch(1, &[], &[build_withdrawal(0, TOKEN, 3)]);
        network.append_epoch(0, &claims, &[build_withdrawal(1, TOKEN, 10)]);
    }
    network
}

#[track_caller]
fn expect_error(directory: &Path, export: &[u8], cause: &str) {
    let error = continue_audit(directory, export).map(drop).unwrap_err().to_string();
    assert!(error.contains(cause), "{error:?} lacks {cause:?}");
}

fn get_saved_height(directory: &Path, network: &Network) -> u64 {
    continue_audit(directory, &network.export_range(0, 0..0)).unwrap().get_summary().header.height.0
}

#[test]
fn overlapping_ranges_yield_the_whole_audit_and_a_gap_is_refused() {
    let (network, directory, other) = (build_network(), tempdir().unwrap(), tempdir().unwrap());
    let directory = directory.path();
    expect_error(
        directory,
        &network.export_range(0, 1..3),
        "starts at epoch 2, but the audit needs epoch 1",
    );
    for heights in [0..2, 1..3, 0..1, 3..3] {
        continue_audit(directory, &network.export_range(0, heights)).unwrap();
    }
    expect_error(
        directory,
        &network.export_range(0, 4..6),
        "starts at epoch 5, but the audit needs epoch 4",
    );
    let continued = continue_audit(directory, &network.export_range(0, 3..6)).unwrap();
    let whole = continue_audit(other.path(), &network.export_chain(0)).unwrap();
    assert_eq!(continued.get_summary(), whole.get_summary());
    assert_eq!(continued.get_holdings().sums, [(TOKEN, Amount(58))].into());
    let credits = continued.get_summary().credits[&(ChainId(1), TOKEN)];
    assert_eq!((credits.count, credits.amount), (6, 18.into()));
    expect_error(directory, &network.export_chain(0), "locked by another process");
    drop(continued);
    expect_error(directory, &Network::new(2, 101).export_chain(0), "has network");
}

#[test]
fn saved_transfer_ids_and_balances_refuse_later_epochs() {
    let check_fault = |append: fn(&mut Network), cause: &str| {
        let (mut network, directory) = (build_network(), tempdir().unwrap());
        let recipient = Address([9; 20]);
        let transfer = Action::Transfer { recipient, token: TOKEN, amount: Amount(50) };
        network.append_epoch(0, &[], &[transfer]);
        continue_audit(directory.path(), &network.export_chain(0)).unwrap();
        append(&mut network);
        // The failed epoch is not saved, so it fails again.
        for _ in 0..2 {
            expect_error(directory.path(), &network.export_range(0, 7..8), cause);
        }
        assert_eq!(get_saved_height(directory.path(), &network), 7);
    };
    let repeat_transfer_id = |network: &mut Network| {
        network.next_transfer_id = 0;
        network.append_epoch(0, &[], &vec![build_withdrawal(1, TOKEN, 1); 2]);
    };
    check_fault(repeat_transfer_id, "epoch 8 of chain 0: operation 1 repeats transfer id");
    let overdraw = |network: &mut Network| {
        network.append_epoch(0, &[], &[build_withdrawal(1, TOKEN, 9)]);
    };
    check_fault(overdraw, &format!("wallet {} holds 8 of token 0:0", get_wallet()));
}

#[test]
fn damaged_file_names_its_epoch_and_keeps_the_earlier_ones() {
    let (network, directory) = (build_network(), tempdir().unwrap());
    let export = network.export_chain(0);
    for height in [1, 4, 6] {
        let [start, end] = [height - 1, height].map(|end| network.export_range(0, 0..end).len());
        for offset in [start, start + 3, start + 4, (start + end) / 2, end - 1] {
            let mut altered = export.clone();
            altered[offset] ^= 1;
            expect_error(directory.path(), &altered, &format!("epoch {height} is"));
            expect_error(
                directory.path(),
                &export[..offset],
                &format!("epoch {height} is incomplete"),
            );
        }
        assert_eq!(get_saved_height(directory.path(), &network), height as u64 - 1);
    }
}

#[test]
fn audited_epochs_must_be_the_same_in_a_later_export() {
    let (mut network, directory) = (build_network(), tempdir().unwrap());
    continue_audit(directory.path(), &network.export_chain(0)).unwrap();
    network.epochs[0][2].record.operations.clear();
    expect_error(
        directory.path(),
        &network.export_chain(0),
        "epoch 3 of chain 0: the wallet operations",
    );
    let mut fork = Network::new(2, 100);
    fork.append_epoch(0, &[], &[]);
    expect_error(directory.path(), &fork.export_chain(0), "the chain has forked");
    (1..7).for_each(|_| drop(fork.append_epoch(0, &[], &[])));
    expect_error(
        directory.path(),
        &fork.export_range(0, 6..7),
        "does not extend the previous epoch",
    );
}

#[test]
fn audit_continues_across_a_key_rotation_and_then_refuses_the_retired_key() {
    let (mut network, mut forger) = (Network::new(1, 100), Network::new(1, 100));
    let directory = tempdir().unwrap();
    network.append_epoch(0, &[], &[]);
    let before = network.export_chain(0);
    continue_audit(directory.path(), &before).unwrap();
    network.append_epoch(0, &[], &[]);
    let pinned = network.inner.rotate_aggregator_key();
    for (index, epoch) in (0..).zip(&mut network.epochs[0]) {
        epoch.certificate.inclusion.retirement_proof = pinned.prove(&[index]).unwrap();
    }
    continue_audit(directory.path(), &network.export_chain(0)).unwrap();
    continue_audit(directory.path(), &before).unwrap();

    (0..3).for_each(|_| drop(forger.append_epoch(0, &[], &[])));
    expect_error(directory.path(), &forger.export_chain(0), "lacks the aggregator key rotation");
    forger.change_registry(RegistryChange::AddChecker {
        key: derive_key("checker", 1).get_public_key(),
    });
    expect_error(
        directory.path(),
        &forger.export_chain(0),
        "two different registry entries for version 1",
    );
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// The next epoch repeats a transfer id, so a state that has silently lost it would pass.
#[test]
fn corrupt_state_fails_and_never_changes_the_verdict() {
    let (mut network, original) = (build_network(), tempdir().unwrap());
    continue_audit(original.path(), &network.export_chain(0)).unwrap();
    network.next_transfer_id -= 1;
    network.append_epoch(0, &[], &[build_withdrawal(1, TOKEN, 1)]);
    let export = network.export_chain(0);
    let files = Vec::from_iter(list_files(original.path()).into_iter().map(|path| {
        (path.strip_prefix(original.path()).unwrap().to_owned(), fs::read(&path).unwrap())
    }));
    let mut detected_count = 0;
    for (damaged_name, contents) in &files {
        for offset in (0..contents.len()).step_by(37) {
            let directory = tempdir().unwrap();
            for (name, contents) in &files {
                let (path, mut contents) = (directory.path().join(name), contents.clone());
                if name == damaged_name {
                    contents[offset] ^= 0x10;
                }
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, contents).unwrap();
            }
            let error =
                continue_audit(directory.path(), &export).map(drop).unwrap_err().to_string();
            let is_detected = error.contains("audit state");
            assert!(
                is_detected || error.contains("epoch 7 of chain 0: operation 0 repeats"),
                "{error}"
            );
            detected_count += usize::from(is_detected);
        }
    }
    assert!(detected_count > 50, "only {detected_count} changes were detected");
}
