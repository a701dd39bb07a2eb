//! A source's end of delivery: serves relayers' connections from new epochs and from the history.

mod bundling;
mod exit_index;
mod state;

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use buttonwood_node::{NodeContext, RegistryCache};
use buttonwood_protocol::{ChainId, Gap, Position, measure_encoding};
use buttonwood_runtime::Throttle;
use buttonwood_transport::{Receiver, Redirect, Sender, TransportError};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use self::exit_index::MIN_RESCAN_AGE;
use self::state::{ConnectionId, PublisherState};
use crate::shared_state::SharedState;
use crate::wire::{Publication, PublisherRequest, PublisherService};
use crate::{CertifiedExits, DeliveryMonitor, DeliveryPath, ExitHistory};

/// After a redirect, a connection stays open this long in case its replica wins an election. So a
/// relayer learns of a new sequencer at once, without repeating TLS handshakes to poll for it.
const STANDBY_DURATION: Duration = Duration::from_secs(5);
const MAX_PENDING_CONNECTIONS: usize = 16;
/// A destination may have joined in a registry version that this replica has not fetched yet.
const MAX_UNKNOWN_DESTINATIONS: u32 = 256;

/// The time that each path may spend in history look-ups, a second and in a burst.
const CATCH_UP_BUDGET_US: u64 = 500_000;
const RESCAN_BUDGET_US: u64 = 100_000;
const MIN_LOOKUP_COST_US: u64 = 50;

/// The requests of one connection, a second and in a burst.
const REQUEST_BUDGET_BYTES: u64 = 4 << 20;
const MIN_REQUEST_COST_BYTES: u64 = 8 << 10;

type Channel = (Sender<Publication>, Receiver<PublisherRequest>);
/// Passes connections to [`Publisher::serve`]. It is closed while that is not running.
type ChannelQueue = mpsc::Sender<Channel>;

/// Accepts relayers' connections until the last clone is dropped.
#[derive(Clone)]
pub struct Publisher {
    registry: RegistryCache,
    queue: watch::Sender<ChannelQueue>,
    monitor: Arc<DeliveryMonitor>,
    /// That of the running [`Self::serve`].
    state: Arc<Mutex<Weak<SharedState<PublisherState>>>>,
}

impl Publisher {
    /// While no [`Self::serve`] is running, a connection gets a redirect to `get_leader()`.
    pub fn start(
        context: &NodeContext,
        monitor: Arc<DeliveryMonitor>,
        get_leader: impl Fn() -> Option<u8> + Send + Sync + 'static,
    ) -> Self {
        let mut incoming = context.endpoint.accept::<PublisherService>();
        let (queue, mut queue_watch) = watch::channel(mpsc::channel(1).0);
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    biased;
                    result = queue_watch.changed() => if result.is_err() { return },
                    (_, sender, receiver) = incoming.next() => {
                        let redirect = Redirect { leader: get_leader() };
                        let channel = (sender, receiver);
                        tokio::spawn(route_channel(channel, redirect, queue_watch.clone()));
                    }
                }
            }
        });
        Self { registry: context.registry.clone(), queue, monitor, state: Arc::default() }
    }

    /// Returns, by destination, a position at or after which no deliverable exit is old enough for
    /// a rescan, or [`Gap::OPEN_END`]. Then, for some, the last range that their filter has refused.
    pub fn list_exit_ends(&self) -> (Vec<Position>, Vec<(ChainId, Gap)>) {
        let Some(state) = self.state.lock().upgrade() else { return Default::default() };
        let (chains, now) =
            ((0..self.registry.get().get_chain_count()).map(ChainId), Instant::now());
        state.read(|PublisherState { index, .. }| {
            let ends = chains.map(|chain| index.get_exit_end(chain, DeliveryPath::Rescan, now));
            (ends.map(|end| end.unwrap_or(Gap::OPEN_END)).collect(), index.list_last_empty_ranges())
        })
    }

    /// Runs while the replica is the sequencer, and returns if `epochs` is closed. Dropping the
    /// future closes the relayers' connections.
    ///
    /// `epochs` yields, in order, each newly certified epoch that has exits. `history` covers every
    /// epoch that was certified before `epochs` was created or that it has yielded.
    pub async fn serve(
        &self,
        history: Arc<impl ExitHistory>,
        epochs: broadcast::Receiver<CertifiedExits>,
    ) {
        let state = Arc::new(SharedState::new(PublisherState::default()));
        *self.state.lock() = Arc::downgrade(&state);
        let (queue, mut channels) = mpsc::channel(MAX_PENDING_CONNECTIONS);
        self.queue.send_replace(queue);
        let serve_connections = async {
            let mut connections = FuturesUnordered::new();
            let mut last_id = 0;
            loop {
                tokio::select! {
                    biased;
                    Some(channel) = channels.recv() => {
                        last_id += 1;
                        connections.push(serve_connection(self, &state, last_id, channel));
                    }
                    Some(()) = connections.next() => {}
                    // A later call of `serve` has taken over.
                    else => return,
                }
            }
        };
        let rescan = async {
            // The age of the previous sequencer's epochs is not known.
            sleep(MIN_RESCAN_AGE).await;
            run_lookups(&state, &*history, DeliveryPath::Rescan, RESCAN_BUDGET_US).await
        };
        tokio::select! {
            biased;
            () = publish_epochs(&state, epochs) => {}
            () = serve_connections => {}
            _ = run_lookups(&state, &*history, DeliveryPath::Subscription, CATCH_UP_BUDGET_US) => {}
            _ = rescan => {}
        }
    }
}

async fn route_channel(
    (sender, receiver): Channel,
    redirect: Redirect,
    mut queue_watch: watch::Receiver<ChannelQueue>,
) {
    if queue_watch.borrow().is_closed()
        && sender.try_send(&Publication::Redirect(redirect)).is_err()
    {
        return;
    }
    let wait_for_queue = async {
        queue_watch.wait_for(|queue| !queue.is_closed()).await.ok().map(|queue| queue.clone())
    };
    let queue = tokio::select! {
        biased;
        _ = sender.wait_until_closed() => return,
        queue = timeout(STANDBY_DURATION, wait_for_queue) => queue,
    };
    if let Ok(Some(queue)) = queue {
        // If `serve` has just stopped, the connection closes and the relayer searches again.
        let _ = queue.send((sender, receiver)).await;
    }
}

async fn publish_epochs(
    state: &SharedState<PublisherState>,
    mut epochs: broadcast::Receiver<CertifiedExits>,
) {
    loop {
        match epochs.recv().await {
            Ok(certified) => state.modify(|state| state.publish_epoch(&certified, Instant::now())),
            Err(RecvError::Lagged(_)) => state.modify(PublisherState::record_lag),
            Err(RecvError::Closed) => return,
        }
    }
}

async fn serve_connection(
    Publisher { registry, monitor, .. }: &Publisher,
    state: &SharedState<PublisherState>,
    id: ConnectionId,
    (sender, receiver): Channel,
) {
    state.modify(|state| state.add_connection(id));
    let Err(error) = tokio::select! {
        biased;
        result = send_messages(state, monitor, id, sender) => result,
        result = receive_requests(state, registry, id, receiver) => result,
    };
    tracing::debug!(%error, "a relayer's connection has ended");
    state.modify(|state| state.remove_connection(id));
}

async fn send_messages(
    state: &SharedState<PublisherState>,
    monitor: &DeliveryMonitor,
    id: ConnectionId,
    sender: Sender<Publication>,
) -> Result<Infallible, TransportError> {
    sender.send(&Publication::Serving).await?;
    loop {
        state.wait_until(|state| state.has_message(id)).await;
        if let Some(mut message) = state.modify(|state| state.take_message(id)) {
            message.source_durations = monitor.get_source_durations(message.source.height);
            sender.send(&Publication::Exits(Box::new(message))).await?;
        }
    }
}

async fn receive_requests(
    state: &SharedState<PublisherState>,
    registry: &RegistryCache,
    id: ConnectionId,
    mut receiver: Receiver<PublisherRequest>,
) -> Result<Infallible, TransportError> {
    let mut throttle = Throttle::new(REQUEST_BUDGET_BYTES, REQUEST_BUDGET_BYTES);
    loop {
        let request = receiver.receive().await?;
        let cost = MIN_REQUEST_COST_BYTES.max(measure_encoding(&request) as u64);
        let limit = ChainId(registry.get().get_chain_count() + MAX_UNKNOWN_DESTINATIONS);
        state.modify(|state| state.apply_request(id, request, limit));
        throttle.charge_cost(cost).await;
    }
}

/// Runs one look-up at a time, for at most `budget_us` a second.
async fn run_lookups(
    state: &SharedState<PublisherState>,
    history: &impl ExitHistory,
    path: DeliveryPath,
    budget_us: u64,
) -> Infallible {
    let mut throttle = Throttle::new(budget_us, budget_us);
    loop {
        state.wait_until(|state| state.may_need_lookup(path)).await;
        let started_at = Instant::now();
        let Some(lookup) = state.modify(|state| state.take_lookup(path, started_at)) else {
            continue;
        };
        let found = history.find_epoch(lookup.destination, lookup.from).await;
        state.modify(|state| state.complete_lookup(lookup, found, Instant::now()));
        throttle.charge_cost(MIN_LOOKUP_COST_US.max(started_at.elapsed().as_micros() as u64)).await;
        // The history may answer without waiting, and new epochs come first.
        tokio::task::yield_now().await;
    }
}
