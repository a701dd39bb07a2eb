//! Tests of the public API over loopback sockets, and the services and helpers that they share.

mod channel;
mod credentials;
mod fencing;
mod group;
mod inline;
mod rpc;
mod series;

use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_runtime::Host;
use buttonwood_transport::testing::TestNetwork;
use buttonwood_transport::{Endpoint, RpcClient, Service, TransportError, serve_rpc};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;

const CLIENT: NodeId = NodeId::Gateway(0);
const SERVER: NodeId = NodeId::Checker(0);
const LONG_TIMEOUT: Duration = Duration::from_secs(60);

/// Byte strings between a gateway or the operator and any node. Services with different limits share one id.
struct Bytes<const MAX_BYTES: usize = { 8 << 20 }>;

impl<const MAX_BYTES: usize> Service for Bytes<MAX_BYTES> {
    const ID: u8 = 100;
    const NAME: &str = "bytes";
    type Request = Vec<u8>;
    type Response = Vec<u8>;
    const MAX_REQUEST_BYTES: usize = MAX_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_BYTES;
    const MAX_CONNECTIONS_PER_PEER: usize = 4;
    const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;
    const KEEPALIVE_INTERVAL: Option<Duration> = Some(Duration::from_millis(100));

    fn is_allowed(client: NodeId, _: NodeId) -> bool {
        matches!(client, NodeId::Gateway(_) | NodeId::Operator)
    }
}

async fn start_pair() -> (TestNetwork, Endpoint, Endpoint) {
    let mut network = TestNetwork::default();
    let endpoints = network.start_endpoints(&[CLIENT, SERVER]).await;
    (network, endpoints[0].clone(), endpoints[1].clone())
}

fn serve_echo(server: &Endpoint) {
    tokio::spawn(serve_rpc::<Bytes>(server, |_, request| async move { request }));
}

async fn call_once(client: &Endpoint, node: NodeId) -> Result<Vec<u8>, TransportError> {
    RpcClient::<Bytes>::new(client, node).call(&vec![1], LONG_TIMEOUT).await
}

/// Longer than the ping interval plus the ping timeout.
async fn outlast_ping_timeout() {
    tokio::time::sleep(2 * <Bytes>::PING_TIMEOUT).await;
}

/// Forwards one client's connections to one server. A blocked direction delivers nothing.
struct Proxy {
    blocks_requests: watch::Sender<bool>,
    blocks_responses: watch::Sender<bool>,
    connection_count: watch::Receiver<usize>,
}

impl Proxy {
    async fn start(client: &Endpoint, server: NodeId) -> Self {
        let listener = Host::real().listen("127.0.0.1:0").await.unwrap();
        let server_address = client.get_directory().get_address(server).unwrap();
        client.get_directory().set_address_override(server, listener.get_local_address());
        let (blocks_requests, requests) = watch::channel(false);
        let (blocks_responses, responses) = watch::channel(false);
        let (counter, connection_count) = watch::channel(0);
        tokio::spawn(async move {
            loop {
                let (client_socket, _) = listener.accept().await;
                counter.send_modify(|count| *count += 1);
                let server_socket = Host::real().connect(&server_address).await.unwrap();
                let (client_reader, client_writer) = tokio::io::split(client_socket);
                let (server_reader, server_writer) = tokio::io::split(server_socket);
                tokio::spawn(forward_bytes(client_reader, server_writer, requests.clone()));
                tokio::spawn(forward_bytes(server_reader, client_writer, responses.clone()));
            }
        });
        Self { blocks_requests, blocks_responses, connection_count }
    }
}

async fn forward_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    mut is_blocked: watch::Receiver<bool>,
) -> Option<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let byte_count = reader.read(&mut buffer).await.unwrap_or(0);
        is_blocked.wait_for(|is_blocked| !is_blocked).await.ok()?;
        if byte_count == 0 {
            return writer.shutdown().await.ok();
        }
        writer.write_all(&buffer[..byte_count]).await.ok()?;
    }
}
