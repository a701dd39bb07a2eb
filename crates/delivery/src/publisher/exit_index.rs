//! What a publisher knows about where each destination's exits are, to avoid history look-ups.
//!
//! An exit is *deliverable* if it is automatic and its epoch is within quota.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{ChainId, Gap, Position};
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
    /// From start to end, ranges without a deliverable exit that `empty_range_filter` accepts. They
    /// let a repeated request resume after a long run of filtered exits.
    empty_ranges: BTreeMap<Position, Position>,
    empty_range_filter: Option<Arc<ExitFilter>>,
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
        self.destinations.entry(destination).or_default().published_count += exit_count as u64;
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
        destination: ChainId,
        filter: &Arc<ExitFilter>,
        mut start: Position,
        mut end: Position,
    ) {
        let index = self.destinations.entry(destination).or_default();
        if index.empty_range_filter.as_ref() != Some(filter) {
            index.empty_range_filter = Some(filter.clone());
            index.empty_ranges.clear();
        }
        let ranges = &mut index.empty_ranges;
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

    pub fn list_last_empty_ranges(&self) -> Vec<(ChainId, Gap)> {
        let ranges = self.destinations.iter().filter_map(|(destination, index)| {
            let (&start, &end) = index.empty_ranges.last_key_value()?;
            Some((*destination, Gap { start, end }))
        });
        ranges.collect()
    }

    /// Returns the end of a recorded empty range that contains `position`.
    pub fn find_empty_range_end(
        &self,
        destination: ChainId,
        filter: &Arc<ExitFilter>,
        position: Position,
    ) -> Option<Position> {
        let index = self.destinations.get(&destination)?;
        let (_, end) = index.empty_ranges.range(..=position).next_back()?;
        (position < *end && index.empty_range_filter.as_ref() == Some(filter)).then_some(*end)
    }
}

impl DestinationIndex {
    fn count_expired_epochs(&self, now: Instant) -> usize {
        self.recent_epochs.partition_point(|(time, _)| *time + MIN_RESCAN_AGE <= now)
    }
}
