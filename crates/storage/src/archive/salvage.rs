//! Finds the reusable part of an archive whose tables, which record its bounds, are lost.

use std::ops::Range;

use super::{Archive, COPY_BYTES, parse_segment_name};
use crate::record::split_valid_block;

impl Archive {
    /// Adopts the files on disk for reading, and returns the offsets from their first valid block to
    /// the end of one of their last. It changes no file, and verifies no block between the two.
    pub fn salvage_files(&self) -> Option<Range<u64>> {
        let names = self.file_system.list(&self.directory).ok()?;
        let first_index = names.iter().filter_map(|name| parse_segment_name(name)).min()?;
        let start = first_index * self.segment_bytes;
        let get_length = |index| {
            self.file_system.get_status(&self.get_segment_path(index)).map_or(0, |it| it.length)
        };
        let last_index = (first_index..).find(|index| get_length(*index) < self.segment_bytes)?;
        let end = last_index * self.segment_bytes + get_length(last_index);
        self.tail.lock().written_length = end;
        let find_block = |offset: u64| {
            let bytes =
                self.read_bytes(offset, (end - offset).min(COPY_BYTES as u64) as usize).ok()?;
            // Discarded blocks read as zeros. Only the first byte of a block's length can be one.
            let first_index = bytes.iter().position(|byte| *byte != 0)?.saturating_sub(1);
            (first_index..bytes.len()).find_map(|index| {
                let start = offset + index as u64;
                Some(start..start + split_valid_block(start, &bytes[index..])?.len() as u64)
            })
        };
        let chunk_count = (end - start).div_ceil(COPY_BYTES as u64);
        let offsets = (0..chunk_count).map(|index| start + index * COPY_BYTES as u64);
        Some(offsets.clone().find_map(find_block)?.start..offsets.rev().find_map(find_block)?.end)
    }
}
