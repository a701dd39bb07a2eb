//! Tables in an `lsm-tree`, with no memtable, journal or thread: a batch is ingested as new files.
//!
//! An ingestion syncs its table files, then commits them by renaming the synced version pointer.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_protocol::decode;
use buttonwood_runtime::FileSystem;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::table::filter::standard_bloom::Builder as BloomFilterBuilder;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, SeqNo, SequenceNumberCounter, Tree,
};
use xxhash_rust::xxh3::xxh3_128;

use super::{Batch, EntryIterator, KeyRange, TableView, Tables};
use crate::error::{IoContext, Result, StorageError};
use crate::{Direction, StoreSettings, Value};

const TABLE_TARGET_BYTES: u64 = 16 << 20;
const MAX_OPEN_TABLES: usize = 128;
/// Bounds the duration of one `compact` call. The next call continues the work.
const MAX_COMPACTION_STEPS: usize = 32;
/// Reads see every entry of their version, and compaction keeps only a key's newest entry: a view
/// is isolated by holding its version's files, not by a sequence number.
const LATEST: SeqNo = SeqNo::MAX;

pub(super) struct LsmTables {
    tree: AnyTree,
    path: Arc<PathBuf>,
}

/// Reads one version directly. The tree's own read methods take a lock that a commit holds across
/// five fsyncs, which would stall the replica's event loop. `lsm-tree` does not export the types of
/// a version, so closures hold it.
struct LsmView<Get, Iterate> {
    get: Get,
    iterate_range: Iterate,
}

fn convert_error(path: &Path, error: lsm_tree::Error) -> StorageError {
    match error {
        lsm_tree::Error::Io(cause) => {
            StorageError::Io { operation: "access the tables in", path: path.to_owned(), cause }
        }
        error => StorageError::corrupt(path, error.to_string()),
    }
}

/// Checks the current version's file, which lists the tables, against the checksum in `current`.
/// `lsm-tree` records that checksum but never verifies it, and deletes each table that is not listed.
fn verify_version_file(file_system: &dyn FileSystem, path: &Path) -> Result<()> {
    let read_file = |path: &Path| file_system.read_file(path).with_path("read", path);
    let current_path = path.join("current");
    let Some(current) = read_file(&current_path)? else { return Ok(()) };
    let (version, checksum, _checksum_type): (u64, u128, u8) = decode(&current)
        .map_err(|error| StorageError::corrupt(&current_path, error.to_string()))?;
    let version_path = path.join(format!("v{version}"));
    match read_file(&version_path)? {
        Some(contents) if xxh3_128(&contents) == checksum => Ok(()),
        Some(_) => Err(StorageError::corrupt(&version_path, "checksum mismatch")),
        None => Err(StorageError::corrupt(&current_path, format!("version {version} is missing"))),
    }
}

impl LsmTables {
    pub fn open(
        file_system: &dyn FileSystem,
        path: &Path,
        settings: StoreSettings,
    ) -> Result<Self> {
        // The previous process may have crashed between a commit's rename and its directory sync.
        // That commit must be durable before recovery deletes the files that it made obsolete.
        match file_system.sync_directory(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            result => result.with_path("sync", path)?,
        }
        verify_version_file(file_system, path)?;
        let sequence = SequenceNumberCounter::default();
        // Partitioned, unpinned filters and indexes live in the bounded block cache.
        let tree = Config::new(path, sequence.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(settings.block_cache_bytes)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_TABLES))))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_pinning_policy(PinningPolicy::all(false))
            .index_block_pinning_policy(PinningPolicy::all(false))
            .open()
            .map_err(|error| convert_error(path, error))?;
        sequence.set(tree.get_highest_persisted_seqno().map_or(0, |highest| highest + 1));
        Ok(Self { tree, path: Arc::new(path.to_owned()) })
    }

    fn ingest_batch(&self, batch: Batch) -> lsm_tree::Result<()> {
        let mut ingestion = self.tree.ingestion()?;
        for (key, value) in batch {
            match value {
                Some(value) => ingestion.write(key, value.clone())?,
                None => ingestion.write_tombstone(key)?,
            }
        }
        ingestion.finish()
    }
}

impl Tables for LsmTables {
    fn write_batch(&mut self, batch: Batch) -> Result<()> {
        self.ingest_batch(batch).map_err(|error| convert_error(&self.path, error))
    }

    fn compact(&mut self) -> Result<()> {
        let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_TARGET_BYTES));
        for _ in 0..MAX_COMPACTION_STEPS {
            let version_id = self.tree.current_version().id();
            let result = self.tree.compact(strategy.clone(), LATEST);
            result.map_err(|error| convert_error(&self.path, error))?;
            if self.tree.current_version().id() == version_id {
                break;
            }
        }
        Ok(())
    }

    fn get_view(&self) -> Arc<dyn TableView> {
        let (version, path) = (self.tree.current_version(), self.path.clone());
        let get = move |key: &[u8]| {
            let key_hash = BloomFilterBuilder::get_hash(key);
            let runs = version.iter_levels().flat_map(|level| level.iter());
            for table in runs.filter_map(|run| run.get_for_key(key)) {
                let entry = table.get(key, LATEST, key_hash);
                if let Some(entry) = entry.map_err(|error| convert_error(&path, error))? {
                    return Ok((!entry.is_tombstone()).then_some(entry.value));
                }
            }
            Ok(None)
        };
        let version = self.tree.get_version_history_lock().latest_version();
        let path = self.path.clone();
        let iterate_range = move |range: KeyRange, direction: Direction| -> EntryIterator {
            let (range, path) = ((range.0.map(Value::new), range.1.map(Value::new)), path.clone());
            let entries =
                Tree::create_internal_range::<Value, _>(version.clone(), &range, LATEST, None);
            Box::new(direction.orient(entries).map(move |entry| match entry {
                Ok(entry) => Ok((entry.key.user_key, entry.value)),
                Err(error) => Err(convert_error(&path, error)),
            }))
        };
        Arc::new(LsmView { get, iterate_range })
    }
}

impl<Get, Iterate> TableView for LsmView<Get, Iterate>
where
    Get: Fn(&[u8]) -> Result<Option<Value>> + Send + Sync,
    Iterate: Fn(KeyRange, Direction) -> EntryIterator + Send + Sync,
{
    fn get(&self, key: &[u8]) -> Result<Option<Value>> {
        (self.get)(key)
    }

    fn iterate_range(&self, range: KeyRange, direction: Direction) -> EntryIterator {
        (self.iterate_range)(range, direction)
    }
}
