//! The return of leadership to a preferred replica. All times are simulated.

use std::time::Duration;

use buttonwood_replication::{ReplicationSettings, Role};
use buttonwood_runtime::simulation::{Failure, SimulatedDisk};

use crate::cluster::{Cluster, build_small_settings};

/// Replica 0 leads, and is the preferred leader.
fn start_cluster(seed: u64) -> Cluster {
    let settings = ReplicationSettings { preferred_leader: Some(0), ..build_small_settings() };
    let mut cluster = Cluster::start_initialized(seed, settings);
    cluster.commit_commands(0, 3);
    cluster
}

/// Restarts replica 0, and returns the time until it leads.
fn measure_return(cluster: &mut Cluster) -> Duration {
    cluster.simulation.restart_process(cluster.machines[0]);
    let restarted_at = cluster.simulation.get_elapsed();
    cluster.run_for_ms(1000);
    for _ in 0..600 {
        if cluster.is_leader(0) {
            return cluster.simulation.get_elapsed() - restarted_at;
        }
        cluster.run_for_ms(250);
    }
    panic!("replica 0 does not lead again");
}

#[test]
fn leadership_goes_to_the_next_replica_and_returns_after_a_staggered_delay() {
    let delays = [1, 2, 3, 4].map(|seed| {
        let mut cluster = start_cluster(seed);
        cluster.simulation.fail_machine(cluster.machines[0], Failure::PowerLoss);
        cluster.simulation.replace_disk(cluster.machines[0], &SimulatedDisk::default());
        cluster.run_for_ms(60_000);
        cluster.commit_commands(1, 30);
        let delay = measure_return(&mut cluster);
        assert!((10..23).contains(&delay.as_secs()), "seed {seed}: {delay:?}");
        let role = cluster.get_role(0);
        cluster.assert_converged(&[0, 1, 2]);
        cluster.run_for_ms(30_000);
        assert_eq!(cluster.get_role(0), role);
        delay.as_secs()
    });
    assert!(delays.iter().any(|delay| *delay != delays[0]), "{delays:?}");
}

#[test]
fn a_replica_that_keeps_failing_gets_no_leadership() {
    let mut cluster = start_cluster(1);
    cluster.simulation.fail_machine(cluster.machines[0], Failure::ProcessCrash);
    let leader = cluster.wait_for_leader(&[1, 2]);
    let role = cluster.get_role(leader);
    for _ in 0..8 {
        cluster.simulation.restart_process(cluster.machines[0]);
        cluster.run_for_ms(8_000);
        cluster.simulation.fail_machine(cluster.machines[0], Failure::ProcessCrash);
        cluster.run_for_ms(1_000);
    }
    assert_eq!((leader, cluster.get_role(leader)), (1, role));
}

#[test]
fn each_handover_that_does_not_last_delays_the_next() {
    let mut cluster = start_cluster(1);
    for min_delay_seconds in [10, 20, 40, 80] {
        cluster.simulation.fail_machine(cluster.machines[0], Failure::ProcessCrash);
        assert_eq!(cluster.wait_for_leader(&[1, 2]), 1);
        let delay = measure_return(&mut cluster);
        assert!(delay.as_secs() >= min_delay_seconds, "{delay:?}");
    }
    cluster.run_for_ms(61_000);
    cluster.simulation.fail_machine(cluster.machines[0], Failure::ProcessCrash);
    cluster.wait_for_leader(&[1, 2]);
    assert!(measure_return(&mut cluster).as_secs() < 23);
}

#[test]
fn a_planned_stop_chooses_the_next_preferred_replica_that_is_alive() {
    for (dead, successor) in [(None, 1), (Some(1), 2)] {
        let mut cluster = start_cluster(1);
        if let Some(dead) = dead {
            cluster.simulation.fail_machine(cluster.machines[dead], Failure::PowerLoss);
        }
        cluster.run_for_ms(1000);
        let task = cluster
            .spawn_on_replica(0, |replica| async move { replica.transfer_leadership().await });
        cluster.wait_for_task(task);
        assert_eq!(cluster.get_role(0), Some(Role::Follower { leader: Some(successor) }));
    }
}
