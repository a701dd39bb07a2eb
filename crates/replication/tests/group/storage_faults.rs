//! Damaged and full disks, and crashes while a snapshot is installed.

use std::path::Path;

use buttonwood_replication::{Replica, ReplicationSettings, StoragePart};
use buttonwood_runtime::FileSystem;
use buttonwood_runtime::simulation::{Failure, ProcessStatus, SimulatedDisk};

use crate::cluster::{Cluster, build_small_settings};
use crate::history::{History, try_read_ids};

#[test]
fn a_leader_with_a_corrupt_record_restarts_and_catches_up() {
    for settings in [ReplicationSettings::default(), build_small_settings()] {
        let mut cluster = Cluster::start_initialized(1, settings);
        cluster.commit_commands(0, 40);
        let machine = cluster.machines[0];
        cluster.simulation.fail_machine(machine, Failure::ProcessCrash);
        let disk = cluster.simulation.get_disk(machine);
        let (first_segment, _) = disk.list_files(Path::new("data/log")).unwrap().remove(0);
        disk.corrupt_byte(&first_segment, 10_000).unwrap();
        cluster.simulation.restart_process(machine);
        cluster.assert_converged(&[0, 1, 2]);
    }
}

#[test]
fn a_full_disk_stops_the_process_and_loses_nothing() {
    let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
    let machine = cluster.machines[0];
    cluster.simulation.allow_panics(machine, Some("no storage space"));
    cluster.simulation.get_disk(machine).set_full(true);
    cluster.commit_commands(0, 3);
    cluster.spawn_proposal(0, 1 << 20);
    cluster.wait_until(|cluster| cluster.simulation.get_status(machine) == ProcessStatus::Panicked);
    cluster.simulation.get_disk(machine).set_full(false);
    cluster.simulation.restart_process(machine);
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn a_crash_at_any_step_of_a_snapshot_over_a_conflicting_tail_recovers() {
    for operation_count in 0.. {
        let mut cluster = Cluster::start_initialized(operation_count, build_small_settings());
        cluster.commit_commands(0, 3);
        let machine = cluster.machines[0];
        cluster.simulation.partition_machines(&[machine]);
        (0..100).for_each(|_| drop(cluster.spawn_proposal(0, 8)));
        let leader = cluster.wait_for_leader(&[1, 2]);
        cluster.commit_commands(leader, 50);
        cluster.wait_until(|cluster| cluster.get_status(leader).purged_index > Some(10));

        cluster.simulation.schedule_failure(machine, Failure::PowerLoss, operation_count);
        cluster.simulation.reset_connections(machine);
        cluster.simulation.heal_network();
        cluster.run_for_ms(5000);
        let has_crashed = cluster.get_role(0).is_none();
        cluster.simulation.restart_process(machine);
        cluster.assert_converged(&[0, 1, 2]);
        if !has_crashed {
            assert!(operation_count > 5, "the snapshot took only {operation_count} operations");
            break;
        }
    }
}

/// Returns a group in which replica 0 leads, and has purged the start of its log.
pub fn start_purged_cluster() -> Cluster {
    let mut cluster = Cluster::start_initialized(1, build_small_settings());
    cluster.commit_commands(0, 60);
    cluster.run_for_ms(1000);
    assert!(cluster.get_status(0).purged_index > Some(20));
    cluster
}

pub fn corrupt_archive(cluster: &Cluster, machine: usize, offsets: &[u64]) {
    let disk = cluster.simulation.get_disk(cluster.machines[machine]);
    let path = Path::new("data/state/generation-0/archive-00000000");
    offsets.iter().for_each(|offset| disk.corrupt_byte(path, *offset).unwrap());
}

#[test]
fn a_leader_with_a_corrupt_archive_repairs_it_and_completes_its_snapshot() {
    let mut cluster = start_purged_cluster();
    let role = cluster.get_role(0);
    corrupt_archive(&cluster, 0, &[1500, 9000]);
    cluster.simulation.replace_disk(cluster.machines[1], &SimulatedDisk::default());
    cluster.simulation.restart_process(cluster.machines[1]);
    cluster.wait_until(|cluster| cluster.read_history(1).len() == 60);
    assert_eq!(cluster.get_role(0), role);
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn each_replica_repairs_the_corrupt_archive_blocks_that_a_read_meets() {
    let mut cluster = start_purged_cluster();
    // A block has 1,008 bytes. Replicas 0 and 1 both lack the block at offset 2,016.
    for (index, offsets) in [[1500, 2500], [2500, 3500], [5500, 6048]].iter().enumerate() {
        corrupt_archive(&cluster, index, offsets);
    }
    for index in 0..3 {
        let read = async |replica: Replica<History>| try_read_ids(&*replica.lock_state().await);
        let task = cluster.spawn_on_replica(index, read);
        assert!(cluster.wait_for_task(task).is_err());
        cluster.run_for_ms(500);
        let status = cluster.get_status(index);
        assert_eq!((status.repair_counts[&StoragePart::Archive], status.scanned_bytes), (2, 0));
    }
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn a_leader_keeps_a_bounded_log_after_the_snapshot_that_it_is_sending() {
    let mut cluster = start_purged_cluster();
    cluster.simulation.fail_machine(cluster.machines[1], Failure::ProcessCrash);
    cluster.commit_commands(0, 60);
    cluster.run_for_ms(1000);
    let snapshot_index = cluster.get_status(0).flushed_index;
    // The transfer waits for the follower's state.
    cluster.simulation.restart_process(cluster.machines[1]);
    cluster.wait_until(|cluster| cluster.get_role(1).is_some());
    let lock = cluster.spawn_on_replica(1, async |replica| replica.lock_state().await);
    let state = cluster.wait_for_task(lock);
    cluster.run_for_ms(2000);

    cluster.commit_commands(0, 45);
    assert!(cluster.get_status(0).purged_index <= snapshot_index);
    cluster.commit_commands(0, 100);
    assert!(cluster.get_status(0).purged_index > snapshot_index);
    drop(state);
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn a_leader_that_cannot_send_a_snapshot_continues_when_a_followers_disk_is_put_back() {
    let mut cluster = start_purged_cluster();
    let machines = cluster.machines.clone();
    cluster.simulation.fail_machine(machines[2], Failure::ProcessCrash);
    cluster.commit_commands(0, 200);
    cluster.run_for_ms(30_000);
    let original = cluster.simulation.get_disk(machines[1]).copy();
    let tables = Path::new("data/state/generation-0/tables");
    cluster.simulation.get_disk(machines[0]).open(tables).unwrap().set_length(30).unwrap();
    // Replica 2 lacks these blocks, and they are too many for the parity.
    let archive = original.read_file(Path::new("data/state/generation-0/archive-00000000"));
    let length = archive.unwrap().unwrap().len() as u64;
    corrupt_archive(&cluster, 0, &Vec::from_iter((length / 2..length * 3 / 4).step_by(1000)));
    cluster.simulation.replace_disk(machines[1], &SimulatedDisk::default());
    cluster.simulation.restart_process(machines[1]);
    cluster.simulation.restart_process(machines[2]);
    cluster.run_for_ms(60_000);
    let statuses = [0, 1, 2].map(|index| cluster.get_status(index));
    let end_index = statuses[1].last_log_index.max(statuses[2].last_log_index);
    assert!(end_index < statuses[0].purged_index, "{statuses:?}");

    cluster.simulation.replace_disk(machines[1], &original);
    cluster.simulation.restart_process(machines[1]);
    cluster.wait_until(|cluster| cluster.read_history(2).len() == 260);
    cluster.assert_converged(&[0, 1, 2]);
}
