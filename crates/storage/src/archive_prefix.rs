//! The start of an archive, which a snapshot need not send again.
//!
//! An archive depends only on the committed log, so of two replicas' archives one is a prefix of the
//! other. The checksum guards that assumption; it does not cover the whole prefix.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::panic_on_failure;
use crate::generation::Generation;

const SUMMARIZED_BYTES: u64 = 64 << 10;

/// Ends where a block ends. It keeps its files on disk until it is dropped.
#[derive(Clone)]
pub struct ArchivePrefix {
    pub(crate) generation: Arc<Generation>,
    pub(crate) length: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrefixSummary {
    pub length: u64,
    /// Of the last `SUMMARIZED_BYTES`.
    checksum: u64,
}

impl ArchivePrefix {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Blocks, and panics on a storage failure.
    pub fn summarize(&self) -> PrefixSummary {
        let count = self.length.min(SUMMARIZED_BYTES);
        let bytes = self.generation.archive.read_bytes(self.length - count, count as usize);
        let checksum = xxhash_rust::xxh3::xxh3_64(&panic_on_failure(bytes));
        PrefixSummary { length: self.length, checksum }
    }
}
