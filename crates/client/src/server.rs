//! One gateway or replica: a lazy HTTP/2 connection that reconnects, and its submit stream.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::refuse_field;
use buttonwood_api::limits::MAX_RESPONSE_BYTES;
use buttonwood_api::proto::ButtonwoodClient;
use buttonwood_messages::ApiError;
use connectrpc::client::{ClientConfig, Http2Connection, SharedHttp2Connection};
use connectrpc::http::Uri;

use crate::submit_stream::SubmitStream;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A server that stays silent for the interval plus the timeout, with a call in flight, is given up.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(2);
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// Far above the stream window, so that unread subscriptions do not stall the other calls.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
/// The most calls that wait for the connection.
const MAX_QUEUED_CALLS: usize = 1_024;

pub(crate) type Stub = ButtonwoodClient<SharedHttp2Connection>;

pub(crate) struct Server {
    pub url: String,
    pub stub: Stub,
    pub submit_stream: SubmitStream,
}

fn parse_url(url: &str) -> Result<Uri, ApiError> {
    let address = url.trim().strip_prefix("http://").unwrap_or(url.trim()).trim_end_matches('/');
    let uri = format!("http://{address}").parse::<Uri>().ok().filter(|uri| {
        uri.path() == "/" && uri.port().is_some() && uri.host().is_some_and(|host| !host.is_empty())
    });
    uri.ok_or_else(|| refuse_field("url", format!("expected http://host:port, found {url:?}")))
}

impl Server {
    pub fn new(url: &str) -> Result<Arc<Self>, ApiError> {
        let uri = parse_url(url)?;
        let connection = Http2Connection::builder()
            .establishment_timeout(CONNECT_TIMEOUT)
            .keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT)
            .keep_alive_while_idle(false)
            .adaptive_window(false)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .lazy_plaintext(uri.clone());
        let config = ClientConfig::new(uri).with_default_max_message_size(MAX_RESPONSE_BYTES);
        let stub = Stub::new(connection.shared(MAX_QUEUED_CALLS), config);
        let submit_stream = SubmitStream::new(stub.clone());
        Ok(Arc::new(Self { url: url.into(), stub, submit_stream }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_needs_a_host_and_port_and_no_other_scheme() {
        for url in ["127.0.0.1:1", "http://localhost:1/", " [::1]:1 "] {
            assert!(parse_url(url).is_ok(), "{url}");
        }
        for url in ["", "localhost", ":1", "https://localhost:1", "localhost:1/path", "a b:1"] {
            assert!(parse_url(url).is_err(), "{url}");
        }
    }
}
