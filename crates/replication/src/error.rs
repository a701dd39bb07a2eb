//! The crate's errors.

use std::io;
use std::path::PathBuf;

use buttonwood_protocol::NodeId;
use buttonwood_storage::StorageError;
use buttonwood_transport::TransportError;

/// Why a replica cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ReplicationError {
    #[error("invalid replication settings: {0}")]
    InvalidSettings(String),
    #[error("node {0} is not a replica")]
    NotReplica(NodeId),
    #[error("{node} has incarnation {incarnation}, which incarnation {replacement} has replaced")]
    Replaced { node: NodeId, incarnation: u64, replacement: u64 },
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot open the Raft log in {}: {cause}", path.display())]
    Log { path: PathBuf, cause: io::Error },
}

/// The replica is not the leader, or stopped leading during the call. A command that was
/// proposed may still be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica is not the leader{}", leader.map_or(String::new(), |index| format!("; replica {index} is")))]
pub struct NotLeader {
    pub leader: Option<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// The replica holds a vote or a log, so its group needs no initialization.
    #[error("the group is already initialized: {0} has data")]
    AlreadyInitialized(NodeId),
    #[error("{node} refused: {cause}")]
    Refused { node: NodeId, cause: String },
    #[error("{node} is not ready: {cause}")]
    NotReady { node: NodeId, cause: String },
    #[error("cannot reach {node}: {cause}")]
    Unreachable { node: NodeId, cause: TransportError },
}
