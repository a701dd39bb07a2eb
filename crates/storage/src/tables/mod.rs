//! The durable key-value backend: atomic sorted batches in, immutable views out.

mod lsm_tables;
mod lsm_view;
mod single_file_tables;

use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_runtime::FileSystem;

use crate::error::Result;
use crate::{Direction, StoreSettings, Value};

pub(crate) type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);
pub(crate) type EntryIterator = Box<dyn Iterator<Item = Result<(Value, Value)>> + Send>;
/// Strictly ascending keys, each with its new value or `None` for a deletion.
pub(crate) type Batch<'a, 'k> = &'a mut dyn Iterator<Item = (&'k [u8], Option<Value>)>;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TableFile {
    /// A later table has a higher one.
    pub id: u64,
    pub path: Arc<PathBuf>,
    /// The XXH3 of the whole file.
    pub checksum: u128,
}

/// The contents after one batch. Later batches neither change it nor block its readers.
pub(crate) trait TableView: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Value>>;
    fn iterate_range(&self, range: KeyRange, direction: Direction) -> EntryIterator;
    fn list_files(&self) -> Vec<TableFile>;
}

pub(crate) trait Tables: Send {
    /// Applies `batch` atomically and durably.
    fn write_batch(&mut self, batch: Batch) -> Result<()>;
    /// Does the maintenance that keeps reads fast. It does not change the contents.
    fn compact(&mut self) -> Result<()>;
    fn get_view(&self) -> Arc<dyn TableView>;
    /// Verifies every file that the next start needs, other than those that a view lists.
    fn verify_manifest(&self, file_system: &dyn FileSystem) -> Result<()>;
}

/// Opens the tables at `path`, or creates empty ones. The caller syncs the parent of `path`.
pub(crate) fn open_tables(
    file_system: &Arc<dyn FileSystem>,
    path: &Path,
    settings: StoreSettings,
) -> Result<Box<dyn Tables>> {
    Ok(if file_system.is_native() {
        Box::new(lsm_tables::LsmTables::open(&**file_system, path, settings)?)
    } else {
        Box::new(single_file_tables::SingleFileTables::open(file_system.clone(), path)?)
    })
}

pub(crate) fn build_empty_view() -> Arc<dyn TableView> {
    Arc::new(Arc::new(single_file_tables::Entries::new()))
}
