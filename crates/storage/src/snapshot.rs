//! Export and import of one flushed state, keys and archive, as a sequence of bounded chunks.

use std::ops::Bound;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{decode, encode};

use crate::error::{Result, StorageError, panic_on_failure};
use crate::generation::{Generation, StateDirectory};
use crate::record::RecordVerifier;
use crate::tables::{EntryIterator, TableView};
use crate::{
    ArchivePrefix, ArchiveRepairer, Direction, Key, MAX_KEY_BYTES, MAX_VALUE_BYTES, PrefixSummary,
    Store, Value,
};

/// The two length prefixes of an encoded entry.
const ENTRY_FRAMING_BYTES: usize = 8;
/// An import writes its entries to the tables whenever they take this much memory.
const IMPORT_BATCH_BYTES: usize = 32 << 20;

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

    /// Starts an export for an importer with `base`, which it leaves out if this archive agrees.
    pub fn resume_export(&self, base: PrefixSummary) -> SnapshotExporter {
        let own = self.get_archive_prefix();
        // The base may come from a later flush of another replica.
        let is_shared = base.length <= own.generation.archive.get_length()
            && ArchivePrefix { length: base.length, ..own.clone() }.summarize() == base;
        let reused_length = if is_shared { base.length.min(own.length) } else { 0 };
        let (archive_offset, verifier) = (reused_length, RecordVerifier::new(reused_length));
        SnapshotExporter { reused_length, archive_offset, verifier, ..self.begin_export() }
    }

    /// Starts an export from the beginning.
    pub fn begin_export(&self) -> SnapshotExporter {
        SnapshotExporter {
            entries: Some(
                self.tables
                    .iterate_range((Bound::Unbounded, Bound::Unbounded), Direction::Ascending),
            ),
            entry_count: 0,
            reused_length: 0,
            archive_offset: 0,
            verifier: RecordVerifier::default(),
            is_finished: false,
            snapshot: self.clone(),
        }
    }
}

pub struct SnapshotExporter {
    /// `None` after the last entry.
    entries: Option<EntryIterator>,
    entry_count: u64,
    /// 0 once it has been announced.
    reused_length: u64,
    archive_offset: u64,
    verifier: RecordVerifier,
    is_finished: bool,
    snapshot: StoreSnapshot,
}

impl SnapshotExporter {
    /// Returns the next chunk, or `None` after the last. A chunk exceeds `target_bytes` by at most
    /// one entry and 16 bytes. It blocks. A corrupt archive block is marked for repair and ends the
    /// export with an error; any other storage failure panics.
    pub fn read_chunk(&mut self, target_bytes: usize) -> Result<Option<Vec<u8>>> {
        let target_bytes = target_bytes.max(1);
        if self.reused_length > 0 {
            let length = std::mem::take(&mut self.reused_length);
            return Ok(Some(encode(&Chunk::ReusePrefix { length })));
        }
        let chunk = self.read_archive(target_bytes)?.or_else(|| self.read_entries(target_bytes));
        let chunk = chunk.or_else(|| {
            let was_finished = std::mem::replace(&mut self.is_finished, true);
            (!was_finished).then_some(Chunk::End { entry_count: self.entry_count })
        });
        Ok(chunk.map(|chunk| encode(&chunk)))
    }

    pub fn get_snapshot(&self) -> &StoreSnapshot {
        &self.snapshot
    }

    fn read_entries(&mut self, target_bytes: usize) -> Option<Chunk> {
        let (mut entries, mut chunk_bytes) = (Vec::new(), 0);
        while chunk_bytes < target_bytes {
            let Some((key, value)) = self.entries.as_mut()?.next().map(panic_on_failure) else {
                self.entries = None;
                break;
            };
            chunk_bytes += ENTRY_FRAMING_BYTES + key.len() + value.len();
            entries.push((key.to_vec(), value.to_vec()));
        }
        self.entry_count += entries.len() as u64;
        (!entries.is_empty()).then_some(Chunk::Entries(entries))
    }

    fn read_archive(&mut self, target_bytes: usize) -> Result<Option<Chunk>> {
        let ArchivePrefix { generation, length: archive_length } =
            self.snapshot.get_archive_prefix();
        let length = (archive_length - self.archive_offset).min(target_bytes as u64);
        let bytes = generation.archive.read_bytes(self.archive_offset, length as usize);
        let bytes = panic_on_failure(bytes);
        self.archive_offset += length;
        let report_corruption = |offset| generation.archive.report_corrupt_block(offset);
        self.verifier.verify_bytes(&bytes).map_err(report_corruption)?;
        // A corrupt length can make a block end after the archive.
        let verified_length = self.verifier.get_verified_length();
        if self.archive_offset == archive_length && verified_length < archive_length {
            return Err(report_corruption(verified_length));
        }
        Ok((length > 0).then_some(Chunk::Archive(bytes)))
    }
}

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
    verifier: RecordVerifier,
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
            verifier: RecordVerifier::default(),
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
        Some(ArchivePrefix { generation: self.generation.clone()?, length })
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
            Chunk::ReusePrefix { length } => {
                let Some(base) = base.filter(|base| length <= base.length) else {
                    return reject_snapshot(format!("there is no base of {length} bytes to reuse"));
                };
                generation.archive.adopt_prefix(&base.generation.archive, length)?;
                self.verifier = RecordVerifier::new(length);
            }
            Chunk::Entries(entries) => self.add_entries(&generation, entries)?,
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
        self.write_batch(&generation)?;
        let tables = generation.get_view();
        let expected = generation.read_archive_length(&*tables)?;
        for found in [generation.archive.get_length(), self.verifier.get_verified_length()] {
            if found != expected {
                return reject_snapshot(format!("archive length is {found}, expected {expected}"));
            }
        }
        Ok(ImportedSnapshot { snapshot: StoreSnapshot { tables, generation } })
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
            generation
                .write_batch(&mut batch.iter().map(|(key, value)| (&key[..], Some(value))))?;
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

    /// Atomically and durably makes the import the current state, and returns the store with which
    /// the caller must replace its old one. A later flush of the old store has no effect. It
    /// blocks, and panics on a storage failure, after which either state could be current.
    pub fn commit(self) -> Store {
        panic_on_failure(self.snapshot.generation.make_current());
        Store::from_generation(self.snapshot.generation)
    }
}
