//! Accepts HTTP/1.1 and HTTP/2 connections, with or without TLS, and drains them before a stop.

use std::convert::Infallible;
use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_runtime::{Listener, Socket};
use bytes::Bytes;
use connectrpc::server::{ConnectionConfig, ConnectionInfo, serve_connection};
use futures::FutureExt;
use tokio::io::AsyncReadExt;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tower_http::cors::CorsLayer;

use crate::clients::{Clients, Peer};
use crate::corked_socket::CorkedSocket;
use crate::cors::build_cors_layer;
use crate::explorer::SummaryCache;
use crate::gateway::Gateway;
use crate::http::handle_request;
use crate::http2::{MAX_CONNECTION_IDLE, serve_http2};
use crate::metrics::ServerMetrics;
use crate::service::{RpcService, build_rpc_service};
use crate::tls::Tls;
use crate::{Backend, GatewaySettings};

/// No HTTP/1.1 request starts as HTTP/2's preface does.
const HTTP2_PREFIX: &[u8; 3] = b"PRI";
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
    pub(crate) cors: CorsLayer,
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
        timeout(DRAIN_TIMEOUT, self.is_draining.closed()).await.ok();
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
            let Ok(stream) = Box::pin(tls.accept_socket(socket)).await else {
                self.metrics.failed_handshake_count.inc();
                return;
            };
            socket = stream;
        }
        let mut is_draining = self.is_draining.subscribe();
        let mut shutdown = Box::pin(async move {
            is_draining.wait_for(|is_draining| *is_draining).await.ok();
        });
        let mut prefix = [0; HTTP2_PREFIX.len()];
        tokio::select! {
            biased;
            read = timeout(MAX_CONNECTION_IDLE, socket.read_exact(&mut prefix)) => {
                let Ok(Ok(_)) = read else { return };
            }
            () = &mut shutdown => return,
        }
        let peer = Arc::new(peer);
        if prefix == *HTTP2_PREFIX {
            let socket = CorkedSocket::new(Bytes::from_static(HTTP2_PREFIX), socket);
            let answer = |request| handle_request(self.clone(), peer.clone(), request);
            return serve_http2(socket, answer, shutdown).await;
        }
        // This also covers the time between two requests.
        let config = ConnectionConfig::new().with_header_read_timeout(MAX_CONNECTION_IDLE);
        let (reader, writer) = tokio::io::split(socket);
        let socket = tokio::io::join(Cursor::new(prefix).chain(reader), writer);
        let service = tower::service_fn(move |request| {
            handle_request(self.clone(), peer.clone(), request).map(Ok::<_, Infallible>)
        });
        Box::pin(serve_connection(socket, ConnectionInfo::new(), service, config, shutdown)).await;
    }
}
