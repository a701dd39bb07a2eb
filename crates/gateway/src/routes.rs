//! [`Routes`]: a gateway's connections to the chains, which exist only while it calls them.
//!
//! Each chain's last known or announced sequencer outlasts its connections. It is a hint: a call still follows redirects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::chain::ChainService;
use buttonwood_protocol::{ChainId, GroupId, NodeId};
use buttonwood_transport::{Endpoint, GroupClient, RpcClient, SearchBudget};
use tokio::time::Instant;

/// The first sweep after a chain's client has been unused for this long drops it, with its connections. With
/// thousands of chains, most are called less often than every few seconds.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Also how long the client of a single replica may be unused.
const SWEEP_INTERVAL: Duration = Duration::from_secs(15);
/// For all chains, to replicas that nothing names as the sequencer. Announcements end the searches that wait.
const SEARCH_DIALS_PER_SECOND: u64 = 100;
const SEARCH_DIAL_BURST: u64 = 200;
/// Beyond this many, the clients of single replicas that no call is using are dropped at once.
const MAX_REPLICA_CLIENTS: usize = 3_072;

/// Every map is bounded by the registry.
pub(crate) struct Routes {
    endpoint: Endpoint,
    groups: BTreeMap<ChainId, CachedClient<GroupClient<ChainService>>>,
    replicas: BTreeMap<NodeId, CachedClient<RpcClient<ChainService>>>,
    /// The replica index of each chain's sequencer, for the group's next client.
    leader_hints: BTreeMap<ChainId, u8>,
    search_budget: SearchBudget,
    next_sweep_time: Instant,
}

struct CachedClient<T> {
    /// Each running call holds a reference.
    client: Arc<T>,
    requested_at: Instant,
}

impl<T> CachedClient<T> {
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.client) > 1
    }

    fn is_idle(&self, timeout: Duration, now: Instant) -> bool {
        !self.is_in_use() && now >= self.requested_at + timeout
    }
}

fn get_or_create<K: Ord, T>(
    clients: &mut BTreeMap<K, CachedClient<T>>,
    key: K,
    now: Instant,
    create_client: impl FnOnce() -> T,
) -> Arc<T> {
    let create = || CachedClient { client: Arc::new(create_client()), requested_at: now };
    let cached = clients.entry(key).or_insert_with(create);
    cached.requested_at = now;
    cached.client.clone()
}

impl Routes {
    pub fn new(endpoint: Endpoint) -> Self {
        let (groups, replicas, leader_hints) = Default::default();
        let search_budget = SearchBudget::new(SEARCH_DIALS_PER_SECOND, SEARCH_DIAL_BURST);
        Self {
            endpoint,
            groups,
            replicas,
            leader_hints,
            search_budget,
            next_sweep_time: Instant::now(),
        }
    }

    /// Replica `index` of `chain` has announced itself as the sequencer.
    pub fn record_sequencer(&mut self, chain: ChainId, index: u8) {
        self.leader_hints.insert(chain, index);
        if let Some(cached) = self.groups.get(&chain) {
            cached.client.set_leader_hint(index);
        }
    }

    pub fn get_group_client(
        &mut self,
        chain: ChainId,
        now: Instant,
    ) -> Arc<GroupClient<ChainService>> {
        self.drop_idle_clients(now);
        get_or_create(&mut self.groups, chain, now, || {
            let client = GroupClient::new(&self.endpoint, GroupId::Chain(chain));
            client.set_search_budget(self.search_budget.clone());
            match self.leader_hints.get(&chain) {
                Some(index) => client.set_leader_hint(*index),
                None => client.set_first_candidate(buttonwood_node::get_preferred_leader(chain)),
            }
            client
        })
    }

    pub fn get_replica_client(
        &mut self,
        node: NodeId,
        now: Instant,
    ) -> Arc<RpcClient<ChainService>> {
        self.drop_idle_clients(now);
        if self.replicas.len() >= MAX_REPLICA_CLIENTS && !self.replicas.contains_key(&node) {
            self.replicas.retain(|_, cached| cached.is_in_use());
        }
        get_or_create(&mut self.replicas, node, now, || RpcClient::new(&self.endpoint, node))
    }

    fn drop_idle_clients(&mut self, now: Instant) {
        if now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + SWEEP_INTERVAL;
        self.replicas.retain(|_, cached| !cached.is_idle(SWEEP_INTERVAL, now));
        self.groups.retain(|chain, cached| {
            self.leader_hints.extend(cached.client.find_leader_hint().map(|index| (*chain, index)));
            cached.client.close_idle_connections();
            !cached.is_idle(IDLE_TIMEOUT, now)
        });
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::list_replicas;
    use buttonwood_runtime::Host;
    use buttonwood_transport::testing::TestNetwork;

    use super::*;

    fn create_routes() -> Routes {
        let mut network = TestNetwork::default();
        network.add_node(NodeId::Gateway(0), 1, "");
        Routes::new(network.build_endpoint(Host::real(), NodeId::Gateway(0)))
    }

    #[tokio::test]
    async fn only_the_clients_of_recent_and_running_calls_are_kept() {
        let (mut routes, start) = (create_routes(), Instant::now());
        let _running_call = routes.get_group_client(ChainId(0), start);
        routes.get_group_client(ChainId(1), start);
        routes.get_group_client(ChainId(2), start + IDLE_TIMEOUT / 2);
        routes.get_group_client(ChainId(3), start + IDLE_TIMEOUT);
        assert_eq!(Vec::from_iter(routes.groups.keys().map(|chain| chain.0)), [0, 2, 3]);
    }

    #[tokio::test]
    async fn a_status_of_every_replica_stays_within_the_bound() {
        let (mut routes, now) = (create_routes(), Instant::now());
        let mut nodes = (0..4_000).flat_map(|id| list_replicas(GroupId::Chain(ChainId(id))));
        let first_node = nodes.next().unwrap();
        let running_call = routes.get_replica_client(first_node, now);
        for node in nodes {
            routes.get_replica_client(node, now);
            assert!(routes.replicas.len() <= MAX_REPLICA_CLIENTS);
        }
        assert!(Arc::ptr_eq(&running_call, &routes.get_replica_client(first_node, now)));
    }
}
