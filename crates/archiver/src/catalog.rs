//! [`Catalog`]: which bases and entries the archive holds. No IO.
//!
//! Log objects are at least a second apart, so their numbers also measure age, and no clock can
//! expire anything.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, GroupId, Height};
use buttonwood_replication::LogPosition;

/// A cut's checkpoint can precede its log object by this many, and so precede a base of that age.
const MAX_CUT_DELAY_OBJECTS: u64 = 2;

/// The end of a group's current *run*: consecutive entries of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tail {
    pub run_id: u64,
    pub position: LogPosition,
    /// The run holds the chain's header that the aggregator's current run has certified at this height.
    pub height: Height,
    /// No log object from this one on has entries of the run.
    pub end_object: u64,
}

/// A backup of one group, which the entries of one run continue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Base {
    pub(crate) id: u64,
    pub(crate) run_id: u64,
    pub(crate) last_index: u64,
    pub(crate) part_count: u32,
    pub(crate) byte_count: u64,
    /// No earlier log object has an entry after `last_index`.
    pub(crate) first_object: u64,
    /// The log object that first listed it.
    pub(crate) recorded_object: u64,
    /// The `end_object` of its run, once that has ended, or the end of what is kept of its entries.
    pub(crate) end_object: Option<u64>,
}

/// A checkpoint whose headers the archive holds, apart from those of `missing_chains`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivedCut {
    pub sequence: u64,
    pub time_ms: u64,
    pub missing_chains: Vec<ChainId>,
    /// The log object that first recorded it.
    pub(crate) object: u64,
}

/// By group, ascending ranges of log objects that have none of its entries, and may have expired.
pub(crate) type RunGaps = BTreeMap<GroupId, Vec<Range<u64>>>;

/// A log object holds all of it, or the groups that have changed since the previous object.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Catalog {
    /// Earlier objects belong to an archive whose catalog was unreadable, and never expire.
    pub first_object: u64,
    pub tails: BTreeMap<GroupId, Tail>,
    /// Oldest first.
    pub bases: BTreeMap<GroupId, Vec<Base>>,
    pub cut: Option<ArchivedCut>,
    /// The newest cut that missed no chain.
    pub complete_cut: Option<ArchivedCut>,
    /// A group's change with its tail. [`LogHeader`](crate::format::LogHeader) stores them.
    #[borsh(skip)]
    pub gaps: RunGaps,
}

impl Catalog {
    pub fn apply_changes(&mut self, changes: Self) {
        self.tails.extend(changes.tails);
        self.bases.extend(changes.bases);
        self.gaps.extend(changes.gaps);
        self.first_object = changes.first_object;
        (self.cut, self.complete_cut) = (changes.cut, changes.complete_cut);
    }

    pub fn list_bases(&self, group: GroupId) -> &[Base] {
        self.bases.get(&group).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the bases that the group's current run continues, oldest first.
    pub fn iterate_current_bases(&self, group: GroupId) -> impl DoubleEndedIterator<Item = &Base> {
        self.list_bases(group).iter().filter(|base| base.end_object.is_none())
    }

    pub fn has_current_base(&self, group: GroupId) -> bool {
        self.iterate_current_bases(group).next().is_some()
    }

    /// Lists the log objects that may have entries that continue `base`, in ascending ranges that are not empty.
    pub fn list_object_ranges(&self, group: GroupId, base: &Base) -> Vec<Range<u64>> {
        let end_object = base.end_object.or(self.tails.get(&group).map(|tail| tail.end_object));
        let (mut ranges, mut start, end) = (Vec::new(), base.first_object, end_object.unwrap_or(0));
        for gap in self.gaps.get(&group).into_iter().flatten() {
            ranges.push(start..gap.start.min(end));
            start = start.max(gap.end);
        }
        ranges.push(start..end);
        ranges.retain(|range| !range.is_empty());
        ranges
    }

    /// Records that the log objects `numbers` may have entries of the group's run. If at least `min_gap_objects`
    /// lie between its last entries and those, it records that no base needs them.
    pub fn extend_run(&mut self, group: GroupId, numbers: Range<u64>, min_gap_objects: u64) {
        let Some(tail) = self.tails.get_mut(&group) else { return };
        if numbers.start.saturating_sub(tail.end_object) >= min_gap_objects {
            self.gaps.entry(group).or_default().push(tail.end_object..numbers.start);
        }
        tail.end_object = numbers.end;
    }

    /// Continues the group's log as the run `run_id`, which needs a new base.
    pub fn end_run(&mut self, group: GroupId, run_id: u64) {
        let Some(tail) = self.tails.get_mut(&group) else { return };
        for base in self.bases.get_mut(&group).into_iter().flatten() {
            base.end_object.get_or_insert(tail.end_object);
        }
        tail.run_id = run_id;
    }

    /// Drops each base whose successor is `retention_objects` older than the newest cut. So a group
    /// always keeps its last base, and nothing expires while no cut is recorded. The bases of the last
    /// complete cut stay too, with their entries up to it, however long a chain is missing.
    pub fn drop_expired_bases(&mut self, retention_objects: u64) {
        let horizon = self.cut.as_ref().and_then(|cut| cut.object.checked_sub(retention_objects));
        let complete_object = self.complete_cut.as_ref().map(|cut| cut.object);
        for bases in self.bases.values_mut() {
            let find_last =
                |object| bases.iter().rposition(|it| Some(it.recorded_object) <= object);
            let kept_index = find_last(horizon).unwrap_or(0);
            let pinned = complete_object.into_iter().flat_map(|object| {
                // The cut may also need a later base than the first: the only one of a new run.
                let first = find_last(object.checked_sub(MAX_CUT_DELAY_OBJECTS)).unwrap_or(0);
                let last = find_last(Some(object)).unwrap_or(0);
                bases[..kept_index].iter().take(last + 1).skip(first).map(move |base| {
                    let end_object = base.end_object.unwrap_or(u64::MAX);
                    Base { end_object: Some(end_object.min(object.saturating_add(1))), ..*base }
                })
            });
            let pinned = Vec::from_iter(pinned);
            bases.splice(..kept_index, pinned);
        }
        self.gaps.retain(|group, gaps| {
            let first_base = self.bases.get(group).and_then(|bases| bases.first());
            gaps.retain(|gap| first_base.is_none_or(|base| base.first_object < gap.end));
            !gaps.is_empty()
        });
    }
}
