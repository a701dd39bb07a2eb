//! Runs the connection to one source: subscriptions and credit out, bundles in.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use buttonwood_delivery::wire::{
    Delivery, EpochExits, Publication, PublishedBundle, PublisherRequest,
};
use buttonwood_delivery::{DeliveryPath, Violation};
use buttonwood_protocol::limits::{MAX_BUNDLE_EXITS, MAX_EPOCH_EXITS};
use buttonwood_protocol::{ChainId, ClaimBundle, NodeId, measure_encoding};
use buttonwood_runtime::Throttle;
use buttonwood_transport::{Receiver, Sender, TransportError};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::relay::Relay;
use crate::router::SizedDelivery;
use crate::sequencer_search::{SourceChannel, connect_to_sequencer, connect_to_successor};

/// Spaces the messages with subscriptions and credit, so that destinations share them.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// Spaces the connections to a source that keeps closing them.
const MIN_CONNECTION_INTERVAL: Duration = Duration::from_millis(250);
/// A source is reported as unreachable after this long without a connection, which exceeds most elections.
const UNREACHABLE_DELAY: Duration = Duration::from_secs(1);
/// The delay after a source has broken the protocol.
const FAULT_DELAY: Duration = Duration::from_secs(2);
/// A message is charged at least this, which bounds a source's message rate too.
const MIN_MESSAGE_COST_BYTES: usize = 8 << 10;
/// A path in a checkpoint and one in a retired key's log.
const MAX_INCLUSION_HASHES: usize = 32 + 64;
const MAX_PROOF_HASHES_PER_EXIT: usize = MAX_EPOCH_EXITS.ilog2() as usize;

#[derive(Default)]
pub(crate) struct LinkWakeups {
    /// By path, notified when the router has a request for the source.
    pub requests: [Notify; 2],
    pub announced_sequencer: watch::Sender<Option<NodeId>>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum SourceError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error("expected a message with exits or progress")]
    UnexpectedMessage,
    #[error("the epoch belongs to chain {0}")]
    WrongChain(ChainId),
    #[error("the epoch is over quota")]
    OverQuota,
    #[error("a proof has {hash_count} hashes; expected at most {limit}")]
    OversizedProof { hash_count: usize, limit: usize },
}

pub(crate) async fn run_source_link(relay: Arc<Relay>, source: ChainId, wakeups: Arc<LinkWakeups>) {
    let rate = relay.settings.max_source_bytes_per_second;
    let mut throttle = Throttle::new(rate, rate);
    let link = SourceLink { relay: &relay, source, wakeups: &wakeups };
    let rescan_linger = Duration::from_millis(relay.settings.rescan_linger_ms);
    let (endpoint, mut announcements) =
        (&relay.context.endpoint, wakeups.announced_sequencer.subscribe());
    let mut successor = None;
    loop {
        let (sequencer, sender, receiver) = match successor.take() {
            Some(channel) => channel,
            None => connect_to_source(&relay, source).await,
        };
        let connected_at = Instant::now();
        relay.connected_source_count.fetch_add(1, Ordering::Relaxed);
        relay.modify_router(|router| router.resend_subscriptions(source));
        let result = tokio::select! {
            biased;
            Err(error) = link.send_requests(&sender, DeliveryPath::Subscription, MIN_REQUEST_INTERVAL)
                => Err(error),
            Err(error) = link.send_requests(&sender, DeliveryPath::Rescan, rescan_linger) => Err(error),
            Err(error) = link.receive_bundles(receiver, &mut throttle) => Err(error),
            channel = connect_to_successor(endpoint, sequencer, &mut announcements) => Ok(channel),
        };
        drop(sender);
        relay.connected_source_count.fetch_sub(1, Ordering::Relaxed);
        match result {
            Ok(channel) => successor = Some(channel),
            Err(SourceError::Transport(error)) => {
                tracing::debug!(%source, %error, "the connection to a source has ended");
            }
            Err(error) => {
                tracing::warn!(%source, %error, "a source has broken the protocol");
                sleep(FAULT_DELAY).await;
            }
        }
        sleep_until(connected_at + MIN_CONNECTION_INTERVAL).await;
    }
}

async fn connect_to_source(relay: &Relay, source: ChainId) -> SourceChannel {
    let mut connect = std::pin::pin!(connect_to_sequencer(&relay.context.endpoint, source));
    let delay = relay.context.get_host().stretch_interval(UNREACHABLE_DELAY);
    if let Ok(channel) = timeout(delay, &mut connect).await {
        return channel;
    }
    relay.unreachable_sources.send_if_modified(|sources| sources.insert(source));
    let channel = connect.await;
    relay.unreachable_sources.send_if_modified(|sources| sources.remove(&source));
    channel
}

struct SourceLink<'a> {
    relay: &'a Arc<Relay>,
    source: ChainId,
    wakeups: &'a LinkWakeups,
}

impl SourceLink<'_> {
    /// A change is sent at once unless a message went out within the last `interval`.
    async fn send_requests(
        &self,
        sender: &Sender<PublisherRequest>,
        path: DeliveryPath,
        interval: Duration,
    ) -> Result<Infallible, SourceError> {
        loop {
            while let Some(request) =
                self.relay.modify_router(|router| router.take_request(self.source, path))
            {
                sender.send(&request).await?;
            }
            sleep(interval).await;
            self.wakeups.requests[path as usize].notified().await;
        }
    }

    async fn receive_bundles(
        &self,
        mut receiver: Receiver<Publication>,
        throttle: &mut Throttle,
    ) -> Result<Infallible, SourceError> {
        loop {
            let size_bytes = match receiver.receive().await? {
                Publication::Exits(message) => {
                    let path = message.path;
                    let deliveries = build_deliveries(self.source, *message)?;
                    let size_bytes = deliveries.iter().map(|(_, size_bytes)| size_bytes).sum();
                    self.relay.modify_router(|router| {
                        router.forward_bundles(self.source, path, deliveries)
                    })?;
                    size_bytes
                }
                Publication::Progress(reports) => {
                    let size_bytes = measure_encoding(&reports);
                    self.relay.modify_router(|router| router.apply_progress(self.source, reports));
                    size_bytes
                }
                Publication::Redirect(_) | Publication::Serving => {
                    return Err(SourceError::UnexpectedMessage);
                }
            };
            throttle.charge_cost(size_bytes.max(MIN_MESSAGE_COST_BYTES) as u64).await;
        }
    }
}

/// Checks what needs no subscription, so that a source can neither speak as another chain nor make
/// a message to a destination exceed its size limit.
pub(crate) fn build_deliveries(
    authenticated_source: ChainId,
    EpochExits { source, inclusion, source_durations, bundles, .. }: EpochExits,
) -> Result<Vec<SizedDelivery>, SourceError> {
    if source.chain != authenticated_source {
        return Err(SourceError::WrongChain(source.chain));
    }
    if inclusion.is_over_quota {
        return Err(SourceError::OverQuota);
    }
    let inclusion_hash_count = inclusion.proof.len() + inclusion.retirement_proof.len();
    check_proof_size(inclusion_hash_count, MAX_INCLUSION_HASHES)?;
    let deliveries = bundles.into_iter().map(|bundle| {
        let PublishedBundle { destination, subscription_id, is_fresh, exits, exit_proof } = bundle;
        if !(1..=MAX_BUNDLE_EXITS).contains(&exits.len()) {
            return Err(Violation::ExitCount(exits.len()).into());
        }
        check_proof_size(exit_proof.len(), exits.len() * MAX_PROOF_HASHES_PER_EXIT)?;
        let inclusion = inclusion.clone();
        let bundle = ClaimBundle { destination, source, inclusion, exits, exit_proof };
        let delivery = Delivery { subscription_id, is_fresh, source_durations, bundle };
        let size_bytes = measure_encoding(&delivery);
        Ok((delivery, size_bytes))
    });
    deliveries.collect()
}

fn check_proof_size(hash_count: usize, limit: usize) -> Result<(), SourceError> {
    if hash_count > limit { Err(SourceError::OversizedProof { hash_count, limit }) } else { Ok(()) }
}
