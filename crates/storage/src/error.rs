//! The errors of this crate.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("data directory {path} is locked by another process")]
    Locked { path: PathBuf },
    #[error("data directory {path} has {field} {found}, but this node has {field} {expected}")]
    IdentityMismatch { path: PathBuf, field: &'static str, found: String, expected: String },
    #[error("{path} is corrupt: {cause}")]
    Corrupt { path: PathBuf, cause: String },
    #[error("invalid snapshot: {0}")]
    InvalidSnapshot(String),
}

impl StorageError {
    pub(crate) fn corrupt(path: &Path, cause: impl Into<String>) -> Self {
        Self::Corrupt { path: path.to_owned(), cause: cause.into() }
    }
}

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

pub(crate) trait IoContext<T> {
    /// Names the `operation` and `path` of a failed call.
    fn with_path(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| StorageError::Io { operation, path: path.to_owned(), cause })
    }
}

/// Stops the process on a storage failure: a replica that cannot trust its state must not answer.
#[track_caller]
pub(crate) fn panic_on_failure<T>(result: Result<T>) -> T {
    match result {
        Ok(value) => value,
        Err(error) => panic!("storage failure: {error}"),
    }
}
