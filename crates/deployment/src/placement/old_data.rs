//! Decides when the data that a node has left on its old host may be deleted.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_messages::chain::{
    ChainReply, ChainService, ClientId, ClientRequest, GetReplicaStatus, ReplicaStatus,
};
use buttonwood_messages::recovery::{GetRecoveryStatus, RecoveryStatus};
use buttonwood_node::AggregatorClient;
use buttonwood_protocol::{GroupId, NodeId, list_replicas};
use buttonwood_transport::RpcClient;
use futures::future::join_all;

use crate::{NodeHealth, Operator};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

impl Operator {
    /// Returns those of `nodes` whose old data must be kept, with the cause. A replica that has caught
    /// up is not enough: all three replicas of a group that has lost entries agree as well.
    pub(super) async fn find_needed_data(&self, nodes: &[NodeId]) -> BTreeMap<NodeId, String> {
        if nodes.is_empty() {
            return BTreeMap::new();
        }
        // First, so that a working chain reaches these heights during the next check.
        let recovery = AggregatorClient::new(self.get_endpoint()).call(GetRecoveryStatus).await;
        let health = self.check_replication(nodes).await;
        let check_node = async |node: NodeId| match (&health[&node], &recovery) {
            (NodeHealth::NotReady(cause), _) => Err(cause.clone()),
            (NodeHealth::Retired, _) if self.has_empty_retired_peers(node).await => Ok(()),
            _ if node.get_group().is_none() => Ok(()),
            (_, Ok(recovery)) => self.check_certified_history(node, recovery).await,
            (_, Err(error)) => Err(format!("the certified heights are unknown: {error}")),
        };
        let checks = nodes.iter().map(async |&node| Some((node, check_node(node).await.err()?)));
        join_all(checks).await.into_iter().flatten().collect()
    }

    async fn check_certified_history(
        &self,
        node: NodeId,
        recovery: &RecoveryStatus,
    ) -> Result<(), String> {
        if let Some(halt) = recovery.halt {
            return Err(halt.to_string());
        }
        let Some(chain) = node.get_chain() else { return Ok(()) };
        let height = recovery.certified_heights.get(chain.0 as usize).copied();
        let height = height.ok_or_else(|| format!("the aggregator does not know chain {chain}"))?;
        let replicas = list_replicas(GroupId::Chain(chain));
        let statuses = join_all(replicas.map(|replica| self.fetch_chain_status(replica))).await;
        let statuses = Vec::from_iter(statuses.into_iter().flatten());
        // A replica reports a height as certified only if the aggregator has the same header.
        let has_history = statuses.iter().any(|status| status.certified_height >= height)
            && statuses
                .iter()
                .any(|status| status.node == node && status.committed_height >= height);
        has_history
            .then_some(())
            .ok_or_else(|| format!("it does not hold the certified epoch at height {height}"))
    }

    async fn fetch_chain_status(&self, replica: NodeId) -> Option<ReplicaStatus> {
        let request = ClientRequest { client: ClientId(0), request: GetReplicaStatus.into() };
        let client = RpcClient::<ChainService>::new(&self.endpoint, replica);
        match client.call(&request, STATUS_TIMEOUT).await {
            Ok(Ok(ChainReply::GetReplicaStatus(status))) => Some(status),
            _ => None,
        }
    }
}
