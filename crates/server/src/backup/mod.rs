//! The backup of one group: its file, and how it is taken from and restored to a replica.

mod file;
mod frames;
mod objects;
mod part_files;
mod replica;
mod trial_objects;
mod writer;

use buttonwood_protocol::NodeId;
use buttonwood_runtime::IoFailureWatch;

pub use self::file::{
    BackupSummary, CopyProgress, ReplicaCopy, copy_replica, read_backup_base, read_backup_group,
    run_isolated, unpack_backup, unpack_backup_with_objects,
};
pub use self::frames::BACKUP_MAGIC;
pub use self::objects::ObjectDirectory;
pub use self::part_files::BackupBase;
pub use self::replica::{has_files, remove_restore_marker};
pub use self::trial_objects::TrialObjects;
pub use self::writer::BackupWriter;
use crate::DeploymentError;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("{0} has no data; only a replica of a chain or of the aggregator has")]
    NotReplica(NodeId),
    #[error("{0} is not a replica of a chain")]
    NotChain(NodeId),
    #[error("cannot read the log archive: {0}")]
    Archive(buttonwood_archiver::ArchiveError),
    #[error("{0}")]
    Exists(String),
    #[error("cannot back up {node}: {cause}")]
    Unavailable { node: NodeId, cause: String },
    #[error("the backup is of {found}, but the node is of {expected}")]
    Foreign { found: String, expected: String },
    #[error("the backup cannot be restored: {0}")]
    Invalid(String),
    #[error("cannot restore the backup's objects: {0}")]
    ObjectStore(#[from] buttonwood_storage::ColdError),
    #[error(transparent)]
    Local(#[from] DeploymentError),
}

/// Returns `result`, unless a file access has failed since `watch` started. That can make intact data
/// seem damaged, or seem to end early.
pub fn check_io_failures<T>(
    watch: &IoFailureWatch,
    result: Result<T, BackupError>,
) -> Result<T, BackupError> {
    let Some(cause) = watch.find_failure() else { return result };
    let detail = match result {
        Ok(_) => String::new(),
        Err(BackupError::Invalid(detail)) => format!(" ({detail})"),
        Err(error) => return Err(error),
    };
    let action = format!("read a backup, or write its restored copy{detail}");
    Err(DeploymentError::Io { action, cause }.into())
}
