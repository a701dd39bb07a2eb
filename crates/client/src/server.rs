//! One gateway or replica: a lazy HTTP/2 connection that reconnects, and its batched calls.

use buttonwood_api::field::refuse_field;
use buttonwood_api::proto::ButtonwoodClient;
use buttonwood_messages::ApiError;
use connectrpc::client::SharedHttp2Connection;
use connectrpc::http::Uri;
use connectrpc::http::uri::{Authority, Scheme};
use futures::FutureExt;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::Instant;
use tower::{BoxError, Service, ServiceExt};

use crate::TrustRoots;
use crate::connector::{build_plain_connector, build_stub, connect_with_tls, get_host_and_port};
use crate::credit_waits::CreditWaits;
use crate::self_signed::OperatorKeyPin;
use crate::silence_detector::{MonitoredStream, ServerList, SilenceDetector};
use crate::submit_stream::SubmitStream;

pub(crate) type Stub = ButtonwoodClient<SharedHttp2Connection>;

pub(crate) struct Server {
    pub url: String,
    /// `host:port`.
    pub address: String,
    pub is_tls: bool,
    pub stub: Stub,
    pub submit_stream: SubmitStream,
    pub credit_waits: CreditWaits,
    pub detector: Arc<SilenceDetector>,
    silent_until: watch::Sender<Instant>,
}

/// An address without a scheme means `http`. Only `https` has a default port.
pub(crate) fn parse_url(url: &str) -> Result<Uri, ApiError> {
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

/// Returns a stub whose connection attempts fail while `silent_until` is in the future, and whose
/// connections fail when `detector` finds the server silent.
fn build_abortable_stub<C, S>(
    uri: &Uri,
    trust_roots: &TrustRoots,
    connector: C,
    silent_until: watch::Receiver<Instant>,
    detector: Arc<SilenceDetector>,
) -> Stub
where
    C: Service<Uri, Response = (S, Option<OperatorKeyPin>), Error = BoxError, Future: Send>
        + Clone
        + Send
        + Sync
        + 'static,
    S: hyper::rt::Read + hyper::rt::Write + Send + Unpin + 'static,
{
    let abort_if_silent = move |attempt: C::Future| {
        let (mut silent_until, detector) = (silent_until.clone(), detector.clone());
        async move {
            tokio::select! {
                result = attempt => result.map(|(stream, pin)| {
                    MonitoredStream::new(stream, detector.clone()).with_key_pin(pin)
                }),
                error = detector.clone().detect_silence(false) => Err(error.into()),
                Ok(_) = silent_until.wait_for(|time| *time > Instant::now()) => {
                    Err(BoxError::from("its host is silent"))
                }
            }
        }
        .boxed()
    };
    build_stub(uri, Some(trust_roots), connector.map_future(abort_if_silent))
}

impl Server {
    pub fn new(
        url: &str,
        trust_roots: &TrustRoots,
        known_servers: &ServerList,
    ) -> Result<Arc<Self>, ApiError> {
        let uri = parse_url(url)?;
        let (host, port) = get_host_and_port(&uri);
        let address = format!("{host}:{port}");
        let is_tls = uri.scheme() == Some(&Scheme::HTTPS);
        let silent_until = watch::Sender::new(Instant::now());
        Ok(Arc::new_cyclic(|server| {
            let detector =
                SilenceDetector::new(server.clone(), known_servers.clone(), trust_roots.clone());
            let stub = if is_tls {
                let owned_roots = trust_roots.clone();
                let connector =
                    tower::service_fn(move |uri| connect_with_tls(uri, owned_roots.clone()));
                build_abortable_stub(
                    &uri,
                    trust_roots,
                    connector,
                    silent_until.subscribe(),
                    detector.clone(),
                )
            } else {
                build_abortable_stub(
                    &uri,
                    trust_roots,
                    build_plain_connector().map_response(|stream| (stream, None)),
                    silent_until.subscribe(),
                    detector.clone(),
                )
            };
            let submit_stream = SubmitStream::new(stub.clone());
            let credit_waits = CreditWaits::new(stub.clone());
            Self {
                url: url.into(),
                address,
                is_tls,
                stub,
                submit_stream,
                credit_waits,
                detector,
                silent_until,
            }
        }))
    }

    pub fn get_host_name(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }

    /// Fails the calls that wait for a connection, now and for `duration`.
    pub fn mark_silent(&self, duration: Duration) {
        self.silent_until.send_replace(Instant::now() + duration);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
