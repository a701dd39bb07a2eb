//! Runs this gateway's router for notices, and learns which chains have announced a problem to any gateway.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::health::ProblemChainsService;
use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, NodeId};
use buttonwood_relayer::{RouterServer, start_notice_router};
use buttonwood_transport::{Endpoint, RpcClient, serve_rpc};
use futures::future::join_all;

/// A sequencer announces a problem to each of the first three gateways that it reaches. Asking this many
/// finds it unless all of them are down, and then the next ones are asked.
const PEER_COUNT: usize = 3;
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

pub struct ProblemChains {
    endpoint: Endpoint,
    router: Arc<RouterServer>,
    clients: BTreeMap<NodeId, RpcClient<ProblemChainsService>>,
    /// How many calls failed in the last round. The next one asks as many further gateways.
    failure_count: usize,
}

impl ProblemChains {
    pub fn start(context: &NodeContext) -> Self {
        let (endpoint, router) = (context.endpoint.clone(), start_notice_router(context.clone()));
        let served = router.clone();
        tokio::spawn(serve_rpc::<ProblemChainsService>(&endpoint, move |_, ()| {
            std::future::ready(served.list_chains_with_problem())
        }));
        Self { endpoint, router, clients: BTreeMap::new(), failure_count: 0 }
    }

    pub async fn fetch_chains(&mut self) -> Vec<ChainId> {
        let gateways = self.endpoint.get_directory().list_hub_nodes().into_iter();
        let gateways = gateways.filter(|node| matches!(node, NodeId::Gateway(_)));
        let peers = gateways.take(PEER_COUNT + self.failure_count);
        let calls = peers.filter(|peer| *peer != self.endpoint.get_node_id()).map(|peer| {
            let connect = || RpcClient::new(&self.endpoint, peer);
            let client = self.clients.entry(peer).or_insert_with(connect).clone();
            async move { client.call(&(), CALL_TIMEOUT).await }
        });
        let replies = join_all(Vec::from_iter(calls)).await;
        self.failure_count = replies.iter().filter(|reply| reply.is_err()).count();
        let announced = replies.into_iter().flatten().flatten();
        announced.chain(self.router.list_chains_with_problem()).collect()
    }
}
