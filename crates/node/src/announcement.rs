//! Tells running nodes the record of a replacement, which may have a new address.
//!
//! A handshake carries a record, so a replacement connects once to each node that dials it. That is
//! sooner than their next pull of the membership, and needs neither operator nor aggregator.

use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_runtime::Backoff;
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};
use futures::{StreamExt, stream};
use tokio::time::sleep;

/// The incarnation of a node that has never been replaced.
pub const FIRST_INCARNATION: u64 = 1;
const MAX_CONCURRENT_ANNOUNCEMENTS: usize = 32;
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(8);

/// The handshake carries the record, so the messages are empty.
pub(crate) struct AnnouncementService;

impl Service for AnnouncementService {
    const ID: u8 = 23;
    const NAME: &str = "announcement";
    type Request = ();
    type Response = ();
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 64;
    /// An announcement and a `PoolProbe`.
    const MAX_CONNECTIONS_PER_PEER: usize = 2;
    const MAX_IN_FLIGHT_BYTES: usize = 4 << 10;
    /// A `PoolProbe` counts an answer that is this late.
    const PING_TIMEOUT: Duration = Duration::from_secs(5);

    /// Returns whether `server` dials `client`, or is probed by it. A group's replicas exchange their records at the
    /// restart gate, and the operator issues them.
    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        match (client, server) {
            (NodeId::Operator | NodeId::Supervisor(_), _) | (_, NodeId::Operator) => false,
            (_, NodeId::Replica { group: GroupId::Aggregator, .. }) => false,
            (NodeId::Replica { group: GroupId::Aggregator, .. }, _) => true,
            (NodeId::Replica { .. }, _) => {
                matches!(server, NodeId::Gateway(_) | NodeId::Relayer(_) | NodeId::Checker(_))
            }
            (NodeId::Checker(_) | NodeId::Relayer(_), _) => server.get_chain().is_some(),
            // Gateways tell clients the public addresses of the others.
            (NodeId::Gateway(_), _) => client != server && matches!(server, NodeId::Gateway(_)),
        }
    }
}

/// Accepts the announcements of other nodes, and makes this node's if it is a replacement.
pub fn start_announcements(endpoint: &Endpoint) {
    tokio::spawn(serve_rpc::<AnnouncementService>(endpoint, |_, ()| async {}));
    if endpoint.get_record().record.incarnation > FIRST_INCARNATION {
        tokio::spawn(announce_record(endpoint.clone()));
    }
}

/// Retries until every node that dials this one has answered.
async fn announce_record(endpoint: Endpoint) {
    let mut nodes = endpoint.get_directory().list_nodes();
    nodes.retain(|node| AnnouncementService::is_allowed(endpoint.get_node_id(), *node));
    let mut backoff = Backoff::new(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
    while !nodes.is_empty() {
        let calls = stream::iter(nodes).map(|node| {
            let client = RpcClient::<AnnouncementService>::new(&endpoint, node);
            async move { client.call(&(), ANNOUNCEMENT_TIMEOUT).await.err().map(|_| node) }
        });
        let failures: Vec<_> = calls.buffer_unordered(MAX_CONCURRENT_ANNOUNCEMENTS).collect().await;
        nodes = failures.into_iter().flatten().collect();
        sleep(backoff.take_delay()).await;
    }
}
