//! A long poll at a destination for the credits of exits.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ClaimReceipt, Exit, ReturnReceipt};

pub const MAX_WAITED_EXITS: usize = 1_000;
/// Leaves time to build the receipts within `CALL_TIMEOUT`.
pub const MAX_CREDIT_WAIT: Duration = Duration::from_secs(10);

/// Answered with those of `exits` that have an outcome.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct WaitForCredits {
    pub exits: Vec<Exit>,
    pub mode: WaitMode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WaitMode {
    /// Waits for the first outcome, at most for the call's timeout or [`MAX_CREDIT_WAIT`]. The reply
    /// proves nothing about the exits that it omits.
    UntilClaimed,
    /// The same, and [`WaitOutcome::Held`] is an outcome too.
    UntilClaimedOrHeld,
    /// Does not wait. An exit that the reply omits had no certified claim at the start of the call.
    LinearizableRead,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "a credit is the common case")]
pub enum WaitOutcome {
    /// The credit of the exit's source position. After a recovery, that may be another exit.
    Credited(ClaimReceipt),
    Returned(Arc<ReturnReceipt>),
    /// The policy does not claim the exit. This is not linearizable, so it is only a reason to read
    /// the exit's status.
    Held,
}
