//! Starts on current, old and empty disks, and replacements.

use buttonwood_replication::{ReplicationSettings, Role};
use buttonwood_runtime::simulation::{Failure, SimulatedDisk};

use crate::cluster::{Cluster, build_small_settings};

#[test]
fn a_group_restarts_after_a_total_power_loss() {
    for seed in 0..5 {
        let mut cluster = Cluster::start_initialized(seed, build_small_settings());
        cluster.commit_commands(0, 30);
        cluster.spawn_proposal(0, 5000);
        cluster.run_for_ms(seed);
        for machine in cluster.machines.clone() {
            cluster.simulation.fail_machine(machine, Failure::PowerLoss);
            cluster.simulation.restart_process(machine);
        }
        cluster.assert_converged(&[0, 1, 2]);
    }
}

#[test]
fn a_restarted_replica_says_which_dead_peer_it_waits_for() {
    let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
    cluster.commit_commands(0, 3);
    cluster.simulation.fail_machine(cluster.machines[2], Failure::PowerLoss);
    cluster.simulation.restart_process(cluster.machines[1]);
    cluster.run_for_ms(5000);
    assert_eq!(
        cluster.get_status(1).role.to_string(),
        "behind the restart gate: waiting for replica 2, until that replica returns or the \
         operator starts its replacement on an empty disk"
    );
    assert!(!cluster.is_leader(0));
    let replacement = cluster.add_replacement(2);
    cluster.assert_converged(&[0, 1, replacement]);
}

#[test]
fn a_wiped_follower_catches_up_by_snapshot_with_its_archive() {
    let mut cluster = Cluster::start_initialized(1, build_small_settings());
    let task = cluster.spawn_proposal(0, 3 << 20);
    cluster.wait_for_task(task).unwrap();
    cluster.commit_commands(0, 60);
    assert!(cluster.get_status(0).purged_index.is_some());
    cluster.simulation.replace_disk(cluster.machines[2], &SimulatedDisk::default());
    cluster.simulation.restart_process(cluster.machines[2]);
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn a_wiped_follower_catches_up_with_an_idle_leader() {
    let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
    cluster.commit_commands(0, 3);
    cluster.run_for_ms(1000);
    cluster.simulation.replace_disk(cluster.machines[2], &SimulatedDisk::default());
    cluster.simulation.restart_process(cluster.machines[2]);
    cluster.wait_until(|cluster| cluster.read_history(2).len() == 3);
}

/// Returns a group in which only replicas 0 and 1 have the last commands, and an earlier copy of
/// replica 1's disk.
fn commit_without_replica_2() -> (Cluster, SimulatedDisk) {
    let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
    cluster.commit_commands(0, 3);
    let old_disk = cluster.simulation.get_disk(cluster.machines[1]).copy();
    cluster.simulation.block_links(&[cluster.machines[0]], &[cluster.machines[2]]);
    cluster.commit_commands(0, 3);
    (cluster, old_disk)
}

#[test]
fn an_old_disk_elects_nobody_while_the_leader_is_cut_off() {
    let (mut cluster, old_disk) = commit_without_replica_2();
    cluster.simulation.partition_machines(&[cluster.machines[0]]);
    cluster.simulation.replace_disk(cluster.machines[1], &old_disk);
    cluster.simulation.restart_process(cluster.machines[1]);
    cluster.run_for_ms(15_000);
    assert_eq!(cluster.get_role(1), Some(Role::Gated { waiting_for: vec![0] }));
    assert!(!cluster.is_leader(2));
    cluster.simulation.heal_network();
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn an_old_disk_that_passed_the_gate_does_not_vote_for_a_log_below_the_floor() {
    let (mut cluster, old_disk) = commit_without_replica_2();
    cluster.simulation.replace_disk(cluster.machines[1], &old_disk);
    cluster.simulation.restart_process(cluster.machines[1]);
    cluster.wait_until(|cluster| {
        matches!(cluster.get_role(1), Some(Role::CatchingUp | Role::Follower { .. }))
    });
    cluster.simulation.partition_machines(&[cluster.machines[0]]);
    cluster.run_for_ms(15_000);
    assert!(!cluster.is_leader(1) && !cluster.is_leader(2));
    cluster.simulation.heal_network();
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn a_replaced_leader_is_refused_even_after_its_peers_restart() {
    let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
    cluster.commit_commands(0, 3);
    cluster.simulation.partition_machines(&[cluster.machines[0]]);
    let replacement = cluster.add_replacement(0);
    cluster.assert_converged(&[replacement, 1, 2]);
    let old_history = cluster.read_history(0);

    for machine in [cluster.machines[1], cluster.machines[2]] {
        cluster.simulation.fail_machine(machine, Failure::PowerLoss);
        cluster.simulation.restart_process(machine);
    }
    cluster.simulation.heal_network();
    cluster.assert_converged(&[replacement, 1, 2]);
    cluster.run_for_ms(5000);
    assert!(!cluster.is_leader(0));
    assert_eq!(cluster.read_history(0), old_history);

    cluster.simulation.restart_process(cluster.machines[0]);
    cluster.run_for_ms(5000);
    assert_eq!(cluster.get_role(0), Some(Role::Gated { waiting_for: vec![1, 2] }));
}

#[test]
fn a_second_process_with_a_replacements_incarnation_is_in_no_quorum() {
    for is_disk_lost in [false, true] {
        let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
        cluster.simulation.fail_machine(cluster.machines[2], Failure::PowerLoss);
        let replacement = cluster.add_replacement(2);
        cluster.assert_converged(&[0, 1, replacement]);
        let conflicting = cluster.add_conflicting_replacement(2);
        let disk = match is_disk_lost {
            true => SimulatedDisk::default(),
            false => cluster.simulation.get_disk(cluster.machines[1]).copy(),
        };
        let restarted = cluster.restart_with_latest_records(1, &disk);
        cluster.run_for_ms(15_000);
        for machine in [conflicting, restarted] {
            let role = cluster.get_role(machine);
            assert!(matches!(role, Some(Role::Gated { .. })), "machine {machine}: {role:?}");
        }
        cluster.assert_converged(&[0, replacement]);
    }
}

/// Returns a supervised group whose replica 2 is dead, and an earlier copy of replica 1's disk.
fn start_supervised_without_replica_2() -> (Cluster, SimulatedDisk) {
    let mut cluster = Cluster::start_with_supervision(1, build_small_settings(), true);
    cluster.commit_commands(0, 20);
    cluster.simulation.fail_machine(cluster.machines[2], Failure::PowerLoss);
    let old_disk = cluster.simulation.get_disk(cluster.machines[1]).copy();
    cluster.commit_commands(0, 1);
    (cluster, old_disk)
}

#[test]
fn supervised_replicas_that_crash_need_no_dead_peer() {
    let (mut cluster, _) = start_supervised_without_replica_2();
    for crashed in [&[0][..], &[1], &[0, 1]] {
        crashed
            .iter()
            .for_each(|index| cluster.simulation.restart_process(cluster.machines[*index]));
        cluster.assert_converged(&[0, 1]);
    }
}

#[test]
fn a_supervised_replica_still_waits_after_a_rollback_or_a_reboot() {
    let faults: [fn(&mut Cluster, &SimulatedDisk); 3] = [
        |cluster, old_disk| cluster.simulation.replace_disk(cluster.machines[1], old_disk),
        |cluster, _| {
            cluster.simulation.replace_disk(cluster.machines[1], &SimulatedDisk::default())
        },
        |cluster, _| cluster.simulation.fail_machine(cluster.machines[1], Failure::PowerLoss),
    ];
    for inject_fault in faults {
        let (mut cluster, old_disk) = start_supervised_without_replica_2();
        inject_fault(&mut cluster, &old_disk);
        // A crash behind the gate does not open it either.
        for _ in 0..2 {
            cluster.simulation.restart_process(cluster.machines[1]);
            cluster.run_for_ms(5000);
            assert_eq!(cluster.get_role(1), Some(Role::Gated { waiting_for: vec![2] }));
        }
        cluster.simulation.restart_process(cluster.machines[2]);
        cluster.assert_converged(&[0, 1, 2]);
    }
}

/// Expected failure. A paused clone that has passed the gate stands for a snapshot with memory.
#[test]
#[should_panic(expected = "the new leader lacks acknowledged commands")]
fn known_issue_r22_a_memory_snapshot_elects_nobody_while_the_leader_is_cut_off() {
    let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
    cluster.commit_commands(0, 3);
    cluster.run_for_ms(1000);
    let disk = cluster.simulation.get_disk(cluster.machines[1]).copy();
    *cluster.has_clones.lock().unwrap() = true;
    let snapshot = cluster.restart_with_latest_records(1, &disk);
    cluster.simulation.restart_process(cluster.machines[1]);
    cluster.wait_until(|cluster| {
        let is_follower =
            |machine| matches!(cluster.get_role(machine), Some(Role::Follower { .. }));
        is_follower(1) && is_follower(snapshot)
    });
    cluster.simulation.set_paused(cluster.machines[snapshot], true);

    cluster.simulation.block_links(&[cluster.machines[0]], &[cluster.machines[2]]);
    cluster.commit_commands(0, 3);
    cluster.simulation.partition_machines(&[cluster.machines[0]]);
    cluster.simulation.fail_machine(cluster.machines[1], Failure::ProcessCrash);
    cluster.simulation.resume_from_suspension(cluster.machines[snapshot]);
    cluster.run_for_ms(15_000);
    for machine in [snapshot, 2] {
        if cluster.is_leader(machine) {
            let command_count = cluster.read_history(machine).len();
            assert_eq!(command_count, 6, "the new leader lacks acknowledged commands");
        }
    }
}
