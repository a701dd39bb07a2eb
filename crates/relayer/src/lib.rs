//! The relayer: carries claim bundles from sources to the destinations that subscribe to it.
//!
//! It stores nothing and verifies no proof. It holds each source to the positions and credit that
//! destinations have granted, and each destination to a bounded queue and request rate, so that a
//! faulty chain affects only its own pairs. `buttonwood_delivery::wire` defines its messages.

mod relay;
mod router;
mod sequencer_search;
mod session;
mod settings;
mod source_link;
mod source_table;

use std::sync::Arc;

use buttonwood_delivery::DeliveryPath;
use buttonwood_delivery::wire::{
    AnnouncementService, RescanService, SubscriptionService, UnreachableSourcesService,
};
use buttonwood_metrics::Monitored;
use buttonwood_node::NodeContext;
pub use settings::RelayerSettings;

use crate::relay::Relay;
use crate::session::{accept_sessions, report_unreachable_sources, serve_rescan_progress};

/// Spawns the relayer's tasks on the current runtime. `settings` must be valid.
pub fn start(context: NodeContext, settings: RelayerSettings) -> Arc<dyn Monitored> {
    let subscriptions = context.endpoint.accept::<SubscriptionService>();
    let rescans = context.endpoint.accept::<RescanService>();
    let announcements = context.endpoint.accept::<AnnouncementService>();
    let reports = context.endpoint.accept::<UnreachableSourcesService>();
    let relay = Arc::new(Relay::new(context, settings));
    tokio::spawn(accept_sessions(relay.clone(), subscriptions, DeliveryPath::Subscription));
    tokio::spawn(accept_sessions(relay.clone(), rescans, DeliveryPath::Rescan));
    tokio::spawn(report_unreachable_sources(relay.clone(), reports));
    tokio::spawn(serve_rescan_progress(relay.clone()));
    tokio::spawn(relay.clone().accept_announcements(announcements));
    relay
}
