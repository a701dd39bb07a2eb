//! One gateway or replica: a lazy HTTP/2 connection that reconnects, and its submit stream.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::refuse_field;
use buttonwood_api::limits::MAX_RESPONSE_BYTES;
use buttonwood_api::proto::ButtonwoodClient;
use buttonwood_messages::ApiError;
use connectrpc::client::{ClientConfig, Http2Connection, SharedHttp2Connection};
use connectrpc::http::Uri;
use connectrpc::http::uri::{Authority, Scheme};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::GaiResolver;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tower::ServiceExt;

use crate::TrustRoots;
use crate::submit_stream::SubmitStream;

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

pub(crate) type Stub = ButtonwoodClient<SharedHttp2Connection>;

pub(crate) struct Server {
    pub url: String,
    /// `host:port`.
    pub address: String,
    pub is_tls: bool,
    pub stub: Stub,
    pub submit_stream: SubmitStream,
}

/// An address without a scheme means `http`. Only `https` has a default port.
fn parse_url(url: &str) -> Result<Uri, ApiError> {
    let text = url.trim().trim_end_matches('/');
    let scheme = if text.contains("://") { "" } else { "http://" };
    let uri = format!("{scheme}{text}").parse::<Uri>().ok().filter(|uri| {
        let has_port = match (uri.scheme_str(), uri.port()) {
            (Some("http" | "https"), Some(_)) => true,
            (Some("https"), None) => uri.host() == uri.authority().map(Authority::as_str),
            _ => false,
        };
        has_port && uri.path() == "/" && uri.host().is_some_and(|host| !host.is_empty())
    });
    uri.ok_or_else(|| {
        refuse_field(
            "url",
            format!("expected http://host:port or https://host[:port], found {url:?}"),
        )
    })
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

/// A ping overtakes the request bytes that HTTP/2 still holds, but not those in the socket. By
/// default these are megabytes, which a slow uplink does not send within [`KEEPALIVE_TIMEOUT`].
fn limit_unsent_bytes(stream: TokioIo<TcpStream>) -> TokioIo<TcpStream> {
    // Bytes in flight do not count, so this does not limit throughput.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream.inner()).set_tcp_notsent_lowat(MAX_UNSENT_BYTES).ok();
    stream
}

fn add_tls<C>(connector: C, trust_roots: &TrustRoots) -> HttpsConnector<C> {
    let builder = HttpsConnectorBuilder::new().with_tls_config(trust_roots.get_config().clone());
    builder.https_only().enable_http2().wrap_connector(connector)
}

impl Server {
    pub fn new(url: &str, trust_roots: &TrustRoots) -> Result<Arc<Self>, ApiError> {
        let uri = parse_url(url)?;
        let address =
            format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(HTTPS_PORT));
        let builder = Http2Connection::builder()
            .establishment_timeout(CONNECT_TIMEOUT)
            .keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT)
            .keep_alive_while_idle(false)
            .adaptive_window(false)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let is_tls = uri.scheme() == Some(&Scheme::HTTPS);
        let connector = build_tcp_connector(GaiResolver::new()).map_response(limit_unsent_bytes);
        let connection = match is_tls {
            true => builder.lazy_with_connector(add_tls(connector, trust_roots), uri.clone()),
            false => builder.lazy_with_connector(connector, uri.clone()),
        };
        let config = ClientConfig::new(uri).with_default_max_message_size(MAX_RESPONSE_BYTES);
        let stub = Stub::new(connection.shared(MAX_QUEUED_CALLS), config);
        let submit_stream = SubmitStream::new(stub.clone());
        Ok(Arc::new(Self { url: url.into(), address, is_tls, stub, submit_stream }))
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::net::SocketAddr;

    use tokio::net::{TcpListener, TcpSocket};
    use tower::service_fn;

    use super::*;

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

    #[test]
    fn url_needs_a_host_and_port_and_no_other_scheme() {
        for url in ["127.0.0.1:1", "http://localhost:1/", " [::1]:1 ", "https://localhost"] {
            assert!(parse_url(url).is_ok(), "{url}");
        }
        for url in [
            "",
            "localhost",
            ":1",
            "ftp://localhost:1",
            "https://localhost:x",
            "localhost:1/path",
            "a b:1",
        ] {
            assert!(parse_url(url).is_err(), "{url}");
        }
    }
}
