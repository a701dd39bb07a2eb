//! [`PartialDirectory`]: where a network's backup is written until it is complete.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use buttonwood_runtime::LockedFile;

use crate::backup::{BackupError, has_files};
use crate::error::IoContext;
use crate::files::{create_directory, lock_file, remove_path, sync_parent_directory};

/// Dropping it without [`Self::commit`] removes it.
pub(super) struct PartialDirectory {
    path: PathBuf,
    /// `None` once the directory has that name.
    target: Option<PathBuf>,
    _lock: LockedFile,
}

impl PartialDirectory {
    /// Creates and locks a directory beside `target`, and removes what an interrupted command has left in it.
    pub fn create(target: &Path) -> Result<Self, BackupError> {
        if has_files(target) || target.is_file() {
            return Err(BackupError::Exists(format!("{} exists already", target.display())));
        }
        let target = std::path::absolute(target).with_path("resolve", target)?;
        let name = target.file_name().unwrap_or_default().display();
        let path = target.with_file_name(format!(".{name}.partial"));
        create_directory(&path)?;
        let lock = lock_file(File::open(&path), &path)?;
        for entry in fs::read_dir(&path).with_path("list", &path)? {
            remove_path(&entry.with_path("list", &path)?.path())?;
        }
        Ok(Self { path, target: Some(target), _lock: lock })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn commit(mut self) -> Result<(), BackupError> {
        let target = self.target.take().expect("only this method takes it");
        fs::rename(&self.path, &target).with_path("create", &target)?;
        Ok(sync_parent_directory(&target)?)
    }
}

impl Drop for PartialDirectory {
    fn drop(&mut self) {
        if self.target.is_some() {
            _ = fs::remove_dir_all(&self.path);
        }
    }
}
