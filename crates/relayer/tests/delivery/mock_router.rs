//! A relayer or gateway that passes each item through a function of the test.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use buttonwood_delivery::wire::{
    BundleBody, DeliveryService, RouterItem, RouterMessage, RouterRequest, SourceFilters,
};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, decode, encode};
use buttonwood_runtime::Host;
use buttonwood_transport::Sender;

#[derive(Clone, Default)]
pub struct Counter(Arc<AtomicUsize>);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count, Ordering::Relaxed);
    }

    pub fn take(&self) -> usize {
        self.0.swap(0, Ordering::Relaxed)
    }
}

#[derive(Clone)]
pub struct Delivery {
    pub sender: ChainId,
    pub recipient: ChainId,
    pub item: RouterItem,
    pub delay: Duration,
}

impl Delivery {
    pub fn get_body(&self) -> Option<BundleBody> {
        let RouterItem::Bundle { body, .. } = &self.item else { return None };
        decode(body).ok()
    }

    /// Does nothing to another item than a bundle.
    pub fn alter_body(mut self, alter: impl FnOnce(&mut BundleBody)) -> Self {
        if let (Some(mut decoded), RouterItem::Bundle { body, .. }) =
            (self.get_body(), &mut self.item)
        {
            alter(&mut decoded);
            *body = encode(&decoded).into();
        }
        self
    }
}

/// It sends every receipt, and ignores suspensions.
pub async fn run_mock_router(
    context: NodeContext,
    distort: impl Fn(Delivery, &Host) -> Vec<Delivery> + Clone + Send + 'static,
) {
    type Sessions = BTreeMap<ChainId, (Sender<RouterMessage>, SourceFilters)>;
    let sessions = Arc::new(Mutex::new(Sessions::new()));
    let mut incoming = context.endpoint.accept::<DeliveryService>();
    loop {
        let (peer, channel, mut receiver) = incoming.next().await;
        let (chain, host) = (peer.node.get_chain().unwrap(), context.get_host().clone());
        let (sessions, distort) = (sessions.clone(), distort.clone());
        tokio::spawn(async move {
            while let Ok(request) = receiver.receive().await {
                let mut sessions = sessions.lock().unwrap();
                let mut items = Vec::new();
                match request {
                    RouterRequest::Subscribe(subscription) => {
                        sessions.insert(chain, (channel.clone(), SourceFilters::new(subscription)));
                    }
                    RouterRequest::Push { context, bundles } => {
                        _ = channel
                            .try_send(&RouterMessage { receipt_count: 1, items: Vec::new() });
                        for bundle in bundles.into_iter().filter(|bundle| !bundle.body.is_empty()) {
                            let item =
                                RouterItem::Bundle { context: context.clone(), body: bundle.body };
                            items.push((chain, bundle.destination, item));
                        }
                    }
                    RouterRequest::Send { messages, .. } => items.extend(
                        messages
                            .into_iter()
                            .map(|it| (chain, it.recipient, RouterItem::Message(it.message))),
                    ),
                    RouterRequest::GetFilter(other) => {
                        items.extend(sessions.get(&other).map(|(_, it)| {
                            (other, chain, RouterItem::Filter(it.get_filter(chain).1.clone()))
                        }))
                    }
                    RouterRequest::Suspend { .. } | RouterRequest::ReportProblem => {}
                }
                let deliveries = items.into_iter().flat_map(|(sender, recipient, item)| {
                    distort(Delivery { sender, recipient, item, delay: Duration::ZERO }, &host)
                });
                for Delivery { sender, recipient, item, delay } in deliveries {
                    let Some((channel, _)) = sessions.get(&recipient) else { continue };
                    let channel = channel.clone();
                    let message = RouterMessage { receipt_count: 0, items: vec![(sender, item)] };
                    tokio::spawn(async move {
                        tokio::time::sleep(delay).await;
                        _ = channel.try_send(&message);
                    });
                }
            }
        });
    }
}
