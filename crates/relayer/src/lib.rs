//! The relayer: forwards bundles and messages between the sequencers that are connected to it.
//!
//! It dials nobody, stores nothing and parses no bundle. Each chain has a bounded request rate, and a
//! bounded share of each destination's queue, so a faulty chain affects only its own pairs. A gateway runs
//! the same router for notices and their answers. `buttonwood_delivery::wire` defines the messages.

mod linger;
mod router;
mod server;
mod settings;

use std::sync::Arc;
use std::time::Duration;

use buttonwood_metrics::Monitored;
use buttonwood_node::NodeContext;
pub use server::RouterServer;
pub use settings::RelayerSettings;

/// A gateway sends a sequencer at most one message in this time, unless one is urgent.
const NOTICE_LINGER: Duration = Duration::from_secs(1);
/// A source watches a destination for between one and two of these periods after a bundle, which covers a
/// failover, and after a notice, which covers the interval of its repeats.
const BUNDLE_WATCH_PERIOD: Duration = Duration::from_secs(5);
const NOTICE_WATCH_PERIOD: Duration = Duration::from_secs(35);

/// Spawns the relayer's tasks on the current runtime. `settings` must be valid.
pub fn start(context: NodeContext, settings: RelayerSettings) -> Arc<dyn Monitored> {
    let linger = Duration::from_millis(settings.delivery_linger_ms);
    RouterServer::start(context, settings.max_source_bytes_per_second, linger, BUNDLE_WATCH_PERIOD)
}

/// Spawns the tasks of a gateway's router, which refuses bundles.
pub fn start_notice_router(context: NodeContext) -> Arc<RouterServer> {
    let rate = RelayerSettings::default().max_source_bytes_per_second;
    RouterServer::start(context, rate, NOTICE_LINGER, NOTICE_WATCH_PERIOD)
}
