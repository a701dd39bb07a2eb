//! Removes the oldest segments of an archive, once nothing refers to their records. No offset changes.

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

    /// A crash may bring a removed file back, and a later call removes it again.
    pub fn remove_unpinned_segments(&self) -> Result<()> {
        let start = self.pinned_starts.lock().iter().filter_map(Weak::upgrade).min();
        match start.map_or(0, |start| *start / self.segment_bytes) {
            0 => Ok(()),
            first_index => self.retain_segments(first_index..u64::MAX).map(drop),
        }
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
