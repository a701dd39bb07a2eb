//! Outflow limits and replacements of a token authority, in epochs that are drawn at random.

use buttonwood_fuzz::mutation::mutate_bytes;
use buttonwood_protocol::testing::{TOKEN, TestNetwork, build_withdrawal, derive_key};
use buttonwood_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::cases::Cases;
use super::run_python_checker;

const CHAIN: ChainId = ChainId(0);

fn draw_change(network: &TestNetwork, random: &mut StdRng) -> RegistryChange {
    let chain = ChainId(random.random_range(0..8u32).saturating_sub(5));
    if random.random_ratio(1, 3) {
        let replacement =
            AuthorityReplacement::new(&network.registry, chain, Address(random.random()));
        let key = derive_key("chain", random.random_range(0..2));
        return replacement.to_change(replacement.sign(network.registry.get_network(), &key));
    }
    let mut draw_amount = || Amount([0, 3, 40, 1_001, u128::MAX][random.random_range(0..5)]);
    let limit = OutflowLimit { capacity: draw_amount(), refill_per_second: draw_amount() };
    let limit = random.random_ratio(4, 5).then_some(limit);
    RegistryChange::SetOutflowLimit { chain, token: TOKEN, limit }
}

/// Returns the witness of `input`. If that exceeds its limit, it has the nodes that it would visit.
fn build_witness(state: &mut ChainState, input: &EpochInput) -> Witness {
    let mut unlimited = input.clone();
    let limit = OutflowLimit { capacity: Amount(u128::MAX), refill_per_second: Amount(u128::MAX) };
    unlimited.extension.outflow_limits.iter_mut().for_each(|entry| entry.1 = limit);
    unlimited.timestamp_ms += 10_000;
    let (_, previous) = state.execute(&unlimited, &NoSource).unwrap();
    Witness::new(previous, input.clone())
}

#[test]
fn the_python_checker_agrees_on_outflow_limits_and_authorities() {
    let mut network = TestNetwork::new(2, Amount(1 << 40), Position(0));
    let (mut cases, random) = (Cases::default(), &mut StdRng::seed_from_u64(0));
    cases.add_genesis(&encode(&network.genesis));
    let upgrade = RegistryChange::UpgradeChains { chains: vec![CHAIN] };
    let (mut next_change, mut timestamp_ms) = (Some(upgrade), network.genesis.time_ms);
    let mut inputs = Vec::new();
    for _ in 0..400 {
        if let Some(change) = next_change.take() {
            let entry =
                RegistryEntry { update: network.sign_update(change.clone()), retirement: None };
            cases.add_entry(&encode(&entry));
            _ = network.apply_change(change);
        }
        next_change = random.random_ratio(1, 4).then(|| draw_change(&network, random));
        let credits =
            vec![build_withdrawal(0, random.random_range(1..20)); random.random_range(0..2)];
        let bundles = network.certify_withdrawals(1, credits);
        let withdrawals = vec![build_withdrawal(1, random.random_range(1..30))];
        let mut input = network.build_input(0, bundles, withdrawals);
        timestamp_ms += random.random_range(0..1_500);
        input.timestamp_ms = timestamp_ms;

        let header = network.states[0].get_header().clone();
        let rules = network.registry.build_chain_rules(CHAIN, input.registry_version);
        input.extension.new_authority = rules.find_new_authority(header.registry_version);
        input.extension.outflow_limits = rules.outflow_limits.into_iter().collect();
        let mut unruled = input.clone();
        unruled.extension = EpochExtension::default();
        let [unruled, witness] = [&unruled, &input].map(|input| {
            let mut state = network.chain_geneses[0].build_state().unwrap();
            inputs.iter().for_each(|input| _ = state.execute(input, &NoSource).unwrap());
            encode(&build_witness(&mut state, input))
        });
        cases.add_witness(&unruled);
        (0..5).for_each(|_| _ = cases.add_witness(&mutate_bytes(&witness, random)));
        if cases.add_witness(&witness).is_some() {
            inputs.push(input.clone());
            network.execute_epoch(0, input).unwrap();
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("input");
    cases.compare_verdicts(&run_python_checker("verify-witnesses", &path, cases.text.as_bytes()));
    for cause in [
        "than its outflow limit allows",
        "omits or alters the outflow limit",
        "new_authority is not",
        "has not signed this token authority",
        "has not upgraded chain",
    ] {
        assert!(cases.count_refusals(cause) > 0, "no case was refused with {cause:?}");
    }
}
