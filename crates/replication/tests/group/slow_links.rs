//! Transfers that take longer than their timeouts, but make progress.

use buttonwood_replication::ReplicationSettings;
use buttonwood_runtime::simulation::SimulatedDisk;

use crate::cluster::{Cluster, build_small_settings};

const COMMAND_BYTES: u64 = 1 << 20;

#[test]
fn an_append_over_slow_links_commits_and_is_sent_once() {
    let mut cluster = Cluster::start_initialized(1, ReplicationSettings::default());
    for index in [1, 2] {
        cluster.simulation.limit_receive_rate(cluster.machines[index], 30);
    }
    let task = cluster.spawn_proposal(0, COMMAND_BYTES as usize);
    cluster.wait_for_task(task).unwrap();
    cluster.assert_converged(&[0, 1, 2]);
    assert_eq!(cluster.simulation.count_limited_bytes() / COMMAND_BYTES, 2);
}

#[test]
fn a_snapshot_over_a_slow_link_is_installed_and_sent_once() {
    let mut cluster = Cluster::start_initialized(1, build_small_settings());
    let task = cluster.spawn_proposal(0, COMMAND_BYTES as usize);
    cluster.wait_for_task(task).unwrap();
    cluster.commit_commands(0, 30);
    cluster.wait_until(|cluster| cluster.get_status(0).purged_index > Some(10));
    let machine = cluster.machines[1];
    cluster.simulation.limit_receive_rate(machine, 10);
    cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
    cluster.simulation.restart_process(machine);
    cluster.run_for_ms(120_000);
    cluster.assert_converged(&[0, 1, 2]);
    assert_eq!(cluster.simulation.count_limited_bytes() / COMMAND_BYTES, 1);
}
