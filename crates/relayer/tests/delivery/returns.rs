//! Accepted exits beside a backlog of returns, through failovers, changes of the filter and faults of gateways.
//! Times are simulated.

use std::time::Duration;

use buttonwood_protocol::testing::{TOKEN, build_withdrawal};
use buttonwood_protocol::{Amount, ChainId, Exit, Gap, PaymentTerms, Position, Withdrawal};

use crate::cluster::*;
use crate::mock_router::run_mock_router;
use crate::random_faults::{get_seed_count, lose_messages};

/// That of `status`.
const MAX_CREDIT_DELAY: Duration = Duration::from_secs(12);
/// An older exit has to be in its source's report, unless the source's sequencer is younger.
const MAX_UNREPORTED_AGE: Duration = Duration::from_secs(6);
/// The load lasts for this long, and its returns take twice as long.
const LOAD_SECONDS: u64 = 30;
const MINIMUM: u128 = 5;

fn build_returnable(amount: u128) -> Withdrawal {
    let mut withdrawal = build_withdrawal(DESTINATION, amount);
    withdrawal.payment.terms = PaymentTerms::Returnable;
    withdrawal
}

fn set_minimum(cluster: &Cluster, amount: u128) {
    let chain = cluster.get_chain(DESTINATION);
    chain.update_policy(|policy| _ = policy.minimum_amounts.insert(TOKEN, Amount(amount)));
}

fn start_cluster(seed: u64, returns_per_second: usize) -> Cluster {
    let mut cluster = Cluster::with_seed(seed);
    match seed % 5 {
        0 => cluster.disable_gateways(),
        1 => cluster.start_node(GATEWAYS[0], |context| run_mock_router(context, lose_messages)),
        _ => {}
    }
    cluster.get_chain(DESTINATION).lock_state().returns_per_second =
        Some(returns_per_second as u16);
    set_minimum(&cluster, MINIMUM);
    cluster.start_remaining_nodes();
    let gateways = GATEWAYS.map(|node| cluster.machines[&node]);
    let replicas = [0, 1, 2].map(|index| cluster.machines[&get_replica(SOURCE, index)]);
    match seed % 5 {
        2 => cluster.simulation.set_paused(gateways[0], true),
        3 => cluster.simulation.block_links(&replicas, &gateways),
        _ => {}
    }
    cluster
}

/// The exits that are not claimed, each with the time at which it was published or last refused.
#[derive(Default)]
struct Checker {
    waiting: Vec<(Exit, Duration, Duration)>,
    failover_time: Duration,
}

impl Checker {
    fn publish_epoch(&mut self, cluster: &mut Cluster, source: u32, withdrawals: Vec<Withdrawal>) {
        cluster.publish_epoch(source, withdrawals);
        let (state, now) =
            (cluster.get_chain(source).lock_state(), cluster.simulation.get_elapsed());
        let exits = state.history.last().unwrap().log.get_exits();
        self.waiting.extend(exits.iter().map(|exit| (*exit, now, now)));
    }

    fn check_exits(&mut self, cluster: &Cluster, seed: u64) {
        let (registry, now) = (cluster.get_registry(), cluster.simulation.get_elapsed());
        let late_starts = cluster.get_chain(SOURCE).lock_state().late_starts.clone();
        let state = cluster.get_chain(DESTINATION).lock_state();
        self.waiting.retain(|(it, ..)| !state.credits.contains_key(&(it.source, it.position)));
        for (exit, published_at, refused_at) in &mut self.waiting {
            if !state.accepts_exit(exit, &registry) {
                *refused_at = now;
            }
            assert!(now - *refused_at < MAX_CREDIT_DELAY, "seed {seed}: accepted {exit:?}");
            if exit.source == ChainId(SOURCE)
                && exit.payment.terms.is_returnable()
                && now - self.failover_time.max(*published_at) > MAX_UNREPORTED_AGE
            {
                let is_reported = late_starts.iter().any(|start| *start <= exit.position);
                assert!(is_reported, "seed {seed}: {late_starts:?} at {now:?} lack {exit:?}");
            }
        }
    }
}

fn run_seed(seed: u64) {
    let rate = [2_000, 2, 100][(seed / 5 % 3) as usize];
    let (mut cluster, mut checker) = (start_cluster(seed, rate), Checker::default());
    let (mut exit_count, mut fault_count) = (0, 0);
    for second in 0.. {
        let mut draw = |count: u64| cluster.simulation.draw_random(0..=count - 1);
        let (action, replica, delay_ms) = (draw(5), draw(3) as u8, draw(30));
        if second < LOAD_SECONDS {
            let mut withdrawals = vec![build_returnable(1); rate];
            withdrawals.extend([build_returnable(MINIMUM); 100]);
            withdrawals.extend([3, MINIMUM].map(build_returnable));
            withdrawals.extend([1, 3, MINIMUM].map(|it| build_withdrawal(DESTINATION, it)));
            let offset = draw(withdrawals.len() as u64) as usize;
            withdrawals.rotate_left(offset);
            exit_count += withdrawals.len() + rate;
            checker.publish_epoch(&mut cluster, SOURCE, withdrawals);
            checker.publish_epoch(&mut cluster, OTHER_CHAIN, vec![build_returnable(1); rate]);
        }
        cluster.run_for_ms(delay_ms);
        if second < LOAD_SECONDS + 10 && second % 7 == 6 {
            fault_count += 1;
            match action {
                0 | 1 => {
                    cluster.get_chain(SOURCE).leader.send_replace(Some(replica));
                    checker.failover_time = cluster.simulation.get_elapsed();
                }
                2 => _ = cluster.get_chain(DESTINATION).leader.send_replace(Some(replica)),
                3 => cluster.get_chain(DESTINATION).lock_state().drop_count = 2,
                _ => set_minimum(&cluster, MINIMUM),
            }
        }
        if [20, LOAD_SECONDS + 5].contains(&second) {
            set_minimum(&cluster, 2);
        }
        cluster.run_for_ms(1_000 - delay_ms);
        checker.check_exits(&cluster, seed);
        let returnable = checker.waiting.iter().filter(|it| it.0.payment.terms.is_returnable());
        match returnable.count() {
            0 if second > LOAD_SECONDS + 20 => break,
            count => {
                assert!(second < 5 * LOAD_SECONDS, "seed {seed}: {count} exits have not ended")
            }
        }
    }
    // More repeats would get an honest source suspended.
    let arrival_count = cluster.get_chain(DESTINATION).lock_state().arrivals.len();
    let max_count = exit_count + (1 + fault_count) * 2 * (rate + 200);
    assert!(arrival_count <= max_count, "seed {seed}: {arrival_count} arrivals of {exit_count}");
}

/// The remainder of a seed by 5 selects the gateways' fault.
fn run_seeds(first: u64) {
    (first..get_seed_count(15)).step_by(5).for_each(run_seed);
}

#[test]
fn returns_end_and_delay_no_accepted_exit_without_a_gateway() {
    run_seeds(0);
}

#[test]
fn returns_end_and_delay_no_accepted_exit_beside_a_lossy_gateway() {
    run_seeds(1);
}

#[test]
fn returns_end_and_delay_no_accepted_exit_beside_a_paused_gateway() {
    run_seeds(2);
}

#[test]
fn returns_end_and_delay_no_accepted_exit_of_a_source_that_reaches_no_gateway() {
    run_seeds(3);
}

#[test]
fn returns_end_and_delay_no_accepted_exit() {
    run_seeds(4);
}

/// Publishes 100,000 returnable exits of amount 1, and then a returnable and a final one of amount 3.
fn publish_backlog(cluster: &mut Cluster) {
    (0..20).for_each(|_| {
        cluster.publish_epoch(SOURCE, vec![build_returnable(1); 5_000]);
        cluster.run_for_ms(100);
    });
    cluster.publish_epoch(SOURCE, vec![build_returnable(3), build_withdrawal(DESTINATION, 3)]);
}

#[track_caller]
fn wait_for_last_exits(cluster: &mut Cluster, timeout: Duration) {
    let chain = cluster.chains[DESTINATION as usize].clone();
    let are_credited = || {
        let keys = [100_000, 100_001].map(|it| (ChainId(SOURCE), Position(it)));
        keys.iter().all(|key| chain.lock_state().credits.contains_key(key))
    };
    cluster.simulation.run_until(timeout, |_| are_credited());
    assert!(are_credited(), "no credits after {timeout:?}");
}

#[test]
fn a_change_of_the_filter_releases_the_last_exits_of_a_backlog_of_returns() {
    for (seed, has_failover) in (0..5).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut cluster = start_cluster(seed, 100);
        publish_backlog(&mut cluster);
        cluster.run_for_ms(45_000);
        if has_failover {
            cluster.get_chain(SOURCE).leader.send_replace(None);
            cluster.run_for_ms(100);
        }
        set_minimum(&cluster, 2);
        cluster.run_for_ms(100);
        cluster.get_chain(SOURCE).leader.send_if_modified(|it| it.replace(0).is_none());
        wait_for_last_exits(&mut cluster, MAX_CREDIT_DELAY);
    }
}

#[test]
fn the_accepted_exits_that_release_0_4_0_has_postponed_need_no_budget() {
    let mut cluster = Cluster::new();
    publish_backlog(&mut cluster);
    let span = Gap { start: Position(0), end: Position(100_002) };
    {
        let progress = &mut cluster.get_chain(SOURCE).lock_state().progress;
        (progress.end, progress.postponed) = (span.end, vec![(ChainId(DESTINATION), span)]);
    }
    set_minimum(&cluster, 2);
    cluster.start_remaining_nodes();
    wait_for_last_exits(&mut cluster, DELIVERY_TIMEOUT);
    cluster.wait_for_credits(DESTINATION, 100_002, Duration::from_secs(60));
}

#[test]
fn a_source_keeps_nothing_of_a_pair_whose_refused_exits_are_all_returned() {
    let mut cluster = start_cluster(4, 2_000);
    publish_backlog(&mut cluster);
    cluster.publish_epoch(SOURCE, vec![build_returnable(1)]);
    set_minimum(&cluster, 2);
    cluster.run_for_ms(40_000);
    cluster.get_chain(SOURCE).leader.send_replace(Some(1));
    cluster.wait_for_credits(DESTINATION, 100_003, Duration::from_secs(20));
    cluster.run_for_ms(60_000);
    let progress = cluster.get_chain(SOURCE).lock_state().progress.clone();
    assert_eq!((progress.unacknowledged, progress.held, progress.postponed), Default::default());
}
