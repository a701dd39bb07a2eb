//! [`SourceFile`]: records from which backup a data directory was restored.

use std::fs;
use std::path::{Path, PathBuf};

use buttonwood_protocol::Hash;

use crate::DeploymentError;
use crate::error::IoContext;
use crate::files::{
    PUBLIC_MODE, create_directory, get_parent, replace_file, sync_parent_directory,
};

const FILE_NAME: &str = "backup-hash";
/// Holds the index of the backup's last log entry, in decimal. An interrupted restore may lack it.
const LOG_INDEX_FILE_NAME: &str = "backup-log-index";

/// The directory appears atomically, so the file is written beside it first, and then moves into it.
pub(super) struct SourceFile {
    pending_path: PathBuf,
    path: PathBuf,
}

impl SourceFile {
    pub fn new(data_directory: &Path) -> Self {
        Self {
            pending_path: data_directory.with_added_extension(FILE_NAME),
            path: data_directory.join(FILE_NAME),
        }
    }

    pub fn has_hash(&self, hash: &Hash) -> bool {
        fs::read(&self.path)
            .or_else(|_| fs::read(&self.pending_path))
            .is_ok_and(|bytes| bytes == hash)
    }

    pub fn read_log_index(&self) -> Option<u64> {
        fs::read_to_string(self.path.with_file_name(LOG_INDEX_FILE_NAME)).ok()?.parse().ok()
    }

    pub fn write_log_index(&self, log_index: u64) -> Result<(), DeploymentError> {
        let path = self.path.with_file_name(LOG_INDEX_FILE_NAME);
        replace_file(&path, log_index.to_string().as_bytes(), PUBLIC_MODE)
    }

    pub fn write_pending(&self, hash: &Hash) -> Result<(), DeploymentError> {
        create_directory(get_parent(&self.pending_path))?;
        replace_file(&self.pending_path, hash, PUBLIC_MODE)
    }

    pub fn commit_pending(&self) -> Result<(), DeploymentError> {
        fs::rename(&self.pending_path, &self.path).with_path("create", &self.path)?;
        sync_parent_directory(&self.path)
    }
}
