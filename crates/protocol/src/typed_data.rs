//! [`TypedData`]: the EIP-712 form of what a wallet signs, which an Ethereum wallet shows to its user.
//!
//! It has every field, so two valid operations never share a digest. Addresses and tokens are in their text form.

use std::collections::BTreeMap;

use crate::ecdsa::hash_keccak;
use crate::{
    Action, Address, Amount, ChainId, ClaimMode, Hash, NetworkId, Operation, Output, OutputTerms,
    RecordChange, Reference, TokenOperation, VersionedPolicy, encode,
};

const DIGEST_PREFIX: [u8; 2] = [0x19, 0x01];

pub enum TypedValue {
    Bool(bool),
    Uint32(u32),
    Uint64(u64),
    Uint128(u128),
    Text(String),
    Bytes(Vec<u8>),
    /// At most 32 bytes.
    FixedBytes(Vec<u8>),
    /// With the name of its items' type.
    List(&'static str, Vec<TypedValue>),
    Struct(TypedStruct),
}

pub struct TypedStruct {
    pub name: &'static str,
    pub fields: Vec<(&'static str, TypedValue)>,
}

pub struct TypedData {
    pub domain: TypedStruct,
    pub message: TypedStruct,
}

/// By the name of a struct.
type TypeHashes = BTreeMap<&'static str, Hash>;

fn pad_number(number: u128) -> Hash {
    let mut word = [0; 32];
    word[16..].copy_from_slice(&number.to_be_bytes());
    word
}

impl TypedValue {
    fn from_text(value: impl ToString) -> Self {
        Self::Text(value.to_string())
    }

    fn from_amount(amount: Amount) -> Self {
        Self::Uint128(amount.0)
    }

    /// No reference is empty.
    fn from_reference(reference: Option<&Reference>) -> Self {
        Self::from_text(reference.map_or("", Reference::as_str))
    }

    fn from_structs<T>(
        name: &'static str,
        items: &[T],
        list_fields: impl Fn(&T) -> Vec<(&'static str, Self)>,
    ) -> Self {
        let items = items.iter().map(|it| TypedStruct { name, fields: list_fields(it) });
        Self::List(name, items.map(Self::Struct).collect())
    }

    pub fn get_type_name(&self) -> String {
        match self {
            Self::Bool(_) => "bool".to_owned(),
            Self::Uint32(_) => "uint32".to_owned(),
            Self::Uint64(_) => "uint64".to_owned(),
            Self::Uint128(_) => "uint128".to_owned(),
            Self::Text(_) => "string".to_owned(),
            Self::Bytes(_) => "bytes".to_owned(),
            Self::FixedBytes(bytes) => format!("bytes{}", bytes.len()),
            Self::List(name, _) => format!("{name}[]"),
            Self::Struct(value) => value.name.to_owned(),
        }
    }

    /// Adds one instance of each struct type in the value.
    fn add_types<'a>(&'a self, types: &mut BTreeMap<&'static str, &'a TypedStruct>) {
        match self {
            Self::List(_, items) => items.iter().take(1).for_each(|item| item.add_types(types)),
            Self::Struct(value) => {
                types.extend(value.list_types().into_iter().map(|it| (it.name, it)))
            }
            _ => {}
        }
    }

    fn encode_word(&self, type_hashes: &mut TypeHashes) -> Hash {
        match self {
            Self::Bool(value) => pad_number((*value).into()),
            Self::Uint32(value) => pad_number((*value).into()),
            Self::Uint64(value) => pad_number((*value).into()),
            Self::Uint128(value) => pad_number(*value),
            Self::Text(text) => hash_keccak(text),
            Self::Bytes(bytes) => hash_keccak(bytes),
            Self::FixedBytes(bytes) => std::array::from_fn(|it| *bytes.get(it).unwrap_or(&0)),
            Self::List(_, items) => {
                let words = Vec::from_iter(items.iter().map(|item| item.encode_word(type_hashes)));
                hash_keccak(words.as_flattened())
            }
            Self::Struct(value) => value.compute_hash(type_hashes),
        }
    }
}

impl TypedStruct {
    /// Returns itself, and then by name an instance of each struct type that it contains.
    pub fn list_types(&self) -> Vec<&Self> {
        let mut types = BTreeMap::new();
        self.fields.iter().for_each(|(_, value)| value.add_types(&mut types));
        [self].into_iter().chain(types.into_values()).collect()
    }

    fn encode_type(&self) -> String {
        String::from_iter(self.list_types().into_iter().map(|Self { name, fields }| {
            let fields = fields.iter().map(|(name, it)| format!("{} {name}", it.get_type_name()));
            format!("{name}({})", Vec::from_iter(fields).join(","))
        }))
    }

    fn compute_hash(&self, type_hashes: &mut TypeHashes) -> Hash {
        let mut words =
            vec![*type_hashes.entry(self.name).or_insert_with(|| hash_keccak(self.encode_type()))];
        words.extend(self.fields.iter().map(|(_, value)| value.encode_word(type_hashes)));
        hash_keccak(words.as_flattened())
    }
}

fn list_output_fields(output: &Output) -> Vec<(&'static str, TypedValue)> {
    let Output { destination, recipient, token, amount, claim_mode, reference, terms } = output;
    // No valid lifetime is 0.
    let (is_returnable, lifetime_seconds, is_sweep) = match terms {
        OutputTerms::Final => (false, 0, false),
        OutputTerms::Returnable => (true, 0, false),
        OutputTerms::Sweep => (false, 0, true),
        OutputTerms::Lifetime { seconds } => (true, *seconds, false),
    };
    vec![
        ("destination", TypedValue::Uint32(destination.0)),
        ("recipient", TypedValue::from_text(recipient)),
        ("token", TypedValue::from_text(token)),
        ("amount", TypedValue::from_amount(*amount)),
        ("reference", TypedValue::from_reference(reference.as_ref())),
        ("manual", TypedValue::Bool(*claim_mode == ClaimMode::Manual)),
        ("returnable", TypedValue::Bool(is_returnable)),
        ("lifetimeSeconds", TypedValue::Uint32(lifetime_seconds)),
        ("sweep", TypedValue::Bool(is_sweep)),
    ]
}

fn list_change_fields(change: &RecordChange) -> Vec<(&'static str, TypedValue)> {
    let RecordChange { key, expected, record } = change;
    let expected = expected.as_ref().map(|it| [&it.run_id.0, &it.value[..]].concat());
    vec![
        ("key", TypedValue::FixedBytes(key.0.into())),
        ("expected", TypedValue::Bytes(expected.unwrap_or_default())),
        ("runId", TypedValue::FixedBytes(record.run_id.0.into())),
        ("value", TypedValue::Bytes(record.value.clone())),
    ]
}

fn describe_action(action: &Action) -> TypedStruct {
    let (name, fields) = match action {
        Action::Withdraw { outputs } => (
            "Withdraw",
            vec![("outputs", TypedValue::from_structs("Output", outputs, list_output_fields))],
        ),
        Action::Transfer { recipient, token, amount }
        | Action::TransferWithReference { recipient, token, amount, .. } => (
            "Transfer",
            vec![
                ("recipient", TypedValue::from_text(recipient)),
                ("token", TypedValue::from_text(token)),
                ("amount", TypedValue::from_amount(*amount)),
                ("reference", TypedValue::from_reference(action.get_local_reference())),
            ],
        ),
        Action::Issue { recipient, operation } => {
            let (index, amount) = operation.get_issuance();
            let mut fields = vec![
                ("recipient", TypedValue::from_text(recipient)),
                ("tokenIndex", TypedValue::Uint32(index)),
                ("amount", TypedValue::from_amount(amount)),
            ];
            match operation {
                TokenOperation::Create { cap, .. } => {
                    fields.push(("supplyCap", TypedValue::from_amount(*cap)));
                    ("CreateToken", fields)
                }
                TokenOperation::Mint { .. } => ("MintToken", fields),
            }
        }
        Action::SetRecords { held_token, changes } => (
            "SetRecords",
            vec![
                ("heldToken", TypedValue::from_text(held_token)),
                ("changes", TypedValue::from_structs("RecordChange", changes, list_change_fields)),
            ],
        ),
        Action::SetTokenAuthority { authority } => {
            ("SetTokenAuthority", vec![("authority", TypedValue::from_text(authority))])
        }
        Action::SetWallet { wallet, state } => (
            "SetWallet",
            vec![
                ("wallet", TypedValue::from_text(wallet)),
                ("state", TypedValue::from_text(state.get_name())),
            ],
        ),
        Action::RequireOpenWallets { is_required } => {
            ("RequireOpenWallets", vec![("required", TypedValue::Bool(*is_required))])
        }
    };
    TypedStruct { name, fields }
}

impl TypedData {
    /// Adds the fields with which every message starts.
    fn new(network: NetworkId, sender: Address, chain: ChainId, content: TypedStruct) -> Self {
        let domain = vec![
            ("name", TypedValue::from_text("Buttonwood")),
            ("version", TypedValue::from_text("2")),
            ("salt", TypedValue::FixedBytes(network.0.into())),
        ];
        let mut fields =
            vec![("sender", TypedValue::from_text(sender)), ("chain", TypedValue::Uint32(chain.0))];
        fields.extend(content.fields);
        Self {
            domain: TypedStruct { name: "EIP712Domain", fields: domain },
            message: TypedStruct { fields, ..content },
        }
    }

    pub(crate) fn from_operation(network: NetworkId, sender: Address, it: &Operation) -> Self {
        let Operation { chain, transfer_id, valid_until_ms, guard, action } = it;
        let mut content = describe_action(action);
        content.fields.extend([
            ("transferId", TypedValue::FixedBytes(transfer_id.0.into())),
            ("validUntilMs", TypedValue::Uint64(*valid_until_ms)),
            ("guard", TypedValue::Bytes(guard.as_ref().map(encode).unwrap_or_default())),
        ]);
        Self::new(network, sender, *chain, content)
    }

    /// A policy can have 30,000 entries, so the message has its hash.
    pub(crate) fn from_policy(
        network: NetworkId,
        sender: Address,
        chain: ChainId,
        next: &VersionedPolicy,
    ) -> Self {
        let fields = vec![
            ("version", TypedValue::Uint64(next.version)),
            ("policyHash", TypedValue::FixedBytes(next.compute_hash(chain).into())),
        ];
        Self::new(network, sender, chain, TypedStruct { name: "SetClaimPolicy", fields })
    }

    /// Returns the Keccak-256 hash that an Ethereum key signs.
    pub fn compute_digest(&self) -> Hash {
        let hashes = [&self.domain, &self.message].map(|it| it.compute_hash(&mut BTreeMap::new()));
        hash_keccak([&DIGEST_PREFIX, hashes.as_flattened()].concat())
    }
}
