//! The HTTP transport for `object_store`, on the `hyper` and `rustls` that the executable has anyway.
//! It follows no redirect and uses no proxy, so it reaches only the configured endpoint.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use hyper::header::RANGE;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{Client, connect};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpResponseBody, HttpService,
};
use rustls::{ClientConfig, RootCertStore};

/// Below the 20 s after which S3 closes an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_IDLE_CONNECTIONS: usize = 8;
/// Bounds the body of an error, and what a response may have beyond the requested range.
const MAX_EXCESS_BYTES: usize = 64 << 10;
/// A page of a listing has up to 1,000 objects, each with a key of up to 1 KiB and its properties.
const MAX_LIST_PAGE_BYTES: usize = 4 << 20;

fn compute_max_body_bytes(request: &HttpRequest) -> usize {
    let mut parameters = request.uri().query().unwrap_or_default().split('&');
    match parameters.any(|parameter| parameter == "list-type=2") {
        true => MAX_LIST_PAGE_BYTES,
        false => parse_range_length(request).unwrap_or(0) + MAX_EXCESS_BYTES,
    }
}

/// Returns `None` unless `request` has a range with both bounds.
fn parse_range_length(request: &HttpRequest) -> Option<usize> {
    let range = request.headers().get(RANGE)?.to_str().ok()?;
    let (first, last) = range.strip_prefix("bytes=")?.split_once('-')?;
    (last.parse::<usize>().ok()? + 1).checked_sub(first.parse().ok()?)
}

#[derive(Clone, Debug)]
pub struct HyperClient(Client<HttpsConnector<connect::HttpConnector>, HttpRequestBody>);

impl HyperClient {
    /// With `uses_tls`, it reads the system's root certificates.
    #[expect(deprecated, reason = "the post-quantum provider is a large C library")]
    pub fn new(uses_tls: bool) -> io::Result<Self> {
        let mut roots = RootCertStore::empty();
        if uses_tls {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let tls = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut tcp = connect::HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS)
            .build(HttpsConnector::from((tcp, tls)));
        Ok(Self(client))
    }
}

#[async_trait::async_trait]
impl HttpService for HyperClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let max_body_bytes = compute_max_body_bytes(&request);
        let response = self.0.request(request).await.map_err(|error| {
            let kind =
                if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
            HttpError::new(kind, error)
        })?;
        let convert_error =
            |error| HttpError::new(HttpErrorKind::Interrupted, io::Error::other(error));
        let limit_body = |body| Limited::new(body, max_body_bytes).map_err(convert_error);
        Ok(response.map(|body| HttpResponseBody::new(limit_body(body))))
    }
}

impl HttpConnector for HyperClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}
