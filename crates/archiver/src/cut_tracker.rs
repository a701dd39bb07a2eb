//! [`CutTracker`]: finds the newest checkpoint whose headers the archive holds. No IO.

use std::collections::VecDeque;
use std::time::Duration;

use buttonwood_protocol::{ChainId, GroupId};
use buttonwood_replication::CheckpointMark;
use tokio::time::Instant;

use crate::catalog::{ArchivedCut, Catalog};

/// A chain whose certified epoch has not arrived after this is missing, and no longer holds the cut back.
const MISSING_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_MARKS: usize = 32;

struct ReceivedMark {
    time: Instant,
    log_index: u64,
    mark: CheckpointMark,
}

/// Holds the aggregator's marks within [`MISSING_TIMEOUT`], and the newest one before that.
#[derive(Default)]
pub(crate) struct CutTracker(VecDeque<ReceivedMark>);

fn list_missing_chains(catalog: &Catalog, mark: &CheckpointMark) -> Vec<ChainId> {
    let heights = (0..).map(ChainId).zip(&mark.certified_heights);
    let missing =
        heights.filter(|(chain, height)| catalog.find_restorable_height(*chain) < Some(**height));
    missing.map(|(chain, _)| chain).collect()
}

impl CutTracker {
    pub fn add_mark(&mut self, mark: CheckpointMark, log_index: u64, time: Instant) {
        if self.0.len() == MAX_MARKS {
            self.0.pop_back();
        }
        self.0.push_back(ReceivedMark { time, log_index, mark });
        self.drop_old_marks(time);
    }

    fn drop_old_marks(&mut self, now: Instant) {
        while self.0.get(1).is_some_and(|next| now - next.time >= MISSING_TIMEOUT) {
            self.0.pop_front();
        }
    }

    /// Returns the newest mark whose epochs should all have arrived.
    pub fn find_due_mark(&mut self, now: Instant) -> Option<&CheckpointMark> {
        self.drop_old_marks(now);
        self.0.front().filter(|oldest| now - oldest.time >= MISSING_TIMEOUT).map(|it| &it.mark)
    }

    /// Returns the newest cut that misses no chain but overdue ones, for the log object `object`.
    pub fn find_cut(
        &mut self,
        catalog: &Catalog,
        object: u64,
        now: Instant,
    ) -> Option<ArchivedCut> {
        let overdue_chains =
            self.find_due_mark(now).map_or(Vec::new(), |mark| list_missing_chains(catalog, mark));
        let min_index = catalog.iterate_current_bases(GroupId::Aggregator).next()?.last_index;
        let marks = self.0.iter().rev().filter(|received| received.log_index >= min_index);
        marks.map(|received| &received.mark).find_map(|mark| {
            let (missing_chains, sequence) = (list_missing_chains(catalog, mark), mark.sequence);
            let is_cut = missing_chains.iter().all(|it| overdue_chains.binary_search(it).is_ok());
            is_cut.then_some(ArchivedCut {
                sequence,
                time_ms: mark.time_ms,
                missing_chains,
                object,
            })
        })
    }
}
