//! A relayer that distorts the bundles that it forwards.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_delivery::wire::{
    BundleBody, DeliveryService, PushedBundle, RouterItem, RouterMessage, RouterRequest,
    SourceFilters,
};
use buttonwood_deployment::{LocalCluster, NodeCommand};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, NodeId, decode, encode};
use buttonwood_transport::{RpcClient, Sender, Service, serve_rpc};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::RogueError;
use crate::hub::{CALL_TIMEOUT, RETRY_INTERVAL};

/// The time for a first distortion beside the other relayers, and without them.
const DISTORTION_TIMEOUTS: [Duration; 2] =
    [Duration::from_millis(700), Duration::from_millis(1_500)];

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
    /// Replaces relayer `index` with `command`, which runs [`crate::run_rogue_node`]. It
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
        Ok(Self { node, control })
    }

    /// Sources avoid a relayer that has lied before. So if no bundle is distorted soon, the other relayers
    /// are stopped until one is.
    pub async fn set_distortion(
        &self,
        cluster: &LocalCluster,
        distortion: Distortion,
    ) -> Result<(), RogueError> {
        if self.wait_for_distortion(distortion, DISTORTION_TIMEOUTS[0]).await? {
            return Ok(());
        }
        let mut others = cluster.get_deployment().list_nodes();
        others.retain(|other| matches!(other, NodeId::Relayer(_)) && *other != self.node);
        cluster.kill_nodes(&others)?;
        let result = self.wait_for_distortion(distortion, DISTORTION_TIMEOUTS[1]).await;
        others.into_iter().try_for_each(|other| cluster.start_node(other))?;
        result.map(drop)
    }

    /// Returns whether a bundle was distorted within `timeout`.
    async fn wait_for_distortion(
        &self,
        distortion: Distortion,
        timeout: Duration,
    ) -> Result<bool, RogueError> {
        let deadline = Instant::now() + timeout;
        while Instant::now() < deadline {
            if self.control.call(&Some(distortion), CALL_TIMEOUT).await? > 0 {
                return Ok(true);
            }
            sleep(RETRY_INTERVAL).await;
        }
        Ok(false)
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
    /// Each chain's latest connection.
    sessions: BTreeMap<ChainId, (Sender<RouterMessage>, SourceFilters)>,
}

impl RelayState {
    fn send_item(&self, recipient: ChainId, subject: ChainId, item: RouterItem) -> bool {
        let message = RouterMessage { receipt_count: 0, items: vec![(subject, item)] };
        self.sessions.get(&recipient).is_some_and(|(sender, _)| sender.try_send(&message).is_ok())
    }

    /// It never says that a destination is unreachable, which only skips more exits.
    fn apply_request(
        &mut self,
        chain: ChainId,
        sender: &Sender<RouterMessage>,
        request: RouterRequest,
    ) {
        match request {
            RouterRequest::Subscribe(subscription) => {
                self.sessions.insert(chain, (sender.clone(), SourceFilters::new(subscription)));
            }
            RouterRequest::Push { context, bundles } => {
                _ = sender.try_send(&RouterMessage { receipt_count: 1, items: Vec::new() });
                for PushedBundle { destination, body, .. } in bundles {
                    let Ok(mut body) = decode::<BundleBody>(&body) else { continue };
                    let distortion = self.distortion.filter(|_| rand::random());
                    let copy_count = match distortion {
                        None => 1,
                        Some(Distortion::Skip) => 0,
                        Some(Distortion::Repeat) => 2,
                        Some(Distortion::Alter) => {
                            let amount = &mut body.exits[0].payment.amount;
                            amount.0 = amount.0.wrapping_add(1);
                            1
                        }
                    };
                    let item =
                        RouterItem::Bundle { context: context.clone(), body: encode(&body).into() };
                    let is_sent =
                        (0..copy_count).all(|_| self.send_item(destination, chain, item.clone()));
                    self.distorted_count += u64::from(is_sent && distortion.is_some());
                }
            }
            RouterRequest::Send { messages, .. } => {
                for addressed in messages {
                    self.send_item(
                        addressed.recipient,
                        chain,
                        RouterItem::Message(addressed.message),
                    );
                }
            }
            RouterRequest::GetFilter(destination) => {
                if let Some((_, filters)) = self.sessions.get(&destination) {
                    let item = RouterItem::Filter(filters.get_filter(chain).1.clone());
                    self.send_item(chain, destination, item);
                }
            }
            RouterRequest::Suspend { .. } | RouterRequest::ReportProblem => {}
        }
    }
}

pub(crate) async fn run_lying_relayer(context: NodeContext) -> Infallible {
    let state = Arc::new(Mutex::new(RelayState::default()));
    let mut incoming = context.endpoint.accept::<DeliveryService>();
    let control_state = state.clone();
    tokio::spawn(serve_rpc::<ControlService>(&context.endpoint, move |_, distortion| {
        let mut state = control_state.lock();
        state.distortion = distortion;
        std::future::ready(state.distorted_count)
    }));
    loop {
        let (peer, sender, mut receiver) = incoming.next().await;
        let chain = peer.node.get_chain().expect("the service admits only chain replicas");
        let state = state.clone();
        tokio::spawn(async move {
            while let Ok(request) = receiver.receive().await {
                state.lock().apply_request(chain, &sender, request);
            }
        });
    }
}
