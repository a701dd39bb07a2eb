//! Tables for a simulated file system, which `lsm-tree` cannot use: all entries are in memory, and
//! each batch rewrites one file.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_runtime::FileSystem;

use super::{Batch, EntryIterator, KeyRange, TableFile, TableView, Tables};
use crate::error::{IoContext, Result, StorageError};
use crate::{Direction, Value};

pub(super) type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

pub(super) struct SingleFileTables {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    entries: Arc<Entries>,
}

impl SingleFileTables {
    pub fn open(file_system: Arc<dyn FileSystem>, path: &Path) -> Result<Self> {
        let entries = match file_system.read_file(path).with_path("read", path)? {
            None => Entries::new(),
            Some(contents) => contents
                .split_last_chunk()
                .filter(|(body, checksum)| crc32fast::hash(body).to_le_bytes() == **checksum)
                .and_then(|(body, _)| borsh::from_slice(body).ok())
                .ok_or_else(|| StorageError::corrupt(path, "checksum mismatch"))?,
        };
        Ok(Self { file_system, path: path.to_owned(), entries: Arc::new(entries) })
    }
}

impl Tables for SingleFileTables {
    fn write_batch(&mut self, batch: Batch) -> Result<()> {
        let entries = Arc::make_mut(&mut self.entries);
        for (key, value) in batch {
            match value {
                Some(value) => entries.insert(key.to_vec(), value.to_vec()),
                None => entries.remove(key),
            };
        }
        let mut contents = buttonwood_protocol::encode(entries);
        contents.extend(crc32fast::hash(&contents).to_le_bytes());
        self.file_system.write_file_atomically(&self.path, &contents).with_path("write", &self.path)
    }

    fn compact(&mut self) -> Result<()> {
        Ok(())
    }

    fn get_view(&self) -> Arc<dyn TableView> {
        Arc::new(self.entries.clone())
    }

    fn verify_manifest(&self, _file_system: &dyn FileSystem) -> Result<()> {
        let is_intact = Self::open(self.file_system.clone(), &self.path)?.entries == self.entries;
        is_intact
            .then_some(())
            .ok_or_else(|| StorageError::corrupt(&self.path, "the file is missing or old"))
    }
}

impl TableView for Arc<Entries> {
    fn get(&self, key: &[u8]) -> Result<Option<Value>> {
        Ok(Entries::get(self, key).map(|value| Value::new(value)))
    }

    fn list_files(&self) -> Vec<TableFile> {
        Vec::new()
    }

    fn iterate_range(&self, (start, end): KeyRange, direction: Direction) -> EntryIterator {
        let (entries, mut start, mut end) =
            (self.clone(), start.map(Vec::from), end.map(Vec::from));
        Box::new(std::iter::from_fn(move || {
            let range = entries.range::<Vec<u8>, _>((start.as_ref(), end.as_ref()));
            let (key, value) = direction.orient(range).next()?;
            match direction {
                Direction::Ascending => start = Bound::Excluded(key.clone()),
                Direction::Descending => end = Bound::Excluded(key.clone()),
            }
            Some(Ok((Value::new(key), Value::new(value))))
        }))
    }
}
