//! Targets for wallet keys of every scheme, and for what their external signers supply.

use std::sync::LazyLock;

use buttonwood_client::signing::{
    PreparedMessage, WalletFile, describe_typed_data, parse_public_key,
};
use buttonwood_protocol::testing::{Scheme, TestWallet, derive_key};
use buttonwood_protocol::{SignedOperation, WalletMessage, WalletRequest, decode, encode};

use crate::fixture::FIXTURE;

/// The public keys of P-256 and secp256k1 whose secret is 1, and an Ed25519 key of RFC 8410.
const PUBLIC_KEYS: [&str; 3] = [
    "3039301306072a8648ce3d020106082a8648ce3d030107032200036b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296",
    "3036301006072a8648ce3d020106052b8104000a0322000279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798",
    "-----BEGIN PUBLIC KEY-----\nMCowBQYDK2VwAyEAGb9ECWmEzf6FQbrBZ9w7lshQhqowtrbLDFw4rXAxZuE=\n-----END PUBLIC KEY-----\n",
];

/// Each action of the fixture, signed in each scheme.
pub static OPERATIONS: LazyLock<Vec<SignedOperation>> = LazyLock::new(|| {
    let wallets = Scheme::ALL.map(|scheme| TestWallet::new(scheme, derive_key("wallet", 0)));
    Vec::from_iter(FIXTURE.epochs[1].record.operations.iter().flat_map(|signed| {
        let network = FIXTURE.registry.get_network();
        wallets.iter().map(move |wallet| wallet.sign_operation(network, signed.operation.clone()))
    }))
});

fn build_message(signed: &SignedOperation) -> WalletMessage {
    let request = WalletRequest::Operation(signed.operation.clone());
    WalletMessage {
        network: FIXTURE.registry.get_network(),
        signer: signed.signer.clone(),
        request,
    }
}

/// Returns a threshold wallet's message without signatures, and with those of `OPERATIONS`.
fn prepare_messages() -> [PreparedMessage; 2] {
    let signed = OPERATIONS.last().expect("the fixture has operations");
    let unsigned = PreparedMessage::new(build_message(signed)).expect("the operation is valid");
    let (wallet, mut prepared) =
        (TestWallet::new(Scheme::Threshold, derive_key("wallet", 0)), unsigned.clone());
    for index in 0..3 {
        let signature = wallet.sign_as_holder(index, unsigned.get_message());
        prepared.add_signature(&signature.0).expect("the signature is valid");
    }
    [unsigned, prepared]
}

static MESSAGES: LazyLock<[PreparedMessage; 2]> = LazyLock::new(prepare_messages);

pub fn list_operations() -> Vec<Vec<u8>> {
    OPERATIONS.iter().map(encode).collect()
}

/// An operation has one encoding, and no change to a signed one leaves it valid.
pub fn run_operation(input: &[u8]) -> bool {
    let Ok(signed) = decode::<SignedOperation>(input) else { return false };
    assert_eq!(encode(&signed), input);
    describe_typed_data(&build_message(&signed).build_typed_data());
    let is_valid = signed.operation.validate(signed.operation.chain, u32::MAX).is_ok()
        && signed.verify_signature(FIXTURE.registry.get_network()).is_ok();
    assert_eq!(is_valid, OPERATIONS.contains(&signed), "{signed:?}");
    true
}

pub fn list_signer_inputs() -> Vec<Vec<u8>> {
    let keys = Vec::from_iter(OPERATIONS[..Scheme::ALL.len()].iter().map(|it| it.signer.clone()));
    let files =
        keys.iter().map(|key| WalletFile { key: key.clone(), invoice_salt: [7; _] }.to_string());
    let signatures = MESSAGES[1].get_signatures().values();
    let texts = (files.chain(MESSAGES.iter().map(ToString::to_string)))
        .chain(keys.iter().map(ToString::to_string))
        .chain(PUBLIC_KEYS.map(str::to_owned))
        .chain(signatures.map(ToString::to_string));
    let texts = Vec::from_iter(texts.map(String::into_bytes));
    let binary = Vec::from_iter(texts.iter().flat_map(hex::decode));
    [texts, binary].concat()
}

/// Reads `input` as a wallet file, a prepared message, a public key and a signature.
pub fn run_signer_input(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    let file = text.parse::<WalletFile>().inspect(|file| {
        assert!(OPERATIONS.iter().any(|signed| signed.signer == file.key));
        assert!(file.to_string().parse().as_ref() == Ok(file));
    });
    let prepared = text.parse::<PreparedMessage>().inspect(|prepared| {
        assert_eq!(prepared.get_message(), MESSAGES[0].get_message());
        assert_eq!(prepared.to_string().parse().as_ref(), Ok(prepared));
    });
    let key = parse_public_key(input)
        .inspect(|key| assert_eq!(key.to_string().parse().as_ref(), Ok(key)));
    let mut signed = MESSAGES[0].clone();
    let holder = signed.add_signature(input).inspect(|index| {
        assert_eq!(signed.get_signatures()[index], MESSAGES[1].get_signatures()[index]);
    });
    file.is_ok() || prepared.is_ok() || key.is_ok() || holder.is_ok()
}
