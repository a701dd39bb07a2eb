//! P-256, Ethereum and threshold wallets under faults, and the budgets for their signatures.

use buttonwood_chain::EpochCadence;
use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::SubmitOperations;
use buttonwood_protocol::{Action, Amount, Signature, SignedOperation, WalletSignature};
use buttonwood_simulation::{Cluster, Configuration, Target, get_token, run_seed};

use crate::floods::start_flood;
use crate::support::*;

const THRESHOLD_WALLET_INDEX: usize = 1;

#[test]
fn seeds_with_every_scheme_keep_every_invariant() {
    // The first four start with protocol version 1.
    let reports = Vec::from_iter((110..118).map(|seed| {
        println!("seed {seed}");
        let (has_returns, has_recovery) = (seed % 2 == 0, seed % 4 == 3);
        run_seed(Configuration {
            has_wallet_keys: true,
            has_returns,
            has_recovery,
            ..Configuration::draw(seed)
        })
    }));
    for name in ["run: operations of other keys than Ed25519", "error: UPGRADE_REQUIRED"] {
        assert!(reports.iter().any(|report| report.counters.get_count(name) > 0), "no {name}");
    }
}

#[test]
fn a_call_of_costly_invalid_signatures_is_refused_once_it_has_used_its_clients_allowance() {
    const OPERATION_COUNT: usize = 5_000;
    let mut cluster =
        Cluster::start(Configuration { has_wallet_keys: true, ..Configuration::new(1) });
    let signed = cluster.run_as_operator("signing", |client| async move {
        let action = Action::new_transfer(client.get_wallet(0), get_token(SOURCE), Amount(1), None);
        client.sign_action(SOURCE, THRESHOLD_WALLET_INDEX, u64::MAX, action)
    });
    let signature =
        WalletSignature::Threshold(vec![(1, Signature([0; _])), (2, Signature([0; _]))]);
    let operations = vec![SignedOperation { signature, ..signed }; OPERATION_COUNT];
    // A new sequencer expects retries.
    cluster.simulation.run_for(10 * SECOND);
    let flood = start_flood(&mut cluster, SOURCE, vec![SubmitOperations { operations }.into()]);
    assert!(measure_withdrawal_ms(&mut cluster, 1) < 1_000);
    let codes = cluster.wait_for_task("ending the flood", flood);
    let [verified_count, refused_count] = [ErrorCode::InvalidSignature, ErrorCode::Overloaded]
        .map(|code| codes.iter().filter(|found| **found == code).count());
    // As many Ed25519 signatures are within the allowance.
    assert!((1..OPERATION_COUNT / 3).contains(&verified_count), "{verified_count} were verified");
    assert_eq!(verified_count + refused_count, OPERATION_COUNT);
}

#[test]
fn a_call_of_costly_signatures_joins_one_epoch_at_the_fixed_cadence() {
    let mut configuration = Configuration { has_wallet_keys: true, ..Configuration::new(1) };
    configuration.chains[0].epoch_cadence = EpochCadence::Fixed;
    let mut cluster = Cluster::start(configuration);
    // Its receipt marks the start of a slot.
    measure_withdrawal_ms(&mut cluster, 1);
    let results = cluster.run_as_operator("transferring", |client| async move {
        let action = Action::new_transfer(client.get_wallet(0), get_token(SOURCE), Amount(1), None);
        let sign = |_| client.sign_action(SOURCE, THRESHOLD_WALLET_INDEX, u64::MAX, action.clone());
        let operations = Vec::from_iter((0..1_000).map(sign));
        // One turn covers a cost of 10,000.
        assert!(operations.iter().map(|it| it.compute_signature_cost()).sum::<usize>() > 10_000);
        client.call_chain(SOURCE, Target::Leader, SubmitOperations { operations }).await.unwrap()
    });
    let heights =
        Vec::from_iter(results.into_iter().map(|it| it.unwrap().certificate.header.height));
    assert!(heights.iter().all(|height| *height == heights[0]));
}
