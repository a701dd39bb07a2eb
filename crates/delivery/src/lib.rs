//! Pulled delivery of automatic claims: a chain's two ends of it, and the messages in between.
//!
//! A destination ([`run_subscriber`]) subscribes at one relayer, with a position and a credit window
//! for each source. The relayer forwards each subscription to the source's [`Publisher`]. Every few
//! seconds the destination also asks another relayer for its open gaps, so a faulty relayer only
//! delays exits. Nothing here is durable or trusted: the [`ClaimSink`] verifies every bundle.

mod exit_log;
mod filter_cache;
mod monitor;
mod ports;
mod publisher;
mod shared_state;
mod subscriber;
mod subscription;
pub mod wire;

use buttonwood_protocol::NodeId;
use buttonwood_transport::Endpoint;
pub use exit_log::ExitLog;
pub use filter_cache::FilterCache;
pub use monitor::DeliveryMonitor;
pub use ports::*;
pub use publisher::Publisher;
pub use subscriber::{MAX_RELAYER_OUTAGE, run_subscriber};
pub use subscription::{MAX_SUBSCRIPTION_GAPS, Subscription, Violation, compute_bundle_credit};

fn list_relayers(endpoint: &Endpoint) -> Vec<NodeId> {
    let mut nodes = endpoint.get_directory().list_nodes();
    nodes.retain(|node| matches!(node, NodeId::Relayer(_)));
    nodes
}
