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
use buttonwood_storage::{DataDirectory, StorageError};

use super::index::Index;
use super::reader::SegmentContents;
use super::record::{Record, peek_first_index};
use super::segment::{Location, Segment, get_segment_path, parse_segment_name};
use super::writer::SealedSegment;
use crate::checksummed_file::{read_value, save_value};
use crate::context::LOG_DIRECTORY;
use crate::history::StoredHistory;
use crate::types::{Entry, HardState, LogId, get_next_index};

/// Of the file beside the log's directory that has a copy of the salt, without which the batches after
/// a damaged first one cannot be found.
const SALT_EXTENSION: &str = "salt";

/// Holds a history, a hard state and the start of an entry.
const PEEK_BYTES: u64 = 16 << 10;

/// Which segments a start reads.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RecoveryScope {
    /// A damaged state may need any entry.
    WholeLog,
    /// Those from shortly before the flushed state on, unless they are damaged. The entries of earlier
    /// ones count as purged. They are most of the log, and only a long absent follower would need them.
    RecentSegments,
}

#[derive(Default)]
pub(super) struct RecoveredLog {
    pub index: Index,
    /// The newest chain of entries, if a gap separates it from `index`.
    pub detached_index: Option<Index>,
    /// The earlier chains that follow a gap.
    pub fragments: Vec<Index>,
    pub history: Option<StoredHistory>,
    pub hard_state: HardState,
    /// The segment that holds `hard_state`.
    pub hard_state_sequence: Option<u64>,
    /// In ascending order of sequence number.
    pub segments: Vec<SealedSegment>,
    pub salt: Option<u64>,
}

fn list_sequences(file_system: &dyn FileSystem, directory: &Path) -> io::Result<Vec<u64>> {
    Ok(file_system.list(directory)?.iter().filter_map(|name| parse_segment_name(name)).collect())
}

/// Without direct IO, replaces the last segment that has records with a synced copy. After a failed
/// sync, the page cache holds records that the disk lacks, and no later sync writes them.
pub(super) fn rewrite_cached_segment(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> io::Result<()> {
    for sequence in list_sequences(file_system, directory)?.into_iter().rev() {
        let path = get_segment_path(directory, sequence);
        if file_system.open_direct(&path)?.is_direct() {
            break;
        }
        let contents = SegmentContents::read(&Segment::open(file_system, directory, sequence)?)?;
        if contents.iterate_records(0).next().is_some() {
            if contents.has_unreadable_blocks {
                // The copy lacks those blocks, so the original stays for the operator.
                _ = file_system.link(&path, &path.with_extension("unreadable"));
            }
            return file_system.write_file_atomically(&path, &contents.bytes);
        }
    }
    Ok(())
}

/// A failure is left to the next start, because each batch has the salt too.
pub(super) fn save_salt(file_system: &dyn FileSystem, directory: &Path, salt: u64) {
    let path = directory.with_extension(SALT_EXTENSION);
    if let Err(error) = save_value(file_system, &path, &salt) {
        tracing::warn!(%error, path = %path.display(), "cannot save the log's salt");
    }
}

/// Reads the segments in `directory`. `flushed_id` is the last entry in the flushed state.
pub(super) fn recover_log(
    file_system: &dyn FileSystem,
    directory: &Path,
    flushed_id: Option<LogId>,
    scope: RecoveryScope,
) -> io::Result<RecoveredLog> {
    let open = |sequence| Segment::open(file_system, directory, sequence).map(Arc::new);
    let segments = list_sequences(file_system, directory)?.into_iter().map(open);
    let segments: Vec<_> = segments.collect::<io::Result<_>>()?;
    if let Some(id) = flushed_id.filter(|_| scope == RecoveryScope::RecentSegments)
        && let (old @ [_, ..], recent) = segments.split_at(count_old_segments(&segments, id))
        && let mut log = replay_segments(file_system, directory, recent, flushed_id)?
        && log.is_self_contained(id)
    {
        let end_index = get_next_index(log.index.get_purged_id());
        let seal = |segment: &Arc<Segment>| SealedSegment {
            sequence: segment.sequence,
            capacity_bytes: segment.capacity_bytes,
            end_index,
            has_unreadable_blocks: false,
        };
        log.segments.splice(..0, old.iter().map(seal));
        return Ok(log);
    }
    replay_segments(file_system, directory, &segments, flushed_id)
}

/// Counts the segments before the last two that seem to start at or before `flushed_id`. The second one
/// spares a slightly lagging follower a snapshot.
fn count_old_segments(segments: &[Arc<Segment>], flushed_id: LogId) -> usize {
    let is_covered = |segment: &Segment| {
        let prefix = segment.read_range(0..segment.capacity_bytes.min(PEEK_BYTES)).ok();
        let index = prefix.and_then(|prefix| peek_first_index(segment.sequence, &prefix));
        index.is_some_and(|index| index <= flushed_id.index)
    };
    (0..segments.len()).rev().filter(|offset| is_covered(&segments[*offset])).nth(1).unwrap_or(0)
}

fn replay_segments(
    file_system: &dyn FileSystem,
    directory: &Path,
    segments: &[Arc<Segment>],
    flushed_id: Option<LogId>,
) -> io::Result<RecoveredLog> {
    let salt = read_value(file_system, &directory.with_extension(SALT_EXTENSION)).ok().flatten();
    let mut log = RecoveredLog { salt, ..RecoveredLog::default() };
    for segment in segments {
        log.replay_segment(segment.clone(), flushed_id)?;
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
    let log = recover_log(
        &**directory.get_host().get_file_system(),
        &path,
        None,
        RecoveryScope::WholeLog,
    );
    let log = log.map_err(|cause| StorageError::Io { operation: "read", path, cause })?;
    Ok(LogSummary {
        may_have_entries: log
            .segments
            .iter()
            .any(|segment| segment.end_index > 0 || segment.has_unreadable_blocks),
        has_detached_entries: log.detached_index.is_some(),
    })
}

impl RecoveredLog {
    /// Returns whether earlier segments could only add entries that the flushed state contains. A log of
    /// release 0.2.0 or earlier is compared with its peers', so it needs those too.
    fn is_self_contained(&self, flushed_id: LogId) -> bool {
        self.index.contains_entry(flushed_id)
            && self.index.get_purged_id().is_some()
            && self.detached_index.is_none()
            && self.fragments.is_empty()
            && self.hard_state_sequence.is_some()
            && self.history.as_ref().is_some_and(|stored| !stored.history.is_legacy())
            && self.segments.iter().all(|segment| !segment.has_unreadable_blocks)
    }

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
            self.fragments
                .extend(self.detached_index.take_if(|index| !index.contains(previous_id)));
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
        let contents = SegmentContents::read(&segment)?;
        let has_unreadable_blocks = contents.has_unreadable_blocks;
        let mut sealed =
            SealedSegment { sequence, capacity_bytes, end_index: 0, has_unreadable_blocks };
        let mut salt = self.salt;
        contents.visit_records(&mut salt, |record, range| match record {
            Record::History(history) => self.history = Some(*history),
            Record::HardState(hard_state) => {
                self.hard_state = *hard_state;
                self.hard_state_sequence = Some(sequence);
            }
            Record::Entry { previous_id, entry } => {
                sealed.end_index = sealed.end_index.max(entry.id.index + 1);
                let location = Location { segment: segment.clone(), range };
                self.select_index(previous_id, &entry, flushed_id).push_recovered(&entry, location);
            }
            Record::Padding { .. } => {}
        });
        self.salt = salt;
        self.segments.push(sealed);
        Ok(())
    }
}
