//! Turns the data directory of a stopped replica into the chunks of a backup.

use buttonwood_storage::DataDirectory;

use super::replay::open_for_reading;
use super::{BackupChunk, CHUNK_BYTES, Content};
use crate::applier::FlushedState;
use crate::types::{Entry, LogId, Payload, get_next_index};

/// The backup has the whole log, whose last entries may not have been committed. Opening the directory
/// may repair it, so the caller passes a copy. It blocks its runtime.
pub async fn export_directory(
    directory: &DataDirectory,
    mut write_chunk: impl FnMut(BackupChunk) -> Result<(), String>,
) -> Result<(), String> {
    let opened = open_for_reading(directory).await;
    let (store, log, mut index) = opened.map_err(|error| error.to_string())?;
    let mut write_content = |content| write_chunk(BackupChunk(content));
    let flushed = FlushedState::new(store.get_flushed_snapshot());
    write_content(Content::Start { flushed_id: flushed.id })?;
    let mut exporter = flushed.snapshot.begin_export();
    while let Some(chunk) = exporter.read_chunk(CHUNK_BYTES).map_err(|error| error.to_string())? {
        write_content(Content::State(chunk))?;
    }
    let end_index = get_next_index(log.get_last_id());
    while index < end_index {
        let entries = log.read_entries(index..end_index, CHUNK_BYTES).await;
        if entries.first().is_none_or(|entry| entry.id.index != index) {
            return Err(format!("its log lacks entry {index}"));
        }
        index += entries.len() as u64;
        write_content(Content::Entries(entries))?;
    }
    let history = log.get_history().map(|stored| stored.history).or_else(|| flushed.read_history());
    write_content(Content::History(history.unwrap_or_default()))?;
    write_content(Content::End { last_index: index.saturating_sub(1) })
}

/// Returns the backup of a group that has only been initialized. `directory` is empty.
pub async fn export_empty_group(directory: &DataDirectory) -> Result<Vec<BackupChunk>, String> {
    let mut chunks = Vec::new();
    export_directory(directory, |chunk| {
        chunks.push(chunk);
        Ok(())
    })
    .await?;
    let first_entry = Entry { id: LogId { term: 0, index: 0 }, payload: Payload::Membership };
    chunks.insert(1, BackupChunk(Content::Entries(vec![first_entry])));
    Ok(chunks)
}
