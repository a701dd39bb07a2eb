//! Records which block of the archive is corrupt, and overwrites it with another replica's copy.
//!
//! Replicas' archives are identical up to the shorter length, and a block's checksum covers its
//! offset. So a copy that passes the checksum at the same offset is the original block.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use buttonwood_protocol::{decode, encode};

use super::Archive;
use crate::error::{IoContext, Result, StorageError, panic_on_failure};
use crate::generation::Generation;
use crate::record::{BLOCK_BYTES, HEADER_BYTES, split_valid_block};

/// Holds the offset of the block that is to be checked next.
const MARKER_FILE: &str = "corrupt-block";

impl Archive {
    /// Marks the block at `offset` for repair, and returns the error that describes it.
    pub fn report_corrupt_block(&self, offset: u64) -> StorageError {
        self.write_marker(offset);
        let path = self.get_segment_path(offset / self.segment_bytes);
        StorageError::corrupt(&path, format!("checksum mismatch at offset {offset}"))
    }

    fn get_marker_path(&self) -> PathBuf {
        self.directory.join(MARKER_FILE)
    }

    fn write_marker(&self, offset: u64) {
        // After a failure, the next read of the block marks it again.
        _ = self.file_system.write_file_atomically(&self.get_marker_path(), &encode(&offset));
    }

    fn read_valid_block(&self, offset: u64) -> Result<Option<Vec<u8>>> {
        let Some(remaining_bytes) = self.get_length().checked_sub(offset) else { return Ok(None) };
        let length = remaining_bytes.min((HEADER_BYTES + BLOCK_BYTES) as u64) as usize;
        Ok(split_valid_block(offset, &self.read_bytes(offset, length)?).map(Vec::from))
    }

    fn find_corrupt_block(&self) -> Result<Option<u64>> {
        let path = self.get_marker_path();
        let Some(marker) = self.file_system.read_file(&path).with_path("read", &path)? else {
            return Ok(None);
        };
        // A restart truncates the blocks after the last flush, and the log's replay rewrites them.
        if let Ok(offset) = decode(&marker)
            && offset < self.get_length()
            && self.read_valid_block(offset)?.is_none()
        {
            return Ok(Some(offset));
        }
        match self.file_system.remove(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.with_path("remove", &path).map(|()| None),
        }
    }

    fn replace_block(&self, offset: u64, block: &[u8]) -> Result<bool> {
        let end = offset.saturating_add(block.len() as u64);
        if split_valid_block(offset, block) != Some(block) || end > self.tail.lock().written_length
        {
            return Ok(false);
        }
        for extent in self.split_into_extents(offset, block.len()) {
            self.use_segment(&None, extent.segment_index, "repair", |file| {
                file.write_at(extent.segment_offset, &block[extent.range])?;
                file.sync()
            })?;
        }
        // One bad sector spans two blocks, and an extent of them many more.
        self.write_marker(end);
        Ok(true)
    }
}

/// Both ends of a repair. Every method blocks, and panics on a storage failure.
#[derive(Clone)]
pub struct ArchiveRepairer {
    pub(crate) generation: Arc<Generation>,
}

impl ArchiveRepairer {
    /// Returns the offset of the block that a read has found corrupt, in this process or an earlier
    /// one, or of a corrupt block that directly follows a replaced one.
    pub fn find_corrupt_block(&self) -> Option<u64> {
        panic_on_failure(self.generation.archive.find_corrupt_block())
    }

    /// Returns the block at `offset` with its header, unless it is missing or corrupt.
    pub fn read_block(&self, offset: u64) -> Option<Vec<u8>> {
        panic_on_failure(self.generation.archive.read_valid_block(offset))
    }

    /// Durably writes `block` at `offset`. Returns `false` if it is not a valid block there.
    pub fn replace_block(&self, offset: u64, block: &[u8]) -> bool {
        panic_on_failure(self.generation.archive.replace_block(offset, block))
    }
}
