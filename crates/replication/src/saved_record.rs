//! The record with which a replica last passed its restart gate, kept beside its data.
//!
//! It tells which incarnation the data belongs to, whatever the replica's configuration says now.

use std::io;
use std::path::Path;

use buttonwood_protocol::{NodeRecord, decode, encode};
use buttonwood_runtime::FileSystem;

const RECORD_FILE: &str = "incarnation";

/// Returns `None` if no replica has passed its gate in the data `directory`. Blocks.
pub fn read_saved_record(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> io::Result<Option<NodeRecord>> {
    let Some(contents) = file_system.read_file(&directory.join(RECORD_FILE))? else {
        return Ok(None);
    };
    let record = contents
        .split_last_chunk()
        .filter(|(body, checksum)| crc32fast::hash(body).to_le_bytes() == **checksum)
        .and_then(|(body, _)| decode(body).ok());
    record.map(Some).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch"))
}

/// Durably saves `record` in the data `directory`, unless it is the saved one. Blocks.
pub fn save_record(
    file_system: &dyn FileSystem,
    directory: &Path,
    record: &NodeRecord,
) -> io::Result<()> {
    if read_saved_record(file_system, directory).is_ok_and(|saved| saved.as_ref() == Some(record)) {
        return Ok(());
    }
    let mut contents = encode(record);
    contents.extend(crc32fast::hash(&contents).to_le_bytes());
    file_system.write_file_atomically(&directory.join(RECORD_FILE), &contents)
}
