//! Chooses the open gaps that each rescan round asks for.
//!
//! Manual and filtered exits leave gaps forever, so a round asks only for each source's open-ended
//! gap, its recently created gaps, and the next few gaps of a sweep over all the others.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_protocol::{ChainId, Gap, Position};

use super::full_scan::MAX_FULL_SCAN_GAPS;
use crate::{ClaimSink, MAX_SUBSCRIPTION_GAPS};

/// A new gap is asked for in this many consecutive rounds, because the first may be too early for
/// the source and a round's relayer may be faulty.
const RECENT_GAP_ROUNDS: usize = 3;
/// For each source and round.
const MAX_RECENT_GAPS: usize = 64;
/// For all sources together.
pub(super) const MAX_SWEEP_GAPS: usize =
    MAX_SUBSCRIPTION_GAPS - MAX_FULL_SCAN_GAPS - MAX_RECENT_GAPS - 1;

pub(super) struct RescanPlanner {
    sources: BTreeMap<ChainId, SourceGaps>,
    /// The next round's sweep starts after this source, so that its gaps delay no other's.
    last_swept_source: Option<ChainId>,
}

struct SourceGaps {
    /// Where the listing of recent gaps ended in each of the last rounds, oldest first.
    listing_ends: [Position; RECENT_GAP_ROUNDS],
    /// Set while the last listing had only this gap, which spares a quiet source its listings.
    open_gap: Option<Gap>,
    /// False once a sweep has found none.
    may_have_closed_gaps: bool,
    sweep_position: Position,
}

impl SourceGaps {
    fn new(cursor: Position) -> Self {
        let listing_ends = [cursor; RECENT_GAP_ROUNDS];
        Self {
            listing_ends,
            open_gap: None,
            may_have_closed_gaps: true,
            sweep_position: Position(0),
        }
    }

    /// Returns the recent gaps and the open-ended one.
    async fn list_recent_gaps(&mut self, sink: &impl ClaimSink, source: ChainId) -> Vec<Gap> {
        let mut gaps = sink.list_gaps(source, self.listing_ends[0], MAX_RECENT_GAPS).await;
        let Some(&last) = gaps.last() else { return gaps };
        let is_complete = last.end == Gap::OPEN_END;
        self.open_gap = (is_complete && gaps.len() == 1).then_some(last);
        if self.open_gap.is_some() {
            self.listing_ends.fill(last.start);
            return gaps;
        }
        self.may_have_closed_gaps = true;
        self.listing_ends.rotate_left(1);
        self.listing_ends[RECENT_GAP_ROUNDS - 1] = if is_complete { last.start } else { last.end };
        if !is_complete {
            gaps.extend(sink.list_gaps(source, Position(Gap::OPEN_END.0 - 1), 1).await);
        }
        gaps
    }
}

impl RescanPlanner {
    /// The gaps before `cursors` are left to the sweep.
    pub fn new(cursors: BTreeMap<ChainId, Position>) -> Self {
        let sources = cursors.into_iter().map(|(source, cursor)| (source, SourceGaps::new(cursor)));
        Self { sources: sources.collect(), last_swept_source: None }
    }

    /// Returns ascending gaps for each of `sources`. `changed` holds every source with a delivery
    /// since the last round.
    pub async fn plan_round(
        &mut self,
        sink: &impl ClaimSink,
        sources: &[ChainId],
        changed: &BTreeSet<ChainId>,
        sweep_gap_count: usize,
    ) -> BTreeMap<ChainId, Vec<Gap>> {
        for source in changed {
            self.sources.entry(*source).and_modify(|state| state.open_gap = None);
        }
        let mut plan = BTreeMap::new();
        for &source in sources {
            let state = self.sources.entry(source).or_insert_with(|| SourceGaps::new(Position(0)));
            let gaps = match state.open_gap {
                Some(gap) => vec![gap],
                None => state.list_recent_gaps(sink, source).await,
            };
            plan.insert(source, gaps);
        }
        self.add_sweep_gaps(sink, &mut plan, sweep_gap_count).await;
        plan
    }

    async fn add_sweep_gaps(
        &mut self,
        sink: &impl ClaimSink,
        plan: &mut BTreeMap<ChainId, Vec<Gap>>,
        mut remaining_count: usize,
    ) {
        let mut sources = plan.iter_mut().collect::<Vec<_>>();
        sources.sort_by_key(|(source, _)| Some(**source) <= self.last_swept_source);
        for (&source, gaps) in sources {
            let state = self.sources.get_mut(&source).expect("the source was planned");
            if !state.may_have_closed_gaps {
                continue;
            }
            let from = std::mem::take(&mut state.sweep_position);
            let mut swept = sink.list_gaps(source, from, remaining_count).await;
            swept.retain(|gap| gap.end != Gap::OPEN_END);
            state.may_have_closed_gaps = !swept.is_empty() || from != Position(0);
            let recent_start = gaps.first().map_or(Gap::OPEN_END, |gap| gap.start);
            swept.retain(|gap| gap.end <= recent_start);
            remaining_count = remaining_count.saturating_sub(swept.len());
            let swept_end = swept.last().map_or(from, |gap| gap.end);
            gaps.splice(..0, swept);
            if remaining_count == 0 {
                (self.last_swept_source, state.sweep_position) = (Some(source), swept_end);
                return;
            }
        }
    }
}
