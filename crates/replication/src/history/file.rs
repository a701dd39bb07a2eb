//! [`HistoryFile`]: a copy of the history beside the tables, for a replica that loses its log.

use std::io;
use std::path::PathBuf;

use buttonwood_storage::{DataDirectory, StorageError, indicates_damage};
use parking_lot::Mutex;

use super::{History, StoredHistory};
use crate::checksummed_file::{read_value, save_value};
use crate::log::Log;
use crate::types::LogId;

const HISTORY_FILE: &str = "history";

/// Each method blocks.
pub(crate) struct HistoryFile(Mutex<DataDirectory>);

fn get_file_path(directory: &DataDirectory) -> PathBuf {
    directory.get_path().join(HISTORY_FILE)
}

impl HistoryFile {
    pub fn new(directory: DataDirectory) -> Self {
        Self(Mutex::new(directory))
    }

    /// Returns the default history if the file is missing or damaged.
    pub fn read_history(&self) -> Result<History, StorageError> {
        let directory = self.0.lock();
        let path = get_file_path(&directory);
        match read_value(&**directory.get_host().get_file_system(), &path) {
            Err(error) if indicates_damage(&error) => Ok(History::default()),
            Err(cause) => Err(StorageError::Io { operation: "read", path, cause }),
            Ok(history) => Ok(history.unwrap_or_default()),
        }
    }

    /// Returns `stored`, which is from a log that ends at `last_id`, unless that log has lost the change to
    /// a later history, to which that entry belongs. The log must have no entry of `stored` after that change.
    pub fn select_later_history(
        &self,
        stored: StoredHistory,
        last_id: Option<LogId>,
    ) -> Result<StoredHistory, StorageError> {
        let history = self.read_history()?;
        let is_later = ![stored.history.get_id(), History::default().get_id()]
            .contains(&history.get_id())
            && (stored.history.get_base_log_id()..last_id).contains(&history.get_base_log_id());
        Ok(if is_later { StoredHistory { history, ..StoredHistory::default() } } else { stored })
    }

    /// Makes the file hold the history of `log`, and returns whether it had to be written.
    pub fn copy_from_log(&self, log: &Log) -> io::Result<bool> {
        let directory = self.0.lock();
        // The file of a directory that has replaced this replica's must not be overwritten.
        log.check_directory()?;
        let history = log.get_history().unwrap_or_default().history.without_irrevocable_entry();
        save_value(&**directory.get_host().get_file_system(), &get_file_path(&directory), &history)
    }
}
