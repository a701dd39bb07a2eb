//! [`BackupEditor`]: extends or shortens the log of a backup, as its chunks pass. No IO.

use borsh::BorshDeserialize;
use bytes::Bytes;

use super::{BackupChunk, CHUNK_BYTES, Content};
use crate::history::History;
use crate::types::{Entry, LogId, Payload, get_next_index};

#[derive(Default)]
pub struct BackupEditor {
    /// Later entries are dropped.
    max_index: Option<u64>,
    /// The first entry that the chunks so far lack.
    next_index: u64,
    /// Of the last entry that [`Self::filter_chunk`] has seen.
    last_term: u64,
    history: Option<History>,
}

impl BackupEditor {
    pub fn with_max_index(max_index: u64) -> Self {
        Self { max_index: Some(max_index), ..Self::default() }
    }

    /// Returns `None` until the backup's history has passed.
    pub fn get_history_id(&self) -> Option<u64> {
        self.history.as_ref().map(History::get_id)
    }

    pub fn get_next_index(&self) -> u64 {
        self.next_index
    }

    /// Returns what remains of the backup's next chunk. [`Self::finish`] replaces its last one.
    pub fn filter_chunk(&mut self, chunk: BackupChunk) -> Result<Option<BackupChunk>, String> {
        let max_index = self.max_index.unwrap_or(u64::MAX - 1);
        let content = match chunk.0 {
            Content::Start { flushed_id } if flushed_id.is_some_and(|id| id.index > max_index) => {
                return Err(format!("its state is from after log entry {max_index}"));
            }
            Content::Start { flushed_id } => {
                self.next_index = get_next_index(flushed_id);
                self.last_term = flushed_id.map_or(0, |id| id.term);
                Content::Start { flushed_id }
            }
            Content::Entries(mut entries) => {
                entries.retain(|entry| entry.id.index <= max_index);
                for entry in &entries {
                    if entry.id.index != self.next_index {
                        return Err(format!("its log lacks entry {}", self.next_index));
                    }
                    (self.next_index, self.last_term) = (self.next_index + 1, entry.id.term);
                }
                if entries.is_empty() {
                    return Ok(None);
                }
                Content::Entries(entries)
            }
            Content::History(history) => {
                if history.get_base_log_id().is_some_and(|id| id.index > max_index) {
                    return Err(format!("its history begins after log entry {max_index}"));
                }
                self.history = Some(history.clone());
                Content::History(history)
            }
            Content::End { .. } | Content::Idle => return Ok(None),
            content @ (Content::State(_) | Content::Parts(_)) => content,
        };
        Ok(Some(BackupChunk(content)))
    }

    /// Returns the chunks for those of the encoded entries that continue the log. After a gap, there are none.
    pub fn append_entries(&mut self, mut bytes: &[u8]) -> Result<Vec<BackupChunk>, String> {
        let (mut batches, mut batch_bytes) = (Vec::<Vec<Entry>>::new(), CHUNK_BYTES);
        while !bytes.is_empty() {
            let entry = Entry::deserialize(&mut bytes).map_err(|error| error.to_string())?;
            if entry.id.index != self.next_index
                || entry.id.index > self.max_index.unwrap_or(u64::MAX - 1)
            {
                continue;
            }
            if batch_bytes >= CHUNK_BYTES {
                batch_bytes = 0;
                batches.push(Vec::new());
            }
            self.next_index += 1;
            batch_bytes += entry.get_size_bytes();
            batches.last_mut().expect("a batch was pushed").push(entry);
        }
        Ok(batches.into_iter().map(|entries| BackupChunk(Content::Entries(entries))).collect())
    }

    /// Returns the chunk after which the log continues in the new history `id`. The group may have used the
    /// next entries' ids for other commands, and a disk that has those must count as diverged.
    pub fn begin_history(&mut self, id: u64) -> BackupChunk {
        let base_id =
            self.next_index.checked_sub(1).map(|index| LogId { term: self.last_term, index });
        self.last_term = self.last_term.saturating_add(1);
        let mut history = self.history.take().unwrap_or_default().create_branch(id, base_id);
        history.mark_irrevocable(LogId { term: self.last_term, index: self.next_index });
        BackupChunk(Content::History(self.history.insert(history).clone()))
    }

    /// Returns the chunk that adds `command`, after [`Self::begin_history`].
    pub fn append_command(&mut self, command: Bytes) -> BackupChunk {
        let id = LogId { term: self.last_term, index: self.next_index };
        self.next_index += 1;
        BackupChunk(Content::Entries(vec![Entry { id, payload: Payload::Command(command) }]))
    }

    /// Returns the backup's last chunk.
    pub fn finish(self) -> Result<BackupChunk, String> {
        let last_index = self.next_index.checked_sub(1).ok_or("it has no log entry")?;
        Ok(BackupChunk(Content::End { last_index }))
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::encode;

    use super::*;

    fn build_entries(indexes: impl IntoIterator<Item = u64>) -> Vec<Entry> {
        let build_entry = |index| Entry { id: LogId { term: 1, index }, payload: Payload::Blank };
        indexes.into_iter().map(build_entry).collect()
    }

    fn build_start(index: u64) -> BackupChunk {
        BackupChunk(Content::Start { flushed_id: Some(LogId { term: 1, index }) })
    }

    fn list_indexes(chunks: impl IntoIterator<Item = BackupChunk>) -> Vec<u64> {
        let entries = chunks.into_iter().flat_map(|chunk| match chunk.0 {
            Content::Entries(entries) => entries,
            _ => Vec::new(),
        });
        entries.map(|entry| entry.id.index).collect()
    }

    #[test]
    fn appended_entries_skip_duplicates_and_stop_at_a_gap() {
        let mut editor = BackupEditor::default();
        editor.filter_chunk(build_start(4)).unwrap();
        for (indexes, expected) in [(3..7, vec![5, 6]), (6..8, vec![7]), (9..12, vec![])] {
            let bytes = Vec::from_iter(build_entries(indexes).iter().flat_map(encode));
            assert_eq!(list_indexes(editor.append_entries(&bytes).unwrap()), expected);
        }
        assert!(editor.append_entries(&[1, 2, 3]).is_err());
        assert_eq!(editor.finish().unwrap().get_last_index(), Some(7));
    }

    #[test]
    fn an_appended_command_conflicts_with_every_later_entry_of_the_original_history() {
        let (mut editor, original) =
            (BackupEditor::default(), History::default().create_branch(1, None));
        for chunk in [build_start(4), BackupChunk(Content::History(original.clone()))] {
            editor.filter_chunk(chunk).unwrap();
        }
        let Content::History(history) = editor.begin_history(2).0 else {
            panic!("it is no history")
        };
        assert_eq!(list_indexes([editor.append_command(Bytes::new())]), [5]);
        let agreements =
            [4, 5].map(|index| history.agrees_until(&original, Some(LogId { term: 1, index })));
        assert_eq!(agreements, [true, false]);
        assert!(history.has_discarded(&original));
    }

    #[test]
    fn a_log_is_shortened_no_further_than_its_state() {
        let mut editor = BackupEditor::with_max_index(6);
        editor.filter_chunk(build_start(4)).unwrap();
        for (indexes, expected) in [(5..9, vec![5, 6]), (9..10, vec![])] {
            let chunk = BackupChunk(Content::Entries(build_entries(indexes)));
            assert_eq!(list_indexes(editor.filter_chunk(chunk).unwrap()), expected);
        }
        assert_eq!(editor.finish().unwrap().get_last_index(), Some(6));
        assert!(BackupEditor::with_max_index(3).filter_chunk(build_start(4)).is_err());
    }
}
