//! Accepts HTTP/1.1 and HTTP/2 connections, with or without TLS, and drains them before a stop.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_runtime::{Listener, Socket};
use connectrpc::server::{ConnectionConfig, ConnectionInfo, serve_connection};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tower::Layer;
use tower_http::cors::CorsLayer;

use crate::clients::{Clients, Peer};
use crate::cors::build_cors_layer;
use crate::explorer::SummaryCache;
use crate::gateway::Gateway;
use crate::http::handle_request;
use crate::metrics::ServerMetrics;
use crate::service::{RpcService, build_rpc_service};
use crate::tls::Tls;
use crate::{Backend, GatewaySettings};

/// The most calls in flight on one HTTP/2 connection.
const MAX_CONNECTION_STREAMS: u32 = 8_192;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// Finds clients that vanished without closing their connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// Longer than a load balancer's, so that no request crosses this server's close.
const MAX_CONNECTION_IDLE: Duration = Duration::from_secs(300);
/// A stream never ends by itself. Its client resumes it at another server.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// A running server of the public API.
pub struct ApiServer {
    pub(crate) gateway: Arc<Gateway>,
    pub(crate) clients: Arc<Clients>,
    pub(crate) tls: Option<Arc<Tls>>,
    pub(crate) rpc: RpcService,
    pub(crate) metrics: ServerMetrics,
    pub(crate) explorer_summary: SummaryCache,
    /// The accept loop holds a receiver until its last connection has closed.
    pub(crate) is_draining: watch::Sender<bool>,
    /// Whether it is a chain replica's port, whose readiness is the replica's.
    pub(crate) is_replica: bool,
    cors: CorsLayer,
}

/// Serves the API without TLS until the future is dropped, which also closes its connections.
pub async fn serve(listener: Listener, backend: Arc<dyn Backend>, settings: GatewaySettings) {
    ApiServer::new(backend, settings, None, false).accept_connections(listener).await;
}

impl ApiServer {
    /// `settings` must be valid.
    pub(crate) fn new(
        backend: Arc<dyn Backend>,
        settings: GatewaySettings,
        tls: Option<Arc<Tls>>,
        is_replica: bool,
    ) -> Arc<Self> {
        let gateway = Gateway::new(backend, settings.clone());
        Arc::new(Self {
            rpc: build_rpc_service(gateway.clone()),
            cors: build_cors_layer(&settings.allowed_origins).expect("the settings are valid"),
            clients: Clients::new(settings),
            metrics: ServerMetrics::default(),
            explorer_summary: SummaryCache::default(),
            is_draining: watch::Sender::new(false),
            gateway,
            tls,
            is_replica,
        })
    }

    /// Closes the port, tells clients to leave, and waits briefly for the calls in flight.
    pub async fn drain(&self) {
        self.is_draining.send_replace(true);
        tokio::time::timeout(DRAIN_TIMEOUT, self.is_draining.closed()).await.ok();
    }

    pub(crate) async fn accept_connections(self: Arc<Self>, listener: Listener) {
        let slots = Arc::new(Semaphore::new(self.gateway.admission.get_settings().max_connections));
        let mut connections = JoinSet::new();
        let accept_all = async {
            loop {
                let slot = slots.clone().acquire_owned().await.expect("it is never closed");
                let (socket, address) = listener.accept().await;
                while connections.try_join_next().is_some() {}
                let Some(peer) = self.clients.admit_connection(address) else {
                    self.count_refusal("max_connections_per_client");
                    continue;
                };
                let server = self.clone();
                connections.spawn(async move {
                    server.serve_socket(socket, peer).await;
                    drop(slot);
                });
            }
        };
        let mut is_draining = self.is_draining.subscribe();
        tokio::select! {
            biased;
            _ = is_draining.wait_for(|is_draining| *is_draining) => {}
            () = accept_all => {}
        }
        drop(listener);
        while connections.join_next().await.is_some() {}
    }

    pub(crate) fn count_refusal(&self, limit: &'static str) {
        self.gateway.admission.get_refusals().add_count(limit, 1);
    }

    async fn serve_socket(self: Arc<Self>, mut socket: Socket, peer: Peer) {
        if let Some(tls) = &self.tls {
            let Ok(stream) = tls.accept_socket(socket).await else {
                self.metrics.failed_handshake_count.inc();
                return;
            };
            socket = stream;
        }
        let config = ConnectionConfig::new()
            .with_max_concurrent_streams(MAX_CONNECTION_STREAMS)
            .with_http2_adaptive_window(false)
            .with_http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
            .with_http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .with_http2_keepalive_interval(KEEPALIVE_INTERVAL)
            // Over HTTP/1.1, this also covers the time between two requests.
            .with_header_read_timeout(MAX_CONNECTION_IDLE)
            .with_max_connection_idle(MAX_CONNECTION_IDLE);
        let mut is_draining = self.is_draining.subscribe();
        let shutdown = async move {
            is_draining.wait_for(|is_draining| *is_draining).await.ok();
        };
        let (server, peer) = (self.clone(), Arc::new(peer));
        let service = self.cors.layer(tower::service_fn(move |request| {
            handle_request(server.clone(), peer.clone(), request)
        }));
        serve_connection(socket, ConnectionInfo::new(), service, config, shutdown).await;
    }
}
