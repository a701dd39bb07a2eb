//! Tests whether this replica reaches the nodes that call the aggregator's leader.

use buttonwood_node::{NodeContext, PoolProbe, RegistryCache};
use buttonwood_protocol::NodeId;
use buttonwood_replication::{LeaderCheck, LeaderNeed, MAX_LEADER_CHECK_TIME};
use buttonwood_runtime::BoxFuture;

/// One chain replica suffices: a sequencer that alone cannot reach the leader hands over itself.
pub struct CallerCheck {
    chains: PoolProbe,
    checkers: PoolProbe,
    gateways: PoolProbe,
    registry: RegistryCache,
}

impl CallerCheck {
    pub fn new(context: &NodeContext) -> Self {
        let [chains, checkers, gateways] = [(); 3].map(|()| PoolProbe::new(&context.endpoint));
        Self {
            chains,
            checkers,
            gateways: gateways.with_callback(),
            registry: context.registry.clone(),
        }
    }
}

impl LeaderCheck for CallerCheck {
    fn has_symptom(&self) -> BoxFuture<'_, bool> {
        // The network has one such leader, so it can afford the full test every time.
        Box::pin(async { true })
    }

    fn list_missing_needs(&self) -> BoxFuture<'_, Vec<LeaderNeed>> {
        Box::pin(async {
            let registry = self.registry.get();
            let (has_chain, has_checkers, has_gateway) = tokio::join!(
                self.chains.reaches_any(|node| node.get_chain().is_some(), MAX_LEADER_CHECK_TIME),
                self.checkers.reaches_checkers(&registry, MAX_LEADER_CHECK_TIME),
                self.gateways
                    .reaches_any(|node| matches!(node, NodeId::Gateway(_)), MAX_LEADER_CHECK_TIME)
            );
            LeaderNeed::list_missing([
                (LeaderNeed::Chains, has_chain),
                (LeaderNeed::Checkers, has_checkers),
                (LeaderNeed::Gateways, has_gateway),
            ])
        })
    }
}
