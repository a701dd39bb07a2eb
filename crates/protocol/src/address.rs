//! Wallet addresses, with their checksummed text form.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{Domain, hash_value, hash_values};
use crate::{Hash, ParseError, PublicKey, WalletKey};

const ADDRESS_PREFIX: Hrp = Hrp::parse_unchecked("bw");
/// The prefix, the separator, 32 data characters and 6 checksum characters.
const ADDRESS_TEXT_LENGTH: usize = 41;

impl WalletKey {
    pub fn compute_address(&self) -> Address {
        truncate_to_address(hash_value(Domain::Address, self))
    }
}

/// Returns the address of each of the Ed25519 `keys`, in a batch.
#[inline]
pub fn compute_addresses(keys: impl IntoIterator<Item = PublicKey>) -> Vec<Address> {
    hash_wallet_keys(keys.into_iter().map(tag_ed25519_key))
}

/// Has the encoding of [`WalletKey::Ed25519`], without a branch on the scheme.
#[inline(always)]
pub(crate) fn tag_ed25519_key(key: PublicKey) -> (u8, PublicKey) {
    (0, key)
}

/// Each of `keys` encodes as a [`WalletKey`].
#[inline]
pub(crate) fn hash_wallet_keys(keys: impl IntoIterator<Item: BorshSerialize>) -> Vec<Address> {
    hash_values(Domain::Address, keys).into_iter().map(truncate_to_address).collect()
}

fn truncate_to_address(hash: Hash) -> Address {
    Address(std::array::from_fn(|index| hash[index]))
}

/// The first 20 bytes of the hash of a [`WalletKey`]. Written in bech32m with the prefix `bw`.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Address(pub [u8; 20]);

impl Address {
    /// The numbers sort as the bytes do. Comparing or hashing them needs no call, unlike a byte array.
    #[inline(always)]
    fn to_numbers(self) -> (u128, u32) {
        let (high, low) = (self.0.first_chunk(), self.0.last_chunk());
        let (high, low) = high.zip(low).expect("an address has 20 bytes");
        (u128::from_be_bytes(*high), u32::from_be_bytes(*low))
    }
}

impl Ord for Address {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.to_numbers().cmp(&other.to_numbers())
    }
}

impl PartialOrd for Address {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl std::hash::Hash for Address {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.to_numbers().hash(state);
    }
}

impl From<PublicKey> for Address {
    fn from(key: PublicKey) -> Self {
        WalletKey::Ed25519(key).compute_address()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        bech32::encode_lower_to_fmt::<Bech32m, _>(formatter, ADDRESS_PREFIX, &self.0)
            .map_err(|_| fmt::Error)
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Address {
    type Err = ParseError;

    /// Ignores case and surrounding white space. The checksum still catches a mistyped character.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let refuse = |cause: &dyn fmt::Display| ParseError::new(text, "address", cause);
        let trimmed = text.trim();
        if trimmed.len() != ADDRESS_TEXT_LENGTH {
            let length = trimmed.chars().count();
            return Err(refuse(&format!(
                "expected {ADDRESS_TEXT_LENGTH} ASCII characters, found {length} characters"
            )));
        }
        let lowercase = trimmed.to_ascii_lowercase();
        let decoded = CheckedHrpstring::new::<Bech32m>(&lowercase)
            .map_err(|error| refuse(&format!("it may be mistyped ({error})")))?;
        let bytes = decoded.byte_iter().collect::<Vec<_>>().try_into();
        match bytes {
            Ok(bytes) if decoded.hrp() == ADDRESS_PREFIX => Ok(Self(bytes)),
            _ => Err(refuse(&"expected the prefix bw1")),
        }
    }
}
