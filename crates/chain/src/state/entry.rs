//! The Raft entries of a chain: an epoch, or a change of its claim policy.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    ChainId, CheckpointClaims, CheckpointInclusion, Hash, Position, RegistryVersion,
    SignedOperation, VersionedPolicy,
};

use super::ledger::LedgerChanges;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Command {
    Epoch(EpochEntry),
    /// A no-op unless its version follows the current one.
    SetPolicy(VersionedPolicy),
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
    /// For some sources, the position from which to ask for deliveries after this epoch.
    pub delivery_cursors: Vec<(ChainId, Position)>,
    pub claims: Vec<CheckpointClaims>,
    pub operations: Vec<SignedOperation>,
    /// What `claims` and `operations` do to the ledger. Replicas trust their sequencer for this, as
    /// they do for its signature checks.
    pub ledger_changes: LedgerChanges,
}
