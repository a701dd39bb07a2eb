//! Leadership follows the speed of the hosts. All times are simulated.

use std::time::Duration;

use buttonwood_replication::ReplicationSettings;
use buttonwood_runtime::HostLoad;
use buttonwood_runtime::simulation::Failure;

use crate::cluster::Cluster;

fn start_cluster(seed: u64) -> Cluster {
    let settings = ReplicationSettings { preferred_leader: Some(0), ..Default::default() };
    let mut cluster = Cluster::start_initialized(seed, settings);
    cluster.commit_commands(0, 3);
    cluster
}

fn report_delay(cluster: &mut Cluster, index: usize, delay_ms: u64) {
    let (cpu_delay, spare_cores) = (Duration::from_millis(delay_ms), 4.0 / (1 + delay_ms) as f32);
    let load = HostLoad { cpu_delay, cores: 8.0, spare_cores, ..HostLoad::default() };
    cluster.simulation.set_host_load(cluster.machines[index], load);
}

/// Delays the replica, and makes its host measure that.
fn set_delay(cluster: &mut Cluster, index: usize, delay_ms: u64) {
    report_delay(cluster, index, delay_ms);
    cluster.simulation.set_cpu_delay(cluster.machines[index], Duration::from_millis(delay_ms));
}

/// Proposes ten commands a second, and returns the second of each change of leader with the new leader.
fn run_busy(cluster: &mut Cluster, second_count: u64) -> Vec<(u64, usize)> {
    let (mut leader, mut changes) = (cluster.wait_for_leader(&[0, 1, 2]), Vec::new());
    for step in 0..10 * second_count {
        drop(cluster.spawn_proposal(leader, 100));
        cluster.run_for_ms(100);
        if let Some(next) = (0..3).find(|index| *index != leader && cluster.is_leader(*index)) {
            leader = next;
            changes.push((step / 10, leader));
        }
    }
    changes
}

#[test]
fn leader_leaves_a_slow_host_for_the_fast_follower_and_returns_once_it_is_fast() {
    for (seed, slow_follower) in [(1, 1), (2, 2)] {
        let mut cluster = start_cluster(seed);
        [0, slow_follower].into_iter().for_each(|index| set_delay(&mut cluster, index, 10));
        let changes = run_busy(&mut cluster, 100);
        assert!(
            matches!(changes[..], [(..6, leader)] if leader == 3 - slow_follower),
            "{changes:?}"
        );
        set_delay(&mut cluster, 0, 0);
        let changes = run_busy(&mut cluster, 30);
        assert!(matches!(changes[..], [(_, 0)]), "{changes:?}");
        cluster.assert_converged(&[0, 1, 2]);
    }
}

#[test]
fn leader_leaves_a_slow_disk_that_never_stalls() {
    let mut cluster = start_cluster(1);
    cluster.simulation.set_sync_ms(cluster.machines[0], 40..=80);
    let changes = run_busy(&mut cluster, 100);
    assert!(matches!(changes[..], [(..8, 1 | 2)]), "{changes:?}");
}

#[test]
fn equally_overloaded_hosts_keep_their_leader_and_term() {
    for (seed, delay_ms) in [(1, 5), (2, 30), (3, 150)] {
        let mut cluster = start_cluster(seed);
        let term = cluster.get_status(0).term;
        (0..3).for_each(|index| set_delay(&mut cluster, index, delay_ms + index as u64));
        assert_eq!(run_busy(&mut cluster, 90), []);
        assert_eq!(cluster.get_status(0).term, term, "delay_ms={delay_ms}");
    }
}

#[test]
fn pauses_of_a_leader_whose_host_reports_a_delay_start_no_election() {
    let mut cluster = start_cluster(1);
    let (machine, term) = (cluster.machines[0], cluster.get_status(0).term);
    let load = HostLoad { stolen_fraction: 0.4, ..HostLoad::default() };
    cluster.simulation.set_host_load(machine, load);
    for _ in 0..10 {
        run_busy(&mut cluster, 25);
        cluster.simulation.set_paused(machine, true);
        cluster.run_for_ms(800);
        cluster.simulation.set_paused(machine, false);
    }
    assert_eq!(cluster.get_status(0).term, term);
}

#[test]
fn alternating_speeds_and_false_reports_move_the_leader_at_most_once_a_minute() {
    for (is_true, period_s) in [(true, 7), (true, 20), (false, 5)] {
        let mut cluster = start_cluster(period_s);
        let mut times = Vec::new();
        for start_s in (0..300).step_by(period_s as usize) {
            let leader = cluster.wait_for_leader(&[0, 1, 2]);
            let slow_index = if is_true { (start_s / period_s % 3) as usize } else { leader };
            for index in 0..3 {
                let apply = if is_true { set_delay } else { report_delay };
                apply(&mut cluster, index, if index == slow_index { 10 } else { 0 });
            }
            times.extend(run_busy(&mut cluster, period_s).iter().map(|change| start_s + change.0));
        }
        assert!(times.len() > 1 && times.windows(2).all(|it| it[1] >= it[0] + 59), "{times:?}");
        cluster.assert_converged(&[0, 1, 2]);
    }
}

#[test]
fn election_ends_on_the_fast_follower() {
    for seed in 0..8 {
        let (mut cluster, slow_follower) = (start_cluster(seed), 1 + seed as usize % 2);
        set_delay(&mut cluster, slow_follower, 10);
        run_busy(&mut cluster, 4);
        // Both followers then have the whole log.
        cluster.run_for_ms(seed / 4 * 1_000);
        let failure = [Failure::ProcessCrash, Failure::PowerLoss][seed as usize / 2 % 2];
        cluster.simulation.fail_machine(cluster.machines[0], failure);
        assert_eq!(cluster.wait_for_leader(&[1, 2]), 3 - slow_follower, "seed {seed}");
    }
}

#[test]
fn first_candidate_wins_although_its_voter_notices_the_crash_late() {
    for seed in 0..8 {
        let mut cluster = start_cluster(seed);
        // Both followers then have the whole log.
        cluster.run_for_ms(1_000);
        cluster.simulation.set_paused(cluster.machines[2], true);
        cluster.simulation.fail_machine(cluster.machines[0], Failure::ProcessCrash);
        cluster.run_for_ms(60);
        cluster.simulation.set_paused(cluster.machines[2], false);
        assert_eq!(cluster.wait_for_leader(&[1, 2]), 1, "seed {seed}");
    }
}

#[test]
fn slow_follower_that_wins_with_the_longer_log_hands_over_within_3_s() {
    for seed in 0..4 {
        let mut cluster = start_cluster(seed);
        let machines = cluster.machines.clone();
        set_delay(&mut cluster, 1, 10);
        run_busy(&mut cluster, 4);
        cluster.simulation.block_links(&machines[..1], &machines[2..]);
        cluster.commit_commands(0, 2);
        cluster.simulation.fail_machine(machines[0], Failure::PowerLoss);
        assert_eq!(cluster.wait_for_leader(&[1, 2]), 1);
        let changes = run_busy(&mut cluster, 10);
        assert!(matches!(changes[..], [(..3, 2)]), "seed {seed}: {changes:?}");
        cluster.assert_converged(&[1, 2]);
    }
}

#[test]
fn leader_whose_last_entry_reaches_no_follower_still_hands_over() {
    for seed in 0..4 {
        let mut cluster = start_cluster(seed);
        cluster.run_for_ms(1_000);
        cluster.simulation.drop_large_writes(cluster.machines[0], 4_000);
        drop(cluster.spawn_proposal(0, 20_000));
        cluster.run_for_ms(100);
        let task = cluster
            .spawn_on_replica(0, |replica| async move { replica.transfer_leadership().await });
        cluster.wait_for_task(task);
        cluster.run_for_ms(200);
        assert!(cluster.is_leader(1) || cluster.is_leader(2), "seed {seed}");
    }
}
