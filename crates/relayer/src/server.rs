//! Serves the sequencers' connections around a [`Router`]: their requests in, their items out.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::compute_credit_window;
use buttonwood_delivery::wire::{
    DeliveryService, MAX_BODY_BYTES, MAX_CONTEXT_BYTES, MAX_UNKNOWN_CHAINS, RouterMessage,
    RouterRequest, SourceFilters,
};
use buttonwood_metrics::{Monitored, Scrape};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, NodeId, measure_encoding};
use buttonwood_runtime::{BoxFuture, Throttle};
use buttonwood_transport::{Incoming, Receiver, Sender, TransportError};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::linger::Linger;
use crate::router::{Router, SessionId};

/// A request is charged at least this, which bounds a chain's message rate too.
const MIN_REQUEST_COST_BYTES: usize = 8 << 10;
/// Added for each bundle and message, whose cost is mostly look-ups and wake-ups.
const ITEM_COST_BYTES: usize = 256;
/// The bytes of messages and filters count this many times, because they are parsed.
const PARSED_BYTE_COST: usize = 16;
/// A subscription wakes every watching source. It is charged this fraction of a second, and the bytes of the
/// largest filter count as much again.
const SUBSCRIPTIONS_PER_SECOND: u64 = 16;
/// After telling every session of new filtering chains, it waits this long for each before it does so again.
const LISTING_INTERVAL_PER_SESSION: Duration = Duration::from_micros(250);

#[derive(Debug, thiserror::Error)]
enum SessionError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("a later connection of the same chain has replaced this one, or it has not subscribed")]
    NotCurrent,
    #[error("a request exceeds a limit, or is not for this kind of node")]
    Malformed,
}

pub struct RouterServer {
    context: NodeContext,
    bytes_per_second: u64,
    linger: Mutex<Linger>,
    has_new_filtering_chain: Notify,
    /// Held only for table and queue operations. Decoding, encoding and TLS run outside it.
    state: Mutex<(Router, BTreeMap<ChainId, Arc<Wakeups>>)>,
}

#[derive(Default)]
struct Wakeups {
    has_item: Notify,
    has_urgent_item: Notify,
}

impl Wakeups {
    fn notify_session(&self, is_urgent: bool) {
        if is_urgent {
            self.has_urgent_item.notify_one();
        }
        self.has_item.notify_one();
    }
}

impl Monitored for RouterServer {
    fn collect_metrics<'a>(&'a self, scrape: &'a mut Scrape) -> BoxFuture<'a, ()> {
        Box::pin(async { self.state.lock().0.collect_metrics(scrape, Instant::now()) })
    }

    fn check_readiness(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async { self.state.lock().0.check_readiness() })
    }
}

impl RouterServer {
    pub(crate) fn start(
        context: NodeContext,
        bytes_per_second: u64,
        min_linger: Duration,
        watch_period: Duration,
    ) -> Arc<Self> {
        let incoming = context.endpoint.accept::<DeliveryService>();
        let router = Router::new(matches!(context.endpoint.get_node_id(), NodeId::Relayer(_)));
        let server = Arc::new(Self {
            context,
            bytes_per_second,
            linger: Mutex::new(Linger::new(min_linger, Instant::now())),
            has_new_filtering_chain: Notify::new(),
            state: Mutex::new((router, BTreeMap::new())),
        });
        tokio::spawn(server.clone().list_filtering_chains());
        tokio::spawn(server.clone().accept_sessions(incoming));
        tokio::spawn(server.clone().expire_entries(watch_period));
        server
    }

    /// Returns the chains that have recently asked for their delivery report to be fetched.
    pub fn list_chains_with_problem(&self) -> Vec<ChainId> {
        self.state.lock().0.list_chains_with_problem(Instant::now())
    }

    async fn expire_entries(self: Arc<Self>, period: Duration) {
        loop {
            sleep(period).await;
            let expired = self.state.lock().0.expire_entries(Instant::now());
            drop(expired);
        }
    }

    async fn list_filtering_chains(self: Arc<Self>) {
        loop {
            self.has_new_filtering_chain.notified().await;
            let sessions = Vec::from_iter(self.state.lock().1.values().cloned());
            sessions.iter().for_each(|wakeups| wakeups.notify_session(false));
            sleep(LISTING_INTERVAL_PER_SESSION * sessions.len() as u32).await;
        }
    }

    async fn accept_sessions(self: Arc<Self>, mut incoming: Incoming<DeliveryService>) {
        // A throttle outlives its session, so that reconnecting does not refill it.
        let mut throttles = BTreeMap::new();
        for number in 0.. {
            let (peer, sender, receiver) = incoming.next().await;
            let chain = peer.node.get_chain().expect("the service allows only chains");
            let throttle = Arc::clone(throttles.entry(chain).or_insert_with(|| {
                let throttle = Throttle::new(self.bytes_per_second, self.bytes_per_second);
                Arc::new(tokio::sync::Mutex::new(throttle))
            }));
            let (server, id) = (self.clone(), SessionId { chain, number });
            tokio::spawn(async move {
                let wakeups = Arc::new(Wakeups::default());
                let Err(error) = tokio::select! {
                    biased;
                    result = server.send_messages(id, &wakeups, &sender) => result,
                    result = server.receive_requests(id, &wakeups, &throttle, receiver) => result,
                };
                tracing::debug!(%chain, %error, "a session has ended");
                sender.abort_channel();
                server.state.lock().0.close_session(id);
            });
        }
    }

    async fn send_messages(
        &self,
        id: SessionId,
        wakeups: &Wakeups,
        sender: &Sender<RouterMessage>,
    ) -> Result<Infallible, SessionError> {
        let mut linger_end = Instant::now();
        loop {
            wakeups.has_item.notified().await;
            if Instant::now() < linger_end {
                _ = timeout_at(linger_end, wakeups.has_urgent_item.notified()).await;
            } else {
                // Otherwise an urgent item of this message would end the next linger.
                _ = wakeups.has_urgent_item.notified().now_or_never();
            }
            let taken = self.state.lock().0.take_message(id);
            let (message, has_more) = taken.ok_or(SessionError::NotCurrent)?;
            if message == RouterMessage::default() {
                continue;
            }
            sender.send(&message).await?;
            if has_more {
                wakeups.has_item.notify_one();
            }
            let now = Instant::now();
            let linger = self.linger.lock().record_message(now);
            linger_end = if has_more { now } else { now + linger };
        }
    }

    async fn receive_requests(
        &self,
        id: SessionId,
        wakeups: &Arc<Wakeups>,
        throttle: &tokio::sync::Mutex<Throttle>,
        mut receiver: Receiver<RouterRequest>,
    ) -> Result<Infallible, SessionError> {
        loop {
            let request = receiver.receive().await?;
            let cost = self.check_request(&request).ok_or(SessionError::Malformed)?;
            throttle.lock().await.charge_cost(cost.max(MIN_REQUEST_COST_BYTES) as u64).await;
            if let answer_bytes @ 1.. = self.apply_request(id, wakeups, request)? {
                throttle.lock().await.charge_cost(answer_bytes as u64).await;
            }
        }
    }

    /// Returns the cost of a well-formed request.
    fn check_request(&self, request: &RouterRequest) -> Option<usize> {
        let size_bytes = measure_encoding(request);
        match request {
            RouterRequest::Subscribe(subscription) => subscription.is_well_formed().then(|| {
                (self.bytes_per_second / SUBSCRIPTIONS_PER_SECOND) as usize
                    + PARSED_BYTE_COST * size_bytes
            }),
            RouterRequest::Push { context, bundles } => {
                let is_well_formed =
                    matches!(self.context.endpoint.get_node_id(), NodeId::Relayer(_))
                        && context.len() <= MAX_CONTEXT_BYTES
                        && bundles.iter().all(|bundle| bundle.body.len() <= MAX_BODY_BYTES);
                is_well_formed
                    .then(|| size_bytes + bundles.len() * (context.len() + ITEM_COST_BYTES))
            }
            RouterRequest::Send { messages, .. } => (messages.iter())
                .all(|addressed| addressed.message.is_well_formed())
                .then(|| PARSED_BYTE_COST * size_bytes + messages.len() * ITEM_COST_BYTES),
            RouterRequest::GetFilter(_)
            | RouterRequest::Suspend { .. }
            | RouterRequest::ReportProblem => Some(size_bytes),
        }
    }

    /// Returns the size in bytes of an answer that the request's cost does not cover.
    fn apply_request(
        &self,
        id: SessionId,
        own_wakeups: &Arc<Wakeups>,
        mut request: RouterRequest,
    ) -> Result<usize, SessionError> {
        let (registry, now, chain) = (self.context.registry.get(), Instant::now(), id.chain);
        // No table may grow with the ids that a chain invents.
        let is_known = |other: ChainId| other.0 < registry.get_chain_count() + MAX_UNKNOWN_CHAINS;
        let filters = match &mut request {
            RouterRequest::Subscribe(it) => Some(SourceFilters::new(std::mem::take(it))),
            _ => None,
        };
        let (router, wakeups) = &mut *self.state.lock();
        if let Some(filters) = filters {
            if router.subscribe(id, filters) {
                self.has_new_filtering_chain.notify_one();
            }
            if router.is_current(id)
                && let Some(replaced) = wakeups.insert(chain, own_wakeups.clone())
            {
                replaced.notify_session(true);
            }
        }
        if !router.is_current(id) {
            return Err(SessionError::NotCurrent);
        }
        let mut answer_bytes = 0;
        match request {
            RouterRequest::Push { context, mut bundles } => {
                bundles.retain(|bundle| is_known(bundle.destination));
                let window = compute_credit_window(&registry, chain);
                router.forward_bundles((chain, window), &context, bundles, now);
            }
            RouterRequest::Send { is_urgent, mut messages } => {
                messages.retain(|message| is_known(message.recipient));
                router.forward_messages(chain, is_urgent, messages, now);
            }
            RouterRequest::GetFilter(destination) if is_known(destination) => {
                answer_bytes = router.send_filter(chain, destination);
            }
            RouterRequest::Suspend { source, duration_ms } if is_known(source) => {
                router.suspend_source(
                    chain,
                    source,
                    now + Duration::from_millis(duration_ms.into()),
                );
            }
            RouterRequest::ReportProblem => router.record_problem(chain, now),
            RouterRequest::Subscribe(_)
            | RouterRequest::GetFilter(_)
            | RouterRequest::Suspend { .. } => {}
        }
        for (chain, is_urgent) in router.wakeups.drain(..) {
            wakeups[&chain].notify_session(is_urgent);
        }
        Ok(answer_bytes)
    }
}
