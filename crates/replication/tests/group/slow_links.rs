//! Links with little bandwidth or a long delay, and links that lose large packets.

use buttonwood_replication::ReplicationSettings;
use buttonwood_runtime::simulation::{SimulatedDisk, SimulationSettings};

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

#[test]
fn a_distant_leader_keeps_its_role_during_reads_and_proposals() {
    let timing = SimulationSettings { network_delay_ms: 300..=300, ..Default::default() };
    let mut cluster = Cluster::start(1, timing, ReplicationSettings::default());
    cluster.run_for_ms(10_000);
    cluster.initialize_group(0).unwrap();
    cluster.run_for_ms(20_000);
    let leader = cluster.wait_for_leader(&[0, 1, 2]);
    let role_change = cluster.spawn_on_replica(leader, async |it| it.watch_role().changed().await);
    for round in 0..200 {
        cluster.spawn_on_replica(leader, async |replica| replica.confirm_leadership().await);
        if round % 5 == 0 {
            cluster.spawn_proposal(leader, 100);
        }
        let pause_ms = cluster.simulation.draw_random(0..=1000);
        cluster.run_for_ms(pause_ms);
        assert!(!role_change.is_finished(), "round {round}");
    }
}

#[test]
fn a_leader_whose_appends_are_lost_hands_over_unless_those_of_its_peers_would_be_too() {
    for (seed, faulty_count) in [(1, 1), (2, 1), (3, 1), (4, 3)] {
        let mut cluster = Cluster::start_initialized(seed, ReplicationSettings::default());
        cluster.commit_commands(0, 3);
        for index in 0..faulty_count {
            cluster.simulation.drop_large_writes(cluster.machines[index], 4000);
        }
        let role = cluster.get_role(0);
        cluster.spawn_proposal(0, 20_000);
        cluster.run_for_ms(7_000);
        if faulty_count == 1 {
            let leader = (1..3).find(|index| cluster.is_leader(*index)).expect("a peer leads");
            let task = cluster.spawn_proposal(leader, 20_000);
            cluster.wait_for_task(task).unwrap();
            cluster.assert_converged(&[0, 1, 2]);
        } else {
            cluster.run_for_ms(20_000);
            assert_eq!(cluster.get_role(0), role);
        }
    }
}
