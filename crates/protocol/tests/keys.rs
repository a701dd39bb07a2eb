//! Signatures, addresses and registry updates.

use buttonwood_protocol::testing::{TOKEN, TestNetwork, derive_key};
use buttonwood_protocol::*;
use curve25519_dalek::constants::EIGHT_TORSION;

const NETWORK: NetworkId = NetworkId([1; 32]);

fn sign_transfer(wallet_index: u32) -> SignedOperation {
    let action = Action::Transfer { recipient: Address([2; 20]), token: TOKEN, amount: Amount(1) };
    let operation = Operation {
        chain: ChainId(0),
        transfer_id: TransferId([0; 16]),
        valid_until_ms: 9,
        action,
        guard: None,
    };
    operation.sign(NETWORK, &derive_key("wallet", wallet_index))
}

#[test]
fn a_signature_covers_the_network_the_chain_and_the_expiry() {
    let signed = sign_transfer(0);
    assert!(signed.verify_signature(NETWORK).is_ok());
    assert!(signed.verify_signature(NetworkId([2; 32])).is_err());
    let (mut other_chain, mut other_expiry) = (signed.clone(), signed.clone());
    other_chain.operation.chain = ChainId(1);
    other_expiry.operation.valid_until_ms += 1;
    assert!(other_chain.verify_signature(NETWORK).is_err());
    assert!(other_expiry.verify_signature(NETWORK).is_err());
    assert_eq!(other_expiry.compute_content_hash(), signed.compute_content_hash());
}

#[test]
fn a_batch_finds_exactly_the_invalid_signatures() {
    let mut operations = Vec::from_iter((0..9).map(sign_transfer));
    let mut signature = *operations[4].get_ed25519_parts().unwrap().1;
    signature.0[40] ^= 1;
    operations[4].signature = signature.into();
    let checks = Vec::from_iter(
        operations.iter().map(|signed| signed.build_ed25519_check(NETWORK).unwrap()),
    );
    assert_eq!(verify_signatures(&checks, [7; 32]), Vec::from_iter((0..9).map(|index| index != 4)));
    assert_eq!(verify_signatures(&checks[..4], [7; 32]), [true; 4]);
}

#[test]
fn keys_of_small_order_are_refused_in_every_encoding() {
    let unreduced = [0xed, 0xee]
        .map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff }));
    for mut key in EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain(unreduced) {
        for _ in 0..2 {
            key[31] ^= 0x80;
            // Under ZIP-215, a small-order R with s = 0 is valid for any message under such a key.
            let mut signed = sign_transfer(0);
            (signed.signer, signed.signature) =
                (WalletKey::Ed25519(PublicKey(key)), Signature([0; 64]).into());
            assert_eq!(
                verify_signatures(&[signed.build_ed25519_check(NETWORK).unwrap(); 2], [7; 32]),
                [false; 2]
            );
            assert!(!PublicKey(key).is_valid());
        }
    }
}

#[test]
fn an_address_reads_the_same_in_any_case_and_not_at_all_when_mistyped() {
    let address = Address::from(derive_key("wallet", 0).get_public_key());
    let text = address.to_string();
    let mixed_case = format!("{}{}", &text[..20].to_uppercase(), &text[20..]);
    for form in [text.clone(), text.to_uppercase(), format!(" \t{mixed_case}\r\n")] {
        assert_eq!(form.parse(), Ok(address));
    }
    for index in 0..text.len() {
        let replacement = if &text[index..=index] == "q" { "p" } else { "q" };
        let mistyped = format!("{}{replacement}{}", &text[..index], &text[index + 1..]);
        assert!(mistyped.parse::<Address>().is_err(), "{mistyped}");
    }
    assert!(text[1..].parse::<Address>().unwrap_err().to_string().contains("found 40"));
}

#[test]
fn the_registry_takes_only_the_operators_next_valid_update() {
    let mut network = TestNetwork::new(2, Amount(1), Position(0));
    let key = derive_key("chain", 2).get_public_key();
    let admission = RegistryChange::AdmitChain {
        key,
        quota: Quota::default(),
        ledger_hash: [0; 32],
        has_replicas: true,
    };
    let apply_update = |network: &mut TestNetwork, update| {
        network.registry.apply_entry(RegistryEntry { update, retirement: None })
    };

    let forged = RegistryUpdate::sign(
        RegistryVersion(1),
        admission.clone(),
        network.registry.get_network(),
        &derive_key("chain", 0),
    );
    assert_eq!(apply_update(&mut network, forged), Err(RegistryError::InvalidSignature));
    let removal = network.sign_update(RegistryChange::RemoveChecker { checker: CheckerId(0) });
    assert!(matches!(
        apply_update(&mut network, removal),
        Err(RegistryError::InvalidThreshold { .. })
    ));
    let unpinned = network.sign_update(RegistryChange::RotateAggregatorKey { key });
    assert_eq!(apply_update(&mut network, unpinned), Err(RegistryError::InvalidRetirement));

    let update = network.sign_update(admission.clone());
    apply_update(&mut network, update.clone()).unwrap();
    assert!(matches!(apply_update(&mut network, update), Err(RegistryError::WrongVersion { .. })));
    assert_eq!(
        [0, 1].map(|version| network.registry.get_chain_count_at(RegistryVersion(version))),
        [2, 3]
    );

    let rotation = network.sign_update(RegistryChange::RotateOperatorKey { key });
    apply_update(&mut network, rotation).unwrap();
    let stale = network.sign_update(admission);
    assert_eq!(apply_update(&mut network, stale), Err(RegistryError::InvalidSignature));
}
