//! The public API's server. A gateway routes each call to its chain's sequencer; a chain replica
//! serves the same API for its own chain.

mod admission;
mod backend;
mod chain_search;
mod claims;
mod dispatch_clock;
mod gateway;
mod http;
mod listings;
mod lookups;
mod metrics;
mod network;
mod node_backend;
mod reads;
mod receipts;
mod replica_survey;
mod service;
mod settings;
mod status;
mod submission;
mod subscription;
mod unclaimed;

use std::io;
use std::sync::Arc;

pub use backend::Backend;
use buttonwood_metrics::Monitored;
use buttonwood_node::NodeContext;
use buttonwood_protocol::ChainId;
use buttonwood_runtime::Listener;
use gateway::Gateway;
pub use http::serve;
pub use node_backend::LocalCall;
use node_backend::NodeBackend;
pub use settings::GatewaySettings;

/// Starts a gateway on the current runtime, and returns once it is listening.
pub async fn start(
    context: NodeContext,
    public_listen_address: &str,
    settings: GatewaySettings,
) -> io::Result<Arc<dyn Monitored>> {
    settings.validate().map_err(|cause| io::Error::new(io::ErrorKind::InvalidInput, cause))?;
    let listener = context.get_host().listen(public_listen_address).await?;
    Ok(spawn_server(listener, NodeBackend::new_routed(context), settings))
}

/// Serves the API for the replica of `chain` that `call` reaches, and returns once it is listening.
pub async fn start_for_replica(
    context: NodeContext,
    public_listen_address: &str,
    chain: ChainId,
    call: LocalCall,
) -> io::Result<Arc<dyn Monitored>> {
    let listener = context.get_host().listen(public_listen_address).await?;
    let backend = NodeBackend::new_local(context, chain, call);
    Ok(spawn_server(listener, backend, GatewaySettings::default()))
}

fn spawn_server(
    listener: Listener,
    backend: NodeBackend,
    settings: GatewaySettings,
) -> Arc<Gateway> {
    let gateway = Arc::new(Gateway::new(Arc::new(backend), settings));
    tokio::spawn(http::serve_gateway(listener, gateway.clone()));
    gateway
}
