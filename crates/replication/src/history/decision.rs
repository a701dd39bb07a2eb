//! Decides from the reports of all three replicas in which history one of them may run. No IO.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::encode;
use xxhash_rust::xxh3::xxh3_64;

use super::History;
use crate::types::{LogId, PerReplica};

/// What the log stores of a [`HistoryState`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredHistory {
    pub history: History,
    /// Whether this disk has caught up in `history` since it was last empty or restored.
    pub has_caught_up: bool,
    /// The last earlier history in which it had caught up. Only a disk that survived a loss has one.
    pub previous_history_id: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryState {
    pub stored: StoredHistory,
    /// Random at each start, and incremented by each change of the history.
    pub version: u64,
    /// The versions of the three states that the history was created from, if this process had one.
    founder_versions: Option<PerReplica<u64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct HistoryReport {
    pub state: HistoryState,
    pub last_log_id: Option<LogId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct HistoryChange {
    history: History,
    /// `None` if the replica joins a history in which its peers run already.
    founder_versions: Option<PerReplica<u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// The replica may run in its history. A peer in another one counts as an empty disk.
    Run,
    /// Both peers run in another history, which contains the replica's log.
    Join(HistoryChange),
    /// No history has a quorum. The group continues the most recent log in a new one.
    Create(HistoryChange),
    /// The logs cannot be merged. With `has_peer_quorum`, the peers run without this replica.
    Stop { has_peer_quorum: bool },
}

impl HistoryState {
    /// A disk whose `term` is 0 has lost its vote, whatever else it has kept. Legacy disks make no
    /// quorum, so a group's first start after an upgrade creates a history with an id.
    pub fn new(mut stored: StoredHistory, term: u64, version: u64) -> Self {
        stored.has_caught_up &= term > 0 && !stored.history.is_legacy();
        Self { stored, version, founder_versions: None }
    }

    pub fn get_id(&self) -> u64 {
        self.stored.history.get_id()
    }

    /// Returns the change to the history of `peer`, if that was created from this very state of
    /// replica `index`. So a delayed probe changes nothing.
    pub fn find_proposal(&self, index: u8, peer: &Self) -> Option<HistoryChange> {
        let founder_versions = peer.founder_versions;
        (founder_versions?[usize::from(index)] == self.version)
            .then(|| HistoryChange { history: peer.stored.history.clone(), founder_versions })
    }

    /// Makes `change` if its history contains the log up to `last_log_id`, and returns whether it does.
    pub fn apply_change(&mut self, change: HistoryChange, last_log_id: Option<LogId>) -> bool {
        let HistoryChange { history, founder_versions } = change;
        let is_contained = self.stored.history.agrees_until(&history, last_log_id);
        if is_contained {
            let caught_up_id = self.stored.has_caught_up.then(|| self.get_id());
            let previous_history_id = caught_up_id.or(self.stored.previous_history_id);
            let stored = StoredHistory { history, has_caught_up: false, previous_history_id };
            *self = Self { stored, version: self.version.wrapping_add(1), founder_versions };
        }
        is_contained
    }
}

impl HistoryReport {
    fn get_history(&self) -> &History {
        &self.state.stored.history
    }

    fn is_contained_in(&self, history: &History) -> bool {
        self.get_history().agrees_until(history, self.last_log_id)
            && !self.is_superseded_by(history)
    }

    /// Returns whether this is a legacy log with ids that `history` has irrevocably continued. A
    /// recovery by an earlier release may have used those ids again, so the entries can differ.
    fn is_superseded_by(&self, history: &History) -> bool {
        self.has_legacy_ids_of(history) && history.has_discarded(self.get_history())
    }

    /// Likewise, if one of `reports` has continued those ids with any entry, as an idle group does.
    pub fn is_superseded(&self, reports: &PerReplica<Self>) -> bool {
        reports.iter().any(|other| {
            let history = other.get_history();
            let has_run = !other.is_legacy() && other.last_log_id > history.get_base_log_id();
            self.is_superseded_by(history) || has_run && self.has_legacy_ids_of(history)
        })
    }

    pub fn is_legacy(&self) -> bool {
        self.get_history().is_legacy()
    }

    fn has_legacy_ids_of(&self, history: &History) -> bool {
        self.is_legacy()
            && self.last_log_id.is_some()
            && self.get_history().agrees_until(history, self.last_log_id)
    }

    /// Returns whether this is a legacy log, and one such log has entries that a revocable history lacks.
    /// Original disks that undo a recovery then report the same as discarded ones beside an upgraded
    /// group, so only the operator can choose.
    pub fn may_be_original(&self, reports: &PerReplica<Self>) -> bool {
        let has_legacy_log = |report: &Self| report.is_legacy() && report.last_log_id.is_some();
        let has_other_entries = |report: &Self| {
            has_legacy_log(report)
                && !report.is_discarded(reports)
                && reports.iter().any(|other| !report.is_contained_in(other.get_history()))
        };
        has_legacy_log(self) && reports.iter().any(has_other_entries)
    }

    /// Returns whether one of `reports` shows that the end of this log is discarded for good.
    pub fn is_discarded(&self, reports: &PerReplica<Self>) -> bool {
        let mut histories = reports.iter().map(Self::get_history);
        histories
            .any(|other| other.has_discarded(self.get_history()) && !self.is_contained_in(other))
    }

    /// Returns whether the end of this log is discarded, or may be: beside a sibling history that has
    /// no order with its own, only the operator knows which is current.
    fn may_be_discarded(&self, reports: &PerReplica<Self>) -> bool {
        let is_unordered_sibling = |other: &Self| {
            other.get_history().is_irrevocable_sibling(self.get_history())
                && !self.is_contained_in(other.get_history())
                && !other.is_contained_in(self.get_history())
                && !other.is_discarded(reports)
        };
        self.is_discarded(reports) || reports.iter().any(is_unordered_sibling)
    }

    /// Returns whether this disk has survived a loss, and has been joined by another original disk with
    /// entries that its new history lacks, while that history is still revocable.
    fn has_returned_peer(&self, reports: &PerReplica<Self>) -> bool {
        let history = self.get_history();
        let is_returned = |other: &Self| {
            let previous_id = self.state.stored.previous_history_id;
            let is_of_previous = previous_id == Some(other.state.get_id())
                && other.last_log_id > history.get_base_log_id()
                && history.agrees_until(other.get_history(), history.get_base_log_id());
            // A second restore, or a crash during the first start, adds another revocable history.
            let is_of_earlier = previous_id.is_some()
                && history.has_left_ancestor(other.get_history(), other.last_log_id);
            (is_of_previous || is_of_earlier)
                && other.state.stored.has_caught_up
                && !other.is_discarded(reports)
        };
        let mut histories = reports.iter().map(Self::get_history);
        !histories.any(|other| other.get_id() == history.get_id() && other.is_irrevocable())
            // Two returned disks are a quorum by themselves.
            && reports.iter().filter(|other| is_returned(other)).count() == 1
    }

    /// Returns whether this replica has to start empty, so that the group continues the log of a returned
    /// disk. A survivor is the evidence of that return, so it waits for the restored replica.
    pub fn is_undone(&self, reports: &PerReplica<Self>) -> bool {
        let members = reports.iter().filter(|report| {
            report.state.get_id() == self.state.get_id() && report.last_log_id.is_some()
        });
        let mut survivals = members.map(|report| report.has_returned_peer(reports));
        match self.has_returned_peer(reports) {
            true => survivals.all(|is_survivor| is_survivor),
            false => self.last_log_id.is_some() && survivals.any(|is_survivor| is_survivor),
        }
    }

    /// An uninitialized replica has caught up with nothing.
    fn is_quorum_member(&self, history: &History) -> bool {
        self.state.stored.has_caught_up
            && self.last_log_id.is_some()
            && self.state.get_id() == history.get_id()
    }
}

/// Returns the report with the most recent log. Of equal ones, each replica takes the same.
pub(crate) fn find_latest_report(reports: &PerReplica<HistoryReport>) -> &HistoryReport {
    reports.iter().max_by_key(|report| report.last_log_id).expect("a group has replicas")
}

/// Returns what replica `index` does after a round with these `reports`, its own included.
pub(crate) fn decide_history(index: u8, reports: &PerReplica<HistoryReport>) -> Decision {
    let own = &reports[usize::from(index)];
    let latest = find_latest_report(reports);
    let can_join = |report: &HistoryReport, history| {
        report.is_contained_in(history) && !report.is_superseded(reports)
    };
    let can_merge = !latest.is_discarded(reports)
        && reports.iter().all(|report| can_join(report, latest.get_history()));
    if !can_merge && reports.iter().any(|report| report.has_returned_peer(reports)) {
        return Decision::Stop { has_peer_quorum: false };
    }
    let has_quorum = |history: &&History| {
        let members = reports.iter().filter(|report| report.is_quorum_member(history));
        members.filter(|report| !report.may_be_discarded(reports)).count() > reports.len() / 2
    };
    // Two disks from before a branch give way to a third that has continued their logs.
    let is_current = |history: &&History| !can_merge || latest.is_contained_in(history);
    let mut histories = reports.iter().map(HistoryReport::get_history);
    if let Some(history) = histories.find(has_quorum).filter(is_current) {
        return if history.get_id() == own.state.get_id() {
            Decision::Run
        } else if can_join(own, history) {
            Decision::Join(HistoryChange { history: history.clone(), founder_versions: None })
        } else {
            Decision::Stop { has_peer_quorum: true }
        };
    }
    // None of three founders has restarted, so none has forgotten anything of their history.
    let is_founder = |HistoryReport { state, .. }: &HistoryReport| {
        state.founder_versions.is_some() && state.get_id() == own.state.get_id()
    };
    if reports.iter().all(is_founder) {
        return Decision::Run;
    }
    if !can_merge {
        return Decision::Stop { has_peer_quorum: false };
    }
    // Replicas that decide from the same reports create the same history, whatever their builds.
    let versions = reports.each_ref().map(|report| report.state.version);
    let id = xxh3_64(&encode(&(versions, latest.last_log_id)));
    let history = latest.get_history().create_branch(id, latest.last_log_id);
    let proposal = reports
        .iter()
        .filter_map(|report| own.state.find_proposal(index, &report.state))
        .find(|proposal| own.is_contained_in(&proposal.history));
    Decision::Create(
        proposal.unwrap_or(HistoryChange { history, founder_versions: Some(versions) }),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_legacy_report(term: u64, index: u64) -> HistoryReport {
        let stored = StoredHistory { has_caught_up: true, ..StoredHistory::default() };
        let last_log_id = Some(LogId { term, index });
        HistoryReport { state: HistoryState::new(stored, term, index), last_log_id }
    }

    /// Returns the reports after the group has created a history from `reports`, and appended an entry.
    fn start_history(mut reports: PerReplica<HistoryReport>) -> PerReplica<HistoryReport> {
        let Decision::Create(change) = decide_history(0, &reports) else {
            panic!("the group has created no history")
        };
        for report in &mut reports {
            assert!(report.state.apply_change(change.clone(), report.last_log_id));
            report.last_log_id = Some(LogId { term: 4, index: 22 });
            report.state.stored.has_caught_up = true;
        }
        reports
    }

    /// Replicas of different builds and platforms must derive the same id.
    #[test]
    fn the_id_of_a_history_is_frozen() {
        let [report, ..] = start_history([18, 19, 20].map(|index| build_legacy_report(2, index)));
        assert_eq!(report.state.get_id(), 0x21fb_0454_f850_9284);
    }

    fn list_undone(reports: [&HistoryReport; 3]) -> PerReplica<bool> {
        let reports = reports.map(Clone::clone);
        reports.each_ref().map(|report| report.is_undone(&reports))
    }

    #[test]
    fn no_discarded_legacy_disk_undoes_an_upgrade() {
        let [upgraded, ..] = start_history([18, 19, 20].map(|index| build_legacy_report(2, index)));
        let mut rebuilt = upgraded.clone();
        rebuilt.state.stored.previous_history_id = None;
        let empty = HistoryReport::default();
        // Its term is below or above that of the upgraded group's last entry.
        for discarded in [3, 9].map(|term| build_legacy_report(term, 30)) {
            for sound in [&upgraded, &rebuilt] {
                for peer in [&rebuilt, &upgraded, &empty, &discarded] {
                    assert_eq!(list_undone([&discarded, sound, peer]), [false; 3]);
                }
            }
            let reports = [&discarded, &upgraded, &rebuilt].map(Clone::clone);
            assert_eq!(decide_history(0, &reports), Decision::Stop { has_peer_quorum: true });
            assert_eq!(
                [1, 2].map(|index| decide_history(index, &reports)),
                [Decision::Run, Decision::Run]
            );
            let reports = [&discarded, &discarded, &upgraded].map(Clone::clone);
            assert_eq!(decide_history(0, &reports), Decision::Stop { has_peer_quorum: false });
        }
    }

    #[test]
    fn legacy_disks_may_be_original_until_a_recovery_is_irrevocable() {
        let list_originals = |reports: [&HistoryReport; 3]| {
            let reports = reports.map(Clone::clone);
            reports.each_ref().map(|report| report.may_be_original(&reports))
        };
        let [lagging, original] = [15, 30].map(|index| build_legacy_report(3, index));
        let mut backup = build_legacy_report(3, 20);
        backup.state = HistoryState::new(backup.state.stored, 0, 7);
        let [mut restored, ..] = start_history([&backup; 3].map(Clone::clone));
        let [survivor, peer, _] = start_history([&lagging, &backup, &backup].map(Clone::clone));
        let empty = HistoryReport::default();
        assert_eq!(list_originals([&original, &lagging, &restored]), [true, true, false]);
        assert_eq!(list_originals([&original, &survivor, &peer]), [true, false, false]);
        assert_eq!(list_originals([&original, &survivor, &empty]), [true, false, false]);
        assert_eq!(list_originals([&original, &lagging, &empty]), [false; 3]);
        assert_eq!(list_originals([&lagging, &restored, &restored]), [false; 3]);
        restored.state.stored.history.mark_irrevocable(LogId { term: 4, index: 22 });
        assert_eq!(list_originals([&original, &lagging, &restored]), [false; 3]);
    }

    #[test]
    fn an_original_disk_undoes_a_survivors_second_revocable_history() {
        let [lagging, ..] = start_history([18, 19, 20].map(|index| build_legacy_report(3, index)));
        let state = HistoryState::new(lagging.state.stored.clone(), 0, 7);
        let backup = HistoryReport { state, ..lagging.clone() };
        let restore_peers = |survivor: &HistoryReport, term, index| {
            let reports = start_history([survivor, &backup, &backup].map(Clone::clone));
            reports.map(|it| HistoryReport { last_log_id: Some(LogId { term, index }), ..it })
        };
        let [first, ..] = restore_peers(&lagging, 5, 23);
        let [survivor, restored, _] = restore_peers(&first, 6, 24);
        let mut accepted = first;
        accepted.state.stored.history.mark_irrevocable(LogId { term: 5, index: 23 });
        let [accepted, accepted_peer, _] = restore_peers(&accepted, 6, 24);
        assert_eq!(list_undone([&lagging, &survivor, &restored]), [false; 3]);

        let original = HistoryReport { last_log_id: Some(LogId { term: 4, index: 30 }), ..lagging };
        assert_eq!(list_undone([&original, &survivor, &restored]), [false, false, true]);
        assert_eq!(list_undone([&original, &survivor, &Default::default()]), [false, true, false]);
        assert_eq!(list_undone([&original, &accepted, &accepted_peer]), [false; 3]);
    }

    #[test]
    fn two_returned_disks_run_beside_a_survivor() {
        let [lagging, ..] = start_history([18, 19, 20].map(|index| build_legacy_report(3, index)));
        let state = HistoryState::new(lagging.state.stored.clone(), 0, 7);
        let backup = HistoryReport { state, ..lagging.clone() };
        let [mut survivor, ..] = start_history([&lagging, &backup, &backup].map(Clone::clone));
        survivor.last_log_id = Some(LogId { term: 5, index: 23 });
        let returned = HistoryReport { last_log_id: Some(LogId { term: 4, index: 30 }), ..lagging };
        let reports = [&returned, &returned, &survivor].map(Clone::clone);
        assert_eq!(decide_history(0, &reports), Decision::Run);
    }

    #[test]
    fn no_legacy_log_joins_or_outvotes_a_group_that_has_run_since_its_upgrade() {
        let reports = start_history([18, 19, 20].map(|index| build_legacy_report(3, index)));
        let [idle, ..] = reports;
        let legacy = build_legacy_report(2, 15);
        for (peer, has_peer_quorum) in [(&idle, true), (&legacy, false)] {
            let reports = [&legacy, peer, &idle].map(Clone::clone);
            assert_eq!(decide_history(0, &reports), Decision::Stop { has_peer_quorum });
            assert!(legacy.is_superseded(&reports));
        }
        let mut current = idle;
        current.state.stored.history.mark_irrevocable(LogId { term: 4, index: 22 });
        for legacy in [build_legacy_report(2, 15), build_legacy_report(9, 30)] {
            let reports = [&legacy, &current, &current].map(Clone::clone);
            assert_eq!(decide_history(0, &reports), Decision::Stop { has_peer_quorum: true });
            assert!(legacy.is_discarded(&reports));
            let reports = [&legacy, &legacy, &current].map(Clone::clone);
            assert_eq!(decide_history(0, &reports), Decision::Stop { has_peer_quorum: false });
        }
        let reports = [HistoryReport::default(), current.clone(), current];
        assert!(matches!(decide_history(0, &reports), Decision::Join(_)));
    }
}
