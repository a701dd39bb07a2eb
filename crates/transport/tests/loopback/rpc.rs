//! RPC: multiplexing, timeouts, limits, failure detection and reconnection.

use tokio::task::JoinSet;

use super::*;

/// A server that echoes an empty request at once, and holds the others until `release` is set.
struct HoldingServer {
    release: watch::Sender<bool>,
    request_count: watch::Receiver<usize>,
}

impl HoldingServer {
    /// A held request is answered with its first 8 bytes, repeated `repeat_count` times.
    fn start(server: &Endpoint, repeat_count: usize) -> Self {
        let (release, is_released) = watch::channel(false);
        let (counter, request_count) = watch::channel(0);
        tokio::spawn(serve_rpc::<Bytes>(server, move |peer, request: Vec<u8>| {
            assert_eq!(peer.node, CLIENT);
            counter.send_modify(|count| *count += 1);
            let mut is_released = is_released.clone();
            async move {
                if request.is_empty() {
                    return request;
                }
                is_released.wait_for(|is_released| *is_released).await.unwrap();
                request[..8].repeat(repeat_count)
            }
        }));
        Self { release, request_count }
    }

    async fn wait_for_requests(&mut self, expected_count: usize) {
        self.request_count.wait_for(|count| *count >= expected_count).await.unwrap();
    }
}

/// Each task returns whether its response starts with its own index.
fn spawn_calls(
    client: &RpcClient<Bytes>,
    call_count: u64,
    request_bytes: usize,
) -> JoinSet<Result<bool, TransportError>> {
    let calls = (0..call_count).map(|index| {
        let client = client.clone();
        async move {
            let request = index.to_le_bytes().repeat(request_bytes / 8);
            Ok(client.call(&request, LONG_TIMEOUT).await?.starts_with(&request[..8]))
        }
    });
    calls.collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_get_their_own_responses() {
    let (_, client, server) = start_pair().await;
    serve_echo(&server);
    let client = RpcClient::<Bytes>::new(&client, SERVER);
    assert_eq!(spawn_calls(&client, 10_000, 64).join_all().await, vec![Ok(true); 10_000]);
}

#[tokio::test]
async fn long_polls_neither_block_other_calls_nor_close_the_connection() {
    let (_, client, server) = start_pair().await;
    let mut server = HoldingServer::start(&server, 1);
    let client = RpcClient::<Bytes>::new(&client, SERVER);
    let calls = spawn_calls(&client, 5000, 8);
    server.wait_for_requests(5000).await;
    assert_eq!(client.call(&vec![], LONG_TIMEOUT).await, Ok(vec![]));
    outlast_ping_timeout().await;
    server.release.send_replace(true);
    assert_eq!(calls.join_all().await, vec![Ok(true); 5000]);
}

#[tokio::test]
async fn late_response_does_not_reach_another_call() {
    let (_, client, server) = start_pair().await;
    let mut server = HoldingServer::start(&server, 1);
    let client = RpcClient::<Bytes>::new(&client, SERVER);
    client.connect().await.unwrap();
    let timeout = Duration::from_millis(10);
    let expected = TransportError::Timeout { node: SERVER, timeout };
    assert_eq!(client.call(&vec![9; 8], timeout).await, Err(expected));
    let calls = spawn_calls(&client, 1, 8);
    server.wait_for_requests(2).await;
    server.release.send_replace(true);
    assert_eq!(calls.join_all().await, [Ok(true)]);
}

#[tokio::test]
async fn running_requests_are_bounded_and_the_server_is_not_declared_dead() {
    let (_, client, server) = start_pair().await;
    let mut server = HoldingServer::start(&server, 1);
    let calls = spawn_calls(&RpcClient::new(&client, SERVER), 20, 1 << 20);
    server.wait_for_requests(3).await;
    outlast_ping_timeout().await;
    assert_eq!(*server.request_count.borrow(), 3);
    server.release.send_replace(true);
    assert_eq!(calls.join_all().await, vec![Ok(true); 20]);
}

/// As [`Bytes`], with a handler that charges each request.
struct ChargedBytes;

impl Service for ChargedBytes {
    const ID: u8 = <Bytes>::ID;
    const NAME: &str = <Bytes>::NAME;
    type Request = Vec<u8>;
    type Response = Vec<u8>;
    const MAX_REQUEST_BYTES: usize = <Bytes>::MAX_REQUEST_BYTES;
    const MAX_RESPONSE_BYTES: usize = <Bytes>::MAX_RESPONSE_BYTES;
    const MAX_IN_FLIGHT_BYTES: usize = <Bytes>::MAX_IN_FLIGHT_BYTES;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        <Bytes>::is_allowed(client, server)
    }

    fn is_charged_by_handler(_: &Vec<u8>) -> bool {
        true
    }
}

#[tokio::test]
async fn running_requests_that_their_handler_charges_do_not_block_the_connection() {
    const CALL_COUNT: usize = 20;
    let (_, client, server) = start_pair().await;
    let barrier = std::sync::Arc::new(tokio::sync::Barrier::new(CALL_COUNT));
    tokio::spawn(serve_rpc::<ChargedBytes>(&server, move |_, request: Vec<u8>| {
        let (barrier, response) = (barrier.clone(), request[..8].to_vec());
        async move {
            barrier.wait().await;
            response
        }
    }));
    let calls = spawn_calls(&RpcClient::new(&client, SERVER), CALL_COUNT as u64, 1 << 20);
    assert_eq!(calls.join_all().await, vec![Ok(true); CALL_COUNT]);
}

#[tokio::test]
async fn responses_above_the_send_queue_limit_are_discarded() {
    let (_, client, server) = start_pair().await;
    let mut server = HoldingServer::start(&server, (1 << 20) / 8);
    let client = RpcClient::<Bytes>::new(&client, SERVER);
    let calls = spawn_calls(&client, 100, 8);
    server.wait_for_requests(100).await;
    server.release.send_replace(true);
    let results = calls.join_all().await;
    let overloaded = Err(TransportError::Overloaded { node: SERVER });
    assert!(results.iter().all(|result| [Ok(true), overloaded.clone()].contains(result)));
    assert!(results.contains(&Ok(true)) && results.contains(&overloaded));
    assert_eq!(client.call(&vec![], LONG_TIMEOUT).await, Ok(vec![]));
}

#[tokio::test]
async fn oversized_request_or_response_fails_only_its_call() {
    let (_, client, server) = start_pair().await;
    tokio::spawn(serve_rpc::<Bytes<100>>(&server, |_, request| async move { request.repeat(2) }));
    let client = RpcClient::<Bytes<100>>::new(&client, SERVER);
    for (request_bytes, size_bytes) in [(200, 204), (60, 124)] {
        let expected = TransportError::TooLarge { size_bytes, limit_bytes: 100 };
        assert_eq!(client.call(&vec![0; request_bytes], LONG_TIMEOUT).await, Err(expected));
    }
    assert_eq!(client.call(&vec![1], LONG_TIMEOUT).await, Ok(vec![1, 1]));
}

#[tokio::test]
async fn client_fails_waiting_calls_and_reconnects_after_a_restart() {
    let (network, client, server) = start_pair().await;
    let mut holding_server = HoldingServer::start(&server, 1);
    let client = RpcClient::<Bytes>::new(&client, SERVER);
    let calls = spawn_calls(&client, 1, 8);
    holding_server.wait_for_requests(1).await;
    server.close().await;
    serve_echo(&network.restart_endpoint(SERVER).await);
    assert!(matches!(calls.join_all().await[..], [Err(TransportError::Closed { .. })]));
    assert_eq!(client.call(&vec![1], LONG_TIMEOUT).await, Ok(vec![1]));
}

#[tokio::test]
async fn one_way_partition_is_detected_in_either_direction() {
    let (_, client, server) = start_pair().await;
    serve_echo(&server);
    let proxy = Proxy::start(&client, SERVER).await;
    let client = RpcClient::<Bytes>::new(&client, SERVER);
    for direction in [&proxy.blocks_requests, &proxy.blocks_responses] {
        assert_eq!(client.call(&vec![1], LONG_TIMEOUT).await, Ok(vec![1]));
        direction.send_replace(true);
        let result = client.call(&vec![2], LONG_TIMEOUT).await;
        assert!(matches!(result, Err(TransportError::Unresponsive { .. })));
        direction.send_replace(false);
    }
}
