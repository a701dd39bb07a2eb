//! [`ArchiveState`]: decides what each log object holds, and which groups need a base. No IO.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};

use buttonwood_protocol::{GroupId, Height, NetworkId};
use buttonwood_replication::{AppliedMark, LogPosition};
use tokio::time::Instant;

use crate::ArchiverSettings;
use crate::catalog::{ArchivedCut, Base, Catalog, Tail};
use crate::cut_tracker::CutTracker;
use crate::format::{LogHeader, RecentSection, Section};
use crate::upload_limit::{MAX_PENDING_BYTES, UploadLimit};

/// Bounds the objects that a start reads.
const MAX_OBJECTS_PER_CATALOG: u64 = 32;
/// A base is due early once the log since the last one exceeds both this and that base.
const MIN_LOG_BYTES_FOR_BASE: u64 = 256 << 20;
/// A large group's bases are due less often, so that their age alone causes at most this rate.
const MAX_BASE_BYTES_PER_SECOND: u64 = 256 << 10;

struct PendingSection {
    run_id: u64,
    bytes: Vec<u8>,
    /// How many of `bytes` the recent objects have, and the entry with which those end.
    recent_end: (usize, LogPosition),
}

pub(crate) struct ArchiveState {
    /// Includes the entries that are not stored yet.
    pub catalog: Catalog,
    pub next_object: u64,
    settings: ArchiverSettings,
    sections: BTreeMap<GroupId, Vec<PendingSection>>,
    /// Of `sections`.
    pending_bytes: usize,
    changed_tails: BTreeSet<GroupId>,
    changed_bases: BTreeSet<GroupId>,
    /// Those of the previous object. The next repeats them, so that no base is lost with one object.
    repeated_bases: BTreeSet<GroupId>,
    /// The log object from which the next whole catalog is due.
    next_catalog_object: u64,
    /// Since each group's last base, or since the start.
    log_bytes: BTreeMap<GroupId, u64>,
    cut_tracker: CutTracker,
    pub upload_limit: UploadLimit,
}

/// A log object that has its number, but may not be stored yet.
pub(crate) struct SealedObject {
    pub header: LogHeader,
    sections: Vec<(GroupId, PendingSection)>,
}

impl SealedObject {
    /// Computes the sections' checksums, so the caller should hold no lock.
    pub fn encode(self) -> (LogHeader, Vec<u8>) {
        let Self { mut header, sections } = self;
        let describe =
            |(group, it): &(_, PendingSection)| Section::new(*group, it.run_id, &it.bytes);
        header.sections = sections.iter().map(describe).collect();
        let mut bytes = header.encode_record();
        bytes.reserve_exact(sections.iter().map(|(_, section)| section.bytes.len()).sum());
        sections.into_iter().for_each(|(_, section)| bytes.extend_from_slice(&section.bytes));
        (header, bytes)
    }
}

/// Returns whether `cut` differs from `known` in more than its object.
fn replace_cut(known: &mut Option<ArchivedCut>, cut: ArchivedCut) -> bool {
    let is_new = known
        .as_ref()
        .is_none_or(|known| *known != ArchivedCut { object: known.object, ..cut.clone() });
    if is_new {
        *known = Some(cut);
    }
    is_new
}

impl ArchiveState {
    pub fn new(catalog: Catalog, next_object: u64, settings: ArchiverSettings) -> Self {
        Self {
            catalog,
            next_object,
            settings,
            sections: BTreeMap::new(),
            pending_bytes: 0,
            changed_tails: BTreeSet::new(),
            changed_bases: BTreeSet::new(),
            repeated_bases: BTreeSet::new(),
            next_catalog_object: next_object,
            log_bytes: BTreeMap::new(),
            cut_tracker: CutTracker::default(),
            upload_limit: UploadLimit::default(),
        }
    }

    fn count_pending_bytes(&self, group: GroupId) -> usize {
        self.sections.get(&group).into_iter().flatten().map(|section| section.bytes.len()).sum()
    }

    /// A group that floods the archiver takes nothing from the others' shares of its memory or its link.
    pub fn has_capacity(&self, group: GroupId) -> bool {
        let byte_count = self.count_pending_bytes(group);
        let has_memory = self.pending_bytes < MAX_PENDING_BYTES
            || byte_count < MAX_PENDING_BYTES / self.catalog.tails.len().max(1);
        // Every cut needs the aggregator's entries.
        has_memory
            && (group == GroupId::Aggregator || byte_count < self.upload_limit.get_group_bytes())
    }

    /// Continues the group's log at its present position, in a run that needs a new base.
    pub fn end_run(&mut self, group: GroupId, run_id: u64) {
        self.catalog.end_run(group, run_id);
        self.changed_tails.insert(group);
        self.changed_bases.insert(group);
    }

    /// Continues the group's log after `position`, in a run that needs a new base.
    pub fn start_run(&mut self, group: GroupId, run_id: u64, position: LogPosition) {
        self.end_run(group, run_id);
        let tail = Tail { run_id, position, height: Height(0), end_object: self.next_object };
        self.catalog.tails.insert(group, tail);
        self.cut_tracker.drop_marks(group);
        if group == GroupId::Aggregator {
            // It may have certified other headers at the same heights.
            self.catalog.tails.values_mut().for_each(|tail| tail.height = Height(0));
            self.changed_tails.extend(self.catalog.tails.keys());
        }
    }

    /// Adds the entries up to `end` that `encode_entries` writes. They continue the group's run.
    pub fn add_entries(
        &mut self,
        group: GroupId,
        end: LogPosition,
        mark: Option<AppliedMark>,
        now: Instant,
        encode_entries: impl FnOnce(&mut Vec<u8>),
    ) {
        let tail = self.catalog.tails.get_mut(&group).expect("the group's run has started");
        if tail.position != end {
            let sections = self.sections.entry(group).or_default();
            if sections.last().is_none_or(|section| section.run_id != tail.run_id) {
                sections.push(PendingSection {
                    run_id: tail.run_id,
                    bytes: Vec::new(),
                    recent_end: (0, tail.position),
                });
            }
            let bytes = &mut sections.last_mut().expect("a section was pushed").bytes;
            let previous_length = bytes.len();
            encode_entries(bytes);
            self.pending_bytes += bytes.len() - previous_length;
            *self.log_bytes.entry(group).or_default() += (bytes.len() - previous_length) as u64;
            tail.position = end;
            let numbers = self.next_object..self.next_object + 1;
            self.catalog.extend_run(group, numbers, self.settings.retention_seconds.into());
        }
        match (group, mark) {
            (GroupId::Chain(chain), Some(AppliedMark::Epochs(headers))) => {
                self.cut_tracker.set_chain_headers(chain, &headers);
            }
            (GroupId::Aggregator, Some(AppliedMark::Checkpoint(mark))) => {
                self.cut_tracker.add_checkpoint(mark, end.index, now);
            }
            _ => {}
        }
        self.changed_tails.insert(group);
    }

    /// Returns the chains' entries since the last call or log object, unless they exceed their share of the link.
    pub fn take_recent_sections(&mut self) -> Vec<RecentSection> {
        let max_bytes = self.upload_limit.compute_recent_group_bytes();
        let chains = self.sections.iter_mut().filter(|(group, _)| **group != GroupId::Aggregator);
        Vec::from_iter(chains.filter_map(|(&group, sections)| {
            let (tail, section) = (self.catalog.tails[&group], sections.last_mut()?);
            let (length, end) = (section.bytes.len(), tail.position);
            if section.run_id != tail.run_id
                || !(section.recent_end.0 + 1..=max_bytes).contains(&length)
            {
                return None;
            }
            let (offset, start) = replace(&mut section.recent_end, (length, end));
            let bytes = section.bytes[offset..].to_vec();
            Some(RecentSection { group, run_id: tail.run_id, start, end, bytes })
        }))
    }

    /// Adds the entries of `section` if they continue their run.
    pub fn adopt_recent_section(&mut self, section: RecentSection) {
        let RecentSection { group, run_id, start, end, bytes } = section;
        let tail = self.catalog.tails.get(&group);
        if tail.is_some_and(|tail| (tail.run_id, tail.position) == (run_id, start)) {
            self.add_entries(group, end, None, Instant::now(), |pending| pending.extend(bytes));
        }
    }

    /// Returns `false`, and changes nothing, if the base's run has ended meanwhile.
    pub fn add_base(&mut self, group: GroupId, base: Base) -> bool {
        let is_current = self.catalog.tails.get(&group).is_some_and(|it| it.run_id == base.run_id);
        if is_current {
            let base = Base { recorded_object: self.next_object, ..base };
            self.catalog.bases.entry(group).or_default().push(base);
            self.changed_bases.insert(group);
            self.log_bytes.remove(&group);
        }
        is_current
    }

    pub fn is_base_due(&self, group: GroupId) -> bool {
        let Some(tail) = self.catalog.tails.get(&group) else { return false };
        let Some(base) = self.catalog.iterate_current_bases(group).next_back() else { return true };
        let interval = u64::from(self.settings.base_interval_seconds)
            .max(base.byte_count / MAX_BASE_BYTES_PER_SECOND);
        // The random id spreads the groups' bases over time.
        let interval = interval - base.id % (interval / 2 + 1);
        let log_bytes = self.log_bytes.get(&group).copied().unwrap_or(0);
        tail.position.index > base.last_index
            && (self.next_object.saturating_sub(base.recorded_object) >= interval
                || log_bytes >= base.byte_count.max(MIN_LOG_BYTES_FOR_BASE))
    }

    /// Lists the chains whose certified entries are overdue.
    pub fn list_overdue_groups(&self, now: Instant) -> Vec<GroupId> {
        let chains = self.cut_tracker.list_overdue_chains(&self.catalog, now);
        chains.into_iter().map(GroupId::Chain).collect()
    }

    /// Returns whether the newest cut has changed.
    fn update_cut(&mut self, now: Instant) -> bool {
        let late_chains = self.cut_tracker.list_late_chains(&self.catalog, now);
        let may_miss = |chain| {
            late_chains.binary_search(&chain).is_ok() || !self.has_capacity(GroupId::Chain(chain))
        };
        let (tracker, object) = (&self.cut_tracker, self.next_object);
        let Some((cut, heights)) = tracker.find_cut(&self.catalog, object, may_miss) else {
            return false;
        };
        let complete_cut = tracker.find_cut(&self.catalog, object, |_| false);
        for (chain, height) in heights {
            let tail = self.catalog.tails.get_mut(&GroupId::Chain(chain));
            if tail.is_some_and(|tail| replace(&mut tail.height, height) != height) {
                self.changed_tails.insert(GroupId::Chain(chain));
            }
        }
        let is_complete_cut_new =
            complete_cut.is_some_and(|(cut, _)| replace_cut(&mut self.catalog.complete_cut, cut));
        replace_cut(&mut self.catalog.cut, cut) || is_complete_cut_new
    }

    /// Returns `None` if nothing has changed since the last object.
    pub fn seal_object(&mut self, network: NetworkId, now: Instant) -> Option<SealedObject> {
        if !self.update_cut(now) && self.changed_tails.is_empty() && self.changed_bases.is_empty() {
            return None;
        }
        let (number, retention_objects) =
            (self.next_object, self.settings.retention_seconds.into());
        let has_whole_catalog = number >= self.next_catalog_object;
        let mut bases = take(&mut self.changed_bases);
        bases.extend(replace(&mut self.repeated_bases, bases.clone()));
        let tails = &take(&mut self.changed_tails) | &bases;
        let catalog = if has_whole_catalog {
            self.next_catalog_object = number + MAX_OBJECTS_PER_CATALOG.min(retention_objects);
            self.catalog.drop_expired_bases(retention_objects);
            self.catalog.clone()
        } else {
            let whole = &self.catalog;
            Catalog {
                tails: tails.iter().filter_map(|it| Some((*it, *whole.tails.get(it)?))).collect(),
                bases: bases.iter().map(|it| (*it, whole.list_bases(*it).to_vec())).collect(),
                gaps: tails
                    .iter()
                    .filter_map(|it| Some((*it, whole.gaps.get(it)?.clone())))
                    .collect(),
                cut: whole.cut.clone(),
                complete_cut: whole.complete_cut.clone(),
                first_object: whole.first_object,
            }
        };
        (self.next_object, self.pending_bytes) = (number + 1, 0);
        let group_bytes = self.sections.keys().map(|group| self.count_pending_bytes(*group));
        self.upload_limit.record_object(group_bytes.collect());
        let sections = take(&mut self.sections).into_iter();
        let sections = sections.flat_map(|(group, it)| it.into_iter().map(move |it| (group, it)));
        let header =
            LogHeader { network, number, has_whole_catalog, catalog, sections: Vec::new() };
        Some(SealedObject { header, sections: sections.collect() })
    }
}

#[cfg(test)]
mod tests;
