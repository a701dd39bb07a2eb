//! One flushed state, keys and archive, and the bounded chunks in which it is exported and imported.

mod export;
mod import;
mod parts;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::watch;

pub use self::export::SnapshotExporter;
pub use self::import::{ImportedSnapshot, SnapshotImporter};
pub use self::parts::{MAX_SNAPSHOT_PARTS, SnapshotPart, SnapshotParts};
use crate::archive::ArchiveStart;
use crate::error::Result;
use crate::generation::Generation;
use crate::id_index::RunSet;
use crate::tables::{TableFile, TableView};
use crate::{ArchivePrefix, ArchiveRepairer, Damage, Value};

/// An export is at most one `ReusePrefix` or `SkipPrefix`,
/// any number of `Archive`, of `IdRun` and of `Entries`, then
/// one `End`. The archive comes first because a later import can reuse it.
#[derive(BorshSerialize, BorshDeserialize)]
enum Chunk {
    Entries(Vec<(Vec<u8>, Vec<u8>)>),
    Archive(Vec<u8>),
    End {
        entry_count: u64,
    },
    /// The archive starts with this many bytes of the importer's base.
    ReusePrefix {
        length: u64,
    },
    /// The next bytes of a run of the transfer id index.
    IdRun {
        number: u64,
        bytes: Vec<u8>,
    },
    /// The archive has no bytes before the offset `start`, and the base's from there up to `length`.
    SkipPrefix {
        start: u64,
        length: u64,
    },
}

/// The immutable state of one flush. It keeps that state's files on disk until it is dropped.
#[derive(Clone)]
pub struct StoreSnapshot {
    pub(crate) tables: Arc<dyn TableView>,
    pub(crate) id_runs: Arc<RunSet>,
    pub(crate) archive_start: ArchiveStart,
    pub(crate) archive_length: u64,
    pub(crate) generation: Arc<Generation>,
}

impl StoreSnapshot {
    pub fn get(&self, key: &[u8]) -> Option<Value> {
        self.generation.get_tracker().stop_on_failure(self.tables.get(key))
    }

    /// [`Self::get`] for a caller that reports a storage failure.
    pub fn try_get(&self, key: &[u8]) -> Result<Option<Value>> {
        self.generation.get_tracker().observe_result(self.tables.get(key))
    }

    /// Lists the tables, and the runs of the transfer id index.
    pub(crate) fn list_files(&self) -> Vec<TableFile> {
        self.tables.list_files().into_iter().chain(self.id_runs.iterate_files()).collect()
    }

    /// Returns the current size of the store's tables and archive. Blocks.
    pub fn measure_stored_bytes(&self) -> u64 {
        self.generation.measure_stored_bytes()
    }

    /// The damage is that of the whole store, until an import replaces it.
    pub fn watch_damage(&self) -> watch::Receiver<Damage> {
        self.generation.get_tracker().damage.subscribe()
    }

    /// Rewrites the small files that are derived from memory if they are damaged, and returns
    /// whether any was. Blocks.
    pub fn restore_metadata(&self) -> Result<bool> {
        self.generation.parent.restore_metadata()
    }

    /// Starts to build a replacement for the store, without IO. The store stays usable.
    pub fn begin_import(&self) -> SnapshotImporter {
        SnapshotImporter::new(self.generation.parent.clone())
    }

    /// Returns this state's whole archive.
    pub fn get_archive_prefix(&self) -> ArchivePrefix {
        ArchivePrefix {
            generation: self.generation.clone(),
            start: self.archive_start.clone(),
            length: self.archive_length,
        }
    }

    /// The repairer covers the whole archive, also the records after this flush.
    pub fn get_archive_repairer(&self) -> ArchiveRepairer {
        ArchiveRepairer { generation: self.generation.clone() }
    }
}
