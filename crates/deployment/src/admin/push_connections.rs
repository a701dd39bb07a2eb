//! [`PushConnections`]: the operator's connections to the nodes, between the publications of one command.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_node::PushClient;
use buttonwood_protocol::NodeId;
use buttonwood_transport::Endpoint;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::time::{Instant, sleep_until};

/// For the pushes that are in flight on other connections, and for the command's files.
const RESERVED_FILE_COUNT: u64 = 2_048;

/// The default keeps none.
#[derive(Default)]
pub(super) struct PushConnections {
    max_count: u64,
    clients: Mutex<BTreeMap<NodeId, Arc<PushClient>>>,
}

impl PushConnections {
    /// Keeps as many as the limit on open files allows.
    pub fn keep_open() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self { max_count: limit.saturating_sub(RESERVED_FILE_COUNT), ..Self::default() }
    }

    pub fn close_all(&self) {
        self.clients.lock().clear();
    }

    /// Returns a kept client at once, and a new one at `start_time`.
    pub async fn get_client(
        &self,
        endpoint: &Endpoint,
        node: NodeId,
        start_time: Instant,
    ) -> Arc<PushClient> {
        if let Some(client) = self.clients.lock().get(&node) {
            return client.clone();
        }
        sleep_until(start_time).await;
        let (client, mut clients) =
            (Arc::new(PushClient::new(endpoint, node)), self.clients.lock());
        if (clients.len() as u64) < self.max_count {
            clients.insert(node, client.clone());
        }
        client
    }
}
