//! The protocol's types as releases 0.1.0 to 0.3.0 derived their encodings.
//!
//! They now have hand-written encoders, which the schema cannot read. So the schema is checked against
//! the structs here, and the encoders against these structs, field by field: a round trip of a sample
//! does not notice two swapped fields.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_fuzz::encodings::generate_encodings;
use buttonwood_protocol::limits::{MAX_EPOCH_CLAIMS, MAX_OUTFLOW_LIMITS};
use buttonwood_protocol::{
    self as current, Action, Address, Amount, Certificate, ChainId, CheckerId, ClaimMode,
    ClaimReturn, EpochInput, Exit, GenesisChain, Hash, OutflowLimit, OutputTerms, PaymentTerms,
    ProtocolVersion, PrunedState, PublicKey, RegistryVersion, Signature, TokenId, TokenListing,
    TransferId, VersionedPolicy, WalletKey, decode, encode, read_list,
};

#[derive(BorshSerialize, BorshDeserialize)]
struct Attestation {
    checker: CheckerId,
    registry_version: RegistryVersion,
    signature: Signature,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ChainRules {
    outflow_limits: BTreeMap<TokenId, OutflowLimit>,
    authority_replacement: Option<(RegistryVersion, Address)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct EpochExtension {
    #[borsh(deserialize_with = "read_list::<MAX_OUTFLOW_LIMITS, _, _>")]
    outflow_limits: Vec<(TokenId, OutflowLimit)>,
    new_authority: Option<Address>,
    #[borsh(deserialize_with = "read_list::<MAX_EPOCH_CLAIMS, _, _>")]
    returns: Vec<ClaimReturn>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct EpochTransfers {
    certificate: Arc<Certificate>,
    transfers: Vec<Exit>,
    witness_bytes: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Genesis {
    time_ms: u64,
    operator_key: PublicKey,
    aggregator_key: PublicKey,
    attestation_threshold: u8,
    checker_keys: Vec<PublicKey>,
    chains: Vec<GenesisChain>,
    listed_tokens: Vec<TokenListing>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Operation {
    chain: ChainId,
    transfer_id: TransferId,
    valid_until_ms: u64,
    action: Action,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Output {
    destination: ChainId,
    recipient: Address,
    token: TokenId,
    amount: Amount,
    claim_mode: ClaimMode,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Payment {
    sender: Address,
    recipient: Address,
    token: TokenId,
    amount: Amount,
    transfer_id: TransferId,
    claim_mode: ClaimMode,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PolicyUpdate {
    signer: WalletKey,
    chain: ChainId,
    next: VersionedPolicy,
    signature: Signature,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SignedOperation {
    signer: WalletKey,
    operation: Operation,
    signature: Signature,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Witness {
    version: u8,
    previous: PrunedState,
    input: EpochInput,
    #[borsh(deserialize_with = "decode_retirement_proofs")]
    retirement_proofs: Vec<Vec<Hash>>,
}

fn decode_retirement_proofs(reader: &mut impl Read) -> io::Result<Vec<Vec<Hash>>> {
    Vec::deserialize_reader(reader)
}

/// Checks that the current type with the released one's fields, and these values of its new fields,
/// has the released one's bytes. `is_valid` excludes values that no release has accepted.
macro_rules! check_layout {
    ($name:ident { $($field:ident),* } { $($new_field:ident: $value:expr),* }) => {
        check_layout!($name { $($field),* } { $($new_field: $value),* }, |_| true)
    };
    ($name:ident { $($field:ident),* } { $($new_field:ident: $value:expr),* }, $is_valid:expr) => {{
        let is_valid: fn(&$name) -> bool = $is_valid;
        let mut samples = generate_encodings::<$name>();
        samples.retain(|bytes| is_valid(&decode(bytes).unwrap()));
        assert!(samples.len() >= 3, "{} has {} samples", stringify!($name), samples.len());
        for bytes in samples {
            let $name { $($field),* } = decode(&bytes).unwrap();
            let expected = current::$name { $($field,)* $($new_field: $value),* };
            assert_eq!(hex::encode(encode(&expected)), hex::encode(&bytes), "{expected:?}");
            assert_eq!(decode::<current::$name>(&bytes).unwrap(), expected);
        }
    }};
}

#[test]
fn hand_written_encoders_keep_the_released_layouts() {
    check_layout!(Attestation { checker, registry_version, signature } { return_count: 0 });
    check_layout!(ChainRules { outflow_limits, authority_replacement } { successor: None });
    check_layout!(EpochExtension { outflow_limits, new_authority, returns } { refunds: Vec::new() });
    check_layout!(
        EpochTransfers { certificate, transfers, witness_bytes } { returned_claims: Vec::new() }
    );
    check_layout!(
        Genesis {
            time_ms, operator_key, aggregator_key, attestation_threshold, checker_keys, chains,
            listed_tokens
        } { protocol_version: ProtocolVersion::V1 },
        |genesis| genesis.attestation_threshold > 0
    );
    check_layout!(Operation { chain, transfer_id, valid_until_ms, action } { guard: None });
    check_layout!(
        Output { destination, recipient, token, amount, claim_mode }
        { reference: None, terms: OutputTerms::Final }
    );
    check_layout!(
        Payment { sender, recipient, token, amount, transfer_id, claim_mode }
        { reference: None, terms: PaymentTerms::Final }
    );
    check_layout!(
        Witness { version, previous, input, retirement_proofs } {},
        |witness| witness.version == 1
    );
}

#[test]
fn an_ed25519_wallets_messages_keep_the_released_layouts() {
    let (signer, signature) = (WalletKey::Ed25519(PublicKey([1; _])), Signature([2; _]));
    let (chain, transfer_id, valid_until_ms) = (ChainId(3), TransferId([4; _]), 5);
    let action = Action::new_transfer(Address([6; _]), 7.into(), Amount(8), None);
    let operation = Operation { chain, transfer_id, valid_until_ms, action: action.clone() };
    let bytes = encode(&SignedOperation { signer: signer.clone(), operation, signature });
    let operation = current::Operation { chain, transfer_id, valid_until_ms, guard: None, action };
    let expected =
        current::SignedOperation { signer: signer.clone(), operation, signature: signature.into() };
    assert_eq!(encode(&expected), bytes);
    assert_eq!(decode(&bytes), Ok(expected));

    let next = VersionedPolicy { version: 9, ..Default::default() };
    let bytes =
        encode(&PolicyUpdate { signer: signer.clone(), chain, next: next.clone(), signature });
    let expected = current::PolicyUpdate { signer, chain, next, signature: signature.into() };
    assert_eq!(encode(&expected), bytes);
    assert_eq!(decode(&bytes), Ok(expected));
}
