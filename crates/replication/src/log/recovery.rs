//! Rebuilds the log from its segment files at start.
//!
//! Whatever is corrupt or missing, the result is a chain of entries that contains the last
//! entry of the flushed state, or an empty log that continues after that entry. Newer entries
//! that follow a gap are returned separately: they need a peer's state. Corrupt entries at the end
//! are a rollback, which the restart gate makes safe.

use std::io;
use std::path::Path;
use std::sync::Arc;

use buttonwood_runtime::FileSystem;
use buttonwood_storage::{DataDirectory, StorageError, indicates_damage};

use super::index::Index;
use super::record::{Record, decode_record, is_followed_by_valid_record};
use super::segment::{Location, Segment, parse_segment_name};
use super::writer::SealedSegment;
use crate::context::LOG_DIRECTORY;
use crate::history::StoredHistory;
use crate::types::{Entry, HardState, LogId, get_next_index};

#[derive(Default)]
pub(super) struct RecoveredLog {
    pub index: Index,
    /// The newest chain of entries, if a gap separates it from `index`.
    pub detached_index: Option<Index>,
    pub history: Option<StoredHistory>,
    pub hard_state: HardState,
    /// The segment that holds `hard_state`.
    pub hard_state_sequence: Option<u64>,
    /// In ascending order of sequence number.
    pub segments: Vec<SealedSegment>,
}

/// Reads all segments in `directory`. `flushed_id` is the last entry in the flushed state.
pub(super) fn recover_log(
    file_system: &dyn FileSystem,
    directory: &Path,
    flushed_id: Option<LogId>,
) -> io::Result<RecoveredLog> {
    let mut log = RecoveredLog::default();
    for sequence in file_system.list(directory)?.iter().filter_map(|name| parse_segment_name(name))
    {
        log.replay_segment(Arc::new(Segment::open(file_system, directory, sequence)?), flushed_id)?;
    }
    log.index.restart_unless_containing(flushed_id);
    // Other entries conflict with the flushed state, or a later leader has replaced them.
    log.detached_index = log.detached_index.filter(|detached| {
        get_next_index(detached.get_purged_id()) > get_next_index(flushed_id)
            && detached.get_last_id() > log.index.get_last_id()
    });
    Ok(log)
}

/// What a log holds beside an empty state.
pub(crate) struct LogSummary {
    pub may_have_entries: bool,
    pub has_detached_entries: bool,
}

/// Reads the log of `directory` without its store. Blocks.
pub(crate) fn inspect_log(directory: &DataDirectory) -> Result<LogSummary, StorageError> {
    let path = directory.create_subdirectory(LOG_DIRECTORY)?;
    let log = recover_log(&**directory.get_host().get_file_system(), &path, None);
    let log = log.map_err(|cause| StorageError::Io { operation: "read", path, cause })?;
    Ok(LogSummary {
        may_have_entries: log.segments.iter().any(|segment| segment.end_index > 0),
        has_detached_entries: log.detached_index.is_some(),
    })
}

impl RecoveredLog {
    /// Returns the index that `entry` continues, truncated after `previous_id`.
    fn select_index(
        &mut self,
        previous_id: Option<LogId>,
        entry: &Entry,
        flushed_id: Option<LogId>,
    ) -> &mut Index {
        // The flushed state covers a gap that a purge or a snapshot left.
        let is_covered = previous_id == flushed_id || entry.id.index < get_next_index(flushed_id);
        let index = if is_covered || self.index.contains(previous_id) {
            self.detached_index = None;
            &mut self.index
        } else {
            self.detached_index.get_or_insert_default()
        };
        if index.contains(previous_id) {
            index.truncate(entry.id.index);
        } else {
            *index = Index::new(previous_id);
        }
        index
    }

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
                Record::History(history) => self.history = Some(*history),
                Record::HardState(hard_state) => {
                    self.hard_state = *hard_state;
                    self.hard_state_sequence = Some(sequence);
                }
                Record::Entry { previous_id, entry } => {
                    sealed.end_index = sealed.end_index.max(entry.id.index + 1);
                    let location = Location { segment: segment.clone(), range };
                    self.select_index(previous_id, &entry, flushed_id)
                        .push_recovered(&entry, location);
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
