//! Checks an export's chunks, builds a new generation from them, and makes it current.

use std::sync::Arc;

use buttonwood_protocol::decode;

use super::{Chunk, StoreSnapshot};
use crate::error::{Result, StorageError, panic_on_failure};
use crate::generation::{ARCHIVE_LENGTH_KEY, ARCHIVE_START_KEY, Generation, StateDirectory};
use crate::id_index::{MANIFEST_KEY, RunImport};
use crate::record::RecordVerifier;
use crate::{ArchivePrefix, Key, MAX_KEY_BYTES, MAX_VALUE_BYTES, Store, Value};

/// An import writes its entries to the tables whenever they take this much memory.
const IMPORT_BATCH_BYTES: usize = 32 << 20;

/// Builds a new generation from an export's chunks. Dropping it abandons the import.
pub struct SnapshotImporter {
    directory: Arc<StateDirectory>,
    base: Option<ArchivePrefix>,
    /// Created by the first chunk.
    generation: Option<Arc<Generation>>,
    batch: Vec<(Key, Value)>,
    batch_bytes: usize,
    last_key: Key,
    entry_count: u64,
    archive_start: u64,
    verifier: RecordVerifier,
    id_runs: RunImport,
    progress: Progress,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Receiving,
    Complete,
    Failed,
}

fn reject_snapshot<T>(cause: String) -> Result<T> {
    Err(StorageError::InvalidSnapshot(cause))
}

impl SnapshotImporter {
    pub(crate) fn new(directory: Arc<StateDirectory>) -> Self {
        Self {
            directory,
            base: None,
            generation: None,
            batch: Vec::new(),
            batch_bytes: 0,
            last_key: Key::new(),
            entry_count: 0,
            archive_start: 0,
            verifier: RecordVerifier::default(),
            id_runs: RunImport::default(),
            progress: Progress::Receiving,
        }
    }

    /// Lets the export leave out the part of the archive that is in `base`.
    pub fn with_base(self, base: ArchivePrefix) -> Self {
        Self { base: Some(base), ..self }
    }

    /// Returns the verified part of the imported archive, as the base of a later import.
    pub fn get_archive_prefix(&self) -> Option<ArchivePrefix> {
        let length = self.verifier.get_verified_length();
        let generation = self.generation.clone()?;
        Some(ArchivePrefix {
            start: generation.archive.pin_start(self.archive_start),
            generation,
            length,
        })
    }

    /// Adds the export's next chunk. Blocks. After an error, the import cannot finish.
    pub fn write_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        let progress = std::mem::replace(&mut self.progress, Progress::Failed);
        if progress != Progress::Receiving {
            return reject_snapshot(format!("a chunk arrived in import state {progress:?}"));
        }
        let chunk = decode(chunk).or_else(|error| reject_snapshot(error.to_string()))?;
        let generation = match &self.generation {
            Some(generation) => generation.clone(),
            None => self.generation.insert(self.directory.create_generation()?).clone(),
        };
        // Only the first chunk can use the base.
        let base = self.base.take();
        match chunk {
            Chunk::ReusePrefix { length } => self.adopt_prefix(&generation, base, 0, length)?,
            Chunk::SkipPrefix { start, length } => {
                self.adopt_prefix(&generation, base, start, length)?
            }
            Chunk::Entries(entries) => self.add_entries(&generation, entries)?,
            Chunk::IdRun { number, bytes } => {
                self.id_runs.append_bytes(&generation.id_files.lock(), number, &bytes)?
            }
            Chunk::Archive(bytes) => {
                self.verifier.verify_bytes(&bytes).or_else(|offset| {
                    reject_snapshot(format!("the archive block at offset {offset} is corrupt"))
                })?;
                generation.archive.append_bytes(&bytes)?;
            }
            Chunk::End { entry_count } if entry_count == self.entry_count => {
                self.progress = Progress::Complete;
                return Ok(());
            }
            Chunk::End { entry_count } => {
                let found = self.entry_count;
                return reject_snapshot(format!("found {found} entries, expected {entry_count}"));
            }
        }
        self.progress = Progress::Receiving;
        Ok(())
    }

    /// Checks that the export is complete and makes it durable, but not current. Blocks.
    pub fn finish(mut self) -> Result<ImportedSnapshot> {
        let (Progress::Complete, Some(generation)) = (self.progress, self.generation.take()) else {
            return reject_snapshot(format!("the import ended in state {:?}", self.progress));
        };
        generation.archive.sync()?;
        self.id_runs.sync_files(&generation.id_files.lock())?;
        self.write_batch(&generation)?;
        let tables = generation.get_view();
        let expected = generation.read_archive_offset(&*tables, ARCHIVE_LENGTH_KEY)?;
        let start = generation.read_archive_offset(&*tables, ARCHIVE_START_KEY)?;
        if start != self.archive_start {
            return reject_snapshot(format!(
                "archive start is {}, expected {start}",
                self.archive_start
            ));
        }
        for found in [generation.archive.get_length(), self.verifier.get_verified_length()] {
            if found != expected {
                return reject_snapshot(format!("archive length is {found}, expected {expected}"));
            }
        }
        let manifest = tables.get(MANIFEST_KEY)?;
        self.id_runs.open_runs(&mut generation.id_files.lock(), manifest.as_deref())?;
        Ok(ImportedSnapshot { snapshot: generation.get_snapshot(start..expected) })
    }

    fn adopt_prefix(
        &mut self,
        generation: &Generation,
        base: Option<ArchivePrefix>,
        start: u64,
        length: u64,
    ) -> Result<()> {
        let archive = &generation.archive;
        if start > length || archive.get_length() > 0 {
            return reject_snapshot(format!(
                "the prefix {start}..{length} is invalid or not the first chunk"
            ));
        }
        match base.filter(|base| *base.start <= start && length <= base.length) {
            _ if start == length => archive.skip_to_offset(start)?,
            Some(base) => archive.adopt_prefix(&base.generation.archive, start, length)?,
            None => return reject_snapshot(format!("there is no base of {length} bytes to reuse")),
        }
        (self.archive_start, self.verifier) = (start, RecordVerifier::new(length));
        Ok(())
    }

    fn add_entries(
        &mut self,
        generation: &Generation,
        entries: Vec<(Vec<u8>, Vec<u8>)>,
    ) -> Result<()> {
        for (key, value) in entries {
            if key.len() > MAX_KEY_BYTES || value.len() > MAX_VALUE_BYTES {
                return reject_snapshot(format!("entry {} is too long", self.entry_count));
            }
            if key[..] <= self.last_key[..] {
                return reject_snapshot(format!("entry {} is out of order", self.entry_count));
            }
            self.last_key = Key::from_slice(&key);
            self.entry_count += 1;
            self.batch_bytes += size_of::<(Key, Value)>() + value.len();
            self.batch.push((self.last_key.clone(), value.into()));
            if self.batch_bytes >= IMPORT_BATCH_BYTES {
                self.write_batch(generation)?;
            }
        }
        Ok(())
    }

    fn write_batch(&mut self, generation: &Generation) -> Result<()> {
        let batch = std::mem::take(&mut self.batch);
        self.batch_bytes = 0;
        if !batch.is_empty() {
            generation.write_batch(
                &mut batch.iter().map(|(key, value)| (&key[..], Some(value.clone()))),
            )?;
        }
        generation.compact()
    }
}

/// A complete, durable import. Until `commit`, a restart opens the previous state.
pub struct ImportedSnapshot {
    snapshot: StoreSnapshot,
}

impl ImportedSnapshot {
    pub fn get(&self, key: &[u8]) -> Option<Value> {
        self.snapshot.get(key)
    }

    /// Returns a store whose flushes advance the import. It must have no unflushed write, and must
    /// not be used again, when the import is committed.
    pub fn open_store(&self) -> Store {
        Store::from_generation(self.snapshot.generation.clone())
    }

    /// Atomically and durably makes the import the current state, and returns the store with which
    /// the caller must replace its old one. A later flush of the old store has no effect. It
    /// blocks, and panics on a storage failure, after which either state could be current.
    pub fn commit(self) -> Store {
        panic_on_failure(self.snapshot.generation.make_current());
        Store::from_generation(self.snapshot.generation)
    }
}
