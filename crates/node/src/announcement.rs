//! Tells running nodes the record of a replacement, which may have a new address.
//!
//! A handshake carries a record, so a replacement connects once to each node that dials it. That is
//! sooner than their next pull of the membership, and needs neither operator nor aggregator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId, NodeRecord};
use buttonwood_runtime::Backoff;
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// The incarnation of a node that has never been replaced.
pub const FIRST_INCARNATION: u64 = 1;
const MAX_CONCURRENT_ANNOUNCEMENTS: usize = 32;
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(8);
/// Within this time, one node's requests share a connection attempt.
const MIN_CALLBACK_INTERVAL: Duration = Duration::from_millis(500);

/// Exceeds a jumbo frame, so that a link which loses large packets fails a probe.
pub(crate) const PROBE_PADDING_BYTES: usize = 10 << 10;

/// The handshake carries the record. A request of `true` asks whether the server can connect to the client
/// in turn, and any other is answered with `true`. The response repeats the request's padding.
pub(crate) struct AnnouncementService;

impl Service for AnnouncementService {
    const ID: u8 = 23;
    const NAME: &str = "announcement";
    type Request = (bool, Vec<u8>);
    type Response = (bool, Vec<u8>);
    const MAX_REQUEST_BYTES: usize = PROBE_PADDING_BYTES + 64;
    const MAX_RESPONSE_BYTES: usize = PROBE_PADDING_BYTES + 64;
    /// An announcement and a `PoolProbe`.
    const MAX_CONNECTIONS_PER_PEER: usize = 2;
    const MAX_IN_FLIGHT_BYTES: usize = 4 * PROBE_PADDING_BYTES;
    /// A `PoolProbe` counts an answer that is this late.
    const PING_TIMEOUT: Duration = Duration::from_secs(5);

    /// Returns whether `server` dials `client`, or is probed by it. A group's replicas exchange their records at the
    /// restart gate, and the operator issues them.
    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        match (client, server) {
            (NodeId::Operator | NodeId::Supervisor(_), _) | (_, NodeId::Operator) => false,
            (_, NodeId::Replica { group: GroupId::Aggregator, .. }) => false,
            (NodeId::Replica { group: GroupId::Aggregator, .. }, _) => true,
            (NodeId::Replica { .. }, NodeId::Archiver) => true,
            (NodeId::Replica { .. }, _) => {
                matches!(server, NodeId::Gateway(_) | NodeId::Relayer(_) | NodeId::Checker(_))
            }
            (NodeId::Checker(_) | NodeId::Relayer(_), _) => server.get_chain().is_some(),
            (NodeId::Archiver, _) => false,
            // Gateways tell clients the public addresses of the others.
            (NodeId::Gateway(_), _) => client != server && matches!(server, NodeId::Gateway(_)),
        }
    }
}

/// Accepts the announcements of other nodes, and makes this node's if it is a replacement.
pub fn start_announcements(endpoint: &Endpoint) {
    // The keys come from operator-signed records, which bounds them.
    let (server, callbacks) = (endpoint.clone(), Mutex::new(BTreeMap::new()));
    let handle_request = move |peer: Arc<NodeRecord>, (needs_callback, padding): (bool, _)| {
        let callback = needs_callback.then(|| {
            let start_callback =
                || (Instant::now(), connect_back(server.clone(), peer.node).boxed().shared());
            let mut callbacks = callbacks.lock();
            let latest = callbacks.entry(peer.node).or_insert_with(start_callback);
            if latest.0.elapsed() >= MIN_CALLBACK_INTERVAL {
                *latest = start_callback();
            }
            latest.1.clone()
        });
        OptionFuture::from(callback).map(|is_connected| (is_connected.unwrap_or(true), padding))
    };
    tokio::spawn(serve_rpc::<AnnouncementService>(endpoint, handle_request));
    if endpoint.get_record().record.incarnation > FIRST_INCARNATION {
        tokio::spawn(announce_record(endpoint.clone()));
    }
}

/// Needs no handshake, so that an overloaded node passes too.
async fn connect_back(endpoint: Endpoint, node: NodeId) -> bool {
    let Some(address) = endpoint.get_directory().get_address(node) else { return false };
    matches!(timeout(ANNOUNCEMENT_TIMEOUT, endpoint.get_host().connect(&address)).await, Ok(Ok(_)))
}

/// Retries until every node that dials this one has answered.
async fn announce_record(endpoint: Endpoint) {
    let mut nodes = endpoint.get_directory().list_nodes();
    nodes.retain(|node| AnnouncementService::is_allowed(endpoint.get_node_id(), *node));
    let mut backoff = Backoff::new(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
    while !nodes.is_empty() {
        let calls = stream::iter(nodes).map(|node| {
            let client = RpcClient::<AnnouncementService>::new(&endpoint, node);
            async move {
                client.call(&(false, Vec::new()), ANNOUNCEMENT_TIMEOUT).await.err().map(|_| node)
            }
        });
        let failures: Vec<_> = calls.buffer_unordered(MAX_CONCURRENT_ANNOUNCEMENTS).collect().await;
        nodes = failures.into_iter().flatten().collect();
        sleep(backoff.take_delay()).await;
    }
}
