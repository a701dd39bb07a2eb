//! [`EpochExtension`]: the part of an epoch's input that protocol version 1 lacks.

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::encoding::{read_flagged_option, read_list, write_flagged_option};
use crate::limits::{MAX_EPOCH_CLAIMS, MAX_EPOCH_REFUNDS, MAX_OUTFLOW_LIMITS};
use crate::{Address, ClaimReturn, OutflowLimit, Refund, TokenId};

/// It repeats what the epoch needs of the registry, so executing, replaying or regenerating an epoch
/// needs none. A checker compares the two.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EpochExtension {
    /// In strictly ascending order of token, with the limit of every token that the epoch withdraws.
    pub outflow_limits: Vec<(TokenId, OutflowLimit)>,
    /// The token authority from the start of this epoch, if the registry has replaced it since the
    /// previous header's version.
    pub new_authority: Option<Address>,
    /// The claims that the epoch returns instead of crediting them.
    pub returns: Vec<ClaimReturn>,
    /// Encoded only if there are any, which the tag of `new_authority` announces.
    pub refunds: Vec<Refund>,
}

impl EpochExtension {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl BorshSerialize for EpochExtension {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { outflow_limits, new_authority, returns, refunds } = self;
        outflow_limits.serialize(writer)?;
        write_flagged_option(new_authority, !refunds.is_empty(), writer)?;
        returns.serialize(writer)?;
        if refunds.is_empty() { Ok(()) } else { refunds.serialize(writer) }
    }
}

impl BorshDeserialize for EpochExtension {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let outflow_limits = read_list::<MAX_OUTFLOW_LIMITS, _, _>(reader)?;
        let (new_authority, has_refunds) = read_flagged_option(reader)?;
        let returns = read_list::<MAX_EPOCH_CLAIMS, _, _>(reader)?;
        let refunds =
            if has_refunds { read_list::<MAX_EPOCH_REFUNDS, _, _>(reader)? } else { Vec::new() };
        if has_refunds && refunds.is_empty() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the announced refunds are empty",
            ));
        }
        Ok(Self { outflow_limits, new_authority, returns, refunds })
    }
}
