//! Rebuilds the log from its segment files at start.
//!
//! Whatever is corrupt or missing, the result is a chain of entries that contains the last
//! entry of the flushed state, or an empty log that continues after that entry. Entries lost on
//! the way are a rollback, which the restart gate makes safe.

use std::io;
use std::path::Path;
use std::sync::Arc;

use buttonwood_runtime::FileSystem;
use buttonwood_storage::indicates_damage;

use super::index::Index;
use super::record::{Record, decode_record, is_followed_by_valid_record};
use super::segment::{Location, Segment, parse_segment_name};
use super::writer::SealedSegment;
use crate::types::{HardState, LogId, get_next_index};

#[derive(Default)]
pub(super) struct RecoveredLog {
    pub index: Index,
    pub hard_state: HardState,
    /// The segment that holds `hard_state`.
    pub hard_state_sequence: Option<u64>,
    /// In ascending order of sequence number.
    pub segments: Vec<SealedSegment>,
    disconnected_entry_count: u64,
}

/// Reads all segments in `directory`. `flushed_id` is the last entry in the flushed state.
pub(super) fn recover_log(
    file_system: &dyn FileSystem,
    directory: &Path,
    flushed_id: Option<LogId>,
) -> io::Result<RecoveredLog> {
    let mut log = replay_segments(file_system, directory, flushed_id)?;
    if log.disconnected_entry_count > 0 {
        let entry_count = log.disconnected_entry_count;
        tracing::warn!(entry_count, "ignored log entries that follow a corrupt or missing one");
    }
    log.index.restart_unless_containing(flushed_id);
    Ok(log)
}

/// For a replica whose flushed state is unreadable: returns the id that precedes the newest chain of
/// entries. With a state that contains that entry, recovery keeps the chain.
pub(crate) fn find_log_start(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> io::Result<Option<LogId>> {
    let beyond_every_gap = Some(LogId { term: 0, index: u64::MAX - 1 });
    Ok(replay_segments(file_system, directory, beyond_every_gap)?.index.get_purged_id())
}

fn replay_segments(
    file_system: &dyn FileSystem,
    directory: &Path,
    flushed_id: Option<LogId>,
) -> io::Result<RecoveredLog> {
    let mut log = RecoveredLog::default();
    for sequence in file_system.list(directory)?.iter().filter_map(|name| parse_segment_name(name))
    {
        log.replay_segment(Arc::new(Segment::open(file_system, directory, sequence)?), flushed_id)?;
    }
    Ok(log)
}

impl RecoveredLog {
    fn replay_segment(
        &mut self,
        segment: Arc<Segment>,
        flushed_id: Option<LogId>,
    ) -> io::Result<()> {
        let Segment { sequence, capacity_bytes, .. } = *segment;
        let bytes = match segment.read_range(0..capacity_bytes) {
            Err(error) if indicates_damage(&error) => {
                tracing::warn!(sequence, %error, "ignored an unreadable log segment");
                Vec::new()
            }
            result => result?,
        };
        let mut sealed = SealedSegment { sequence, capacity_bytes, end_index: 0 };
        let mut offset = 0;
        while let Some((record, length)) = decode_record(sequence, &bytes[offset..]) {
            let range = offset as u64..(offset + length) as u64;
            offset += length;
            match record {
                Record::HardState(hard_state) => {
                    self.hard_state = *hard_state;
                    self.hard_state_sequence = Some(sequence);
                }
                Record::Entry { previous_id, entry } => {
                    sealed.end_index = sealed.end_index.max(entry.id.index + 1);
                    if self.index.contains(previous_id) {
                        self.index.truncate(entry.id.index);
                    } else if previous_id == flushed_id
                        || entry.id.index < get_next_index(flushed_id)
                    {
                        // The flushed state covers the gap, which a purge or a snapshot left.
                        self.index = Index::new(previous_id);
                    } else {
                        self.disconnected_entry_count += 1;
                        continue;
                    }
                    self.index.push_recovered(&entry, Location { segment: segment.clone(), range });
                }
            }
        }
        if is_followed_by_valid_record(sequence, &bytes[offset..]) {
            tracing::warn!(sequence, offset, "ignored a log segment from a corrupt record on");
        }
        self.segments.push(sealed);
        Ok(())
    }
}
