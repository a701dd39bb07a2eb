//! A source's end of delivery: serves relayers' connections from new epochs and from the history.

mod bundling;
mod exit_index;
mod relayer_server;
mod state;
mod table;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use buttonwood_node::{NodeContext, RegistryCache};
use buttonwood_protocol::{ChainId, Gap, NodeId, Position};
use buttonwood_transport::{Endpoint, Receiver, Redirect, Sender, Service};
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, mpsc, watch};
use tokio::time::{Instant, timeout};

use self::exit_index::MIN_RESCAN_AGE;
use self::relayer_server::RelayerServer;
use self::state::PublisherState;
use crate::shared_state::SharedState;
use crate::wire::{AnnouncementService, Publication, PublisherRequest, PublisherService};
use crate::{CertifiedExits, DeliveryMonitor, DeliveryPath, ExitHistory, list_relayers};

/// After a redirect, a connection stays open this long in case its replica wins an election. So a
/// relayer learns of a new sequencer at once, without repeating TLS handshakes to poll for it.
const STANDBY_DURATION: Duration = Duration::from_secs(5);
const MAX_PENDING_CONNECTIONS: usize = 16;
/// A destination may have joined in a registry version that this replica has not fetched yet.
const MAX_UNKNOWN_DESTINATIONS: u32 = 256;

type Channel = (Sender<Publication>, Receiver<PublisherRequest>);
/// Passes connections to [`Publisher::serve`]. It is closed while that is not running.
type ChannelQueue = mpsc::Sender<(NodeId, Channel)>;

/// Accepts relayers' connections until the last clone is dropped.
#[derive(Clone)]
pub struct Publisher {
    endpoint: Endpoint,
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
                    (peer, sender, receiver) = incoming.next() => {
                        let redirect = Redirect { leader: get_leader() };
                        let channel = (sender, receiver);
                        tokio::spawn(route_channel(peer.node, channel, redirect, queue_watch.clone()));
                    }
                }
            }
        });
        Self {
            endpoint: context.endpoint.clone(),
            registry: context.registry.clone(),
            queue,
            monitor,
            state: Arc::default(),
        }
    }

    /// Returns, by destination, a position at or after which no deliverable exit is old enough for
    /// a rescan, or [`Gap::OPEN_END`]. Then, for some, the last range that their filter has refused.
    pub fn list_exit_ends(&self) -> (Vec<Position>, Vec<(ChainId, Gap)>) {
        let Some(state) = self.state.lock().upgrade() else { return Default::default() };
        let (chains, now) =
            ((0..self.registry.get().get_chain_count()).map(ChainId), Instant::now());
        state.read(|state @ PublisherState { index, .. }| {
            let ends = chains.map(|chain| index.get_exit_end(chain, DeliveryPath::Rescan, now));
            (ends.map(|end| end.unwrap_or(Gap::OPEN_END)).collect(), state.list_held_ranges())
        })
    }

    /// Returns 0 unless this replica is the sequencer.
    pub fn count_connected_relayers(&self) -> usize {
        self.state.lock().upgrade().map_or(0, |state| state.read(PublisherState::count_connections))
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
        // The age of the previous sequencer's epochs is not known.
        let rescans_start_at = Instant::now() + MIN_RESCAN_AGE;
        let serve_relayers = async {
            let (mut queues, mut servers) = (BTreeMap::new(), FuturesUnordered::new());
            loop {
                tokio::select! {
                    biased;
                    Some((relayer, channel)) = channels.recv() => {
                        let queue = queues.entry(relayer).or_insert_with(|| {
                            let (queue, channels) = mpsc::channel(PublisherService::MAX_CONNECTIONS_PER_PEER);
                            let server = RelayerServer { publisher: self, state: &state, relayer };
                            servers.push(server.serve(&*history, channels, rescans_start_at));
                            queue
                        });
                        // A full queue closes the connection, and the relayer opens another.
                        let _ = queue.try_send(channel);
                    }
                    Some(()) = servers.next() => {}
                    // A later call of `serve` has taken over.
                    else => return,
                }
            }
        };
        tokio::select! {
            biased;
            () = publish_epochs(&state, epochs) => {}
            _ = join(serve_relayers, self.announce_sequencer()) => {}
        }
    }

    /// A relayer that misses this finds the sequencer after its keepalive has failed.
    async fn announce_sequencer(&self) {
        let relayers = list_relayers(&self.endpoint).into_iter();
        join_all(
            relayers.map(|relayer| self.endpoint.open::<AnnouncementService>(relayer).map(drop)),
        )
        .await;
    }
}

async fn route_channel(
    relayer: NodeId,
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
        let _ = queue.send((relayer, (sender, receiver))).await;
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
