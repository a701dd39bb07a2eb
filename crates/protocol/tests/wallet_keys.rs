//! Signatures of P-256, Ethereum and threshold wallets. The command line's tests use other programs' signers.

use std::collections::BTreeSet;

use buttonwood_protocol::testing::{Scheme, TOKEN, TestWallet, derive_key};
use buttonwood_protocol::*;

const NETWORK: NetworkId = NetworkId([7; 32]);
const P256_ORDER: &str = "ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551";
const SECP256K1_ORDER: &str = "fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141";

fn build_wallet(scheme: Scheme) -> TestWallet {
    TestWallet::new(scheme, derive_key("wallet", 0))
}

fn build_output() -> Output {
    Output {
        destination: ChainId(1),
        recipient: Address([2; 20]),
        token: TOKEN,
        amount: Amount(5),
        claim_mode: ClaimMode::Automatic,
        reference: None,
        terms: OutputTerms::Final,
    }
}

fn build_operation(action: Action) -> Operation {
    let transfer_id = TransferId([3; 16]);
    Operation { chain: ChainId(0), transfer_id, valid_until_ms: 9, guard: None, action }
}

fn build_withdrawal() -> Operation {
    build_operation(Action::Withdraw { outputs: vec![build_output()] })
}

fn build_message(wallet: &TestWallet, operation: Operation) -> WalletMessage {
    let request = WalletRequest::Operation(operation);
    WalletMessage { network: NETWORK, signer: wallet.key.clone(), request }
}

/// Each differs from another one in a single field.
fn list_distinct_operations() -> Vec<Operation> {
    let output @ Output { recipient, token, amount, .. } = build_output();
    let (wallet, other_token, reference) = (Address([4; 20]), 1.into(), "a".parse().ok());
    let outputs = [
        output,
        Output { destination: ChainId(2), ..output },
        Output { recipient: wallet, ..output },
        Output { token: other_token, ..output },
        Output { amount: Amount(5 + (1 << 127)), ..output },
        Output { claim_mode: ClaimMode::Manual, ..output },
        Output { reference, ..output },
        Output { terms: OutputTerms::Returnable, ..output },
        Output { terms: OutputTerms::Lifetime { seconds: 120 }, ..output },
        Output { terms: OutputTerms::Lifetime { seconds: 121 }, ..output },
    ];
    let lists = [vec![output; 2], vec![output, outputs[1]], vec![outputs[1], output]];
    let lists = outputs.map(|output| vec![output]).into_iter().chain(lists);
    let mut actions = Vec::from_iter(lists.map(|outputs| Action::Withdraw { outputs }));
    let build_record =
        |byte, value: &[u8]| WalletRecord { run_id: RecordRunId([byte; 16]), value: value.into() };
    let set_record = |held_token, key, expected, record| {
        let changes = vec![RecordChange { key: RecordKey([key; 16]), expected, record }];
        Action::SetRecords { held_token, changes }
    };
    let create = |recipient, index, amount, cap| Action::Issue {
        recipient,
        operation: TokenOperation::Create { index, amount: Amount(amount), cap: Amount(cap) },
    };
    actions.extend([
        Action::new_transfer(recipient, token, amount, None),
        Action::new_transfer(wallet, token, amount, None),
        Action::new_transfer(recipient, other_token, amount, None),
        Action::new_transfer(recipient, token, Amount(6), None),
        Action::new_transfer(recipient, token, amount, reference),
        create(recipient, 0, 5, 5),
        create(wallet, 0, 5, 5),
        create(recipient, 1, 5, 5),
        create(recipient, 0, 4, 5),
        create(recipient, 0, 5, 6),
        Action::Issue { recipient, operation: TokenOperation::Mint { index: 0, amount } },
        set_record(token, 0, None, build_record(0, &[])),
        set_record(other_token, 0, None, build_record(0, &[])),
        set_record(token, 1, None, build_record(0, &[])),
        set_record(token, 0, Some(build_record(0, &[])), build_record(0, &[])),
        set_record(token, 0, Some(build_record(1, &[])), build_record(0, &[])),
        set_record(token, 0, Some(build_record(0, &[0])), build_record(0, &[])),
        set_record(token, 0, None, build_record(1, &[])),
        set_record(token, 0, None, build_record(0, &[0])),
        Action::SetTokenAuthority { authority: recipient },
        Action::SetTokenAuthority { authority: wallet },
        Action::SetWallet { wallet, state: WalletState::Open },
        Action::SetWallet { wallet, state: WalletState::Blocked },
        Action::SetWallet { wallet: recipient, state: WalletState::Open },
        Action::RequireOpenWallets { is_required: false },
        Action::RequireOpenWallets { is_required: true },
    ]);
    let guards = [(0, 0), (1, 0), (0, 1)].map(|(key, run_id)| {
        let guard = RecordGuard { key: RecordKey([key; 16]), run_id: RecordRunId([run_id; 16]) };
        Operation { guard: Some(Box::new(guard)), ..build_withdrawal() }
    });
    let others = [
        Operation { chain: ChainId(3), ..build_withdrawal() },
        Operation { transfer_id: TransferId([4; 16]), ..build_withdrawal() },
        Operation { valid_until_ms: 10, ..build_withdrawal() },
    ];
    actions.into_iter().map(build_operation).chain(guards).chain(others).collect()
}

/// Replaces `s` by the group's order less `s`.
fn negate_s(mut scalars: [u8; 64], order: &str) -> [u8; 64] {
    let mut borrow = 0;
    for (byte, order_byte) in scalars[32..].iter_mut().zip(hex::decode(order).unwrap()).rev() {
        let difference = i16::from(order_byte) - i16::from(*byte) - borrow;
        (*byte, borrow) = (difference as u8, i16::from(difference < 0));
    }
    scalars
}

#[test]
fn the_typed_data_covers_every_field() {
    let (wallet, operations) = (build_wallet(Scheme::Ethereum), list_distinct_operations());
    let mut messages = Vec::from_iter(operations.into_iter().map(|it| build_message(&wallet, it)));
    messages.push(WalletMessage { network: NetworkId([8; 32]), ..messages[0].clone() });
    messages.push(build_message(&build_wallet(Scheme::Threshold), build_withdrawal()));
    for (chain, version, blocked) in [(0, 1, 1), (1, 1, 1), (0, 2, 1), (0, 1, 2)] {
        let policy =
            ClaimPolicy { blocked_sources: [ChainId(blocked)].into(), ..Default::default() };
        let (chain, next) = (ChainId(chain), VersionedPolicy::new(version, policy));
        messages.push(WalletMessage {
            request: WalletRequest::Policy { chain, next },
            ..messages[0].clone()
        });
    }
    let digests = messages.iter().map(|message| message.build_typed_data().compute_digest());
    assert_eq!(BTreeSet::from_iter(digests).len(), messages.len());
}

#[test]
fn a_signature_of_any_scheme_holds_only_for_its_operation_network_and_key() {
    for scheme in Scheme::ALL {
        let signed = build_wallet(scheme).sign_operation(NETWORK, build_withdrawal());
        assert_eq!(decode(&encode(&signed)).as_ref(), Ok(&signed));
        assert_eq!(hash_operations([&signed])[0].sender, signed.compute_sender());
        assert_eq!(signed.verify_signature(NETWORK), Ok(()));
        assert!(signed.verify_signature(NetworkId([8; 32])).is_err());
        let signer = TestWallet::new(scheme, derive_key("wallet", 1)).key;
        assert!(SignedOperation { signer, ..signed.clone() }.verify_signature(NETWORK).is_err());
        for operation in list_distinct_operations().into_iter().skip(1) {
            let changed = SignedOperation { operation, ..signed.clone() };
            assert!(changed.verify_signature(NETWORK).is_err(), "{changed:?}");
        }
    }
}

#[test]
fn the_protocol_refuses_a_high_s_and_the_tools_convert_it() {
    let wallet = build_wallet(Scheme::P256);
    let message = build_message(&wallet, build_withdrawal());
    let low = wallet.sign_as_holder(0, &message);
    let high = negate_s(low.0, P256_ORDER);
    assert_eq!(message.verify_signature(&Signature(high).into()), Err(SignatureError::Invalid));
    assert_eq!(message.identify_signature(&high), Some((0, low)));
    assert_eq!(wallet.key.parse_signature(&high), Some(low.into()));

    let (wallet, mut parities) = (build_wallet(Scheme::Ethereum), BTreeSet::new());
    for operation in list_distinct_operations() {
        let message = build_message(&wallet, operation);
        let compact = wallet.sign_as_holder(0, &message);
        let (mut low, parity) = (compact.0, compact.0[32] >> 7);
        low[32] &= 0x7f;
        let high = negate_s(low, SECP256K1_ORDER);
        for (scalars, parity) in [(low, parity), (high, 1 - parity)] {
            assert_eq!(message.identify_signature(&scalars), Some((0, compact)));
            for (v, is_valid) in [(parity, true), (27 + parity, true), (28 - parity, false)] {
                let bytes = [&scalars[..], &[v]].concat();
                assert_eq!(wallet.key.parse_signature(&bytes) == Some(compact.into()), is_valid);
                assert_eq!(message.identify_signature(&bytes).is_some(), is_valid);
            }
        }
        assert!(message.verify_signature(&Signature(high).into()).is_err());
        parities.insert(parity);
    }
    assert_eq!(parities.len(), 2);
}

#[test]
fn a_threshold_key_needs_exactly_its_threshold_of_distinct_holders() {
    let wallet = build_wallet(Scheme::Threshold);
    let message = build_message(&wallet, build_withdrawal());
    let verify_pairs = |pairs: &[(u8, u8)]| {
        let pairs =
            pairs.iter().map(|(index, holder)| (*index, wallet.sign_as_holder(*holder, &message)));
        message.verify_signature(&WalletSignature::Threshold(pairs.collect())).err()
    };
    let refuse_count =
        |signature_count| Some(SignatureError::Count { threshold: 2, signature_count });
    for pairs in [[(0, 0), (1, 1)], [(0, 0), (2, 2)], [(1, 1), (2, 2)]] {
        assert_eq!(verify_pairs(&pairs), None);
        assert_eq!(verify_pairs(&pairs[..1]), refuse_count(1));
        assert_eq!(verify_pairs(&[pairs[1], pairs[0]]), Some(SignatureError::Order));
        assert_eq!(verify_pairs(&[pairs[0], pairs[0]]), Some(SignatureError::Order));
    }
    assert_eq!(verify_pairs(&[]), refuse_count(0));
    assert_eq!(verify_pairs(&[(0, 0), (1, 1), (2, 2)]), refuse_count(3));
    assert_eq!(verify_pairs(&[(0, 0), (3, 2)]), Some(SignatureError::Order));
    assert_eq!(verify_pairs(&[(0, 0), (1, 0)]), Some(SignatureError::InvalidHolder(1)));
    assert!(message.verify_signature(&wallet.sign_as_holder(0, &message).into()).is_err());
}

#[test]
fn a_holders_signature_for_its_own_wallet_is_no_approval() {
    let shared = build_message(&build_wallet(Scheme::Threshold), build_withdrawal());
    for (index, scheme) in (0..3).zip(Scheme::ALL) {
        let wallet = build_wallet(scheme);
        let own = wallet.sign_as_holder(0, &build_message(&wallet, build_withdrawal()));
        assert_eq!(shared.identify_signature(&own.0), None);
        let approval = wallet.sign_as_holder(0, &shared);
        assert_eq!(shared.identify_signature(&approval.0), Some((index, approval)));
    }
}

#[test]
fn a_threshold_key_that_breaks_a_rule_does_not_decode() {
    let keys = Vec::from_iter((0..17).map(|byte| WalletKey::Ethereum(EthereumAddress([byte; 20]))));
    let is_decoded = |threshold: u8, holders: &[WalletKey]| {
        decode::<WalletKey>(&encode(&(3u8, threshold, [0u8; 16], holders))).is_ok()
    };
    assert!(is_decoded(1, &keys[..1]) && is_decoded(16, &keys[..16]));
    assert!(!is_decoded(0, &keys[..1]) && !is_decoded(0, &[]) && !is_decoded(3, &keys[..2]));
    assert!(!is_decoded(1, &keys));
    assert!(!is_decoded(2, &[keys[0].clone(), keys[1].clone(), keys[0].clone()]));
    assert!(!is_decoded(1, &[build_wallet(Scheme::Threshold).key]));
    assert!(decode::<WalletKey>(&encode(&(3u8, 1u8, [0u8; 16], 1u32)).repeat(100_000)).is_err());
}

#[test]
fn the_ledger_hash_covers_which_holders_have_signed() {
    let wallet = build_wallet(Scheme::Threshold);
    let message = build_message(&wallet, build_withdrawal());
    let hashes = [[0, 1], [0, 2], [1, 2]].map(|indexes| {
        let pairs = indexes.map(|index| (index, wallet.sign_as_holder(index, &message)));
        let (signer, signature) = (wallet.key.clone(), WalletSignature::Threshold(pairs.into()));
        let signed = SignedOperation { signer, operation: build_withdrawal(), signature };
        (signed.compute_content_hash(), LedgerBatch::new(&[signed], 0).compute_ledger_hash())
    });
    assert_eq!(BTreeSet::from_iter(hashes.map(|it| it.0)).len(), 1);
    assert_eq!(BTreeSet::from_iter(hashes.map(|it| it.1)).len(), 3);
}

#[test]
fn a_keys_text_is_parsed_unless_nobody_could_sign_for_it() {
    for key in Scheme::ALL.map(|scheme| build_wallet(scheme).key) {
        assert_eq!(key.to_string().parse(), Ok(key));
    }
    // An example of ERC-55.
    let address = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
    assert_eq!(address.to_lowercase().parse::<WalletKey>().unwrap().to_string(), address);
    let point = build_wallet(Scheme::P256).key.to_string();
    for text in [
        address.replace("5aA", "5aB"),
        address[2..].to_owned(),
        format!("0x{}", "00".repeat(20)),
        format!("p256:05{}", &point["p256:02".len()..]),
        format!("p256:02{}01", "00".repeat(31)),
        format!("ed25519:{}", "00".repeat(32)),
    ] {
        assert!(text.parse::<WalletKey>().is_err(), "{text}");
    }
}
