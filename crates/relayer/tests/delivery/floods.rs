//! One node sends as fast as its peer reads, while other chains' exits are credited.

use std::time::Duration;

use buttonwood_delivery::wire::{
    AddressedMessage, DeliveryService, PeerMessage, RouterMessage, RouterRequest,
};
use buttonwood_node::NodeContext;
use buttonwood_protocol::testing::build_withdrawal;
use buttonwood_protocol::{ChainId, Gap, NodeId, Position, measure_encoding};
use buttonwood_transport::{Message, Sender};

use crate::cluster::*;
use crate::lying_nodes::build_push;
use crate::mock_router::Counter;

const EXIT_COUNT: usize = 20;
const EXIT_INTERVAL_MS: u64 = 200;
/// As without a flood.
const CREDIT_TIMEOUT: Duration = Duration::from_millis(40);

/// Adds `weight` for each message that is sent, until the connection ends.
async fn send_repeatedly<T: Message>(
    counter: &Counter,
    sender: &Sender<T>,
    message: &T,
    weight: usize,
) {
    while sender.send(message).await.is_ok() {
        counter.add(weight);
    }
}

/// Runs `flood` as `node`. After its burst, the counter must grow at about `expected_rate` a second,
/// and each exit from [`SOURCE`] to [`DESTINATION`] must be credited as without the flood.
fn check_flood<F: Future<Output = ()> + Send + 'static>(
    mut cluster: Cluster,
    (node, expected_rate): (NodeId, usize),
    flood: impl Fn(NodeContext, Counter) -> F + Clone + Send + 'static,
) {
    let counter = Counter::default();
    let shared_counter = counter.clone();
    cluster.start_node(node, move |context| flood(context, shared_counter.clone()));
    cluster.start_remaining_nodes();
    cluster.run_for_ms(2_000);
    counter.take();
    let started_at = cluster.simulation.get_elapsed();
    for count in 1..=EXIT_COUNT {
        cluster.publish_exits(SOURCE, 1);
        cluster.wait_for_credits(DESTINATION, count, CREDIT_TIMEOUT);
        cluster.run_for_ms(EXIT_INTERVAL_MS);
    }
    let elapsed = cluster.simulation.get_elapsed() - started_at;
    let rate = counter.take() as f64 / elapsed.as_secs_f64();
    let ratio = rate / expected_rate as f64;
    assert!((0.5..1.25).contains(&ratio), "the rate is {rate}; expected {expected_rate}");
}

/// [`OTHER_CHAIN`] sends `request` to the relayer of [`SOURCE`]. Each counts as `weight`.
fn check_request_flood(
    cluster: Cluster,
    request: RouterRequest,
    weight: usize,
    expected_rate: usize,
) {
    let flood = move |context: NodeContext, counter: Counter| {
        let request = request.clone();
        async move {
            loop {
                tokio::time::sleep(Duration::from_millis(20)).await;
                let channel = context.endpoint.open::<DeliveryService>(PRIMARY_RELAYER).await;
                let Ok((sender, mut receiver)) = channel else { continue };
                tokio::spawn(async move { while receiver.receive().await.is_ok() {} });
                sender.send(&RouterRequest::Subscribe(Default::default())).await.unwrap();
                send_repeatedly(&counter, &sender, &request, weight).await;
            }
        }
    };
    check_flood(cluster, (get_replica(OTHER_CHAIN, 0), expected_rate), flood);
}

#[test]
fn relayer_reads_4_mib_of_messages_a_second_from_a_chain() {
    let ranges = (0..2_000).map(|it| Gap { start: Position(2 * it), end: Position(2 * it + 1) });
    let ranges = Vec::from_iter(ranges);
    for (recipient, message) in [
        (DESTINATION, PeerMessage::Notice(ranges.clone())),
        (SOURCE, PeerMessage::Notice(ranges.clone())),
        (SOURCE, PeerMessage::Missing(ranges, Default::default())),
    ] {
        let messages =
            vec![AddressedMessage { recipient: ChainId(recipient), is_watching: true, message }];
        let request = RouterRequest::Send { is_urgent: true, messages };
        let size_bytes = measure_encoding(&request);
        check_request_flood(Cluster::new(), request, size_bytes, 4 << 20);
    }
}

#[test]
fn relayer_reads_8192_pushes_a_second_from_a_chain() {
    let mut cluster = Cluster::new();
    cluster.publish_epoch(OTHER_CHAIN, vec![build_withdrawal(SOURCE, 5)]);
    let push = build_push(&cluster.get_chain(OTHER_CHAIN).lock_state().history[0], 1);
    check_request_flood(cluster, push, 1, 8_192);
}

#[test]
fn relayer_reads_16_subscriptions_a_second_from_a_chain() {
    // A large one, so that the socket's buffers hold few.
    let blocked_sources = (0..10_000).map(ChainId).collect();
    let subscription =
        buttonwood_delivery::wire::Subscription { blocked_sources, ..Default::default() };
    check_request_flood(Cluster::new(), RouterRequest::Subscribe(subscription), 1, 16);
}

#[test]
fn sequencer_connects_once_in_four_seconds_to_a_relayer_that_closes_each_connection() {
    let (mut cluster, counter) = (Cluster::new(), Counter::default());
    let shared_counter = counter.clone();
    cluster.start_node(PRIMARY_RELAYER, move |context| {
        let counter = shared_counter.clone();
        async move {
            let mut incoming = context.endpoint.accept::<DeliveryService>();
            loop {
                counter.add((incoming.next().await.0.node == get_replica(SOURCE, 0)).into());
            }
        }
    });
    cluster.start_remaining_nodes();
    cluster.run_for_ms(10_000);
    counter.take();
    for count in 1..=100 {
        cluster.publish_exits(SOURCE, 1);
        cluster.wait_for_credits(DESTINATION, count, Duration::from_millis(100));
        cluster.run_for_ms(400);
    }
    assert!((8..14).contains(&counter.take()));
}

#[test]
fn sequencer_reads_20000_messages_a_second_from_a_relayer() {
    for chain in [SOURCE, DESTINATION] {
        let flood = move |context: NodeContext, counter: Counter| async move {
            let mut incoming = context.endpoint.accept::<DeliveryService>();
            loop {
                let (peer, sender, _receiver) = incoming.next().await;
                if peer.node.get_chain() == Some(ChainId(chain)) {
                    send_repeatedly(&counter, &sender, &RouterMessage::default(), 1).await;
                }
            }
        };
        check_flood(Cluster::new(), (OTHER_RELAYER, 20_000), flood);
    }
}
