//! An exhaustive model check of a group that loses any of its disks, and gets them back, behind the real
//! gate and the real decisions about its history.
//!
//! Raft is coarser than in `gate::model`: an election and an append are each one synced step.

use buttonwood_protocol::PublicKey;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{
    Decision, History, HistoryChange, HistoryReport, HistoryState, StoredHistory, decide_history,
};
use crate::gate::{Gate, Report};
use crate::types::{LogId, PerReplica, list_peers};

const NEVER_MERGED: &str = "a follower never takes another entry for its leader's";
const NEVER_OVERWRITTEN: &str = "no disk's committed entry is overwritten";
const RECOVERY: &str = "a new history commits";
const ORIGINAL_DISKS_RUN: &str = "two original disks commit beside a later history";
const NEVER_RESUMED: &str = "a history that is discarded for good commits nothing";
/// Exceeds the changes of one process, so that no two starts share a version.
const VERSIONS_PER_START: u64 = 16;
const ORIGINAL_HISTORY_ID: u64 = 1;

/// The term of each entry, and a number that no other entry has.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log(Vec<(u8, u8)>);

impl Log {
    fn get_last_id(&self) -> Option<LogId> {
        Some(LogId { term: self.0.last()?.0.into(), index: self.0.len() as u64 - 1 })
    }

    fn starts_with(&self, prefix: &Self) -> bool {
        self.0.starts_with(&prefix.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    stored: StoredHistory,
    term: u8,
    log: Log,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    state: HistoryState,
    term: u8,
    log: Log,
    gate: Gate,
    /// The peers' reports in the gate's current round.
    reports: PerReplica<HistoryReport>,
    is_leader: bool,
    /// Stays set in a replica that is running when its next history is created.
    has_elections: bool,
    /// The disk that this replica first lost, until its successor passes the gate in the same history.
    /// Putting it back after that is a rollback, which `gate::model` covers.
    original_disk: Option<Disk>,
}

impl Process {
    fn start(index: u8, Disk { stored, term, log }: Disk, start_count: u8) -> Self {
        let version = u64::from(start_count) * VERSIONS_PER_START;
        let (state, gate) = (HistoryState::new(stored, term.into(), version), Gate::new(index, 0));
        let (reports, is_leader, has_elections, original_disk) = Default::default();
        Self { state, term, log, gate, reports, is_leader, has_elections, original_disk }
    }

    fn copy_disk(&self) -> Disk {
        Disk { stored: self.state.stored.clone(), term: self.term, log: self.log.clone() }
    }

    fn get_report(&self) -> HistoryReport {
        HistoryReport { state: self.state.clone(), last_log_id: self.log.get_last_id() }
    }

    fn has_passed_gate(&self) -> bool {
        self.gate.get_term_floor().is_some()
    }

    fn start_round(&mut self) {
        self.gate.start_round_with_nonce(0);
        self.reports = Default::default();
    }

    /// Mirrors `change_history`.
    fn change_history(&mut self, change: HistoryChange) {
        if self.state.apply_change(change, self.log.get_last_id()) {
            self.gate.enter_history(self.state.stored.history.get_base_log_id());
            self.start_round();
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Group {
    processes: PerReplica<Process>,
    /// A backup after each commit, and an empty disk.
    backups: Vec<Disk>,
    entry_count: u8,
    fault_count: u8,
    creation_count: u8,
    has_merged: bool,
    has_overwritten: bool,
    has_resumed_original: bool,
    /// Whether that happened although a replica held a committed entry of a later history.
    has_ignored_later_entry: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// That replica starts from any backup, or empty.
    Restore(u8),
    PutBack(u8),
    Reboot(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Probe { sender: u8, receiver: u8 },
    Elect { candidate: u8, voter: u8 },
    Propose { leader: u8 },
    Append { leader: u8, follower: u8 },
    Fail { fault: Fault, backup_index: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weakening {
    /// The gate opens after every complete round.
    NoHistories,
    /// Only the gate compares histories.
    NoFence,
    /// A disk counts towards a quorum as soon as it has passed the gate.
    QuorumBeforeCatchUp,
    NoIrrevocableMark,
    /// An upgraded group stays in the history of all released data.
    NoUpgradeHistory,
    /// A history discards only its ancestors, so a sibling counts as unrelated.
    NoSiblingRule,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Start {
    /// The group runs in a history with an id.
    Current,
    /// All replicas start for the first time on data of release 0.2.0. Replica 2 lacks the last entry.
    Released,
    /// The group has committed an irrevocable entry since then. Some backups are of a history that a
    /// recovery by release 0.2.0 has discarded, with the same log ids for other entries.
    Upgraded,
    /// The group runs in the second of two recoveries from one backup, and each replica has an original
    /// disk of the first. With `is_ordered`, the second has retired the aggregator key of the first.
    Sibling { is_ordered: bool },
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    start: Start,
    /// Entries besides the first, in all histories together. Each election appends one.
    max_entry_count: u8,
    /// Rounds that end in `Decision::Create`.
    max_creation_count: u8,
    /// In order, each at any time.
    faults: &'static [Fault],
    /// Whether every second fault immediately follows the previous one.
    has_paired_faults: bool,
    /// Whether every entry is irrevocable.
    is_irrevocable: bool,
    weakening: Option<Weakening>,
}

impl Group {
    fn get_pair(&mut self, first: u8, second: u8) -> [&mut Process; 2] {
        self.processes.get_disjoint_mut([first, second].map(usize::from)).unwrap()
    }

    /// Returns `None` unless `receiver` handles Raft's requests from `sender`.
    fn connect(&mut self, sender: u8, receiver: u8, bounds: &Bounds) -> Option<[&mut Process; 2]> {
        let [sender, receiver] = self.get_pair(sender, receiver);
        let is_admitted = sender.state.get_id() == receiver.state.get_id()
            || bounds.weakening == Some(Weakening::NoFence);
        (is_admitted && receiver.has_passed_gate()).then_some([sender, receiver])
    }

    /// Mirrors `handle_probe` and `GateRounds::probe_missing_peers`.
    fn probe_peer(&mut self, index: u8, peer_index: u8, bounds: &Bounds) -> Option<()> {
        let may_create = self.creation_count < bounds.max_creation_count;
        let [own, peer] = self.get_pair(index, peer_index);
        if let Some(change) = peer.state.find_proposal(peer_index, &own.state) {
            peer.change_history(change);
        }
        let (term, last_log_id) = (peer.term.into(), peer.log.get_last_id());
        own.reports[usize::from(peer_index)] = peer.get_report();
        own.gate.record_report(peer_index, 0, Report { term, last_log_id, ..Report::default() });
        if !own.gate.list_missing_peers().is_empty() {
            return Some(());
        }
        own.reports[usize::from(index)] = own.get_report();
        let decision = match bounds.weakening {
            Some(Weakening::NoHistories) => Decision::Run,
            _ => decide_history(index, &own.reports),
        };
        let is_creation = matches!(decision, Decision::Create(_)) && !own.has_passed_gate();
        match decision {
            Decision::Run => {
                own.gate.complete_round(&own.reports);
                let log_term = own.log.0.last().map_or(0, |entry| entry.0);
                own.term = own.term.max(own.gate.get_term_floor()? as u8).max(log_term);
            }
            // The restart that a running replica may ask for can be arbitrarily late.
            _ if own.has_passed_gate() => {}
            Decision::Create(_) if !may_create => return None,
            Decision::Join(change) | Decision::Create(change) => {
                own.change_history(change);
            }
            Decision::Stop { .. } => {}
        }
        own.start_round();
        self.creation_count += u8::from(is_creation);
        Some(())
    }

    fn elect_leader(&mut self, candidate: u8, voter: u8, bounds: &Bounds) -> Option<()> {
        let [own, voter] = self.connect(candidate, voter, bounds)?;
        let (term, last_log_id) = (own.term.max(voter.term) + 1, own.log.get_last_id());
        let is_granted = last_log_id.is_some()
            && own.has_elections
            && voter.gate.may_grant_vote(term.into(), last_log_id)
            && last_log_id >= voter.log.get_last_id();
        (own.term, own.is_leader, voter.term, voter.is_leader) = (term, true, term, false);
        is_granted.then(|| self.append_entry(candidate))
    }

    fn append_entry(&mut self, leader: u8) {
        self.entry_count += 1;
        let leader = &mut self.processes[usize::from(leader)];
        leader.log.0.push((leader.term, self.entry_count));
    }

    fn replicate_log(&mut self, leader: u8, follower: u8, bounds: &Bounds) -> Option<()> {
        let [leader, follower] = self.connect(leader, follower, bounds)?;
        (leader.term >= follower.term).then_some(())?;
        (follower.term, follower.is_leader) = (leader.term, false);
        let old_log = std::mem::replace(&mut follower.log, leader.log.clone());
        if bounds.is_irrevocable && bounds.weakening != Some(Weakening::NoIrrevocableMark) {
            for process in [&mut *leader, follower] {
                process.state.stored.history.mark_irrevocable(process.log.get_last_id()?);
            }
        }
        let stored = StoredHistory { has_caught_up: false, ..leader.state.stored.clone() };
        let backup = Disk { stored, term: 0, log: leader.log.clone() };
        let mut pairs = old_log.0.iter().zip(&backup.log.0);
        self.has_merged |= pairs.any(|(old, new)| old.0 == new.0 && old.1 != new.1);
        self.has_overwritten |= self.backups.iter().any(|committed| {
            old_log.starts_with(&committed.log) && !backup.log.starts_with(&committed.log)
        });
        if !self.backups.contains(&backup) {
            self.has_resumed_original |=
                backup.stored.history.get_id() == ORIGINAL_HISTORY_ID && self.has_recovered();
            let is_held = |later: &Disk| {
                let mut logs = self.processes.iter().map(|process| &process.log);
                later.stored.history.get_id() != ORIGINAL_HISTORY_ID
                    && later.log.get_last_id() > later.stored.history.get_base_log_id()
                    && logs.any(|log| log.starts_with(&later.log))
            };
            self.has_ignored_later_entry |= backup.stored.history.get_id() == ORIGINAL_HISTORY_ID
                && self.backups.iter().any(is_held);
            self.backups.push(backup);
        }
        Some(())
    }

    fn has_recovered(&self) -> bool {
        let mut histories = self.backups.iter().map(|backup| &backup.stored.history);
        histories.any(|history| !history.is_legacy() && history.get_id() != ORIGINAL_HISTORY_ID)
    }

    fn inject_fault(&mut self, fault: Fault, backup_index: usize, bounds: &Bounds) -> Option<()> {
        self.fault_count += 1;
        let (Fault::Restore(index) | Fault::PutBack(index) | Fault::Reboot(index)) = fault;
        let process = &mut self.processes[usize::from(index)];
        let (current_disk, mut original_disk) = (process.copy_disk(), process.original_disk.take());
        let disk = match fault {
            Fault::Restore(_) => {
                if bounds.faults.contains(&Fault::PutBack(index)) {
                    original_disk.get_or_insert(current_disk);
                }
                self.backups[backup_index].clone()
            }
            Fault::PutBack(_) => original_disk.take()?,
            Fault::Reboot(_) => current_disk,
        };
        *process = Process { original_disk, ..Process::start(index, disk, self.fault_count) };
        Some(())
    }
}

impl Disk {
    fn build_backup(history: &History, entries: &[(u8, u8)]) -> Self {
        let stored = StoredHistory { history: history.clone(), ..StoredHistory::default() };
        Self { stored, term: 0, log: Log(entries.to_vec()) }
    }
}

impl Group {
    /// Starts each replica on the first of `backups`. With a `leader`, they have passed their gates.
    fn start(mut backups: Vec<Disk>, leader: Option<u8>) -> Self {
        let stored = StoredHistory { has_caught_up: true, ..backups[0].stored.clone() };
        let term = backups[0].log.0.last().expect("the log has an entry").0;
        let disk = Disk { stored, term, ..backups[0].clone() };
        backups.insert(0, Disk::default());
        Self {
            processes: [0, 1, 2].map(|index| {
                let mut process = Process::start(index, disk.clone(), 0);
                if leader.is_some() {
                    process.gate.complete_round(&process.reports);
                    (process.is_leader, process.has_elections) = (leader == Some(index), true);
                }
                process
            }),
            backups,
            entry_count: 0,
            fault_count: 0,
            creation_count: 0,
            has_merged: false,
            has_overwritten: false,
            has_resumed_original: false,
            has_ignored_later_entry: false,
        }
    }
}

impl Bounds {
    /// Replica 0 or 2 leads, unless the group is only starting.
    fn build_initial_group(&self, leader: u8) -> Group {
        const FIRST: (u8, u8) = (1, 0);
        let mut legacy = History::default();
        match self.start {
            Start::Current => {
                let history = legacy.create_branch(ORIGINAL_HISTORY_ID, None);
                Group::start(vec![Disk::build_backup(&history, &[FIRST])], Some(leader))
            }
            Start::Released => {
                let logs = [&[FIRST, (1, 100)][..], &[FIRST]];
                let mut group =
                    Group::start(logs.map(|log| Disk::build_backup(&legacy, log)).into(), None);
                group.processes[2].log.0.pop();
                group
            }
            Start::Upgraded => {
                let mut history =
                    legacy.create_branch(ORIGINAL_HISTORY_ID, Log(vec![FIRST]).get_last_id());
                history.mark_irrevocable(LogId { term: 2, index: 1 });
                if self.weakening == Some(Weakening::NoUpgradeHistory) {
                    legacy = history.clone();
                }
                let logs = [&[FIRST][..], &[(1, 101)], &[(1, 101), (3, 102)]];
                let mut backups = vec![Disk::build_backup(&history, &[FIRST, (2, 100)])];
                backups.extend(logs.map(|log| Disk::build_backup(&legacy, log)));
                Group::start(backups, Some(leader))
            }
            Start::Sibling { is_ordered } => {
                let build_backup = |root_id, id: u8, keys: &[u8]| {
                    let root = legacy.create_branch(root_id, None);
                    let mut history = root.create_branch(id.into(), Log(vec![FIRST]).get_last_id());
                    history.mark_irrevocable(LogId { term: 2, index: 1 });
                    let keys = Vec::from_iter(keys.iter().map(|key| PublicKey([*key; 32])));
                    assert!(history.record_aggregator_keys(&keys));
                    Disk::build_backup(&history, &[FIRST, (2, 100 + id)])
                };
                let is_unrelated = self.weakening == Some(Weakening::NoSiblingRule);
                let first =
                    build_backup(10 + u64::from(is_unrelated), ORIGINAL_HISTORY_ID as u8, &[0, 1]);
                let disk = Group::start(vec![first], None).processes[0].copy_disk();
                let second = build_backup(10, 2, if is_ordered { &[0, 1, 2] } else { &[0, 2] });
                let mut group = Group::start(vec![second], Some(leader));
                group.processes.iter_mut().for_each(|it| it.original_disk = Some(disk.clone()));
                group
            }
        }
    }
}

impl Model for Bounds {
    type State = Group;
    type Action = Action;

    fn init_states(&self) -> Vec<Group> {
        if self.is_irrevocable && self.start == Start::Current {
            // Without an entry that replica 2 lacks, the original disks would join its history.
            let mut group = self.build_initial_group(0);
            group.processes[..2].iter_mut().for_each(|process| process.log.0.push((1, u8::MAX)));
            return vec![group];
        }
        [0, 2].map(|leader| self.build_initial_group(leader)).into()
    }

    fn actions(&self, group: &Group, actions: &mut Vec<Action>) {
        if let Some(&fault) = self.faults.get(usize::from(group.fault_count)) {
            let count = if let Fault::Restore(_) = fault { group.backups.len() } else { 1 };
            actions.extend((0..count).map(|backup_index| Action::Fail { fault, backup_index }));
        }
        if self.has_paired_faults && group.fault_count % 2 == 1 {
            return;
        }
        let may_append = group.entry_count < self.max_entry_count;
        for (index, process) in (0..).zip(&group.processes) {
            if !process.gate.clone().observe_log(process.log.get_last_id()) {
                let peers = process.gate.list_missing_peers().into_iter();
                actions.extend(peers.map(|receiver| Action::Probe { sender: index, receiver }));
            }
            let peers = list_peers(index);
            if process.is_leader {
                actions.extend(may_append.then_some(Action::Propose { leader: index }));
                let build_append = |follower| Action::Append { leader: index, follower };
                actions.extend(peers.clone().map(build_append));
            }
            if may_append {
                actions.extend(peers.map(|voter| Action::Elect { candidate: index, voter }));
            }
        }
    }

    fn next_state(&self, previous: &Group, action: Action) -> Option<Group> {
        let mut group = previous.clone();
        match action {
            Action::Probe { sender, receiver } => group.probe_peer(sender, receiver, self)?,
            Action::Elect { candidate, voter } => group.elect_leader(candidate, voter, self)?,
            Action::Propose { leader } => group.append_entry(leader),
            Action::Append { leader, follower } => group.replicate_log(leader, follower, self)?,
            Action::Fail { fault, backup_index } => {
                group.inject_fault(fault, backup_index, self)?
            }
        }
        // Mirrors `record_catch_up`, at the earliest moment at which it can have an effect.
        for process in &mut group.processes {
            let may_campaign = process.gate.observe_log(process.log.get_last_id());
            process.has_elections |= may_campaign;
            process.state.stored.has_caught_up |= match self.weakening {
                Some(Weakening::QuorumBeforeCatchUp) => process.has_passed_gate(),
                _ => may_campaign,
            };
        }
        Some(group)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NEVER_MERGED, |_, group: &Group| !group.has_merged),
            Property::always(NEVER_OVERWRITTEN, |_, group: &Group| !group.has_overwritten),
        ];
        if !matches!(self.start, Start::Sibling { .. }) {
            properties
                .push(Property::sometimes(RECOVERY, |_, group: &Group| group.has_recovered()));
        }
        if self.is_irrevocable {
            let condition = |_: &Self, group: &Group| !group.has_ignored_later_entry;
            properties.push(Property::always(NEVER_RESUMED, condition));
        } else if self.start == Start::Current
            && self.faults.iter().filter(|fault| matches!(fault, Fault::PutBack(_))).count() > 1
        {
            let condition = |_: &Self, group: &Group| group.has_resumed_original;
            properties.push(Property::sometimes(ORIGINAL_DISKS_RUN, condition));
        }
        properties
    }
}

fn explore_states(bounds: Bounds) -> impl Checker<Bounds> {
    let checker = bounds.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{bounds:?}: {} states, depth {}", checker.unique_state_count(), checker.max_depth());
    checker
}

/// Checks that `bounds` are safe, and that each of `weakenings` has a counterexample within them.
fn assert_safe_only_without(bounds: Bounds, weakenings: &[Weakening]) {
    explore_states(bounds).assert_properties();
    for &weakening in weakenings {
        let checker = explore_states(Bounds { weakening: Some(weakening), ..bounds });
        let (property, path) = [NEVER_MERGED, NEVER_OVERWRITTEN, NEVER_RESUMED]
            .into_iter()
            .find_map(|property| Some((property, checker.discovery(property)?)))
            .unwrap_or_else(|| panic!("no counterexample for {weakening:?}"));
        println!("{weakening:?} violates \"{property}\": {:?}", path.into_actions());
    }
}

const BOUNDS: Bounds = Bounds {
    start: Start::Current,
    max_entry_count: 2,
    max_creation_count: 1,
    faults: &[],
    has_paired_faults: false,
    is_irrevocable: false,
    weakening: None,
};

#[test]
fn a_backup_of_a_discarded_history_is_safe_only_with_histories() {
    let faults = &[Fault::Restore(0), Fault::Restore(1), Fault::Restore(0)];
    let weakenings = [Weakening::NoHistories];
    assert_safe_only_without(Bounds { faults, ..BOUNDS }, &weakenings);
}

#[test]
fn original_disks_that_return_are_safe_only_with_the_fence_and_a_quorum_that_has_caught_up() {
    let faults = &[Fault::Restore(0), Fault::Restore(1), Fault::PutBack(1), Fault::PutBack(0)];
    let weakenings = [Weakening::NoHistories, Weakening::NoFence, Weakening::QuorumBeforeCatchUp];
    assert_safe_only_without(Bounds { faults, ..BOUNDS }, &weakenings);
}

#[test]
#[ignore = "needs over a minute, and gigabytes of memory"]
fn concurrent_creations_and_a_reboot_are_safe() {
    let faults = &[Fault::Restore(0), Fault::Restore(1), Fault::Reboot(2)];
    assert_safe_only_without(Bounds { faults, max_creation_count: 2, ..BOUNDS }, &[]);
}

#[test]
fn a_discarded_history_stays_stopped_only_with_the_irrevocable_mark() {
    let faults = &[Fault::Restore(0), Fault::Restore(1), Fault::PutBack(1), Fault::PutBack(0)];
    let bounds = Bounds { faults, has_paired_faults: true, is_irrevocable: true, ..BOUNDS };
    assert_safe_only_without(bounds, &[Weakening::NoIrrevocableMark]);
}

#[test]
fn restores_and_returns_of_released_data_are_safe_only_with_histories() {
    let bounds = Bounds { start: Start::Released, ..BOUNDS };
    let faults = &[Fault::Restore(0), Fault::Restore(1), Fault::PutBack(1), Fault::PutBack(0)];
    assert_safe_only_without(Bounds { faults, ..bounds }, &[Weakening::NoHistories]);
}

#[test]
fn released_data_of_a_discarded_history_is_safe_only_if_the_upgrade_created_a_history() {
    let faults = &[Fault::Restore(0), Fault::Restore(1)];
    let bounds = Bounds { start: Start::Upgraded, faults, ..BOUNDS };
    assert_safe_only_without(bounds, &[Weakening::NoUpgradeHistory]);
}

#[test]
#[ignore = "needs minutes, and gigabytes of memory"]
fn a_recovery_during_an_upgrade_is_safe() {
    let bounds = Bounds { start: Start::Released, ..BOUNDS };
    let faults = &[Fault::Restore(0), Fault::Restore(1), Fault::Restore(0)];
    assert_safe_only_without(Bounds { faults, ..bounds }, &[Weakening::NoHistories]);
    assert_safe_only_without(Bounds { faults: &faults[..2], max_creation_count: 2, ..bounds }, &[]);
}

#[test]
fn two_disks_of_an_earlier_recovery_stay_stopped_only_if_siblings_are_compared() {
    for is_ordered in [true, false] {
        let (start, faults) =
            (Start::Sibling { is_ordered }, &[Fault::PutBack(0), Fault::PutBack(1)]);
        let bounds = Bounds { start, faults, is_irrevocable: true, ..BOUNDS };
        assert_safe_only_without(bounds, &[Weakening::NoSiblingRule]);
    }
}
