//! [`FormatVersion`]: the one number that covers the messages between nodes and a replica's data.
//!
//! `docs/compatibility.md` has the rules for adding one.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct FormatVersion(pub u16);

impl FormatVersion {
    /// The lowest version that this executable sends and writes. It still opens the data of lower ones.
    pub const MIN: Self = Self(5);
    /// The highest version that this release supports. Node code asks
    /// [`Host::get_max_format_version`](crate::Host::get_max_format_version) instead.
    pub const MAX: Self = Self(5);
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::MIN
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Data or a request needs a later release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "format version {version} is above {max_version}, the highest that this executable supports"
)]
pub struct UnsupportedFormat {
    pub version: FormatVersion,
    pub max_version: FormatVersion,
}
