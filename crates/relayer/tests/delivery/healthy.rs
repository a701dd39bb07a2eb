//! What is and is not delivered while no node fails.

use std::time::Duration;

use buttonwood_delivery::{CREDIT_WINDOW, compute_bundle_credit};
use buttonwood_protocol::testing::{TOKEN, build_withdrawal};
use buttonwood_protocol::{Amount, ChainId, ClaimMode};

use crate::cluster::*;
use crate::mock_chain::EPOCH_CHANNEL_CAPACITY;

#[test]
fn each_exit_arrives_once_and_in_order_without_history_lookups() {
    let mut cluster = Cluster::start();
    let initial_lookup_count = cluster.get_chain(SOURCE).lock_state().lookup_count;
    for _ in 0..300 {
        let withdrawals = [DESTINATION, DESTINATION, OTHER_CHAIN].map(|to| build_withdrawal(to, 5));
        cluster.publish_epoch(SOURCE, withdrawals.to_vec());
        cluster.run_for_ms(60);
    }
    cluster.wait_for_credits(DESTINATION, 600, DELIVERY_TIMEOUT);
    cluster.wait_for_credits(OTHER_CHAIN, 300, DELIVERY_TIMEOUT);
    cluster.run_for_ms(12_000);
    let expected = Vec::from_iter((0..900).filter(|position| position % 3 != 2));
    assert_eq!(cluster.list_arrivals(SOURCE), expected);
    assert_eq!(cluster.get_chain(SOURCE).lock_state().lookup_count, initial_lookup_count);
    assert_eq!(cluster.get_chain(SOURCE).monitor.count_open_pairs(), 0);
}

#[test]
fn stalled_destination_gets_one_credit_window_and_delays_no_other() {
    let mut cluster = Cluster::start();
    cluster.get_chain(DESTINATION).lock_state().is_stalled = true;
    // Together, two and a half credit windows.
    let epoch_exit_count = CREDIT_WINDOW as usize * 5 / 8;
    for _ in 0..4 {
        let mut withdrawals = vec![build_withdrawal(DESTINATION, 5); epoch_exit_count];
        withdrawals.push(build_withdrawal(OTHER_CHAIN, 5));
        cluster.publish_epoch(SOURCE, withdrawals);
    }
    cluster.wait_for_credits(OTHER_CHAIN, 4, DELIVERY_TIMEOUT);
    cluster.run_for_ms(12_000);
    let mut state = cluster.get_chain(DESTINATION).lock_state();
    let credits = state.queue.iter().map(|(bundle, ..)| compute_bundle_credit(bundle.exits.len()));
    assert_eq!(credits.sum::<u64>(), CREDIT_WINDOW);
    state.is_stalled = false;
    drop(state);
    cluster.wait_for_credits(DESTINATION, 4 * epoch_exit_count, DELIVERY_TIMEOUT);
    assert_eq!(cluster.list_arrivals(SOURCE).len(), 4 * epoch_exit_count);
}

#[test]
fn manual_filtered_blocked_and_over_quota_exits_never_arrive() {
    let mut cluster = Cluster::new();
    let mut state = cluster.get_chain(DESTINATION).lock_state();
    state.filter.minimum_amounts.insert(TOKEN, Amount(5));
    state.filter.blocked_sources.insert(ChainId(OTHER_CHAIN));
    drop(state);
    let accepted = build_withdrawal(DESTINATION, 5);
    let mut manual = accepted;
    manual.payment.claim_mode = ClaimMode::Manual;
    let publish_epochs = |cluster: &mut Cluster| {
        cluster.publish_epoch(SOURCE, vec![build_withdrawal(DESTINATION, 4), accepted, manual]);
        cluster.publish_altered_epoch(SOURCE, vec![accepted], |_, certificate| {
            certificate.inclusion.is_over_quota = true;
        });
        cluster.publish_exits(SOURCE, 1);
        cluster.publish_exits(OTHER_CHAIN, 1);
    };
    publish_epochs(&mut cluster);
    cluster.start_remaining_nodes();
    publish_epochs(&mut cluster);
    cluster.run_for_ms(20_000);
    assert_eq!(sort(cluster.list_arrivals(SOURCE)), [1, 4, 6, 9]);
    assert_eq!(cluster.get_chain(DESTINATION).lock_state().arrivals.len(), 4);
}

#[test]
fn destination_catches_up_from_the_history_while_epochs_continue() {
    let mut cluster = Cluster::new();
    // Together, almost four credit windows.
    let epoch_count = CREDIT_WINDOW / 40;
    (0..epoch_count).for_each(|_| cluster.publish_exits(SOURCE, 150));
    cluster.start_remaining_nodes();
    for _ in 0..50 {
        cluster.publish_exits(SOURCE, 2);
        cluster.run_for_ms(10);
    }
    let exit_count = 150 * epoch_count + 100;
    cluster.wait_for_credits(DESTINATION, exit_count as usize, DELIVERY_TIMEOUT);
    assert_eq!(sort(cluster.list_arrivals(SOURCE)), Vec::from_iter(0..exit_count));
}

#[test]
fn epochs_that_the_publisher_missed_come_from_the_history() {
    let mut cluster = Cluster::start();
    (0..5).for_each(|_| cluster.publish_exits(SOURCE, 1));
    for _ in 0..EPOCH_CHANNEL_CAPACITY {
        cluster.publish_epoch(SOURCE, vec![build_withdrawal(OTHER_CHAIN, 5)]);
    }
    cluster.wait_for_credits(DESTINATION, 5, DELIVERY_TIMEOUT);
}

#[test]
fn run_of_filtered_epochs_is_read_once() {
    let mut cluster = Cluster::new();
    cluster.get_chain(DESTINATION).lock_state().filter.minimum_amounts.insert(TOKEN, Amount(6));
    (0..100).for_each(|_| cluster.publish_exits(SOURCE, 1));
    cluster.start_remaining_nodes();
    cluster.run_for_ms(30_000);
    let lookup_count = cluster.get_chain(SOURCE).lock_state().lookup_count;
    assert!((100..110).contains(&lookup_count), "lookup_count={lookup_count}");
}

#[test]
fn held_exits_are_delivered_once_a_new_sequencer_accepts_them() {
    let mut cluster = Cluster::new();
    cluster.get_chain(DESTINATION).lock_state().filter.minimum_amounts.insert(TOKEN, Amount(6));
    cluster.start_remaining_nodes();
    let withdrawals = [5, 6].map(|amount| build_withdrawal(DESTINATION, amount));
    cluster.publish_epoch(SOURCE, withdrawals.repeat(300));
    cluster.wait_for_credits(DESTINATION, 300, DELIVERY_TIMEOUT);
    cluster.get_chain(DESTINATION).lock_state().filter.minimum_amounts.clear();
    cluster.get_chain(DESTINATION).leader.send_replace(Some(1));
    cluster.wait_for_credits(DESTINATION, 600, Duration::from_secs(15));
}

#[test]
fn destinations_that_catch_up_share_lookups_across_relayers_and_manual_exits() {
    let mut cluster = Cluster::new();
    let mut withdrawals =
        [DESTINATION, DESTINATION, OTHER_CHAIN, OTHER_CHAIN].map(|to| build_withdrawal(to, 5));
    withdrawals[1].payment.claim_mode = ClaimMode::Manual;
    withdrawals[3].payment.claim_mode = ClaimMode::Manual;
    (0..100).for_each(|_| cluster.publish_epoch(SOURCE, withdrawals.to_vec()));
    // Otherwise one destination has caught up before the other's answer has arrived.
    let durations = [DESTINATION, OTHER_CHAIN].map(|it| (ChainId(it), Duration::from_millis(1)));
    cluster.get_chain(SOURCE).lock_state().lookup_durations.extend(durations);
    cluster.start_remaining_nodes();
    cluster.wait_for_credits(DESTINATION, 100, DELIVERY_TIMEOUT);
    cluster.wait_for_credits(OTHER_CHAIN, 100, DELIVERY_TIMEOUT);
    let lookup_count = cluster.get_chain(SOURCE).lock_state().lookup_count;
    assert!(lookup_count < 150, "lookup_count={lookup_count}");
}

#[test]
fn new_sequencer_of_a_source_asks_only_about_the_exits_since_the_stored_progress() {
    let mut cluster = Cluster::start();
    let mut withdrawals = [build_withdrawal(DESTINATION, 5); 2];
    withdrawals[1].payment.claim_mode = ClaimMode::Manual;
    cluster.publish_epoch(SOURCE, withdrawals.to_vec());
    cluster.run_for_ms(40_000);
    let count_work = |cluster: &Cluster| {
        let source = cluster.get_chain(SOURCE).lock_state();
        (
            source.lookup_count,
            source.store_count,
            cluster.get_chain(DESTINATION).lock_state().gap_read_count,
        )
    };
    assert_eq!(count_work(&cluster), (0, 1, 1));
    cluster.get_chain(SOURCE).leader.send_replace(Some(1));
    cluster.run_for_ms(120_000);
    assert_eq!(count_work(&cluster), (0, 1, 1));
}
