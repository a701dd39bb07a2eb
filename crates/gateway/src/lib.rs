//! The public API's server. A gateway routes each call to its chain's sequencer; a chain replica
//! serves the same API for its own chain.

mod access;
mod admission;
mod backend;
mod batch_receipts;
mod chain_operator;
mod chain_search;
mod chain_streams;
mod claims;
mod clients;
mod confirmation;
mod corked_socket;
mod cors;
mod credit;
mod credit_waits;
mod credited_returns;
mod deadlines;
mod decoded_size;
mod explorer;
mod gateway;
mod http;
mod http2;
mod hub;
mod hub_admission;
mod listings;
mod lookups;
mod metrics;
mod network;
mod node_backend;
mod packed_stream;
mod polling;
mod reads;
mod receipts;
mod remote_batch;
mod replica_reports;
mod response_body;
mod response_stream;
mod route_sharing;
mod routes;
mod search_budget;
mod search_cursor;
mod self_signed;
mod server;
mod service;
mod settings;
mod settlement;
mod statements;
mod status;
mod submission;
mod submitters;
mod subscription;
mod survey;
mod tls;
mod transfer_page;
mod unary;
mod unclaimed;
mod unread_requests;
mod wallet_records;
mod wind_down;

use std::io;
use std::sync::Arc;

pub use backend::Backend;
use buttonwood_node::NodeContext;
use buttonwood_protocol::ChainId;
pub use node_backend::LocalCall;
use node_backend::NodeBackend;
pub use server::{ApiServer, serve};
pub use settings::GatewaySettings;
use tls::Tls;
use tokio::runtime::Handle;

#[derive(Debug, thiserror::Error)]
pub enum ApiStartError {
    #[error("{0}")]
    Settings(String),
    #[error("{error}")]
    Listen { address: String, error: io::Error },
}

/// Starts a gateway on the current runtime, and returns once it is listening. The clients' connections
/// and calls run on `client_runtime`, so that a crowd of them delays no reply or ping of a node.
pub async fn start(
    context: NodeContext,
    public_listen_address: &str,
    settings: GatewaySettings,
    client_runtime: Handle,
) -> Result<Arc<ApiServer>, ApiStartError> {
    start_server(context, public_listen_address, None, settings, client_runtime).await
}

/// Serves the API for the replica of `chain` that `call` reaches, and returns once it is listening.
pub async fn start_for_replica(
    context: NodeContext,
    public_listen_address: &str,
    chain: ChainId,
    call: LocalCall,
    settings: GatewaySettings,
) -> Result<Arc<ApiServer>, ApiStartError> {
    start_server(context, public_listen_address, Some((chain, call)), settings, Handle::current())
        .await
}

async fn start_server(
    context: NodeContext,
    address: &str,
    replica: Option<(ChainId, LocalCall)>,
    settings: GatewaySettings,
    client_runtime: Handle,
) -> Result<Arc<ApiServer>, ApiStartError> {
    settings.validate().map_err(ApiStartError::Settings)?;
    let files = settings.tls_certificate_file.clone().zip(settings.tls_key_file.clone());
    let host = context.get_host().clone();
    let (tls, certificate) = match files {
        Some((certificate_file, key_file)) => {
            (Some(Tls::follow_files(certificate_file, key_file, host.clone())), None)
        }
        None if settings.serves_tls() => {
            let (signed, key) = self_signed::derive_certificate(&context.endpoint)
                .map_err(ApiStartError::Settings)?;
            let tls = Tls::new(vec![signed.certificate.clone().into()], key);
            (Some(tls), Some((signed, context.endpoint.get_directory().clone())))
        }
        None => (None, None),
    };
    let tls = tls.transpose().map_err(ApiStartError::Settings)?;
    let listener = host.listen(address).await;
    let listener =
        listener.map_err(|error| ApiStartError::Listen { address: address.to_owned(), error })?;
    let (is_replica, endpoint) = (replica.is_some(), context.endpoint.clone());
    let backend = match replica {
        Some((chain, call)) => NodeBackend::new_local(context, chain, call),
        None => NodeBackend::new_routed(context),
    };
    let api_keys_file = settings.api_keys_file.clone();
    let server = ApiServer::new(Arc::new(backend), settings, tls, is_replica);
    if !is_replica {
        access::serve_key_requirement(&endpoint, api_keys_file.is_some());
    }
    if let Some(path) = api_keys_file {
        server.gateway.access.follow_file(path, host).map_err(ApiStartError::Settings)?;
    } else if is_replica {
        server.gateway.access.follow_gateways(endpoint);
    }
    if let Some(certificate) = certificate {
        server.gateway.tls_certificate.get_or_init(|| certificate);
    }
    if !is_replica {
        tokio::spawn(survey::run_surveys(server.gateway.clone()));
    }
    client_runtime.spawn(server.clone().accept_connections(listener));
    Ok(server)
}
