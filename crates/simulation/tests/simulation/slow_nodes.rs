//! Slow disks and slow checkers, on nodes that stay connected. All times are simulated.

use std::ops::RangeInclusive;

use buttonwood_messages::chain::{ContinueTransfers, ReadTransfers};
use buttonwood_protocol::{ClaimMode, GroupId, Height, NodeId, TransferKind};
use buttonwood_runtime::simulation::SimulationSettings;
use buttonwood_simulation::{Cluster, Configuration, Workload};
use buttonwood_transport::testing::list_replicas;

use crate::support::*;

const SLOW_SYNC_MS: RangeInclusive<u64> = 1_000..=5_000;
/// A checker verifies a witness with this many exits on a blocking thread.
const LARGE_OUTPUT_COUNT: usize = 1_000;

fn set_sync_ms(cluster: &mut Cluster, groups: &[GroupId], sync_ms: RangeInclusive<u64>) {
    for node in groups.iter().flat_map(|group| list_replicas(*group)) {
        cluster.simulation.set_sync_ms(cluster.get_machine(node), sync_ms.clone());
    }
}

/// Pauses the leader of `group` until its followers have started an election.
fn force_election(cluster: &mut Cluster, group: GroupId) {
    let leader = cluster.wait_for_leader(group);
    let machine = cluster.get_machine(leader);
    cluster.simulation.set_paused(machine, true);
    cluster.simulation.run_for(2 * SECOND);
    cluster.simulation.set_paused(machine, false);
}

fn run_with_slow_disks(slow_groups: &[GroupId]) {
    let mut cluster = Cluster::start(Configuration::new(1));
    let workload = Workload::start(&cluster);
    cluster.simulation.run_for(2 * SECOND);
    workload.stop();
    set_sync_ms(&mut cluster, slow_groups, SLOW_SYNC_MS);
    slow_groups.iter().for_each(|group| force_election(&mut cluster, *group));
    let slow_ms = measure_withdrawal_ms(&mut cluster, LARGE_OUTPUT_COUNT);
    assert!(slow_ms < 60_000, "a withdrawal on slow disks took {slow_ms} ms");

    set_sync_ms(&mut cluster, slow_groups, SimulationSettings::default().sync_ms);
    let recovery_ms = measure_withdrawal_ms(&mut cluster, LARGE_OUTPUT_COUNT);
    // The syncs that have begun are still slow.
    assert!(recovery_ms < SLOW_SYNC_MS.end() + 2_000, "recovery took {recovery_ms} ms");
    workload.finish(&mut cluster);
    settle_and_check(&mut cluster);
}

#[test]
fn a_chain_with_slow_disks_elects_a_sequencer_and_certifies_epochs() {
    run_with_slow_disks(&[GroupId::Chain(SOURCE)]);
}

#[test]
fn an_aggregator_with_slow_disks_elects_a_leader_and_certifies_epochs() {
    run_with_slow_disks(&[GroupId::Aggregator]);
}

#[test]
fn a_network_whose_disks_are_all_slow_certifies_epochs() {
    run_with_slow_disks(&[
        GroupId::Aggregator,
        GroupId::Chain(SOURCE),
        GroupId::Chain(DESTINATION),
    ]);
}

/// Each sync outlasts the usual timeout of an append, and a commit that of a call to the aggregator.
#[test]
fn an_aggregator_whose_every_sync_takes_seconds_commits_within_two_of_them() {
    const SYNC_MS: u64 = 4_000;
    let mut cluster = Cluster::start(Configuration::new(1));
    set_sync_ms(&mut cluster, &[GroupId::Aggregator], SYNC_MS..=SYNC_MS);
    cluster.simulation.run_for(15 * SECOND);
    force_election(&mut cluster, GroupId::Chain(SOURCE));
    // The new sequencer's view, the epochs that it inherits, and the withdrawal each take a commit.
    let duration_ms = measure_withdrawal_ms(&mut cluster, 1);
    assert!(duration_ms < 8 * SYNC_MS, "a withdrawal took {duration_ms} ms");
}

/// Starts a network in which the first `slow_count` checkers, which `SOURCE` prefers, answer pings
/// but delay each large witness by `delay_ms`.
fn start_with_slow_checkers(
    configuration: Configuration,
    slow_count: u16,
    delay_ms: u64,
) -> Cluster {
    let mut cluster = Cluster::start(configuration);
    for index in 0..slow_count {
        let machine = cluster.get_machine(NodeId::Checker(index));
        cluster.simulation.set_blocking_delay_ms(machine, delay_ms..=delay_ms);
    }
    cluster
}

#[test]
fn a_slow_or_hung_checker_delays_one_epoch_briefly() {
    for (checker_count, attestation_threshold, slow_count) in [(2, 1, 1), (3, 2, 1), (4, 1, 2)] {
        for delay_ms in [8_000, 600_000] {
            let configuration =
                Configuration { checker_count, attestation_threshold, ..Configuration::new(1) };
            let mut cluster = start_with_slow_checkers(configuration, slow_count, delay_ms);
            let durations_ms =
                [(); 2].map(|()| measure_withdrawal_ms(&mut cluster, LARGE_OUTPUT_COUNT));
            assert!(
                durations_ms[0] < 2_500 * u64::from(slow_count) && durations_ms[1] < 500,
                "{durations_ms:?} ms with {slow_count} of {checker_count} delayed by {delay_ms} ms"
            );
        }
    }
}

#[test]
fn the_first_answer_counts_when_every_checker_is_slow() {
    let mut cluster = start_with_slow_checkers(Configuration::new(1), 2, 3_000);
    let duration_ms = measure_withdrawal_ms(&mut cluster, LARGE_OUTPUT_COUNT);
    assert!((3_000..3_500).contains(&duration_ms), "{duration_ms} ms");
}

/// A busy chain seals an epoch every 40 ms, which is as long as each read waits for its two threads.
#[test]
fn a_subscriber_reads_archived_epochs_several_times_faster_than_a_slow_host_seals_them() {
    const EPOCH_COUNT: usize = 160;
    const OUTPUT_COUNT: usize = 450;
    let mut cluster = Cluster::start(Configuration::new(1));
    cluster.run_as_operator("withdrawing", |client| async move {
        for _ in 0..EPOCH_COUNT {
            let withdrawal = sign_withdrawal(&client, OUTPUT_COUNT, ClaimMode::Manual);
            client.submit_operations(vec![withdrawal]).await;
        }
    });
    let sequencer = cluster.wait_for_leader(GroupId::Chain(SOURCE));
    cluster.simulation.set_blocking_delay_ms(cluster.get_machine(sequencer), 20..=20);
    let started_at = cluster.simulation.get_elapsed();
    cluster.run_as_operator("reading the exits", |client| async move {
        let (mut from_height, mut exit_count) = (Height(1), 0);
        while exit_count < EPOCH_COUNT * OUTPUT_COUNT {
            let call = ContinueTransfers(ReadTransfers { kind: TransferKind::Exits, from_height });
            for epoch in client.retry_call(SOURCE, call).await.unwrap() {
                (from_height, exit_count) =
                    (from_height.next(), exit_count + epoch.transfers.len());
            }
        }
    });
    let duration_ms = (cluster.simulation.get_elapsed() - started_at).as_millis();
    assert!(duration_ms < 10 * EPOCH_COUNT as u128, "{duration_ms} ms");
}
