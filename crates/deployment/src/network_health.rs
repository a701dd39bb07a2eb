//! Whether each node runs and has caught up, which decides whether a host may be stopped.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_replication::{ReplicaStatus, Role};
use futures::stream::{self, StreamExt};
use tokio::time::{Instant, sleep};

use crate::{DeploymentError, Operator, list_replicas};

/// A follower has caught up if it has applied what its group had applied this long before.
const MAX_LAG: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_REQUESTS: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeHealth {
    Leader,
    /// A follower that has caught up, or a stateless node that accepts connections.
    Ready,
    /// Holds the cause.
    NotReady(String),
}

type Statuses = BTreeMap<NodeId, Result<ReplicaStatus, String>>;

fn judge_replica(status: ReplicaStatus, group: GroupId, earlier: &Statuses) -> NodeHealth {
    let earlier = list_replicas(group).filter_map(|replica| earlier.get(&replica)?.as_ref().ok());
    let group_index = earlier.filter_map(|status| status.applied_index).max().unwrap_or(0);
    let lag = group_index.saturating_sub(status.applied_index.unwrap_or(0));
    match status.role {
        Role::Leader { .. } => NodeHealth::Leader,
        Role::Follower { leader: Some(_) } if lag == 0 => NodeHealth::Ready,
        Role::Follower { leader: Some(_) } => NodeHealth::NotReady(format!("{lag} entries behind")),
        role => NodeHealth::NotReady(role.to_string()),
    }
}

async fn map_concurrently<T, F: Future<Output = T>>(
    nodes: impl IntoIterator<Item = NodeId>,
    get_value: impl Fn(NodeId) -> F,
) -> BTreeMap<NodeId, T> {
    let get_entry = |node| {
        let value = get_value(node);
        async move { (node, value.await) }
    };
    stream::iter(nodes).map(get_entry).buffer_unordered(MAX_CONCURRENT_REQUESTS).collect().await
}

impl Operator {
    pub async fn check_health(&self, nodes: &[NodeId]) -> BTreeMap<NodeId, NodeHealth> {
        let get_status = |replica| self.get_replica_status(replica);
        let mut groups = Vec::from_iter(nodes.iter().copied().filter_map(NodeId::get_group));
        groups.dedup();
        let earlier =
            &map_concurrently(groups.into_iter().flat_map(list_replicas), get_status).await;
        sleep(MAX_LAG).await;
        let check_node = |node: NodeId| async move {
            let Some(group) = node.get_group() else {
                return self
                    .probe_node(node)
                    .await
                    .map_or_else(NodeHealth::NotReady, |()| NodeHealth::Ready);
            };
            let status = match &earlier[&node] {
                Ok(_) => get_status(node).await,
                Err(cause) => Err(cause.clone()),
            };
            status.map_or_else(NodeHealth::NotReady, |status| judge_replica(status, group, earlier))
        };
        map_concurrently(nodes.iter().copied(), check_node).await
    }

    /// Waits until each of `nodes` has been ready once.
    pub async fn wait_until_caught_up(
        &self,
        mut nodes: Vec<NodeId>,
        deadline: Instant,
    ) -> Result<(), DeploymentError> {
        loop {
            let causes =
                self.check_health(&nodes).await.into_iter().filter_map(|(node, health)| {
                    if let NodeHealth::NotReady(cause) = health {
                        Some((node, cause))
                    } else {
                        None
                    }
                });
            let causes = BTreeMap::from_iter(causes);
            let Some((node, cause)) = causes.first_key_value() else { return Ok(()) };
            if Instant::now() >= deadline {
                let condition = format!("{} nodes to catch up", causes.len());
                let last_error = format!("{node}: {cause}");
                return Err(DeploymentError::Timeout { condition, last_error });
            }
            nodes = causes.into_keys().collect();
        }
    }
}
