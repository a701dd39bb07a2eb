//! [`PoolProbe`]: finds out whether this node can reach enough nodes of some kind.
//!
//! Every leader probes an overloaded pool at once, and more often than a healthy one. So a repeated probe
//! causes no handshake, and a slow pool counts as reachable. See `journal/network/overload.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_protocol::{NodeId, Registry};
use buttonwood_transport::{Endpoint, RpcClient, Service};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::announcement::{AnnouncementService, PROBE_PADDING_BYTES};

/// How long the nodes that answered last have before others are asked as well.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// How many nodes beyond the required count are asked after each further delay. Each costs a handshake, so a
/// congested host asks only the first ones.
const HEDGED_NODE_COUNTS: [usize; 2] = [3, 16];
/// An answer that came too late for its probe counts for the next one, if it is at most this old.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(5);
/// A connection is closed once no probe has used it for this long.
const MAX_IDLE_TIME: Duration = Duration::from_secs(10);

pub struct PoolProbe {
    endpoint: Endpoint,
    needs_callback: bool,
    state: Mutex<State>,
    /// When each member last answered.
    answer_times: watch::Sender<BTreeMap<NodeId, Instant>>,
}

#[derive(Default)]
struct State {
    members: BTreeMap<NodeId, Member>,
    last_responders: Vec<NodeId>,
    /// The start of the last probe, if that failed.
    failed_probe_time: Option<Instant>,
}

struct Member {
    client: RpcClient<AnnouncementService>,
    /// At most one, which outlasts its probe.
    calls: JoinSet<()>,
    used_at: Instant,
    /// One task, which closes the connection once it is idle.
    idle_timer: JoinSet<()>,
}

impl PoolProbe {
    pub fn new(endpoint: &Endpoint) -> Self {
        let (state, answer_times) = Default::default();
        Self { endpoint: endpoint.clone(), needs_callback: false, state, answer_times }
    }

    /// Counts only the members that can open a new connection to this node.
    pub fn with_callback(self) -> Self {
        Self { needs_callback: true, ..self }
    }

    /// [`Self::reaches_enough`] for one of the directory's nodes for which `is_member` holds.
    pub async fn reaches_any(
        &self,
        is_member: fn(&NodeId) -> bool,
        max_duration: Duration,
    ) -> bool {
        let mut nodes = self.endpoint.get_directory().list_nodes();
        nodes.retain(is_member);
        self.reaches_enough(nodes, 1, max_duration).await
    }

    /// [`Self::reaches_enough`] for the attestation threshold of the active checkers of `registry`.
    pub async fn reaches_checkers(&self, registry: &Registry, max_duration: Duration) -> bool {
        let threshold = usize::from(registry.get_attestation_threshold());
        let nodes =
            Vec::from_iter(registry.iterate_active_checkers().map(|(id, _)| NodeId::Checker(id.0)));
        self.reaches_enough(nodes, threshold, max_duration).await
    }

    /// Returns whether `required_count` of `nodes` answer within `max_duration`, or have answered the
    /// previous probe after it failed. It asks the last responders or as many others, and then ever more.
    pub async fn reaches_enough(
        &self,
        nodes: Vec<NodeId>,
        required_count: usize,
        max_duration: Duration,
    ) -> bool {
        let started_at = Instant::now();
        let (first_nodes, failed_probe_time) = {
            let mut state = self.state.lock();
            state.members.retain(|_, member| started_at < member.used_at + MAX_IDLE_TIME);
            state.last_responders.retain(|node| nodes.contains(node));
            (state.last_responders.clone(), state.failed_probe_time)
        };
        self.answer_times
            .send_modify(|times| times.retain(|_, time| started_at <= *time + MAX_ANSWER_AGE));
        let wait_for_responders = async || {
            let (mut answer_times, mut responders) = (self.answer_times.subscribe(), Vec::new());
            let has_enough = |times: &BTreeMap<NodeId, Instant>| {
                let answers = times.iter().filter(|(node, time)| {
                    **time >= failed_probe_time.unwrap_or(started_at) && nodes.contains(node)
                });
                responders = answers.map(|(node, _)| *node).take(required_count).collect();
                responders.len() == required_count
            };
            _ = answer_times.wait_for(has_enough).await;
            responders
        };
        let find_responders = async {
            let host = self.endpoint.get_host();
            let mut sample = nodes.clone();
            sample.sort_by_cached_key(|node| (!first_nodes.contains(node), host.get_random_u64()));
            let stage_count = if host.is_congested() { 1 } else { HEDGED_NODE_COUNTS.len() };
            self.start_calls(sample.iter().take(required_count));
            for extra_count in &HEDGED_NODE_COUNTS[..stage_count] {
                if let Ok(responders) = timeout(HEDGE_DELAY, wait_for_responders()).await {
                    return responders;
                }
                self.start_calls(sample.iter().take(required_count + extra_count));
            }
            wait_for_responders().await
        };
        let responders = timeout_at(started_at + max_duration, find_responders).await;
        let mut state = self.state.lock();
        state.failed_probe_time = responders.is_err().then_some(started_at);
        responders.map(|responders| state.last_responders = responders).is_ok()
    }

    /// Calls each of `nodes` that has no call in flight.
    fn start_calls<'a>(&self, nodes: impl Iterator<Item = &'a NodeId>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        for &node in nodes {
            let member = state.members.entry(node).or_insert_with(|| {
                let client = RpcClient::new(&self.endpoint, node);
                Member { client, calls: JoinSet::new(), used_at: now, idle_timer: JoinSet::new() }
            });
            member.used_at = now;
            let client = member.client.clone();
            member.idle_timer = JoinSet::new();
            member.idle_timer.spawn(async move {
                sleep(MAX_IDLE_TIME).await;
                client.close_connection();
            });
            member.calls.try_join_next();
            if member.calls.is_empty() {
                let (client, answer_times) = (member.client.clone(), self.answer_times.clone());
                let request = (self.needs_callback, vec![0; PROBE_PADDING_BYTES]);
                member.calls.spawn(async move {
                    if let Ok((true, _)) =
                        client.call(&request, AnnouncementService::PING_TIMEOUT).await
                    {
                        answer_times.send_modify(|times| _ = times.insert(node, Instant::now()));
                    }
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use buttonwood_protocol::{ChainId, GroupId, NodeRecord};
    use buttonwood_transport::serve_rpc;
    use buttonwood_transport::testing::TestNetwork;
    use tokio::sync::Semaphore;

    use super::*;

    const CHECKERS: [NodeId; 3] = [NodeId::Checker(0), NodeId::Checker(1), NodeId::Checker(2)];
    /// Long enough for a probe to ask every checker.
    const SHORT_TIMEOUT: Duration = Duration::from_millis(250);
    const LONG_TIMEOUT: Duration = Duration::from_secs(60);

    struct Pool {
        probe: PoolProbe,
        /// A checker takes a permit for each answer.
        answers: Arc<Semaphore>,
        /// For each connection that has carried a call, the server's record of its peer.
        connections: Arc<Mutex<Vec<Arc<NodeRecord>>>>,
        _endpoints: Vec<Endpoint>,
    }

    impl Pool {
        async fn start() -> Self {
            let sequencer = NodeId::Replica { group: GroupId::Chain(ChainId(0)), index: 0 };
            let nodes = [&[sequencer], &CHECKERS[..]].concat();
            let endpoints = TestNetwork::default().start_endpoints(&nodes).await;
            let (answers, connections) =
                (Arc::new(Semaphore::new(0)), Arc::new(Mutex::new(vec![])));
            for endpoint in &endpoints[1..] {
                let (answers, connections) = (answers.clone(), connections.clone());
                tokio::spawn(serve_rpc::<AnnouncementService>(endpoint, move |peer, _| {
                    connections.lock().retain(|known| !Arc::ptr_eq(known, &peer));
                    connections.lock().push(peer);
                    let permit = answers.clone().acquire_owned();
                    async {
                        permit.await.unwrap().forget();
                        (true, Vec::new())
                    }
                }));
            }
            let probe = PoolProbe::new(&endpoints[0]);
            Self { probe, answers, connections, _endpoints: endpoints }
        }

        async fn run_probe(&self, required_count: usize, max_duration: Duration) -> bool {
            self.probe.reaches_enough(CHECKERS.into(), required_count, max_duration).await
        }
    }

    #[tokio::test]
    async fn repeated_probes_of_a_slow_pool_open_one_connection_to_each_node() {
        let pool = Pool::start().await;
        for _ in 0..3 {
            assert!(!pool.run_probe(1, SHORT_TIMEOUT).await);
        }
        pool.answers.add_permits(100);
        assert!(pool.run_probe(CHECKERS.len(), LONG_TIMEOUT).await);
        assert_eq!(pool.connections.lock().len(), CHECKERS.len());
    }

    #[tokio::test]
    async fn connection_closes_without_a_further_probe() {
        let pool = Pool::start().await;
        pool.answers.add_permits(100);
        assert!(pool.run_probe(CHECKERS.len(), LONG_TIMEOUT).await);
        // The server's connection holds the other reference to its peer's record.
        let is_any_open = || pool.connections.lock().iter().any(|peer| Arc::strong_count(peer) > 1);
        assert!(is_any_open());
        let deadline = Instant::now() + LONG_TIMEOUT;
        while is_any_open() {
            assert!(Instant::now() < deadline, "a connection is still open");
            sleep(SHORT_TIMEOUT).await;
        }
    }

    #[tokio::test]
    async fn late_answer_counts_for_only_the_next_probe() {
        let pool = Pool::start().await;
        assert!(!pool.run_probe(1, SHORT_TIMEOUT).await);
        pool.answers.add_permits(1);
        let mut answer_times = pool.probe.answer_times.subscribe();
        timeout(LONG_TIMEOUT, answer_times.changed()).await.unwrap().unwrap();
        assert!(pool.run_probe(1, SHORT_TIMEOUT).await);
        assert!(!pool.run_probe(1, SHORT_TIMEOUT).await);
    }

    #[tokio::test]
    async fn probe_needs_required_count_of_different_nodes() {
        let pool = Pool::start().await;
        pool.answers.add_permits(100);
        assert!(pool.run_probe(CHECKERS.len(), LONG_TIMEOUT).await);
        for _ in 0..2 {
            assert!(!pool.run_probe(CHECKERS.len() + 1, SHORT_TIMEOUT).await);
        }
    }
}
