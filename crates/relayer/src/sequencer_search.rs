//! Finds a source's sequencer among its replicas.
//!
//! All replicas are dialled at once. One that is not the sequencer keeps the connection open for a
//! few seconds and says `Serving` as soon as it is elected, so a failover needs no polling.

use std::time::Duration;

use buttonwood_delivery::wire::{Publication, PublisherRequest, PublisherService};
use buttonwood_protocol::{ChainId, GroupId, NodeId, REPLICA_COUNT};
use buttonwood_runtime::Backoff;
use buttonwood_transport::{Endpoint, Receiver, Sender, TransportError};
use futures::future::select_all;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

/// The time between attempts at one replica doubles from the first to the second.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) type SourceChannel = (NodeId, Sender<PublisherRequest>, Receiver<Publication>);

/// By replica index, notified when another replica names that one as the leader.
type Redirects = [Notify; REPLICA_COUNT as usize];

/// Returns a connection on which `Serving` has been received.
pub(crate) async fn connect_to_sequencer(endpoint: &Endpoint, source: ChainId) -> SourceChannel {
    let redirects = Redirects::default();
    let searches = (0..REPLICA_COUNT)
        .map(|index| Box::pin(wait_until_serving(endpoint, source, index, &redirects)));
    select_all(searches).await.0
}

/// Returns a connection to a replica other than `current` that has announced itself and serves.
pub(crate) async fn connect_to_successor(
    endpoint: &Endpoint,
    current: NodeId,
    announcements: &mut watch::Receiver<Option<NodeId>>,
) -> SourceChannel {
    let mut successor = None;
    loop {
        let connect = async {
            match successor {
                Some(node) if node != current => {
                    probe_replica(endpoint, node, &Redirects::default()).await.ok()
                }
                _ => None,
            }
        };
        // The pause bounds the handshakes that a source can cause.
        let next_announcement = async {
            if successor.is_some() {
                sleep(MIN_RETRY_INTERVAL).await;
            }
            announcements.changed().await.expect("the link holds the sender");
            *announcements.borrow_and_update()
        };
        successor = tokio::select! {
            biased;
            Some(channel) = connect => return channel,
            node = next_announcement => node,
        };
    }
}

async fn wait_until_serving(
    endpoint: &Endpoint,
    source: ChainId,
    index: u8,
    redirects: &Redirects,
) -> SourceChannel {
    let node = NodeId::Replica { group: GroupId::Chain(source), index };
    let mut backoff = Backoff::new(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
    loop {
        let started_at = Instant::now();
        match probe_replica(endpoint, node, redirects).await {
            Ok(channel) => return channel,
            Err(error) => tracing::trace!(%error, "a replica is not serving"),
        }
        sleep(MIN_RETRY_INTERVAL.saturating_sub(started_at.elapsed())).await;
        let delay = backoff.get_delay().saturating_sub(started_at.elapsed());
        if timeout(delay, redirects[usize::from(index)].notified()).await.is_err() {
            backoff.take_delay();
        }
    }
}

async fn probe_replica(
    endpoint: &Endpoint,
    node: NodeId,
    redirects: &Redirects,
) -> Result<SourceChannel, TransportError> {
    let (sender, mut receiver) = endpoint.open::<PublisherService>(node).await?;
    let mut message = receiver.receive().await?;
    if let Publication::Redirect(redirect) = message {
        if let Some(leader) = redirect.leader.and_then(|index| redirects.get(usize::from(index))) {
            leader.notify_one();
        }
        message = receiver.receive().await?;
    }
    match message {
        Publication::Serving => Ok((node, sender, receiver)),
        _ => Err(TransportError::Malformed { node, cause: "expected Serving".to_owned() }),
    }
}
