//! An exhaustive model check of a bounded three-replica Raft behind the real gate.
//!
//! `journal/replication/restart-gate.md` describes the abstractions and records the results.

mod actions;
mod group;
mod process;

use stateright::{Checker, HasDiscoveries, Model, Property};

use group::{Action, Group};
use process::Role;

const ONE_LEADER: &str = "a term has at most one leader";
const COMMITS_PRESERVED: &str = "a committed entry is never lost or overwritten";
const RECOVERY: &str = "the replica of the last disk fault is elected and commits";
const RESUMPTION: &str = "a synced replica that has caught up needs no peer after a crash";
const FLOOR_LOWERED: &str = "a later round lowers a log floor";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DiskFault {
    /// The disk returns to any earlier term and log, the empty ones included.
    Rollback { process: usize },
    /// The replica is replaced on an empty disk. Its previous incarnation keeps running, so it may
    /// return at any later time. The same replica may be replaced again at once, by another standby.
    Replacement { index: u8 },
    /// As a replacement of replica 0, but on a copy of any of its committed entries, without its vote.
    Move,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weakening {
    NoGate,
    OnePeer,
    /// Two replicas may demote the third, and one that restarts then asks only the other.
    Demotion,
    /// As `Demotion`, but only the same two processes promote the third, and answer no replacement until then.
    DemotionWithFixedVoters,
    NoTermFloor,
    NoLogFloor,
    NoNonce,
    NoFence,
    NoReportedIncarnations,
    /// The rule of release 0.2.0: replicas compare incarnations, but not credentials.
    NoCredentials,
    /// A second replica is rebuilt before the first has caught up.
    ConcurrentRebuilds,
    NoWatermarkTerm,
    NoWatermarkLog,
    NoWatermarkCommit,
    NoWatermarkIncarnations,
    WatermarkAfterReply,
    WatermarkBeforeCatchUp,
    WatermarkKeptBehindGate,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    max_term: u8,
    max_log_length: u8,
    /// The messages that are delayed at the same time. Others arrive at once or are lost.
    max_delayed_count: usize,
    /// Crashes of one process and power losses of all, besides the restart of each disk fault.
    max_restart_count: u8,
    /// In order. The initial state is symmetric, so fixing the replicas loses no behaviour.
    disk_faults: &'static [DiskFault],
    /// Whether a supervisor keeps each process's watermark through crashes and rollbacks.
    is_supervised: bool,
    /// Whether all replacements get one incarnation, as from two copies of the deployment.
    reuses_incarnation: bool,
    weakening: Option<Weakening>,
}

const ROLLBACK: Bounds = Bounds {
    max_term: 2,
    max_log_length: 1,
    max_delayed_count: 0,
    max_restart_count: 0,
    disk_faults: &[DiskFault::Rollback { process: 0 }],
    is_supervised: false,
    reuses_incarnation: false,
    weakening: None,
};
const TWO_ROLLBACKS: Bounds = Bounds {
    disk_faults: &[DiskFault::Rollback { process: 0 }, DiskFault::Rollback { process: 1 }],
    ..ROLLBACK
};
const REPLACEMENT: Bounds =
    Bounds { disk_faults: &[DiskFault::Replacement { index: 0 }], ..ROLLBACK };
const MOVE: Bounds = Bounds { disk_faults: &[DiskFault::Move], ..ROLLBACK };
const TWO_STANDBYS: Bounds =
    Bounds { disk_faults: &[DiskFault::Replacement { index: 0 }; 2], ..ROLLBACK };
const TWO_REBUILDS: Bounds = Bounds {
    disk_faults: &[DiskFault::Replacement { index: 0 }, DiskFault::Replacement { index: 1 }],
    ..ROLLBACK
};
const REPLACEMENT_THEN_ROLLBACK: Bounds = Bounds {
    disk_faults: &[DiskFault::Replacement { index: 0 }, DiskFault::Rollback { process: 1 }],
    ..ROLLBACK
};

impl Model for Bounds {
    type State = Group;
    type Action = Action;

    fn init_states(&self) -> Vec<Group> {
        let mut group = Group::new();
        group.record_watermarks(self);
        vec![group]
    }

    fn actions(&self, group: &Group, actions: &mut Vec<Action>) {
        actions::list_actions(group, self, actions);
    }

    fn next_state(&self, group: &Group, action: Action) -> Option<Group> {
        group.clone().apply_action(action, self).filter(|next| next != group)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(ONE_LEADER, |_, group: &Group| !group.has_second_leader),
            Property::always(COMMITS_PRESERVED, |_, group: &Group| group.preserves_commits()),
            Property::sometimes(RECOVERY, has_commit_after_last_fault),
        ];
        if self.max_restart_count > 0 {
            properties.push(Property::sometimes(FLOOR_LOWERED, can_lower_floor));
        }
        if self.is_supervised && self.weakening.is_none() {
            properties.push(Property::always(RESUMPTION, resumes_after_crash));
        }
        properties
    }
}

fn resumes_after_crash(_: &Bounds, group: &Group) -> bool {
    let is_ready = |process: &&process::Process| {
        process.may_campaign && process.synced_length == process.log.get_length()
    };
    group.processes.iter().filter(is_ready).cloned().all(|mut process| {
        process.restart(process.log);
        process.resume(None);
        process.observe_log();
        process.may_campaign
    })
}

/// The fault ended any earlier leadership of the process, so this election and commit followed it.
fn has_commit_after_last_fault(bounds: &Bounds, group: &Group) -> bool {
    group.disk_fault_count == bounds.disk_faults.len()
        && group.get_faulted_process(bounds).is_some_and(|process| {
            matches!(process.role, Role::Leader { .. })
                && group.commit_terms.contains(&process.term)
        })
}

fn can_lower_floor(bounds: &Bounds, group: &Group) -> bool {
    bounds.next_states(group).iter().any(|next| {
        group.processes.iter().zip(&next.processes).any(|(before, after)| {
            before.gate.floor.zip(after.gate.floor).is_some_and(|(old_floor, new_floor)| {
                new_floor.last_log_id < old_floor.last_log_id
                    && after.log.get_last_id() < old_floor.last_log_id
            })
        })
    })
}

fn explore_states(bounds: Bounds, thread_count: usize) -> impl Checker<Bounds> {
    let builder = bounds.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    println!("{bounds:?}: {} states, depth {}", checker.unique_state_count(), checker.max_depth());
    checker
}

fn assert_safe(bounds: Bounds, thread_count: usize) {
    let checker = explore_states(bounds, thread_count);
    for property in [ONE_LEADER, COMMITS_PRESERVED] {
        let counterexample = checker.discovery(property).map(|path| path.into_actions());
        assert_eq!(counterexample, None, "violated: {property}");
    }
    checker.assert_properties();
}

/// `bounds` must also be checked without the weakening, to show that it causes the violation.
fn assert_unsafe(bounds: Bounds, weakening: Weakening) {
    let checker = explore_states(Bounds { weakening: Some(weakening), ..bounds }, 1);
    let (property, path) = [ONE_LEADER, COMMITS_PRESERVED]
        .into_iter()
        .find_map(|property| Some((property, checker.discovery(property)?)))
        .unwrap_or_else(|| panic!("no counterexample for {weakening:?}"));
    println!("{weakening:?} violates \"{property}\": {:?}", path.into_actions());
}

#[test]
fn a_rollback_with_a_crash_or_power_loss_is_safe() {
    assert_safe(Bounds { max_restart_count: 1, ..ROLLBACK }, 1);
}

#[test]
fn a_rollback_is_safe_only_with_all_peers_and_both_floors() {
    let bounds = Bounds { max_log_length: 2, ..ROLLBACK };
    assert_safe(bounds, 1);
    for weakening in
        [Weakening::NoGate, Weakening::OnePeer, Weakening::NoTermFloor, Weakening::NoLogFloor]
    {
        assert_unsafe(bounds, weakening);
    }
}

#[test]
fn a_rollback_with_a_delayed_message_is_safe() {
    assert_safe(Bounds { max_delayed_count: 1, ..ROLLBACK }, 1);
}

#[test]
fn a_report_from_before_the_restart_is_safe_only_with_the_nonce() {
    let disk_faults = &[DiskFault::Rollback { process: 0 }; 2];
    let bounds = Bounds { max_term: 1, max_delayed_count: 1, disk_faults, ..ROLLBACK };
    assert_safe(bounds, 1);
    assert_unsafe(bounds, Weakening::NoNonce);
}

#[test]
fn a_replacement_is_safe_only_with_the_fence() {
    assert_safe(REPLACEMENT, 1);
    assert_unsafe(REPLACEMENT, Weakening::NoFence);
}

#[test]
fn a_move_onto_a_copy_is_safe_only_with_the_gate_and_the_fence() {
    assert_safe(MOVE, 1);
    assert_unsafe(MOVE, Weakening::NoGate);
    assert_unsafe(MOVE, Weakening::NoFence);
}

#[test]
fn a_replaced_replica_that_restarts_late_is_safe_only_with_the_fence() {
    let bounds = Bounds { max_term: 1, max_restart_count: 1, is_supervised: true, ..REPLACEMENT };
    assert_safe(bounds, 1);
    assert_unsafe(bounds, Weakening::NoFence);
}

#[test]
fn two_standbys_of_one_replica_are_safe_only_with_different_incarnations_or_credentials() {
    let bounds = Bounds { max_term: 1, ..TWO_STANDBYS };
    assert_safe(bounds, 1);
    let bounds = Bounds { reuses_incarnation: true, ..bounds };
    assert_safe(bounds, 1);
    assert_unsafe(bounds, Weakening::NoCredentials);
}

#[test]
fn a_reused_incarnation_is_safe_when_a_peer_forgets_its_credential() {
    const REPLACE: DiskFault = DiskFault::Replacement { index: 0 };
    let disk_faults = &[REPLACE, REPLACE, DiskFault::Rollback { process: 1 }];
    assert_safe(Bounds { max_term: 1, disk_faults, reuses_incarnation: true, ..ROLLBACK }, 1);
}

#[test]
fn rebuilds_of_two_replicas_are_safe_only_one_after_the_other() {
    let bounds = Bounds { max_term: 1, ..TWO_REBUILDS };
    assert_safe(bounds, 1);
    assert_unsafe(bounds, Weakening::ConcurrentRebuilds);
}

#[test]
fn a_forgotten_fence_is_safe_only_with_reported_incarnations() {
    assert_safe(REPLACEMENT_THEN_ROLLBACK, 1);
    assert_unsafe(REPLACEMENT_THEN_ROLLBACK, Weakening::NoReportedIncarnations);
}

/// See `journal/replication/reboot-beside-a-dead-host.md`.
#[test]
fn asking_only_the_voters_is_safe_until_one_is_replaced() {
    let bounds = Bounds { weakening: Some(Weakening::Demotion), ..ROLLBACK };
    assert_safe(bounds, 1);
    assert_safe(Bounds { max_term: 1, max_restart_count: 1, ..bounds }, 1);
    assert_unsafe(Bounds { max_term: 1, ..REPLACEMENT_THEN_ROLLBACK }, Weakening::Demotion);
}

/// This rule is safe, but a voter that dies during a demotion then costs its group a recovery.
#[test]
fn asking_only_the_voters_is_safe_if_neither_can_be_replaced() {
    let weakening = Some(Weakening::DemotionWithFixedVoters);
    assert_safe(Bounds { max_term: 1, weakening, ..REPLACEMENT_THEN_ROLLBACK }, 1);
}

#[test]
fn skipping_the_gate_is_safe_only_with_the_term_and_log_recorded_before_each_reply() {
    let bounds = Bounds { max_log_length: 2, is_supervised: true, ..ROLLBACK };
    assert_safe(bounds, 1);
    for weakening in
        [Weakening::NoWatermarkTerm, Weakening::NoWatermarkLog, Weakening::WatermarkAfterReply]
    {
        assert_unsafe(bounds, weakening);
    }
}

#[test]
fn skipping_the_gate_is_safe_only_with_the_fences_recorded() {
    let bounds = Bounds { is_supervised: true, ..REPLACEMENT_THEN_ROLLBACK };
    assert_safe(bounds, 1);
    assert_unsafe(bounds, Weakening::NoWatermarkIncarnations);
}

#[test]
fn skipping_the_gate_is_safe_only_after_catching_up_and_with_commits_recorded() {
    let bounds = Bounds { max_restart_count: 1, is_supervised: true, ..ROLLBACK };
    assert_safe(bounds, 1);
    assert_unsafe(bounds, Weakening::WatermarkBeforeCatchUp);
    assert_unsafe(bounds, Weakening::NoWatermarkCommit);
}

#[test]
fn a_disk_that_is_put_back_is_safe_only_if_the_gate_erased_the_watermark() {
    let disk_faults = &[DiskFault::Rollback { process: 0 }; 2];
    let bounds = Bounds { max_log_length: 2, disk_faults, is_supervised: true, ..ROLLBACK };
    assert_safe(bounds, 1);
    assert_unsafe(bounds, Weakening::WatermarkKeptBehindGate);
}

#[test]
#[ignore = "needs about 10 minutes on 6 cores, and gigabytes of memory"]
fn larger_bounds_are_safe() {
    for bounds in [
        Bounds { max_log_length: 2, max_restart_count: 1, ..ROLLBACK },
        Bounds { max_term: 1, max_delayed_count: 2, max_restart_count: 1, ..ROLLBACK },
        Bounds { max_term: 1, max_log_length: 2, max_delayed_count: 2, ..ROLLBACK },
        Bounds { max_term: 1, max_restart_count: 2, ..ROLLBACK },
        Bounds { max_term: 1, max_restart_count: 1, ..REPLACEMENT },
        Bounds { max_term: 4, ..ROLLBACK },
        Bounds { max_term: 3, max_log_length: 2, ..ROLLBACK },
        Bounds { max_log_length: 2, max_delayed_count: 1, ..ROLLBACK },
        Bounds { max_log_length: 2, ..TWO_ROLLBACKS },
        Bounds { max_delayed_count: 1, ..REPLACEMENT },
        Bounds { max_log_length: 2, ..REPLACEMENT_THEN_ROLLBACK },
    ] {
        assert_safe(bounds, 6);
    }
}

#[test]
#[ignore = "needs about a minute of CPU time"]
fn larger_bounds_of_placement_are_safe() {
    for bounds in [Bounds { max_log_length: 2, ..MOVE }, TWO_STANDBYS, TWO_REBUILDS] {
        assert_safe(bounds, 4);
    }
}

#[test]
#[ignore = "needs minutes on 4 cores"]
fn larger_supervised_bounds_are_safe() {
    for bounds in [
        Bounds { max_delayed_count: 1, ..ROLLBACK },
        Bounds { max_log_length: 2, ..TWO_ROLLBACKS },
        Bounds { max_term: 3, max_log_length: 2, ..ROLLBACK },
        Bounds { max_term: 1, max_restart_count: 2, ..ROLLBACK },
        Bounds { max_term: 1, max_restart_count: 1, ..REPLACEMENT },
        Bounds { max_restart_count: 1, ..REPLACEMENT },
        Bounds { max_restart_count: 2, ..ROLLBACK },
        Bounds { max_log_length: 2, max_restart_count: 1, ..ROLLBACK },
    ] {
        assert_safe(Bounds { is_supervised: true, ..bounds }, 4);
    }
}
