//! Outflow limits and replacements of a token authority, as a checker enforces them.

use buttonwood_protocol::limits::MAX_OUTFLOW_LIMITS;
use buttonwood_protocol::testing::{TOKEN, TestNetwork, build_withdrawal, derive_key};
use buttonwood_protocol::*;

const CHAIN: ChainId = ChainId(0);
const LIMIT: OutflowLimit = OutflowLimit { capacity: Amount(10), refill_per_second: Amount(2) };
const AUTHORITY: Address = Address([9; 20]);

fn build_network(version: ProtocolVersion) -> TestNetwork {
    TestNetwork::from_version(2, Amount(100), Position(0), version)
}

fn set_limit(token: TokenId, limit: Option<OutflowLimit>) -> RegistryChange {
    RegistryChange::SetOutflowLimit { chain: CHAIN, token, limit }
}

fn sign_replacement(network: &TestNetwork, key_index: u32) -> RegistryChange {
    let replacement = AuthorityReplacement::new(&network.registry, CHAIN, AUTHORITY);
    let key = derive_key("chain", key_index);
    replacement.to_change(replacement.sign(network.registry.get_network(), &key))
}

fn build_limited_network() -> TestNetwork {
    let mut network = build_network(ProtocolVersion::V2);
    network.apply_change(set_limit(TOKEN, Some(LIMIT))).unwrap();
    network
}

/// Returns an input with a withdrawal of `amount`, `elapsed_ms` after the genesis.
fn build_input(network: &TestNetwork, amount: u128, elapsed_ms: u64) -> EpochInput {
    let mut input = network.build_input(0, Vec::new(), vec![build_withdrawal(1, amount)]);
    input.timestamp_ms += elapsed_ms;
    input.extension.outflow_limits = vec![(TOKEN, LIMIT)];
    input
}

/// Returns the new levels. The witness passes through its encoding.
fn verify_epoch(network: &mut TestNetwork, input: EpochInput) -> Result<Vec<u128>, WitnessError> {
    let (_, witness) = network.execute_epoch(0, input)?;
    let witness = Witness::from_bytes(&encode(&witness))?;
    let epoch = verify_witness_cached(&network.registry, &witness, &CheckpointCache::default())?;
    Ok(epoch.outflow_levels.iter().map(|(_, level)| level.amount.0).collect())
}

#[test]
fn withdrawals_drain_the_level_and_time_refills_it_up_to_the_capacity() {
    let exceeded = Err(EpochError::OutflowLimitExceeded(TOKEN).into());
    for (withdrawals, expected) in [
        (&[(10, 0)][..], Ok(vec![0])),
        (&[(11, 0)], exceeded.clone()),
        (&[(7, 0), (4, 499)], exceeded.clone()),
        (&[(7, 0), (4, 500)], Ok(vec![0])),
        (&[(7, 0), (1, 60_000)], Ok(vec![9])),
        (&[(7, 0), (11, 60_000)], exceeded),
    ] {
        let mut network = build_limited_network();
        let results = withdrawals.iter().map(|&(amount, elapsed_ms)| {
            let input = build_input(&network, amount, elapsed_ms);
            verify_epoch(&mut network, input)
        });
        assert_eq!(Vec::from_iter(results).pop(), Some(expected), "{withdrawals:?}");
    }
}

#[test]
fn credits_raise_the_level_and_issuances_do_not() {
    for (credit, amount, expected) in [(5, 15, Some(0)), (5, 16, None), (50, 1, Some(10))] {
        let mut network = build_limited_network();
        let bundles = network.certify_withdrawals(1, vec![build_withdrawal(0, credit)]);
        let claims = network.build_input(0, bundles, Vec::new()).claims;
        let input = EpochInput { claims, ..build_input(&network, amount, 0) };
        assert_eq!(verify_epoch(&mut network, input).ok(), expected.map(|level| vec![level]));
    }
    let (mut network, token) = (build_limited_network(), TokenId { issuer: CHAIN, index: 1 });
    network.apply_change(set_limit(token, Some(LIMIT))).unwrap();
    let mut input = build_input(&network, 11, 0);
    (input.withdrawals[0].payment.token, input.extension.outflow_limits[0].0) = (token, token);
    let amount = Amount(50);
    input.token_operations.push(TokenOperation::Create { index: 1, amount, cap: amount });
    let expected = Err(EpochError::OutflowLimitExceeded(token).into());
    assert_eq!(verify_epoch(&mut network, input), expected);
}

#[test]
fn a_witness_cannot_omit_alter_or_repeat_a_limit() {
    let mismatch = Err(WitnessError::OutflowLimitMismatch(TOKEN));
    let other_token = TokenId { issuer: ChainId(1), index: 0 };
    for (limits, expected) in [
        (vec![], mismatch.clone()),
        (vec![(TOKEN, OutflowLimit { capacity: Amount(11), ..LIMIT })], mismatch.clone()),
        (vec![(TOKEN, OutflowLimit { refill_per_second: Amount(3), ..LIMIT })], mismatch),
        (vec![(TOKEN, LIMIT); 2], Err(EpochError::OutflowLimitOrder.into())),
        (
            vec![(TOKEN, LIMIT), (other_token, LIMIT)],
            Err(WitnessError::OutflowLimitMismatch(other_token)),
        ),
    ] {
        let mut network = build_limited_network();
        let mut input = build_input(&network, 1, 0);
        input.extension.outflow_limits = limits;
        assert_eq!(verify_epoch(&mut network, input), expected);
    }
}

#[test]
fn a_limit_applies_from_its_version_until_the_one_that_ends_it() {
    let results = [0, 1, 2].map(|version| {
        let mut network = build_limited_network();
        network.apply_change(set_limit(TOKEN, None)).unwrap();
        let input = network.build_input(0, Vec::new(), vec![build_withdrawal(1, 50)]);
        let input = EpochInput { registry_version: RegistryVersion(version), ..input };
        verify_epoch(&mut network, input).is_ok()
    });
    assert_eq!(results, [true, false, true]);
}

#[test]
fn rules_need_an_upgraded_chain_and_limits_are_bounded() {
    let mut network = build_network(ProtocolVersion::V1);
    for change in [set_limit(TOKEN, Some(LIMIT)), sign_replacement(&network, 0)] {
        assert_eq!(network.apply_change(change), Err(RegistryError::NotUpgraded(CHAIN)));
    }
    network.upgrade_chains([0]);
    let unknown = set_limit(TokenId { issuer: ChainId(2), index: 0 }, Some(LIMIT));
    assert_eq!(network.apply_change(unknown), Err(RegistryError::UnknownChain(ChainId(2))));
    let mut change_limit = |index: usize, limit| {
        network.apply_change(set_limit(TokenId { issuer: CHAIN, index: index as u32 }, limit))
    };
    (0..MAX_OUTFLOW_LIMITS).for_each(|index| change_limit(index, Some(LIMIT)).unwrap());
    assert!(matches!(change_limit(MAX_OUTFLOW_LIMITS, Some(LIMIT)), Err(RegistryError::Full(_))));
    for (index, limit) in [(0, Some(LIMIT)), (0, None), (MAX_OUTFLOW_LIMITS, Some(LIMIT))] {
        change_limit(index, limit).unwrap();
    }
}

#[test]
fn a_replacement_needs_the_current_chain_key_and_the_signed_version() {
    let mut network = build_network(ProtocolVersion::V2);
    let is_refused = |network: &mut TestNetwork, change| {
        matches!(network.apply_change(change), Err(RegistryError::InvalidChainSignature { .. }))
    };
    let (early_change, key) = (sign_replacement(&network, 7), derive_key("chain", 7));
    assert!(is_refused(&mut network, early_change.clone()));
    let rotation = RegistryChange::RotateChainKey { chain: CHAIN, key: key.get_public_key() };
    network.apply_change(rotation).unwrap();
    assert!(is_refused(&mut network, early_change));
    let [retired_change, change] = [0, 7].map(|index| sign_replacement(&network, index));
    assert!(is_refused(&mut network, retired_change));
    network.apply_change(change).unwrap();
}

#[test]
fn exactly_the_first_epoch_with_a_replacement_has_the_new_authority() {
    let mismatch = Err(WitnessError::AuthorityMismatch);
    for (authorities, expected) in [
        (&[Some(AUTHORITY), None][..], Ok(vec![])),
        (&[None], mismatch.clone()),
        (&[Some(Address([8; 20]))], mismatch.clone()),
        (&[Some(AUTHORITY), Some(AUTHORITY)], mismatch),
    ] {
        let mut network = build_network(ProtocolVersion::V2);
        network.apply_change(sign_replacement(&network, 0)).unwrap();
        let results = authorities.iter().map(|authority| {
            let mut input = network.build_input(0, Vec::new(), Vec::new());
            input.extension.new_authority = *authority;
            verify_epoch(&mut network, input)
        });
        assert_eq!(Vec::from_iter(results).pop(), Some(expected), "{authorities:?}");
    }
}
