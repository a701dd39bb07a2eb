//! Tests whether this replica reaches the nodes that call the aggregator's leader.

use buttonwood_node::PoolProbe;
use buttonwood_protocol::NodeId;
use buttonwood_replication::{LeaderCheck, LeaderNeed, MAX_LEADER_CHECK_TIME};
use buttonwood_runtime::BoxFuture;
use buttonwood_transport::Endpoint;

/// One chain replica suffices: a sequencer that alone cannot reach the leader hands over itself.
pub struct CallerCheck {
    chains: PoolProbe,
    gateways: PoolProbe,
}

impl CallerCheck {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self { chains: PoolProbe::new(endpoint), gateways: PoolProbe::new(endpoint) }
    }
}

impl LeaderCheck for CallerCheck {
    fn has_symptom(&self) -> BoxFuture<'_, bool> {
        // The network has one such leader, so it can afford the full test every time.
        Box::pin(async { true })
    }

    fn list_missing_needs(&self) -> BoxFuture<'_, Vec<LeaderNeed>> {
        Box::pin(async {
            let (has_chain, has_gateway) = tokio::join!(
                self.chains.reaches_any(|node| node.get_chain().is_some(), MAX_LEADER_CHECK_TIME),
                self.gateways
                    .reaches_any(|node| matches!(node, NodeId::Gateway(_)), MAX_LEADER_CHECK_TIME)
            );
            LeaderNeed::list_missing([
                (LeaderNeed::Chains, has_chain),
                (LeaderNeed::Gateways, has_gateway),
            ])
        })
    }
}
