//! Retirements and refunds of lying sources, which are drawn at random.

use buttonwood_fuzz::mutation::mutate_bytes;
use buttonwood_protocol::testing::{TestNetwork, build_withdrawal};
use buttonwood_protocol::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::cases::Cases;
use super::run_python_checker;

/// Returns a refund whose proof shows the gap around `bundle` on `chain`, whether or not one exists.
fn build_refund(network: &mut TestNetwork, chain: ChainId, bundle: &ClaimBundle) -> Refund {
    let headers = Vec::from_iter(network.states.iter().map(|state| state.get_header().clone()));
    let checkpoint = network.certify_headers(&[&headers[2]]).remove(0).checkpoint;
    let state = &mut network.states[chain.0 as usize];
    state.get_maps()[1].start_recording();
    state.nullifiers.find_gap(ChainId(0), bundle.exits[0].position, &NoSource).unwrap();
    let nullifiers = state.get_maps()[1].finish_recording();
    let destination =
        FinalState { nullifiers, ..FinalState::new(checkpoint, &headers, chain).unwrap() };
    let verified = bundle.clone().verify(&network.registry, &CheckpointCache::default()).unwrap();
    Refund { destination, exits: merge_claims(vec![verified]).remove(0) }
}

fn draw_change(random: &mut StdRng) -> RegistryChange {
    let chain = ChainId(random.random_range(1..3));
    let successor = random.random::<bool>().then(|| ChainId(random.random_range(0..4)));
    match random.random_range(0..8) {
        0 => RegistryChange::SetChainDraining { chain, successor, is_draining: random.random() },
        1 => RegistryChange::UpgradeChains { chains: vec![ChainId(random.random_range(0..3))] },
        2..5 => RegistryChange::RetireChain { chain },
        _ => RegistryChange::SetChainActive { chain, is_active: random.random_ratio(1, 10) },
    }
}

fn add_network(cases: &mut Cases, random: &mut StdRng) {
    let version = if random.random_ratio(1, 4) { ProtocolVersion::V1 } else { ProtocolVersion::V2 };
    let network = &mut TestNetwork::from_version(3, Amount(100), Position(0), version);
    cases.add_genesis(&encode(&network.genesis));
    let withdrawals = [1, 1, 1, 2].map(|destination| build_withdrawal(destination, 1));
    let bundles = network.certify_withdrawals(0, withdrawals.into());
    let input = network.build_input(1, vec![bundles[1].clone()], Vec::new());
    network.execute_epoch(1, input).unwrap();

    let mut refunds = Vec::new();
    for step in 0..24 {
        let change = draw_change(random);
        let update = network.sign_update(change.clone());
        cases.add_entry(&encode(&RegistryEntry { update, retirement: None }));
        _ = network.apply_change(change);
        if step % 6 == 5 {
            let chain = ChainId(if random.random_ratio(1, 4) { 2 } else { 1 });
            let mut refund = build_refund(network, chain, bundles.choose(random).unwrap());
            match random.random_range(0..10) {
                0 => refund.destination.nullifiers = Default::default(),
                1 => refund.destination.header = network.genesis.chains[1].first_header.clone(),
                _ => {}
            }
            refunds.push(refund);
        }
    }
    for refund in refunds {
        let mut input = network.build_input(0, Vec::new(), Vec::new());
        input.extension.refunds = vec![refund];
        let Ok((_, witness)) = network.execute_epoch(0, input) else { return };
        let bytes = encode(&witness);
        (0..8).for_each(|_| _ = cases.add_witness(&mutate_bytes(&bytes, random)));
        if cases.add_witness(&bytes).is_some() {
            let mut repeated = witness;
            repeated.input.extension.refunds.extend_from_within(..);
            assert_eq!(cases.add_witness(&encode(&repeated)), None);
        }
    }
}

#[test]
fn the_python_checker_agrees_on_retirements_and_refunds() {
    let (mut cases, random) = (Cases::default(), &mut StdRng::seed_from_u64(0));
    (0..60).for_each(|_| add_network(&mut cases, random));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("input");
    cases.compare_verdicts(&run_python_checker("verify-witnesses", &path, cases.text.as_bytes()));
    for cause in [
        "does not retire chain",
        "is not under the checkpoint's network_root",
        "do not match the nullifier_root",
        "the retired chain has claimed",
        "are not all unclaimed",
        "successor",
    ] {
        assert!(cases.count_refusals(cause) > 0, "no case was refused with {cause:?}");
    }
}
