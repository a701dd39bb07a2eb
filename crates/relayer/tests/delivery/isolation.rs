//! A backlog, a relayer or a destination takes all that it can of a source. Times are simulated.

use std::time::Duration;

use buttonwood_delivery::wire::{
    AddressedMessage, DeliveryService, PeerMessage, RouterItem, RouterMessage, RouterRequest,
};
use buttonwood_node::NodeContext;
use buttonwood_protocol::testing::build_withdrawal;
use buttonwood_protocol::{ChainId, Gap, Position};

use crate::cluster::*;
use crate::mock_router::Counter;

#[test]
fn fresh_exits_overtake_a_backlog_which_still_arrives_once() {
    let mut cluster = Cluster::new();
    cluster.get_chain(DESTINATION).lock_state().is_slow = true;
    (0..150).for_each(|_| cluster.publish_exits(SOURCE, 1_000));
    cluster.get_chain(DESTINATION).leader.send_replace(None);
    cluster.start_remaining_nodes();
    cluster.get_chain(DESTINATION).leader.send_replace(Some(0));
    // The first is certified before the source has heard of the new sequencer.
    for position in (150_000..150_003).map(Position) {
        cluster.publish_exits(SOURCE, 1);
        cluster.run_for_ms(200);
        let credits = &cluster.get_chain(DESTINATION).lock_state().credits;
        assert!(credits.contains_key(&(ChainId(SOURCE), position)) && credits.len() < 150_000);
    }
    cluster.run_for_ms(1_500);
    cluster.wait_for_credits(DESTINATION, 150_003, Duration::ZERO);
    let arrivals = sort(cluster.list_arrivals(SOURCE));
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

/// Subscribes anew every 100 ms, says that it lacks every exit, and counts the bundles that it gets.
async fn run_greedy_destination(context: NodeContext, bundle_count: Counter) {
    let missing = PeerMessage::Missing(
        vec![Gap { start: Position(0), end: Gap::OPEN_END }],
        Default::default(),
    );
    let rejected = PeerMessage::Rejected(missing.get_ranges()[0]);
    let messages = [missing, rejected].map(|message| AddressedMessage {
        recipient: ChainId(SOURCE),
        is_watching: false,
        message,
    });
    let request = RouterRequest::Send { is_urgent: true, messages: messages.to_vec() };
    let mut senders = Vec::new();
    tokio::time::sleep(Duration::from_millis(100)).await;
    for router in [PRIMARY_RELAYER, OTHER_RELAYER, GATEWAYS[0]] {
        let (sender, mut receiver) =
            context.endpoint.open::<DeliveryService>(router).await.unwrap();
        let bundle_count = bundle_count.clone();
        tokio::spawn(async move {
            while let Ok(message) = receiver.receive().await {
                let items =
                    message.items.iter().filter(|it| matches!(it.1, RouterItem::Bundle { .. }));
                bundle_count.add(items.count());
            }
        });
        senders.push(sender);
    }
    loop {
        for sender in &senders {
            sender.send(&RouterRequest::Subscribe(Default::default())).await.unwrap();
            sender.send(&request).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn destination_that_always_lacks_an_exit_gets_it_twice_in_two_seconds_at_most() {
    let (mut cluster, bundle_count) = (Cluster::new(), Counter::default());
    let shared_count = bundle_count.clone();
    cluster.start_node(get_replica(DESTINATION, 0), move |context| {
        run_greedy_destination(context, shared_count.clone())
    });
    cluster.start_remaining_nodes();
    cluster.publish_exits(SOURCE, 10);
    cluster.run_for_ms(10_000);
    bundle_count.take();
    cluster.run_for_ms(20_000);
    let count = bundle_count.take();
    assert!((1..=20).contains(&count), "bundle_count={count}");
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
    cluster.publish_epoch(SOURCE, vec![build_withdrawal(OTHER_CHAIN, 5)]);
    cluster.get_chain(DESTINATION).leader.send_replace(Some(0));
    cluster.wait_for_credits(DESTINATION, 300, timeout);
}

#[test]
fn greedy_relayer_takes_no_lookup_from_another() {
    let mut cluster = Cluster::new();
    cluster.get_chain(OTHER_CHAIN).leader.send_replace(None);
    let everything = vec![Gap { start: Position(0), end: Gap::OPEN_END }];
    let items = [
        PeerMessage::Rejected(everything[0]),
        PeerMessage::Missing(everything, Default::default()),
    ];
    let items =
        Vec::from_iter(items.map(|message| (ChainId(OTHER_CHAIN), RouterItem::Message(message))));
    cluster.start_node(OTHER_RELAYER, move |context| {
        let message = RouterMessage { receipt_count: 0, items: items.clone() };
        async move {
            let mut incoming = context.endpoint.accept::<DeliveryService>();
            loop {
                let ((_, sender, _receiver), message) = (incoming.next().await, message.clone());
                tokio::spawn(async move {
                    while sender.send(&message).await.is_ok() {
                        tokio::time::sleep(Duration::from_millis(20)).await;
                    }
                });
            }
        }
    });
    check_catch_up(cluster, Duration::from_millis(450));
}

#[test]
fn destination_with_costly_lookups_gets_only_its_share_of_the_time() {
    check_catch_up(Cluster::new(), DELIVERY_TIMEOUT);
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
    cluster.wait_for_credits(DESTINATION, 30, DELIVERY_TIMEOUT);
    cluster.get_chain(SOURCE).lock_state().lookup_durations.clear();
    cluster.wait_for_credits(OTHER_CHAIN, 30, outage);
}
