//! A relayer that forwards subscriptions to the sources and then distorts their bundles.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_delivery::DeliveryPath;
use buttonwood_delivery::wire::{
    CreditGrant, Delivery, EpochExits, ForwardedSubscription, Publication, PublishedBundle,
    PublisherRequest, PublisherService, RelayRequest, RescanService, SubscriptionService,
};
use buttonwood_deployment::{LocalCluster, NodeCommand, list_replicas};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, ClaimBundle, GroupId, NodeId};
use buttonwood_transport::{
    Endpoint, Receiver, RpcClient, Sender, Service, TransportError, serve_rpc,
};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::RogueError;
use crate::hub::{CALL_TIMEOUT, RETRY_INTERVAL};

/// For one source. A request beyond it is dropped, which only skips more exits.
const MAX_QUEUED_REQUESTS: usize = 4_096;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(250);

/// What the relayer does to a bundle, with a probability of one half.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
pub enum Distortion {
    Skip,
    Repeat,
    /// Raises the amount of its first exit.
    Alter,
}

/// Sets the distortion, and returns the number of bundles distorted so far.
struct ControlService;

impl Service for ControlService {
    const ID: u8 = 201;
    const NAME: &str = "lying-relayer-control";
    type Request = Option<Distortion>;
    type Response = u64;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 64;

    fn is_allowed(client: NodeId, _: NodeId) -> bool {
        client == NodeId::Operator
    }
}

/// The operator's handle of a lying relayer's process.
pub struct LyingRelayer {
    node: NodeId,
    control: RpcClient<ControlService>,
}

impl LyingRelayer {
    /// Replaces relayer `index` with `command`, which runs [`crate::run_rogue_node`]. Then restarts
    /// the other relayers, because a destination changes its relayer only when that one fails. It
    /// forwards bundles unchanged until [`Self::set_distortion`].
    pub async fn start(
        cluster: &LocalCluster,
        index: u16,
        command: NodeCommand,
    ) -> Result<Self, RogueError> {
        let node = NodeId::Relayer(index);
        cluster.set_node_command(node, Some(command));
        cluster.restart_node(node)?;
        let control = RpcClient::new(cluster.get_operator().get_endpoint(), node);
        let deadline = Instant::now() + CALL_TIMEOUT;
        while let Err(error) = control.call(&None, CALL_TIMEOUT).await {
            if Instant::now() > deadline {
                return Err(error.into());
            }
            sleep(RETRY_INTERVAL).await;
        }
        let mut others = cluster.get_deployment().list_nodes();
        others.retain(|other| matches!(other, NodeId::Relayer(_)) && *other != node);
        cluster.kill_nodes(&others)?;
        sleep(RECONNECT_INTERVAL).await;
        others.into_iter().try_for_each(|other| cluster.start_node(other))?;
        Ok(Self { node, control })
    }

    pub async fn set_distortion(&self, distortion: Distortion) -> Result<(), RogueError> {
        Ok(self.control.call(&Some(distortion), CALL_TIMEOUT).await.map(drop)?)
    }

    /// Restores the real relayer, and returns the number of bundles that were distorted.
    pub async fn stop(self, cluster: &LocalCluster) -> Result<u64, RogueError> {
        let distorted_count = self.control.call(&None, CALL_TIMEOUT).await;
        cluster.set_node_command(self.node, None);
        cluster.restart_node(self.node)?;
        Ok(distorted_count?)
    }
}

#[derive(Default)]
struct RelayState {
    distortion: Option<Distortion>,
    distorted_count: u64,
    /// Each destination's latest connection on each path.
    sessions: BTreeMap<(ChainId, DeliveryPath), Sender<Vec<Delivery>>>,
}

impl RelayState {
    fn deliver_exits(
        &mut self,
        EpochExits { source, inclusion, path, source_durations, bundles }: EpochExits,
    ) {
        for PublishedBundle { destination, subscription_id, is_fresh, exits, exit_proof } in bundles
        {
            let Some(session) = self.sessions.get(&(destination, path)) else { continue };
            let inclusion = inclusion.clone();
            let bundle = ClaimBundle { destination, source, inclusion, exits, exit_proof };
            let mut deliveries =
                vec![Delivery { subscription_id, is_fresh, source_durations, bundle }];
            let distortion = self.distortion.filter(|_| rand::random());
            match distortion {
                Some(Distortion::Skip) => deliveries.clear(),
                Some(Distortion::Repeat) => deliveries.extend_from_within(..),
                Some(Distortion::Alter) => {
                    let amount = &mut deliveries[0].bundle.exits[0].payment.amount;
                    amount.0 = amount.0.wrapping_add(1);
                }
                None => {}
            }
            if session.try_send(&deliveries).is_ok() && distortion.is_some() {
                self.distorted_count += 1;
            }
        }
    }
}

pub(crate) async fn run_lying_relayer(context: NodeContext) -> Infallible {
    let state = Arc::new(Mutex::new(RelayState::default()));
    let endpoint = &context.endpoint;
    let links = (0..context.registry.get().get_chain_count()).map(|source| {
        let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        tokio::spawn(run_link(endpoint.clone(), ChainId(source), requests, state.clone()));
        sender
    });
    let links = Arc::<[_]>::from_iter(links);
    let control_state = state.clone();
    tokio::spawn(serve_rpc::<ControlService>(endpoint, move |_, distortion| {
        let mut state = control_state.lock();
        state.distortion = distortion;
        std::future::ready(state.distorted_count)
    }));
    let (mut subscriptions, mut rescans) =
        (endpoint.accept::<SubscriptionService>(), endpoint.accept::<RescanService>());
    loop {
        let (path, (peer, sender, receiver)) = tokio::select! {
            channel = subscriptions.next() => (DeliveryPath::Subscription, channel),
            channel = rescans.next() => (DeliveryPath::Rescan, channel),
        };
        let destination = peer.node.get_chain().expect("the services admit only chain replicas");
        state.lock().sessions.insert((destination, path), sender.clone());
        tokio::spawn(forward_requests(destination, path, sender, receiver, links.clone()));
    }
}

async fn forward_requests(
    destination: ChainId,
    path: DeliveryPath,
    sender: Sender<Vec<Delivery>>,
    mut receiver: Receiver<RelayRequest>,
    links: Arc<[mpsc::Sender<PublisherRequest>]>,
) {
    let forward = |source: ChainId, request| {
        links.get(source.0 as usize).and_then(|link| link.try_send(request).ok());
    };
    while let Ok(request) = receiver.receive().await {
        match request {
            RelayRequest::Subscribe { filter, subscriptions } => {
                for (source, subscription) in subscriptions {
                    let forwarded =
                        ForwardedSubscription { destination, path, filter_index: 0, subscription };
                    let (filters, subscriptions) = (vec![filter.clone()], vec![forwarded]);
                    forward(
                        source,
                        PublisherRequest { filters, subscriptions, ..Default::default() },
                    );
                }
            }
            RelayRequest::Probe => _ = sender.try_send(&Vec::new()),
            RelayRequest::Credit(grants) => {
                for grant in grants {
                    let grants = vec![CreditGrant { chain: destination, ..grant }];
                    forward(grant.chain, PublisherRequest { grants, ..Default::default() });
                }
            }
        }
    }
}

/// Subscriptions are not repeated after a reconnection, so their exits are skipped.
async fn run_link(
    endpoint: Endpoint,
    source: ChainId,
    mut requests: mpsc::Receiver<PublisherRequest>,
    state: Arc<Mutex<RelayState>>,
) {
    loop {
        for replica in list_replicas(GroupId::Chain(source)) {
            if let Err(error) = relay_exits(&endpoint, replica, &mut requests, &state).await {
                tracing::debug!(%error, "the link to a source has ended");
            }
        }
        sleep(RECONNECT_INTERVAL).await;
    }
}

/// Returns at once if `replica` is not the sequencer.
async fn relay_exits(
    endpoint: &Endpoint,
    replica: NodeId,
    requests: &mut mpsc::Receiver<PublisherRequest>,
    state: &Mutex<RelayState>,
) -> Result<(), TransportError> {
    let (sender, mut receiver) = endpoint.open::<PublisherService>(replica).await?;
    if receiver.receive().await? != Publication::Serving {
        return Ok(());
    }
    loop {
        tokio::select! {
            Some(request) = requests.recv() => sender.send(&request).await?,
            publication = receiver.receive() => {
                if let Publication::Exits(exits) = publication? {
                    state.lock().deliver_exits(*exits);
                }
            }
        }
    }
}
