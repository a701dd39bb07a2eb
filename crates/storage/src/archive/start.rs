//! Frees the oldest part of an archive, once nothing reads it from the files. No offset changes.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use super::Archive;
use crate::error::{IoContext, Result};

/// The offset of the first block that one flush refers to. The files from there on stay while it exists.
pub(crate) type ArchiveStart = Arc<u64>;

impl Archive {
    /// `offset` is the start of a durable flush, or of an import.
    pub fn pin_start(&self, offset: u64) -> ArchiveStart {
        self.tracker.ignore_blocks_before(offset);
        let (start, mut pinned_starts) = (Arc::new(offset), self.pinned_starts.lock());
        pinned_starts.retain(|pinned| pinned.strong_count() > 0);
        pinned_starts.push(Arc::downgrade(&start));
        start
    }

    /// Removes the files below the lowest pinned start, and punches a hole up to it in the last file.
    /// A crash may undo either, and the next process repeats it.
    pub fn free_unpinned_bytes(&self) -> Result<()> {
        let start = self.pinned_starts.lock().iter().filter_map(Weak::upgrade).min();
        let start = start.map_or(0, |start| *start);
        if self.freed_start.fetch_max(start, Ordering::Relaxed) >= start {
            return Ok(());
        }
        let first_index = start / self.segment_bytes;
        self.retain_segments(first_index..u64::MAX)?;
        // Another generation may share a full file, and have a lower start. One that links this file
        // later has a base, whose start is pinned.
        if self.get_length() / self.segment_bytes == first_index {
            let end_offset = start % self.segment_bytes;
            // Where the file system cannot do this, the space is freed with the whole file.
            _ = self.use_segment(&None, first_index, "deallocate", |file| {
                file.deallocate_before(end_offset)
            });
        }
        Ok(())
    }

    /// Returns how many of the first `length` bytes are in the last of their segments.
    pub fn measure_last_segment(&self, length: u64) -> u64 {
        length.checked_sub(1).map_or(0, |last_offset| last_offset % self.segment_bytes + 1)
    }

    /// Makes `offset` the length of this empty archive, without the bytes before it.
    pub fn skip_to_offset(&self, offset: u64) -> Result<()> {
        let (mut tail, index) = (self.tail.lock(), offset / self.segment_bytes);
        (tail.synced_length, tail.written_length) = (index * self.segment_bytes, offset);
        if tail.synced_length < offset {
            let path = self.get_segment_path(index);
            let file = self.file_system.create(&path).with_path("create", &path)?;
            file.set_length(offset - tail.synced_length).with_path("extend", &path)?;
            tail.segment = Some((index, file));
        }
        Ok(())
    }
}
