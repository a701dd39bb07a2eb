//! Reads the tables of one `lsm-tree` version directly. The tree's own read methods take a lock
//! that a commit holds across five fsyncs, which would stall the replica's event loop.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::path::PathBuf;
use std::sync::Arc;

use buttonwood_runtime::BlockingDrop;
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::filter::standard_bloom::Builder as BloomFilterBuilder;
use lsm_tree::{AbstractTree, AnyTree, Cache, Table};

use super::lsm_tables::{LATEST, convert_error};
use super::{EntryIterator, KeyRange, TableFile, TableView};
use crate::error::Result;
use crate::{Direction, Value};

/// A view of up to this many tables has a block cache of its own, which is freed with it. A
/// cache evicts only when it is full, so a quiet store would fill it with blocks of deleted
/// tables. The views of a larger store share a cache, because each table has to be opened again.
const MAX_REOPENED_TABLES: usize = 16;
/// Filters and indexes are about a twentieth of a table of balances. A look-up that finds neither in
/// the cache reads three blocks instead of one, and one more for each run above its key.
const TABLE_BYTES_PER_CACHED_BYTE: u64 = 12;
const MAX_CACHE_BYTES: u64 = 256 << 20;

/// The block cache of the latest view, and by their ids the tables that were opened with it.
#[derive(Default)]
pub(super) struct TableReaders(Option<(Arc<Cache>, BTreeMap<u64, Table>)>);

struct ViewTable {
    reader: Table,
    /// The tree deletes an obsolete table's file when the last clone of this is dropped.
    _original: Table,
}

pub(super) struct LsmView {
    /// Newest first. The tables of a run have disjoint, ascending key ranges.
    runs: Arc<BlockingDrop<Vec<Vec<ViewTable>>>>,
    path: Arc<PathBuf>,
}

/// Opens the file of `table` again, to be read through `cache`.
fn reopen_table(tree: &AnyTree, table: &Table, cache: &Arc<Cache>) -> lsm_tree::Result<Table> {
    let (pins_filter, pins_index) = (false, false);
    Table::recover(
        table.path.to_path_buf(),
        table.checksum(),
        table.global_seqno(),
        tree.id(),
        cache.clone(),
        tree.tree_config().descriptor_table.clone(),
        pins_filter,
        pins_index,
    )
}

/// Returns the index of the first table of `run` that has a key at or above `key`.
fn find_table_index(run: &[ViewTable], key: &[u8]) -> usize {
    run.partition_point(|table| table.reader.metadata.key_range.max()[..] < *key)
}

impl LsmView {
    pub fn new(tree: &AnyTree, path: Arc<PathBuf>, readers: &mut TableReaders) -> Self {
        let version = tree.current_version();
        let table_bytes: u64 = version.iter_tables().map(|table| table.metadata.file_size).sum();
        let cache_bytes = (table_bytes / TABLE_BYTES_PER_CACHED_BYTE).next_power_of_two();
        let cache_bytes = cache_bytes.min(MAX_CACHE_BYTES).max(tree.tree_config().cache.capacity());
        let is_shared = version.table_count() > MAX_REOPENED_TABLES;
        let previous = readers.0.take().filter(|it| is_shared && it.0.capacity() >= cache_bytes);
        let (cache, previous_readers) = previous.unwrap_or_else(|| {
            (Arc::new(Cache::with_capacity_bytes(cache_bytes)), BTreeMap::new())
        });
        let mut opened = BTreeMap::new();
        let mut open_table = |table: &Table| {
            let reader = previous_readers.get(&table.id()).cloned();
            let reader = reader.or_else(|| reopen_table(tree, table, &cache).ok());
            opened.extend(reader.clone().map(|reader| (table.id(), reader)));
            // After a failure the original is read, and that read reports a lasting error.
            ViewTable { reader: reader.unwrap_or_else(|| table.clone()), _original: table.clone() }
        };
        let runs = version.iter_levels().flat_map(|level| level.iter());
        let runs = runs.map(|run| run.iter().map(&mut open_table).collect()).collect();
        readers.0 = is_shared.then_some((cache, opened));
        Self { runs: Arc::new(BlockingDrop::new(runs)), path }
    }
}

impl TableView for LsmView {
    fn get(&self, key: &[u8]) -> Result<Option<Value>> {
        let key_hash = BloomFilterBuilder::get_hash(key);
        let tables = self.runs.iter().filter_map(|run| run.get(find_table_index(run, key)));
        for table in tables.filter(|table| table.reader.metadata.key_range.min()[..] <= *key) {
            let entry = table.reader.get(key, LATEST, key_hash);
            if let Some(entry) = entry.map_err(|error| convert_error(&self.path, error))? {
                return Ok((!entry.is_tombstone()).then_some(entry.value));
            }
        }
        Ok(None)
    }

    fn list_files(&self) -> Vec<TableFile> {
        Vec::from_iter(self.runs.iter().flatten().map(|ViewTable { reader, .. }| TableFile {
            id: reader.id(),
            path: reader.path.clone(),
            checksum: reader.checksum().into_u128(),
        }))
    }

    fn iterate_range(&self, range: KeyRange, direction: Direction) -> EntryIterator {
        let bounds = (range.0.map(Value::new), range.1.map(Value::new));
        let iterate_run = |(run_index, run): (usize, &Vec<ViewTable>)| {
            let start = match range.0 {
                Bound::Included(key) | Bound::Excluded(key) => find_table_index(run, key),
                Bound::Unbounded => 0,
            };
            let end = match range.1 {
                Bound::Included(key) | Bound::Excluded(key) => {
                    run.partition_point(|table| table.reader.metadata.key_range.min()[..] <= *key)
                }
                Bound::Unbounded => run.len(),
            };
            let (runs, bounds) = (self.runs.clone(), bounds.clone());
            (start..end).flat_map(move |index| runs[run_index][index].reader.range(bounds.clone()))
        };
        let merged = Merger::new(self.runs.iter().enumerate().map(iterate_run).collect());
        let (runs, path) = (self.runs.clone(), self.path.clone());
        Box::new(direction.orient(MvccStream::new(merged)).filter_map(move |entry| {
            // Keeps the files for as long as the iterator exists.
            let _runs = &runs;
            match entry {
                Ok(entry) if entry.is_tombstone() => None,
                Ok(entry) => Some(Ok((entry.key.user_key, entry.value))),
                Err(error) => Some(Err(convert_error(&path, error))),
            }
        }))
    }
}
