//! Handles one HTTP request: admits it, reads its body, and passes it to the explorer or the RPC layer.

use std::convert::Infallible;
use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::check_length;
use buttonwood_api::limits::MAX_REQUEST_BYTES;
use buttonwood_api::{NETWORK_HEADER, convert_connect_error, read_connect_error, to_connect_error};
use buttonwood_messages::{ApiError, ErrorCode};
use bytes::{Bytes, BytesMut};
use connectrpc::{ConnectError, ConnectRpcBody};
use futures::{FutureExt, StreamExt};
use http_body_util::{BodyExt, BodyStream, Full, Limited, StreamBody};
use hyper::body::{Body, Frame};
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue, ORIGIN, RETRY_AFTER};
use hyper::{HeaderMap, Method, Request, Response};
use tokio::time::{Instant, timeout, timeout_at};
use tower::{Layer, ServiceExt, service_fn};

use crate::clients::{ByteAccount, Client, Peer, Reservation, UploadCharge};
use crate::deadlines::{compute_queue_deadline, parse_rpc_time};
use crate::response_body::{ChunkedBody, ResponseBody};
use crate::{ApiServer, explorer, unary};

pub(crate) const SUBMIT_STREAM_PATHS: [&str; 2] =
    ["/buttonwood.v1.Buttonwood/SubmitStream", "/buttonwood.v1.Buttonwood/SubmitPacked"];
const SUBSCRIPTION_METHODS: [&str; 2] = ["/SubscribeExits", "/SubscribeCredits"];
const OTHER_STREAM_METHODS: [&str; 3] = ["/WaitForCredits", "/SubmitStream", "/SubmitPacked"];
/// With the value `no`, nginx and other proxies pass each message of a stream on at once.
const PROXY_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");
/// Their responses have the genesis, from which a client reports another network itself.
const GENESIS_METHODS: [&str; 2] = ["/GetNetworkInfo", "/GetTlsCertificate"];
const REQUEST_BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// A client that reads only after its upload gets the refusal of a body of up to this size. For a
/// larger one, the connection is closed.
const MAX_DRAINED_BYTES: usize = 64 << 20;

type Reply = Response<ResponseBody>;

/// The body of a request, over either version of HTTP.
pub(crate) trait IncomingBody:
    Body<Data = Bytes, Error: Error + Send + Sync + 'static> + Send + Unpin + 'static
{
}

impl<B> IncomingBody for B where
    B: Body<Data = Bytes, Error: Error + Send + Sync + 'static> + Send + Unpin + 'static
{
}

/// An admitted request. Its rarer paths are boxed, because each waiting call holds the largest one's memory.
struct Exchange<'a> {
    server: &'a ApiServer,
    client: &'a Client,
    /// What the response counts toward.
    account: &'a Arc<ByteAccount>,
    /// The request's bytes.
    reservation: Reservation,
    /// The request's `Content-Type`, which decides the form of an error.
    content_type: Option<HeaderValue>,
    rpc_time: Option<Duration>,
    queue_deadline: Instant,
}

pub(crate) async fn handle_request(
    server: Arc<ApiServer>,
    peer: Arc<Peer>,
    request: Request<impl IncomingBody>,
) -> Reply {
    // No browser has sent such a request, and no cache stores its response.
    if request.method() == Method::POST && !request.headers().contains_key(ORIGIN) {
        return answer_request(&server, &peer, request).await;
    }
    let answer = |request| answer_request(&server, &peer, request).map(Ok::<_, Infallible>);
    let Ok(response) = Box::pin(server.cors.layer(service_fn(answer)).oneshot(request)).await;
    response
}

async fn answer_request(
    server: &ApiServer,
    peer: &Peer,
    request: Request<impl IncomingBody>,
) -> Reply {
    server.metrics.request_count.inc();
    // A copy, because a slice would keep the connection's buffer.
    let content_type = request.headers().get(CONTENT_TYPE);
    let content_type = content_type.and_then(|it| HeaderValue::from_bytes(it.as_bytes()).ok());
    let client = &match peer.admit_request(request.headers()) {
        Ok(client) => Client {
            credential: server.gateway.access.read_credential(request.headers()),
            ..client
        },
        Err(error) => {
            server.count_refusal("requests_per_second_per_client");
            return build_error(to_connect_error(error.into()), content_type, None);
        }
    };
    let is_among = |methods: &[&str]| methods.iter().any(|it| request.uri().path().ends_with(it));
    let is_subscription = is_among(&SUBSCRIPTION_METHODS);
    let is_stream = is_subscription || is_among(&OTHER_STREAM_METHODS);
    let account = if is_subscription { &client.subscription_bytes } else { &client.response_bytes };
    if request.method() != Method::POST
        && let Some(page) = Box::pin(explorer::serve_request(
            server,
            request.method(),
            request.uri().path(),
            client.credential,
        ))
        .await
    {
        return page.map(|body| ResponseBody::from_bytes(body, None, account));
    }
    let rpc_time = parse_rpc_time(request.headers());
    let (reservation, queue_deadline) =
        (Reservation::new(&client.request_bytes), compute_queue_deadline(rpc_time));
    let mut exchange =
        Exchange { server, client, account, reservation, content_type, rpc_time, queue_deadline };
    let result = exchange.call_rpc(request).await;
    let content_type = exchange.content_type.take();
    drop(exchange);
    // A held refusal is not yet encoded, and so takes little memory.
    let is_refusal = match &result {
        Ok(response) => response.headers().contains_key(RETRY_AFTER),
        Err(Failure::Refused(error)) => error.retry_after_ms > 0,
        Err(Failure::Failed(error)) => error.response_headers().contains_key(RETRY_AFTER),
    };
    if is_refusal {
        _ = Box::pin(timeout_at(queue_deadline, peer.hold_refusal(client))).await;
    } else {
        peer.count_answer();
    }
    let mut response = result.unwrap_or_else(|failure| {
        let error = match failure {
            Failure::Refused(error) => to_connect_error(error.into()),
            Failure::Failed(error) => *error,
        };
        build_error(error, content_type, Some(account))
    });
    if is_stream {
        response.headers_mut().insert(PROXY_BUFFERING, HeaderValue::from_static("no"));
    }
    response
}

enum Failure {
    /// By this layer.
    Refused(ApiError),
    Failed(Box<ConnectError>),
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self::Refused(error)
    }
}

impl From<ConnectError> for Failure {
    fn from(error: ConnectError) -> Self {
        Self::Failed(Box::new(error))
    }
}

fn build_error(
    error: ConnectError,
    content_type: Option<HeaderValue>,
    account: Option<&Arc<ByteAccount>>,
) -> Reply {
    let headers = HeaderMap::from_iter(content_type.map(|value| (CONTENT_TYPE, value)));
    error.into_http_response(&headers).map(|body| {
        let Some(Ok(body)) = body.collect().now_or_never() else {
            unreachable!("the body of an error is complete")
        };
        let (trailers, data) = (body.trailers().cloned(), body.to_bytes());
        match account {
            Some(account) => ResponseBody::from_bytes(data, trailers, account),
            None => ResponseBody::Small { data: Some(data).filter(|it| !it.is_empty()), trailers },
        }
    })
}

/// The refusal is retriable, because the client's next URL may be of its network.
fn check_network(server: &ApiServer, request: &Request<impl IncomingBody>) -> Result<(), ApiError> {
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

impl Exchange<'_> {
    fn check_account(&self) -> Result<(), ApiError> {
        self.account.check_limit().inspect_err(|error| self.count_refusal(error))
    }

    fn count_refusal(&self, error: &ApiError) {
        if error.code == ErrorCode::Overloaded {
            self.server.count_refusal("buffered_bytes");
        }
    }

    async fn call_rpc(&mut self, request: Request<impl IncomingBody>) -> Result<Reply, Failure> {
        let Self { server, client, .. } = *self;
        check_network(server, &request)?;
        self.check_account()?;
        if SUBMIT_STREAM_PATHS.contains(&request.uri().path()) {
            return Box::pin(self.call_with_stream(request)).await;
        }
        let (mut head, incoming) = request.into_parts();
        let body = self.receive_body(incoming).await?;
        let gate = &server.clients.request_gate;
        let turn = gate.admit_request(client.id, head.uri.path(), body.len(), self.queue_deadline);
        let queue_time = turn.await.inspect_err(|_| server.count_refusal("cpu_delay"))?;
        server.gateway.access.refresh_requirement().await;
        let Some(message @ (encoding, _)) = unary::extract_message(server, &head, &body) else {
            head.extensions.insert(queue_time);
            return Box::pin(self.call_library(Request::from_parts(head, Full::new(body)))).await;
        };
        let origin = (client.clone(), queue_time);
        let call = unary::start_call(server, head.uri.path(), message, origin, self.rpc_time);
        drop((head, body));
        let (data, trailers) = encoding.frame_message(call.await?);
        // Calls that started together may all have large responses.
        self.check_account()?;
        let mut response = Response::new(ResponseBody::from_bytes(data, trailers, self.account));
        response.headers_mut().insert(CONTENT_TYPE, encoding.get_content_type());
        Ok(response)
    }

    async fn receive_body(&mut self, mut incoming: impl IncomingBody) -> Result<Bytes, ApiError> {
        let mut charge = UploadCharge::new(self.client.clone());
        let read = read_body(&mut incoming, &mut self.reservation, &mut charge);
        let body = Box::pin(timeout(REQUEST_BODY_TIMEOUT, read)).await;
        if matches!(body, Ok(Err(_))) {
            tokio::spawn(timeout(REQUEST_BODY_TIMEOUT, drain_body(incoming, charge)));
        }
        let body = body.map_err(|_| {
            let message = format!("the request body took more than {REQUEST_BODY_TIMEOUT:?}");
            ApiError::new(ErrorCode::Unavailable, message)
        })?;
        body.inspect_err(|error| self.count_refusal(error))
    }

    async fn call_with_stream(
        &mut self,
        request: Request<impl IncomingBody>,
    ) -> Result<Reply, Failure> {
        let buffer = self.reservation.open_message_buffer();
        let mut buffer = buffer.inspect_err(|error| self.count_refusal(error))?;
        let charge_frame = move |frame: io::Result<Frame<Bytes>>| {
            let frame = frame?;
            buffer.add_data(frame.data_ref().map_or(&[], |data| data)).map_err(io::Error::other)?;
            io::Result::Ok(frame)
        };
        let request = request.map(|body| {
            StreamBody::new(BodyStream::new(body.map_err(io::Error::other)).map(charge_frame))
        });
        self.server.gateway.access.refresh_requirement().await;
        self.call_library(request).await
    }

    async fn call_library(
        &mut self,
        mut request: Request<impl IncomingBody>,
    ) -> Result<Reply, Failure> {
        request.extensions_mut().insert(self.client.clone());
        let Ok(response) = self.server.rpc.clone().oneshot(request).await;
        self.check_account()?;
        let response = add_error_code(response).await?;
        let mut reservation = Reservation::new(&self.client.request_bytes);
        if !response.headers().contains_key(RETRY_AFTER) {
            std::mem::swap(&mut reservation, &mut self.reservation);
        }
        // The closure owns the request's reservation for as long as the response lasts.
        let keep_reservation = move |frame| {
            let _ = &reservation;
            frame
        };
        Ok(response.map(|body| {
            let body = body.map_frame(keep_reservation).boxed_unsync();
            ResponseBody::Chunked(ChunkedBody::new(body, self.account.clone()))
        }))
    }
}

/// Closing a socket with unread bytes would reset it, and the client would lose the response.
async fn drain_body(body: impl IncomingBody, mut charge: UploadCharge) {
    let (mut body, mut byte_count) = (Limited::new(body, MAX_DRAINED_BYTES), 0);
    while let Some(Ok(frame)) = body.frame().await {
        byte_count += frame.data_ref().map_or(0, Bytes::len) as u64;
        // A proxy's connection is drained at any rate.
        _ = charge.pay_for_bytes(byte_count).await;
    }
}

/// Refuses a declared length above the limit before it reads anything.
async fn read_body(
    body: &mut impl IncomingBody,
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
