//! [`RunSet`]: the runs of one flush.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{TransferId, decode, encode};
use buttonwood_runtime::FileSystem;
use itertools::Itertools;

use super::bloom_filter::BloomBlock;
use super::cache_budget::CacheBudget;
use super::fingerprint::{Entry, FingerprintKey, SenderQuery};
use super::run::{FilterCache, Run, RunCursor, RunRecord};
use crate::error::{Result, StorageError};
use crate::tables::TableFile;

/// Holds the encoded [`RunManifest`], once an id has been flushed.
pub(crate) const MANIFEST_KEY: &[u8] = b"\0storage/id_runs";
/// Keeps the ids of the runs' files in a scan apart from the tables'.
const FIRST_FILE_ID: u64 = 1 << 62;

#[derive(BorshSerialize, BorshDeserialize)]
struct RunManifest {
    key: FingerprintKey,
    /// Each with its `location_end`.
    runs: Vec<(RunRecord, u64)>,
}

#[derive(Clone)]
pub struct LiveRun {
    pub run: Arc<Run>,
    /// Its entries from this location on have been removed.
    pub location_end: u64,
    cache: Option<Arc<FilterCache>>,
}

impl LiveRun {
    pub fn new(run: Run, location_end: u64) -> Self {
        Self { run: Arc::new(run), location_end, cache: None }
    }

    pub fn without_cache(&self) -> Self {
        Self { cache: None, ..self.clone() }
    }

    fn covers_id(&self, id: TransferId) -> bool {
        (self.run.record.ids.min_id..=self.run.record.ids.max_id).contains(&id)
    }
}

static NEXT_SET_NUMBER: AtomicU64 = AtomicU64::new(0);

pub(crate) struct RunSet {
    /// No other set in this process has it.
    pub(super) number: u64,
    pub key: FingerprintKey,
    /// The smallest first.
    pub(super) runs: Vec<LiveRun>,
}

impl RunSet {
    /// The filters of the largest runs beyond `budget` are read for each look-up.
    pub(super) fn new(key: FingerprintKey, mut runs: Vec<LiveRun>, budget: CacheBudget) -> Self {
        runs.sort_by_key(|live| (live.run.record.entry_count, live.run.record.number));
        let mut cached_bytes = 0;
        for LiveRun { run, cache, .. } in &mut runs {
            cached_bytes += run.count_cache_bytes() as u64;
            let get_cache = || cache.take().unwrap_or_else(|| Arc::new(run.create_cache()));
            *cache = (cached_bytes <= budget.get_byte_count()).then(get_cache);
        }
        Self { number: NEXT_SET_NUMBER.fetch_add(1, Ordering::Relaxed), key, runs }
    }

    pub(super) fn open(
        file_system: &dyn FileSystem,
        directory: &Path,
        manifest: &[u8],
    ) -> Result<Self> {
        let manifest: RunManifest = decode(manifest).map_err(|error| {
            StorageError::corrupt(directory, format!("invalid run manifest: {error}"))
        })?;
        let runs = manifest.runs.into_iter().map(|(record, location_end)| {
            Run::open(file_system, directory, record).map(|run| LiveRun::new(run, location_end))
        });
        Ok(Self::new(manifest.key, runs.try_collect()?, CacheBudget::INITIAL))
    }

    pub fn encode_manifest(&self) -> Vec<u8> {
        let runs = self.runs.iter().map(|live| (live.run.record, live.location_end)).collect();
        encode(&RunManifest { key: self.key, runs })
    }

    pub fn iterate_files(&self) -> impl Iterator<Item = TableFile> {
        self.runs.iter().map(|LiveRun { run, .. }| TableFile {
            id: FIRST_FILE_ID + run.record.number % FIRST_FILE_ID,
            path: run.path.clone(),
            checksum: run.record.checksum,
        })
    }

    fn iterate_covering(&self, id: TransferId) -> impl Iterator<Item = &LiveRun> {
        self.runs.iter().filter(move |live| live.covers_id(id))
    }

    /// Calls `add_match` with the index of an id and its fingerprint in `keys`, for each location that has
    /// the fingerprint. Each dependent memory access has a short loop of its own, in which the cache
    /// misses overlap.
    pub(super) fn search_keys(
        &self,
        keys: &[(TransferId, u64)],
        mut add_match: impl FnMut(usize, u64),
    ) -> Result<()> {
        let bits = Vec::from_iter(keys.iter().map(|key| BloomBlock::new(key.1)));
        let mut probes = Vec::with_capacity(self.runs.len().max(keys.len()));
        // One key's probes of all runs overlap, or else all keys' probes of one run.
        for runs in self.runs.chunks((self.runs.len() / keys.len().max(1)).max(1)) {
            for live in runs {
                let covered = (0..keys.len()).filter(|index| live.covers_id(keys[*index].0));
                probes.extend(covered.map(|index| (live, index, None)));
            }
            for (live, index, _) in &probes {
                live.cache.iter().for_each(|it| live.run.prefetch_segment(keys[*index].1, it));
            }
            for (live, index, block) in &mut probes {
                let find_block = |cache| live.run.find_cached_block(keys[*index].1, cache);
                *block = live.cache.as_deref().and_then(find_block);
            }
            probes
                .retain(|(_, index, block)| block.is_none_or(|it| it.contains_bits(&bits[*index])));
            for (live, index, _) in probes.drain(..) {
                let entries = live.run.find_entries(keys[index].1, live.cache.as_deref())?;
                let valid = entries.iter().filter(|entry| entry.location < live.location_end);
                valid.for_each(|entry| add_match(index, entry.location));
            }
        }
        Ok(())
    }

    /// Returns what `query` takes from each run. Ignores the locations from `end` on.
    pub(super) fn list_senders(&self, query: &SenderQuery, end: u64) -> Result<Vec<Entry>> {
        let mut found = Vec::new();
        for LiveRun { run, location_end, .. } in self.iterate_covering(query.transfer_id) {
            let entries = RunCursor::new(run.clone(), query.fingerprints.clone());
            let end = end.min(*location_end);
            found.extend(entries.process_results(|entries| query.take_entries(entries, end))?);
        }
        Ok(found)
    }
}
