//! [`PoolProbe`]: finds out whether this node can reach any node of some kind.

use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_transport::{Endpoint, RpcClient};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::announcement::AnnouncementService;

/// How long the node that answered last has before others are asked as well.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
const MAX_SAMPLED_NODES: usize = 16;

pub struct PoolProbe {
    endpoint: Endpoint,
    is_member: fn(&NodeId) -> bool,
    /// It keeps its connection, so that a probe usually costs one round trip.
    last_responder: Mutex<Option<(NodeId, RpcClient<AnnouncementService>)>>,
}

impl PoolProbe {
    /// The members must be nodes that dial this one, because the probe is an announcement.
    pub fn new(endpoint: &Endpoint, is_member: fn(&NodeId) -> bool) -> Self {
        Self { endpoint: endpoint.clone(), is_member, last_responder: Mutex::default() }
    }

    /// Returns whether the last responder, or one of a random sample, answers within `max_duration`.
    pub async fn reaches_any(&self, max_duration: Duration) -> bool {
        let last_responder = self.last_responder.lock().clone();
        let last_node = last_responder.as_ref().map(|(node, _)| *node);
        let call = |(node, client): (NodeId, RpcClient<AnnouncementService>)| async move {
            client.call(&(), max_duration).await.ok().map(|()| (node, client))
        };
        let ask_sample = async {
            sleep(HEDGE_DELAY * last_node.is_some().into()).await;
            let mut nodes = self.endpoint.get_directory().list_nodes();
            nodes.retain(|node| (self.is_member)(node) && Some(*node) != last_node);
            nodes.sort_by_cached_key(|_| self.endpoint.get_host().get_random_u64());
            let clients =
                nodes.into_iter().map(|node| (node, RpcClient::new(&self.endpoint, node)));
            let calls = FuturesUnordered::from_iter(clients.take(MAX_SAMPLED_NODES).map(call));
            calls.filter_map(std::future::ready).next().await
        };
        let find_responder = async {
            tokio::select! {
                biased;
                Some(responder) = async { call(last_responder?).await } => Some(responder),
                Some(responder) = ask_sample => Some(responder),
                else => None,
            }
        };
        let responder = timeout(max_duration, find_responder).await.ok().flatten();
        responder.map(|responder| *self.last_responder.lock() = Some(responder)).is_some()
    }
}
