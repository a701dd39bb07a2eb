//! The calls by which a network halts after a loss of data, and resumes at a cut.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Height, RegistryUpdate, RegistryVersion, SignedCheckpoint};

/// Why the aggregator signs no further checkpoint with its current key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Halt {
    #[error(
        "the aggregator was restored from a backup, and signs nothing until the operator runs \
         `buttonwood operator accept-loss`"
    )]
    Restored,
    #[error(
        "the aggregator's key has signed a checkpoint {sequence} that its log lacks; the operator \
         must run `buttonwood operator accept-loss` if it has lost data, or `buttonwood operator \
         rotate-key aggregator` if the key was stolen"
    )]
    UnknownCheckpoint { sequence: u64 },
}

/// The operator has voided all that was certified after a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcceptedLoss {
    /// The last checkpoint of the retired key.
    pub cut_sequence: u64,
    pub cut_time_ms: u64,
    /// The version that retired the key. No header of an earlier version is certified after it.
    pub registry_version: RegistryVersion,
    /// The leader's wall clock.
    pub accepted_at_ms: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetRecoveryStatus;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecoveryStatus {
    pub halt: Option<Halt>,
    pub last_loss: Option<AcceptedLoss>,
    /// By chain id.
    pub certified_heights: Vec<Height>,
}

/// Asks a sequencer for the registry version at which it compared the chain with the aggregator's
/// view. It serves nothing of a history whose loss was accepted up to that version.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetStartVersion;

/// Halts the aggregator if its current key has signed `checkpoint` and its log lacks it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReportCheckpoint {
    pub checkpoint: SignedCheckpoint,
}

/// Only for the operator. Halts the aggregator as a restore does.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DeclareLoss;

/// Only for the operator. Ends a halt with `update`, which rotates the aggregator's key, and makes
/// every chain return to its certified header. Repeating it succeeds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AcceptLoss {
    pub update: RegistryUpdate,
}
