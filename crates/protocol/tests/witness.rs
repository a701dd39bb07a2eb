//! `verify_witness` on honest epochs, on every changed byte, and on each way to lie.

use buttonwood_merkle::map::{NoSource, PrunedNode};
use buttonwood_protocol::testing::{TOKEN, TestNetwork, build_withdrawal, derive_key};
use buttonwood_protocol::*;

const BALANCE: u128 = 1 << 100;
const FIRST_POSITION: Position = Position((1 << 32) - 2);

fn start_network() -> TestNetwork {
    TestNetwork::new(4, Amount(BALANCE), FIRST_POSITION)
}

fn build_witness(network: &mut TestNetwork, chain: u32, input: EpochInput) -> Witness {
    let (epoch, witness) = network.execute_epoch(chain, input).unwrap();
    assert_eq!(verify_witness(&network.registry, &witness), Ok(epoch.header));
    witness
}

/// An epoch of chain 1 with out-of-order claims from two sources, token operations and withdrawals,
/// on top of maps that are partly pruned.
fn build_busy_witness(network: &mut TestNetwork) -> Witness {
    let first = network
        .certify_withdrawals(0, (1..=6).map(|amount| build_withdrawal(1, amount << 70)).collect());
    let second =
        network.certify_withdrawals(2, vec![build_withdrawal(1, 7), build_withdrawal(3, 8)]);
    let third = network.certify_withdrawals(3, vec![build_withdrawal(1, 9)]);
    let claims = vec![first[1].clone(), first[5].clone(), third[0].clone()];
    let mut input =
        network.build_input(1, claims, vec![build_withdrawal(0, 1), build_withdrawal(3, 1)]);
    input.token_operations.push(TokenOperation::Create {
        index: 4,
        amount: Amount(5),
        cap: Amount(9),
    });
    build_witness(network, 1, input);

    let claims = vec![second[0].clone(), first[3].clone(), first[0].clone()];
    let mut input =
        network.build_input(1, claims, vec![build_withdrawal(2, 1 << 80), build_withdrawal(3, 2)]);
    input.token_operations.push(TokenOperation::Mint { index: 4, amount: Amount(4) });
    build_witness(network, 1, input)
}

#[test]
fn positions_work_past_2_to_the_32_and_amounts_past_2_to_the_64() {
    let mut network = start_network();
    let epoch = build_busy_witness(&mut network).execute().unwrap();
    assert_eq!(epoch.header.first_position, Position(1 << 32));
    assert_eq!(epoch.credits[1].position, Position((1 << 32) + 1));
    let expected = BALANCE + ((2 + 6 + 4 + 1) << 70) + 9 + 7 - 2 - (1 << 80) - 2;
    assert_eq!(network.states[1].balances.get_balance(TOKEN, &NoSource), Ok(Amount(expected)));
}

#[test]
fn decoding_refuses_more_retirement_proofs_than_an_epoch_has_checkpoints() {
    let mut witness = build_busy_witness(&mut start_network());
    witness.retirement_proofs = vec![Vec::new(); limits::MAX_EPOCH_CHECKPOINTS];
    assert!(Witness::from_bytes(&encode(&witness)).is_ok());
    witness.retirement_proofs.push(Vec::new());
    let error = Witness::from_bytes(&encode(&witness)).unwrap_err();
    assert!(error.to_string().contains("1025 retirement proofs"), "{error}");
}

#[test]
fn changing_any_byte_fails_or_changes_the_header() {
    let mut network = start_network();
    let bytes = encode(&build_busy_witness(&mut network));
    let cache = CheckpointCache::default();
    let verify_bytes = |bytes: &[u8]| {
        let witness = Witness::from_bytes(bytes)?;
        verify_witness_cached(&network.registry, &witness, &cache).map(|epoch| epoch.header)
    };
    let header = verify_bytes(&bytes);
    assert!(header.is_ok());
    for index in 0..bytes.len() {
        for flipped_bits in [0x01, 0x02, 0x80, 0xff] {
            let mut changed = bytes.clone();
            changed[index] ^= flipped_bits;
            assert_ne!(verify_bytes(&changed), header, "byte {index} xor {flipped_bits:#x}");
        }
        assert!(verify_bytes(&bytes[..index]).is_err(), "truncated to {index} bytes");
    }
    assert!(verify_bytes(&[&bytes[..], &[0]].concat()).is_err());
}

#[test]
fn each_lie_in_a_witness_is_refused_by_name() {
    let mut network = start_network();
    let honest = build_busy_witness(&mut network);
    let check_lie = |expected: &str, change: &dyn Fn(&mut Witness)| {
        let mut witness = honest.clone();
        change(&mut witness);
        let error = verify_witness(&network.registry, &witness).unwrap_err().to_string();
        assert!(error.contains(expected), "expected {expected:?} in {error:?}");
    };
    check_lie("withdraws more of token 0:0", &|witness| {
        witness.input.withdrawals[0].payment.amount = Amount(2 * BALANCE)
    });
    check_lie("withdraws more of token 1:4", &|witness| {
        witness.input.withdrawals[1].payment.token = TokenId { issuer: ChainId(1), index: 4 };
        witness.input.withdrawals[1].payment.amount = Amount(10);
    });
    check_lie("withdraws more", &|witness| {
        witness.input.withdrawals[1].payment.amount = Amount(u128::MAX)
    });
    check_lie("supply cap 9", &|witness| {
        witness.input.token_operations[0] = TokenOperation::Mint { index: 4, amount: Amount(5) }
    });
    check_lie("already issues", &|witness| {
        witness.input.token_operations[0] =
            TokenOperation::Create { index: 4, amount: Amount(1), cap: Amount(99) };
    });
    check_lie("amount 0", &|witness| witness.input.withdrawals[0].payment.amount = Amount(0));
    check_lie("its own chain", &|witness| witness.input.withdrawals[0].destination = ChainId(1));
    check_lie("does not list chain 4", &|witness| {
        witness.input.withdrawals[1].destination = ChainId(4)
    });
    check_lie("not sorted", &|witness| witness.input.withdrawals.reverse());
    check_lie("not all unclaimed", &|witness| {
        let sources = &mut witness.input.claims[0].sources;
        sources.push(sources[0].clone());
    });
    check_lie("not included in epoch", &|witness| {
        witness.input.claims[0].sources[0].exits[0].payment.amount.0 += 1
    });
    check_lie("not included in checkpoint", &|witness| {
        witness.input.claims[0].checkpoint.checkpoint.headers_root = [0; 32]
    });
    check_lie("not signed by this network's aggregator", &|witness| {
        let signed = &mut witness.input.claims[0].checkpoint;
        *signed = signed.checkpoint.sign(network.registry.get_network(), &derive_key("chain", 0));
    });
    check_lie("not signed by this network's aggregator", &|witness| {
        let signed = &mut witness.input.claims[0].checkpoint;
        *signed = signed.checkpoint.sign(NetworkId([9; 32]), &network.aggregator_key);
    });
    check_lie("order of checkpoint sequence", &|witness| witness.input.claims.reverse());
    check_lie("exit_root", &|witness| witness.previous.frontier[0] = [0; 32]);
    check_lie("nullifier_root", &|witness| witness.previous.nullifiers.nodes.clear());
    check_lie("pruned node", &|witness| {
        witness.previous.nullifiers.nodes =
            vec![PrunedNode::Hash(witness.previous.header.nullifier_root)];
    });
    check_lie("does not visit", &|witness| witness.input.token_operations.clear());
    check_lie("timestamp_ms is below", &|witness| witness.input.timestamp_ms = 0);
    check_lie("stored_height", &|witness| witness.input.stored_height = Height(2));
    check_lie("registry version 1 is not known", &|witness| {
        witness.input.registry_version = RegistryVersion(1)
    });
    check_lie("more retirement proofs", &|witness| witness.retirement_proofs.push(Vec::new()));
    check_lie("witness version 2 is not the version 1", &|witness| witness.version = 2);
}

#[test]
fn an_exit_is_credited_once_and_only_on_its_destination() {
    let mut network = start_network();
    let bundles = network.certify_withdrawals(0, vec![build_withdrawal(1, 5)]);
    let input = network.build_input(2, bundles.clone(), Vec::new());
    let (_, stolen) = network.execute_epoch(2, input).unwrap();
    let refusal = verify_witness(&network.registry, &stolen);
    assert!(matches!(refusal, Err(WitnessError::Claim(ClaimError::ExitsNotIncluded { .. }))));

    let input = network.build_input(1, bundles.clone(), Vec::new());
    build_witness(&mut network, 1, input);
    let input = network.build_input(1, bundles, Vec::new());
    assert!(matches!(network.execute_epoch(1, input), Err(EpochError::AlreadyClaimed { .. })));
}

#[test]
fn position_0_of_every_source_is_credited() {
    let mut network = TestNetwork::new(4, Amount(10), Position(0));
    let claims = (1..4)
        .flat_map(|source| network.certify_withdrawals(source, vec![build_withdrawal(0, 1)]))
        .collect();
    let input = network.build_input(0, claims, Vec::new());
    let credits = build_witness(&mut network, 0, input).execute().unwrap().credits;
    let credited = Vec::from_iter(credits.iter().map(|exit| (exit.source.0, exit.position.0)));
    assert_eq!(credited, [(1, 0), (2, 0), (3, 0)]);
}

#[test]
fn the_largest_amount_travels_there_and_back_and_funds_a_withdrawal_in_its_own_epoch() {
    let mut network = TestNetwork::new(2, Amount(0), Position(0));
    let mut withdrawal = build_withdrawal(0, u128::MAX);
    withdrawal.payment.token = TokenId { issuer: ChainId(1), index: 0 };
    let largest = Amount(u128::MAX);
    let mut input = network.build_input(1, Vec::new(), vec![withdrawal]);
    input.token_operations.push(TokenOperation::Create { index: 0, amount: largest, cap: largest });
    for chain in [1, 0, 1, 0] {
        let epoch = build_witness(&mut network, chain, input).execute().unwrap();
        assert_eq!(
            network.states[chain as usize]
                .balances
                .get_balance(withdrawal.payment.token, &NoSource),
            Ok(Amount(0))
        );
        let bundle =
            ClaimBundle::from_epoch(&epoch, &network.certify_headers(&[&epoch.header])[0], &[0]);
        withdrawal.destination = ChainId(chain);
        input = network.build_input(1 - chain, vec![bundle], vec![withdrawal]);
    }
}

#[test]
fn a_committed_epoch_survives_a_key_rotation_and_the_retired_key_forges_nothing() {
    let mut network = start_network();
    let witness = build_busy_witness(&mut network);
    let header = verify_witness(&network.registry, &witness).unwrap();
    let pinned = network.rotate_aggregator_key();
    let refusal = verify_witness(&network.registry, &witness);
    assert_eq!(refusal, Err(WitnessError::MissingRetirementProof { sequence: 1 }));
    let retirement_proofs = vec![pinned.prove(&[0]).unwrap(), pinned.prove(&[1]).unwrap()];
    let mut witness = Witness { retirement_proofs, ..witness };
    assert_eq!(verify_witness(&network.registry, &witness), Ok(header));

    let signed = &mut witness.input.claims[0].checkpoint;
    let forged = Checkpoint { time_ms: 1, ..signed.checkpoint };
    *signed = forged.sign(network.registry.get_network(), &derive_key("aggregator", 0));
    let expected = ClaimError::from(CertificateError::InvalidRetirementProof { sequence: 1 });
    assert_eq!(verify_witness(&network.registry, &witness), Err(expected.into()));
    let bundle = network.certify_withdrawals(0, vec![build_withdrawal(1, 1)]).remove(0);
    assert!(bundle.verify(&network.registry, &CheckpointCache::default()).is_ok());
}

#[test]
fn a_witness_of_in_order_claims_does_not_grow_with_history() {
    let mut network = start_network();
    let mut sizes = Vec::new();
    for _ in 0..200 {
        let claims =
            network.certify_withdrawals(0, vec![build_withdrawal(1, 1), build_withdrawal(2, 1)]);
        let input = network.build_input(1, claims[..1].to_vec(), Vec::new());
        let witness = build_witness(&mut network, 1, input);
        sizes.push(encode(&witness).len() - 32 * witness.previous.frontier.len());
    }
    assert!(sizes[1..].iter().all(|size| *size == sizes[1]));
}

#[test]
fn a_narrowed_bundle_still_verifies() {
    let mut network = start_network();
    let input = network.build_input(
        0,
        Vec::new(),
        (1..=11).map(|amount| build_withdrawal(1, amount)).collect(),
    );
    let (epoch, _) = network.execute_epoch(0, input).unwrap();
    let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
    let bundle = ClaimBundle::from_epoch(&epoch, &inclusion, &[1, 2, 3, 4, 8, 10]);
    let verified = bundle.verify(&network.registry, &CheckpointCache::default()).unwrap();
    assert!(verified.clone().retain_exits(|_| false).is_none());
    let narrowed = verified.retain_exits(|exit| exit.payment.amount.0 % 3 == 0).unwrap();
    assert_eq!(narrowed.into_bundle(), ClaimBundle::from_epoch(&epoch, &inclusion, &[2, 8]));
}

#[test]
fn one_forged_signature_among_batched_checkpoints_is_refused_by_sequence() {
    let mut network = start_network();
    let honest = build_busy_witness(&mut network);
    assert!(honest.input.claims.len() > 1);
    for index in 0..honest.input.claims.len() {
        let mut witness = honest.clone();
        let signed = &mut witness.input.claims[index].checkpoint;
        *signed = signed.checkpoint.sign(network.registry.get_network(), &derive_key("chain", 0));
        let error = CertificateError::InvalidSignature { sequence: signed.checkpoint.sequence };
        let cache = CheckpointCache::default();
        // The second attempt would pass if the failed batch had cached the forged signature.
        for _ in 0..2 {
            let result = verify_witness_cached(&network.registry, &witness, &cache);
            assert_eq!(result.err(), Some(ClaimError::from(error.clone()).into()));
        }
    }
}
