//! Parity of the immutable files: the tables, and the runs of the transfer id index.
//!
//! These files differ between replicas, so a group in which each replica has a damaged one has no state
//! to copy. Each replica then restores its own blocks. A parity file is derived data, and is never synced.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{decode, encode};
use buttonwood_runtime::{File, FileSystem};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::error::{IoContext, Result};
use crate::tables::TableFile;
use crate::{Store, StoreSnapshot, indicates_damage};

/// In a generation's directory, followed by the checksum of the covered file.
const FILE_PREFIX: &str = "parity-";
const BLOCK_BYTES: usize = 4 << 10;
/// One damaged block of each stripe can be restored.
const MAX_STRIPE_BLOCKS: usize = 64;
const READ_BYTES: usize = 64 * BLOCK_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
struct Parity {
    /// Of the covered file, from the generation's directory.
    relative_path: String,
    length: usize,
    block_checksums: Vec<u64>,
    /// The XOR of each stripe's blocks. Adjacent blocks are in different stripes.
    stripes: Vec<[u8; BLOCK_BYTES]>,
}

fn format_name(table: &TableFile) -> String {
    format!("{FILE_PREFIX}{:032x}", table.checksum)
}

fn list_names(file_system: &dyn FileSystem, directory: &Path) -> io::Result<BTreeSet<String>> {
    let names = file_system.list(directory)?.into_iter();
    Ok(names.filter(|name| name.starts_with(FILE_PREFIX)).collect())
}

impl Parity {
    fn compute(
        file_system: &dyn FileSystem,
        directory: &Path,
        table: &TableFile,
    ) -> io::Result<Self> {
        let file = file_system.open(&table.path)?;
        let length = file.get_length()? as usize;
        // `lsm-tree` makes its paths absolute.
        let path = std::path::absolute(&*table.path)?;
        let name = directory.file_name();
        let prefix = path.ancestors().find(|it| it.file_name() == name).unwrap_or(directory);
        let mut parity = Self {
            relative_path: path
                .strip_prefix(prefix)
                .map_err(io::Error::other)?
                .display()
                .to_string(),
            length,
            block_checksums: Vec::new(),
            stripes: vec![[0; BLOCK_BYTES]; length.div_ceil(BLOCK_BYTES * MAX_STRIPE_BLOCKS)],
        };
        let mut hasher = Xxh3Default::new();
        for offset in (0..length).step_by(READ_BYTES) {
            let bytes = parity.read_bytes(&*file, offset, READ_BYTES)?;
            hasher.update(&bytes);
            for block in bytes.chunks(BLOCK_BYTES) {
                parity.xor_block(parity.block_checksums.len(), block);
                parity.block_checksums.push(xxh3_64(block));
            }
        }
        let is_intact = hasher.digest128() == table.checksum;
        is_intact.then_some(parity).ok_or(io::ErrorKind::InvalidData.into())
    }

    /// Returns `None` if the file at `path` is missing or damaged.
    fn load(file_system: &dyn FileSystem, path: &Path) -> Option<Self> {
        let (checksum, body): (u64, Vec<u8>) = decode(&file_system.read_file(path).ok()??).ok()?;
        (xxh3_64(&body) == checksum).then(|| decode(&body).ok())?
    }

    fn save(&self, file_system: &dyn FileSystem, path: &Path) -> io::Result<()> {
        let body = encode(self);
        file_system.create(path)?.write_at(0, &encode(&(xxh3_64(&body), body)))
    }

    fn read_bytes(&self, file: &dyn File, offset: usize, max_bytes: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; max_bytes.min(self.length - offset)];
        file.read_at(offset as u64, &mut bytes).map(|()| bytes)
    }

    fn xor_block(&mut self, index: usize, block: &[u8]) {
        let stripe_index = index % self.stripes.len();
        self.stripes[stripe_index].iter_mut().zip(block).for_each(|(sum, byte)| *sum ^= byte);
    }

    /// Overwrites only damaged blocks, with bytes that match their checksums. Returns whether it did.
    fn restore_blocks(
        mut self,
        file_system: &dyn FileSystem,
        directory: &Path,
    ) -> io::Result<bool> {
        let path = directory.join(&self.relative_path);
        let (file, mut damaged_indexes) = (file_system.open(&path)?, Vec::new());
        for index in 0..self.block_checksums.len() {
            match self.read_bytes(&*file, index * BLOCK_BYTES, BLOCK_BYTES) {
                Ok(block) if xxh3_64(&block) == self.block_checksums[index] => {
                    self.xor_block(index, &block)
                }
                Err(error) if !indicates_damage(&error) => return Err(error),
                _ => damaged_indexes.push(index),
            }
        }
        let mut has_restored = false;
        for index in damaged_indexes {
            let (stripe, offset) = (&self.stripes[index % self.stripes.len()], index * BLOCK_BYTES);
            let block = &stripe[..BLOCK_BYTES.min(self.length - offset)];
            if xxh3_64(block) == self.block_checksums[index] {
                // The kernel would read the rest of a partly written page, which may be a bad sector.
                if block.len() < BLOCK_BYTES {
                    file.set_length(offset as u64)?;
                }
                file.write_at(offset as u64, block)?;
                file.sync()?;
                has_restored = true;
            }
        }
        Ok(has_restored)
    }
}

/// Removes the parity of all files but `tables` from a generation's `directory`, and returns whether
/// there was any.
pub(crate) fn remove_obsolete_parity(
    file_system: &dyn FileSystem,
    directory: &Path,
    tables: &[TableFile],
) -> io::Result<bool> {
    let obsolete = &list_names(file_system, directory)? - &tables.iter().map(format_name).collect();
    obsolete.iter().try_for_each(|name| file_system.remove_if_present(&directory.join(name)))?;
    Ok(!obsolete.is_empty())
}

/// Keeps a parity file for each immutable file of a store.
#[derive(Default)]
pub struct ParityWriter {
    /// The files whose parity it has written or verified, or which it has found damaged.
    visited_files: BTreeSet<TableFile>,
}

impl ParityWriter {
    /// Covers the files of `snapshot`, the last flush. It blocks, and leaves damage to the scan.
    pub fn update_files(&mut self, snapshot: &StoreSnapshot) -> Result<()> {
        let (generation, tables) = (&snapshot.generation, snapshot.list_files());
        let (file_system, directory) = (&**generation.parent.get_file_system(), &generation.path);
        remove_obsolete_parity(file_system, directory, &tables).with_path("clean", directory)?;
        let tables = BTreeSet::from_iter(tables);
        self.visited_files.retain(|table| tables.contains(table));
        for table in &tables - &self.visited_files {
            let path = directory.join(format_name(&table));
            if Parity::load(file_system, &path).is_none() {
                match Parity::compute(file_system, directory, &table) {
                    Err(error) if indicates_damage(&error) => {}
                    parity => parity
                        .and_then(|it| it.save(file_system, &path))
                        .with_path("write", &path)?,
                }
            }
            self.visited_files.insert(table);
        }
        Ok(())
    }
}

pub enum ParityRepair {
    Unchanged,
    Restored,
    /// Blocks were restored in a generation that this process could not open until now.
    Reopened(StoreSnapshot),
}

impl StoreSnapshot {
    /// Restores damaged blocks of the current generation, also if this is its substitute. It reads all
    /// immutable files, and blocks. The failure of one file is returned only if no other was restored.
    pub fn restore_from_parity(&self) -> Result<ParityRepair> {
        let (parent, mut repair) = (&self.generation.parent, ParityRepair::Unchanged);
        let Some((directory, is_open)) = parent.locate_current_generation() else {
            return Ok(repair);
        };
        let (file_system, mut outcome) = (&**parent.get_file_system(), Ok(false));
        for name in list_names(file_system, &directory).with_path("list", &directory)? {
            let path = directory.join(name);
            let Some(parity) = Parity::load(file_system, &path) else { continue };
            match parity.restore_blocks(file_system, &directory) {
                Ok(true) => repair = ParityRepair::Restored,
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => outcome = outcome.and(result.with_path("restore blocks from", &path)),
            }
        }
        if matches!(repair, ParityRepair::Unchanged) {
            outcome?;
        }
        if !is_open && matches!(repair, ParityRepair::Restored) {
            let store = Store::from_generation(parent.open_current_generation(|| Ok(true))?);
            return Ok(ParityRepair::Reopened(store.get_flushed_snapshot()));
        }
        Ok(repair)
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_runtime::simulation::SimulatedDisk;
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    #[test]
    fn an_unreadable_block_is_restored_also_if_it_is_the_partial_last_one() {
        let (directory, path) = (Path::new("/generation"), Path::new("/generation/table"));
        let contents = Vec::from_iter((0..2 * BLOCK_BYTES + 100).map(|index| (index % 251) as u8));
        for offset in [BLOCK_BYTES, 2 * BLOCK_BYTES] {
            let disk = SimulatedDisk::default();
            disk.create_directory(directory).unwrap();
            disk.write_file_atomically(path, &contents).unwrap();
            let table =
                TableFile { id: 0, path: path.to_owned().into(), checksum: xxh3_128(&contents) };
            let parity = Parity::compute(&disk, directory, &table).unwrap();
            disk.fail_reads(path, offset as u64, u64::MAX).unwrap();
            assert!(parity.restore_blocks(&disk, directory).unwrap(), "offset {offset}");
            assert!(disk.read_file(path).unwrap().unwrap() == contents, "offset {offset}");
        }
    }
}
