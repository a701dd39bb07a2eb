//! [`SmallClient`]: one HTTP/2 connection, from its own address, which moves on when its gateway fails.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::NETWORK_HEADER;
use buttonwood_api::limits::MAX_RESPONSE_BYTES;
use buttonwood_api::proto::{ButtonwoodClient, GetCertificateRequest};
use buttonwood_client::fetch_tls_certificate;
use buttonwood_protocol::NetworkId;
use connectrpc::Protocol;
use connectrpc::client::{ClientConfig, Http2Connection, SharedHttp2Connection};
use connectrpc::http::Uri;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::ClientMode;

/// Client 0 has this address, if its gateway is on this machine.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
/// These three are the SDK's.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_millis(1_500);
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// The most calls that wait for one connection.
const MAX_QUEUED_CALLS: usize = 1_024;

pub(super) type Stub = ButtonwoodClient<SharedHttp2Connection>;

pub(super) struct Connector {
    /// By gateway, the nearby ones first.
    configs: Vec<ClientConfig>,
    /// Trusts the gateways' certificates that the network id proves.
    tls: Arc<rustls::ClientConfig>,
}

impl Connector {
    pub async fn new(
        urls: &[String],
        network: NetworkId,
        mode: ClientMode,
    ) -> anyhow::Result<Self> {
        let (mut configs, mut roots) = (Vec::new(), rustls::RootCertStore::empty());
        for url in urls {
            let uri: Uri = url.parse()?;
            if uri.scheme_str() == Some("https") {
                roots.add(fetch_tls_certificate(url, network).await?.into())?;
            }
            let config = ClientConfig::new(uri)
                .with_default_max_message_size(MAX_RESPONSE_BYTES)
                .with_default_header(NETWORK_HEADER, network.to_string());
            configs.push(match mode {
                ClientMode::Json => config.json(),
                ClientMode::Stream | ClientMode::Unary => config.with_protocol(Protocol::Grpc),
            });
        }
        #[allow(deprecated, reason = "it is the provider of the SDK")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let builder = rustls::ClientConfig::builder_with_provider(provider);
        let builder = builder.with_safe_default_protocol_versions()?;
        let mut tls = builder.with_root_certificates(roots).with_no_client_auth();
        tls.alpn_protocols = vec![b"h2".to_vec()];
        Ok(Self { configs, tls: Arc::new(tls) })
    }

    async fn probe_gateway(&self, index: usize) -> bool {
        let authority = self.configs[index % self.configs.len()].base_uri().authority();
        let attempt = TcpStream::connect(authority.map_or("", |authority| authority.as_str()));
        matches!(timeout(PROBE_TIMEOUT, attempt).await, Ok(Ok(_)))
    }

    /// The stub connects on first use, and again after a failure.
    fn build_stub(&self, client_index: u32, gateway_index: usize) -> Arc<Stub> {
        let config = self.configs[gateway_index % self.configs.len()].clone();
        let gateway_address = config.base_uri().host().and_then(|host| host.parse().ok());
        let is_local = gateway_address.is_some_and(|address: Ipv4Addr| address.is_loopback());
        let address = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + client_index);
        let mut tcp = HttpConnector::new();
        tcp.set_local_address(is_local.then_some(IpAddr::V4(address)));
        tcp.set_nodelay(true);
        tcp.enforce_http(false);
        let connection = Http2Connection::builder()
            .establishment_timeout(CONNECT_TIMEOUT)
            .keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT)
            .keep_alive_while_idle(false)
            .adaptive_window(false)
            .lazy_with_connector(
                HttpsConnector::from((tcp, self.tls.clone())),
                config.base_uri().clone(),
            );
        Arc::new(Stub::new(connection.shared(MAX_QUEUED_CALLS), config))
    }
}

pub(super) struct SmallClient {
    index: u32,
    /// The current gateway's index and stub.
    route: Mutex<(usize, Arc<Stub>)>,
    /// The route that it last left for its gateway's load. The SDK keeps such a connection open too.
    spare_route: Mutex<Option<(usize, Arc<Stub>)>>,
    /// Held while it looks for another gateway.
    probe: tokio::sync::Mutex<()>,
}

impl SmallClient {
    pub fn new(connector: &Connector, index: u32, gateway_index: usize) -> Self {
        let route = Mutex::new((gateway_index, connector.build_stub(index, gateway_index)));
        Self { index, route, spare_route: None.into(), probe: Default::default() }
    }

    pub fn get_stub(&self) -> Arc<Stub> {
        self.route.lock().1.clone()
    }

    /// The request names no chain, so the gateway refuses it without any further work.
    pub async fn open_connection(&self) {
        _ = self.get_stub().get_certificate(GetCertificateRequest::default()).await;
    }

    /// Moves to another gateway, unless a concurrent call has already left that of `overloaded`.
    pub fn switch_gateway(&self, connector: &Connector, overloaded: &Arc<Stub>) {
        let (mut route, mut spare_route) = (self.route.lock(), self.spare_route.lock());
        if Arc::ptr_eq(&route.1, overloaded) {
            let build_next = || (route.0 + 1, connector.build_stub(self.index, route.0 + 1));
            let next_route = spare_route.take().unwrap_or_else(build_next);
            *spare_route = Some(std::mem::replace(&mut *route, next_route));
        }
    }

    /// Moves to the next gateway that accepts a connection, as the SDK does, unless a concurrent call
    /// has already left that of `failed`.
    pub async fn leave_gateway(&self, connector: &Connector, failed: &Arc<Stub>) {
        let _probe = self.probe.lock().await;
        let (failed_index, stub) = self.route.lock().clone();
        if !Arc::ptr_eq(&stub, failed) {
            return;
        }
        let mut next_index = failed_index + 1;
        for index in (failed_index + 1..).take(connector.configs.len()) {
            if connector.probe_gateway(index).await {
                next_index = index;
                break;
            }
        }
        *self.route.lock() = (next_index, connector.build_stub(self.index, next_index));
    }
}
