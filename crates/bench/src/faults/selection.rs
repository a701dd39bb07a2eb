//! Finds the nodes that a fault acts on, whatever other faults have done to them.

use std::time::Duration;

use buttonwood_deployment::list_replicas;
use buttonwood_protocol::{ChainId, GroupId, NodeId, REPLICA_COUNT};
use buttonwood_replication::{ReplicaStatus, get_replica_status};
use futures::future::join_all;

use tokio::time::timeout;

use super::{FaultContext, Injection};
use crate::trace::{FaultTarget, ReplicaRole};
use crate::usage::read_cpu_ticks;

/// Covers an election.
const LEADER_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// For an action on replicas, `all` means every chain.
pub(super) fn is_targeted(target: FaultTarget, node: NodeId) -> bool {
    match target {
        FaultTarget::Chain(chain) => node.get_chain() == Some(chain),
        FaultTarget::All => node.get_chain().is_some(),
        FaultTarget::Aggregator => node.get_group() == Some(GroupId::Aggregator),
        FaultTarget::Host(_) | FaultTarget::HostOf(_) | FaultTarget::Zone(_) => false,
    }
}

pub(super) fn list_groups(target: FaultTarget, chain_count: u32) -> Vec<GroupId> {
    match target {
        FaultTarget::Chain(chain) => vec![GroupId::Chain(chain)],
        FaultTarget::All => (0..chain_count).map(|id| GroupId::Chain(ChainId(id))).collect(),
        FaultTarget::Aggregator => vec![GroupId::Aggregator],
        FaultTarget::Host(_) | FaultTarget::HostOf(_) | FaultTarget::Zone(_) => Vec::new(),
    }
}

impl FaultContext {
    pub(super) async fn fetch_status(&self, replica: NodeId) -> Option<ReplicaStatus> {
        let endpoint = self.cluster.get_operator().get_endpoint();
        timeout(STATUS_TIMEOUT, get_replica_status(endpoint, replica)).await.ok()?.ok()
    }
}

impl Injection<'_> {
    pub(super) fn list_groups(&self) -> Vec<GroupId> {
        list_groups(self.fault.target, self.get_trace().chain_count)
    }

    pub(super) fn list_replicas(&self) -> Vec<NodeId> {
        self.list_groups().into_iter().flat_map(list_replicas).collect()
    }

    /// Returns the replica in `role` of each targeted group.
    pub(super) async fn select_replicas(&self, role: ReplicaRole) -> Vec<NodeId> {
        join_all(self.list_groups().into_iter().map(|group| self.select_replica(group, role))).await
    }

    pub(super) async fn select_replica(&self, group: GroupId, role: ReplicaRole) -> NodeId {
        let leader = self.find_leader(group).await;
        // The leader's successor is first, because it is also the first candidate in a failover.
        let successors = list_replicas(group)
            .chain(list_replicas(group))
            .skip_while(|replica| *replica != leader);
        let followers = successors.skip(1).take(usize::from(REPLICA_COUNT) - 1);
        let follower = followers.min_by_key(|replica| !self.harness.nodes.is_running(*replica));
        let node = match role {
            ReplicaRole::Sequencer => leader,
            ReplicaRole::Follower => follower.expect("a group has several replicas"),
        };
        self.add_note(format!("acted on {node}"));
        node
    }

    /// Without a leader, returns the running replica with the longest log, or else the first one.
    async fn find_leader(&self, group: GroupId) -> NodeId {
        let list_running = || {
            Vec::from_iter(
                list_replicas(group).filter(|replica| self.harness.nodes.is_running(*replica)),
            )
        };
        let has_quorum = list_running().len() > 1;
        if has_quorum && let Ok(leader) = self.cluster.find_leader(group, LEADER_TIMEOUT).await {
            return leader;
        }
        self.add_note(format!("{group} had no leader with a quorum"));
        let logs = list_running().into_iter().map(|replica| async move {
            (
                self.context
                    .fetch_status(replica)
                    .await
                    .map(|status| (status.term, status.last_log_index)),
                replica,
            )
        });
        let latest = join_all(logs).await.into_iter().max();
        latest.map_or(NodeId::Replica { group, index: 0 }, |(_, replica)| replica)
    }

    /// Returns the running member of a pool that has used the most CPU time, and whether another
    /// member is running.
    pub(super) fn select_busiest(&self, is_member: fn(&NodeId) -> bool) -> (NodeId, bool) {
        let members = self.cluster.get_deployment().list_nodes().into_iter().filter(is_member);
        let process_ids = std::collections::BTreeMap::from_iter(self.context.list_process_ids());
        let members = Vec::from_iter(members.map(|node| {
            let cpu_ticks = process_ids.get(&node).copied().and_then(read_cpu_ticks);
            (self.harness.nodes.is_running(node), cpu_ticks, node)
        }));
        let (_, _, busiest) = *members.iter().max().expect("a pool has members");
        self.add_note(format!("acted on {busiest}"));
        (busiest, members.iter().any(|(is_running, _, node)| *is_running && *node != busiest))
    }
}
