//! Handles one HTTP request: bounds the bytes that its client buffers, and gives the RPC layer's own
//! errors a stable code.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use buttonwood_api::field::check_length;
use buttonwood_api::limits::MAX_REQUEST_BYTES;
use buttonwood_api::proto::ButtonwoodServer;
use buttonwood_api::{convert_connect_error, read_connect_error, to_connect_error};
use buttonwood_messages::{ApiError, ErrorCode};
use bytes::{Bytes, BytesMut};
use connectrpc::{CodecFormat, ConnectError, ConnectRpcBody, ConnectRpcService, Limits, Payload};
use futures::StreamExt;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Frame, Incoming};
use hyper::{Request, Response};
use tower::ServiceExt;

use crate::clients::Peer;
use crate::gateway::Gateway;
use crate::service::ApiService;
use crate::{ApiServer, explorer};

const SUBMIT_STREAM_PATH: &str = "/buttonwood.v1.Buttonwood/SubmitStream";
/// A client's new calls are refused while its requests and unsent responses exceed this.
const MAX_CLIENT_BUFFER_BYTES: usize = 256 << 20;
/// Each `{}` in a list decodes to up to 1 KB, and only protobuf's decoder bounds that itself. A
/// valid request of `MAX_REQUEST_BYTES` has fewer objects and arrays.
const MAX_JSON_CONTAINERS: usize = 1 << 16;
const REQUEST_BODY_TIMEOUT: Duration = Duration::from_secs(30);

type ResponseBody = UnsyncBoxBody<Bytes, Infallible>;
pub(crate) type RpcService = ConnectRpcService<ButtonwoodServer<ApiService>>;

pub(crate) fn build_rpc_service(gateway: Arc<Gateway>) -> RpcService {
    let limits = Limits::default()
        .with_max_request_body_size(MAX_REQUEST_BYTES)
        .with_max_message_size(MAX_REQUEST_BYTES);
    // The interceptors see the errors of decoding a request, in every protocol.
    let add_code = |error: ConnectError| to_connect_error(convert_connect_error(&error));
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

/// Counts toward a client's buffered bytes until it is dropped.
struct Reservation {
    buffered_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl Reservation {
    fn new(buffered_bytes: &Arc<AtomicUsize>) -> Self {
        Self { buffered_bytes: buffered_bytes.clone(), byte_count: 0 }
    }

    /// Returns the client's buffered bytes.
    fn add_bytes(&mut self, byte_count: usize) -> usize {
        self.byte_count += byte_count;
        self.buffered_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count
    }

    /// Returns `bytes` with a reservation of their own on the same client.
    fn track_response(&self, bytes: Bytes) -> Bytes {
        let mut reservation = Self::new(&self.buffered_bytes);
        reservation.add_bytes(bytes.len());
        Bytes::from_owner(ReservedBytes { bytes, _reservation: reservation })
    }

    fn try_add_bytes(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let total = self.add_bytes(byte_count);
        if total > MAX_CLIENT_BUFFER_BYTES {
            let message = format!(
                "this client buffers {total} bytes; the limit is {MAX_CLIENT_BUFFER_BYTES}"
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

pub(crate) async fn handle_request(
    server: Arc<ApiServer>,
    peer: Arc<Peer>,
    mut request: Request<Incoming>,
) -> Result<Response<ResponseBody>, Infallible> {
    server.metrics.request_count.inc();
    let headers = request.headers().clone();
    let build_refusal = |error: ConnectError| error.into_http_response(&headers);
    let client = match peer.admit_request(&headers) {
        Ok(client) => client,
        Err(error) => {
            server.count_refusal("requests_per_second_per_client");
            return Ok(build_refusal(to_connect_error(error.into())).map(BodyExt::boxed_unsync));
        }
    };
    if let Some(page) =
        explorer::serve_request(&server, request.method(), request.uri().path()).await
    {
        return Ok(page.map(|body| Full::new(body).boxed_unsync()));
    }
    request.extensions_mut().insert(client.id);
    let mut reservation = Reservation::new(&client.buffered_bytes);
    let response = match call_rpc(server.rpc.clone(), request, &mut reservation).await {
        Ok(response) => add_error_code(response).await,
        Err(error) => {
            if error.code == ErrorCode::Overloaded {
                server.count_refusal("buffered_bytes");
            }
            Err(to_connect_error(error.into()))
        }
    };
    // The closure owns the request's reservation for as long as the response lasts.
    let track_frame =
        move |frame: Frame<Bytes>| frame.map_data(|bytes| reservation.track_response(bytes));
    Ok(response
        .unwrap_or_else(build_refusal)
        .map(|body| body.map_frame(track_frame).boxed_unsync()))
}

async fn call_rpc(
    rpc: RpcService,
    request: Request<Incoming>,
    reservation: &mut Reservation,
) -> Result<Response<ConnectRpcBody>, ApiError> {
    if request.uri().path() == SUBMIT_STREAM_PATH {
        // The RPC layer buffers one message at a time.
        reservation.try_add_bytes(MAX_REQUEST_BYTES)?;
        let Ok(response) = rpc.oneshot(request).await;
        return Ok(response);
    }
    let (head, body) = request.into_parts();
    let body = tokio::time::timeout(REQUEST_BODY_TIMEOUT, read_body(body, reservation)).await;
    let body = body.map_err(|_| {
        let message = format!("the request body took more than {REQUEST_BODY_TIMEOUT:?}");
        ApiError::new(ErrorCode::Unavailable, message)
    })??;
    let Ok(response) = rpc.oneshot(Request::from_parts(head, Full::new(body))).await;
    Ok(response)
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
    Err(to_connect_error(convert_connect_error(&error)).with_http_status(status))
}
