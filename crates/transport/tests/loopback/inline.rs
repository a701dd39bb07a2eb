//! Channels and RPC handlers that have no task of their own.

use std::sync::Arc;

use buttonwood_transport::{InlineChannel, Receiver, Sender};
use tokio::sync::{Notify, mpsc};

use super::*;

type Inline = InlineChannel<Vec<u8>, Vec<u8>>;

/// Returns the client's end, which has a task, and the server's, which has none.
async fn open_channel(
    client: &Endpoint,
    server: &Endpoint,
) -> (Sender<Vec<u8>>, Receiver<Vec<u8>>, Inline) {
    let mut incoming = server.accept::<Bytes>();
    let (sender, receiver) = client.open::<Bytes>(SERVER).await.unwrap();
    (sender, receiver, incoming.next_inline().await.1)
}

async fn echo_messages(mut channel: Inline) {
    while let Ok(message) = channel.receive().await
        && channel.send(&message).await.is_ok()
    {}
}

#[tokio::test]
async fn messages_larger_than_both_queues_are_echoed_in_order_between_inline_channels() {
    let (_, client, server) = start_pair().await;
    let mut incoming = server.accept::<Bytes>();
    let mut channel = client.open_inline::<Bytes>(SERVER).await.unwrap();
    tokio::spawn(echo_messages(incoming.next_inline().await.1));
    let build_message = |index: usize| vec![index as u8; 1 << (index % 23)];
    // The message after one of 4 MiB waits for capacity.
    for indexes in [0..24, 24..48] {
        for index in indexes.clone() {
            channel.send(&build_message(index)).await.unwrap();
        }
        for index in indexes {
            assert!(channel.receive().await.unwrap() == build_message(index));
        }
    }
}

#[tokio::test]
async fn inline_channel_returns_the_queued_messages_before_the_end() {
    let (_, client, server) = start_pair().await;
    let (sender, _receiver, mut channel) = open_channel(&client, &server).await;
    (0..3).for_each(|index| sender.try_send(&vec![index]).unwrap());
    drop(sender);
    for index in 0..3 {
        assert_eq!(channel.receive().await, Ok(vec![index]));
    }
    assert!(matches!(channel.receive().await, Err(TransportError::Closed { .. })));
}

#[tokio::test]
async fn owner_that_takes_no_message_bounds_the_sender_and_is_not_declared_dead() {
    const MAX_MESSAGE_COUNT: usize = 1024;
    let (_, client, server) = start_pair().await;
    let (sender, _receiver, mut channel) = open_channel(&client, &server).await;
    let (message, mut message_count) = (vec![7; 64 << 10], 0);
    let fill_queues = async {
        while let Ok(result) =
            tokio::time::timeout(2 * <Bytes>::PING_TIMEOUT, sender.send(&message)).await
        {
            result.unwrap();
            message_count += 1;
            assert!(message_count < MAX_MESSAGE_COUNT);
        }
    };
    tokio::select! {
        () = fill_queues => {}
        error = channel.wait_until_closed() => panic!("the channel closed: {error}"),
    }
    for _ in 0..message_count {
        assert!(channel.receive().await.unwrap() == message);
    }
}

#[tokio::test]
async fn inline_channel_discards_the_received_messages_of_a_replaced_peer() {
    let (mut network, client, server) = start_pair().await;
    let (sender, _receiver, mut channel) = open_channel(&client, &server).await;
    // One write carries both.
    (0..2).for_each(|index| sender.try_send(&vec![index]).unwrap());
    assert_eq!(channel.receive().await, Ok(vec![0]));
    server.get_directory().insert_record(network.add_node(CLIENT, 9, "replacement.invalid:1"));
    let expected = TransportError::Replaced { node: CLIENT, incarnation: 9 };
    assert_eq!(channel.receive().await, Err(expected));
}

struct InlineCalls;

impl Service for InlineCalls {
    const ID: u8 = 101;
    const NAME: &str = "inline-calls";
    /// Whether the handler waits.
    type Request = bool;
    type Response = bool;
    const MAX_REQUEST_BYTES: usize = 1;
    const MAX_RESPONSE_BYTES: usize = 1;
    const RUNS_HANDLERS_INLINE: bool = true;

    fn is_allowed(_: NodeId, _: NodeId) -> bool {
        true
    }
}

#[tokio::test]
async fn waiting_inline_handler_delays_no_other_call_and_outlives_its_connection() {
    let (_, client, server) = start_pair().await;
    let (release, (event_sender, mut events)) =
        (Arc::new(Notify::new()), mpsc::unbounded_channel());
    let handler_release = release.clone();
    let handle_request = move |_, is_waiting| {
        let (release, events) = (handler_release.clone(), event_sender.clone());
        async move {
            if is_waiting {
                events.send("started").unwrap();
                release.notified().await;
                events.send("finished").unwrap();
            }
            is_waiting
        }
    };
    let serving = tokio::spawn(serve_rpc::<InlineCalls>(&server, handle_request));
    let client = RpcClient::<InlineCalls>::new(&client, SERVER);
    let start_waiting_call = || {
        let client = client.clone();
        tokio::spawn(async move { client.call(&true, LONG_TIMEOUT).await })
    };

    let call = start_waiting_call();
    assert_eq!(events.recv().await, Some("started"));
    assert_eq!(client.call(&false, LONG_TIMEOUT).await, Ok(false));
    release.notify_one();
    assert_eq!(call.await.unwrap(), Ok(true));
    assert_eq!(events.recv().await, Some("finished"));

    let call = start_waiting_call();
    assert_eq!(events.recv().await, Some("started"));
    serving.abort();
    assert!(call.await.unwrap().is_err());
    release.notify_one();
    assert_eq!(events.recv().await, Some("finished"));
}
