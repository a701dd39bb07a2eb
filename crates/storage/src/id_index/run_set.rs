//! [`RunSet`]: the runs of one flush.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{TransferId, decode, encode};
use buttonwood_runtime::FileSystem;
use itertools::Itertools;

use super::cache_budget::CacheBudget;
use super::fingerprint::{Entry, FingerprintKey, take_senders};
use super::layout::{BLOCK_BYTES, FilterBits};
use super::run::{Run, RunRecord, TrailerCache};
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
    cache: Option<Arc<TrailerCache>>,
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

    /// `bits` are those of `fingerprint`. Ignores the locations from `end` on.
    fn find_location(&self, fingerprint: u128, bits: &FilterBits, end: u64) -> Result<Option<u64>> {
        let cache = self.cache.as_deref();
        if !self.run.may_contain(fingerprint, bits, cache)? {
            return Ok(None);
        }
        let entry = self.run.iterate_from(fingerprint, cache)?.next().transpose()?;
        let location = entry.filter(|it| it.fingerprint == fingerprint).map(|it| it.location);
        Ok(location.filter(|location| *location < end.min(self.location_end)))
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
            cached_bytes += (run.count_trailer_blocks() * BLOCK_BYTES) as u64;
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

    /// Ignores the locations from `end` on.
    pub(super) fn find_location(
        &self,
        id: TransferId,
        fingerprint: u128,
        end: u64,
    ) -> Result<Option<u64>> {
        let bits = FilterBits::new(fingerprint);
        for live in self.iterate_covering(id) {
            if let Some(location) = live.find_location(fingerprint, &bits, end)? {
                return Ok(Some(location));
            }
        }
        Ok(None)
    }

    /// Returns for each id and its fingerprint whether [`Self::find_location`] finds any location. It
    /// tests a run's filter for all of them in one loop, in which their cache misses overlap.
    pub(super) fn contains_each(&self, keys: &[(TransferId, u128)]) -> Result<Vec<bool>> {
        let bits = Vec::from_iter(keys.iter().map(|key| FilterBits::new(key.1)));
        let mut are_found = vec![false; keys.len()];
        for live in &self.runs {
            let covered = (0..keys.len()).filter(|index| live.covers_id(keys[*index].0));
            let mut candidates = Vec::from_iter(covered.map(|index| {
                let find_block = |it| live.run.find_cached_filter(keys[index].1, &bits[index], it);
                (index, live.cache.as_deref().and_then(find_block))
            }));
            candidates.retain(|(index, block)| block.is_none_or(|it| bits[*index].are_set_in(it)));
            for (index, _) in candidates {
                let location = live.find_location(keys[index].1, &bits[index], u64::MAX)?;
                are_found[index] |= location.is_some();
            }
        }
        Ok(are_found)
    }

    /// Returns what [`take_senders`] takes from each run.
    pub(super) fn list_senders(
        &self,
        id: TransferId,
        start: u128,
        count: usize,
        end: u64,
    ) -> Result<Vec<Entry>> {
        let mut found = Vec::new();
        for LiveRun { run, location_end, cache } in self.iterate_covering(id) {
            let entries = run.iterate_from(start, cache.as_deref())?;
            found.extend(entries.process_results(|entries| {
                take_senders(entries, start, count, end.min(*location_end))
            })?);
        }
        Ok(found)
    }
}
