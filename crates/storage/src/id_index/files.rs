//! [`RunFiles`]: creates, merges and removes the runs of one generation, as part of its flushes.
//!
//! A merge's progress is only in memory. After a crash, each file that the manifest lacks is removed.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use buttonwood_runtime::{FileSystem, Host};

use super::cache_budget::CacheBudget;
use super::fingerprint::FingerprintKey;
use super::merge::Merge;
use super::run::{RUN_FILE_PREFIX, Run, RunRecord};
use super::run_set::LiveRun;
use super::run_writer::{RunOutput, RunWriter};
use super::{RecentIds, RunSet};
use crate::damage::DamageTracker;
use crate::error::{IoContext, Result, StorageError};

/// This many runs of one tier become one of the next.
const MERGE_WIDTH: usize = 8;
/// Smaller runs are all in one tier.
const MIN_TIER_ENTRIES: u64 = 512;
/// A flush advances each merge by this many times its own entries. So a merge ends before its tier
/// has enough runs for another, and no flush waits for a whole merge.
const MERGE_SPEED: usize = 3;
const MIN_MERGE_STEP_ENTRIES: usize = 1 << 16;

/// Whether its ids have time prefixes, and the logarithm of its runs' sizes.
type Tier = (bool, u32);

fn get_tier(record: &RunRecord) -> Tier {
    (
        record.ids.has_time_prefixes,
        record.entry_count.max(MIN_TIER_ENTRIES).ilog(MERGE_WIDTH as u64),
    )
}

pub(crate) struct RunFiles {
    pub runs: Arc<RunSet>,
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    next_number: u64,
    cache_budget: CacheBudget,
    merges: BTreeMap<Tier, Merge>,
    /// The inputs of finished merges, which a snapshot may still read.
    obsolete_runs: Vec<(Weak<Run>, Arc<PathBuf>)>,
}

impl RunFiles {
    /// Returns an empty index with a new key, without IO.
    pub fn new(host: &Host, directory: PathBuf) -> Self {
        let key = FingerprintKey::generate(host);
        Self {
            runs: Arc::new(RunSet::new(key, Vec::new(), CacheBudget::INITIAL)),
            file_system: host.get_file_system().clone(),
            directory,
            next_number: 0,
            cache_budget: CacheBudget::INITIAL,
            merges: BTreeMap::new(),
            obsolete_runs: Vec::new(),
        }
    }

    /// Opens the runs of the durable `manifest`, and removes all others.
    pub fn recover(&mut self, manifest: Option<&[u8]>) -> Result<()> {
        let (file_system, directory) = (&*self.file_system, &self.directory);
        if let Some(manifest) = manifest {
            self.runs = Arc::new(RunSet::open(file_system, directory, manifest)?);
        }
        let numbers = self.runs.runs.iter().map(|live| live.run.record.number);
        self.next_number = numbers.max().map_or(0, |number| number.wrapping_add(1));
        for name in file_system.list(directory).with_path("list", directory)? {
            let path = directory.join(&name);
            if name.starts_with(RUN_FILE_PREFIX)
                && self.runs.iterate_files().all(|file| *file.path != path)
            {
                file_system.remove(&path).with_path("remove", &path)?;
            }
        }
        Ok(())
    }

    pub(super) fn create_output(&self, number: u64) -> Result<RunOutput> {
        RunOutput::create(&*self.file_system, &self.directory, number)
    }

    fn create_next_output(&mut self) -> Result<RunOutput> {
        self.next_number += 1;
        self.create_output(self.next_number - 1)
    }

    pub fn sync_directory(&self) -> Result<()> {
        self.file_system.sync_directory(&self.directory).with_path("sync", &self.directory)
    }

    /// Makes the files of the next [`Self::runs`] durable, and returns its manifest to store. A
    /// corrupt run only ends the merges, and is reported to `tracker`.
    pub fn write_changes(
        &mut self,
        recent: &RecentIds,
        tracker: &DamageTracker,
    ) -> Result<Vec<u8>> {
        let (mut runs, mut entry_count) = (self.runs.runs.clone(), 0);
        let merge_ends = self.merges.values_mut().map(|merge| &mut merge.location_end);
        for end in runs.iter_mut().map(|live| &mut live.location_end).chain(merge_ends) {
            *end = recent.older_end.min(*end);
        }
        for (entries, ids) in [false, true].into_iter().filter_map(|kind| recent.list_entries(kind))
        {
            entry_count += entries.len();
            let mut writer = RunWriter::new(self.create_next_output()?, ids);
            entries.into_iter().try_for_each(|entry| writer.add_entry(entry))?;
            runs.extend(self.finish_run(writer, u64::MAX)?);
        }
        if tracker.damage.borrow().rebuild_cause.is_none() {
            let step_entries = MIN_MERGE_STEP_ENTRIES.max(MERGE_SPEED * entry_count);
            match tracker.observe_result(self.advance_merges(&mut runs, step_entries)) {
                Err(StorageError::Corrupt { .. }) => self.merges.clear(),
                result => result?,
            }
        }
        self.sync_directory()?;
        if let Some(times_ms) = recent.get_times_ms() {
            self.cache_budget.record_flush(entry_count as u64, times_ms);
        }
        self.runs = Arc::new(RunSet::new(self.runs.key, runs, self.cache_budget));
        Ok(self.runs.encode_manifest())
    }

    /// Returns `None` if every entry had been removed.
    fn finish_run(&self, writer: RunWriter, location_end: u64) -> Result<Option<LiveRun>> {
        let (path, record) = (writer.output.path.clone(), writer.finish()?);
        if record.entry_count == 0 {
            return self.file_system.remove(&path).with_path("remove", &path).map(|()| None);
        }
        Ok(Some(LiveRun::new(
            Run::open(&*self.file_system, &self.directory, record)?,
            location_end,
        )))
    }

    fn advance_merges(&mut self, runs: &mut Vec<LiveRun>, step_entries: usize) -> Result<()> {
        let mut idle_tiers = BTreeMap::<_, Vec<_>>::new();
        for live in
            runs.iter().filter(|live| !self.merges.contains_key(&get_tier(&live.run.record)))
        {
            idle_tiers.entry(get_tier(&live.run.record)).or_default().push(live.without_cache());
        }
        for (tier, inputs) in idle_tiers.into_iter().filter(|tier| tier.1.len() >= MERGE_WIDTH) {
            let merge = Merge::start(inputs, self.create_next_output()?)?;
            self.merges.insert(tier, merge);
        }
        for (tier, mut merge) in std::mem::take(&mut self.merges) {
            if merge.advance(step_entries)? {
                let output = self.finish_run(merge.writer, merge.location_end)?;
                for LiveRun { run, .. } in merge.inputs {
                    runs.retain(|live| !Arc::ptr_eq(&live.run, &run));
                    self.obsolete_runs.push((Arc::downgrade(&run), run.path.clone()));
                }
                runs.extend(output);
            } else {
                // One sync of the whole run would stall the Raft log's.
                merge.writer.output.sync_file()?;
                self.merges.insert(tier, merge);
            }
        }
        Ok(())
    }

    /// Call it only while the manifest of [`Self::runs`] is durable.
    pub fn remove_obsolete_files(&mut self) -> Result<()> {
        let mut unused = self.obsolete_runs.extract_if(.., |(run, _)| run.strong_count() == 0);
        unused.try_for_each(|(_, path)| {
            self.file_system.remove_if_present(&path).with_path("remove", &path)
        })
    }
}
