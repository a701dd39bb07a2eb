//! Leadership in a group whose syncs take longer than the election timeout. All times are simulated.

use buttonwood_replication::ReplicationSettings;
use buttonwood_runtime::simulation::Failure;

use crate::cluster::{Cluster, build_small_settings};

const SYNC_MS: u64 = 3_000;
/// The longest time until a follower of a silent leader campaigns, with some network delay.
const DETECTION_MS: u64 = 2_000;

fn start_cluster(seed: u64, slow_replicas: &[usize]) -> Cluster {
    let mut cluster = Cluster::start_initialized(seed, ReplicationSettings::default());
    cluster.commit_commands(0, 3);
    cluster.run_for_ms(100);
    for index in slow_replicas {
        cluster.simulation.set_sync_ms(cluster.machines[*index], SYNC_MS..=SYNC_MS);
    }
    cluster
}

#[test]
fn a_leader_keeps_its_term_while_every_sync_is_slow() {
    let mut cluster = start_cluster(1, &[0, 1, 2]);
    let role = cluster.get_role(0);
    cluster.commit_commands(0, 5);
    assert_eq!(cluster.get_role(0), role);
}

#[test]
fn an_election_takes_three_slow_syncs() {
    for slow_replicas in [&[1][..], &[1, 2]] {
        for seed in 0..5 {
            let mut cluster = start_cluster(seed, slow_replicas);
            let started_at = cluster.simulation.get_elapsed();
            cluster.simulation.fail_machine(cluster.machines[0], Failure::PowerLoss);
            let leader = cluster.wait_for_leader(&[1, 2]);
            // The candidate's vote, the voter's, and the leader's first entry.
            let duration_ms = (cluster.simulation.get_elapsed() - started_at).as_millis() as u64;
            assert!(
                duration_ms < DETECTION_MS + 3 * SYNC_MS,
                "{duration_ms} ms with slow replicas {slow_replicas:?}, seed {seed}"
            );
            // The first proposal makes a slow winner hand over to a fast follower.
            let proposal = cluster.spawn_proposal(leader, 100);
            assert!(cluster.wait_for_task(proposal).is_ok() || slow_replicas == [leader]);
            let leader = cluster.wait_for_leader(&[1, 2]);
            cluster.commit_commands(leader, 2);
            cluster.assert_converged(&[1, 2]);
        }
    }
}

#[test]
fn a_replica_whose_vote_never_syncs_does_not_block_the_other_two() {
    for seed in 0..5 {
        let mut cluster = start_cluster(seed, &[]);
        cluster.simulation.set_sync_ms(cluster.machines[1], 600_000..=600_000);
        cluster.simulation.set_paused(cluster.machines[0], true);
        cluster.run_for_ms(DETECTION_MS);
        cluster.simulation.set_paused(cluster.machines[0], false);
        cluster.run_for_ms(2 * DETECTION_MS);
        assert!(cluster.is_leader(0) || cluster.is_leader(2), "seed {seed}");
        cluster.assert_converged(&[0, 2]);
    }
}

/// After its sync, the voter's election timer has expired, and the third replica would grant its
/// pre-vote before the winner's first heartbeat arrives.
#[test]
fn a_slow_voter_does_not_depose_the_leader_that_it_has_just_elected() {
    for seed in 0..10 {
        let mut cluster = start_cluster(seed, &[0, 1, 2]);
        let term = cluster.get_status(0).term;
        cluster.simulation.set_paused(cluster.machines[0], true);
        cluster.run_for_ms(DETECTION_MS);
        cluster.simulation.set_paused(cluster.machines[0], false);
        cluster.run_for_ms(100);
        let leader = cluster.wait_for_leader(&[0, 1, 2]);
        cluster.commit_commands(leader, 1);
        // One more term follows if both followers campaigned at once.
        let election_count = cluster.get_status(leader).term - term;
        assert!(election_count <= 2, "{election_count} elections, seed {seed}");
    }
}

#[test]
fn a_slow_follower_does_not_keep_the_leader_from_purging_its_log() {
    const COMMAND_BYTES: u64 = 500_000;
    let settings =
        ReplicationSettings { retained_log_bytes: COMMAND_BYTES, ..build_small_settings() };
    let mut cluster = Cluster::start_initialized(1, settings);
    // It answers within the timeout, but accepts fewer than 10 commands a second.
    cluster.simulation.set_sync_ms(cluster.machines[2], 2_000..=2_000);
    for _ in 0..100 {
        let task = cluster.spawn_proposal(0, COMMAND_BYTES as usize);
        cluster.wait_for_task(task).unwrap();
        cluster.run_for_ms(80);
    }
    let status = cluster.get_status(0);
    assert!(status.purged_index > Some(50), "{status:?}");
    cluster.simulation.set_sync_ms(cluster.machines[2], 0..=1);
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn a_leader_whose_sync_stalls_hands_over_and_is_not_ready() {
    let mut cluster = start_cluster(1, &[0]);
    cluster.commit_commands(0, 1);
    cluster.run_for_ms(500);
    assert!(cluster.is_leader(1) || cluster.is_leader(2));
    cluster.run_for_ms(2000);
    assert!(cluster.get_status(0).check_readiness().unwrap_err().contains("waiting for its disk"));
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn a_leader_that_cannot_apply_hands_over() {
    let mut cluster = start_cluster(1, &[]);
    // A read that waits for the disk holds the lock in the same way.
    let lock = cluster.spawn_on_replica(0, async |replica| replica.lock_state().await);
    let state = cluster.wait_for_task(lock);
    cluster.spawn_proposal(0, 100);
    cluster.run_for_ms(4000);
    assert!(cluster.is_leader(1) || cluster.is_leader(2));
    drop(state);
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn a_supervised_follower_that_applied_unsynced_entries_rejoins_beside_a_dead_leader() {
    let mut cluster = Cluster::start_with_supervision(1, ReplicationSettings::default(), true);
    cluster.assert_converged(&[0, 1, 2]);
    let synced_history = cluster.read_history(1);
    cluster.simulation.set_sync_ms(cluster.machines[1], 600_000..=600_000);
    cluster.wait_until(|cluster| {
        let proposal = cluster.spawn_proposal(0, 1 << 20);
        cluster.wait_for_task(proposal).unwrap();
        cluster.run_for_ms(500);
        cluster.read_history(1) != synced_history
    });
    cluster.simulation.fail_machine(cluster.machines[0], Failure::PowerLoss);
    cluster.simulation.set_sync_ms(cluster.machines[1], 1..=1);
    cluster.simulation.restart_process(cluster.machines[1]);
    cluster.assert_converged(&[1, 2]);
}

#[test]
fn a_leader_whose_disk_stalls_hands_over_although_it_proposes_nothing() {
    let mut cluster = start_cluster(1, &[0]);
    cluster.run_for_ms(8_000);
    assert!(cluster.is_leader(1) || cluster.is_leader(2));
}

#[test]
fn an_idle_leader_keeps_its_term_while_every_disk_stalls() {
    let mut cluster = start_cluster(1, &[0, 1, 2]);
    let role = cluster.get_role(0);
    cluster.run_for_ms(30_000);
    assert_eq!(cluster.get_role(0), role);
}
