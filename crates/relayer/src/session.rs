//! Serves one connection of a destination: its requests in, its bundles out.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::DeliveryPath;
use buttonwood_delivery::wire::{Delivery, RelayRequest};
use buttonwood_protocol::{ChainId, measure_encoding};
use buttonwood_runtime::Throttle;
use buttonwood_transport::{Incoming, Receiver, Sender, Service, TransportError};
use tokio::sync::{Mutex, Notify};

use crate::relay::Relay;
use crate::router::{SessionError, SessionId};

/// Each destination's requests on each path are charged the bytes that forwarding them takes. The
/// burst covers several subscriptions to each of 1,000 sources.
const REQUEST_BYTES_PER_SECOND: u64 = 512 << 10;
const REQUEST_BURST_BYTES: u64 = 4 << 20;
/// Added for each message and each subscription, whose cost is mostly wake-ups and look-ups.
const REQUEST_OVERHEAD_BYTES: usize = 256;
/// A filter is charged as if this many subscriptions in a message to a source shared it, because
/// most destinations use the registry's list of tokens.
const FILTER_SHARING: usize = 16;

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
            let filter_bytes = measure_encoding(filter);
            cost += subscriptions.len() * (REQUEST_OVERHEAD_BYTES + filter_bytes / FILTER_SHARING);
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
