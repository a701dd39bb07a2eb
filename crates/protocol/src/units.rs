//! Newtypes for ids, positions, heights and amounts, with their text forms.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

/// Text that is not a valid value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not a valid {expected}: {cause}")]
pub struct ParseError {
    text: String,
    expected: &'static str,
    cause: String,
}

impl ParseError {
    /// Input is quoted in errors only up to this length.
    const MAX_QUOTED_CHARACTERS: usize = 100;

    pub(crate) fn new(text: &str, expected: &'static str, cause: impl fmt::Display) -> Self {
        let text = text.chars().take(Self::MAX_QUOTED_CHARACTERS).collect();
        Self { text, expected, cause: cause.to_string() }
    }
}

macro_rules! define_number {
    ($(#[$attribute:meta])* $name:ident($inner:ty), $description:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                let value = text.trim().parse();
                value.map(Self).map_err(|error| ParseError::new(text, $description, error))
            }
        }
    };
}

/// Defines a byte string whose text form is hexadecimal.
macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident($length:literal), $description:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text.trim()).map(Self).map_err(|error| {
                    let cause = format!("expected {} hexadecimal digits: {error}", 2 * $length);
                    $crate::ParseError::new(text, $description, cause)
                })
            }
        }
    };
}
pub(crate) use define_bytes;

define_number!(
    /// A chain's index in the registry. Never reused.
    ChainId(u32), "chain id"
);
define_number!(
    /// A checker key's index in the registry. Never reused.
    CheckerId(u16), "checker id"
);
define_number!(
    /// An epoch's index in its chain. The first header has height 0.
    Height(u64), "height"
);
define_number!(
    /// An exit's index among all exits of its source chain.
    Position(u64), "position"
);
define_number!(
    /// A quantity of a token, in its smallest unit.
    Amount(u128), "amount"
);
define_number!(
    /// The number of updates since the genesis registry.
    RegistryVersion(u32), "registry version"
);
define_bytes!(
    /// The hash of a network's genesis. Every signature covers it.
    NetworkId(32), "network id"
);
define_bytes!(
    /// Chosen by the client. One id of one sender is one transfer on its chain, forever.
    TransferId(16), "transfer id"
);

impl TransferId {
    pub const TIME_PREFIX_BYTES: usize = 6;

    /// Replaces the first 48 bits with `time_ms`, as in a version 7 UUID. A chain looks up an id that
    /// starts with the current time only among its recent ids.
    pub fn with_time_prefix(mut self, time_ms: u64) -> Self {
        let prefix = &time_ms.to_be_bytes()[size_of::<u64>() - Self::TIME_PREFIX_BYTES..];
        self.0[..Self::TIME_PREFIX_BYTES].copy_from_slice(prefix);
        self
    }

    pub fn get_time_prefix_ms(self) -> u64 {
        (u128::from_be_bytes(self.0) >> (8 * (self.0.len() - Self::TIME_PREFIX_BYTES))) as u64
    }
}

impl Height {
    /// Saturates, because no chain reaches `u64::MAX` and input must not cause a panic.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Position {
    /// Saturates: `u64::MAX` is never an exit's position.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Amount {
    pub const ZERO: Self = Self(0);

    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }
}

/// Written `issuer:index`, such as `3:0`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct TokenId {
    pub issuer: ChainId,
    pub index: u32,
}

/// The numbers sort as the ids do.
impl From<TokenId> for u64 {
    fn from(TokenId { issuer, index }: TokenId) -> Self {
        Self::from(issuer.0) << 32 | Self::from(index)
    }
}

impl From<u64> for TokenId {
    fn from(number: u64) -> Self {
        Self { issuer: ChainId((number >> 32) as u32), index: number as u32 }
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}:{}", self.issuer, self.index)
    }
}

impl FromStr for TokenId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parts = text.trim().split_once(':');
        parts
            .and_then(|(issuer, index)| {
                Some(Self { issuer: issuer.parse().ok()?, index: index.parse().ok()? })
            })
            .ok_or_else(|| ParseError::new(text, "token id", "expected issuer:index, such as 3:0"))
    }
}
