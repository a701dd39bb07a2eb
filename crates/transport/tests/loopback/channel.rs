//! Duplex channels: order, closing, limits, backpressure and keepalive.

use buttonwood_transport::{Receiver, Sender};
use futures::FutureExt;

use super::*;

type Halves = (Sender<Vec<u8>>, Receiver<Vec<u8>>);

async fn open_channel(client: &Endpoint, server: &Endpoint) -> (Halves, Halves) {
    let mut incoming = server.accept::<Bytes>();
    let client_halves = client.open::<Bytes>(SERVER).await.unwrap();
    let (peer, sender, receiver) = incoming.next().await;
    assert_eq!(peer, client.get_record().record);
    (client_halves, (sender, receiver))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queued_messages_arrive_in_order_after_both_halves_are_dropped() {
    let (_, client, server) = start_pair().await;
    let ((sender, _), (_sender, mut receiver)) = open_channel(&client, &server).await;
    let build_message = |index: usize| vec![index as u8; 1 << (index % 23)];
    tokio::spawn(async move {
        for index in 0..46 {
            sender.send(&build_message(index)).await.unwrap();
        }
    });
    for index in 0..46 {
        assert!(receiver.receive().await.unwrap() == build_message(index));
    }
    assert!(matches!(receiver.receive().await, Err(TransportError::Closed { .. })));
}

#[tokio::test]
async fn dropped_sender_ends_only_its_direction() {
    let (_, client, server) = start_pair().await;
    let ((sender, mut responses), (responder, mut requests)) = open_channel(&client, &server).await;
    sender.try_send(&vec![1]).unwrap();
    drop(sender);
    assert_eq!(requests.receive().await, Ok(vec![1]));
    assert!(requests.receive().await.is_err());
    responder.try_send(&vec![2]).unwrap();
    assert_eq!(responses.receive().await, Ok(vec![2]));
    assert_eq!(responses.receive().now_or_never(), None);
    drop(responses);
    assert!(matches!(responder.wait_until_closed().await, TransportError::Closed { .. }));
}

#[tokio::test]
async fn oversized_message_is_refused_by_the_sender_and_by_the_receiver() {
    let (_, client, server) = start_pair().await;
    let mut incoming = server.accept::<Bytes<100>>();
    let (sender, _receiver) = client.open::<Bytes<200>>(SERVER).await.unwrap();
    let (_, _sender, mut receiver) = incoming.next().await;
    let expected = TransportError::TooLarge { size_bytes: 201, limit_bytes: 200 };
    assert_eq!(sender.try_send(&vec![0; 197]), Err(expected));
    sender.try_send(&vec![0; 96]).unwrap();
    sender.try_send(&vec![0; 97]).unwrap();
    assert_eq!(receiver.receive().await, Ok(vec![0; 96]));
    assert!(matches!(receiver.receive().await, Err(TransportError::Malformed { .. })));
}

#[tokio::test]
async fn slow_receiver_bounds_the_sender_and_is_not_declared_dead() {
    /// Both queues and the largest kernel buffers fit in this many messages.
    const MAX_MESSAGE_COUNT: usize = 1024;
    let (_, client, server) = start_pair().await;
    let ((sender, _receiver), (_sender, mut receiver)) = open_channel(&client, &server).await;
    let message = vec![7; 64 << 10];
    let mut message_count = 0;
    while let Ok(result) =
        tokio::time::timeout(2 * <Bytes>::PING_TIMEOUT, sender.send(&message)).await
    {
        result.unwrap();
        message_count += 1;
        assert!(message_count < MAX_MESSAGE_COUNT);
    }
    assert!(!sender.is_closed());
    for _ in 0..message_count {
        assert!(receiver.receive().await.unwrap() == message);
    }
}

#[tokio::test]
async fn try_send_fails_when_the_queue_is_full() {
    let (_, client, server) = start_pair().await;
    let ((sender, _receiver), _server_halves) = open_channel(&client, &server).await;
    let limit_bytes = <Bytes>::SEND_QUEUE_BYTES;
    sender.try_send(&vec![0; limit_bytes]).unwrap();
    let expected = TransportError::QueueFull { node: SERVER, limit_bytes };
    assert_eq!(sender.try_send(&vec![]), Err(expected));
}

#[tokio::test]
async fn keepalive_keeps_an_idle_channel_and_detects_a_partition_on_both_sides() {
    let (_, client, server) = start_pair().await;
    let proxy = Proxy::start(&client, SERVER).await;
    let ((sender, _receiver), (responder, _requests)) = open_channel(&client, &server).await;
    outlast_ping_timeout().await;
    assert!(!sender.is_closed() && !responder.is_closed());
    proxy.blocks_requests.send_replace(true);
    proxy.blocks_responses.send_replace(true);
    assert!(matches!(sender.wait_until_closed().await, TransportError::Unresponsive { .. }));
    assert!(matches!(responder.wait_until_closed().await, TransportError::Unresponsive { .. }));
}

#[tokio::test]
async fn connection_above_the_limit_closes_the_oldest() {
    let (_, client, server) = start_pair().await;
    let mut channels = Vec::new();
    for _ in 0..=<Bytes>::MAX_CONNECTIONS_PER_PEER {
        channels.push(open_channel(&client, &server).await);
    }
    let closed: Vec<_> = channels.iter().map(|(_, (sender, _))| sender.is_closed()).collect();
    assert_eq!(closed, [true, false, false, false, false]);
}
