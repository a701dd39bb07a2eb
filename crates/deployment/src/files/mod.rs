//! The formats of a deployment's files, and how they are read and written.

mod binary;
mod durable;
mod key;
mod text;

use std::fs::File;
use std::io::Read;
use std::path::Path;

pub(crate) use self::binary::*;
pub(crate) use self::durable::*;
pub use self::key::*;
pub use self::text::*;
use crate::{ConfigError, ConfigErrorCode};

fn read_prefix(path: &Path, max_bytes: u64) -> Result<Vec<u8>, ConfigError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes).read_to_end(&mut bytes))
        .map_err(|error| ConfigError::new(ConfigErrorCode::Unreadable, path, error))?;
    Ok(bytes)
}
