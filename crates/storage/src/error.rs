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
    #[error("the record is in the object store, and has not been fetched")]
    NotFetched,
    #[error("the archive has discarded offset {offset}")]
    Discarded { offset: u64 },
    #[error(transparent)]
    Cold(#[from] crate::ColdError),
}

impl StorageError {
    pub(crate) fn corrupt(path: &Path, cause: impl Into<String>) -> Self {
        Self::Corrupt { path: path.to_owned(), cause: cause.into() }
    }

    /// For a failed read of data that was written: a file that is missing, too short or unreadable
    /// on its medium is a corruption. A lack of memory, descriptors or permission is not.
    pub(crate) fn classify_read_failure(self) -> Self {
        match self {
            Self::Io { path, cause, .. } if indicates_damage(&cause) => {
                Self::Corrupt { path, cause: cause.to_string() }
            }
            error => error,
        }
    }
}

/// Returns whether `error`, of a read, means that the file has lost data.
pub fn indicates_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    /// A bad sector, or a mismatch of the file system's own checksum. It has no `ErrorKind`.
    const EIO: i32 = 5;
    // A seek from the end of a truncated file is `InvalidInput`.
    matches!(error.kind(), NotFound | UnexpectedEof | InvalidData | InvalidInput)
        || error.raw_os_error() == Some(EIO)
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
