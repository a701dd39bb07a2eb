//! A wallet's key, and the signature that spends from it.

use std::cell::LazyCell;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::ecdsa::{list_p256_forms, parse_ethereum_signature};
use crate::keys::Statement;
use crate::limits::MAX_WALLET_HOLDERS;
use crate::units::define_bytes;
use crate::{
    EthereumAddress, Hash, P256Key, ParseError, PublicKey, Signature, TypedData, read_list,
};

const THRESHOLD_KEY_TAG: u8 = 3;
/// The DER bytes before an Ed25519 key in a `SubjectPublicKeyInfo` (RFC 8410).
const ED25519_SPKI_HEADER: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];

// The time of one verification, in the 15 us that a sequencer estimates for an Ed25519 operation.
// See `journal/product/wallet-keys.md`.
const UNBATCHED_ED25519_COST: usize = 4;
const P256_COST: usize = 16;
const ETHEREUM_COST: usize = 8;

/// A wallet's public key. The variant names the signature scheme.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WalletKey {
    Ed25519(PublicKey),
    P256(P256Key),
    Ethereum(EthereumAddress),
    Threshold(Arc<ThresholdKey>),
}

define_bytes!(
    /// Chosen after the holders' keys, so that no holder can search for a key with a colliding address.
    ThresholdSalt(16),
    "salt"
);

/// Any `threshold` of its holders sign together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct ThresholdKey {
    threshold: u8,
    salt: ThresholdSalt,
    holders: Vec<WalletKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ThresholdKeyError {
    #[error("the wallet has {0} holders; expected 1 to {MAX_WALLET_HOLDERS}")]
    HolderCount(usize),
    #[error("the threshold is {threshold}; expected 1 to the number of holders, {holder_count}")]
    Threshold { threshold: u8, holder_count: usize },
    #[error("holder {0} has the key of an earlier holder")]
    RepeatedHolder(usize),
    #[error("a holder's key is itself a threshold key")]
    NestedKey,
}

/// Its encoding has no tag: the wallet's key decides the variant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WalletSignature {
    Single(Signature),
    /// Each with its holder's index.
    Threshold(Vec<(u8, Signature)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    #[error("the signature is not the signer's")]
    Invalid,
    #[error("the wallet needs exactly {threshold} signatures, but there are {signature_count}")]
    Count { threshold: u8, signature_count: usize },
    #[error("the holders' indexes are not strictly ascending and below their count")]
    Order,
    #[error("the signature of holder {0} is not that holder's")]
    InvalidHolder(u8),
}

impl ThresholdKey {
    pub fn new(
        threshold: u8,
        salt: ThresholdSalt,
        holders: Vec<WalletKey>,
    ) -> Result<Self, ThresholdKeyError> {
        let holder_count = holders.len();
        if !(1..=MAX_WALLET_HOLDERS).contains(&holder_count) {
            return Err(ThresholdKeyError::HolderCount(holder_count));
        }
        if !(1..=holder_count).contains(&threshold.into()) {
            return Err(ThresholdKeyError::Threshold { threshold, holder_count });
        }
        if holders.iter().any(|holder| matches!(holder, WalletKey::Threshold(_))) {
            return Err(ThresholdKeyError::NestedKey);
        }
        match (0..holder_count).find(|index| holders[..*index].contains(&holders[*index])) {
            Some(index) => Err(ThresholdKeyError::RepeatedHolder(index)),
            None => Ok(Self { threshold, salt, holders }),
        }
    }

    pub fn get_salt(&self) -> ThresholdSalt {
        self.salt
    }
}

fn refuse_encoding(error: ThresholdKeyError) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

/// Refuses a nested key before it reads that, so no input makes the decoder recurse.
struct HolderKey(WalletKey);

impl BorshDeserialize for HolderKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            THRESHOLD_KEY_TAG => Err(refuse_encoding(ThresholdKeyError::NestedKey)),
            tag => WalletKey::deserialize_variant(reader, tag).map(Self),
        }
    }
}

impl BorshDeserialize for ThresholdKey {
    #[cold]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (threshold, salt) = <_>::deserialize_reader(reader)?;
        let holders = read_list::<MAX_WALLET_HOLDERS, HolderKey, _>(reader)?;
        Self::new(threshold, salt, holders.into_iter().map(|it| it.0).collect())
            .map_err(refuse_encoding)
    }
}

impl From<ThresholdKey> for WalletKey {
    fn from(key: ThresholdKey) -> Self {
        Self::Threshold(Arc::new(key))
    }
}

impl From<Signature> for WalletSignature {
    #[inline]
    fn from(signature: Signature) -> Self {
        Self::Single(signature)
    }
}

impl BorshSerialize for WalletSignature {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Single(signature) => signature.serialize(writer),
            Self::Threshold(signatures) => signatures.serialize(writer),
        }
    }
}

impl WalletSignature {
    /// Decodes a signature of `signer`.
    #[inline]
    pub fn read_from<R: io::Read>(reader: &mut R, signer: &WalletKey) -> io::Result<Self> {
        match signer {
            WalletKey::Threshold(_) => {
                read_list::<MAX_WALLET_HOLDERS, _, _>(reader).map(Self::Threshold)
            }
            _ => Signature::deserialize_reader(reader).map(Self::Single),
        }
    }
}

impl WalletKey {
    /// Reads the DER encoding of an Ed25519, P-256 or secp256k1 `SubjectPublicKeyInfo`.
    pub fn from_spki(der: &[u8]) -> Option<Self> {
        if let Some(key) = der.strip_prefix(&ED25519_SPKI_HEADER) {
            return Some(Self::Ed25519(PublicKey(key.try_into().ok()?))).filter(Self::is_valid);
        }
        let read_ethereum = || EthereumAddress::from_spki(der).map(Self::Ethereum);
        P256Key::from_spki(der).map(Self::P256).or_else(read_ethereum)
    }

    /// Returns whether protocol version 1 has the key's scheme.
    #[inline]
    pub fn is_ed25519(&self) -> bool {
        matches!(self, Self::Ed25519(_))
    }

    /// Returns whether each holder's key is a point that can sign. Of an Ethereum address, only the placeholder 0 is refused.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Ed25519(key) => key.is_valid(),
            Self::P256(key) => key.is_valid(),
            Self::Ethereum(address) => address.0 != [0; _],
            Self::Threshold(key) => key.holders.iter().all(Self::is_valid),
        }
    }

    /// Any key but a threshold key is its own only holder.
    pub fn get_holders(&self) -> &[Self] {
        match self {
            Self::Threshold(key) => &key.holders,
            key => std::slice::from_ref(key),
        }
    }

    /// Returns the holders that `signature` names. It verifies nothing.
    pub fn list_signing_holders(&self, signature: &WalletSignature) -> Vec<&Self> {
        let WalletSignature::Threshold(pairs) = signature else { return vec![self] };
        pairs.iter().filter_map(|(index, _)| self.get_holders().get(usize::from(*index))).collect()
    }

    /// Returns how many holders sign.
    pub fn get_threshold(&self) -> usize {
        match self {
            Self::Threshold(key) => key.threshold.into(),
            _ => 1,
        }
    }

    /// Returns the most work of verifying a signature outside a batch, in Ed25519 operations.
    pub(crate) fn compute_verification_cost(&self) -> usize {
        match self {
            Self::Ed25519(_) => UNBATCHED_ED25519_COST,
            Self::P256(_) => P256_COST,
            Self::Ethereum(_) => ETHEREUM_COST,
            Self::Threshold(key) => {
                let costs = key.holders.iter().map(Self::compute_verification_cost);
                usize::from(key.threshold) * costs.max().unwrap_or(1)
            }
        }
    }

    /// Returns the protocol's form of a signature in a form that needs no message to convert: any of
    /// Ed25519 and P-256, Ethereum's 64 or 65 bytes, or the encoded list of a threshold key.
    pub fn parse_signature(&self, mut bytes: &[u8]) -> Option<WalletSignature> {
        match self {
            Self::P256(_) => list_p256_forms(bytes).first().copied().map(Into::into),
            Self::Ethereum(_) => parse_ethereum_signature(bytes).map(Into::into),
            _ => WalletSignature::read_from(&mut bytes, self).ok().filter(|_| bytes.is_empty()),
        }
    }

    /// Verifies a holder's signature. Only an Ethereum key calls `get_typed_digest`.
    pub(crate) fn verify_holder(
        &self,
        signature: &Signature,
        statement: Statement,
        get_typed_digest: impl FnOnce() -> Hash,
    ) -> bool {
        match self {
            Self::Ed25519(key) => statement.to_check(*key, *signature).is_valid(),
            Self::P256(key) => key.verify_signature(statement.as_bytes(), signature),
            Self::Ethereum(address) => address.verify_signature(&get_typed_digest(), signature),
            Self::Threshold(_) => false,
        }
    }

    /// `statement` and the result of `build_typed_data` are two forms of one message.
    pub(crate) fn verify_signature(
        &self,
        signature: &WalletSignature,
        statement: Statement,
        build_typed_data: impl FnOnce() -> TypedData,
    ) -> Result<(), SignatureError> {
        let typed_digest = LazyCell::new(|| build_typed_data().compute_digest());
        let is_valid =
            |key: &Self, signature| key.verify_holder(signature, statement, || *typed_digest);
        let (ThresholdKey { threshold, holders, .. }, signatures) = match (self, signature) {
            (Self::Threshold(key), WalletSignature::Threshold(signatures)) => (&**key, signatures),
            (key, WalletSignature::Single(signature)) if is_valid(key, signature) => return Ok(()),
            _ => return Err(SignatureError::Invalid),
        };
        let (threshold, signature_count) = (*threshold, signatures.len());
        if signature_count != usize::from(threshold) {
            return Err(SignatureError::Count { threshold, signature_count });
        }
        if !signatures.is_sorted_by(|earlier, later| earlier.0 < later.0)
            || signatures.iter().any(|(index, _)| usize::from(*index) >= holders.len())
        {
            return Err(SignatureError::Order);
        }
        match signatures.iter().find(|(index, it)| !is_valid(&holders[usize::from(*index)], it)) {
            Some((index, _)) => Err(SignatureError::InvalidHolder(*index)),
            None => Ok(()),
        }
    }
}

impl fmt::Display for WalletKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Ed25519(key) => write!(formatter, "ed25519:{key}"),
            Self::P256(key) => write!(formatter, "p256:{key}"),
            Self::Ethereum(address) => write!(formatter, "{address}"),
            Self::Threshold(key) => {
                write!(formatter, "threshold:{}", hex::encode(crate::encode(key)))
            }
        }
    }
}

impl FromStr for WalletKey {
    type Err = ParseError;

    /// Refuses a key that [`Self::is_valid`] refuses, because nobody could spend from its address.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let refuse = |cause: &dyn fmt::Display| ParseError::new(text, "wallet key", cause);
        let key = match text.trim().split_once(':') {
            Some(("ed25519", key)) => Self::Ed25519(key.parse()?),
            Some(("p256", key)) => Self::P256(key.parse()?),
            Some(("threshold", key)) => Self::Threshold(
                crate::decode(&hex::decode(key).map_err(|error| refuse(&error))?)
                    .map_err(|error| refuse(&error))?,
            ),
            None if text.trim().starts_with("0x") => Self::Ethereum(text.parse()?),
            _ => return Err(refuse(&"expected ed25519:HEX, p256:HEX, threshold:HEX or 0xADDRESS")),
        };
        key.is_valid()
            .then_some(key)
            .ok_or_else(|| refuse(&"it is not a usable point of its curve"))
    }
}
