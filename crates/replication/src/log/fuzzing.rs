//! Recovery of a log from arbitrary records with valid checksums, and from arbitrary bytes.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_runtime::{DIRECT_IO_ALIGNMENT_BYTES, FileSystem};

use super::read_locations;
use super::record::{Record, encode_record};
use super::recovery::{RecoveryScope, recover_log};
use super::segment::get_segment_path;
use crate::types::{LogId, get_next_index};

/// A segment file takes at least one block, however short its description is.
const MAX_SEGMENTS: usize = 8;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct LogImage {
    flushed_id: Option<LogId>,
    segments: Vec<SegmentImage>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SegmentImage {
    records: Vec<Record>,
    /// Written after the records as it is.
    tail: Vec<u8>,
}

/// Writes `image` to the empty `file_system`, and checks that recovery yields readable, consecutive
/// entries that include the flushed one.
pub fn check_recovery(image: &LogImage, file_system: &dyn FileSystem) -> std::io::Result<()> {
    let directory = Path::new("/");
    // The store supplies this id, and only that of an entry which the log has held.
    let flushed_id = image.flushed_id.filter(|id| id.index < u64::MAX);
    for (sequence, segment) in (0..).zip(&image.segments).take(MAX_SEGMENTS) {
        let mut bytes = Vec::new();
        segment.records.iter().for_each(|record| encode_record(sequence, record, &mut bytes));
        bytes.extend(&segment.tail);
        bytes.resize(bytes.len().next_multiple_of(DIRECT_IO_ALIGNMENT_BYTES), 0);
        file_system.create(&get_segment_path(directory, sequence))?.write_at(0, &bytes)?;
    }
    let index =
        recover_log(file_system, directory, flushed_id, RecoveryScope::RecentSegments)?.index;
    assert!(index.contains(flushed_id));
    let entries = read_locations(&index.select_entries(0..u64::MAX, usize::MAX).0)?;
    let expected = get_next_index(index.get_purged_id())..get_next_index(index.get_last_id());
    assert!(entries.iter().map(|entry| entry.id.index).eq(expected));
    Ok(())
}
