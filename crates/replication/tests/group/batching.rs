//! The lazy follower: what it saves, and what it costs when the eager one or the leader fails.

use buttonwood_replication::ReplicationSettings;
use buttonwood_runtime::simulation::Failure;

use crate::cluster::Cluster;

/// Commits a command every 30 ms or so, and returns each follower's number of syncs.
fn count_syncs(cluster: &mut Cluster, command_count: u64) -> [u64; 2] {
    let read_counts = |cluster: &Cluster| {
        [1, 2].map(|index| cluster.simulation.get_disk(cluster.machines[index]).get_sync_count())
    };
    let before = read_counts(cluster);
    for _ in 0..command_count {
        cluster.run_for_ms(20);
        cluster.commit_commands(0, 1);
    }
    let after = read_counts(cluster);
    [after[0] - before[0], after[1] - before[1]]
}

#[test]
fn a_lazy_follower_syncs_several_entries_at_once() {
    for (lazy_follower_interval_ms, expected_counts) in [(0, 195..=205), (150, 100..=150)] {
        let settings = ReplicationSettings { lazy_follower_interval_ms, ..Default::default() };
        let mut cluster = Cluster::start_initialized(1, settings);
        let sync_count: u64 = count_syncs(&mut cluster, 100).iter().sum();
        assert!(expected_counts.contains(&sync_count), "{sync_count} syncs");
        cluster.assert_converged(&[0, 1, 2]);
    }
}

#[test]
fn a_stalled_disk_of_any_replica_delays_a_commit_by_less_than_the_lazy_interval() {
    for seed in 0..12 {
        let mut cluster = Cluster::start_initialized(seed, ReplicationSettings::default());
        count_syncs(&mut cluster, 20);
        cluster.simulation.set_sync_ms(cluster.machines[seed as usize % 3], 60_000..=60_000);
        for _ in 0..5 {
            let started_at = cluster.simulation.get_elapsed();
            cluster.commit_commands(0, 1);
            let duration = cluster.simulation.get_elapsed() - started_at;
            assert!(duration.as_millis() < 50, "{duration:?} with seed {seed}");
        }
    }
}

#[test]
fn a_lazy_follower_does_not_delay_the_election_after_a_crash() {
    for seed in 0..12 {
        let mut cluster = Cluster::start_initialized(seed, ReplicationSettings::default());
        count_syncs(&mut cluster, 20 + seed);
        cluster.simulation.fail_machine(cluster.machines[0], Failure::ProcessCrash);
        cluster.run_for_ms(150);
        assert!(cluster.is_leader(1) || cluster.is_leader(2), "seed {seed}");
        cluster.assert_converged(&[1, 2]);
    }
}

#[test]
fn entries_replace_heartbeats_and_an_idle_leader_still_sends_them() {
    let count_received_bytes = |gap_ms| {
        let settings = ReplicationSettings { lazy_follower_interval_ms: 0, ..Default::default() };
        let mut cluster = Cluster::start_initialized(1, settings);
        cluster.simulation.limit_receive_rate(cluster.machines[1], 1 << 20);
        cluster.commit_commands(0, 1);
        let earlier_bytes = cluster.simulation.count_limited_bytes();
        for _ in 0..20 {
            cluster.run_for_ms(gap_ms);
            assert!(cluster.is_leader(0), "after a gap of {gap_ms} ms");
            cluster.commit_commands(0, 1);
        }
        cluster.simulation.count_limited_bytes() - earlier_bytes
    };
    let [busy_bytes, quiet_bytes, idle_bytes] = [30, 600, 5_000].map(count_received_bytes);
    assert_eq!(quiet_bytes, busy_bytes);
    // Each gap has six heartbeats of over 100 bytes.
    assert!(idle_bytes > busy_bytes + 20 * 6 * 100, "{idle_bytes} against {busy_bytes} bytes");
}
