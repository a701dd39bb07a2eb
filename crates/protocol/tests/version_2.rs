//! Protocol version 2: activation, references, records and guards.

use buttonwood_protocol::testing::{
    MemoryLedgerState, TOKEN, TestNetwork, build_withdrawal, derive_key,
};
use buttonwood_protocol::*;

fn build_network(version: ProtocolVersion) -> TestNetwork {
    TestNetwork::from_version(3, Amount(100), Position(0), version)
}

fn build_referenced(destination: u32, text: &str) -> Withdrawal {
    let mut withdrawal = build_withdrawal(destination, 1);
    withdrawal.payment.reference = Some(text.parse().unwrap());
    withdrawal
}

#[test]
fn a_reference_follows_the_flags_and_only_text_decodes() {
    let plain = encode(&build_withdrawal(1, 1).payment);
    let decode_ending = |ending: &[u8]| decode::<Payment>(&[&plain[..80], ending].concat());
    assert_eq!(plain.len(), 81);
    let payment = build_referenced(1, "é1").payment;
    assert_eq!(encode(&payment)[80..], [4, 3, 0xc3, 0xa9, b'1']);
    assert_eq!(decode(&encode(&payment)), Ok(payment));
    assert_eq!(decode_ending(&[5, 1, b' ']).unwrap().claim_mode, ClaimMode::Manual);
    assert!(decode_ending(&[&[4, 64][..], &[b'x'; 64]].concat()).is_ok());
    let too_long = [&[4, 65][..], &[b'x'; 65]].concat();
    let invalid: [&[u8]; 11] = [
        &[4],
        &[4, 0],
        &too_long,
        &[4, 1, 0xff],
        &[4, 1, b'\n'],
        &[4, 1, 0x7f],
        &[4, 2, 0xc2, 0x9b],
        &[4, 3, 0xe2, 0x80, 0xa8],
        &[4, 3, 0xe2, 0x80, 0xa9],
        &[4, 3, 0xef, 0xbf, 0xbf],
        &[0, 1, b'x'],
    ];
    invalid.iter().for_each(|ending| assert!(decode_ending(ending).is_err(), "{ending:?}"));
    for flags in (0..=u8::MAX).filter(|flags| flags & !13 != 0 && flags & !5 != 32) {
        assert!(decode_ending(&[flags]).is_err() && decode_ending(&[flags, 1, b'x']).is_err());
    }
    assert_eq!("x".repeat(257).parse::<Reference>(), Err(ReferenceError::Length(257)));
}

#[test]
fn a_reference_needs_both_chains_upgraded_in_the_registry_version_of_its_epoch() {
    let verify_epoch = |registry_version| {
        let mut network = build_network(ProtocolVersion::V1);
        network.upgrade_chains([0]);
        network.upgrade_chains([1]);
        let withdrawals = vec![build_referenced(1, "INV-1"), build_withdrawal(2, 1)];
        let mut input = network.build_input(0, Vec::new(), withdrawals);
        input.registry_version = RegistryVersion(registry_version);
        let witness = network.execute_epoch(0, input).unwrap().1;
        verify_witness(&network.registry, &witness).map(drop)
    };
    let refuse = |chain, version| {
        Err(WitnessError::NotUpgraded { chain: ChainId(chain), version: RegistryVersion(version) })
    };
    assert_eq!([0, 1, 2].map(verify_epoch), [refuse(0, 0), refuse(1, 1), Ok(())]);
}

#[test]
fn a_witness_has_version_2_exactly_if_it_holds_a_reference_which_its_proof_covers() {
    let mut network = build_network(ProtocolVersion::V2);
    let exits = vec![build_withdrawal(1, 1), build_referenced(1, "INV-1")];
    for (bundle, expected) in network.certify_withdrawals(0, exits).into_iter().zip([1, 2]) {
        let mut forged = bundle.clone();
        forged.exits[0].payment.reference = "INV-2".parse().ok();
        assert!(forged.verify(&network.registry, &CheckpointCache::default()).is_err());
        let input = network.build_input(1, vec![bundle], Vec::new());
        let mut witness = network.execute_epoch(1, input).unwrap().1;
        assert_eq!(witness.version, expected);
        verify_witness(&network.registry, &witness).unwrap();
        witness.version = 3 - expected;
        let error = WitnessError::UnsupportedVersion { found: 3 - expected, expected };
        assert_eq!(verify_witness(&network.registry, &witness), Err(error));
    }
}

#[test]
fn an_invalid_upgrade_changes_nothing() {
    let mut network = build_network(ProtocolVersion::V1);
    let mut upgrade = |chains: &[u32]| {
        let chains = chains.iter().copied().map(ChainId).collect();
        let result = network.apply_change(RegistryChange::UpgradeChains { chains });
        let is_upgraded = [0, 1].map(|chain| network.registry.is_chain_upgraded(ChainId(chain)));
        (result.err(), is_upgraded, network.registry.get_protocol_version().to_number())
    };
    for chains in [&[][..], &[1, 0], &[0, 0]] {
        assert_eq!(upgrade(chains), (Some(RegistryError::InvalidUpgrade), [false; 2], 1));
    }
    assert_eq!(upgrade(&[0, 3]), (Some(RegistryError::UnknownChain(ChainId(3))), [false; 2], 1));
    assert_eq!(upgrade(&[1]), (None, [false, true], 2));
    let repeated = Some(RegistryError::AlreadyUpgraded(ChainId(1)));
    assert_eq!(upgrade(&[0, 1]), (repeated, [false, true], 2));
}

#[test]
fn an_upgraded_genesis_upgrades_admitted_chains_with_replicas() {
    for version in [ProtocolVersion::V1, ProtocolVersion::V2] {
        let mut network = build_network(version);
        let (bytes, is_upgraded) = (encode(&network.genesis), version == ProtocolVersion::V2);
        assert_eq!(bytes[72..75] == [0, 2, 1], is_upgraded);
        assert_eq!(decode(&bytes).as_ref(), Ok(&network.genesis));
        for (chain, has_replicas) in [(3, true), (4, false)] {
            let (key, quota) = (derive_key("chain", chain).get_public_key(), Quota::default());
            let change =
                RegistryChange::AdmitChain { key, quota, ledger_hash: [0; 32], has_replicas };
            network.apply_change(change).unwrap();
        }
        let actual = [0, 3, 4].map(|chain| network.registry.is_chain_upgraded(ChainId(chain)));
        assert_eq!(actual, [is_upgraded, is_upgraded, false]);
    }
    let mut bytes = encode(&build_network(ProtocolVersion::V2).genesis);
    for number in [0, 1, 3] {
        bytes[73] = number;
        assert!(decode::<Genesis>(&bytes).is_err());
    }
}

/// Each change is a key, the expected run id and the new one.
fn build_record_operation(changes: &[(u8, Option<u8>, u8)]) -> Operation {
    let build_record = |id| WalletRecord { run_id: RecordRunId([id; 16]), value: vec![id] };
    let changes = changes.iter().map(|&(key, expected, run_id)| RecordChange {
        key: RecordKey([key; 16]),
        expected: expected.map(build_record),
        record: build_record(run_id),
    });
    let action = Action::SetRecords { held_token: TOKEN, changes: changes.collect() };
    let transfer_id = TransferId([0; 16]);
    Operation { chain: ChainId(0), transfer_id, valid_until_ms: 0, guard: None, action }
}

fn build_guarded_transfer(key: u8, run_id: u8) -> Operation {
    let guard = RecordGuard { key: RecordKey([key; 16]), run_id: RecordRunId([run_id; 16]) };
    let action = Action::new_transfer(Address([2; 20]), TOKEN, Amount(1), None);
    Operation { guard: Some(Box::new(guard)), action, ..build_record_operation(&[]) }
}

#[test]
fn records_change_all_or_none_and_guards_compare_the_senders_run_id() {
    let [payer, payee, unfunded] = [1, 2, 3].map(|byte| Address([byte; 20]));
    let mut ledger =
        Ledger { chain: ChainId(0), token_authority: payer, state: MemoryLedgerState::default() };
    ledger.state.set_balance(payer, TOKEN, Amount(10));
    let mut apply = |sender, operation: Operation| {
        let before = ledger.state.clone();
        let is_ok = ledger.apply_operation(sender, &operation, 0).is_ok();
        assert_eq!(ledger.state != before, is_ok);
        is_ok
    };
    assert!(!apply(payer, build_guarded_transfer(1, 7)));
    assert!(!apply(unfunded, build_record_operation(&[(1, None, 7)])));
    assert!(apply(payer, build_record_operation(&[(1, None, 7)])));
    assert!(!apply(payer, build_record_operation(&[(2, None, 7), (1, None, 8)])));
    assert!(!apply(payer, build_record_operation(&[(2, Some(7), 8)])));
    assert!(apply(payer, build_guarded_transfer(1, 7)));
    assert!(!apply(payee, build_guarded_transfer(1, 7)));
    assert!(apply(payer, build_record_operation(&[(2, None, 7), (1, Some(7), 8)])));
    assert!(!apply(payer, build_guarded_transfer(1, 7)));
    assert!(apply(payer, build_guarded_transfer(1, 8)));
}

#[test]
fn only_the_authority_sets_wallet_states_and_they_refuse_payments() {
    use LedgerError::{NotTokenAuthority, WalletBlocked, WalletNotOpen};
    let [authority, payer, payee] = [1, 2, 3].map(|byte| Address([byte; 20]));
    let mut ledger = Ledger {
        chain: ChainId(0),
        token_authority: authority,
        state: MemoryLedgerState::default(),
    };
    ledger.state.set_balance(payer, TOKEN, Amount(10));
    let set_state = |wallet, state| Action::SetWallet { wallet, state };
    let transfer = Action::new_transfer(payee, TOKEN, Amount(1), None);
    let withdrawal = Action::Withdraw { outputs: vec![build_withdrawal(1, 1).to_output(0)] };
    let require_open = Action::RequireOpenWallets { is_required: true };
    for (sender, action, expected) in [
        (payer, &set_state(payee, WalletState::Blocked), Some(NotTokenAuthority(payer))),
        (payer, &require_open, Some(NotTokenAuthority(payer))),
        (payer, &transfer, None),
        (authority, &require_open, None),
        (payer, &transfer, Some(WalletNotOpen(payee))),
        (payer, &withdrawal, None),
        (authority, &set_state(payee, WalletState::Open), None),
        (payer, &transfer, None),
        (authority, &set_state(payee, WalletState::Blocked), None),
        (payer, &transfer, Some(WalletBlocked(payee))),
        (payee, &withdrawal, Some(WalletBlocked(payee))),
        (payee, &transfer, Some(WalletBlocked(payee))),
        (authority, &set_state(payee, WalletState::Unopened), None),
        (payee, &withdrawal, None),
    ] {
        let operation = Operation { action: action.clone(), ..build_record_operation(&[]) };
        assert_eq!(ledger.apply_operation(sender, &operation, 0).err(), expected, "{action:?}");
    }
    let mut forgery = build_record_operation(&[(0, None, 1)]);
    let Action::SetRecords { changes, .. } = &mut forgery.action else { unreachable!() };
    changes[0].key = WALLET_STATE_KEY;
    assert_eq!(forgery.validate(ChainId(0), 1), Err(OperationError::InvalidRecordChanges));
}

#[test]
fn invalid_record_changes_and_guards_are_refused() {
    let validate = |operation: Operation| operation.validate(ChainId(0), 1).err();
    let five_changes = [0, 1, 2, 3, 4].map(|key| (key, None, 1));
    assert_eq!(validate(build_record_operation(&five_changes[..4])), None);
    for changes in [&[][..], &[(1, None, 1), (1, None, 2)], &five_changes] {
        assert_eq!(
            validate(build_record_operation(changes)),
            Some(OperationError::InvalidRecordChanges)
        );
    }
    assert!(decode::<Operation>(&encode(&build_record_operation(&five_changes))).is_err());
    let guard = build_guarded_transfer(1, 1).guard;
    let guarded = Operation { guard, ..build_record_operation(&five_changes[..1]) };
    assert_eq!(validate(guarded), Some(OperationError::UnexpectedGuard));
    let registry = build_network(ProtocolVersion::V1).registry;
    for operation in [build_guarded_transfer(1, 1), build_record_operation(&five_changes[..1])] {
        let signed = operation.sign(registry.get_network(), &derive_key("wallet", 0));
        let error = registry.check_upgrades(&signed, RegistryVersion(0)).err();
        assert_eq!(error, Some(OperationError::NotUpgraded(ChainId(0))));
    }
}

#[test]
fn the_signature_and_the_ledger_hash_cover_a_guard_and_the_content_hash_does_not() {
    let network = NetworkId([7; 32]);
    let signed = build_guarded_transfer(1, 7).sign(network, &derive_key("wallet", 0));
    let hash_ledger = |signed: &SignedOperation| {
        LedgerBatch::new(std::slice::from_ref(signed), 0).compute_ledger_hash()
    };
    assert!(signed.verify_signature(network).is_ok());
    assert_eq!(decode(&encode(&signed)).as_ref(), Ok(&signed));
    for guard in [None, build_guarded_transfer(1, 8).guard, build_guarded_transfer(2, 7).guard] {
        let mut changed = signed.clone();
        changed.operation.guard = guard;
        assert!(changed.verify_signature(network).is_err());
        assert_eq!(changed.compute_content_hash(), signed.compute_content_hash());
        assert_ne!(hash_ledger(&changed), hash_ledger(&signed));
    }
}

#[test]
fn operations_match_the_test_vectors() {
    let lines = include_str!("version_2_vectors.txt").lines().filter(|line| !line.starts_with('#'));
    let vectors = Vec::from_iter(lines.map(|line| Vec::from_iter(line.split(' '))));
    assert_eq!(vectors.len(), 8);
    for vector in vectors {
        let signed = decode::<SignedOperation>(&hex::decode(vector[1]).unwrap()).unwrap();
        assert!(signed.verify_signature(NetworkId([7; 32])).is_ok(), "{}", vector[0]);
        let ledger_hash = LedgerBatch::new(std::slice::from_ref(&signed), 0).compute_ledger_hash();
        let actual = [&encode(&signed)[..], &signed.compute_content_hash(), &ledger_hash];
        assert_eq!(actual.map(hex::encode), vector[1..], "{}", vector[0]);
    }
}
