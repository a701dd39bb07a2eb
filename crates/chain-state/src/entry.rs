//! The Raft entries of a chain: an epoch, or a change of its claim policy.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_delivery::DeliveryProgress;
use buttonwood_protocol::{
    ChainId, ChainRules, CheckpointClaims, CheckpointInclusion, EpochExtension, Hash, Height,
    Position, RegistryVersion, SignedOperation, VersionedPolicy, encode,
};
use bytes::Bytes;
use lz4_flex::block::{compress_prepend_size, decompress_size_prepended};

use super::command_part::CommandPart;
use super::ledger::LedgerChanges;
use super::tables::decode_value;
use super::{
    Abandonment, Compaction, MigrationStep, Recall, RefusalChanges, Replay, Rewind, RuleException,
    SigningFence,
};

/// The range of the `max_epoch_bytes` setting. The largest operation or bundle fits the smallest.
pub const MIN_EPOCH_BYTES: usize = 1 << 20;
pub const MAX_EPOCH_BYTES: usize = 6 << 20;

const IS_COMPRESSED: &str = "a checksummed command has the format in which it was proposed";
/// Starts a [`Command::Rows`] in the log: a length that no compressed command has, and the variant's tag.
const ROWS_PREFIX: [u8; 5] = [0, 0, 0, 0, 11];

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// An epoch as release 0.1.0 proposed it.
    Epoch(EpochEntry),
    /// A no-op unless its version follows the current one.
    SetPolicy(VersionedPolicy),
    /// An epoch as releases 0.2.0 and 0.3.0 proposed it.
    SealedEpoch(SealedEpoch),
    Abandon(Abandonment),
    Rewind(Rewind),
    Migrate(MigrationStep),
    Recall(Recall),
    Part(CommandPart),
    /// An epoch with an operation or a manual claim whose timestamp lags its seal, and the Unix time of
    /// that seal in milliseconds. A recovery compares it with the cut.
    TimedEpoch(SealedEpoch, u64),
    Replay(Replay),
    /// The chain has no epoch of the history whose loss was accepted in that version.
    RecordLoss(RegistryVersion),
    /// An epoch as a [`super::RowEntry`].
    Rows(Bytes),
    SetDeliveryProgress(DeliveryProgress),
    Compact(Compaction),
    /// [`Self::Epoch`] with its entry's extension, as an earlier `rebuild` wrote it.
    ExtendedEpoch(EpochEntry, EpochExtension),
    /// [`Self::Replay`] for a chain that has rules in the registry version of the loss.
    ReplayUnderRules(Replay, ChainRules),
    /// An epoch that `rebuild` has taken from an export, with its entry's extension.
    ExportedEpoch(EpochEntry, EpochExtension),
    /// Follows a rebuild or a recovery. It also raises the policy's version.
    RaiseFence(SigningFence),
    /// [`Self::ReplayUnderRules`] for a chain with uncertified epochs from before the last change of its rules.
    ReplayBeforeRules(Replay, ChainRules, RuleException),
}

impl Command {
    /// Returns the command that applies `entry` outside any sequencer's run.
    pub fn from_entry(mut entry: EpochEntry) -> Self {
        let extension = std::mem::take(&mut entry.extension);
        Self::ExportedEpoch(entry, extension)
    }

    /// Returns the form in the Raft log: the length of the Borsh encoding, and its LZ4 block. Rows are
    /// not compressed, so that replicas read them in place.
    pub fn compress(&self) -> Bytes {
        match self {
            Self::Rows(rows) => Self::build_rows(|bytes| bytes.extend_from_slice(rows)),
            _ => compress_prepend_size(&encode(self)).into(),
        }
    }

    pub fn decompress(compressed: &[u8]) -> Self {
        match Self::borrow_rows(compressed) {
            Some(rows) => Self::Rows(Bytes::copy_from_slice(rows)),
            None => decode_value(&decompress_size_prepended(compressed).expect(IS_COMPRESSED)),
        }
    }

    /// [`Self::compress`] for the rows that `append_rows` writes, without a copy.
    pub fn build_rows(append_rows: impl FnOnce(&mut Vec<u8>)) -> Bytes {
        let mut bytes = ROWS_PREFIX.to_vec();
        append_rows(&mut bytes);
        bytes.into()
    }

    /// [`Self::decompress`] without a copy. Returns `None` for any other command than rows.
    pub fn borrow_rows(command: &[u8]) -> Option<&[u8]> {
        command.strip_prefix(&ROWS_PREFIX)
    }
}

/// Drawn at random for each sequencer. A term would not do, because a sequencer can restart in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunId(pub u64);

/// The consecutive epochs of one sequencer.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SequencerRun {
    pub id: RunId,
    /// Of the header on which its first epoch builds.
    pub base_hash: Hash,
}

/// An epoch that names its parent by run and height, because the parent's header exists only once
/// that is applied. It is a no-op on any other parent, as its successors then are.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SealedEpoch {
    pub run: RunId,
    pub height: Height,
    /// The height of the last certificate that this or an earlier entry stores.
    pub stored_height: Height,
    /// Its `parent_hash` is the run's `base_hash`.
    pub entry: EpochEntry,
    pub refusals: RefusalChanges,
    /// Archives even a small epoch alone. The log says so, because all replicas' archives must be equal.
    pub skips_block: bool,
}

/// All that a replica needs to build the same header and witness as every other.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EpochEntry {
    /// The entry is a no-op unless this is the hash of the current header: a deposed sequencer may
    /// have built it on an older one.
    pub parent_hash: Hash,
    pub timestamp_ms: u64,
    pub registry_version: RegistryVersion,
    /// The certificates of the epochs that follow the parent's `stored_height`, in order.
    pub inclusions: Vec<CheckpointInclusion>,
    /// Only releases up to 0.3.0 used it.
    pub delivery_cursors: Vec<(ChainId, Position)>,
    pub claims: Vec<CheckpointClaims>,
    pub operations: Vec<SignedOperation>,
    /// What `claims` and `operations` do to the ledger. Replicas trust their sequencer for this, as
    /// they do for its signature checks.
    pub ledger_changes: LedgerChanges,
    /// Only rows and [`Command::from_entry`] store it.
    #[borsh(skip)]
    pub extension: EpochExtension,
}
