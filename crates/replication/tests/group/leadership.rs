//! Initialization, elections and what a leader may answer. All times are simulated.

use std::time::Duration;

use buttonwood_replication::{AdminError, NotLeader, ReplicationSettings, Role};
use buttonwood_runtime::simulation::{Failure, SimulatedDisk, SimulationSettings};

use crate::cluster::Cluster;

fn start_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_initialized(seed, ReplicationSettings::default());
    cluster.commit_commands(0, 3);
    cluster
}

#[test]
fn a_group_starts_only_on_an_explicit_init_that_passes_its_check() {
    let mut cluster = Cluster::start(1, Default::default(), Default::default());
    *cluster.initialization_check.lock().unwrap() = Err("the aggregator has height 9".to_owned());
    assert!(cluster.initialize_group(1).unwrap_err().to_string().contains("height 9"));
    cluster.run_for_ms(10_000);
    (0..3).for_each(|index| assert_eq!(cluster.get_status(index).role, Role::Uninitialized));

    *cluster.initialization_check.lock().unwrap() = Ok(());
    cluster.initialize_group(1).unwrap();
    assert_eq!(cluster.wait_for_leader(&[0, 1, 2]), 1);
    assert!(matches!(cluster.initialize_group(1), Err(AdminError::AlreadyInitialized(_))));
}

#[test]
fn init_is_refused_when_a_peer_has_data() {
    let mut cluster = start_cluster(1);
    cluster.simulation.fail_machine(cluster.machines[1], Failure::PowerLoss);
    cluster.simulation.replace_disk(cluster.machines[2], &SimulatedDisk::default());
    cluster.simulation.restart_process(cluster.machines[2]);
    let error = cluster.initialize_group(2).unwrap_err();
    assert!(error.to_string().contains("aggregator-replica-0 has data"), "{error}");
}

#[test]
fn a_follower_redirects_to_the_leader() {
    let mut cluster = start_cluster(1);
    let task = cluster.spawn_proposal(1, 100);
    assert_eq!(cluster.wait_for_task(task), Err(NotLeader { leader: Some(0) }));
}

#[test]
fn a_failed_leader_is_replaced_without_losing_commands() {
    for (failure, limit_ms) in [(Failure::ProcessCrash, 500), (Failure::PowerLoss, 4000)] {
        for seed in 0..5 {
            let mut cluster = start_cluster(seed);
            cluster.simulation.fail_machine(cluster.machines[0], failure);
            let deadline = cluster.simulation.get_elapsed() + Duration::from_millis(limit_ms);
            cluster.wait_for_leader(&[1, 2]);
            assert!(cluster.simulation.get_elapsed() < deadline, "{failure:?}, seed {seed}");
            cluster.simulation.restart_process(cluster.machines[0]);
            cluster.assert_converged(&[0, 1, 2]);
        }
    }
}

#[test]
fn a_leader_that_is_cut_off_fails_its_pending_calls_and_leaves_its_role() {
    let mut cluster = start_cluster(1);
    cluster.simulation.partition_machines(&[cluster.machines[0]]);
    let proposal = cluster.spawn_proposal(0, 100);
    let read =
        cluster.spawn_on_replica(0, |replica| async move { replica.confirm_leadership().await });
    assert!(cluster.wait_for_task(proposal).is_err());
    assert!(cluster.wait_for_task(read).is_err());
    assert!(!cluster.is_leader(0));
    let leader = cluster.wait_for_leader(&[1, 2]);
    cluster.commit_commands(leader, 3);
    cluster.simulation.heal_network();
    cluster.assert_converged(&[0, 1, 2]);
}

#[test]
fn concurrent_confirmations_succeed_on_a_leader_with_one_follower() {
    let mut cluster = start_cluster(1);
    cluster.simulation.fail_machine(cluster.machines[2], Failure::PowerLoss);
    let task = cluster.spawn_on_replica(0, |replica| async move {
        futures::future::try_join_all((0..500).map(|_| replica.confirm_leadership())).await
    });
    assert_eq!(cluster.wait_for_task(task).unwrap().len(), 500);
}

#[test]
fn a_resumed_leader_does_not_confirm_a_leadership_that_it_has_lost() {
    let mut cluster = start_cluster(1);
    cluster.simulation.set_paused(cluster.machines[0], true);
    let leader = cluster.wait_for_leader(&[1, 2]);
    cluster.commit_commands(leader, 1);
    let read =
        cluster.spawn_on_replica(0, |replica| async move { replica.confirm_leadership().await });
    cluster.simulation.set_paused(cluster.machines[0], false);
    assert!(cluster.wait_for_task(read).is_err());
}

#[test]
fn one_way_and_partial_partitions_leave_a_stable_leader() {
    let cases: [(&[usize], &[usize]); 5] =
        [(&[0], &[1, 2]), (&[1, 2], &[0]), (&[0], &[1]), (&[1], &[0]), (&[0, 2], &[1])];
    for (sources, destinations) in cases {
        let mut cluster = start_cluster(1);
        let get_machines = |indexes: &[usize]| -> Vec<_> {
            indexes.iter().map(|index| cluster.machines[*index]).collect()
        };
        let (sources, destinations) = (get_machines(sources), get_machines(destinations));
        cluster.simulation.block_links(&sources, &destinations);
        cluster.run_for_ms(5000);
        let leader = cluster.wait_for_leader(&[0, 1, 2]);
        let role = cluster.get_role(leader);
        cluster.commit_commands(leader, 3);
        cluster.run_for_ms(10_000);
        cluster.simulation.heal_network();
        cluster.assert_converged(&[0, 1, 2]);
        assert_eq!(cluster.get_role(leader), role);
    }
}

#[test]
fn slow_syncs_and_long_round_trips_cause_no_election() {
    let timing = SimulationSettings {
        network_delay_ms: 30..=40,
        sync_ms: 0..=300,
        ..SimulationSettings::default()
    };
    let mut cluster = Cluster::start(1, timing, ReplicationSettings::default());
    cluster.initialize_group(0).unwrap();
    let leader = cluster.wait_for_leader(&[0, 1, 2]);
    let role = cluster.get_role(leader);
    let mut proposals = Vec::new();
    for _ in 0..200 {
        proposals.push(cluster.spawn_proposal(leader, 20_000));
        let interval_ms = cluster.simulation.draw_random(1..=500);
        cluster.run_for_ms(interval_ms);
    }
    proposals.into_iter().for_each(|task| cluster.wait_for_task(task).unwrap());
    assert_eq!(cluster.get_role(leader), role);
}

#[test]
fn a_transfer_returns_once_a_live_follower_has_taken_over() {
    for (dead, successor) in [(1, 2), (2, 1)] {
        let mut cluster = start_cluster(1);
        cluster.run_for_ms(500);
        cluster.simulation.fail_machine(cluster.machines[dead], Failure::PowerLoss);
        cluster.run_for_ms(1000);
        let task = cluster
            .spawn_on_replica(0, |replica| async move { replica.transfer_leadership().await });
        cluster.wait_for_task(task);
        assert_eq!(cluster.get_role(0), Some(Role::Follower { leader: Some(successor as u8) }));
        cluster.assert_converged(&[0, successor]);
    }
}

#[test]
fn large_and_concurrent_commands_commit_in_order() {
    let mut cluster = start_cluster(1);
    let lengths = [300, 8 << 20, 300, 1 << 20].into_iter().chain([300; 50]);
    let proposals: Vec<_> = lengths.map(|length| cluster.spawn_proposal(0, length)).collect();
    proposals.into_iter().for_each(|task| cluster.wait_for_task(task).unwrap());
    cluster.assert_converged(&[0, 1, 2]);
    assert!(cluster.read_history(1).is_sorted());
}

#[test]
fn restarted_followers_still_wait_for_the_lease_of_a_paused_leader() {
    for seed in 0..5 {
        let mut cluster = start_cluster(seed);
        let term = cluster.get_status(0).term;
        for machine in [cluster.machines[1], cluster.machines[2]] {
            cluster.simulation.fail_machine(machine, Failure::ProcessCrash);
            cluster.simulation.restart_process(machine);
            cluster.run_for_ms(2000);
        }
        cluster.commit_commands(0, 1);
        cluster.simulation.set_paused(cluster.machines[0], true);
        cluster.run_for_ms(1200);
        assert_eq!([1, 2].map(|index| cluster.get_status(index).term), [term; 2], "seed {seed}");
    }
}

#[test]
fn a_restarted_group_elects_its_former_leader_without_waiting_for_a_lease() {
    for seed in 0..5 {
        let mut cluster = start_cluster(seed);
        cluster.run_for_ms(100);
        let machines = cluster.machines.clone();
        machines.iter().for_each(|id| cluster.simulation.fail_machine(*id, Failure::PowerLoss));
        machines.iter().for_each(|id| cluster.simulation.restart_process(*id));
        cluster.run_for_ms(500);
        assert!(cluster.is_leader(0), "seed {seed}");
    }
}

/// Commits a command every 20 ms for a second.
fn keep_busy(cluster: &mut Cluster, leader: usize) {
    for _ in 0..50 {
        cluster.commit_commands(leader, 1);
        cluster.run_for_ms(20);
    }
}

#[test]
fn a_busy_leader_that_falls_silent_is_replaced_within_450_ms() {
    for seed in 0..12 {
        let mut cluster = start_cluster(seed);
        keep_busy(&mut cluster, 0);
        let (machine, started_at) = (cluster.machines[0], cluster.simulation.get_elapsed());
        match seed % 3 {
            0 => cluster.simulation.set_paused(machine, true),
            1 => cluster.simulation.partition_machines(&[machine]),
            _ => cluster.simulation.fail_machine(machine, Failure::PowerLoss),
        }
        let leader = cluster.wait_for_leader(&[1, 2]);
        let delay = cluster.simulation.get_elapsed() - started_at;
        println!("seed {seed}: {delay:?}");
        assert!(delay < Duration::from_millis(450), "seed {seed}: {delay:?}");
        cluster.commit_commands(leader, 1);
        cluster.assert_converged(&[1, 2]);
    }
}

#[test]
fn late_entries_of_a_leader_that_cannot_receive_do_not_delay_its_replacement() {
    for seed in 0..40 {
        let mut cluster = start_cluster(seed);
        keep_busy(&mut cluster, 0);
        let (machines, started_at) = (cluster.machines.clone(), cluster.simulation.get_elapsed());
        cluster.simulation.block_links(&machines[1..], &machines[..1]);
        // Over the seeds, the second entry arrives in every step of the detection.
        let _first_proposal = cluster.spawn_proposal(0, 100);
        cluster.run_for_ms(100 + 6 * seed);
        let _second_proposal = cluster.spawn_proposal(0, 100);
        let leader = cluster.wait_for_leader(&[1, 2]);
        let delay = cluster.simulation.get_elapsed() - started_at;
        println!("seed {seed}: {delay:?}");
        // An entry that reaches only the voter costs a second election.
        let is_first_election = cluster.get_role(leader) == Some(Role::Leader { term: 2 });
        let limit = Duration::from_millis(if is_first_election { 450 } else { 600 });
        assert!(delay < limit, "seed {seed}: {delay:?}");
        cluster.commit_commands(leader, 1);
        cluster.assert_converged(&[1, 2]);
    }
}

#[test]
fn a_distant_leader_with_slow_commits_survives_continuous_ping_requests() {
    for seed in 0..4 {
        let timing = SimulationSettings {
            network_delay_ms: 30..=40,
            sync_ms: 0..=100 * seed,
            ..SimulationSettings::default()
        };
        let mut cluster = Cluster::start(seed, timing, ReplicationSettings::default());
        cluster.initialize_group(0).unwrap();
        let leader = cluster.wait_for_leader(&[0, 1, 2]);
        let role = cluster.get_role(leader);
        let _ping_requests = [0, 1, 2].map(|index| {
            cluster.spawn_on_replica(index, |replica| async move {
                for _ in 0..2_000 {
                    replica.request_leader_ping();
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            })
        });
        let proposals = [(); 200].map(|()| {
            let interval_ms = cluster.simulation.draw_random(1..=300);
            cluster.run_for_ms(interval_ms);
            cluster.spawn_proposal(leader, 100)
        });
        proposals.into_iter().for_each(|task| cluster.wait_for_task(task).unwrap());
        assert_eq!(cluster.get_role(leader), role, "seed {seed}");
    }
}

/// Pauses replica 0, and returns the time until another one leads.
fn measure_failover_from_paused_leader(cluster: &mut Cluster) -> Duration {
    let started_at = cluster.simulation.get_elapsed();
    cluster.simulation.set_paused(cluster.machines[0], true);
    cluster.wait_for_leader(&[1, 2]);
    cluster.simulation.get_elapsed() - started_at
}

#[test]
fn a_followers_recent_outage_does_not_delay_the_replacement_of_a_silent_leader() {
    for seed in 0..8 {
        let mut cluster = start_cluster(seed);
        let machines = cluster.machines.clone();
        keep_busy(&mut cluster, 0);
        cluster.simulation.partition_machines(&machines[1..2]);
        (0..3).for_each(|_| keep_busy(&mut cluster, 0));
        cluster.run_for_ms(100 * seed);
        cluster.simulation.heal_network();
        (0..4).for_each(|_| keep_busy(&mut cluster, 0));
        let delay = measure_failover_from_paused_leader(&mut cluster);
        assert!(delay < Duration::from_millis(450), "seed {seed}: {delay:?}");
    }
}

#[test]
fn a_slow_response_lengthens_the_timeout_of_a_busy_group_only_for_a_while() {
    let mut cluster = start_cluster(1);
    let machines = cluster.machines.clone();
    keep_busy(&mut cluster, 0);
    let role = cluster.get_role(0);
    // Each pause is just within the timeout that the previous one has left.
    for pause_ms in [200, 350] {
        cluster.simulation.set_paused(machines[0], true);
        cluster.run_for_ms(pause_ms);
        cluster.simulation.set_paused(machines[0], false);
        keep_busy(&mut cluster, 0);
    }
    assert_eq!(cluster.get_role(0), role);
    (0..31).for_each(|_| keep_busy(&mut cluster, 0));
    let delay = measure_failover_from_paused_leader(&mut cluster);
    assert!(delay < Duration::from_millis(450), "{delay:?}");
}

#[test]
fn a_busy_leader_survives_short_pauses_and_the_loss_of_one_link() {
    for seed in 0..4 {
        let mut cluster = start_cluster(seed);
        let (role, machines) = (cluster.get_role(0), cluster.machines.clone());
        for _ in 0..3 {
            keep_busy(&mut cluster, 0);
            cluster.simulation.set_paused(machines[0], true);
            cluster.run_for_ms(200);
            cluster.simulation.set_paused(machines[0], false);
        }
        cluster.simulation.block_links(&machines[..1], &[machines[1 + seed as usize % 2]]);
        (0..5).for_each(|_| keep_busy(&mut cluster, 0));
        assert_eq!(cluster.get_role(0), role, "seed {seed}");
    }
}

#[test]
fn a_pause_of_all_replicas_of_a_busy_group_causes_no_election() {
    for seed in 0..4 {
        let mut cluster = start_cluster(seed);
        let (role, machines) = (cluster.get_role(0), cluster.machines.clone());
        keep_busy(&mut cluster, 0);
        for is_paused in [true, false] {
            machines.iter().for_each(|id| cluster.simulation.set_paused(*id, is_paused));
            cluster.run_for_ms(700);
        }
        assert_eq!(cluster.get_role(0), role, "seed {seed}");
    }
}
