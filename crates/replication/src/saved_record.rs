//! The record with which a replica last passed its restart gate, kept beside its data.
//!
//! It tells which incarnation the data belongs to, whatever the replica's configuration says now.

use std::io;
use std::path::Path;

use buttonwood_protocol::NodeRecord;
use buttonwood_runtime::FileSystem;

use crate::checksummed_file::{read_value, save_value};

const RECORD_FILE: &str = "incarnation";

/// Returns `None` if no replica has passed its gate in the data `directory`. Blocks.
pub fn read_saved_record(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> io::Result<Option<NodeRecord>> {
    read_value(file_system, &directory.join(RECORD_FILE))
}

/// Durably saves `record` in the data `directory`, unless it is the saved one. Blocks.
pub fn save_record(
    file_system: &dyn FileSystem,
    directory: &Path,
    record: &NodeRecord,
) -> io::Result<()> {
    save_value(file_system, &directory.join(RECORD_FILE), record).map(drop)
}
