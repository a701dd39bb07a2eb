//! Generations: each is a directory with one set of tables and one archive.
//!
//! An import builds a new generation beside the current one, and replacing the file `current`
//! switches to it. Any other generation is removed once nothing reads it, or at the next start.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use buttonwood_runtime::FileSystem;
use parking_lot::Mutex;

use crate::archive::Archive;
use crate::damage::DamageTracker;
use crate::data_directory::{create_directory_durably, restore_file};
use crate::error::{IoContext, Result, StorageError};
use crate::id_index::{MANIFEST_KEY, RunFiles};
use crate::parity::remove_obsolete_parity;
use crate::tables::{Batch, TableView, Tables, build_empty_view, open_tables};
use crate::{ArchivePrefix, ColdTier, DataDirectory, StoreSettings, StoreSnapshot};

const STATE_DIRECTORY: &str = "state";
const CURRENT_FILE: &str = "current";
const GENERATION_PREFIX: &str = "generation-";
const TABLES_NAME: &str = "tables";

/// Every flush records the archive's length under this key, as a little-endian `u64`.
pub(crate) const ARCHIVE_LENGTH_KEY: &[u8] = b"\0storage/archive_length";
/// Likewise the offset before which the archive is discarded. Absent means 0.
pub(crate) const ARCHIVE_START_KEY: &[u8] = b"\0storage/archive_start";

/// The directory that holds all generations of one store.
pub(crate) struct StateDirectory {
    data_directory: DataDirectory,
    path: PathBuf,
    settings: StoreSettings,
    catalog: Mutex<Catalog>,
    pub cold_tier: Arc<ColdTier>,
}

struct Catalog {
    /// `None` while `current` is unreadable. No generation is removed meanwhile.
    current_number: Option<u64>,
    next_number: u64,
    generations: BTreeMap<u64, Weak<Generation>>,
}

pub(crate) struct Generation {
    pub archive: Archive,
    pub id_files: Mutex<RunFiles>,
    /// `None` until the first batch, because creating the tables costs seven fsyncs.
    tables: Mutex<Option<Box<dyn Tables>>>,
    number: u64,
    pub path: PathBuf,
    pub parent: Arc<StateDirectory>,
}

impl StateDirectory {
    /// Lists the generations, and opens none.
    pub fn open(data_directory: &DataDirectory, settings: StoreSettings) -> Result<Arc<Self>> {
        let file_system = data_directory.get_host().get_file_system();
        let path = data_directory.create_subdirectory(STATE_DIRECTORY)?;
        let names = file_system.list(&path).with_path("list", &path)?;
        let numbers = names.iter().filter_map(|name| parse_generation_name(name));
        let generations: BTreeMap<_, _> = numbers.map(|number| (number, Weak::new())).collect();
        let next_number = generations.keys().max().map_or(1, |highest| highest + 1);
        let catalog = Mutex::new(Catalog { current_number: None, next_number, generations });
        let cold_tier = ColdTier::new(data_directory.get_host().clone());
        let data_directory = data_directory.clone();
        Ok(Arc::new(Self { data_directory, path, settings, catalog, cold_tier }))
    }

    /// Opens the current generation at its last flush, and removes all others. Without a flush, it is
    /// corrupt if `requires_flush`.
    pub fn open_current_generation(
        self: &Arc<Self>,
        requires_flush: impl FnOnce() -> Result<bool>,
    ) -> Result<Arc<Generation>> {
        let current_number = self.read_current_number()?;
        self.catalog.lock().current_number = Some(current_number);
        // This syncs the state directory, so `current` is durable before any generation is removed.
        let generation = self.open_generation(current_number, requires_flush)?;
        self.remove_unused_generations()?;
        // A new file may get the name of one that an earlier process has deleted.
        let (file_system, path) = (&**self.get_file_system(), &generation.path);
        let mut files = generation.get_view().list_files();
        files.extend(generation.id_files.lock().runs.iterate_files());
        if remove_obsolete_parity(file_system, path, &files).with_path("clean", path)? {
            file_system.sync_directory(path).with_path("sync", path)?;
        }
        Ok(generation)
    }

    fn read_current_number(&self) -> Result<u64> {
        let path = self.path.join(CURRENT_FILE);
        let generations = &self.catalog.lock().generations;
        let contents = self.get_file_system().read_file(&path).with_path("read", &path);
        match contents.map_err(StorageError::classify_read_failure)? {
            // Generation 0 is created first, and is removed only after `current` is durable.
            None if generations.first_key_value().is_none_or(|(number, _)| *number == 0) => Ok(0),
            None => Err(StorageError::corrupt(&path, "the file is missing")),
            Some(contents) => {
                let name = String::from_utf8_lossy(&contents);
                parse_generation_name(&name)
                    .filter(|number| generations.contains_key(number))
                    .ok_or_else(|| {
                        StorageError::corrupt(&path, format!("{name:?} is not a generation"))
                    })
            }
        }
    }

    /// Rewrites the identity and `current` from memory if they are damaged, and returns whether
    /// either was.
    pub fn restore_metadata(&self) -> Result<bool> {
        let was_identity_damaged = self.data_directory.restore_identity()?;
        let (catalog, path) = (self.catalog.lock(), self.path.join(CURRENT_FILE));
        let Some(number @ 1..) = catalog.current_number else { return Ok(was_identity_damaged) };
        let name = format_generation_name(number).into_bytes();
        Ok(restore_file(&**self.get_file_system(), &path, &name)? != name || was_identity_damaged)
    }

    pub fn create_generation(self: &Arc<Self>) -> Result<Arc<Generation>> {
        self.remove_unused_generations()?;
        let mut catalog = self.catalog.lock();
        let number = catalog.next_number;
        catalog.next_number += 1;
        drop(catalog);
        self.open_generation(number, || Ok(false))
    }

    /// Removes the generations that are neither current nor in use.
    pub fn remove_unused_generations(&self) -> Result<()> {
        let mut catalog = self.catalog.lock();
        let Some(current_number) = catalog.current_number else { return Ok(()) };
        let mut unused_numbers = Vec::new();
        catalog.generations.retain(|number, generation| {
            let is_used = *number == current_number || generation.strong_count() > 0;
            if !is_used {
                unused_numbers.push(*number);
            }
            is_used
        });
        drop(catalog);
        unused_numbers.into_iter().try_for_each(|number| {
            let path = self.path.join(format_generation_name(number));
            self.get_file_system().remove_if_present(&path).with_path("remove", &path)
        })
    }

    /// Returns the current generation's directory, and whether that generation is open.
    pub fn locate_current_generation(&self) -> Option<(PathBuf, bool)> {
        let catalog = self.catalog.lock();
        let number = catalog.current_number?;
        let is_open = catalog.generations.get(&number)?.strong_count() > 0;
        Some((self.path.join(format_generation_name(number)), is_open))
    }

    /// Returns the archive of the current generation, if that generation could not be opened.
    pub fn salvage_archive(self: &Arc<Self>) -> Option<ArchivePrefix> {
        let catalog = self.catalog.lock();
        let is_closed =
            |number: &u64| catalog.generations.get(number).is_some_and(|it| it.strong_count() == 0);
        let number = catalog.current_number.filter(is_closed)?;
        drop(catalog);
        let generation = self.build_generation(number);
        let offsets = generation.archive.salvage_files()?;
        let start = generation.archive.pin_start(offsets.start);
        Some(ArchivePrefix { generation, start, length: offsets.end })
    }

    /// Returns it empty, without IO.
    fn build_generation(self: &Arc<Self>, number: u64) -> Arc<Generation> {
        let path = self.path.join(format_generation_name(number));
        let archive = Archive::new(
            self.get_file_system().clone(),
            &path,
            self.settings.archive_segment_bytes,
        );
        let (tables, parent) = (Mutex::new(None), self.clone());
        let id_files = Mutex::new(RunFiles::new(self.data_directory.get_host(), path.clone()));
        Arc::new(Generation { archive, id_files, tables, number, path, parent })
    }

    fn open_generation(
        self: &Arc<Self>,
        number: u64,
        requires_flush: impl FnOnce() -> Result<bool>,
    ) -> Result<Arc<Generation>> {
        let (file_system, generation) = (self.get_file_system(), self.build_generation(number));
        create_directory_durably(&**file_system, &generation.path)
            .with_path("create", &generation.path)?;
        let names = file_system.list(&generation.path).with_path("list", &generation.path)?;
        if names.iter().any(|name| name == TABLES_NAME) {
            *generation.tables.lock() = Some(generation.open_tables()?);
        }
        if generation.get_view().get(ARCHIVE_LENGTH_KEY)?.is_none() && requires_flush()? {
            let path = generation.path.join(TABLES_NAME);
            return Err(StorageError::corrupt(&path, "it is missing or empty"));
        }
        let [start, length] = [ARCHIVE_START_KEY, ARCHIVE_LENGTH_KEY]
            .map(|key| generation.read_archive_offset(&*generation.get_view(), key));
        generation.archive.recover(start?, length?)?;
        generation.id_files.lock().recover(generation.get_view().get(MANIFEST_KEY)?.as_deref())?;
        self.catalog.lock().generations.insert(number, Arc::downgrade(&generation));
        Ok(generation)
    }

    pub fn get_file_system(&self) -> &Arc<dyn FileSystem> {
        self.data_directory.get_host().get_file_system()
    }
}

fn format_generation_name(number: u64) -> String {
    format!("{GENERATION_PREFIX}{number}")
}

fn parse_generation_name(name: &str) -> Option<u64> {
    name.strip_prefix(GENERATION_PREFIX)?.parse().ok()
}

impl Generation {
    /// Sums the lengths of its files, without their holes. One that a compaction removes meanwhile counts as empty.
    pub fn measure_stored_bytes(&self) -> u64 {
        fn sum_lengths(file_system: &dyn FileSystem, path: &Path) -> u64 {
            match file_system.list(path) {
                Ok(names) => {
                    names.iter().map(|name| sum_lengths(file_system, &path.join(name))).sum()
                }
                Err(_) => file_system.get_status(path).map_or(0, |status| status.allocated_bytes),
            }
        }
        sum_lengths(&**self.parent.get_file_system(), &self.path)
    }

    pub fn get_tracker(&self) -> &DamageTracker {
        &self.archive.tracker
    }

    /// Durably makes this the generation that the next start opens.
    pub fn make_current(&self) -> Result<()> {
        let mut catalog = self.parent.catalog.lock();
        let (path, name) =
            (self.parent.path.join(CURRENT_FILE), format_generation_name(self.number));
        let result = self.parent.get_file_system().write_file_atomically(&path, name.as_bytes());
        result.with_path("write", &path)?;
        catalog.current_number = Some(self.number);
        Ok(())
    }

    pub fn write_batch(&self, batch: Batch) -> Result<()> {
        match &mut *self.tables.lock() {
            Some(tables) => tables.write_batch(batch),
            absent => absent.insert(self.open_tables()?).write_batch(batch),
        }
    }

    pub fn compact(&self) -> Result<()> {
        self.tables.lock().as_mut().map_or(Ok(()), |tables| tables.compact())
    }

    pub fn verify_manifest(&self) -> Result<()> {
        self.tables
            .lock()
            .as_ref()
            .map_or(Ok(()), |tables| tables.verify_manifest(&**self.parent.get_file_system()))
    }

    /// Returns a view of the last batch. Waits for a running batch or compaction.
    pub fn get_view(&self) -> Arc<dyn TableView> {
        self.tables.lock().as_ref().map_or_else(build_empty_view, |tables| tables.get_view())
    }

    /// Returns the last flush, whose archive has `offsets`. No other flush may be running.
    pub fn get_snapshot(self: &Arc<Self>, offsets: Range<u64>) -> StoreSnapshot {
        let (archive_start, archive_length) = (self.archive.pin_start(offsets.start), offsets.end);
        let id_runs = self.id_files.lock().runs.clone();
        StoreSnapshot {
            tables: self.get_view(),
            id_runs,
            archive_start,
            archive_length,
            generation: self.clone(),
        }
    }

    pub fn read_archive_offset(&self, view: &dyn TableView, key: &[u8]) -> Result<u64> {
        let Some(value) = view.get(key)? else { return Ok(0) };
        value[..].try_into().map(u64::from_le_bytes).map_err(|_| {
            StorageError::corrupt(&self.path, format!("invalid archive offset {value:?}"))
        })
    }

    fn open_tables(&self) -> Result<Box<dyn Tables>> {
        let file_system = self.parent.get_file_system();
        let tables = open_tables(file_system, &self.path.join(TABLES_NAME), self.parent.settings)?;
        file_system.sync_directory(&self.path).with_path("sync", &self.path)?;
        Ok(tables)
    }
}
