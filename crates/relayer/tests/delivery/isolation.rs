//! A backlog, a relayer or a destination takes all that it can of a source. Times are simulated.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use buttonwood_delivery::wire::{
    ForwardedSubscription, PublisherRequest, PublisherService, RelayRequest, SubscriptionService,
};
use buttonwood_delivery::{CREDIT_WINDOW, DeliveryPath, Subscription};
use buttonwood_node::NodeContext;
use buttonwood_protocol::testing::build_withdrawal;
use buttonwood_protocol::{ChainId, Position};

use crate::cluster::*;

#[test]
fn fresh_exits_overtake_a_backlog_which_still_arrives_in_order() {
    let mut cluster = Cluster::new();
    cluster.get_chain(DESTINATION).lock_state().is_slow = true;
    (0..150).for_each(|_| cluster.publish_exits(SOURCE, 1_000));
    cluster.get_chain(DESTINATION).leader.send_replace(None);
    cluster.start_remaining_nodes();
    cluster.get_chain(DESTINATION).leader.send_replace(Some(0));
    // The first is certified before the subscription has reached the source.
    for position in (150_000..150_003).map(Position) {
        cluster.publish_exits(SOURCE, 1);
        cluster.run_for_ms(200);
        let credits = &cluster.get_chain(DESTINATION).lock_state().credits;
        assert!(credits.contains_key(&(ChainId(SOURCE), position)) && credits.len() < 150_000);
    }
    cluster.run_for_ms(1_500);
    cluster.wait_for_credits(DESTINATION, 150_003, Duration::ZERO);
    let arrivals = cluster.list_arrivals(SOURCE, DeliveryPath::Subscription);
    assert!(arrivals.into_iter().eq(0..150_003));
}

#[test]
fn exit_that_found_the_window_full_overtakes_the_backlog_once_credit_returns() {
    let mut cluster = Cluster::start();
    cluster.get_chain(DESTINATION).lock_state().is_stalled = true;
    for _ in 0..100 {
        cluster.publish_exits(SOURCE, 1_000);
        cluster.run_for_ms(200);
    }
    cluster.publish_exits(SOURCE, 1);
    let mut state = cluster.get_chain(DESTINATION).lock_state();
    (state.is_stalled, state.is_slow) = (false, true);
    drop(state);
    cluster.run_for_ms(900);
    let credits = &cluster.get_chain(DESTINATION).lock_state().credits;
    assert!(credits.contains_key(&(ChainId(SOURCE), Position(100_000))) && credits.len() < 100_000);
}

/// Subscribes to [`SOURCE`] from position 0 after `delay_ms` and then every 50 ms, `subscription_count` times
/// in all, and counts the exits of fresh bundles.
async fn resubscribe_repeatedly(
    context: NodeContext,
    fresh_count: Arc<AtomicUsize>,
    delay_ms: u64,
    subscription_count: usize,
) {
    tokio::time::sleep(Duration::from_millis(delay_ms)).await;
    let (sender, mut receiver) =
        context.endpoint.open::<SubscriptionService>(PRIMARY_RELAYER).await.unwrap();
    tokio::spawn(async move {
        while let Ok(deliveries) = receiver.receive().await {
            let fresh = deliveries.iter().filter(|delivery| delivery.is_fresh);
            fresh_count.fetch_add(fresh.map(|it| it.bundle.exits.len()).sum(), Ordering::Relaxed);
        }
    });
    let subscription = Subscription::from_cursor(1, CREDIT_WINDOW, Position(0));
    let (filter, subscriptions) = (Default::default(), vec![(ChainId(SOURCE), subscription)]);
    let request = RelayRequest::Subscribe { filter, subscriptions };
    for _ in 0..subscription_count {
        if sender.send(&request).await.is_err() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    std::future::pending().await
}

#[test]
fn a_successor_gets_the_fresh_exits_that_went_to_the_previous_sequencer() {
    let [first_count, total_count] = [1, 2].map(|subscription_count| {
        let (mut cluster, fresh_count) = (Cluster::new(), Arc::new(AtomicUsize::new(0)));
        let shared_count = fresh_count.clone();
        cluster.start_node(get_replica(DESTINATION, 0), move |context| {
            resubscribe_repeatedly(context, shared_count.clone(), 5_000, subscription_count)
        });
        cluster.start_remaining_nodes();
        for interval_ms in [4_000, 3_000] {
            cluster.publish_exits(SOURCE, 10);
            cluster.run_for_ms(interval_ms);
        }
        fresh_count.load(Ordering::Relaxed)
    });
    assert_eq!((first_count, total_count), (10, 20));
}

#[test]
fn resubscriptions_get_each_recent_exit_at_most_twice() {
    let (mut cluster, fresh_count) = (Cluster::new(), Arc::new(AtomicUsize::new(0)));
    let shared_count = fresh_count.clone();
    cluster.start_node(get_replica(DESTINATION, 0), move |context| {
        resubscribe_repeatedly(context, shared_count.clone(), 200, usize::MAX)
    });
    cluster.start_remaining_nodes();
    for _ in 0..40 {
        cluster.publish_exits(SOURCE, 10);
        cluster.run_for_ms(200);
    }
    let fresh_count = fresh_count.load(Ordering::Relaxed);
    assert!((1..=2 * 400).contains(&fresh_count), "fresh_count={fresh_count}");
}

/// Asks [`SOURCE`] again and again for all of its exits to [`OTHER_CHAIN`].
async fn run_greedy_relayer(context: NodeContext) {
    let forwarded = ForwardedSubscription {
        destination: ChainId(OTHER_CHAIN),
        path: DeliveryPath::Subscription,
        filter_index: 0,
        subscription: Subscription::from_cursor(1, CREDIT_WINDOW, Position(0)),
    };
    let (filters, subscriptions) = (vec![Default::default()], vec![forwarded]);
    let request = PublisherRequest { filters, subscriptions, ..Default::default() };
    loop {
        let channel = context.endpoint.open::<PublisherService>(get_replica(SOURCE, 0)).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
        while let Ok((sender, _)) = &channel
            && sender.send(&request).await.is_ok()
        {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

/// [`DESTINATION`] is 300 epochs behind, which take 1 ms each to read. Those for [`OTHER_CHAIN`]
/// take 100 ms.
fn check_catch_up(mut cluster: Cluster, timeout: Duration) {
    cluster.get_chain(DESTINATION).leader.send_replace(None);
    for (destination, duration_ms) in [(OTHER_CHAIN, 100), (DESTINATION, 1)] {
        (0..300)
            .for_each(|_| cluster.publish_epoch(SOURCE, vec![build_withdrawal(destination, 5)]));
        let durations = &mut cluster.get_chain(SOURCE).lock_state().lookup_durations;
        durations.insert(ChainId(destination), Duration::from_millis(duration_ms));
    }
    cluster.start_remaining_nodes();
    // This makes it the source's busiest destination.
    cluster.publish_epoch(SOURCE, vec![build_withdrawal(OTHER_CHAIN, 5)]);
    cluster.get_chain(DESTINATION).leader.send_replace(Some(0));
    cluster.wait_for_credits(DESTINATION, 300, timeout);
}

#[test]
fn greedy_relayer_takes_no_lookup_from_another() {
    let mut cluster = Cluster::new();
    cluster.get_chain(OTHER_CHAIN).leader.send_replace(None);
    cluster.start_node(OTHER_RELAYER, run_greedy_relayer);
    check_catch_up(cluster, Duration::from_millis(450));
}

#[test]
fn destination_with_costly_lookups_gets_only_its_share_of_the_time() {
    check_catch_up(Cluster::new(), SUBSCRIPTION_TIMEOUT);
}

#[test]
fn lookup_that_waits_for_an_object_store_delays_no_other_destination() {
    let mut cluster = Cluster::new();
    for destination in [OTHER_CHAIN, DESTINATION] {
        cluster.get_chain(destination).leader.send_replace(None);
        (0..30).for_each(|_| cluster.publish_epoch(SOURCE, vec![build_withdrawal(destination, 5)]));
    }
    let outage = Duration::from_secs(20);
    cluster.get_chain(SOURCE).lock_state().lookup_durations.insert(ChainId(OTHER_CHAIN), outage);
    cluster.start_remaining_nodes();
    cluster.get_chain(OTHER_CHAIN).leader.send_replace(Some(0));
    cluster.simulation.run_for(Duration::from_secs(2));
    cluster.get_chain(DESTINATION).leader.send_replace(Some(0));
    cluster.wait_for_credits(DESTINATION, 30, SUBSCRIPTION_TIMEOUT);
    cluster.get_chain(SOURCE).lock_state().lookup_durations.clear();
    cluster.wait_for_credits(OTHER_CHAIN, 30, outage);
}
