//! Tests whether this replica reaches the nodes that call the aggregator's leader.

use buttonwood_node::{NodeContext, PoolProbe, RegistryCache};
use buttonwood_protocol::NodeId;
use buttonwood_replication::{LeaderCheck, LeaderDependency, MAX_LEADER_CHECK_TIME};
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
    fn list_suspects(&self) -> BoxFuture<'_, Vec<LeaderDependency>> {
        // This leader cannot tell a lost caller from an idle one. The network has only one such leader, so
        // its three pings a second do not grow with the chains.
        Box::pin(async { LeaderDependency::ALL.into() })
    }

    fn reaches_dependency(&self, dependency: LeaderDependency) -> BoxFuture<'_, bool> {
        Box::pin(async move {
            let limit = MAX_LEADER_CHECK_TIME;
            match dependency {
                LeaderDependency::Chains => {
                    self.chains.reaches_any(|node| node.get_chain().is_some(), limit).await
                }
                LeaderDependency::Checkers => {
                    self.checkers.reaches_checkers(&self.registry.get(), limit).await
                }
                LeaderDependency::Gateways => {
                    self.gateways
                        .reaches_any(|node| matches!(node, NodeId::Gateway(_)), limit)
                        .await
                }
                _ => true,
            }
        })
    }
}
