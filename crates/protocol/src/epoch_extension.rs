//! [`EpochExtension`]: the part of an epoch's input that protocol version 1 lacks.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::read_list;
use crate::limits::{MAX_EPOCH_CLAIMS, MAX_EPOCH_REFUNDS, MAX_OUTFLOW_LIMITS};
use crate::{Address, ClaimReturn, OutflowLimit, Refund, TokenId};

/// It repeats what the epoch needs of the registry, so executing, replaying or regenerating an epoch
/// needs none. A checker compares the two.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochExtension {
    /// In strictly ascending order of token, with the limit of every token that the epoch withdraws.
    #[borsh(deserialize_with = "read_list::<MAX_OUTFLOW_LIMITS, _, _>")]
    pub outflow_limits: Vec<(TokenId, OutflowLimit)>,
    /// The token authority from the start of this epoch, if the registry has replaced it since the
    /// previous header's version.
    pub new_authority: Option<Address>,
    /// The claims that the epoch returns instead of crediting them.
    #[borsh(deserialize_with = "read_list::<MAX_EPOCH_CLAIMS, _, _>")]
    pub returns: Vec<ClaimReturn>,
    #[borsh(deserialize_with = "read_list::<MAX_EPOCH_REFUNDS, _, _>")]
    pub refunds: Vec<Refund>,
}

impl EpochExtension {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
