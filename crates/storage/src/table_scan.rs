//! [`TableScan`]: verifies the files of the tables and of the transfer id index in steps of bounded size.

use xxhash_rust::xxh3::Xxh3Default;

use crate::StoreSnapshot;
use crate::error::{IoContext, Result, StorageError};
use crate::tables::TableFile;

/// One pass, from the newest table to the oldest and then the manifest, so that new tables cannot
/// prolong it. Between steps it keeps no file from being deleted.
#[derive(Default)]
pub struct TableScan {
    /// The tables from this id on are done.
    end_id: Option<u64>,
    partial: Option<Box<PartialFile>>,
}

struct PartialFile {
    table: TableFile,
    offset: u64,
    hasher: Xxh3Default,
}

impl TableScan {
    /// Verifies up to `max_bytes` of `snapshot`, the last flush, and returns their number. Fewer
    /// than `max_bytes` end the pass. It blocks, and reports a corruption as the store's damage.
    pub fn scan_files(&mut self, snapshot: &StoreSnapshot, max_bytes: usize) -> Result<usize> {
        let result =
            self.verify_files(snapshot, max_bytes).map_err(StorageError::classify_read_failure);
        snapshot.generation.get_tracker().observe_result(result)
    }

    fn verify_files(&mut self, snapshot: &StoreSnapshot, max_bytes: usize) -> Result<usize> {
        let mut tables = snapshot.list_files();
        tables.retain(|table| self.end_id.is_none_or(|end_id| table.id < end_id));
        tables.sort_unstable_by_key(|table| table.id);
        let mut read_bytes = 0;
        while let Some(table) = tables.pop() {
            let (id, path) = (table.id, table.path.clone());
            let mut partial = match self.partial.take() {
                Some(partial) if partial.table == table => partial,
                _ => Box::new(PartialFile { table, offset: 0, hasher: Xxh3Default::new() }),
            };
            let file_system = snapshot.generation.parent.get_file_system();
            let file = file_system.open(&path).with_path("open", &path)?;
            let remaining_bytes =
                file.get_length().with_path("read", &path)?.saturating_sub(partial.offset);
            let mut bytes = vec![0; remaining_bytes.min((max_bytes - read_bytes) as u64) as usize];
            file.read_at(partial.offset, &mut bytes).with_path("read", &path)?;
            partial.hasher.update(&bytes);
            partial.offset += bytes.len() as u64;
            read_bytes += bytes.len();
            if read_bytes == max_bytes {
                (self.end_id, self.partial) = (Some(id + 1), Some(partial));
                return Ok(read_bytes);
            }
            if partial.hasher.digest128() != partial.table.checksum {
                return Err(StorageError::corrupt(&path, "checksum mismatch"));
            }
            self.end_id = Some(id);
        }
        snapshot.generation.verify_manifest().map(|()| read_bytes)
    }
}
