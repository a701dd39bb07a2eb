//! Opens a server's connection: TCP, TLS and HTTP/2.

use std::io;
use std::time::Duration;

use buttonwood_api::NETWORK_HEADER;
use buttonwood_api::limits::MAX_RESPONSE_BYTES;
use buttonwood_runtime::shorten_retransmission_timeout;
use connectrpc::client::{ClientConfig, Http2Connection};
use connectrpc::http::Uri;
use futures::FutureExt;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder, MaybeHttpsStream};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::GaiResolver;
use hyper_util::rt::TokioIo;
use rustls::RootCertStore;
use tokio::net::TcpStream;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, Service, ServiceExt};

use crate::TrustRoots;
use crate::self_signed::{OperatorKeyPin, fetch_verified_certificate};
use crate::server::Stub;
use crate::trust_roots::build_config;

const HTTPS_PORT: u16 = 443;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A server that stays silent for the interval plus the timeout, with a call in flight, is given up.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// One HTTP/2 frame.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 16 << 10;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// Far above the stream window, so that unread subscriptions do not stall the other calls.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
/// The most calls that wait for the connection.
const MAX_QUEUED_CALLS: usize = 1_024;

type PlainStream = TokioIo<TcpStream>;
type PlainConnector = BoxCloneSyncService<Uri, PlainStream, BoxError>;

pub(crate) fn get_host_and_port(uri: &Uri) -> (&str, u16) {
    (uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(HTTPS_PORT))
}

/// The connector divides its timeout among the addresses of a name. Without one, a silent first
/// address would use up every attempt.
fn build_tcp_connector<R>(resolver: R) -> HttpConnector<R> {
    let mut connector = HttpConnector::new_with_resolver(resolver);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector.set_nodelay(true);
    connector.enforce_http(false);
    connector
}

fn configure_stream(stream: &TcpStream) {
    shorten_retransmission_timeout(stream);
    // A ping overtakes the request bytes that HTTP/2 still holds, but not those in the socket. By
    // default these are megabytes, which a slow uplink does not send within `KEEPALIVE_TIMEOUT`.
    // Bytes in flight do not count, so this does not limit throughput.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES).ok();
}

pub(crate) fn build_plain_connector() -> PlainConnector {
    BoxCloneSyncService::new(tower::service_fn(|uri| async {
        let stream: PlainStream = build_tcp_connector(GaiResolver::new()).oneshot(uri).await?;
        configure_stream(stream.inner());
        Ok(stream)
    }))
}

pub(crate) fn build_tls_connector(config: rustls::ClientConfig) -> HttpsConnector<PlainConnector> {
    let builder = HttpsConnectorBuilder::new().with_tls_config(config);
    builder.https_only().enable_http2().wrap_connector(build_plain_connector())
}

/// The TLS layers wrap rustls's error in `io::Error`s.
fn is_certificate_error(error: &(dyn std::error::Error + 'static)) -> bool {
    match error.downcast_ref::<io::Error>().and_then(io::Error::get_ref) {
        Some(inner) => is_certificate_error(inner),
        None => matches!(error.downcast_ref(), Some(rustls::Error::InvalidCertificate(_))),
    }
}

/// Accepts a certificate that an authority has issued, or else one that the network id proves.
pub(crate) async fn connect_with_tls(
    uri: Uri,
    trust_roots: TrustRoots,
) -> Result<(MaybeHttpsStream<PlainStream>, Option<OperatorKeyPin>), BoxError> {
    let connect = |config| build_tls_connector(config).oneshot(uri.clone()).boxed();
    let rejection = match connect(trust_roots.get_config().clone()).await {
        Err(error) if !trust_roots.is_exclusive && is_certificate_error(&*error) => error,
        result => return Ok((result?, None)),
    };
    let certificate = fetch_verified_certificate(&uri, &trust_roots).await;
    let (certificate, pin) =
        certificate.map_err(|failure| match failure.error.code.is_retriable() {
            true => failure.error.message,
            false => format!("{rejection}, and {}", failure.error.message),
        })?;
    let mut store = RootCertStore::empty();
    store.add(certificate.into())?;
    Ok((connect(build_config(store)).await?, Some(pin)))
}

/// Returns a stub that connects on first use, and again after a failure. Its requests have the
/// network id and the API key of `trust_roots`, which is `None` for a server that is not verified.
pub(crate) fn build_stub<C>(uri: &Uri, trust_roots: Option<&TrustRoots>, connector: C) -> Stub
where
    C: Service<Uri, Error: Into<BoxError>, Future: Send> + Clone + Send + Sync + 'static,
    C::Response: hyper::rt::Read + hyper::rt::Write + Send + Unpin + 'static,
{
    // A self-signed certificate takes three connections in a row.
    let connection_count = if uri.scheme_str() == Some("https") { 3 } else { 1 };
    let connection = Http2Connection::builder()
        .establishment_timeout(connection_count * CONNECT_TIMEOUT)
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .keep_alive_while_idle(false)
        .adaptive_window(false)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .lazy_with_connector(connector, uri.clone());
    let mut config =
        ClientConfig::new(uri.clone()).with_default_max_message_size(MAX_RESPONSE_BYTES);
    if let Some(network) = trust_roots.and_then(|it| it.expected_network) {
        config = config.with_default_header(NETWORK_HEADER, network.to_string());
    }
    if let Some(key) = trust_roots.and_then(|it| it.api_key.as_ref()) {
        config = config.with_default_header("authorization", key.to_authorization());
    }
    Stub::new(connection.shared(MAX_QUEUED_CALLS), config)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use tokio::net::{TcpListener, TcpSocket};
    use tower::service_fn;

    use super::*;
    use crate::server::parse_url;

    #[tokio::test]
    async fn silent_address_of_a_name_leaves_time_for_the_next() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listeners =
            [socket.listen(0), TcpListener::bind("127.0.0.1:0").await].map(Result::unwrap);
        let addresses: [SocketAddr; 2] =
            listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        // With a full listen queue, the kernel drops further connection attempts.
        let _queued_connection = TcpStream::connect(addresses[0]).await.unwrap();
        let resolver = service_fn(move |_| async move { io::Result::Ok(addresses.into_iter()) });
        let attempt =
            build_tcp_connector(resolver).oneshot(parse_url("https://gateway.test").unwrap());
        let stream = tokio::time::timeout(10 * CONNECT_TIMEOUT, attempt).await.unwrap().unwrap();
        assert_eq!(stream.inner().peer_addr().unwrap(), addresses[1]);
    }
}
