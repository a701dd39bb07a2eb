//! Nodes that fall silent without closing their connections. All times are simulated.

use buttonwood_protocol::{ClaimMode, GroupId, NodeId};
use buttonwood_simulation::{Cluster, Configuration};
use futures::future::join_all;

use crate::support::*;

/// Pauses a node of an almost idle network, and then submits a withdrawal that needs it.
fn assert_delay_below(limit_ms: u64, choose_node: impl Fn(&mut Cluster) -> NodeId) {
    for seed in 0..4 {
        let mut cluster = Cluster::start(Configuration::new(seed));
        measure_withdrawal_ms(&mut cluster, 1);
        cluster.simulation.run_for(3 * SECOND);
        let node = choose_node(&mut cluster);
        cluster.simulation.set_paused(cluster.get_machine(node), true);
        let delay_ms = measure_withdrawal_ms(&mut cluster, 1);
        println!("seed {seed}: {delay_ms} ms with {node} paused");
        assert!(delay_ms < limit_ms);
    }
}

#[test]
fn a_paused_sequencer_delays_a_withdrawal_by_less_than_700_ms() {
    assert_delay_below(700, |cluster| cluster.wait_for_leader(GroupId::Chain(SOURCE)));
}

#[test]
fn a_paused_aggregator_leader_delays_a_withdrawal_by_less_than_800_ms() {
    assert_delay_below(800, |cluster| cluster.wait_for_leader(GroupId::Aggregator));
}

#[test]
fn a_paused_checker_delays_a_withdrawal_by_less_than_400_ms() {
    assert_delay_below(400, |_| NodeId::Checker(0));
}

#[test]
fn a_sequencer_returns_to_its_first_checker() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let delays_ms = [0, 1].map(|index| {
        let machine = cluster.get_machine(NodeId::Checker(index));
        cluster.simulation.run_for(40 * SECOND * index.into());
        cluster.simulation.set_paused(machine, true);
        let delay_ms = measure_withdrawal_ms(&mut cluster, 1);
        cluster.simulation.set_paused(machine, false);
        delay_ms
    });
    assert!(delays_ms[0] > 200 && delays_ms[1] < 200, "{delays_ms:?} ms");
}

#[test]
fn four_consecutive_paused_checkers_delay_a_withdrawal_by_less_than_450_ms() {
    let mut cluster = Cluster::start(Configuration { checker_count: 5, ..Configuration::new(1) });
    measure_withdrawal_ms(&mut cluster, 1);
    for index in 0..4 {
        cluster.simulation.set_paused(cluster.get_machine(NodeId::Checker(index)), true);
    }
    let delay_ms = measure_withdrawal_ms(&mut cluster, 1);
    println!("{delay_ms} ms with four checkers paused");
    assert!(delay_ms < 450);
}

/// Returns the delay of a large batch, and the bytes that the first `slow_count` checkers got for it.
fn withdraw_with_slow_checkers(slow_count: usize, bytes_per_ms: u64) -> (u64, u64) {
    let mut cluster = Cluster::start(Configuration { checker_count: 5, ..Configuration::new(1) });
    measure_withdrawal_ms(&mut cluster, 1);
    for index in (0..).take(slow_count) {
        let machine = cluster.get_machine(NodeId::Checker(index));
        cluster.simulation.limit_receive_rate(machine, bytes_per_ms);
    }
    let started_at = cluster.simulation.get_elapsed();
    cluster.run_as_operator("withdrawing", move |client| async move {
        let withdrawals = (0..15).map(|_| sign_withdrawal(&client, 1000, ClaimMode::Manual));
        join_all(withdrawals.map(|it| client.submit_operations(vec![it]))).await;
    });
    let delay = cluster.simulation.get_elapsed() - started_at;
    (delay.as_millis() as u64, cluster.simulation.count_limited_bytes())
}

#[test]
fn a_witness_in_transit_to_slow_checkers_is_duplicated_at_most_once() {
    let (_, witness_bytes) = withdraw_with_slow_checkers(5, 100_000);
    let (delay_ms, sent_bytes) = withdraw_with_slow_checkers(5, witness_bytes / 12_000);
    println!("the witnesses have {witness_bytes} bytes, and {sent_bytes} were sent");
    assert!(
        delay_ms < 20_000 && sent_bytes < 3 * witness_bytes,
        "{delay_ms} ms, {sent_bytes} bytes"
    );
}

#[test]
fn a_slow_link_to_one_checker_delays_a_large_batch_by_less_than_5_s() {
    let (delay_ms, sent_bytes) = withdraw_with_slow_checkers(1, 20);
    assert!(delay_ms < 5_000 && sent_bytes > 0, "{delay_ms} ms, {sent_bytes} bytes");
}

#[test]
fn slow_links_to_most_checkers_delay_a_large_batch_by_less_than_the_deadline() {
    for slow_count in [2, 3] {
        let (delay_ms, _) = withdraw_with_slow_checkers(slow_count, 50);
        println!("{delay_ms} ms with {slow_count} slow checkers");
        assert!(delay_ms < 10_000);
    }
}
