//! The formats of a deployment's files, and how they are read and written.

mod binary;
mod durable;
mod key;
mod text;

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use buttonwood_runtime::LockedFile;

pub use self::binary::*;
pub use self::durable::*;
pub use self::key::*;
pub use self::text::*;
use crate::error::IoContext;
use crate::{ConfigError, ConfigErrorCode, DeploymentError};

/// Excludes other commands until the result is dropped. `file` is the result of opening `path`.
pub fn lock_file(file: io::Result<File>, path: &Path) -> Result<LockedFile, DeploymentError> {
    match file.and_then(LockedFile::try_lock) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            Err(DeploymentError::Locked(path.to_owned()))
        }
        result => result.with_path("lock", path),
    }
}

/// Unlike [`Path::exists`], it does not take an error for absence.
pub fn is_file_present(path: &Path) -> Result<bool, ConfigError> {
    path.try_exists().map_err(|error| ConfigError::new(ConfigErrorCode::Unreadable, path, error))
}

fn read_prefix(path: &Path, max_bytes: u64) -> Result<Vec<u8>, ConfigError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes).read_to_end(&mut bytes))
        .inspect_err(buttonwood_runtime::record_io_failure)
        .map_err(|error| ConfigError::new(ConfigErrorCode::Unreadable, path, error))?;
    Ok(bytes)
}
