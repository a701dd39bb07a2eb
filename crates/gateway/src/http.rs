//! Accepts HTTP/1.1 and HTTP/2 connections, bounds the bytes that each one buffers, and gives the
//! RPC layer's own errors a stable code.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use buttonwood_api::field::check_length;
use buttonwood_api::limits::MAX_REQUEST_BYTES;
use buttonwood_api::proto::ButtonwoodServer;
use buttonwood_api::{describe_error, read_connect_error, to_connect_error};
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_runtime::Listener;
use bytes::{Bytes, BytesMut};
use connectrpc::server::{ConnectionConfig, ConnectionInfo, serve_connection};
use connectrpc::{CodecFormat, ConnectError, ConnectRpcBody, ConnectRpcService, Limits, Payload};
use futures::StreamExt;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::{Request, Response};
use tokio::sync::Semaphore;
use tower::ServiceExt;

use crate::gateway::Gateway;
use crate::service::ApiService;
use crate::{Backend, GatewaySettings};

const SUBMIT_STREAM_PATH: &str = "/buttonwood.v1.Buttonwood/SubmitStream";
/// The most calls in flight on one HTTP/2 connection.
const MAX_CONNECTION_STREAMS: u32 = 8_192;
/// A connection's new calls are refused while its requests and unsent responses exceed this.
const MAX_CONNECTION_BUFFER_BYTES: usize = 256 << 20;
/// Each `{}` in a list decodes to up to 1 KB, and only protobuf's decoder bounds that itself. A
/// valid request of `MAX_REQUEST_BYTES` has fewer objects and arrays.
const MAX_JSON_CONTAINERS: usize = 1 << 16;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const REQUEST_BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// Finds clients that vanished without closing their connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
const MAX_CONNECTION_IDLE: Duration = Duration::from_secs(300);
/// Accepting fails while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

type RpcService = ConnectRpcService<ButtonwoodServer<ApiService>>;

/// Serves the API on `listener` until the future is dropped, which also closes its connections.
pub async fn serve(listener: Listener, backend: Arc<dyn Backend>, settings: GatewaySettings) {
    serve_gateway(listener, Arc::new(Gateway::new(backend, settings))).await;
}

pub(crate) async fn serve_gateway(listener: Listener, gateway: Arc<Gateway>) {
    let connection_slots =
        Arc::new(Semaphore::new(gateway.admission.get_settings().max_connections));
    let rpc = build_rpc_service(gateway);
    let config = ConnectionConfig::new()
        .with_max_concurrent_streams(MAX_CONNECTION_STREAMS)
        .with_http2_adaptive_window(false)
        .with_http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
        .with_http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .with_http2_keepalive_interval(KEEPALIVE_INTERVAL)
        .with_max_connection_idle(MAX_CONNECTION_IDLE);
    let mut connections = tokio::task::JoinSet::new();
    for client in (0..).map(ClientId) {
        let slot = connection_slots.clone().acquire_owned().await.expect("it is never closed");
        let socket = match listener.accept().await {
            Ok(socket) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        let connection = Connection { rpc: rpc.clone(), client, buffered_bytes: Arc::default() };
        let service = tower::service_fn(move |request| connection.clone().handle_request(request));
        let shutdown = std::future::pending();
        let served =
            serve_connection(socket, ConnectionInfo::new(), service, config.clone(), shutdown);
        connections.spawn(async move {
            served.await;
            drop(slot);
        });
    }
}

fn build_rpc_service(gateway: Arc<Gateway>) -> RpcService {
    let limits = Limits::default()
        .with_max_request_body_size(MAX_REQUEST_BYTES)
        .with_max_message_size(MAX_REQUEST_BYTES);
    // The interceptors see the errors of decoding a request, in every protocol.
    let add_code = |error: ConnectError| to_connect_error(describe_error(&error));
    ConnectRpcService::new(ButtonwoodServer::new(ApiService(gateway)))
        .with_limits(limits)
        .with_interceptor(connectrpc::unary_interceptor(move |request, next| {
            Box::pin(async move {
                check_json_containers(&request.payload)?;
                next.run(request).await.map_err(add_code)
            })
        }))
        .with_interceptor(connectrpc::streaming_interceptor(move |request, inbound, next| {
            let inbound = inbound.map(|payload| {
                payload.and_then(|payload| check_json_containers(&payload).map(|()| payload))
            });
            Box::pin(async move { next.run(request, inbound.boxed()).await.map_err(add_code) })
        }))
}

/// No valid string of a request holds a bracket, so counting them needs no parser.
fn check_json_containers(payload: &Payload) -> Result<(), ConnectError> {
    if payload.format() != CodecFormat::Json {
        return Ok(());
    }
    let count = payload.bytes().iter().filter(|byte| matches!(byte, b'{' | b'[')).count();
    check_length("JSON objects and arrays", count, MAX_JSON_CONTAINERS)
        .map_err(|error| to_connect_error(error.into()))
}

/// Counts toward a connection's buffered bytes until it is dropped.
struct Reservation {
    buffered_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl Reservation {
    fn new(buffered_bytes: &Arc<AtomicUsize>) -> Self {
        Self { buffered_bytes: buffered_bytes.clone(), byte_count: 0 }
    }

    /// Returns the connection's buffered bytes.
    fn add_bytes(&mut self, byte_count: usize) -> usize {
        self.byte_count += byte_count;
        self.buffered_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count
    }

    /// Returns `bytes` with a reservation of their own on the same connection.
    fn track_response(&self, bytes: Bytes) -> Bytes {
        let mut reservation = Self::new(&self.buffered_bytes);
        reservation.add_bytes(bytes.len());
        Bytes::from_owner(ReservedBytes { bytes, _reservation: reservation })
    }

    fn try_add_bytes(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let total = self.add_bytes(byte_count);
        if total > MAX_CONNECTION_BUFFER_BYTES {
            let message = format!(
                "this connection buffers {total} bytes; the limit is {MAX_CONNECTION_BUFFER_BYTES}"
            );
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.buffered_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// Response data that counts as buffered until the HTTP layer has written and dropped it.
struct ReservedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[derive(Clone)]
struct Connection {
    rpc: RpcService,
    client: ClientId,
    buffered_bytes: Arc<AtomicUsize>,
}

impl Connection {
    async fn handle_request(
        self,
        mut request: Request<Incoming>,
    ) -> Result<Response<impl Body<Data = Bytes, Error = Infallible>>, Infallible> {
        request.extensions_mut().insert(self.client);
        let headers = request.headers().clone();
        let mut reservation = Reservation::new(&self.buffered_bytes);
        let response = match self.call_rpc(request, &mut reservation).await {
            Ok(response) => add_error_code(response).await,
            Err(error) => Err(to_connect_error(error.into())),
        };
        let response = response.unwrap_or_else(|error| error.into_http_response(&headers));
        // The closure owns the request's reservation for as long as the response lasts.
        Ok(response.map(|body| {
            body.map_frame(move |frame| frame.map_data(|bytes| reservation.track_response(bytes)))
        }))
    }

    async fn call_rpc(
        self,
        request: Request<Incoming>,
        reservation: &mut Reservation,
    ) -> Result<Response<ConnectRpcBody>, ApiError> {
        if request.uri().path() == SUBMIT_STREAM_PATH {
            // The RPC layer buffers one message at a time.
            reservation.try_add_bytes(MAX_REQUEST_BYTES)?;
            let Ok(response) = self.rpc.oneshot(request).await;
            return Ok(response);
        }
        let (head, body) = request.into_parts();
        let body = tokio::time::timeout(REQUEST_BODY_TIMEOUT, read_body(body, reservation)).await;
        let body = body.map_err(|_| {
            let message = format!("the request body took more than {REQUEST_BODY_TIMEOUT:?}");
            ApiError::new(ErrorCode::Unavailable, message)
        })??;
        let Ok(response) = self.rpc.oneshot(Request::from_parts(head, Full::new(body))).await;
        Ok(response)
    }
}

/// Refuses a declared length above the limit before it reads anything.
async fn read_body(mut body: Incoming, reservation: &mut Reservation) -> Result<Bytes, ApiError> {
    let check_size = |byte_count| check_length("request body", byte_count, MAX_REQUEST_BYTES);
    check_size(body.size_hint().lower().try_into().unwrap_or(usize::MAX))?;
    let mut bytes = BytesMut::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| {
            ApiError::new(ErrorCode::Unavailable, format!("cannot read the request body: {error}"))
        })?;
        if let Some(data) = frame.data_ref() {
            check_size(bytes.len() + data.len())?;
            reservation.try_add_bytes(data.len())?;
            bytes.extend_from_slice(data);
        }
    }
    Ok(bytes.freeze())
}

/// Adds a stable code to a Connect error that no interceptor saw: an unknown method, HTTP method or
/// content type. The HTTP status stays.
async fn add_error_code(
    response: Response<ConnectRpcBody>,
) -> Result<Response<ConnectRpcBody>, ConnectError> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let Ok(body) = body.collect().await;
    let body = body.to_bytes();
    let error = serde_json::from_slice(&body)
        .unwrap_or_else(|_| ConnectError::invalid_argument(status.to_string()));
    if read_connect_error(&error).is_some() {
        return Ok(Response::from_parts(head, ConnectRpcBody::Full(Full::new(body))));
    }
    Err(to_connect_error(describe_error(&error)).with_http_status(status))
}
