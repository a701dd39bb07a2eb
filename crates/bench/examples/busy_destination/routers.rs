//! Acts as the chain's relayers, as the gateways that carry its notices, and as all chains behind them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::wire::{
    Acknowledgement, AddressedMessage, BundleBody, DeliveryService, EpochContext,
    MAX_MESSAGE_RANGES, PeerMessage, RouterItem, RouterMessage, RouterRequest,
    TARGET_MESSAGE_BYTES,
};
use buttonwood_deployment::Deployment;
use buttonwood_protocol::{ChainId, ClaimBundle, Gap, NodeId, encode, measure_encoding};
use buttonwood_runtime::Host;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::preparation::RELAYER_COUNT;
use crate::workload::CHAIN_COUNT;

const GATEWAY_COUNT: u16 = 3;
/// Of one source. It stays within the credit window of the sources' quota.
const MAX_UNCREDITED_EXITS: usize = 200_000;
/// That of a busy relayer.
const LINGER: Duration = Duration::from_millis(20);
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
const MIN_NOTICE_AGE: Duration = Duration::from_millis(600);

type Items = Vec<(ChainId, RouterItem)>;

#[derive(Default)]
struct Source {
    unsent: VecDeque<ClaimBundle>,
    uncredited_count: usize,
    /// With the time at which each was sent.
    unacknowledged: VecDeque<(Gap, Instant)>,
}

pub struct Routers {
    sources: Mutex<Vec<Source>>,
    sessions: Mutex<BTreeMap<NodeId, mpsc::UnboundedSender<RouterMessage>>>,
}

impl Routers {
    pub async fn start(deployment: &Deployment) -> anyhow::Result<Arc<Self>> {
        let sources = Mutex::new((0..CHAIN_COUNT).map(|_| Source::default()).collect());
        let routers = Arc::new(Self { sources, sessions: Mutex::default() });
        let gateways = (0..GATEWAY_COUNT).map(NodeId::Gateway);
        for node in (0..RELAYER_COUNT).map(NodeId::Relayer).chain(gateways) {
            let context = deployment.load_node(node)?.create_context(Host::real()).await?;
            let routers = routers.clone();
            tokio::spawn(async move {
                let mut incoming = context.endpoint.accept::<DeliveryService>();
                loop {
                    let (_, sender, mut receiver) = incoming.next().await;
                    let (queue, mut messages) = mpsc::unbounded_channel();
                    routers.sessions.lock().insert(node, queue);
                    routers.send_items(
                        node,
                        vec![(crate::CHAIN, RouterItem::FilteringChains(Vec::new()))],
                    );
                    tokio::spawn(async move {
                        while let Some(message) = messages.recv().await {
                            _ = sender.send(&message).await;
                        }
                    });
                    let routers = routers.clone();
                    tokio::spawn(async move {
                        while let Ok(request) = receiver.receive().await {
                            routers.answer_request(node, request);
                        }
                    });
                }
            });
        }
        tokio::spawn(routers.clone().send_bundles());
        tokio::spawn(routers.clone().send_notices());
        Ok(routers)
    }

    pub async fn wait_for_sessions(&self) {
        while self.sessions.lock().len() < usize::from(RELAYER_COUNT + GATEWAY_COUNT) {
            sleep(LINGER).await;
        }
    }

    pub fn queue_bundles(&self, bundles: Vec<ClaimBundle>) {
        let mut sources = self.sources.lock();
        for bundle in bundles {
            sources[bundle.source.chain.0 as usize].unsent.push_back(bundle);
        }
    }

    /// Takes the source of each automatic exit that the chain has credited.
    pub fn record_credits(&self, chains: impl Iterator<Item = ChainId>) {
        let mut sources = self.sources.lock();
        chains.for_each(|chain| sources[chain.0 as usize].uncredited_count -= 1);
    }

    fn send_items(&self, router: NodeId, items: Items) {
        let mut remaining = items.into_iter().peekable();
        while remaining.peek().is_some() {
            let (mut items, mut size_bytes) = (Vec::new(), 0);
            while let Some(item) = remaining.next_if(|_| size_bytes < TARGET_MESSAGE_BYTES) {
                size_bytes += measure_encoding(&item);
                items.push(item);
            }
            if let Some(session) = self.sessions.lock().get(&router) {
                _ = session.send(RouterMessage { receipt_count: 0, items });
            }
        }
    }

    /// The other chains acknowledge whatever the chain has sent them.
    fn answer_request(&self, router: NodeId, request: RouterRequest) {
        match request {
            RouterRequest::Push { .. } => {
                let receipt = RouterMessage { receipt_count: 1, items: Vec::new() };
                _ = self.sessions.lock()[&router].send(receipt);
            }
            RouterRequest::Send { messages, .. } => {
                let answers = messages.into_iter().filter_map(|it| self.answer_message(it));
                self.send_items(router, answers.collect());
            }
            RouterRequest::Suspend { source, .. } => {
                eprintln!("the chain has suspended source {source}")
            }
            _ => {}
        }
    }

    fn answer_message(&self, addressed: AddressedMessage) -> Option<(ChainId, RouterItem)> {
        match addressed.message {
            PeerMessage::Notice(claimed) => {
                let (generation, filter_id, is_truncated) = Default::default();
                let answer = Acknowledgement {
                    generation,
                    claimed,
                    filter_id,
                    is_truncated,
                    return_share: None,
                };
                let item = RouterItem::Message(PeerMessage::Acknowledgement(answer));
                return Some((addressed.recipient, item));
            }
            PeerMessage::Acknowledgement(Acknowledgement { claimed, .. }) => {
                let is_claimed = |range: &Gap| {
                    claimed.iter().any(|it| it.start <= range.start && range.end <= it.end)
                };
                let source = &mut self.sources.lock()[addressed.recipient.0 as usize];
                source.unacknowledged.retain(|(range, _)| !is_claimed(range));
            }
            PeerMessage::Rejected(_) => eprintln!("the chain has rejected a bundle: {addressed:?}"),
            _ => {}
        }
        None
    }

    async fn send_bundles(self: Arc<Self>) {
        loop {
            sleep(LINGER).await;
            let (mut items, now) = (vec![Items::new(); RELAYER_COUNT.into()], Instant::now());
            for (index, source) in self.sources.lock().iter_mut().enumerate() {
                while source.uncredited_count < MAX_UNCREDITED_EXITS
                    && let Some(bundle) = source.unsent.pop_front()
                {
                    let ClaimBundle { source: summary, inclusion, exits, exit_proof, .. } = bundle;
                    let end = exits[exits.len() - 1].position.next();
                    source
                        .unacknowledged
                        .push_back((Gap { start: exits[0].range_start, end }, now));
                    source.uncredited_count += exits.len();
                    let context = EpochContext {
                        source: summary,
                        inclusion,
                        source_durations: Default::default(),
                    };
                    let (context, body) =
                        (encode(&context), encode(&BundleBody { exits, exit_proof }));
                    let item = RouterItem::Bundle { context: context.into(), body: body.into() };
                    items[index % usize::from(RELAYER_COUNT)].push((summary.chain, item));
                }
            }
            (0..)
                .zip(items)
                .for_each(|(index, items)| self.send_items(NodeId::Relayer(index), items));
        }
    }

    async fn send_notices(self: Arc<Self>) {
        loop {
            sleep(NOTICE_INTERVAL).await;
            let build_notice = |(chain, source): (u32, &Source)| {
                let due =
                    source.unacknowledged.iter().filter(|it| it.1.elapsed() >= MIN_NOTICE_AGE);
                let ranges = Vec::from_iter(due.map(|it| it.0).take(MAX_MESSAGE_RANGES));
                let is_due = !ranges.is_empty();
                is_due.then(|| (ChainId(chain), RouterItem::Message(PeerMessage::Notice(ranges))))
            };
            let notices = (0..).zip(self.sources.lock().iter()).filter_map(build_notice).collect();
            self.send_items(NodeId::Gateway(0), notices);
        }
    }
}
