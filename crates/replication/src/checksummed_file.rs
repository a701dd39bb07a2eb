//! A small file of one encoded value and its checksum. Each function blocks.

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{decode, encode};
use buttonwood_runtime::FileSystem;

/// Returns `None` if there is no file at `path`.
pub(crate) fn read_value<T: BorshDeserialize>(
    file_system: &dyn FileSystem,
    path: &Path,
) -> io::Result<Option<T>> {
    let Some(contents) = file_system.read_file(path)? else { return Ok(None) };
    let value = contents
        .split_last_chunk()
        .filter(|(body, checksum)| crc32fast::hash(body).to_le_bytes() == **checksum)
        .and_then(|(body, _)| decode(body).ok());
    value.map(Some).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch"))
}

/// Durably saves `value` unless it is the saved one, and returns whether it did.
pub(crate) fn save_value<T: BorshDeserialize + BorshSerialize + PartialEq>(
    file_system: &dyn FileSystem,
    path: &Path,
    value: &T,
) -> io::Result<bool> {
    if read_value(file_system, path).is_ok_and(|saved| saved.as_ref() == Some(value)) {
        return Ok(false);
    }
    let mut contents = encode(value);
    contents.extend(crc32fast::hash(&contents).to_le_bytes());
    file_system.write_file_atomically(path, &contents).map(|()| true)
}
