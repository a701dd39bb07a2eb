//! The files that keep a disk's [`DiskOrigin`] across restarts.

use std::io;

use buttonwood_replication::{LOG_DIRECTORY, RESTORE_MARKER_FILE};
use buttonwood_storage::{DataDirectory, StorageError};

use super::disk_origin::DiskOrigin;

/// Marks a data directory that had no log, until its origin is `Intact`.
const EMPTY_MARKER_FILE: &str = "started-empty";

/// Marks `directory` as empty if it has no log segment. It must precede the replica's start, which
/// creates a segment, and then reports the state's last entry as the log's.
pub fn mark_missing_log(directory: &DataDirectory) -> Result<(), StorageError> {
    let log_path = directory.get_path().join(LOG_DIRECTORY);
    let names = directory.get_host().get_file_system().list(&log_path);
    determine_origin(directory, names.unwrap_or_default().is_empty()).map(drop)
}

/// Marks an empty disk before it receives an entry. After a restart, a log that was copied from a
/// restored peer would otherwise count as intact.
pub fn determine_origin(
    directory: &DataDirectory,
    is_log_empty: bool,
) -> Result<DiskOrigin, StorageError> {
    let file_system = directory.get_host().get_file_system();
    let [restore_path, empty_path] =
        [RESTORE_MARKER_FILE, EMPTY_MARKER_FILE].map(|name| directory.get_path().join(name));
    let may_exist = |path| !matches!(file_system.read_file(path), Ok(None));
    if may_exist(&restore_path) {
        Ok(DiskOrigin::Restored)
    } else if may_exist(&empty_path) {
        Ok(DiskOrigin::Empty)
    } else if is_log_empty {
        match file_system.write_file_atomically(&empty_path, &[]) {
            Ok(()) => Ok(DiskOrigin::Empty),
            Err(cause) => Err(StorageError::Io { operation: "write", path: empty_path, cause }),
        }
    } else {
        Ok(DiskOrigin::Intact)
    }
}

/// Durably makes the origin of `directory` `Intact`. Blocks.
pub fn remove_markers(directory: &DataDirectory) -> io::Result<()> {
    let file_system = directory.get_host().get_file_system();
    for name in [RESTORE_MARKER_FILE, EMPTY_MARKER_FILE] {
        file_system.remove_if_present(&directory.get_path().join(name))?;
    }
    file_system.sync_directory(directory.get_path())
}
