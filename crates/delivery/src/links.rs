//! A sequencer's connections: one to each relayer, and one to each of the first gateways that answer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_node::NodeContext;
use buttonwood_protocol::{NodeId, measure_encoding};
use buttonwood_runtime::{Backoff, Throttle, add_jitter};
use buttonwood_transport::{Receiver, Sender, TransportError};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::publisher::{PendingMessage, Publisher};
use crate::subscriber::{NoticeQueue, RELAYER_EXCLUSION, Subscriber};
use crate::wire::{
    AddressedMessage, DeliveryService, PeerMessage, RouterMessage, RouterRequest, Subscription,
    TARGET_MESSAGE_BYTES,
};
use crate::{ClaimSink, DeliveryMonitor, get_own_chain};

/// A longer time without a relayer is a problem, and is logged once.
pub const MAX_RELAYER_OUTAGE: Duration = Duration::from_secs(5);
/// A sequencer connects to this many gateways, so two sequencers share one even if each has lost one.
const GATEWAY_LINK_COUNT: usize = 3;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay before the next attempt doubles until a connection lasts for [`STABLE_DURATION`].
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// While it has a connection to another router of the pool.
const MAX_SPARE_RECONNECT_DELAY: Duration = Duration::from_secs(4);
const STABLE_DURATION: Duration = Duration::from_secs(5);
/// Spaces the searches of the directory for new routers.
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(1);
/// How often the distances to the relayers are measured again.
const RANKING_INTERVAL: Duration = Duration::from_secs(120);
/// A connection with more unsent bytes is closed. Pushes stop at less than half of this.
const MAX_UNSENT_BYTES: usize = 32 << 20;

/// Bounds the work that a router causes beside the bundles within their windows, in units of credit.
const OVERHEAD_CREDIT_PER_SECOND: u64 = 400_000;
const MESSAGE_OVERHEAD_CREDIT: u64 = 20;
/// Of a pair's ranges, beyond those that a message lists.
const VISITS_PER_CREDIT: usize = 4;
/// After this much work for one message, other tasks run, such as Raft's heartbeats.
const MIN_YIELDING_CREDIT: u64 = 1_024;

#[derive(Debug, thiserror::Error)]
enum LinkError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("it has not read {MAX_UNSENT_BYTES} bytes")]
    Overflow,
    #[error("it has forwarded invalid bundles of several sources")]
    InvalidBundles,
}

/// The requests that wait for each open connection.
#[derive(Default)]
pub(crate) struct Senders(Mutex<BTreeMap<NodeId, Outbox>>);

#[derive(Default)]
struct Outbox {
    requests: VecDeque<(RouterRequest, usize)>,
    size_bytes: usize,
    error: Option<LinkError>,
    wakeup: Arc<Notify>,
}

impl Senders {
    /// Discards `request` if there is no connection to `router`.
    pub fn send_request(&self, router: NodeId, request: RouterRequest) {
        let mut outboxes = self.0.lock();
        let Some(outbox) = outboxes.get_mut(&router) else { return };
        if outbox.size_bytes < MAX_UNSENT_BYTES {
            let size_bytes = size_of::<RouterRequest>() + measure_encoding(&request);
            outbox.size_bytes += size_bytes;
            outbox.requests.push_back((request, size_bytes));
        } else {
            outbox.error = Some(LinkError::Overflow);
        }
        outbox.wakeup.notify_one();
    }

    pub fn send_messages(
        &self,
        router: NodeId,
        is_urgent: bool,
        messages: impl IntoIterator<Item = AddressedMessage>,
    ) {
        let mut remaining = messages.into_iter().peekable();
        while remaining.peek().is_some() {
            let (mut messages, mut size_bytes) = (Vec::new(), 0);
            while let Some(message) = remaining.next_if(|_| size_bytes < TARGET_MESSAGE_BYTES) {
                size_bytes += measure_encoding(&message);
                messages.push(message);
            }
            self.send_request(router, RouterRequest::Send { is_urgent, messages });
        }
    }

    pub fn get_first_gateway(&self) -> Option<NodeId> {
        self.0.lock().keys().copied().find(|node| !is_relayer(node))
    }

    /// Does nothing if it is the only connected relayer.
    pub fn leave_relayer(&self, relayer: NodeId) {
        let has_other = self.count_connections(relayer) > 1;
        if let Some(outbox) = self.0.lock().get_mut(&relayer).filter(|_| has_other) {
            outbox.error = Some(LinkError::InvalidBundles);
            outbox.wakeup.notify_one();
        }
    }

    /// Counts those to the pool of `router`.
    fn count_connections(&self, router: NodeId) -> usize {
        self.0.lock().keys().filter(|node| is_relayer(node) == is_relayer(&router)).count()
    }

    fn take_request(&self, router: NodeId) -> Result<Option<RouterRequest>, LinkError> {
        let mut outboxes = self.0.lock();
        let outbox = outboxes.get_mut(&router).expect("the connection is open");
        outbox.error.take().map_or(Ok(()), Err)?;
        let Some((request, size_bytes)) = outbox.requests.pop_front() else { return Ok(None) };
        outbox.size_bytes -= size_bytes;
        Ok(Some(request))
    }
}

fn is_relayer(node: &NodeId) -> bool {
    matches!(node, NodeId::Relayer(_))
}

/// A push causes a receipt, and a report of missing exits causes their bundles.
fn causes_relayer_message(request: &RouterRequest) -> bool {
    match request {
        RouterRequest::Push { .. } => true,
        RouterRequest::Send { messages, .. } => {
            messages.iter().any(|it| matches!(it.message, PeerMessage::Missing(..)))
        }
        _ => false,
    }
}

pub(crate) struct Links<'a, S> {
    context: &'a NodeContext,
    publisher: &'a Publisher<'a>,
    subscriber: &'a Subscriber<'a, S>,
    senders: &'a Senders,
    monitor: &'a DeliveryMonitor,
    /// The routers that the directory lists.
    pool: watch::Sender<BTreeSet<NodeId>>,
    /// The gateways whose last connection or attempt has failed.
    failed_gateways: watch::Sender<BTreeSet<NodeId>>,
    /// Ends the delays between attempts when the last connection to a pool has failed.
    has_lost_pool: Notify,
}

impl<'a, S: ClaimSink> Links<'a, S> {
    pub fn new(
        context: &'a NodeContext,
        publisher: &'a Publisher<'a>,
        subscriber: &'a Subscriber<'a, S>,
        senders: &'a Senders,
        monitor: &'a DeliveryMonitor,
    ) -> Self {
        monitor.set_relayer_lost_at(Some(Instant::now()));
        let (pool, failed_gateways, has_lost_pool) = Default::default();
        Self {
            context,
            publisher,
            subscriber,
            senders,
            monitor,
            pool,
            failed_gateways,
            has_lost_pool,
        }
    }

    pub async fn run_links(&self) -> Infallible {
        let directory = self.context.endpoint.get_directory();
        let (mut changes, mut started) = (directory.watch_changes(), BTreeSet::new());
        let mut tasks = FuturesUnordered::from_iter([self.rank_relayers().boxed()]);
        loop {
            let routers = directory.list_hub_nodes().into_iter();
            let routers =
                routers.filter(|it| matches!(it, NodeId::Relayer(_) | NodeId::Gateway(_)));
            let routers = BTreeSet::from_iter(routers);
            for &router in routers.iter().filter(|router| started.insert(**router)) {
                tasks.push(self.run_link(router).boxed());
            }
            self.pool.send_if_modified(|pool| std::mem::replace(pool, routers) != *pool);
            let wait_for_change = async {
                changes.changed().await.expect("the endpoint holds the directory");
                sleep(MIN_LISTING_INTERVAL).await;
                changes.mark_unchanged();
            };
            tokio::select! {
                biased;
                Some(never) = tasks.next() => return never,
                () = wait_for_change => {}
            }
        }
    }

    /// Prefers the relayers of this zone. Consecutive chains start at different relayers, and those that share
    /// their first have different second ones, so a failed relayer's load spreads evenly.
    async fn rank_relayers(&self) -> Infallible {
        let (mut pool, chain) = (self.pool.subscribe(), get_own_chain(self.context).0 as usize);
        let rotate = |mut relayers: Vec<NodeId>| {
            if let count @ 2.. = relayers.len() {
                relayers.rotate_left(chain % count);
                relayers[1..].rotate_left(chain / count % (count - 1));
            }
            relayers
        };
        loop {
            let relayers =
                Vec::from_iter(pool.borrow_and_update().iter().copied().filter(is_relayer));
            let (nearby, distant) = self.context.endpoint.partition_by_distance(relayers).await;
            self.publisher.set_ranking(&rotate(nearby), &rotate(distant));
            _ = timeout(RANKING_INTERVAL, pool.changed()).await;
        }
    }

    /// Waits until a connection to `router` is needed, or until it is not.
    async fn wait_until_needed(&self, router: NodeId, is_needed: bool) {
        let (mut pool, mut failed) = (self.pool.subscribe(), self.failed_gateways.subscribe());
        loop {
            let actual = {
                let (pool, failed) = (pool.borrow_and_update(), failed.borrow_and_update());
                let earlier =
                    pool.range(..router).filter(|it| !is_relayer(it) && !failed.contains(it));
                pool.contains(&router)
                    && (is_relayer(&router) || earlier.count() < GATEWAY_LINK_COUNT)
            };
            if actual == is_needed {
                return;
            }
            tokio::select! {
                biased;
                _ = pool.changed() => {}
                _ = failed.changed() => {}
            }
        }
    }

    async fn run_link(&self, router: NodeId) -> Infallible {
        let host = self.context.get_host();
        let mut backoff = Backoff::new(MIN_RECONNECT_DELAY, MAX_SPARE_RECONNECT_DELAY);
        // It outlives a connection, so that closing one does not refill it.
        let mut throttle = Throttle::new(OVERHEAD_CREDIT_PER_SECOND, OVERHEAD_CREDIT_PER_SECOND);
        loop {
            self.wait_until_needed(router, true).await;
            let started_at = Instant::now();
            let error = tokio::select! {
                biased;
                () = self.wait_until_needed(router, false) => None,
                Err(error) = Box::pin(self.run_connection(router, &mut throttle)) => Some(error),
            };
            let was_connected = self.senders.0.lock().remove(&router).is_some();
            if was_connected {
                self.publisher.set_connected(router, false);
            }
            let was_stable = was_connected && started_at.elapsed() >= STABLE_DURATION;
            if was_stable {
                backoff.reset_delay();
            }
            let is_last = self.senders.count_connections(router) == 0;
            if is_last && was_stable {
                self.has_lost_pool.notify_waiters();
            }
            if !is_relayer(&router) {
                self.failed_gateways.send_if_modified(|it| error.is_some() && it.insert(router));
            } else if is_last && was_connected {
                self.monitor.set_relayer_lost_at(Some(Instant::now()));
            } else if is_last && self.monitor.take_outage_warning() {
                let chain = get_own_chain(self.context);
                tracing::warn!(%chain, "no relayer answers, so no automatic exit arrives");
            }
            let max_delay = if is_last { MAX_RECONNECT_DELAY } else { MAX_SPARE_RECONNECT_DELAY };
            let mut delay = add_jitter(backoff.take_delay().min(max_delay), host.get_random_u64());
            match error {
                Some(error @ LinkError::InvalidBundles) => {
                    tracing::warn!(relayer = %router, %error, "leaving a relayer");
                    delay = RELAYER_EXCLUSION;
                }
                Some(error) => tracing::debug!(%router, %error, "a delivery connection has failed"),
                None => {}
            }
            _ = timeout(delay, self.has_lost_pool.notified()).await;
        }
    }

    async fn run_connection(
        &self,
        router: NodeId,
        throttle: &mut Throttle,
    ) -> Result<Infallible, LinkError> {
        let limit = self.context.get_host().stretch_interval(CONNECT_TIMEOUT);
        let opened = timeout(limit, self.context.endpoint.open::<DeliveryService>(router)).await;
        let (sender, receiver) =
            opened.map_err(|_| TransportError::Timeout { node: router, timeout: limit })??;
        let (outbox, notices) = (Outbox::default(), NoticeQueue::default());
        let wakeup = outbox.wakeup.clone();
        self.senders.0.lock().insert(router, outbox);
        if is_relayer(&router) {
            self.monitor.set_relayer_lost_at(None);
        }
        self.failed_gateways.send_if_modified(|failed| failed.remove(&router));
        self.publisher.set_connected(router, true);
        tokio::select! {
            biased;
            result = self.receive_messages(router, receiver, &notices, throttle) => result,
            never = self.subscriber.answer_notices(router, &notices) => match never {},
            result = self.send_requests(router, &sender, &wakeup) => result,
        }
    }

    async fn send_requests(
        &self,
        router: NodeId,
        sender: &Sender<RouterRequest>,
        wakeup: &Notify,
    ) -> Result<Infallible, LinkError> {
        let mut policies = self.subscriber.watch_policy();
        loop {
            let policy = policies.borrow_and_update().clone();
            // A gateway only tells the watching sources that something has changed.
            let subscription = is_relayer(&router).then(|| {
                let mut subscription = Subscription::new(&policy.policy);
                Arc::make_mut(&mut subscription.filter).is_source_blocked = policy.is_placeholder;
                subscription
            });
            sender.send(&RouterRequest::Subscribe(subscription.unwrap_or_default())).await?;
            loop {
                while let Some(request) = self.senders.take_request(router)? {
                    if causes_relayer_message(&request) {
                        self.monitor.relayer_silence.lock().record_request(Instant::now());
                    }
                    sender.send(&request).await?;
                    if policies.has_changed().unwrap_or(false) {
                        wakeup.notify_one();
                        break;
                    }
                }
                tokio::select! {
                    biased;
                    Ok(()) = policies.changed() => break,
                    () = wakeup.notified() => {}
                }
            }
        }
    }

    async fn receive_messages(
        &self,
        router: NodeId,
        mut receiver: Receiver<RouterMessage>,
        notices: &NoticeQueue,
        throttle: &mut Throttle,
    ) -> Result<Infallible, LinkError> {
        loop {
            let mut message = receiver.receive().await?;
            if is_relayer(&router) {
                self.monitor.relayer_silence.lock().record_message();
            }
            let mut cost = MESSAGE_OVERHEAD_CREDIT
                + self.subscriber.take_items(router, &mut message.items, notices);
            let mut message = PendingMessage::new(message);
            while !message.is_finished() {
                let visit_count = self.publisher.handle_message(router, &mut message);
                cost += (visit_count / VISITS_PER_CREDIT) as u64;
                if cost >= MIN_YIELDING_CREDIT {
                    tokio::task::yield_now().await;
                }
                throttle.charge_cost(std::mem::take(&mut cost)).await;
            }
        }
    }
}
