//! Whether each node runs, has caught up and does its job, which decides whether a host may be stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_messages::aggregator::{GetChainAndTime, TimedReply};
use buttonwood_messages::health::{HealthService, MAX_TIME_LAG_MS, NodeReport};
use buttonwood_node::AggregatorClient;
use buttonwood_protocol::{ChainId, CheckerId, GroupId, NodeId};
use buttonwood_replication::{ReplicaStatus, Role};
use buttonwood_transport::RpcClient;
use futures::stream::{self, StreamExt};
use tokio::time::{Instant, sleep};

use crate::retry::retry_until;
use crate::{DeploymentError, Operator, list_replicas};

/// A follower has caught up if it has applied what its group had applied this long before. An idle
/// one learns of a commit with the next heartbeat.
const MAX_LAG: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_REQUESTS: usize = 512;
/// Exceeds the time after which a node gives up its own readiness check.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeHealth {
    Leader,
    /// A follower that has caught up, or a stateless node that does its job.
    Ready,
    /// A replica of a retired chain whose replicas are all stopped or empty. It has no job.
    Retired,
    /// Holds the cause.
    NotReady(String),
}

impl NodeHealth {
    pub fn is_ready(&self) -> bool {
        !matches!(self, Self::NotReady(_))
    }
}

/// Lists the other replicas of the group of `node`. A stateless node has none.
pub(crate) fn list_peers(node: NodeId) -> impl Iterator<Item = NodeId> {
    node.get_group().into_iter().flat_map(list_replicas).filter(move |peer| *peer != node)
}

/// Returns why the group of `node` cannot spare it. `health` covers that group.
pub(crate) fn find_unready_peer(
    health: &BTreeMap<NodeId, NodeHealth>,
    node: NodeId,
) -> Option<String> {
    list_peers(node).find_map(|peer| match &health[&peer] {
        NodeHealth::NotReady(cause) => Some(format!("{peer}: {cause}")),
        _ => None,
    })
}

/// Returns each cause. A group whose three replicas all follow is between two leaders, so not ready.
fn list_unready_nodes(health: &BTreeMap<NodeId, NodeHealth>) -> BTreeMap<NodeId, String> {
    let has_only_followers =
        |group| list_replicas(group).all(|node| health.get(&node) == Some(&NodeHealth::Ready));
    BTreeMap::from_iter(health.iter().filter_map(|(node, health)| match health {
        NodeHealth::NotReady(cause) => Some((*node, cause.clone())),
        _ if node.get_group().is_some_and(has_only_followers) => {
            Some((*node, "no replica of its group leads".to_owned()))
        }
        _ => None,
    }))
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
    pub(crate) async fn fetch_report(&self, node: NodeId) -> Result<NodeReport, String> {
        let record = self.deployment.get_record(node).map_err(|error| error.to_string())?;
        self.endpoint.get_directory().insert_record(record);
        let client = RpcClient::<HealthService>::new(&self.endpoint, node);
        client.call(&(), REPORT_TIMEOUT).await.map_err(|error| error.to_string())
    }

    /// Asks the node for its readiness, and a gateway for its survey too. Of that, only the chains
    /// that the operator hosts count, so that no member can block a rolling restart.
    async fn check_report(&self, node: NodeId) -> Result<(), String> {
        let report = self.fetch_report(node).await?;
        report.readiness?;
        let NodeId::Gateway(_) = node else { return Ok(()) };
        self.probe_node(node).await?;
        let survey = report.survey.ok_or("its first survey of the chains has not ended")?;
        let problems = survey.list_problems(|chain| {
            let mut replicas = list_replicas(GroupId::Chain(chain));
            replicas.all(|replica| self.deployment.get_host_name(replica).is_some())
        });
        problems.into_iter().next().map_or(Ok(()), |problem| Err(problem.cause))
    }

    pub(crate) fn is_of_retired_chain(&self, node: NodeId) -> bool {
        let is_retired =
            |chain| self.deployment.read_registry().is_ok_and(|it| it.is_chain_retired(chain));
        node.get_chain().is_some_and(is_retired)
    }

    /// Lists those of `nodes` that are [`NodeHealth::Retired`]. A backup omits a retired chain, so a recovery leaves it empty.
    pub(crate) async fn list_retired_replicas(&self, nodes: &[NodeId]) -> BTreeSet<NodeId> {
        let Ok(registry) = self.deployment.read_registry() else { return BTreeSet::new() };
        let mut chains = BTreeSet::from_iter(nodes.iter().filter_map(|node| node.get_chain()));
        chains.retain(|chain| registry.is_chain_retired(*chain));
        let replicas = chains.iter().flat_map(|chain| list_replicas(GroupId::Chain(*chain)));
        for (node, status) in map_concurrently(replicas, |it| self.get_replica_status(it)).await {
            if status.is_ok_and(|status| status.last_log_index.is_some()) {
                chains.retain(|chain| Some(*chain) != node.get_chain());
            }
        }
        let is_listed = |node: &NodeId| node.get_chain().is_some_and(|it| chains.contains(&it));
        nodes.iter().copied().filter(is_listed).collect()
    }

    pub async fn check_health(&self, nodes: &[NodeId]) -> BTreeMap<NodeId, NodeHealth> {
        let registry = self.deployment.read_registry();
        // A removed checker has no job.
        let check_report = async |node| match (node, &registry) {
            (NodeId::Checker(id), Ok(registry))
                if registry.get_checker_key(CheckerId(id)).is_none() =>
            {
                Ok(())
            }
            _ => self.check_report(node).await,
        };
        self.check_nodes(nodes, check_report).await
    }

    /// Unlike [`Self::check_health`], it asks only whether each node runs and has caught up.
    pub(crate) async fn check_replication(&self, nodes: &[NodeId]) -> BTreeMap<NodeId, NodeHealth> {
        self.check_nodes(nodes, async |node| self.fetch_report(node).await.map(drop)).await
    }

    async fn check_nodes(
        &self,
        nodes: &[NodeId],
        check_report: impl AsyncFn(NodeId) -> Result<(), String>,
    ) -> BTreeMap<NodeId, NodeHealth> {
        let (check_report, retired) = (&check_report, &self.list_retired_replicas(nodes).await);
        let get_status = |replica| self.get_replica_status(replica);
        let groups = BTreeSet::from_iter(nodes.iter().copied().filter_map(NodeId::get_group));
        let earlier =
            &map_concurrently(groups.into_iter().flat_map(list_replicas), get_status).await;
        sleep(MAX_LAG).await;
        let check_node = |node: NodeId| async move {
            let Some(group) = node.get_group() else {
                return check_report(node).await.map(|()| NodeHealth::Ready);
            };
            if retired.contains(&node) {
                return Ok(NodeHealth::Retired);
            }
            earlier[&node].as_ref()?;
            let status = get_status(node).await?;
            let (role, health) = (status.role.clone(), judge_replica(status, group, earlier));
            if health.is_ready() {
                check_report(node).await?;
            }
            // Otherwise the report may be that of a follower, which says nothing about settlement.
            if health == NodeHealth::Leader && get_status(node).await?.role != role {
                return Err("it stopped leading during the check".to_owned());
            }
            Ok(health)
        };
        let get_health = async |node| check_node(node).await.unwrap_or_else(NodeHealth::NotReady);
        map_concurrently(nodes.iter().copied(), get_health).await
    }

    /// Waits until all of `nodes` are ready in the same check.
    pub async fn wait_until_caught_up(
        &self,
        nodes: Vec<NodeId>,
        deadline: Instant,
    ) -> Result<(), DeploymentError> {
        self.wait_for_nodes(nodes, deadline, async |nodes| self.check_health(nodes).await).await
    }

    /// Waits while operations are delayed because checkpoint time may be behind. That leaves every node
    /// ready, because a move or a replacement may be what corrects a clock.
    pub async fn wait_until_time_is_confirmed(
        &self,
        deadline: Instant,
    ) -> Result<(), DeploymentError> {
        let aggregator = &AggregatorClient::new(&self.endpoint);
        retry_until(deadline, "checkpoint time to catch up", || async move {
            let reply = aggregator.call(GetChainAndTime { chain: ChainId(0) }).await;
            let TimedReply { value, max_time_ms } = reply.map_err(|error| error.to_string())?;
            match max_time_ms.saturating_sub(value.quota.time_ms) {
                ..=MAX_TIME_LAG_MS => Ok(()),
                lag_ms => Err(format!(
                    "it is {} s behind the aggregator replicas' clocks; correct them, or if they are \
                     right, run `buttonwood operator set-time`",
                    lag_ms / 1_000
                )),
            }
        })
        .await
    }

    /// As [`Self::wait_until_caught_up`], with [`Self::check_replication`].
    pub(crate) async fn wait_until_replicating(
        &self,
        nodes: Vec<NodeId>,
        deadline: Instant,
    ) -> Result<(), DeploymentError> {
        self.wait_for_nodes(nodes, deadline, async |nodes| self.check_replication(nodes).await)
            .await
    }

    async fn wait_for_nodes(
        &self,
        nodes: Vec<NodeId>,
        deadline: Instant,
        check_nodes: impl AsyncFn(&[NodeId]) -> BTreeMap<NodeId, NodeHealth>,
    ) -> Result<(), DeploymentError> {
        let mut checked_nodes = nodes.clone();
        loop {
            let causes = list_unready_nodes(&check_nodes(&checked_nodes).await);
            let Some((node, cause)) = causes.first_key_value() else {
                if checked_nodes.len() == nodes.len() {
                    return Ok(());
                }
                // The other nodes may have failed since their last check.
                checked_nodes.clone_from(&nodes);
                continue;
            };
            if Instant::now() >= deadline {
                let condition = format!("{} nodes to catch up", causes.len());
                let last_error = format!("{node}: {cause}");
                return Err(DeploymentError::Timeout { condition, last_error });
            }
            // Replicas that hand over in turn are each a healthy follower at some time.
            let groups = BTreeSet::from_iter(causes.keys().filter_map(|node| node.get_group()));
            checked_nodes.retain(|node| {
                causes.contains_key(node) || node.get_group().is_some_and(|it| groups.contains(&it))
            });
            self.deployment.reload_records()?;
        }
    }
}
