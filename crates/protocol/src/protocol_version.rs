//! [`ProtocolVersion`]: which encodings a chain may use, and which a program can read.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProtocolVersion {
    /// That of releases 0.1.0 to 0.3.0.
    V1,
    /// Adds references, records, outflow limits and changes of the token authority.
    V2,
}

impl ProtocolVersion {
    pub const LATEST: Self = Self::V2;

    pub const fn to_number(self) -> u8 {
        self as u8 + 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("protocol version {0} is unknown; expected 1 or 2")]
pub struct UnknownProtocolVersion(pub u8);

impl TryFrom<u8> for ProtocolVersion {
    type Error = UnknownProtocolVersion;

    fn try_from(number: u8) -> Result<Self, UnknownProtocolVersion> {
        match number {
            1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            _ => Err(UnknownProtocolVersion(number)),
        }
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.to_number().fmt(formatter)
    }
}
