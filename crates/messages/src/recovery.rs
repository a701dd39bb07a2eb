//! The calls by which a network halts after a loss of data, and resumes at a cut.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    ChainId, Hash, Height, RegistryUpdate, RegistryVersion, SignedCheckpoint,
};

/// A sequencer answers reads for this long after it last found its registry to be current.
pub const HISTORY_LEASE_DURATION: Duration = Duration::from_secs(2);

/// Why the aggregator signs no further checkpoint with its current key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Halt {
    #[error(
        "two replicas of the aggregator were restored from a backup or lost their disks, and it signs \
         nothing until the operator runs `buttonwood operator accept-loss`"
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
    /// The version that retired the key. A header of an earlier version is certified after it only if it
    /// precedes the cut and a change of its chain's rules.
    pub registry_version: RegistryVersion,
    /// By a majority of the aggregator's wall clocks.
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

/// Asks for the accepted losses, oldest first, without those that release 0.2.0 has overwritten.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetLosses;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LossList {
    /// Oldest first.
    pub losses: Vec<AcceptedLoss>,
    /// The version of the first loss that a release after 0.2.0 has accepted. A chain records that loss,
    /// and each later one, before its next epoch.
    pub first_recorded_version: Option<RegistryVersion>,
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

/// The most checkpoints of one [`ConfirmCheckpoints`].
pub const MAX_CONFIRMED_CHECKPOINTS: usize = 512;

/// Only for a checker. Succeeds if the aggregator's log holds all `checkpoints`, which a witness of
/// `chain` claims under. The first that it lacks is handled as by [`ReportCheckpoint`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ConfirmCheckpoints {
    pub chain: ChainId,
    pub checkpoints: Vec<SignedCheckpoint>,
    /// In the last call for a witness, the hash of its header. An aggregator process certifies a
    /// header with claims only after such a call, because an attestation outlives a rollback.
    pub header_hash: Option<Hash>,
}

/// Only for a checker. Asks for the sequence and hash of each of the latest checkpoints above
/// `after_sequence`, in ascending order. It waits briefly for one, and may return none.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PollCheckpoints {
    pub after_sequence: u64,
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
