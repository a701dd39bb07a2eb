//! Serves one connection of a destination: its requests in, its bundles out.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::DeliveryPath;
use buttonwood_delivery::wire::{
    Delivery, REQUEST_BYTES_PER_SECOND, REQUEST_OVERHEAD_BYTES, RelayRequest,
    RescanProgressService, UnreachableSourcesService,
};
use buttonwood_protocol::{ChainId, NodeRecord, measure_encoding};
use buttonwood_runtime::{BoxFuture, RateLimiter, Throttle};
use buttonwood_transport::{Incoming, Receiver, Sender, Service, TransportError, serve_rpc};
use tokio::sync::{Mutex, Notify};
use tokio::time::Instant;

use crate::relay::Relay;
use crate::router::{SessionError, SessionId};

/// Covers several subscriptions to each of 1,000 sources.
const REQUEST_BURST_BYTES: u64 = 4 << 20;
/// A destination needs one request for its rescans' progress in each round.
const PROGRESS_REQUESTS_PER_SECOND: u64 = 2;
/// Spaces the reports of unreachable sources, which a source could otherwise cause at will.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
enum ConnectionError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Session(#[from] SessionError),
    #[error("the registry does not list chain {0}")]
    UnknownSource(ChainId),
}

pub(crate) async fn accept_sessions<
    S: Service<Request = RelayRequest, Response = Vec<Delivery>>,
>(
    relay: Arc<Relay>,
    mut incoming: Incoming<S>,
    path: DeliveryPath,
) {
    // A throttle outlives its session, so that reconnecting does not refill it.
    let mut throttles = BTreeMap::<ChainId, Arc<Mutex<Throttle>>>::new();
    loop {
        let (peer, sender, receiver) = incoming.next().await;
        let destination = peer.node.get_chain().expect("the service allows only chains");
        let throttle = Arc::clone(throttles.entry(destination).or_insert_with(|| {
            Arc::new(Mutex::new(Throttle::new(REQUEST_BYTES_PER_SECOND, REQUEST_BURST_BYTES)))
        }));
        let (id, wakeup) = relay.open_session((destination, path));
        let relay = relay.clone();
        tokio::spawn(async move {
            let Err(error) = tokio::select! {
                biased;
                result = send_deliveries(&relay, id, &wakeup, &sender) => result,
                result = receive_requests(&relay, id, &throttle, &sender, receiver) => result,
            };
            tracing::debug!(%destination, ?path, %error, "a session has ended");
            relay.modify_router(|router| router.close_session(id));
        });
    }
}

/// A request above the rate gets an empty response.
pub(crate) fn serve_rescan_progress(relay: Arc<Relay>) -> BoxFuture<'static, ()> {
    let endpoint = relay.context.endpoint.clone();
    let limiters = parking_lot::Mutex::new(BTreeMap::new());
    serve_rpc::<RescanProgressService>(&endpoint, move |peer: Arc<NodeRecord>, ()| {
        let destination = peer.node.get_chain().expect("the service allows only chains");
        let (rate, now) = (PROGRESS_REQUESTS_PER_SECOND, Instant::now());
        let mut limiters = limiters.lock();
        let limiter =
            limiters.entry(destination).or_insert_with(|| RateLimiter::new(rate, rate, now));
        let mut progress = Vec::new();
        if limiter.get_available(now) > 0 {
            limiter.take_saturating(1, now);
            progress = relay.modify_router(|router| router.list_progress(destination));
        }
        std::future::ready(progress)
    })
}

pub(crate) async fn report_unreachable_sources(
    relay: Arc<Relay>,
    mut incoming: Incoming<UnreachableSourcesService>,
) {
    loop {
        let (_, sender, mut receiver) = incoming.next().await;
        let mut sources = relay.unreachable_sources.subscribe();
        let send_reports = async move {
            loop {
                let report = sources.borrow_and_update().clone();
                sender.send(&report).await.ok()?;
                tokio::time::sleep(MIN_REPORT_INTERVAL).await;
                sources.changed().await.ok()?;
            }
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = receiver.receive() => {}
                None::<Infallible> = send_reports => {}
            }
        });
    }
}

async fn send_deliveries(
    relay: &Arc<Relay>,
    id: SessionId,
    wakeup: &Notify,
    sender: &Sender<Vec<Delivery>>,
) -> Result<Infallible, ConnectionError> {
    let linger = Duration::from_millis(relay.settings.delivery_linger_ms);
    loop {
        wakeup.notified().await;
        let (deliveries, has_more) = relay.modify_router(|router| router.take_deliveries(id))?;
        if !deliveries.is_empty() {
            sender.send(&deliveries).await?;
        }
        if has_more {
            wakeup.notify_one();
        } else if !linger.is_zero() {
            tokio::time::sleep(linger).await;
        }
    }
}

async fn receive_requests(
    relay: &Arc<Relay>,
    id: SessionId,
    throttle: &Mutex<Throttle>,
    sender: &Sender<Vec<Delivery>>,
    mut receiver: Receiver<RelayRequest>,
) -> Result<Infallible, ConnectionError> {
    loop {
        let request = receiver.receive().await?;
        let mut cost = measure_encoding(&request) + REQUEST_OVERHEAD_BYTES;
        if let RelayRequest::Subscribe { filter, subscriptions } = &request {
            cost += subscriptions.len() * filter.compute_subscription_cost();
        }
        throttle.lock().await.charge_cost(cost as u64).await;
        match &request {
            RelayRequest::Subscribe { subscriptions, .. } => {
                if let Some(source) = subscriptions.iter().map(|(source, _)| *source).max() {
                    let record = relay.context.registry.fetch_chain(source).await;
                    record.ok_or(ConnectionError::UnknownSource(source))?;
                }
            }
            // If the queue is full, its messages are the answer.
            RelayRequest::Probe => _ = sender.try_send(&Vec::new()),
            RelayRequest::Credit(_) => {}
        }
        relay.modify_router(|router| router.apply_request(id, request))?;
    }
}
