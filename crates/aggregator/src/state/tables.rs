//! The keys and values that the aggregator keeps in its [`Store`].

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, RegistryVersion, decode, encode};
use buttonwood_storage::{StorageError, Store, StoreView};

#[derive(Clone, Copy, Debug)]
pub enum Key {
    /// The latest `Checkpoint`, unsigned.
    LatestCheckpoint,
    /// The `RecordLocation` of a `SignedCheckpoint` that an entry of release 0.1.0 archived.
    Checkpoint { sequence: u64 },
    /// The hash of a perfect subtree in the log of the key that signs from `first_sequence` on.
    /// Only those from `MIN_STORED_LEVEL` on are certain to be stored.
    LogSubtree { first_sequence: u64, level: u32, index: u64 },
    /// A `RegistryEntry`.
    RegistryEntry(RegistryVersion),
    /// A `ChainEntry`. Absent while the chain is as the genesis has it.
    Chain(ChainId),
    /// The `RecoveryState`. Absent until the first halt.
    Recovery,
    /// The `Vec<Checkpoint>` before the latest that are not archived yet.
    EarlierCheckpoints,
    /// A `SignedCheckpoint` that is in no block yet, or that stays local for a chain that has stopped.
    StagedCheckpoint { sequence: u64 },
    /// The `RecordLocation` of a `CheckpointBlock`.
    CheckpointBlock { last_sequence: u64 },
    /// The `Vec<Hash>` of the peaks of the current key's log. Absent in the data of release 0.1.0.
    LogPeaks,
    /// The `Vec<Hash>` of a `CheckpointBlock`. Those of earlier releases are backfilled.
    BlockHashes { last_sequence: u64 },
    /// The last sequence whose hash is backfilled, or `u64::MAX` once all are.
    BackfillCursor,
    /// The `Vec<AcceptedLoss>` before the last. Absent until the second loss.
    EarlierLosses,
    /// The `RegistryVersion` of the first loss that a release after 0.2.0 has accepted.
    FirstRecordedLoss,
    /// The `BTreeMap<ChainId, CarryOver>`. Absent while it is empty.
    CarryOvers,
    /// The `BTreeMap<ChainId, u64>` of `WithdrawalLags`. Absent while it is empty.
    WithdrawalLags,
}

impl Key {
    /// Numbers are big-endian, so that a flush writes adjacent keys.
    fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::LatestCheckpoint => vec![1],
            Self::Checkpoint { sequence } => encode(&(2u8, sequence.to_be_bytes())),
            Self::LogSubtree { first_sequence, level, index } => {
                encode(&(3u8, first_sequence.to_be_bytes(), level as u8, index.to_be_bytes()))
            }
            Self::RegistryEntry(version) => encode(&(4u8, version.0.to_be_bytes())),
            Self::Chain(chain) => encode(&(5u8, chain.0.to_be_bytes())),
            Self::Recovery => vec![6],
            Self::EarlierCheckpoints => vec![7],
            Self::StagedCheckpoint { sequence } => encode(&(20u8, sequence.to_be_bytes())),
            Self::CheckpointBlock { last_sequence } => encode(&(21u8, last_sequence.to_be_bytes())),
            Self::LogPeaks => vec![22],
            Self::BackfillCursor => vec![24],
            Self::EarlierLosses => vec![25],
            Self::FirstRecordedLoss => vec![26],
            Self::CarryOvers => vec![30],
            Self::WithdrawalLags => vec![31],
            Self::BlockHashes { last_sequence } => encode(&(23u8, last_sequence.to_be_bytes())),
        }
    }

    fn decode_value<T: BorshDeserialize>(self, bytes: &[u8]) -> T {
        decode(bytes)
            .unwrap_or_else(|error| panic!("the stored value of {self:?} is invalid: {error}"))
    }

    pub fn read_value<T: BorshDeserialize>(self, store: &Store) -> Option<T> {
        Some(self.decode_value(&store.get(&self.to_bytes())?))
    }

    pub fn try_read_value<T: BorshDeserialize>(
        self,
        store: &StoreView,
    ) -> Result<Option<T>, StorageError> {
        Ok(store.get(&self.to_bytes())?.map(|bytes| self.decode_value(&bytes)))
    }

    pub fn delete_value(self, store: &mut Store) {
        store.delete(&self.to_bytes());
    }

    pub fn write_value(self, store: &mut Store, value: &impl BorshSerialize) {
        store.put(&self.to_bytes(), &encode(value));
    }
}
