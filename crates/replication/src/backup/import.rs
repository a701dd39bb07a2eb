//! Builds a data directory from the chunks of a backup.

use buttonwood_storage::{ColdSegment, DataDirectory, Store};
use tokio::task::JoinSet;

use super::{BackupChunk, Content};
use crate::applier::{APPLIED_ID_KEY, decode_applied_id};
use crate::context::LOG_DIRECTORY;
use crate::format_version::{find_required_version, read_imported_version};
use crate::history::StoredHistory;
use crate::log::{Log, RecoveryScope};
use crate::payload::Proposal;
use crate::types::{Entry, get_next_index};

/// Marks a data directory that was built from a backup. A role that acts on the mark removes it.
pub const RESTORE_MARKER_FILE: &str = "restored";
/// Bounds the entries that wait in memory for the log's writer.
const MAX_UNSYNCED_BYTES: usize = 1 << 20;

pub struct ImportedBackup {
    pub last_log_index: u64,
    /// Those of the state's manifest, and those that the log may add to it.
    pub cold_segments: Vec<ColdSegment>,
}

/// Returns the segment that `entry` adds to the manifest.
pub(super) fn find_cold_segment(entry: &Entry) -> Option<ColdSegment> {
    match entry.payload.to_proposal()? {
        Proposal::ColdSegment(segment) => Some(*segment),
        Proposal::Command(_) | Proposal::FormatVersion(_) => None,
    }
}

/// Fills the empty `directory` with the chunks of `read_chunk`, checking their order and the
/// store's checksums. It blocks its runtime.
pub async fn import_backup(
    directory: &DataDirectory,
    mut read_chunk: impl FnMut() -> Result<BackupChunk, String>,
) -> Result<ImportedBackup, String> {
    fn describe_error(error: impl ToString) -> String {
        error.to_string()
    }
    let adopt_version = |version| {
        directory.get_host().check_format_version(version).map_err(describe_error)?;
        directory.raise_format_version(version).map_err(describe_error)
    };
    let Content::Start { flushed_id } = read_chunk()?.0 else {
        return Err("the first chunk does not start a backup".to_owned());
    };
    let store = Store::open(directory).map_err(describe_error)?;
    let mut importer = store.begin_import();
    let log_path = directory.create_subdirectory(LOG_DIRECTORY).map_err(describe_error)?;
    let opened =
        Log::open(directory.get_host().clone(), log_path, flushed_id, RecoveryScope::WholeLog)
            .await;
    let (log, writer) = opened.map_err(describe_error)?;
    let mut tasks = JoinSet::new();
    tasks.spawn(writer);
    let mut next_index = get_next_index(flushed_id);
    let (mut unsynced_bytes, mut logged_segments) = (0, Vec::new());
    let last_index = loop {
        match read_chunk()?.0 {
            Content::Entries(entries)
                if entries
                    .iter()
                    .zip(next_index..)
                    .all(|(entry, index)| entry.id.index == index) =>
            {
                adopt_version(find_required_version(&entries))?;
                next_index += entries.len() as u64;
                unsynced_bytes += entries.iter().map(Entry::get_size_bytes).sum::<usize>();
                logged_segments.extend(entries.iter().filter_map(find_cold_segment));
                log.append_entries(entries, || {});
                if unsynced_bytes >= MAX_UNSYNCED_BYTES {
                    unsynced_bytes = 0;
                    log.wait_until_synced().await.map_err(describe_error)?;
                }
            }
            Content::State(chunk) => importer.write_chunk(&chunk).map_err(describe_error)?,
            Content::History(history) => {
                log.set_history(&StoredHistory { history, ..StoredHistory::default() });
            }
            Content::End { last_index } if next_index.checked_sub(1) == Some(last_index) => {
                break last_index;
            }
            _ => return Err(format!("the chunk at log index {next_index} is out of order")),
        }
    };
    log.wait_until_synced().await.map_err(describe_error)?;
    let imported = importer.finish().map_err(describe_error)?;
    adopt_version(read_imported_version(&imported))?;
    if decode_applied_id(imported.get(APPLIED_ID_KEY)) != flushed_id {
        return Err("the state does not end where the log starts".to_owned());
    }
    let cold_segments = imported.commit().get_flushed_snapshot().list_cold_segments();
    let mut cold_segments = cold_segments.map_err(describe_error)?;
    cold_segments.append(&mut logged_segments);
    tasks.shutdown().await;
    let marker_path = directory.get_path().join(RESTORE_MARKER_FILE);
    let file_system = directory.get_host().get_file_system();
    file_system.write_file_atomically(&marker_path, &[]).map_err(describe_error)?;
    Ok(ImportedBackup { last_log_index: last_index, cold_segments })
}
