//! An exit that a policy has held is credited once the policy allows it.

use std::time::Duration;

use buttonwood_protocol::testing::{TOKEN, build_withdrawal};
use buttonwood_protocol::{Amount, ChainId, ClaimMode, MAX_POLICY_ENTRIES, TokenId};

use crate::cluster::*;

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
    cluster.wait_for_credits(DESTINATION, credit_count, DELIVERY_TIMEOUT);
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
fn held_exit_behind_manual_gaps_of_a_slow_source_is_credited_and_the_lookups_end() {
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
    cluster.wait_for_credits(DESTINATION, 1_000, DELIVERY_TIMEOUT);
    cluster.run_for_ms(20_000);
    let duration = (ChainId(DESTINATION), Duration::from_millis(2));
    cluster.get_chain(SOURCE).lock_state().lookup_durations.extend([duration]);
    set_minimum(&cluster, 5);
    cluster.wait_for_credits(DESTINATION, 1_001, 9 * ROUND);

    cluster.run_for_ms(30_000);
    cluster.get_chain(SOURCE).lock_state().lookup_count = 0;
    cluster.run_for_ms(30_000);
    let lookup_count = cluster.get_chain(SOURCE).lock_state().lookup_count;
    assert_eq!(lookup_count, 0);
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
    cluster.wait_for_credits(DESTINATION, 3, DELIVERY_TIMEOUT);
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
    cluster.wait_for_credits(DESTINATION, 3, DELIVERY_TIMEOUT);
}

/// The source holds the exit, and has stored that before `change_sequencers`.
fn check_held_exit(hold: fn(&mut Cluster), allow: fn(&Cluster)) {
    for replaced_chains in [&[][..], &[SOURCE], &[DESTINATION], &[SOURCE, DESTINATION]] {
        let mut cluster = Cluster::start();
        hold(&mut cluster);
        cluster.run_for_ms(100_000);
        for &chain in replaced_chains {
            cluster.get_chain(chain).leader.send_replace(Some(1));
        }
        cluster.run_for_ms(5_000);
        assert_eq!(cluster.list_arrivals(SOURCE), []);
        allow(&cluster);
        cluster.wait_for_credits(DESTINATION, 1, Duration::from_secs(3));
        cluster.run_for_ms(5_000);
        assert_eq!(cluster.get_chain(SOURCE).monitor.count_open_pairs(), 0);
    }
}

fn publish_unlisted_exit(cluster: &mut Cluster) {
    let mut withdrawal = build_withdrawal(DESTINATION, 5);
    withdrawal.payment.token = get_unlisted_token(SOURCE);
    cluster.publish_epoch(SOURCE, vec![withdrawal]);
}

fn accept_unlisted_token(cluster: &Cluster) {
    let tokens = Some([get_unlisted_token(SOURCE)].into());
    cluster.get_chain(DESTINATION).update_policy(|policy| policy.accepted_tokens = tokens);
}

#[test]
fn held_exit_is_credited_after_a_listing_or_a_policy_change_and_any_failover() {
    check_held_exit(publish_unlisted_exit, accept_unlisted_token);
    check_held_exit(publish_unlisted_exit, |cluster| {
        for chain in [DESTINATION, SOURCE] {
            cluster.list_token(chain, get_unlisted_token(SOURCE));
        }
    });
    let hold_small_exit = |cluster: &mut Cluster| {
        set_minimum(cluster, 9);
        cluster.run_for_ms(100);
        cluster.publish_exits(SOURCE, 1);
    };
    check_held_exit(hold_small_exit, |cluster| set_minimum(cluster, 5));
}

#[test]
fn exit_is_credited_although_its_destination_learns_of_the_listing_late() {
    let mut cluster = Cluster::start();
    publish_unlisted_exit(&mut cluster);
    cluster.list_token(SOURCE, get_unlisted_token(SOURCE));
    cluster.run_for_ms(60_000);
    cluster.wait_for_credits(DESTINATION, 0, Duration::ZERO);
    cluster.list_token(DESTINATION, get_unlisted_token(SOURCE));
    cluster.wait_for_credits(DESTINATION, 1, ROUND);
}

#[test]
fn first_exit_of_an_accepted_unlisted_token_waits_for_no_periodic_notice() {
    let mut cluster = Cluster::start();
    accept_unlisted_token(&cluster);
    cluster.run_for_ms(100);
    publish_unlisted_exit(&mut cluster);
    cluster.wait_for_credits(DESTINATION, 1, Duration::from_millis(100));
}

#[test]
fn source_reports_an_exit_that_is_allowed_while_no_relayer_runs() {
    let mut cluster = Cluster::start();
    set_minimum(&cluster, 9);
    cluster.run_for_ms(100);
    cluster.publish_exits(SOURCE, 1);
    cluster.run_for_ms(20_000);
    for relayer in [PRIMARY_RELAYER, OTHER_RELAYER] {
        cluster.simulation.set_paused(cluster.machines[&relayer], true);
    }
    assert_eq!(cluster.get_chain(SOURCE).monitor.list_late_pairs(), []);
    set_minimum(&cluster, 5);
    cluster.run_for_ms(2_000);
    for _ in 0..60 {
        cluster.run_for_ms(1_000);
        assert_eq!(cluster.get_chain(SOURCE).monitor.list_late_pairs()[0].start.0, 0);
    }
}

/// Publishes `gap_count` refused exits every 100 ms, each followed by an accepted one.
fn publish_alternating_exits(cluster: &mut Cluster, gap_count: usize, epoch_count: usize) {
    let withdrawals = [5, 9].map(|amount| build_withdrawal(DESTINATION, amount)).repeat(gap_count);
    for _ in 0..epoch_count {
        cluster.publish_epoch(SOURCE, withdrawals.clone());
        cluster.run_for_ms(100);
    }
}

/// 25,000 gaps a second are more than the notices hold.
#[test]
fn lost_bundles_are_repaired_while_accepted_and_refused_exits_alternate() {
    for (gap_count, lost_epoch_count) in [(500, 5), (500, 40), (2_500, 5), (2_500, 10)] {
        let mut cluster = Cluster::new();
        set_minimum(&cluster, 9);
        cluster.start_remaining_nodes();
        publish_alternating_exits(&mut cluster, gap_count, 100);
        cluster.get_chain(DESTINATION).lock_state().is_stalled = true;
        publish_alternating_exits(&mut cluster, gap_count, lost_epoch_count);
        cluster.get_chain(DESTINATION).leader.send_replace(Some(1));
        cluster.run_for_ms(1);
        cluster.get_chain(DESTINATION).lock_state().is_stalled = false;
        publish_alternating_exits(&mut cluster, gap_count, 30);
        cluster.wait_for_credits(DESTINATION, gap_count * (130 + lost_epoch_count), Duration::ZERO);
    }
}

#[test]
fn acknowledgements_keep_up_with_alternating_exits_at_the_default_quota() {
    let mut cluster = Cluster::new();
    set_minimum(&cluster, 9);
    cluster.start_remaining_nodes();
    for _ in 0..15 {
        publish_alternating_exits(&mut cluster, 1_000, 10);
        assert_eq!(cluster.get_chain(SOURCE).monitor.list_late_pairs(), []);
    }
}

#[test]
fn exits_that_a_destination_has_not_asked_for_never_leave_their_source() {
    let mut cluster = Cluster::start();
    let mut credit_count = 0;
    // The pair is new, then idle, and then has a new source sequencer.
    for (minimum, leader) in [(3, 0), (5, 0), (7, 1)] {
        let source = cluster.chains[SOURCE as usize].clone();
        source.leader.send_if_modified(|it| it.replace(leader) != Some(leader));
        set_minimum(&cluster, minimum);
        cluster.run_for_ms(100);
        let initial_count = source.monitor.count_pushed_exits();
        let withdrawals = [minimum - 1, minimum].map(|it| build_withdrawal(DESTINATION, it));
        cluster.publish_epoch(SOURCE, withdrawals.to_vec());
        cluster.wait_for_credits(DESTINATION, credit_count + 1, Duration::from_millis(100));
        cluster.run_for_ms(20_000);
        assert_eq!(source.monitor.count_pushed_exits() - initial_count, 1);
        set_minimum(&cluster, minimum - 1);
        credit_count += 2;
        cluster.wait_for_credits(DESTINATION, credit_count, ROUND);
        cluster.run_for_ms(60_000);
        assert_eq!(source.monitor.count_open_pairs(), 0);
    }
}
