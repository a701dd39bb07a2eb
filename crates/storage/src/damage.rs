//! What reads and scans have found corrupt in one generation, until it is repaired.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{decode, encode};
use buttonwood_runtime::FileSystem;
use tokio::sync::watch;

use crate::error::{IoContext, Result, StorageError, panic_on_failure};

/// Holds the [`Damage`] that stopped the previous process.
const MARKER_FILE: &str = "damage";
/// Further corrupt blocks are left to a later read or scan.
const MAX_REPORTED_BLOCKS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Damage {
    /// Why the generation has to be replaced with a peer's. Tables differ between replicas, so they
    /// cannot be repaired in place.
    pub rebuild_cause: Option<String>,
    /// The offsets of corrupt archive blocks.
    pub corrupt_blocks: BTreeSet<u64>,
}

pub(crate) struct DamageTracker {
    file_system: Arc<dyn FileSystem>,
    marker_path: PathBuf,
    /// The archive's start. Nothing needs an earlier block, and the peers may not have it.
    min_block_offset: AtomicU64,
    pub damage: watch::Sender<Damage>,
}

impl DamageTracker {
    pub fn new(file_system: Arc<dyn FileSystem>, directory: &Path) -> Self {
        Self {
            file_system,
            marker_path: directory.join(MARKER_FILE),
            min_block_offset: AtomicU64::new(0),
            damage: Default::default(),
        }
    }

    /// Adopts the damage that stopped the previous process, if any did.
    pub fn read_marker(&self) -> Result<()> {
        let path = &self.marker_path;
        let contents = self.file_system.read_file(path).with_path("read", path);
        if let Some(contents) = contents.map_err(StorageError::classify_read_failure)? {
            let damage = decode(&contents);
            self.damage.send_replace(
                damage.map_err(|error| StorageError::corrupt(path, error.to_string()))?,
            );
        }
        Ok(())
    }

    pub fn is_block_needed(&self, offset: u64) -> bool {
        offset >= self.get_archive_start()
    }

    pub fn get_archive_start(&self) -> u64 {
        self.min_block_offset.load(Ordering::Relaxed)
    }

    pub fn ignore_blocks_before(&self, offset: u64) {
        self.damage.send_if_modified(|Damage { corrupt_blocks, .. }| {
            self.min_block_offset.fetch_max(offset, Ordering::Relaxed);
            corrupt_blocks.extract_if(..offset, |_| true).count() > 0
        });
    }

    pub fn report_block(&self, offset: u64) {
        self.damage.send_if_modified(|Damage { corrupt_blocks, .. }| {
            self.is_block_needed(offset)
                && corrupt_blocks.len() < MAX_REPORTED_BLOCKS
                && corrupt_blocks.insert(offset)
        });
    }

    /// Asks for a rebuild if `result`, of an access to the tables, is a corruption.
    pub fn observe_result<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error @ StorageError::Corrupt { .. }) = &result {
            self.damage.send_if_modified(|damage| {
                damage.rebuild_cause.replace(error.to_string()).is_none()
            });
        }
        result
    }

    /// Stops the process if `result` is a failure. After a corruption, the next start rebuilds the
    /// generation instead of reading it again.
    #[track_caller]
    pub fn stop_on_failure<T>(&self, result: Result<T>) -> T {
        let result = self.observe_result(result);
        if matches!(result, Err(StorageError::Corrupt { .. })) {
            let marker = encode(&*self.damage.borrow());
            // The panic reports the corruption, which matters more than a failure to record it.
            _ = self.file_system.write_file_atomically(&self.marker_path, &marker);
        }
        panic_on_failure(result)
    }
}
