//! The start of an archive, which a snapshot need not send again.
//!
//! An archive depends only on the committed log, so of two replicas' archives one is a prefix of the
//! other. The checksum guards that assumption; it does not cover the whole prefix.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::StoreSnapshot;
use crate::archive::ArchiveStart;
use crate::generation::Generation;

const SUMMARIZED_BYTES: u64 = 64 << 10;

/// Ends where a block ends. It keeps its files on disk until it is dropped.
#[derive(Clone)]
pub struct ArchivePrefix {
    pub(crate) generation: Arc<Generation>,
    pub(crate) start: ArchiveStart,
    pub(crate) length: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrefixSummary {
    pub(crate) start: u64,
    pub length: u64,
    /// Of the last `SUMMARIZED_BYTES` that are in the last segment.
    pub(crate) checksum: u64,
}

impl StoreSnapshot {
    /// For the substitute of a store that could not be opened, returns that store's archive. Blocks.
    pub fn salvage_archive(&self) -> Option<ArchivePrefix> {
        self.generation.parent.salvage_archive()
    }

    /// Frees the disk space of failed imports. Blocks.
    pub fn remove_failed_imports(&self) -> crate::error::Result<()> {
        self.generation.parent.remove_unused_generations()
    }
}

impl ArchivePrefix {
    /// Returns the offset of the first block that has not been discarded.
    pub fn get_start(&self) -> u64 {
        *self.start
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Returns at most the first `length` bytes, at which a block ends.
    pub fn truncate(self, length: u64) -> Self {
        Self { length: self.length.min(length), ..self }
    }

    /// Blocks. A prefix whose end is unreadable is summarized as empty, so nothing of it is reused.
    pub fn summarize(&self) -> PrefixSummary {
        let count = self.generation.archive.measure_last_segment(self.length).min(SUMMARIZED_BYTES);
        let result = self.generation.archive.read_bytes(self.length - count, count as usize);
        let (length, bytes) = result.map(|bytes| (self.length, bytes)).unwrap_or_default();
        PrefixSummary { start: *self.start, length, checksum: xxhash_rust::xxh3::xxh3_64(&bytes) }
    }
}
