//! Damaged and full disks, and crashes while a snapshot is installed.

use std::path::Path;

use buttonwood_replication::ReplicationSettings;
use buttonwood_runtime::simulation::{Failure, ProcessStatus};

use crate::cluster::{Cluster, build_small_settings};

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
