//! A busy pair falls behind while new exits keep coming. Times are simulated.

use std::time::Duration;

use buttonwood_protocol::testing::build_withdrawal;
use buttonwood_protocol::{ChainId, ClaimMode, Position};

use crate::cluster::*;

/// How long a busy chain takes to give a snapshot of its state.
const READ_DURATION: Duration = Duration::from_millis(50);

fn slow_down_history(cluster: &Cluster) {
    let mut state = cluster.get_chain(SOURCE).lock_state();
    state.index_duration = READ_DURATION;
    state.lookup_durations.insert(ChainId(DESTINATION), READ_DURATION);
}

#[test]
fn new_sequencer_sends_a_missing_exit_although_hundreds_of_manual_gaps_precede_it() {
    let mut cluster = Cluster::start();
    let mut withdrawals = [build_withdrawal(DESTINATION, 5); 2];
    withdrawals[1].payment.claim_mode = ClaimMode::Manual;
    for _ in 0..400 {
        cluster.publish_epoch(SOURCE, withdrawals.to_vec());
        cluster.run_for_ms(40);
    }
    cluster.get_chain(SOURCE).leader.send_replace(None);
    cluster.run_for_ms(100);
    cluster.publish_exits(SOURCE, 1);
    slow_down_history(&cluster);
    cluster.get_chain(SOURCE).leader.send_replace(Some(1));
    cluster.wait_for_credits(DESTINATION, 401, 4 * READ_DURATION);
    assert_eq!(cluster.get_chain(SOURCE).lock_state().lookup_count, 1);
}

#[test]
fn new_sequencer_of_a_destination_gets_three_seconds_of_epochs_without_a_read_of_the_history() {
    let mut cluster = Cluster::start();
    slow_down_history(&cluster);
    cluster.simulation.set_paused(cluster.machines[&get_replica(DESTINATION, 0)], true);
    for _ in 0..75 {
        cluster.publish_exits(SOURCE, 50);
        cluster.run_for_ms(40);
    }
    cluster.get_chain(DESTINATION).leader.send_replace(Some(1));
    cluster.wait_for_credits(DESTINATION, 75 * 50, Duration::from_millis(200));
    assert_eq!(cluster.get_chain(SOURCE).lock_state().lookup_count, 0);
    assert!(sort(cluster.list_arrivals(SOURCE)).into_iter().eq(0..75 * 50));
}

/// The destination's commits take 1 s, so the new exits alone have more in flight than a backlog may.
#[test]
fn backlog_drains_while_new_exits_fill_half_of_the_window() {
    let mut cluster = Cluster::start();
    let publish_epochs = |cluster: &mut Cluster, duration_s: usize| {
        for _ in 0..25 * duration_s {
            cluster.publish_exits(SOURCE, 640);
            cluster.run_for_ms(40);
        }
    };
    cluster.get_chain(DESTINATION).lock_state().commit_latency = Duration::from_secs(1);
    cluster.get_chain(DESTINATION).leader.send_replace(None);
    publish_epochs(&mut cluster, 4);
    cluster.get_chain(DESTINATION).leader.send_replace(Some(1));
    publish_epochs(&mut cluster, 7);
    let arrivals = sort(cluster.list_arrivals(SOURCE));
    assert!(arrivals.starts_with(&Vec::from_iter(0..10 * 16_000)), "{} arrivals", arrivals.len());
}

/// The destination credits a third of what is offered.
#[test]
fn oldest_exits_keep_a_share_of_an_overloaded_pair() {
    let mut cluster = Cluster::start();
    cluster.get_chain(DESTINATION).lock_state().commit_latency = Duration::from_secs(2);
    for _ in 0..150 {
        cluster.publish_exits(SOURCE, 5_000);
        cluster.run_for_ms(100);
    }
    let credits = &cluster.get_chain(DESTINATION).lock_state().credits;
    let is_credited =
        |position: &u64| credits.contains_key(&(ChainId(SOURCE), Position(*position)));
    let credited_count = (0..).take_while(is_credited).count();
    assert!(credited_count > 90_000, "credited_count={credited_count}");
}

#[test]
fn exit_that_a_slow_failover_has_delayed_does_not_wait_for_an_older_backlog() {
    for is_released in [true, false] {
        let mut cluster = Cluster::start();
        let destination = cluster.chains[DESTINATION as usize].clone();
        destination.lock_state().commit_latency = Duration::from_secs(2);
        match is_released {
            true => destination.update_policy(|it| _ = it.blocked_sources.insert(ChainId(SOURCE))),
            false => _ = destination.leader.send_replace(None),
        }
        for _ in 0..40 {
            cluster.run_for_ms(100);
            cluster.publish_exits(SOURCE, 5_000);
        }
        cluster.run_for_ms(3_000);
        destination.update_policy(|policy| policy.blocked_sources.clear());
        destination.leader.send_replace(Some(0));
        cluster.run_for_ms(3_000);
        destination.leader.send_replace(None);
        cluster.publish_exits(SOURCE, 1);
        cluster.run_for_ms(4_000);
        destination.leader.send_replace(Some(1));
        cluster.run_for_ms(3_000);
        let credits = &destination.lock_state().credits;
        assert!(credits.len() < 100_000, "the backlog has ended");
        assert!(credits.contains_key(&(ChainId(SOURCE), Position(200_000))), "{is_released}");
    }
}
