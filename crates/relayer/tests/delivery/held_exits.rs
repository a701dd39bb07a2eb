//! An exit that a policy has held is credited once the policy allows it.

use std::time::Duration;

use buttonwood_protocol::testing::{TOKEN, build_withdrawal};
use buttonwood_protocol::{Amount, ChainId, ClaimMode, MAX_POLICY_ENTRIES, TokenId};

use crate::cluster::*;

/// The longest time between two rescans of a destination that is not idle.
const ROUND: Duration = Duration::from_secs(6);

fn set_minimum(cluster: &Cluster, amount: u128) {
    let chain = cluster.get_chain(DESTINATION);
    chain.update_policy(|policy| _ = policy.minimum_amounts.insert(TOKEN, Amount(amount)));
}

/// Starts with a minimum of 9. For each `(source, amount, count)`, that leaves `count` gaps of one exit,
/// which are no longer recent.
fn start_with_gaps(runs: &[(u32, u128, usize)]) -> (Cluster, usize) {
    let mut cluster = Cluster::new();
    set_minimum(&cluster, 9);
    cluster.start_remaining_nodes();
    for &(source, amount, count) in runs {
        let withdrawals = [amount, 9].map(|amount| build_withdrawal(DESTINATION, amount));
        cluster.publish_epoch(source, withdrawals.repeat(count));
    }
    let credit_count = runs.iter().map(|(.., count)| count).sum();
    cluster.wait_for_credits(DESTINATION, credit_count, SUBSCRIPTION_TIMEOUT);
    cluster.run_for_ms(40_000);
    (cluster, credit_count)
}

#[test]
fn allowed_exit_does_not_wait_for_the_gaps_of_another_source() {
    let (mut cluster, count) = start_with_gaps(&[(SOURCE, 1, 5_000), (OTHER_CHAIN, 5, 1)]);
    set_minimum(&cluster, 5);
    cluster.wait_for_credits(DESTINATION, count + 1, 2 * ROUND);
}

#[test]
fn backlog_in_thousands_of_gaps_is_credited_although_bundles_are_dropped() {
    let (mut cluster, count) = start_with_gaps(&[(SOURCE, 5, 5_000)]);
    cluster.get_chain(DESTINATION).lock_state().drop_count = 2;
    set_minimum(&cluster, 5);
    cluster.wait_for_credits(DESTINATION, 2 * count, 6 * ROUND);
}

#[test]
fn frequent_policy_changes_do_not_starve_an_exit_behind_lasting_gaps() {
    let (mut cluster, count) = start_with_gaps(&[(SOURCE, 1, 5_000), (SOURCE, 5, 1)]);
    for index in 0..25 {
        set_minimum(&cluster, 4 + index % 2);
        cluster.run_for_ms(1_000);
    }
    cluster.wait_for_credits(DESTINATION, count + 1, Duration::ZERO);
}

#[test]
fn full_scan_continues_where_a_slow_source_stopped_and_then_ends() {
    let mut cluster = Cluster::new();
    set_minimum(&cluster, 9);
    cluster.start_remaining_nodes();
    let mut withdrawals = [build_withdrawal(DESTINATION, 9); 2];
    withdrawals[1].payment.claim_mode = ClaimMode::Manual;
    for index in 0..1_000 {
        if index == 900 {
            cluster.publish_exits(SOURCE, 1);
        }
        cluster.publish_epoch(SOURCE, withdrawals.to_vec());
    }
    cluster.wait_for_credits(DESTINATION, 1_000, SUBSCRIPTION_TIMEOUT);
    cluster.run_for_ms(20_000);
    // The source's budget covers about 200 gaps in a round.
    let duration = (ChainId(DESTINATION), Duration::from_millis(2));
    cluster.get_chain(SOURCE).lock_state().lookup_durations.extend([duration]);
    set_minimum(&cluster, 5);
    cluster.wait_for_credits(DESTINATION, 1_001, 9 * ROUND);

    cluster.run_for_ms(30_000);
    cluster.get_chain(SOURCE).lock_state().lookup_count = 0;
    cluster.run_for_ms(30_000);
    let lookup_count = cluster.get_chain(SOURCE).lock_state().lookup_count;
    assert!(lookup_count < 8 * (64 + 24), "lookup_count={lookup_count}");
}

#[test]
fn source_is_blocked_and_unblocked_while_the_subscriber_runs() {
    let mut cluster = Cluster::start();
    let chain = cluster.chains[DESTINATION as usize].clone();
    chain.update_policy(|policy| _ = policy.blocked_sources.insert(ChainId(SOURCE)));
    cluster.run_for_ms(100);
    cluster.publish_exits(SOURCE, 3);
    cluster.run_for_ms(20_000);
    assert_eq!(chain.lock_state().arrivals, []);
    chain.update_policy(|policy| policy.blocked_sources.clear());
    cluster.wait_for_credits(DESTINATION, 3, SUBSCRIPTION_TIMEOUT);
}

#[test]
fn largest_policy_is_applied_at_the_source() {
    let mut cluster = Cluster::new();
    let chain = cluster.chains[DESTINATION as usize].clone();
    let tokens = (1 << 40..).take(MAX_POLICY_ENTRIES).map(TokenId::from);
    chain.update_policy(|policy| {
        policy.accepted_tokens = Some(tokens.clone().collect());
        policy.minimum_amounts = tokens.map(|token| (token, Amount(2))).collect();
    });
    cluster.start_remaining_nodes();
    cluster.publish_exits(SOURCE, 3);
    cluster.run_for_ms(20_000);
    assert_eq!(chain.lock_state().arrivals, []);
    chain.update_policy(|policy| {
        let tokens = policy.accepted_tokens.as_mut().unwrap();
        tokens.pop_last();
        tokens.insert(TOKEN);
    });
    cluster.wait_for_credits(DESTINATION, 3, SUBSCRIPTION_TIMEOUT);
}
