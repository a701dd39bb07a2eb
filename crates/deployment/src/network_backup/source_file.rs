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

    pub fn write_pending(&self, hash: &Hash) -> Result<(), DeploymentError> {
        create_directory(get_parent(&self.pending_path))?;
        replace_file(&self.pending_path, hash, PUBLIC_MODE)
    }

    pub fn commit_pending(&self) -> Result<(), DeploymentError> {
        fs::rename(&self.pending_path, &self.path).with_path("create", &self.path)?;
        sync_parent_directory(&self.path)
    }
}
