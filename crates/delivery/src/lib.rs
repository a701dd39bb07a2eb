//! Delivery of automatic claims: a sequencer's two ends of it, and the messages in between.
//!
//! A source pushes each certified epoch's bundles through one relayer. It keeps their position ranges
//! until the destination has answered a notice, through a gateway, that they are claimed in a certified
//! epoch. It sends again only what an answer lists as missing. The [`ClaimSink`] verifies every bundle,
//! and no relayer's message makes a source forget a range.

mod bundle_queue;
mod exit_log;
mod filter;
mod links;
mod monitor;
mod ports;
mod publisher;
mod ranges;
mod relayer_silence;
mod return_budget;
mod shared_state;
mod subscriber;
pub mod wire;

use std::sync::Arc;

pub use bundle_queue::BundleQueue;
use buttonwood_node::NodeContext;
use buttonwood_protocol::VersionedPolicy;
pub use exit_log::ExitLog;
pub use filter::{ExitFilter, FilterCache, FilterId};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
pub use links::MAX_RELAYER_OUTAGE;
pub use monitor::DeliveryMonitor;
pub use ports::*;
pub use return_budget::{MAX_RETURNS_PER_SECOND, ReturnBudget};
use tokio::sync::{broadcast, watch};

use crate::links::{Links, Senders};
use crate::publisher::Publisher;
use crate::subscriber::Subscriber;

/// Delivers this chain's exits, and passes those to it into `sink`. It runs while the replica is the
/// sequencer and never returns: drop the future to stop it.
///
/// `epochs` yields, in order, each newly certified epoch that has exits. `history` covers every epoch that
/// was certified before `epochs` was created or that it has yielded.
pub async fn run_delivery(
    context: &NodeContext,
    generation: Generation,
    (history, epochs): (Arc<impl ExitHistory>, broadcast::Receiver<CertifiedExits>),
    (sink, policies): (Arc<impl ClaimSink>, watch::Receiver<Arc<VersionedPolicy>>),
    monitor: Arc<DeliveryMonitor>,
) -> std::convert::Infallible {
    let senders = Arc::new(Senders::default());
    let progress = history.load_progress().await;
    let publisher = Publisher::new(context, generation, progress, senders.clone(), &monitor);
    let subscriber = Subscriber::new(context, generation, sink, policies, &senders, &monitor);
    let links = Links::new(context, &publisher, &subscriber, &senders, &monitor);
    // Unlike `join!`, this polls only the part that was woken.
    let mut parts = FuturesUnordered::from_iter([
        publisher.publish_epochs(epochs).boxed(),
        publisher.run_timers().boxed(),
        publisher.run_discoveries(&*history).boxed(),
        publisher.run_trims(&*history).boxed(),
        publisher.run_lookups(&*history).boxed(),
        publisher.save_progress(&*history).boxed(),
        publisher.follow_registry().boxed(),
        links.run_links().boxed(),
    ]);
    parts.select_next_some().await
}

fn get_own_chain(context: &NodeContext) -> buttonwood_protocol::ChainId {
    context.endpoint.get_node_id().get_chain().expect("the node is a chain's replica")
}
