//! Tells a chain replica without an `api_keys_file` whether a gateway has one, which closes its port.
//!
//! The replica asks one gateway, and only while it has clients. That gateway asks the others.
//! See `journal/product/replica-ports-and-api-keys.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{NodeId, NodeRecord};
use buttonwood_runtime::SharedFetch;
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

/// Between a gateway's polls of the other gateways, and between a replica's fetches.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(100);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// Allows for the gateway's running poll and its next one.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// After this time without an answer, a replica also asks the next gateway.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// A request that finds an answer of this age starts a fetch.
const REFRESH_AGE: Duration = Duration::from_secs(2);
/// A request that finds an answer of this age waits for that fetch.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(5);

struct KeyRequirementService;

impl Service for KeyRequirementService {
    const ID: u8 = 47;
    const NAME: &str = "API key requirement";
    type Request = ();
    /// To a gateway, whether the server has an `api_keys_file`. To a replica, whether any gateway has.
    type Response = bool;
    const MAX_REQUEST_BYTES: usize = 16;
    const MAX_RESPONSE_BYTES: usize = 16;
    const MAX_CONNECTIONS_PER_PEER: usize = 1;
    const MAX_IN_FLIGHT_BYTES: usize = 4 << 10;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        (is_gateway(client) || client.get_chain().is_some()) && is_gateway(server)
    }
}

fn is_gateway(node: NodeId) -> bool {
    matches!(node, NodeId::Gateway(_))
}

fn list_other_gateways(endpoint: &Endpoint) -> Vec<NodeId> {
    let mut nodes = endpoint.get_directory().list_hub_nodes();
    nodes.retain(|node| is_gateway(*node) && *node != endpoint.get_node_id());
    nodes
}

/// The other gateways, each with its latest answer. An unreachable one keeps that answer.
type Peers = Mutex<BTreeMap<NodeId, (RpcClient<KeyRequirementService>, bool)>>;

/// Returns whether another gateway has an `api_keys_file`.
async fn poll_peers(endpoint: &Endpoint, peers: &Peers) -> bool {
    let polls = list_other_gateways(endpoint).into_iter().map(|node| async move {
        let connect = || (RpcClient::new(endpoint, node), false);
        let (client, last_answer) = peers.lock().entry(node).or_insert_with(connect).clone();
        let has_keys = client.call(&(), PEER_TIMEOUT).await.unwrap_or(last_answer);
        peers.lock().insert(node, (client, has_keys));
        has_keys
    });
    join_all(polls).await.contains(&true)
}

/// Serves on a gateway's current runtime.
pub(crate) fn serve_key_requirement(endpoint: &Endpoint, has_keys: bool) {
    let shared =
        Arc::new((endpoint.clone(), Peers::default(), SharedFetch::new(MIN_FETCH_INTERVAL)));
    let handle_request = move |caller: Arc<NodeRecord>, ()| {
        let shared = shared.clone();
        async move {
            let (endpoint, peers, polls) = &*shared;
            if has_keys || is_gateway(caller.node) {
                return has_keys;
            }
            polls.run_fetch(poll_peers(endpoint, peers)).await
        }
    };
    tokio::spawn(serve_rpc::<KeyRequirementService>(endpoint, handle_request));
}

/// Asks the gateway on this host first, and then the others from one that the chain's id selects.
async fn fetch_key_requirement(endpoint: &Endpoint) -> Option<bool> {
    let mut gateways = list_other_gateways(endpoint);
    let offset = (endpoint.get_node_id().get_chain()?.0 as usize).checked_rem(gateways.len())?;
    gateways.rotate_left(offset);
    gateways.sort_by_key(|gateway| !endpoint.is_on_same_host(*gateway));
    let (mut gateways, mut calls) = (gateways.into_iter(), FuturesUnordered::new());
    loop {
        calls.extend(gateways.next().map(|gateway| async move {
            let client = RpcClient::<KeyRequirementService>::new(endpoint, gateway);
            client.call(&(), FETCH_TIMEOUT).await
        }));
        if let Ok(result) = timeout(HEDGE_DELAY, calls.next()).await
            && let Ok(requires_keys) = result?
        {
            return Some(requires_keys);
        }
    }
}

/// A replica's copy of the gateways' answer.
pub(crate) struct KeyRequirement {
    /// With the time of its arrival. It is `None` if the latest fetch reached no gateway.
    answer: watch::Sender<Option<(Instant, bool)>>,
    fetch_requests: Notify,
}

impl KeyRequirement {
    /// Fetches on the current runtime.
    pub fn start(endpoint: Endpoint) -> Arc<Self> {
        let requirement =
            Arc::new(Self { answer: Default::default(), fetch_requests: Notify::new() });
        let shared = requirement.clone();
        tokio::spawn(async move {
            loop {
                shared.fetch_requests.notified().await;
                if shared.is_answer_newer_than(REFRESH_AGE) {
                    continue;
                }
                let answer = timeout(FETCH_TIMEOUT, fetch_key_requirement(&endpoint)).await;
                shared.answer.send_replace(answer.ok().flatten().map(|it| (Instant::now(), it)));
                sleep(MIN_FETCH_INTERVAL).await;
            }
        });
        requirement
    }

    fn is_answer_newer_than(&self, age: Duration) -> bool {
        self.answer.borrow().is_some_and(|(received_at, _)| received_at.elapsed() < age)
    }

    /// Returns once [`Self::requires_keys`] is current.
    pub async fn refresh_answer(&self) {
        if self.is_answer_newer_than(REFRESH_AGE) {
            return;
        }
        let mut answer = self.answer.subscribe();
        self.fetch_requests.notify_one();
        if !self.is_answer_newer_than(MAX_ANSWER_AGE) {
            answer.changed().await.expect("`self` holds the sender");
        }
    }

    /// Returns `None` if no gateway has answered.
    pub fn requires_keys(&self) -> Option<bool> {
        self.answer.borrow().map(|(_, requires_keys)| requires_keys)
    }
}
