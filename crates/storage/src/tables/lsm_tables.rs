//! Tables in an `lsm-tree`, with no memtable, journal or thread: a batch is ingested as new files.
//!
//! An ingestion syncs its table files, then commits them by renaming the synced version pointer.

use std::ops::Range;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_protocol::decode;
use buttonwood_runtime::{FileSystem, record_io_failure};
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, SeqNo, SequenceNumberCounter,
};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::lsm_view::{LsmView, TableReaders};
use super::{Batch, TableView, Tables};
use crate::StoreSettings;
use crate::error::{IoContext, Result, StorageError};

const TABLE_TARGET_BYTES: u64 = 16 << 20;
const L0_THRESHOLDS: Range<u8> = 4..13;
const MAX_OPEN_TABLES: usize = 128;
/// Bounds the duration of one `compact` call. The next call continues the work.
const MAX_COMPACTION_STEPS: usize = 32;
/// Reads see every entry of their version, and compaction keeps only a key's newest entry: a view
/// is isolated by holding its version's files, not by a sequence number.
pub(super) const LATEST: SeqNo = SeqNo::MAX;

pub(super) struct LsmTables {
    tree: AnyTree,
    path: Arc<PathBuf>,
    table_target_bytes: u64,
    l0_threshold: u8,
    readers: Mutex<TableReaders>,
}

pub(super) fn convert_error(path: &Path, error: lsm_tree::Error) -> StorageError {
    match error {
        lsm_tree::Error::Io(cause) => {
            record_io_failure(&cause);
            StorageError::Io { operation: "access the tables in", path: path.to_owned(), cause }
                .classify_read_failure()
        }
        error => StorageError::corrupt(path, error.to_string()),
    }
}

/// Checks the current version's file, which lists the tables, against the checksum in `current`.
/// `lsm-tree` records that checksum but never verifies it, and deletes each table that is not listed.
/// Returns the version, or `None` for a tree that has yet to be created.
fn verify_version_file(file_system: &dyn FileSystem, path: &Path) -> Result<Option<u64>> {
    let read_file = |path: &Path| {
        file_system
            .read_file(path)
            .with_path("read", path)
            .map_err(StorageError::classify_read_failure)
    };
    let current_path = path.join("current");
    let Some(current) = read_file(&current_path)? else {
        // `lsm-tree` would create an empty tree. It writes `current` before the first table.
        let has_tables =
            file_system.list(&path.join("tables")).is_ok_and(|names| !names.is_empty());
        return match has_tables {
            true => Err(StorageError::corrupt(&current_path, "the file is missing")),
            false => Ok(None),
        };
    };
    let (version, checksum, checksum_type): (u64, u128, u8) = decode(&current)
        .map_err(|error| StorageError::corrupt(&current_path, error.to_string()))?;
    let version_path = path.join(format!("v{version}"));
    match read_file(&version_path)? {
        Some(contents) if xxh3_128(&contents) == checksum && checksum_type == 0 => {
            Ok(Some(version))
        }
        Some(_) => Err(StorageError::corrupt(&version_path, "checksum mismatch")),
        None => Err(StorageError::corrupt(&current_path, format!("version {version} is missing"))),
    }
}

/// `lsm-tree` fails or panics on any entry among its table files that is not one. This moves each to
/// `path`, where it is ignored.
fn move_foreign_entries(path: &Path) -> std::io::Result<()> {
    // `lsm-tree` creates a missing directory, and reports an unreadable one.
    for entry in std::fs::read_dir(path.join("tables")).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.parse::<u64>().is_err() || entry.path().is_dir() {
            // No earlier entry in `path` has the same inode.
            std::fs::rename(entry.path(), path.join(format!("foreign-{}", entry.ino())))?;
        }
    }
    Ok(())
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
        move_foreign_entries(path)
            .inspect_err(record_io_failure)
            .with_path("move a foreign file in", path)?;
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
        Ok(Self {
            tree,
            path: Arc::new(path.to_owned()),
            table_target_bytes: TABLE_TARGET_BYTES,
            l0_threshold: select_l0_threshold(path),
            readers: Mutex::default(),
        })
    }

    fn ingest_batch(&self, batch: Batch) -> lsm_tree::Result<()> {
        let mut ingestion = self.tree.ingestion()?;
        for (key, value) in batch {
            match value {
                Some(value) => ingestion.write(key, value)?,
                None => ingestion.write_tombstone(key)?,
            }
        }
        ingestion.finish()
    }
}

/// Returns how many flushed tables start a compaction. It differs between stores, because replicas
/// that start together would otherwise compact together, and saturate the disk that they share.
fn select_l0_threshold(path: &Path) -> u8 {
    let hash = xxh3_128(path.as_os_str().as_encoded_bytes());
    L0_THRESHOLDS.start + (hash % L0_THRESHOLDS.len() as u128) as u8
}

impl Tables for LsmTables {
    fn write_batch(&mut self, batch: Batch) -> Result<()> {
        self.ingest_batch(batch).map_err(|error| convert_error(&self.path, error))
    }

    fn compact(&mut self) -> Result<()> {
        let strategy = Leveled::default()
            .with_table_target_size(self.table_target_bytes)
            .with_l0_threshold(self.l0_threshold);
        let strategy = Arc::new(strategy);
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
        Arc::new(LsmView::new(&self.tree, self.path.clone(), &mut self.readers.lock()))
    }

    fn verify_manifest(&self, file_system: &dyn FileSystem) -> Result<()> {
        let expected = self.tree.current_version().id();
        if verify_version_file(file_system, &self.path)? == Some(expected) {
            return Ok(());
        }
        Err(StorageError::corrupt(&self.path, format!("version {expected} is not the current one")))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::ops::Bound;

    use buttonwood_runtime::Host;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::{Direction, Value};

    const KEY_COUNT: u64 = 20_000;

    fn open_small_tables(path: &Path) -> LsmTables {
        let tables = LsmTables::open(&**Host::real().get_file_system(), path, Default::default());
        LsmTables { table_target_bytes: 8 << 10, l0_threshold: 4, ..tables.unwrap() }
    }

    fn check_view(view: &dyn TableView, model: &BTreeMap<[u8; 8], Value>) {
        for key in (0..KEY_COUNT).map(u64::to_be_bytes) {
            assert_eq!(view.get(&key).unwrap().as_ref(), model.get(&key), "key {key:?}");
        }
        let [start, end] = [KEY_COUNT / 9, KEY_COUNT / 9 * 8].map(u64::to_be_bytes);
        for direction in [Direction::Ascending, Direction::Descending] {
            let range = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
            let expected = direction.orient(model.range(start..end));
            let expected = expected.map(|(key, value)| (Value::new(key), value.clone()));
            assert!(view.iterate_range(range, direction).map(Result::unwrap).eq(expected));
        }
    }

    #[test]
    fn the_replicas_of_a_network_use_every_l0_threshold() {
        let paths = (0..100).map(|chain| PathBuf::from(format!("chain-{chain}/tables")));
        let thresholds = BTreeSet::from_iter(paths.map(|path| select_l0_threshold(&path)));
        assert!(thresholds.into_iter().eq(L0_THRESHOLDS));
    }

    /// With tables of the default size, only a store of 64 MiB reaches an intermediate level.
    #[test]
    fn views_keep_their_contents_through_compactions_of_several_levels_and_restarts() {
        let root = tempfile::tempdir().unwrap();
        let mut tables = open_small_tables(root.path());
        let (mut model, mut max_level_count) = (BTreeMap::new(), 0);
        let mut earlier = (tables.get_view(), model.clone());
        let mut numbers = (0u64..).map(|counter| xxh3_64(&counter.to_le_bytes()));
        let mut draw_below = |limit: u64| numbers.next().unwrap() % limit;
        for round in 1..=60u8 {
            // Batches of different widths are disjoint from some tables and overlap others.
            let width = KEY_COUNT >> draw_below(4);
            let first_key = draw_below(KEY_COUNT - width + 1);
            let batch = BTreeMap::from_iter((0..1000).map(|_| {
                let value = (draw_below(4) > 0).then(|| Value::new(&[round; 40]));
                ((first_key + draw_below(width)).to_be_bytes(), value)
            }));
            let mut entries = batch.iter().map(|(key, value)| (&key[..], value.clone()));
            tables.write_batch(&mut entries).unwrap();
            tables.compact().unwrap();
            for (key, value) in batch {
                match value {
                    Some(value) => model.insert(key, value),
                    None => model.remove(&key),
                };
            }
            let version = tables.tree.current_version();
            let level_count = version.iter_levels().filter(|level| !level.is_empty()).count();
            max_level_count = max_level_count.max(level_count);
            if round % 10 == 0 {
                check_view(&*earlier.0, &earlier.1);
                drop((version, earlier, tables));
                tables = open_small_tables(root.path());
                earlier = (tables.get_view(), model.clone());
            }
        }
        check_view(&*earlier.0, &model);
        assert!(max_level_count >= 4, "only {max_level_count} levels held tables");
    }
}
