//! The backup of one group: its file, and how it is taken from and restored to a replica.

mod file;
mod replica;

use buttonwood_protocol::NodeId;

pub use self::file::{BACKUP_MAGIC, BackupSummary, copy_replica, run_isolated, unpack_backup};
pub use self::replica::has_files;
use crate::DeploymentError;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("{0} has no data; only a replica of a chain or of the aggregator has")]
    NotReplica(NodeId),
    #[error("{0}")]
    Exists(String),
    #[error("cannot back up {node}: {cause}")]
    Unavailable { node: NodeId, cause: String },
    #[error("the backup is of {found}, but the node is of {expected}")]
    Foreign { found: String, expected: String },
    #[error("the backup cannot be restored: {0}")]
    Invalid(String),
    #[error(transparent)]
    Local(#[from] DeploymentError),
}
