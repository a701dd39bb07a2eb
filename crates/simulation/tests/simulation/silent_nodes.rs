//! Nodes that fall silent without closing their connections. All times are simulated.

use std::time::Duration;

use buttonwood_protocol::{ClaimMode, GroupId, NodeId};
use buttonwood_simulation::{Cluster, Configuration};

use crate::support::*;

/// Returns the time from the submission of a withdrawal to its receipt.
fn measure_withdrawal(cluster: &mut Cluster) -> Duration {
    let started_at = cluster.simulation.get_elapsed();
    cluster.run_as_operator("withdrawing", |client| async move {
        client.submit_operations(vec![sign_withdrawal(&client, 1, ClaimMode::Automatic)]).await;
    });
    cluster.simulation.get_elapsed() - started_at
}

/// Pauses a node of an almost idle network, and then submits a withdrawal that needs it.
fn assert_delay_below(limit_ms: u64, choose_node: impl Fn(&mut Cluster) -> NodeId) {
    for seed in 0..4 {
        let mut cluster = Cluster::start(Configuration::new(seed));
        measure_withdrawal(&mut cluster);
        cluster.simulation.run_for(3 * SECOND);
        let node = choose_node(&mut cluster);
        cluster.simulation.set_paused(cluster.get_machine(node), true);
        let delay = measure_withdrawal(&mut cluster);
        println!("seed {seed}: {delay:?} with {node} paused");
        assert!(delay < Duration::from_millis(limit_ms), "seed {seed}: {delay:?}");
    }
}

#[test]
fn a_paused_sequencer_delays_a_withdrawal_by_less_than_800_ms() {
    assert_delay_below(800, |cluster| cluster.wait_for_leader(GroupId::Chain(SOURCE)));
}

#[test]
fn a_paused_aggregator_leader_delays_a_withdrawal_by_less_than_800_ms() {
    assert_delay_below(800, |cluster| cluster.wait_for_leader(GroupId::Aggregator));
}

#[test]
fn a_paused_checker_delays_a_withdrawal_by_less_than_400_ms() {
    assert_delay_below(400, |_| NodeId::Checker(0));
}
