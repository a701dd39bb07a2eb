//! Delivery while sequencers and relayers crash or pause. Times are simulated.

use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_protocol::testing::build_withdrawal;
use buttonwood_runtime::simulation::Failure;

use crate::cluster::*;

/// Returns a cluster in which one exit has been credited.
fn start_with_one_credit() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 1, DELIVERY_TIMEOUT);
    cluster
}

#[test]
fn delivery_resumes_as_soon_as_a_crashed_source_has_a_new_sequencer() {
    let mut cluster = start_with_one_credit();
    let sequencer = cluster.machines[&get_replica(SOURCE, 0)];
    cluster.simulation.fail_machine(sequencer, Failure::ProcessCrash);
    cluster.publish_exits(SOURCE, 1);
    cluster.run_for_ms(400);
    cluster.get_chain(SOURCE).leader.send_replace(Some(2));
    cluster.wait_for_credits(DESTINATION, 2, Duration::from_millis(60));
    assert_eq!(cluster.list_arrivals(SOURCE), [0, 1]);
}

#[test]
fn new_sequencer_replaces_a_paused_one_at_the_relayers() {
    let mut cluster = start_with_one_credit();
    cluster.simulation.set_paused(cluster.machines[&get_replica(SOURCE, 0)], true);
    cluster.get_chain(SOURCE).leader.send_replace(Some(1));
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 2, Duration::from_millis(100));
}

#[test]
fn new_sequencer_of_a_destination_gets_only_what_it_lacks() {
    let mut cluster = start_with_one_credit();
    cluster.simulation.set_paused(cluster.machines[&get_replica(DESTINATION, 0)], true);
    cluster.publish_exits(SOURCE, 2);
    cluster.run_for_ms(100);
    cluster.get_chain(DESTINATION).leader.send_replace(Some(1));
    cluster.wait_for_credits(DESTINATION, 3, Duration::from_millis(200));
    assert_eq!(cluster.list_arrivals(SOURCE), [0, 1, 2]);
}

#[test]
fn source_leaves_a_crashed_relayer() {
    let mut cluster = start_with_one_credit();
    cluster.simulation.fail_machine(cluster.machines[&PRIMARY_RELAYER], Failure::ProcessCrash);
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 2, Duration::from_millis(200));
}

#[test]
fn source_leaves_a_paused_relayer() {
    let mut cluster = start_with_one_credit();
    cluster.simulation.set_paused(cluster.machines[&PRIMARY_RELAYER], true);
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 2, Duration::from_millis(330));
}

#[test]
fn source_leaves_two_paused_relayers_without_the_help_of_a_gateway() {
    for running_index in 0..3 {
        let mut cluster = Cluster::with_relayers(1, 3);
        cluster.start_remaining_nodes();
        let relayers = (0..3).filter(|index| *index != running_index).map(NodeId::Relayer);
        for node in relayers.chain(GATEWAYS) {
            cluster.simulation.set_paused(cluster.machines[&node], true);
        }
        cluster.publish_exits(SOURCE, 1);
        cluster.wait_for_credits(DESTINATION, 1, DELIVERY_TIMEOUT);
    }
}

#[test]
fn a_cut_link_between_either_sequencer_and_the_primary_relayer_delays_no_exit_by_10_s() {
    // The cut falls at different times among the notices and the keepalives.
    for (idle_ms, chain) in
        (0..40_000).step_by(1_700).flat_map(|it| [(it, SOURCE), (it, DESTINATION)])
    {
        let mut cluster = start_with_one_credit();
        cluster.run_for_ms(idle_ms);
        let ends = [get_replica(chain, 0), PRIMARY_RELAYER].map(|node| cluster.machines[&node]);
        cluster.simulation.block_links(&ends[..1], &ends[1..]);
        cluster.simulation.block_links(&ends[1..], &ends[..1]);
        for credit_count in 2..8 {
            cluster.publish_exits(SOURCE, 1);
            cluster.wait_for_credits(DESTINATION, credit_count, Duration::from_secs(10));
        }
    }
}

#[test]
fn claim_is_acknowledged_only_once_certified_and_is_delivered_again_after_an_abandonment() {
    let mut cluster = start_with_one_credit();
    cluster.run_for_ms(100);
    cluster.get_chain(DESTINATION).lock_state().is_certification_stalled = true;
    cluster.publish_exits(SOURCE, 2);
    cluster.run_for_ms(100_000);
    cluster.get_chain(DESTINATION).abandon_uncertified_epochs();
    cluster.wait_for_credits(DESTINATION, 1, Duration::ZERO);
    cluster.wait_for_credits(DESTINATION, 3, Duration::from_secs(3));
}

#[test]
fn acknowledged_claims_are_delivered_again_after_a_recovery_that_reaches_the_source_first() {
    let mut cluster = start_with_one_credit();
    cluster.run_for_ms(60_000);
    cluster.get_chain(SOURCE).recover(1, 0);
    cluster.run_for_ms(60_000);
    cluster.get_chain(DESTINATION).recover(1, 0);
    cluster.wait_for_credits(DESTINATION, 0, Duration::ZERO);
    cluster.wait_for_credits(DESTINATION, 1, Duration::from_secs(3));
}

#[test]
fn lost_bundle_is_repaired_although_the_first_gateway_is_paused() {
    let mut cluster = start_with_one_credit();
    cluster.simulation.set_paused(cluster.machines[&GATEWAYS[0]], true);
    cluster.get_chain(DESTINATION).lock_state().drop_count = 1;
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 2, Duration::from_secs(6));
}

#[test]
fn dropped_bundle_is_delivered_again_although_a_later_one_committed() {
    let mut cluster = start_with_one_credit();
    cluster.get_chain(DESTINATION).lock_state().drop_count = 1;
    (0..3).for_each(|_| cluster.publish_exits(SOURCE, 1));
    cluster.wait_for_credits(DESTINATION, 4, DELIVERY_TIMEOUT);
}

#[test]
fn every_exit_is_credited_through_random_faults() {
    let mut cluster = Cluster::start();
    let machines = Vec::from_iter(cluster.machines.values().copied());
    for _ in 0..200 {
        for source in 0..CHAIN_COUNT {
            let destinations = (0..CHAIN_COUNT).filter(|destination| *destination != source);
            cluster.publish_epoch(source, destinations.map(|to| build_withdrawal(to, 5)).collect());
        }
        let simulation = &mut cluster.simulation;
        let machine = machines[simulation.draw_random(0..=machines.len() as u64 - 1) as usize];
        let chain = &cluster.chains[simulation.draw_random(0..=2) as usize];
        match simulation.draw_random(0..=9) {
            0 => simulation.restart_process(machine),
            1 => simulation.reset_connections(machine),
            2 => simulation.partition_machines(&[machine]),
            3 => _ = chain.leader.send_replace(Some(simulation.draw_random(0..=2) as u8)),
            4 => chain.lock_state().drop_count = 2,
            5 | 6 => simulation.heal_network(),
            _ => {}
        }
        let duration_ms = simulation.draw_random(1..=300);
        cluster.run_for_ms(duration_ms);
    }
    cluster.simulation.heal_network();
    for destination in 0..CHAIN_COUNT {
        cluster.wait_for_credits(destination, 400, Duration::from_secs(20));
        assert_eq!(cluster.get_chain(destination).lock_state().invalid_count, 0);
    }
}

#[test]
fn idle_source_leaves_a_paused_relayer() {
    let mut cluster = Cluster::start();
    cluster.simulation.set_paused(cluster.machines[&PRIMARY_RELAYER], true);
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 1, Duration::from_millis(330));
}

#[test]
fn source_returns_to_its_first_relayer_after_that_has_recovered() {
    let mut cluster = start_with_one_credit();
    for (is_paused, duration_ms) in [(true, 5_000), (false, 120_000)] {
        cluster.simulation.set_paused(cluster.machines[&PRIMARY_RELAYER], is_paused);
        cluster.publish_exits(SOURCE, 1);
        cluster.run_for_ms(duration_ms);
    }
    cluster.simulation.set_paused(cluster.machines[&OTHER_RELAYER], true);
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 4, Duration::from_millis(40));
}

#[test]
fn source_stays_with_a_slow_relayer_after_it_has_left_another_slow_one() {
    let mut cluster = start_with_one_credit();
    let [first, second] = [PRIMARY_RELAYER, OTHER_RELAYER].map(|node| cluster.machines[&node]);
    cluster.simulation.set_paused(first, true);
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 2, Duration::from_millis(330));
    cluster.simulation.set_paused(first, false);

    // This silence is as long as the one that made it leave the first.
    cluster.simulation.set_paused(second, true);
    cluster.publish_exits(SOURCE, 1);
    cluster.run_for_ms(330);
    cluster.simulation.set_paused(second, false);
    cluster.run_for_ms(50);

    cluster.simulation.set_paused(first, true);
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 4, Duration::from_millis(40));
}

#[test]
fn bundles_outlast_a_pause_of_all_relayers() {
    let mut cluster = start_with_one_credit();
    let set_relayers_paused = |cluster: &mut Cluster, is_paused| {
        for relayer in [PRIMARY_RELAYER, OTHER_RELAYER] {
            cluster.simulation.set_paused(cluster.machines[&relayer], is_paused);
        }
    };
    let lookup_count = cluster.get_chain(SOURCE).lock_state().lookup_count;
    set_relayers_paused(&mut cluster, true);
    (0..5).for_each(|_| cluster.publish_exits(SOURCE, 1));
    cluster.run_for_ms(4_000);
    set_relayers_paused(&mut cluster, false);
    cluster.wait_for_credits(DESTINATION, 6, DELIVERY_TIMEOUT);
    assert_eq!(cluster.list_arrivals(SOURCE), [0, 1, 2, 3, 4, 5]);
    assert_eq!(cluster.get_chain(SOURCE).lock_state().lookup_count, lookup_count);
}

/// Publishes an exit every 200 ms, while `node` runs only for 10 ms of each 100. Returns each one's latency.
fn measure_beside_slow_node(cluster: &mut Cluster, node: NodeId, exit_count: usize) -> Vec<u64> {
    let (machine, mut elapsed_ms) = (cluster.machines[&node], 0);
    let count_credits = |it: &Cluster| it.get_chain(DESTINATION).lock_state().credits.len();
    Vec::from_iter((0..exit_count).map(|_| {
        let (initial_count, mut latency_ms) = (count_credits(cluster), 0);
        cluster.simulation.set_paused(machine, true);
        cluster.publish_exits(SOURCE, 1);
        for _ in 0..20 {
            cluster.simulation.set_paused(machine, elapsed_ms % 100 < 90);
            latency_ms += if count_credits(cluster) == initial_count { 10 } else { 0 };
            cluster.run_for_ms(10);
            elapsed_ms += 10;
        }
        latency_ms
    }))
}

#[test]
fn source_leaves_a_relayer_that_is_slower_than_another_but_never_silent() {
    let latencies_ms = measure_beside_slow_node(&mut Cluster::start(), PRIMARY_RELAYER, 50);
    assert!(latencies_ms[0] >= 100, "{latencies_ms:?}");
    assert!(latencies_ms[25..].iter().all(|latency_ms| *latency_ms <= 30), "{latencies_ms:?}");
}

#[test]
fn source_that_is_slow_itself_keeps_its_relayer() {
    let mut cluster = Cluster::start();
    measure_beside_slow_node(&mut cluster, get_replica(SOURCE, 0), 100);
    cluster.run_for_ms(200);
    cluster.simulation.set_paused(cluster.machines[&OTHER_RELAYER], true);
    cluster.publish_exits(SOURCE, 1);
    cluster.wait_for_credits(DESTINATION, 101, Duration::from_millis(40));
}
