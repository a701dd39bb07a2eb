//! Handles one HTTP request: admits it, reads its body, and passes it to the explorer or the RPC layer.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::check_length;
use buttonwood_api::limits::MAX_REQUEST_BYTES;
use buttonwood_api::{NETWORK_HEADER, convert_connect_error, read_connect_error, to_connect_error};
use buttonwood_messages::{ApiError, ErrorCode};
use bytes::{Bytes, BytesMut};
use connectrpc::{ConnectError, ConnectRpcBody};
use futures::StreamExt;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, BodyStream, Full, Limited, StreamBody};
use hyper::body::{Body, Frame, Incoming};
use hyper::header::{HeaderName, HeaderValue, RETRY_AFTER};
use hyper::{Request, Response};
use tokio::time::{Instant, timeout, timeout_at};
use tower::ServiceExt;

use crate::clients::{Client, Peer, Reservation, UploadCharge};
use crate::deadlines::compute_queue_deadline;
use crate::response_body::ResponseBody;
use crate::{ApiServer, explorer};

const SUBMIT_STREAM_PATHS: [&str; 2] =
    ["/buttonwood.v1.Buttonwood/SubmitStream", "/buttonwood.v1.Buttonwood/SubmitPacked"];
const SUBSCRIPTION_METHODS: [&str; 2] = ["/SubscribeExits", "/SubscribeCredits"];
const OTHER_STREAM_METHODS: [&str; 2] = ["/WaitForCredits", "/SubmitStream"];
/// With the value `no`, nginx and other proxies pass each message of a stream on at once.
const PROXY_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");
/// Their responses have the genesis, from which a client reports another network itself.
const GENESIS_METHODS: [&str; 2] = ["/GetNetworkInfo", "/GetTlsCertificate"];
const REQUEST_BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// A client that reads only after its upload gets the refusal of a body of up to this size. For a
/// larger one, the connection is closed.
const MAX_DRAINED_BYTES: usize = 64 << 20;

type Reply = Response<UnsyncBoxBody<Bytes, io::Error>>;

pub(crate) async fn handle_request(
    server: Arc<ApiServer>,
    peer: Arc<Peer>,
    mut request: Request<Incoming>,
) -> Result<Reply, Infallible> {
    server.metrics.request_count.inc();
    let headers = request.headers().clone();
    let build_refusal = |error: ConnectError| error.into_http_response(&headers);
    let client = match peer.admit_request(&headers) {
        Ok(client) => {
            Client { credential: server.gateway.access.read_credential(&headers), ..client }
        }
        Err(error) => {
            server.count_refusal("requests_per_second_per_client");
            return Ok(build_refusal(to_connect_error(error.into()))
                .map(|body| body.map_err(io::Error::other).boxed_unsync()));
        }
    };
    let is_among = |methods: [&str; 2]| methods.iter().any(|it| request.uri().path().ends_with(it));
    let is_subscription = is_among(SUBSCRIPTION_METHODS);
    let is_stream = is_subscription || is_among(OTHER_STREAM_METHODS);
    let account = if is_subscription { &client.subscription_bytes } else { &client.response_bytes };
    let track_body = |body| ResponseBody::new(body, account.clone()).boxed_unsync();
    if let Some(page) =
        explorer::serve_request(&server, request.method(), request.uri().path(), client.credential)
            .await
    {
        return Ok(page.map(|body| track_body(Full::new(body).boxed_unsync())));
    }
    request.extensions_mut().insert(client.clone());
    let mut reservation = Reservation::new(&client.request_bytes);
    let check_account =
        || account.check_limit().inspect_err(|_| server.count_refusal("buffered_bytes"));
    let queue_deadline = compute_queue_deadline(&headers);
    let call = async {
        check_network(&server, &request)?;
        check_account()?;
        let response =
            call_rpc(&server, &client, request, queue_deadline, &mut reservation).await?;
        // Calls that started together may all have large responses.
        check_account().map(|()| response)
    };
    let response = match call.await {
        Ok(response) => add_error_code(response).await,
        Err(error) => Err(to_connect_error(error.into())),
    };
    let mut response = response.unwrap_or_else(build_refusal);
    if is_stream {
        response.headers_mut().insert(PROXY_BUFFERING, HeaderValue::from_static("no"));
    }
    drop(headers);
    if response.headers().contains_key(RETRY_AFTER) {
        reservation = Reservation::new(&client.request_bytes);
        _ = timeout_at(queue_deadline, peer.hold_refusal(&client)).await;
    } else {
        peer.count_answer();
    }
    // The closure owns the request's reservation for as long as the response lasts.
    let keep_reservation = move |frame| {
        let _ = &reservation;
        frame
    };
    Ok(response.map(|body| track_body(body.map_frame(keep_reservation).boxed_unsync())))
}

/// The refusal is retriable, because the client's next URL may be of its network.
fn check_network(server: &ApiServer, request: &Request<Incoming>) -> Result<(), ApiError> {
    let Some(expected) = request.headers().get(NETWORK_HEADER) else { return Ok(()) };
    let network = server.gateway.backend.get_registry().get_network();
    if expected.to_str().is_ok_and(|text| text.parse().ok() == Some(network))
        || GENESIS_METHODS.iter().any(|method| request.uri().path().ends_with(method))
    {
        return Ok(());
    }
    let message = format!("this server is in network {network}, not in the request's");
    Err(ApiError::new(ErrorCode::Unavailable, message))
}

async fn call_rpc(
    server: &ApiServer,
    client: &Client,
    request: Request<Incoming>,
    queue_deadline: Instant,
    reservation: &mut Reservation,
) -> Result<Response<ConnectRpcBody>, ApiError> {
    let count_refusal = |error: &ApiError| {
        if error.code == ErrorCode::Overloaded {
            server.count_refusal("buffered_bytes");
        }
    };
    let (rpc, mut charge) = (server.rpc.clone(), UploadCharge::new(client.clone()));
    if SUBMIT_STREAM_PATHS.contains(&request.uri().path()) {
        let mut buffer = reservation.open_message_buffer().inspect_err(count_refusal)?;
        let charge_frame = move |frame: Result<Frame<Bytes>, hyper::Error>| {
            let frame = frame.map_err(io::Error::other)?;
            buffer.add_data(frame.data_ref().map_or(&[], |data| data)).map_err(io::Error::other)?;
            io::Result::Ok(frame)
        };
        let request = request.map(|body| StreamBody::new(BodyStream::new(body).map(charge_frame)));
        let Ok(response) = rpc.oneshot(request).await;
        return Ok(response);
    }
    let (mut head, mut incoming) = request.into_parts();
    let body =
        timeout(REQUEST_BODY_TIMEOUT, read_body(&mut incoming, reservation, &mut charge)).await;
    if matches!(body, Ok(Err(_))) {
        tokio::spawn(timeout(REQUEST_BODY_TIMEOUT, drain_body(incoming, charge)));
    }
    let body = body.map_err(|_| {
        let message = format!("the request body took more than {REQUEST_BODY_TIMEOUT:?}");
        ApiError::new(ErrorCode::Unavailable, message)
    })?;
    let body = body.inspect_err(count_refusal)?;
    let gate = &server.clients.request_gate;
    let turn = gate.admit_request(client.id, head.uri.path(), body.len(), queue_deadline);
    let queue_time = turn.await.inspect_err(|_| server.count_refusal("cpu_delay"))?;
    head.extensions.insert(queue_time);
    let Ok(response) = rpc.oneshot(Request::from_parts(head, Full::new(body))).await;
    Ok(response)
}

/// Closing a socket with unread bytes would reset it, and the client would lose the response.
async fn drain_body(body: Incoming, mut charge: UploadCharge) {
    let (mut body, mut byte_count) = (Limited::new(body, MAX_DRAINED_BYTES), 0);
    while let Some(Ok(frame)) = body.frame().await {
        byte_count += frame.data_ref().map_or(0, Bytes::len) as u64;
        // A proxy's connection is drained at any rate.
        _ = charge.pay_for_bytes(byte_count).await;
    }
}

/// Refuses a declared length above the limit before it reads anything.
async fn read_body(
    body: &mut Incoming,
    reservation: &mut Reservation,
    charge: &mut UploadCharge,
) -> Result<Bytes, ApiError> {
    let check_size = |byte_count| check_length("request body", byte_count, MAX_REQUEST_BYTES);
    check_size(body.size_hint().lower().try_into().unwrap_or(usize::MAX))?;
    charge.pay_for_bytes(body.size_hint().lower()).await?;
    let mut bytes = BytesMut::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| {
            ApiError::new(ErrorCode::Unavailable, format!("cannot read the request body: {error}"))
        })?;
        if let Some(data) = frame.data_ref() {
            check_size(bytes.len() + data.len())?;
            reservation.try_add_bytes(data.len())?;
            charge.pay_for_bytes((bytes.len() + data.len()) as u64).await?;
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
