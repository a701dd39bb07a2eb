//! Backups of one replica and of a whole network, and their restores.

mod file;
mod manifest;
mod network;
mod replica;
mod restore;

use buttonwood_protocol::NodeId;

pub use self::file::{BACKUP_MAGIC, BackupSummary};
pub use self::manifest::{NetworkBackup, NetworkBackupReport};
pub use self::restore::RestoreOutcome;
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
