//! What a publisher knows about where each destination's exits are, to avoid history look-ups.
//!
//! An exit is *deliverable* if it is automatic and its epoch is within quota.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{ChainId, Gap, NodeId, Position};
use tokio::time::Instant;

use crate::DeliveryPath;
use crate::wire::ExitFilter;

/// Rescans leave younger epochs to the subscriptions. It covers a relayer's rescan linger and the
/// time in which a destination commits a claim.
pub(super) const MIN_RESCAN_AGE: Duration = Duration::from_millis(2500);
const MAX_EMPTY_RANGES: usize = 32;

#[derive(Default)]
pub(super) struct ExitIndex {
    destinations: BTreeMap<ChainId, DestinationIndex>,
}

#[derive(Default)]
struct DestinationIndex {
    /// No epoch that was published so far has a deliverable exit at or after this position.
    exit_end: Option<Position>,
    /// One past the last deliverable exit that was published.
    published_end: Position,
    published_count: u64,
    /// For each epoch younger than [`MIN_RESCAN_AGE`], its time and the `exit_end` before it.
    recent_epochs: VecDeque<(Instant, Position)>,
    /// The deliverable exits of the last epoch that had any.
    last_run_length: u64,
    /// One for each filter, under the relayer that was first to name it. A relayer thus replaces no
    /// more than one of them.
    empty_ranges: BTreeMap<NodeId, EmptyRanges>,
}

/// They let a repeated request resume after a long run of filtered exits.
struct EmptyRanges {
    filter: Arc<ExitFilter>,
    /// By start, the end of each range without a deliverable exit that `filter` accepts.
    ends: BTreeMap<Position, Position>,
}

impl ExitIndex {
    /// Records a published epoch's deliverable exits, which end at `end`. `range_start` is that of
    /// the first. Returns a position at or after which no earlier epoch has any.
    pub fn record_exits(
        &mut self,
        destination: ChainId,
        range_start: Position,
        end: Position,
        now: Instant,
    ) -> Position {
        let index = self.destinations.entry(destination).or_default();
        let previous_end = index.exit_end.map_or(range_start, |known| known.min(range_start));
        (index.exit_end, index.published_end) = (Some(end), end);
        index.recent_epochs.drain(..index.count_expired_epochs(now));
        index.recent_epochs.push_back((now, previous_end));
        previous_end
    }

    pub fn add_published_count(&mut self, destination: ChainId, exit_count: usize) {
        let index = self.destinations.entry(destination).or_default();
        index.last_run_length = exit_count as u64;
        index.published_count += exit_count as u64;
    }

    pub fn get_last_run_length(&self, destination: ChainId) -> u64 {
        self.destinations.get(&destination).map_or(0, |index| index.last_run_length)
    }

    /// Returns how many deliverable exits to `destination` were published.
    pub fn get_published_count(&self, destination: ChainId) -> u64 {
        self.destinations.get(&destination).map_or(0, |index| index.published_count)
    }

    /// Records that the history had no deliverable exit at or after `from`. Epochs may have been
    /// published during that look-up.
    pub fn record_history_end(&mut self, destination: ChainId, from: Position) {
        let index = self.destinations.entry(destination).or_default();
        let end = index.exit_end.map_or(from, |known| known.min(from));
        index.exit_end = Some(end.max(index.published_end));
    }

    pub fn forget_exit_ends(&mut self) {
        self.destinations.values_mut().for_each(|index| index.exit_end = None);
    }

    /// Returns a position at or after which there is nothing to deliver on `path` now, if known.
    pub fn get_exit_end(
        &self,
        destination: ChainId,
        path: DeliveryPath,
        now: Instant,
    ) -> Option<Position> {
        let index = self.destinations.get(&destination)?;
        match (path, index.recent_epochs.get(index.count_expired_epochs(now))) {
            (DeliveryPath::Rescan, Some((_, previous_end))) => Some(*previous_end),
            _ => index.exit_end,
        }
    }

    pub fn record_empty_range(
        &mut self,
        (relayer, destination): (NodeId, ChainId),
        filter: &Arc<ExitFilter>,
        mut start: Position,
        mut end: Position,
    ) {
        let index = self.destinations.entry(destination).or_default();
        let mut known = index.empty_ranges.iter();
        let owner = known.find(|(_, ranges)| ranges.filter == *filter).map(|(owner, _)| *owner);
        if owner != Some(relayer) {
            index.empty_ranges.remove(&relayer);
        }
        let build_ranges = || EmptyRanges { filter: filter.clone(), ends: BTreeMap::new() };
        let ranges = &mut index
            .empty_ranges
            .entry(owner.unwrap_or(relayer))
            .or_insert_with(build_ranges)
            .ends;
        ranges.retain(|other_start, other_end| {
            let is_disjoint = *other_end < start || end < *other_start;
            if !is_disjoint {
                (start, end) = (start.min(*other_start), end.max(*other_end));
            }
            is_disjoint
        });
        if ranges.len() == MAX_EMPTY_RANGES {
            let shortest = ranges.iter().min_by_key(|(start, end)| end.0 - start.0);
            let shortest_start = *shortest.expect("MAX_EMPTY_RANGES is positive").0;
            ranges.remove(&shortest_start);
        }
        ranges.insert(start, end);
    }

    /// Leaves out a destination for which relayers have named different filters.
    pub fn list_last_empty_ranges(&self) -> impl Iterator<Item = (ChainId, &Arc<ExitFilter>, Gap)> {
        self.destinations.iter().filter_map(|(destination, index)| {
            let ranges =
                index.empty_ranges.values().next().filter(|_| index.empty_ranges.len() == 1)?;
            let (&start, &end) = ranges.ends.last_key_value()?;
            Some((*destination, &ranges.filter, Gap { start, end }))
        })
    }

    /// Returns the end of a recorded empty range that contains `position`.
    pub fn find_empty_range_end(
        &self,
        destination: ChainId,
        filter: &Arc<ExitFilter>,
        position: Position,
    ) -> Option<Position> {
        let index = self.destinations.get(&destination)?;
        let ranges = index.empty_ranges.values().find(|ranges| ranges.filter == *filter)?;
        let (_, end) = ranges.ends.range(..=position).next_back()?;
        (position < *end).then_some(*end)
    }
}

impl DestinationIndex {
    fn count_expired_epochs(&self, now: Instant) -> usize {
        self.recent_epochs.partition_point(|(time, _)| *time + MIN_RESCAN_AGE <= now)
    }
}
