//! The restart gate as a pure state machine: what a replica may do after a start, given that its
//! disk may be empty or an old copy.
//!
//! The replica may have forgotten votes and acknowledgements that its peers still count. Each
//! was given to a peer that had already stored the term or entry in question, so the reports of
//! *all* peers, taken after this start, bound everything that was forgotten.
//!
//! A replica that can show that it has forgotten nothing needs no report: see [`Gate::resume`].

#[cfg(test)]
mod model;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::REPLICA_COUNT;

use crate::history::HistoryReport;
use crate::types::{HardState, LogId, PerReplica, list_peers};

/// A replica's state. A peer's is from some moment after it received a probe, unsynced entries included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub last_log_id: Option<LogId>,
    /// The highest incarnation that the peer knows of each replica, its own included.
    pub incarnations: PerReplica<u64>,
}

impl Report {
    pub fn new(hard_state: &HardState, last_log_id: Option<LogId>) -> Self {
        let incarnations = std::array::from_fn(|index| hard_state.get_incarnation(index as u8));
        Self { term: hard_state.get_term(), last_log_id, incarnations }
    }
}

/// Upper bounds on the term and the log that this replica had before it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Floor {
    term: u64,
    last_log_id: Option<LogId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Gate {
    index: u8,
    nonce: u64,
    /// The replies to the probe that carried `nonce`.
    reports: PerReplica<Option<Report>>,
    incarnations: PerReplica<u64>,
    /// `None` until the first round is complete.
    floor: Option<Floor>,
}

impl Gate {
    /// Returns the closed gate of replica `index`. `nonce` must not repeat across starts.
    pub fn new(index: u8, nonce: u64) -> Self {
        let reports = [None; REPLICA_COUNT as usize];
        Self { index, nonce, reports, incarnations: Default::default(), floor: None }
    }

    /// Opens the gate if the `recovered` disk is at least at `watermark`, and returns whether it is.
    ///
    /// `watermark` is from outside the disk. It covers every reply and commit of the earlier processes,
    /// which recorded it only after they had caught up. If the gate stays closed, the caller must erase it.
    pub fn resume(&mut self, watermark: Report, recovered: Report) -> bool {
        let mut incarnations = recovered.incarnations.iter().zip(watermark.incarnations);
        let is_intact = recovered.term >= watermark.term
            && recovered.last_log_id >= watermark.last_log_id
            && incarnations.all(|(recovered, recorded)| *recovered >= recorded);
        if is_intact {
            // The floor stands for the vote in that term, whichever it was.
            self.floor = Some(Floor { term: watermark.term, last_log_id: None });
        }
        is_intact
    }

    pub fn get_nonce(&self) -> u64 {
        self.nonce
    }

    /// Starts another round, which can only lower the log floor. That is necessary when a peer
    /// reported unsynced entries and then lost them: no candidate could reach the old floor.
    pub fn start_round(&mut self) {
        self.start_round_with_nonce(self.nonce.wrapping_add(1));
    }

    pub fn start_round_with_nonce(&mut self, nonce: u64) {
        self.nonce = nonce;
        self.reports = Default::default();
    }

    /// Records the reply of replica `peer` to the probe that carried `nonce`.
    pub fn record_report(&mut self, peer: u8, nonce: u64, report: Report) {
        if nonce != self.nonce {
            return;
        }
        self.reports[usize::from(peer)] = Some(report);
        for (known, reported) in self.incarnations.iter_mut().zip(report.incarnations) {
            *known = reported.max(*known);
        }
        // A replaced replica may still be running. Its report says nothing about its replacement.
        for (index, slot) in self.reports.iter_mut().enumerate() {
            slot.take_if(|report| report.incarnations[index] < self.incarnations[index]);
        }
    }

    /// Takes the floors from a complete round, whose `histories` have shown that this replica may run.
    /// A peer in another history counts as an empty disk.
    pub fn complete_round(&mut self, histories: &PerReplica<HistoryReport>) {
        let history = &histories[usize::from(self.index)].state.stored.history;
        let reports = self.reports.iter().zip(histories).filter_map(|(report, peer)| {
            report.filter(|_| peer.state.get_id() == history.get_id())
        });
        // A restored peer reports no term, and the ids up to the base must not be used again.
        let base_term = history.get_base_log_id().map_or(0, |id| id.term);
        let term = reports.clone().map(|report| report.term).fold(base_term, u64::max);
        let last_log_id = reports.filter_map(|report| report.last_log_id).max();
        let floor = self.floor.get_or_insert(Floor { term, last_log_id });
        floor.last_log_id = floor.last_log_id.min(last_log_id);
    }

    /// Records a report in a group that has only one history.
    #[cfg(test)]
    pub fn receive_report(&mut self, peer: u8, nonce: u64, report: Report) {
        self.record_report(peer, nonce, report);
        if nonce == self.nonce && self.list_missing_peers().is_empty() {
            self.complete_round(&Default::default());
        }
    }

    /// Starts a round for the history that the replica has changed to. If the gate is open, the replica
    /// must catch up again, with `base_log_id`.
    pub fn enter_history(&mut self, base_log_id: Option<LogId>) {
        self.start_round();
        if let Some(floor) = &mut self.floor {
            floor.last_log_id = base_log_id;
        }
    }

    /// Returns the peers whose reports the current round still needs, in ascending order.
    pub fn list_missing_peers(&self) -> Vec<u8> {
        let is_missing = |peer: &u8| self.reports[usize::from(*peer)].is_none();
        let mut peers: Vec<u8> = list_peers(self.index).filter(is_missing).collect();
        peers.sort_unstable();
        peers
    }

    /// Returns the lowest term in which the replica may accept entries or a snapshot, or `None`
    /// while the gate is closed and it may accept nothing.
    pub fn get_term_floor(&self) -> Option<u64> {
        self.floor.map(|floor| floor.term)
    }

    /// Returns whether the replica may grant a vote in `term` to a candidate with that log.
    /// Raft's own conditions apply as well.
    pub fn may_grant_vote(&self, term: u64, candidate_log_id: Option<LogId>) -> bool {
        self.floor.is_some_and(|floor| term > floor.term && candidate_log_id >= floor.last_log_id)
    }

    /// Takes the replica's own `last_log_id`, and returns whether it has caught up and may
    /// campaign. From then on its own log covers the log floor, which is dropped.
    pub fn observe_log(&mut self, last_log_id: Option<LogId>) -> bool {
        if let Some(floor) = &mut self.floor
            && last_log_id >= floor.last_log_id
        {
            floor.last_log_id = None;
            return true;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONCE: u64 = 7;

    fn build_id(term: u64, index: u64) -> Option<LogId> {
        Some(LogId { term, index })
    }

    fn build_report(term: u64, last_log_id: Option<LogId>) -> Report {
        Report { term, last_log_id, ..Report::default() }
    }

    fn build_open_gate() -> Gate {
        let mut gate = Gate::new(0, NONCE);
        gate.receive_report(1, NONCE, build_report(5, build_id(3, 20)));
        gate.receive_report(2, NONCE, build_report(4, build_id(4, 10)));
        gate
    }

    #[test]
    fn a_majority_does_not_open_the_gate() {
        let mut gate = Gate::new(0, NONCE);
        gate.receive_report(1, NONCE, Report::default());
        assert_eq!(gate.list_missing_peers(), [2]);
        assert_eq!(gate.get_term_floor(), None);
        assert!(!gate.may_grant_vote(9, build_id(8, 8)));
        assert!(!gate.observe_log(build_id(8, 8)));
    }

    #[test]
    fn a_reply_to_another_nonce_is_ignored() {
        let mut gate = Gate::new(0, NONCE);
        gate.receive_report(1, NONCE - 1, Report::default());
        assert_eq!(gate.list_missing_peers(), [1, 2]);
    }

    #[test]
    fn a_vote_needs_a_term_above_and_a_log_at_the_highest_reported() {
        let gate = build_open_gate();
        assert_eq!(gate.get_term_floor(), Some(5));
        assert!(gate.may_grant_vote(6, build_id(4, 10)));
        assert!(!gate.may_grant_vote(5, build_id(4, 10)));
        assert!(!gate.may_grant_vote(6, build_id(4, 9)));
        assert!(!gate.may_grant_vote(6, build_id(3, 20)));
    }

    #[test]
    fn a_replica_campaigns_only_after_catching_up() {
        let mut gate = build_open_gate();
        assert!(!gate.observe_log(build_id(4, 9)));
        assert!(gate.observe_log(build_id(4, 10)));
        assert!(!gate.may_grant_vote(5, build_id(4, 10)));
    }

    #[test]
    fn a_running_replica_catches_up_again_with_the_base_of_its_new_history() {
        let mut gate = build_open_gate();
        assert!(gate.observe_log(build_id(4, 10)));
        gate.enter_history(build_id(4, 20));
        assert!(!gate.observe_log(build_id(4, 10)) && !gate.may_grant_vote(6, build_id(4, 19)));
        assert!(gate.may_grant_vote(6, build_id(4, 20)));
    }

    #[test]
    fn only_a_complete_round_lowers_the_log_floor() {
        let mut gate = build_open_gate();
        gate.start_round();
        gate.receive_report(2, gate.get_nonce(), build_report(9, build_id(4, 8)));
        assert!(!gate.may_grant_vote(6, build_id(4, 8)));
        gate.receive_report(1, gate.get_nonce(), build_report(9, build_id(3, 20)));
        assert!(gate.may_grant_vote(6, build_id(4, 8)));
    }

    #[test]
    fn the_report_of_a_replaced_peer_does_not_count() {
        let replacement = Report { incarnations: [0, 2, 0], ..Report::default() };
        let mut gate = Gate::new(0, NONCE);
        gate.receive_report(1, NONCE, Report { incarnations: [0, 1, 0], ..Report::default() });
        gate.receive_report(2, NONCE, replacement);
        assert_eq!(gate.list_missing_peers(), [1]);
        gate.receive_report(1, NONCE, replacement);
        assert_eq!(gate.get_term_floor(), Some(0));
    }
}
