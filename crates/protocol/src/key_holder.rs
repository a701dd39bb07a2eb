//! [`KeyHolder`]: a party whose signing key the registry lists, and the change that rotates that key.

use std::fmt;
use std::str::FromStr;

use crate::{ChainId, CheckerId, GroupId, NodeId, ParseError, PublicKey, RegistryChange};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyHolder {
    Operator,
    Aggregator,
    Chain(ChainId),
    Checker(CheckerId),
}

impl NodeId {
    /// Returns `None` for a node that signs nothing.
    pub fn get_key_holder(self) -> Option<KeyHolder> {
        match self {
            Self::Operator => Some(KeyHolder::Operator),
            Self::Replica { group: GroupId::Aggregator, .. } => Some(KeyHolder::Aggregator),
            Self::Replica { group: GroupId::Chain(chain), .. } => Some(KeyHolder::Chain(chain)),
            Self::Checker(index) => Some(KeyHolder::Checker(CheckerId(index))),
            Self::Relayer(_) | Self::Gateway(_) | Self::Supervisor(_) | Self::Archiver => None,
        }
    }
}

impl RegistryChange {
    pub fn new_rotation(holder: KeyHolder, key: PublicKey) -> Self {
        match holder {
            KeyHolder::Operator => Self::RotateOperatorKey { key },
            KeyHolder::Aggregator => Self::RotateAggregatorKey { key },
            KeyHolder::Chain(chain) => Self::RotateChainKey { chain, key },
            KeyHolder::Checker(checker) => Self::RotateCheckerKey { checker, key },
        }
    }

    /// The inverse of [`Self::new_rotation`].
    pub fn get_rotation(&self) -> Option<(KeyHolder, PublicKey)> {
        match *self {
            Self::RotateOperatorKey { key } => Some((KeyHolder::Operator, key)),
            Self::RotateAggregatorKey { key } | Self::RevertCheckpoints { key, .. } => {
                Some((KeyHolder::Aggregator, key))
            }
            Self::RotateChainKey { chain, key } => Some((KeyHolder::Chain(chain), key)),
            Self::RotateCheckerKey { checker, key } => Some((KeyHolder::Checker(checker), key)),
            _ => None,
        }
    }
}

impl fmt::Display for KeyHolder {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Operator => write!(formatter, "operator"),
            Self::Aggregator => write!(formatter, "aggregator"),
            Self::Chain(chain) => write!(formatter, "chain-{chain}"),
            Self::Checker(checker) => write!(formatter, "checker-{checker}"),
        }
    }
}

impl FromStr for KeyHolder {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let holder = match text.trim().split('-').collect::<Vec<_>>()[..] {
            ["operator"] => Some(Self::Operator),
            ["aggregator"] => Some(Self::Aggregator),
            ["chain", chain] => chain.parse().ok().map(Self::Chain),
            ["checker", checker] => checker.parse().ok().map(Self::Checker),
            _ => None,
        };
        let cause = "expected operator, aggregator, or a name such as chain-7 or checker-1";
        holder.ok_or_else(|| ParseError::new(text, "key holder", cause))
    }
}
