//! ECDSA keys of wallets: P-256 over a statement, and Ethereum's secp256k1 over a typed-data digest.
//!
//! A signature is `r` and `s`, big-endian, and `s` is at most half of the group order. An Ethereum
//! signature has the parity of its point's `y` in the highest bit of `s`, as in ERC-2098.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use k256::ecdsa::RecoveryId;
use p256::ecdsa::signature::Verifier;
use p256::pkcs8::DecodePublicKey;
use sha3::{Digest, Keccak256};

use crate::units::define_bytes;
use crate::{Hash, ParseError, Signature};

const PARITY_BYTE_INDEX: usize = 32;
const PARITY_BIT: u8 = 0x80;

define_bytes!(
    /// A compressed SEC 1 point.
    P256Key(33),
    "P-256 key"
);

/// The last 20 bytes of the Keccak-256 hash of a secp256k1 point. It is written as in ERC-55.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EthereumAddress(pub [u8; 20]);

pub(crate) fn hash_keccak(bytes: impl AsRef<[u8]>) -> Hash {
    Keccak256::digest(bytes).into()
}

impl P256Key {
    pub(crate) fn from_point(point: &p256::ecdsa::VerifyingKey) -> Self {
        Self(point.to_sec1_point(true).as_bytes().try_into().expect("a point has 33 bytes"))
    }

    pub(crate) fn from_spki(der: &[u8]) -> Option<Self> {
        Some(Self::from_point(&p256::PublicKey::from_public_key_der(der).ok()?.into()))
    }

    fn decompress_point(&self) -> Option<p256::ecdsa::VerifyingKey> {
        // The library also reads the compact form, whose first byte is 5.
        matches!(self.0[0], 2 | 3).then_some(())?;
        p256::ecdsa::VerifyingKey::from_sec1_bytes(&self.0).ok()
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.decompress_point().is_some()
    }

    pub(crate) fn verify_signature(&self, message: &[u8], signature: &Signature) -> bool {
        p256::ecdsa::Signature::from_slice(&signature.0).is_ok_and(|signature| {
            signature.normalize_s() == signature
                && self.decompress_point().is_some_and(|it| it.verify(message, &signature).is_ok())
        })
    }
}

/// Returns the protocol's form of `r` and `s` as 64 bytes, or of their DER encoding.
pub(crate) fn list_p256_forms(bytes: &[u8]) -> Vec<Signature> {
    use p256::ecdsa::Signature as Parsed;
    let parsed = [Parsed::from_slice(bytes), Parsed::from_der(bytes)].into_iter().flatten();
    parsed.map(|signature| Signature(signature.normalize_s().to_bytes().into())).collect()
}

impl EthereumAddress {
    pub(crate) fn from_point(point: &k256::ecdsa::VerifyingKey) -> Self {
        let hash = hash_keccak(&point.to_sec1_point(false).as_bytes()[1..]);
        Self(*hash.last_chunk().expect("a hash has 32 bytes"))
    }

    pub(crate) fn from_spki(der: &[u8]) -> Option<Self> {
        Some(Self::from_point(&k256::PublicKey::from_public_key_der(der).ok()?.into()))
    }

    pub(crate) fn verify_signature(&self, digest: &Hash, Signature(bytes): &Signature) -> bool {
        let (mut bytes, is_y_odd) = (*bytes, bytes[PARITY_BYTE_INDEX] & PARITY_BIT != 0);
        bytes[PARITY_BYTE_INDEX] &= !PARITY_BIT;
        let recovery_id = RecoveryId::new(is_y_odd, false);
        k256::ecdsa::Signature::from_slice(&bytes).is_ok_and(|signature| {
            signature.normalize_s() == signature
                && k256::ecdsa::VerifyingKey::recover_from_prehash(digest, &signature, recovery_id)
                    .is_ok_and(|point| Self::from_point(&point) == *self)
        })
    }
}

/// Negating `s` also negates the point whose parity is `is_y_odd`.
pub(crate) fn to_compact_form(signature: k256::ecdsa::Signature, is_y_odd: bool) -> Signature {
    let normalized = signature.normalize_s();
    let mut bytes: [u8; 64] = normalized.to_bytes().into();
    if is_y_odd != (normalized != signature) {
        bytes[PARITY_BYTE_INDEX] |= PARITY_BIT;
    }
    Signature(bytes)
}

/// Returns the protocol's form of the 64 bytes of ERC-2098, or of `r`, `s` and a byte `v`.
pub(crate) fn parse_ethereum_signature(bytes: &[u8]) -> Option<Signature> {
    let (scalars, is_y_odd) = match bytes.split_first_chunk()? {
        (compact, []) => return Some(Signature(*compact)),
        (scalars, [0 | 27]) => (scalars, false),
        (scalars, [1 | 28]) => (scalars, true),
        _ => return None,
    };
    Some(to_compact_form(k256::ecdsa::Signature::from_slice(scalars).ok()?, is_y_odd))
}

/// Adds both parities of a signature that has none, which is what a hardware module returns.
pub(crate) fn list_ethereum_forms(bytes: &[u8]) -> Vec<Signature> {
    use k256::ecdsa::Signature as Parsed;
    let parsed = [Parsed::from_slice(bytes), Parsed::from_der(bytes)].into_iter().flatten();
    let forms = parsed.flat_map(|it| [false, true].map(|is_y_odd| to_compact_form(it, is_y_odd)));
    parse_ethereum_signature(bytes).into_iter().chain(forms).collect()
}

impl fmt::Display for EthereumAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let digits = hex::encode(self.0);
        let hash_digits = hex::encode(hash_keccak(&digits));
        let cased = digits.chars().zip(hash_digits.chars()).map(|(digit, hash_digit)| {
            if hash_digit >= '8' { digit.to_ascii_uppercase() } else { digit }
        });
        write!(formatter, "0x{}", String::from_iter(cased))
    }
}

impl fmt::Debug for EthereumAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for EthereumAddress {
    type Err = ParseError;

    /// Text in mixed case must have the checksum of ERC-55.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let refuse = |cause| ParseError::new(text, "Ethereum address", cause);
        let digits = text.trim().strip_prefix("0x").unwrap_or_default();
        let address = hex::FromHex::from_hex(digits).map(Self);
        let address = address.map_err(|_| refuse("expected 0x and 40 hexadecimal digits"))?;
        let forms =
            [digits.to_lowercase(), digits.to_uppercase(), address.to_string().split_off(2)];
        let has_checksum = forms.iter().any(|form| form == digits);
        has_checksum
            .then_some(address)
            .ok_or_else(|| refuse("it is mistyped: its checksum is wrong"))
    }
}
