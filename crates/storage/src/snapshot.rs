//! One flushed state, keys and archive, and the bounded chunks in which it is exported and imported.

mod export;
mod import;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::export::SnapshotExporter;
pub use self::import::{ImportedSnapshot, SnapshotImporter};
use crate::error::panic_on_failure;
use crate::generation::Generation;
use crate::tables::TableView;
use crate::{ArchivePrefix, ArchiveRepairer, Value};

/// An export is at most one `ReusePrefix`, any number of `Archive`, then of `Entries`, then one `End`.
/// The archive comes first because a later import can reuse it.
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
}

/// The immutable state of one flush. It keeps that state's files on disk until it is dropped.
#[derive(Clone)]
pub struct StoreSnapshot {
    pub(crate) tables: Arc<dyn TableView>,
    pub(crate) generation: Arc<Generation>,
}

impl StoreSnapshot {
    pub fn get(&self, key: &[u8]) -> Option<Value> {
        panic_on_failure(self.tables.get(key))
    }

    /// Returns this state's whole archive.
    pub fn get_archive_prefix(&self) -> ArchivePrefix {
        let length = panic_on_failure(self.generation.read_archive_length(&*self.tables));
        ArchivePrefix { generation: self.generation.clone(), length }
    }

    /// The repairer covers the whole archive, also the records after this flush.
    pub fn get_archive_repairer(&self) -> ArchiveRepairer {
        ArchiveRepairer { generation: self.generation.clone() }
    }
}
