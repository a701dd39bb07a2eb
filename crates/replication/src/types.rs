//! Raft's values in the form that the log and the wire encode, independent of openraft.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{REPLICA_COUNT, SignedNodeRecord};

pub(crate) use crate::payload::Payload;

/// The largest command that can be proposed.
pub const MAX_COMMAND_BYTES: usize = 16 << 20;
/// An upper bound on an entry's encoded size without its command.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// One value for each replica of a group, by replica index.
pub(crate) type PerReplica<T> = [T; REPLICA_COUNT as usize];

/// Returns the indexes of the other replicas of the group, starting with the successor of `index`.
pub(crate) fn list_peers(index: u8) -> impl Iterator<Item = u8> + Clone {
    (1..REPLICA_COUNT).map(move |offset| (index + offset) % REPLICA_COUNT)
}

/// Ordered as Raft compares logs: by term, then by index. `None` is the empty log.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct LogId {
    pub term: u64,
    pub index: u64,
}

/// Returns the index of the entry that follows `id`.
pub(crate) fn get_next_index(id: Option<LogId>) -> u64 {
    id.map_or(0, |id| id.index + 1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Vote {
    pub term: u64,
    pub voted_for: u8,
    /// Whether `voted_for` is known to have won the election.
    pub is_committed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub id: LogId,
    pub payload: Payload,
}

impl Entry {
    /// Returns an upper bound on the entry's size in the log and on the wire.
    pub fn get_size_bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.payload.get_size_bytes()
    }
}

/// What a replica must remember across restarts besides its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HardState {
    pub vote: Option<Vote>,
    /// The record with the highest incarnation seen for each replica. It fences earlier
    /// incarnations, and holds a replacement's address.
    pub records: PerReplica<Option<SignedNodeRecord>>,
}

impl HardState {
    pub fn get_term(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.term)
    }

    pub fn get_incarnation(&self, index: u8) -> u64 {
        self.records[usize::from(index)].as_ref().map_or(0, |signed| signed.record.incarnation)
    }
}

/// Returns whether a replica in this state has taken part in an initialized group.
pub(crate) fn has_data(hard_state: &HardState, last_log_id: Option<LogId>) -> bool {
    last_log_id.is_some() || hard_state.get_term() > 0
}
