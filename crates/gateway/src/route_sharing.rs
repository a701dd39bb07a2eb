//! Tells every gateway of each new sequencer, so that a lost zone needs no search for thousands of them.
//!
//! A new sequencer dials a few gateways for delivery's notices. That connection is its announcement, which
//! those gateways pass to the others. It is a hint and may be lost. See `journal/network/pushed-routes.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::wire::DeliveryService;
use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, GroupId, NodeId, REPLICA_COUNT};
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::routes::Routes;

/// The announcements after the first of this period share a message.
const MIN_SHARING_INTERVAL: Duration = Duration::from_millis(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Each chain's replica index. The keys come from operator-signed node records.
type Announcements = BTreeMap<ChainId, u8>;

struct RouteService;

impl Service for RouteService {
    const ID: u8 = 27;
    const NAME: &str = "routes";
    type Request = Announcements;
    type Response = ();
    /// Holds the most chains that a registry can have.
    const MAX_REQUEST_BYTES: usize = 512 << 10;
    const MAX_RESPONSE_BYTES: usize = 64;
    const MAX_IN_FLIGHT_BYTES: usize = 1 << 20;
    /// No call waits for a hint, so a busy gateway keeps its connection.
    const PING_TIMEOUT: Duration = Duration::from_secs(4);

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        matches!((client, server), (NodeId::Gateway(_), NodeId::Gateway(_)))
    }
}

/// Serves and shares on the current runtime.
pub(crate) fn start_route_sharing(context: &NodeContext, routes: Arc<Mutex<Routes>>) {
    let (registry, shared_routes) = (context.registry.clone(), routes.clone());
    let record_announcements = move |_, announcements: Announcements| {
        let (chain_count, mut routes) = (registry.get().get_chain_count(), shared_routes.lock());
        for (chain, index) in announcements {
            if chain.0 < chain_count && index < REPLICA_COUNT {
                routes.record_sequencer(chain, index);
            }
        }
        std::future::ready(())
    };
    tokio::spawn(serve_rpc::<RouteService>(&context.endpoint, record_announcements));
    let unshared = Arc::<(Mutex<Announcements>, Notify)>::default();
    tokio::spawn(share_announcements(context.endpoint.clone(), unshared.clone()));
    context.endpoint.observe_clients::<DeliveryService>(move |node| {
        if let NodeId::Replica { group: GroupId::Chain(chain), index } = node {
            routes.lock().record_sequencer(chain, index);
            unshared.0.lock().insert(chain, index);
            unshared.1.notify_one();
        }
    });
}

async fn share_announcements(endpoint: Endpoint, unshared: Arc<(Mutex<Announcements>, Notify)>) {
    let mut clients = BTreeMap::new();
    loop {
        unshared.1.notified().await;
        let announcements = Arc::new(std::mem::take(&mut *unshared.0.lock()));
        let mut peers = endpoint.get_directory().list_hub_nodes();
        peers.retain(|node| matches!(node, NodeId::Gateway(_)) && *node != endpoint.get_node_id());
        for peer in peers.into_iter().filter(|_| !announcements.is_empty()) {
            let connect = || RpcClient::<RouteService>::new(&endpoint, peer);
            let (client, request) =
                (clients.entry(peer).or_insert_with(connect).clone(), announcements.clone());
            // The interval and the timeout bound these tasks.
            tokio::spawn(async move { client.call(&request, CALL_TIMEOUT).await });
        }
        sleep(MIN_SHARING_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::derive_key;
    use buttonwood_protocol::{Amount, Position};
    use buttonwood_transport::testing::TestNetwork;
    use tokio::time::{Instant, timeout};

    use super::*;

    #[tokio::test]
    async fn a_sequencer_that_dials_one_gateway_becomes_the_route_of_all() {
        let network = buttonwood_protocol::testing::TestNetwork::new(1, Amount(1), Position(0));
        let sequencer = NodeId::Replica { group: GroupId::Chain(ChainId(0)), index: 2 };
        let mut nodes = TestNetwork::new(network.registry.get_network(), derive_key("operator", 0));
        let endpoints =
            nodes.start_endpoints(&[NodeId::Gateway(0), NodeId::Gateway(1), sequencer]).await;
        let tables = [0, 1].map(|index: usize| {
            let routes = Arc::new(Mutex::new(Routes::new(endpoints[index].clone())));
            let context = NodeContext::new(endpoints[index].clone(), network.genesis.clone());
            start_route_sharing(&context.unwrap(), routes.clone());
            routes
        });
        let _incoming = endpoints[0].accept::<DeliveryService>();
        let find_route = |routes: &Arc<Mutex<Routes>>| {
            routes.lock().get_group_client(ChainId(0), Instant::now()).find_leader_hint()
        };
        // The first gateway has no client of the chain yet, and the second has one.
        assert_eq!(find_route(&tables[1]), None);
        let wait_for_routes = async {
            while find_route(&tables[1]).is_none() {
                let _link = endpoints[2].open::<DeliveryService>(NodeId::Gateway(0)).await.unwrap();
                sleep(10 * MIN_SHARING_INTERVAL).await;
            }
        };
        timeout(Duration::from_secs(60), wait_for_routes).await.unwrap();
        assert_eq!(tables.each_ref().map(find_route), [Some(2); 2]);
    }
}
