//! Whether a destination may return a payment: as its sender asks for that, and as its exit states it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::Position;

const MS_PER_SECOND: u64 = 1_000;

/// Has the alignment 1, so that [`PaymentTerms`] fit the padding of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed)]
pub struct Unaligned<T: Copy>(pub T);

impl<T: Copy + BorshSerialize> BorshSerialize for Unaligned<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self(value) = *self;
        value.serialize(writer)
    }
}

impl<T: Copy + BorshDeserialize> BorshDeserialize for Unaligned<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(Self)
    }
}

/// What a sender signs for an output. An output has [`crate::PaymentFlags`] instead of the derived encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OutputTerms {
    /// It can only be credited, and waits for as long as its destination refuses it.
    #[default]
    Final,
    /// Its destination returns it instead of refusing it.
    Returnable,
    /// Returnable, with a deadline this long after the timestamp of the epoch that debits it. So a retry
    /// that is signed again keeps its content hash.
    Lifetime { seconds: u32 },
    /// The token authority of a draining chain pays it from the recipient's own wallet on that chain.
    Sweep,
}

/// The derived encoding is only for messages between nodes. A payment has [`crate::PaymentFlags`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PaymentTerms {
    #[default]
    Final,
    Returnable,
    /// Returnable, and no epoch with a later timestamp credits it.
    Deadline {
        deadline_ms: Unaligned<u64>,
    },
    /// It gives back the exit at `original_position` of its own destination. It can only be credited.
    Return {
        original_position: Unaligned<Position>,
        reason: ReturnReason,
    },
    /// Its source's token authority has moved it to its sender's address on the source's successor.
    Sweep,
}

/// A checker verifies [`Self::Expired`] and [`Self::RetiredDestination`]. The others are the returning
/// chain's word.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ReturnReason {
    UnacceptedToken = 1,
    BelowMinimum = 2,
    BlockedRecipient = 3,
    UnopenedRecipient = 4,
    Expired = 5,
    BlockedSource = 6,
    /// Only the credit of a refund has it.
    RetiredDestination = 7,
}

impl ReturnReason {
    pub const ALL: [Self; 7] = [
        Self::UnacceptedToken,
        Self::BelowMinimum,
        Self::BlockedRecipient,
        Self::UnopenedRecipient,
        Self::Expired,
        Self::BlockedSource,
        Self::RetiredDestination,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::UnacceptedToken => "unaccepted_token",
            Self::BelowMinimum => "below_minimum",
            Self::BlockedRecipient => "blocked_recipient",
            Self::UnopenedRecipient => "unopened_recipient",
            Self::Expired => "expired",
            Self::BlockedSource => "blocked_source",
            Self::RetiredDestination => "retired_destination",
        }
    }
}

impl fmt::Display for ReturnReason {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::UnacceptedToken => "the destination does not accept the token",
            Self::BelowMinimum => "the amount is below the destination's minimum",
            Self::BlockedRecipient => "the recipient's wallet is blocked",
            Self::UnopenedRecipient => "the recipient's wallet is not open",
            Self::Expired => "the deadline has passed",
            Self::BlockedSource => "the destination blocks the source chain",
            Self::RetiredDestination => "the destination is retired",
        })
    }
}

impl fmt::Display for OutputTerms {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Final => write!(formatter, "not returnable"),
            Self::Sweep => write!(formatter, "a sweep"),
            Self::Returnable => write!(formatter, "returnable, without a lifetime"),
            Self::Lifetime { seconds } => {
                write!(formatter, "returnable, with a lifetime of {seconds} s")
            }
        }
    }
}

impl OutputTerms {
    /// A lifetime implies `is_returnable`.
    pub fn new(is_returnable: bool, lifetime_seconds: Option<u32>) -> Self {
        match lifetime_seconds {
            Some(seconds) => Self::Lifetime { seconds },
            None if is_returnable => Self::Returnable,
            None => Self::Final,
        }
    }

    #[inline(always)]
    pub fn is_returnable(self) -> bool {
        matches!(self, Self::Returnable | Self::Lifetime { .. })
    }

    #[inline(always)]
    pub fn get_lifetime_seconds(self) -> Option<u32> {
        match self {
            Self::Lifetime { seconds } => Some(seconds),
            Self::Final | Self::Returnable | Self::Sweep => None,
        }
    }

    /// Returns the terms of the exit in an epoch with `timestamp_ms`. No certified timestamp makes the
    /// sum wrap.
    #[inline(always)]
    pub fn to_payment_terms(self, timestamp_ms: u64) -> PaymentTerms {
        match self {
            Self::Final => PaymentTerms::Final,
            Self::Sweep => PaymentTerms::Sweep,
            Self::Returnable => PaymentTerms::Returnable,
            Self::Lifetime { seconds } => {
                let deadline_ms = timestamp_ms.wrapping_add(u64::from(seconds) * MS_PER_SECOND);
                PaymentTerms::Deadline { deadline_ms: Unaligned(deadline_ms) }
            }
        }
    }
}

impl PaymentTerms {
    /// The inverse of [`OutputTerms::to_payment_terms`]. No output yields a return.
    #[inline(always)]
    pub fn to_output_terms(self, timestamp_ms: u64) -> OutputTerms {
        match self {
            Self::Final | Self::Return { .. } => OutputTerms::Final,
            Self::Returnable => OutputTerms::Returnable,
            Self::Sweep => OutputTerms::Sweep,
            Self::Deadline { deadline_ms: Unaligned(deadline_ms) } => {
                let seconds = deadline_ms.wrapping_sub(timestamp_ms) / MS_PER_SECOND;
                OutputTerms::Lifetime { seconds: seconds as u32 }
            }
        }
    }

    #[inline(always)]
    pub fn is_returnable(self) -> bool {
        matches!(self, Self::Returnable | Self::Deadline { .. })
    }

    #[inline(always)]
    pub fn is_return(self) -> bool {
        matches!(self, Self::Return { .. })
    }

    #[inline(always)]
    pub fn get_deadline_ms(self) -> Option<u64> {
        match self {
            Self::Deadline { deadline_ms: Unaligned(deadline_ms) } => Some(deadline_ms),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn is_expired_at(self, timestamp_ms: u64) -> bool {
        self.get_deadline_ms().is_some_and(|deadline_ms| timestamp_ms > deadline_ms)
    }

    /// For a return, returns the position of the exit that it gives back, and the reason.
    pub fn get_origin(self) -> Option<(Position, ReturnReason)> {
        match self {
            Self::Return { original_position: Unaligned(position), reason } => {
                Some((position, reason))
            }
            _ => None,
        }
    }
}
