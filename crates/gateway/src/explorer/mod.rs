//! Serves the explorer: its files, which are built into the executable, and the network's summary.

mod summary;

use buttonwood_api::proto;
use buttonwood_messages::ErrorCode;
use bytes::Bytes;
use hyper::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, LOCATION, REFERRER_POLICY,
    X_CONTENT_TYPE_OPTIONS,
};
use hyper::http::response::Builder;
use hyper::{Method, Response, StatusCode};
use serde_json::json;
pub(crate) use summary::SummaryCache;

use crate::ApiServer;
use crate::access::Credential;

/// The page loads only its own files, and cannot turn a string into markup or code.
const SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! embed_files {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_bytes!(concat!("../../explorer/public/", $name)))),*]
    };
}

const FILES: &[(&str, &[u8])] = embed_files![
    "index.html",
    "icon.svg",
    "style.css",
    "api-key.js",
    "api.js",
    "chain.js",
    "dom.js",
    "format.js",
    "loading.js",
    "main.js",
    "overview.js",
    "returns.js",
    "statement.js",
    "summary.js",
    "throughput.js",
    "tokens.js",
    "transfer.js",
    "validation.js",
    "wallet.js",
];

fn get_content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("json") => "application/json",
        Some("svg") => "image/svg+xml",
        _ => "text/plain; charset=utf-8",
    }
}

fn start_response(status: StatusCode, name: &str) -> Builder {
    Response::builder()
        .status(status)
        .header(CONTENT_TYPE, get_content_type(name))
        .header(CONTENT_SECURITY_POLICY, SECURITY_POLICY)
        .header(X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(REFERRER_POLICY, "no-referrer")
        .header(CACHE_CONTROL, "no-cache")
}

/// Returns `None` if the request is not for the explorer. A replica's port has no explorer.
pub(crate) async fn serve_request(
    server: &ApiServer,
    method: &Method,
    path: &str,
    credential: Credential,
) -> Option<Response<Bytes>> {
    if server.is_replica || !matches!(*method, Method::GET | Method::HEAD) {
        return None;
    }
    let name = match path {
        "/" | "/explorer" => {
            // A relative target also works below a reverse proxy's path prefix.
            let redirect = start_response(StatusCode::FOUND, "").header(LOCATION, "explorer/");
            return Some(redirect.body(Bytes::new()).expect("the headers are valid"));
        }
        "/explorer/" => "index.html",
        _ => path.strip_prefix("/explorer/")?,
    };
    let (status, name, body) = if name == "summary.json" {
        // It has part of the answer to this request.
        let request = proto::GetNetworkStatusRequest::default();
        let (status, body) = match server.gateway.access.authorize_request(credential, &request) {
            Ok(grant) => server.explorer_summary.get_response(&server.gateway, &grant.scope).await,
            Err(error) => {
                let status = match error.code {
                    ErrorCode::Unauthenticated => StatusCode::UNAUTHORIZED,
                    _ => StatusCode::SERVICE_UNAVAILABLE,
                };
                (status, json!({ "message": error.message }).to_string().into())
            }
        };
        (status, name, body)
    } else if let Some((_, content)) = FILES.iter().find(|(file_name, _)| *file_name == name) {
        (StatusCode::OK, name, Bytes::from_static(content))
    } else {
        (StatusCode::NOT_FOUND, "", Bytes::from_static(b"the explorer has no such file\n"))
    };
    Some(start_response(status, name).body(body).expect("the headers are valid"))
}
