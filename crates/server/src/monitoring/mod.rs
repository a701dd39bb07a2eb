//! A node's monitoring port: `/metrics`, `/healthz` and `/readyz`, and its report to the operator.

mod process;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use buttonwood_gateway::ApiServer;
use buttonwood_messages::health::{HealthService, NodeReport};
use buttonwood_metrics::{CONTENT_TYPE, Monitored, Scrape};
use buttonwood_node::{MembershipSync, NodeContext};
use buttonwood_protocol::NodeId;
use buttonwood_runtime::{FormatVersion, Listener, Socket};
use buttonwood_transport::serve_rpc;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Further connections wait in the listen queue.
const MAX_CONNECTIONS: usize = 16;
/// A connection serves one request, and is closed after this long in any case.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// A replica's state is locked while it installs a snapshot. The scrape then lacks what needs it.
const ROLE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REQUEST_BYTES: usize = 16 << 10;
const TEXT_CONTENT_TYPE: &str = "text/plain; charset=utf-8";

pub(crate) struct Monitor {
    node: NodeId,
    context: NodeContext,
    membership: Arc<MembershipSync>,
    data_directory: Option<PathBuf>,
    start_time_ms: u64,
    /// Set once the node's role has started.
    sources: OnceLock<Vec<Arc<dyn Monitored>>>,
}

impl Monitor {
    pub fn new(
        context: NodeContext,
        membership: Arc<MembershipSync>,
        data_directory: Option<PathBuf>,
    ) -> Arc<Self> {
        let (node, start_time_ms) =
            (context.endpoint.get_node_id(), context.get_host().get_unix_time_ms());
        Arc::new(Self {
            node,
            context,
            membership,
            data_directory,
            start_time_ms,
            sources: OnceLock::new(),
        })
    }

    pub fn set_sources(&self, sources: Vec<Arc<dyn Monitored>>) {
        self.sources.get_or_init(|| sources);
    }

    /// Answers the operator, whether or not the node has a monitoring port.
    pub fn start_reporting(self: Arc<Self>, gateway: Option<Arc<ApiServer>>) {
        let endpoint = self.context.endpoint.clone();
        tokio::spawn(serve_rpc::<HealthService>(&endpoint, move |_, ()| {
            let (monitor, survey) =
                (self.clone(), gateway.as_ref().and_then(|server| server.get_survey()));
            async move { NodeReport { readiness: monitor.check_readiness().await, survey } }
        }));
    }

    pub async fn serve(self: Arc<Self>, listener: Listener) {
        let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        loop {
            let slot = slots.clone().acquire_owned().await.expect("it is never closed");
            let (socket, _) = listener.accept().await;
            let monitor = self.clone();
            tokio::spawn(async move {
                timeout(CONNECTION_TIMEOUT, monitor.serve_connection(socket)).await.ok();
                drop(slot);
            });
        }
    }

    async fn serve_connection(&self, socket: Socket) {
        let service =
            service_fn(|request| async { Ok::<_, Infallible>(self.answer_request(request).await) });
        let mut builder = http1::Builder::new();
        builder.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
        builder.serve_connection(TokioIo::new(socket), service).await.ok();
    }

    async fn answer_request(&self, request: Request<Incoming>) -> Response<String> {
        if ![Method::GET, Method::HEAD].contains(request.method()) {
            return build_text_response(StatusCode::METHOD_NOT_ALLOWED, "use GET");
        }
        match request.uri().path() {
            "/metrics" => build_response(StatusCode::OK, CONTENT_TYPE, self.scrape_metrics().await),
            "/healthz" => build_text_response(StatusCode::OK, "ok"),
            "/readyz" => match self.check_readiness().await {
                Ok(()) => build_text_response(StatusCode::OK, "ready"),
                Err(cause) => build_text_response(StatusCode::SERVICE_UNAVAILABLE, &cause),
            },
            _ => build_text_response(StatusCode::NOT_FOUND, "use /metrics, /healthz or /readyz"),
        }
    }

    async fn check_readiness(&self) -> Result<(), String> {
        self.membership.check_own_incarnation().map_err(|refusal| refusal.to_string())?;
        for source in self.sources.get().ok_or("starting")? {
            let result = timeout(ROLE_TIMEOUT, source.check_readiness()).await;
            result
                .map_err(|_| format!("the readiness check took more than {ROLE_TIMEOUT:?}"))??;
        }
        Ok(())
    }

    async fn scrape_metrics(&self) -> String {
        let mut scrape = Scrape::default();
        let labels = vec![
            ("name", self.node.to_string()),
            ("network", self.context.registry.get().get_network().to_string()),
            ("version", env!("CARGO_PKG_VERSION").to_owned()),
        ];
        scrape.add_gauges("buttonwood_node_info", "The node's identity", [(labels, 1.0)]);
        let is_ready = self.check_readiness().await.is_ok();
        scrape.add_gauge("buttonwood_node_is_ready", "1 while /readyz succeeds", is_ready.into());
        let version = self.context.registry.get().get_version().0 as f64;
        scrape.add_gauge("buttonwood_node_registry_version", "The cached registry", version);
        let FormatVersion(version) = self.context.get_host().get_max_format_version();
        let help = "The highest format version that the executable supports";
        scrape.add_gauge("buttonwood_node_max_format_version", help, version.into());
        process::collect_host_metrics(self.context.get_host(), &mut scrape);
        process::collect_process_metrics(self.start_time_ms, &mut scrape);
        if let Some(path) = &self.data_directory {
            process::collect_disk_metrics(self.context.get_host(), path, &mut scrape);
        }
        for source in self.sources.get().into_iter().flatten() {
            timeout(ROLE_TIMEOUT, source.collect_metrics(&mut scrape)).await.ok();
        }
        scrape.encode_text()
    }
}

fn build_text_response(status: StatusCode, line: &str) -> Response<String> {
    build_response(status, TEXT_CONTENT_TYPE, format!("{line}\n"))
}

fn build_response(status: StatusCode, content_type: &str, body: String) -> Response<String> {
    let builder = Response::builder().status(status).header(header::CONTENT_TYPE, content_type);
    builder.body(body).expect("the status and the header are valid")
}
