//! The public API's server. A gateway routes each call to its chain's sequencer; a chain replica
//! serves the same API for its own chain.

mod admission;
mod backend;
mod claims;
mod gateway;
mod http;
mod network;
mod node_backend;
mod reads;
mod replica_survey;
mod service;
mod settings;
mod status;
mod submission;
mod subscription;

use std::io;
use std::sync::Arc;

pub use backend::Backend;
use buttonwood_node::NodeContext;
use buttonwood_protocol::ChainId;
pub use http::serve;
pub use node_backend::LocalCall;
use node_backend::NodeBackend;
pub use settings::GatewaySettings;

/// Starts a gateway on the current runtime, and returns once it is listening.
pub async fn start(
    context: NodeContext,
    public_listen_address: &str,
    settings: GatewaySettings,
) -> io::Result<()> {
    settings.validate().map_err(|cause| io::Error::new(io::ErrorKind::InvalidInput, cause))?;
    let listener = context.get_host().listen(public_listen_address).await?;
    tokio::spawn(serve(listener, Arc::new(NodeBackend::new_routed(context)), settings));
    Ok(())
}

/// Serves the API for the replica of `chain` that `call` reaches, and returns once it is listening.
pub async fn start_for_replica(
    context: NodeContext,
    public_listen_address: &str,
    chain: ChainId,
    call: LocalCall,
) -> io::Result<()> {
    let listener = context.get_host().listen(public_listen_address).await?;
    let backend = Arc::new(NodeBackend::new_local(context, chain, call));
    tokio::spawn(serve(listener, backend, GatewaySettings::default()));
    Ok(())
}
