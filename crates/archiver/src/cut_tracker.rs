//! [`CutTracker`]: finds the newest checkpoint whose headers the archive holds. No IO.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use buttonwood_protocol::{ChainId, GroupId, Height};
use buttonwood_replication::{CheckpointMark, HeaderMark};
use tokio::time::Instant;

use crate::catalog::{ArchivedCut, Catalog};

/// A chain whose certified epoch has not arrived after this is missing, and no longer holds the cut back.
const MISSING_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_MARKS: usize = 32;
/// Above the number of epochs whose certificates an honest chain has not stored.
const MAX_CHAIN_HEADERS: usize = 256;

struct ReceivedMark {
    time: Instant,
    log_index: u64,
    mark: CheckpointMark,
}

#[derive(Default)]
pub(crate) struct CutTracker {
    /// The aggregator's marks within [`MISSING_TIMEOUT`], and the newest one before that.
    marks: VecDeque<ReceivedMark>,
    /// The last mark of each chain's current run in this session.
    chain_headers: BTreeMap<ChainId, Vec<HeaderMark>>,
}

fn iterate_headers(mark: &CheckpointMark) -> impl Iterator<Item = (ChainId, &HeaderMark)> {
    let headers = (0..).map(ChainId).zip(&mark.certified_headers);
    headers.filter_map(|(chain, header)| Some((chain, header.as_ref()?)))
}

impl CutTracker {
    pub fn add_checkpoint(&mut self, mark: CheckpointMark, log_index: u64, time: Instant) {
        if self.marks.len() == MAX_MARKS {
            self.marks.pop_back();
        }
        self.marks.push_back(ReceivedMark { time, log_index, mark });
        self.drop_old_marks(time);
    }

    pub fn set_chain_headers(&mut self, chain: ChainId, headers: &[HeaderMark]) {
        let first_index = headers.len().saturating_sub(MAX_CHAIN_HEADERS);
        self.chain_headers.insert(chain, headers[first_index..].to_vec());
    }

    pub fn drop_marks(&mut self, group: GroupId) {
        match group {
            GroupId::Aggregator => self.marks.clear(),
            GroupId::Chain(chain) => _ = self.chain_headers.remove(&chain),
        }
    }

    fn drop_old_marks(&mut self, now: Instant) {
        while self.marks.get(1).is_some_and(|next| now - next.time >= MISSING_TIMEOUT) {
            self.marks.pop_front();
        }
    }

    /// Returns whether the chain's current run has reached the header `certified`.
    fn has_header(&self, catalog: &Catalog, chain: ChainId, certified: &HeaderMark) -> bool {
        let Some(headers) = self.chain_headers.get(&chain) else {
            let tail = catalog.tails.get(&GroupId::Chain(chain));
            return tail.is_some_and(|tail| certified.height <= tail.height);
        };
        headers.iter().find(|header| header.height >= certified.height).is_some_and(|header| {
            // The chain has stored a certificate for a lower height. If a recovery has voided that, it has raised the version.
            header == certified
                || header.height > certified.height
                    && header.registry_version >= certified.registry_version
        })
    }

    fn list_missing_chains(&self, catalog: &Catalog, mark: &CheckpointMark) -> Vec<ChainId> {
        let missing = iterate_headers(mark).filter(|(chain, header)| {
            !catalog.has_current_base(GroupId::Chain(*chain))
                || !self.has_header(catalog, *chain, header)
        });
        missing.map(|(chain, _)| chain).collect()
    }

    /// Returns the newest mark whose epochs should all have arrived.
    fn find_due_mark(&self, now: Instant) -> Option<&CheckpointMark> {
        self.marks.iter().rfind(|it| now - it.time >= MISSING_TIMEOUT).map(|it| &it.mark)
    }

    /// Lists the chains whose certified entries should have arrived.
    pub fn list_overdue_chains(&self, catalog: &Catalog, now: Instant) -> Vec<ChainId> {
        let headers = self.find_due_mark(now).into_iter().flat_map(iterate_headers);
        let overdue = headers.filter(|(chain, header)| !self.has_header(catalog, *chain, header));
        overdue.map(|(chain, _)| chain).collect()
    }

    /// Lists the chains that have been missing for [`MISSING_TIMEOUT`], in ascending order.
    pub fn list_late_chains(&mut self, catalog: &Catalog, now: Instant) -> Vec<ChainId> {
        self.drop_old_marks(now);
        self.find_due_mark(now).map_or(Vec::new(), |mark| self.list_missing_chains(catalog, mark))
    }

    /// Returns the newest cut that misses no chain but those for which `may_miss` holds, for the log object
    /// `object`, and the certified height of each chain that it does not miss.
    pub fn find_cut(
        &self,
        catalog: &Catalog,
        object: u64,
        may_miss: impl Fn(ChainId) -> bool,
    ) -> Option<(ArchivedCut, Vec<(ChainId, Height)>)> {
        let min_index = catalog.iterate_current_bases(GroupId::Aggregator).next()?.last_index;
        let mut marks = self.marks.iter().rev().filter(|received| received.log_index >= min_index);
        let (mark, missing_chains) = marks.find_map(|ReceivedMark { mark, .. }| {
            let missing_chains = self.list_missing_chains(catalog, mark);
            missing_chains.iter().all(|chain| may_miss(*chain)).then_some((mark, missing_chains))
        })?;
        let held = iterate_headers(mark).filter(|it| missing_chains.binary_search(&it.0).is_err());
        let heights = held.map(|(chain, header)| (chain, header.height)).collect();
        let (sequence, time_ms) = (mark.sequence, mark.time_ms);
        Some((ArchivedCut { sequence, time_ms, missing_chains, object }, heights))
    }
}
