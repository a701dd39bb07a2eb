//! Finds the corrupt blocks of the archive, and overwrites them with another replica's copies.
//!
//! Replicas' archives are identical up to the shorter length, and a block's checksum covers its
//! offset. So a copy that passes the checksum at the same offset is the original block.
//!
//! Segments are opened by path, as the next start would: an open file outlives its deletion.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use buttonwood_protocol::{decode, encode};
use buttonwood_runtime::File;

use super::Archive;
use crate::StoreSnapshot;
use crate::error::{IoContext, Result, StorageError, indicates_damage};
use crate::generation::Generation;
use crate::record::{BLOCK_BYTES, HEADER_BYTES, split_valid_block};

const SCAN_OFFSET_FILE: &str = "scan-offset";
const PAGE_BYTES: usize = 4 << 10;
const MAX_BLOCK_BYTES: usize = HEADER_BYTES + BLOCK_BYTES;
/// How far after a corrupt block the next valid one is searched for.
const MAX_SKIPPED_BYTES: usize = 1 << 20;

/// Iterates over the valid blocks, each with its offset, with which `bytes` starts at `offset`.
fn iterate_valid_blocks(mut offset: u64, mut bytes: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    std::iter::from_fn(move || {
        let block = split_valid_block(offset, bytes)?;
        (offset, bytes) = (offset + block.len() as u64, &bytes[block.len()..]);
        Some((offset - block.len() as u64, block))
    })
}

impl Archive {
    /// Marks the block at `offset` for repair, and returns the error that describes it.
    pub fn report_corrupt_block(&self, offset: u64) -> StorageError {
        self.tracker.report_block(offset);
        let path = self.get_segment_path(offset / self.segment_bytes);
        StorageError::corrupt(&path, format!("checksum mismatch at offset {offset}"))
    }

    /// After a read from the block at `offset` has failed, marks the first block that is unreadable.
    pub fn report_failed_read(&self, mut offset: u64, error: StorageError) -> StorageError {
        let error = error.classify_read_failure();
        if matches!(error, StorageError::Corrupt { .. }) {
            let end = offset.saturating_add(2 * crate::MAX_RECORD_BYTES as u64);
            while let Some(block) = self.read_valid_block(offset).filter(|_| offset < end) {
                offset += block.len() as u64;
            }
            self.tracker.report_block(offset);
        }
        error
    }

    /// Reads up to `max_bytes` at `offset` from the segments' files.
    fn read_written_bytes(&self, offset: u64, max_bytes: usize) -> Option<Vec<u8>> {
        let remaining_bytes = self.tail.lock().written_length.checked_sub(offset)?;
        let mut bytes = vec![0; remaining_bytes.min(max_bytes as u64) as usize];
        self.read_segments(&None, offset, &mut bytes).ok().map(|()| bytes)
    }

    /// Reads no byte after the block, which may be the last one of a truncated file.
    fn read_valid_block(&self, offset: u64) -> Option<Vec<u8>> {
        let header = self.read_written_bytes(offset, HEADER_BYTES)?;
        let length = (u32::from_le_bytes(*header.first_chunk()?) as usize).min(BLOCK_BYTES);
        let bytes = self.read_written_bytes(offset, HEADER_BYTES + length)?;
        split_valid_block(offset, &bytes).is_some().then_some(bytes)
    }

    fn is_corrupt_at(&self, offset: u64) -> bool {
        let written_length = self.tail.lock().written_length;
        offset < written_length
            && self.tracker.is_block_needed(offset)
            && self.read_valid_block(offset).is_none()
    }

    /// The kernel reads a page before it changes a part of it, so an unreadable page is first replaced
    /// with zeros. Its other blocks stay corrupt until they are repaired too.
    fn overwrite_bytes(&self, file: &dyn File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match file.write_at(offset, bytes) {
            Err(error) if indicates_damage(&error) => {}
            result => return result,
        }
        let first_page_offset = offset - offset % PAGE_BYTES as u64;
        for start in (first_page_offset..offset + bytes.len() as u64).step_by(PAGE_BYTES) {
            // No append may extend the last page meanwhile.
            let _tail = self.tail.lock();
            let zeros = vec![0; PAGE_BYTES.min(file.get_length()?.saturating_sub(start) as usize)];
            if file.read_at(start, &mut zeros.clone()).is_err() {
                // A write of the partial last page would read it too.
                if zeros.len() < PAGE_BYTES {
                    file.set_length(start)?;
                }
                file.write_at(start, &zeros)?;
            }
        }
        file.write_at(offset, bytes)
    }

    /// Creates segment `index` if it is missing, and directs later appends to the file at its path.
    fn restore_segment(&self, index: u64) -> Result<()> {
        let path = self.get_segment_path(index);
        let file = match self.file_system.open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let file = self.file_system.create(&path).with_path("create", &path)?;
                self.file_system.sync_parent_directory(&path).with_path("sync", &self.directory)?;
                file
            }
            result => result.with_path("open", &path)?,
        };
        if let Some((open_index, open_file)) = &mut self.tail.lock().segment
            && *open_index == index
        {
            *open_file = file;
        }
        Ok(())
    }
}

impl StoreSnapshot {
    /// Returns the length of the store's archive, with the records after this flush.
    pub fn get_current_archive_length(&self) -> u64 {
        self.generation.archive.get_length()
    }

    /// Returns the whole blocks from the one at `offsets.start` up to at most `offsets.end`, flushed or
    /// not, and verified. A corrupt one is marked for repair. Blocks.
    pub fn read_local_blocks(&self, offsets: Range<u64>) -> Result<Vec<u8>> {
        let (archive, start) = (&self.generation.archive, offsets.start);
        if start < *self.archive_start {
            return Err(StorageError::Discarded { offset: start });
        }
        let mut bytes =
            archive.read_block_bytes(start..offsets.end.min(archive.get_length()).max(start))?;
        let valid_length: usize =
            iterate_valid_blocks(start, &bytes).map(|(_, block)| block.len()).sum();
        if bytes.len() - valid_length >= MAX_BLOCK_BYTES {
            return Err(archive.report_corrupt_block(start + valid_length as u64));
        }
        bytes.truncate(valid_length);
        Ok(bytes)
    }
}

/// The scan of an archive, and both ends of its repair. Every method blocks.
#[derive(Clone)]
pub struct ArchiveRepairer {
    pub(crate) generation: Arc<Generation>,
}

impl ArchiveRepairer {
    /// Returns the consecutive valid blocks at `offset`, with their headers, up to about `max_bytes`.
    pub fn read_valid_blocks(&self, offset: u64, max_bytes: usize) -> Vec<u8> {
        let archive = &self.generation.archive;
        let (max_bytes, written_length) =
            (max_bytes.max(MAX_BLOCK_BYTES), archive.tail.lock().written_length);
        let bytes = if offset < written_length {
            archive.read_written_bytes(offset, max_bytes)
        } else {
            // A peer may have written, and lost, what this replica still buffers.
            let length = archive.get_length().saturating_sub(offset).min(max_bytes as u64);
            archive.read_bytes(offset, length as usize).ok()
        };
        if let Some(mut bytes) = bytes {
            bytes
                .truncate(iterate_valid_blocks(offset, &bytes).map(|(_, block)| block.len()).sum());
            return bytes;
        }
        let mut bytes = Vec::new();
        while bytes.len() < max_bytes
            && let Some(block) = archive.read_valid_block(offset + bytes.len() as u64)
        {
            bytes.extend(block);
        }
        bytes
    }

    /// Verifies about `max_bytes` from the block at `offset`, up to the first corrupt block, which
    /// it marks for repair. Returns the offset after the last valid one.
    pub fn scan_blocks(&self, offset: u64, max_bytes: usize) -> u64 {
        let archive = &self.generation.archive;
        let end = offset + self.read_valid_blocks(offset, max_bytes).len() as u64;
        if archive.is_corrupt_at(end) {
            archive.tracker.report_block(end);
        }
        _ = archive.evict_before(end, &None);
        end
    }

    /// Returns the offset of the block after the one at `offset`. If that one is corrupt, returns
    /// that of the next valid block, if it is near.
    pub fn find_next_block(&self, offset: u64) -> Option<u64> {
        let archive = &self.generation.archive;
        if let Some(block) = archive.read_valid_block(offset) {
            return Some(offset + block.len() as u64);
        }
        let bytes = archive.read_written_bytes(offset, MAX_SKIPPED_BYTES)?;
        (offset + 1..offset + bytes.len() as u64)
            .find(|start| split_valid_block(*start, &bytes[(start - offset) as usize..]).is_some())
    }

    /// Durably overwrites each corrupt block from `offset` of which `copies` has a valid copy, and
    /// returns their number. The first block that remains corrupt stays, or is, marked for repair.
    pub fn replace_blocks(&self, offset: u64, copies: &[u8]) -> Result<u64> {
        let archive = &self.generation.archive;
        let written_length = archive.tail.lock().written_length;
        let blocks = Vec::from_iter(
            iterate_valid_blocks(offset, copies)
                .take_while(|(start, block)| start + block.len() as u64 <= written_length),
        );
        let length = blocks.iter().map(|(_, block)| block.len()).sum();
        let list_segments =
            || archive.split_into_extents(offset, length).map(|it| it.segment_index);
        list_segments().try_for_each(|index| archive.restore_segment(index))?;
        let mut replaced_count = 0;
        for (start, block) in blocks.into_iter().filter(|(start, _)| archive.is_corrupt_at(*start))
        {
            for extent in archive.split_into_extents(start, block.len()) {
                archive.use_segment(&None, extent.segment_index, "repair", |file| {
                    archive.overwrite_bytes(file, extent.segment_offset, &block[extent.range])
                })?;
            }
            replaced_count += 1;
        }
        list_segments()
            .try_for_each(|index| archive.use_segment(&None, index, "sync", |file| file.sync()))?;
        let end = offset + length as u64;
        let is_next_corrupt = archive.is_corrupt_at(end);
        archive.tracker.damage.send_modify(|damage| {
            damage.corrupt_blocks.retain(|marked| !(offset..=end).contains(marked));
            damage.corrupt_blocks.extend(is_next_corrupt.then_some(end));
        });
        Ok(replaced_count)
    }

    /// Returns the offset that `save_scan_offset` has recorded, or 0 if no valid block is there.
    pub fn load_scan_offset(&self) -> u64 {
        let archive = &self.generation.archive;
        let contents = archive.file_system.read_file(&archive.directory.join(SCAN_OFFSET_FILE));
        let offset = contents.ok().flatten().and_then(|contents| decode(&contents).ok());
        offset.filter(|offset| archive.read_valid_block(*offset).is_some()).unwrap_or(0)
    }

    pub fn save_scan_offset(&self, offset: u64) -> Result<()> {
        let archive = &self.generation.archive;
        let path = archive.directory.join(SCAN_OFFSET_FILE);
        archive.file_system.write_file_atomically(&path, &encode(&offset)).with_path("write", &path)
    }
}
