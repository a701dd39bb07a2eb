//! Asks once for every gap before each source's cursor, because the claim rules may have come to allow
//! exits that the subscription has passed. Each round continues where the source's last answer ended.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_protocol::{ChainId, Gap, Position};
use tokio::time::Instant;

use crate::ClaimSink;

/// For each source and round.
pub(super) const MAX_FULL_SCAN_GAPS: usize = 2_048;
const MIN_FULL_SCAN_GAPS: usize = 16;
/// The sources of a round have equal shares of this.
const MAX_ROUND_GAPS: usize = 16_384;
/// The sink holds its state's lock during one listing.
const MAX_LISTING_GAPS: usize = 128;

/// The unfinished scans, by source.
#[derive(Default)]
pub(super) struct FullScans(BTreeMap<ChainId, FullScan>);

struct FullScan {
    /// The positions that the source has yet to examine.
    remaining: Gap,
    /// The end of a further scan, after a change of the rules during this one. Starting again instead
    /// would let frequent changes starve the later gaps.
    next_end: Option<Position>,
    /// Halved after a round that the source did not finish, because a rescan's recent gaps come last.
    gap_limit: usize,
    started_at: Instant,
}

impl FullScans {
    pub fn start_scans(
        &mut self,
        sources: BTreeSet<ChainId>,
        cursors: &BTreeMap<ChainId, Position>,
        now: Instant,
    ) {
        for (&source, &end) in cursors.iter().filter(|(source, _)| sources.contains(source)) {
            let scan = self.0.entry(source).or_insert(FullScan {
                remaining: Gap { start: Position(0), end },
                next_end: None,
                gap_limit: MAX_FULL_SCAN_GAPS,
                started_at: now,
            });
            match scan.remaining.start {
                Position(0) => scan.remaining.end = end,
                _ => scan.next_end = Some(end),
            }
        }
    }

    /// Returns the next gaps of those `sources` that have some left.
    pub async fn plan_round(
        &mut self,
        sink: &impl ClaimSink,
        sources: &[ChainId],
    ) -> BTreeMap<ChainId, Vec<Gap>> {
        let mut plan = BTreeMap::new();
        let mut source_count = sources.iter().filter(|source| self.0.contains_key(source)).count();
        let mut free_count = MAX_ROUND_GAPS;
        for &source in sources {
            let Some(scan) = self.0.get(&source) else { continue };
            let limit = (free_count / source_count).clamp(1, scan.gap_limit);
            let gaps = list_gaps_within(sink, source, scan.remaining, limit).await;
            (free_count, source_count) = (free_count.saturating_sub(gaps.len()), source_count - 1);
            self.advance_scan(source, gaps.first().map_or(Gap::OPEN_END, |gap| gap.start));
            if !gaps.is_empty() {
                plan.insert(source, gaps);
            }
        }
        plan
    }

    /// Records that every allowed exit before `position` in the planned `gaps` has arrived.
    pub fn record_progress(&mut self, source: ChainId, gaps: &[Gap], position: Position) {
        let (Some(scan), Some(last)) = (self.0.get_mut(&source), gaps.last()) else { return };
        let gap_limit = if position >= last.end { 2 * scan.gap_limit } else { scan.gap_limit / 2 };
        scan.gap_limit = gap_limit.clamp(MIN_FULL_SCAN_GAPS, MAX_FULL_SCAN_GAPS);
        self.advance_scan(source, position.min(last.end));
    }

    /// Returns each scan's source, first unexamined position and starting time.
    pub fn list_scans(&self) -> Vec<(ChainId, Position, Instant)> {
        Vec::from_iter(self.0.iter().map(|(source, scan)| {
            (*source, scan.next_end.map_or(scan.remaining.start, |_| Position(0)), scan.started_at)
        }))
    }

    fn advance_scan(&mut self, source: ChainId, position: Position) {
        let scan = self.0.get_mut(&source).expect("the source has a scan");
        scan.remaining.start = scan.remaining.start.max(position);
        if scan.remaining.start >= scan.remaining.end {
            match scan.next_end.take() {
                Some(end) => scan.remaining = Gap { start: Position(0), end },
                None => _ = self.0.remove(&source),
            }
        }
    }
}

/// Returns the parts within `range` of up to `limit` gaps.
async fn list_gaps_within(
    sink: &impl ClaimSink,
    source: ChainId,
    mut range: Gap,
    limit: usize,
) -> Vec<Gap> {
    let mut gaps = Vec::new();
    while gaps.len() < limit && range.start < range.end {
        let count = MAX_LISTING_GAPS.min(limit - gaps.len());
        let listed = sink.list_gaps(source, range.start, count).await;
        let parts = listed
            .iter()
            .map(|gap| Gap { start: gap.start.max(range.start), end: gap.end.min(range.end) });
        gaps.extend(parts.filter(|gap| gap.start < gap.end));
        range.start = listed.last().map_or(Gap::OPEN_END, |gap| gap.end);
        tokio::task::yield_now().await;
    }
    gaps
}
