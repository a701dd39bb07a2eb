//! Runs a plain unary call without the RPC library's layers, which cost as much as the call itself.
//!
//! The library keeps every other request: streams, `GET`, gRPC-Web, large bodies, and whatever it
//! refuses before the method runs.

use std::time::Duration;

use buttonwood_api::{convert_connect_error, to_connect_error};
use bytes::{BufMut, Bytes, BytesMut};
use connectrpc::envelope::Envelope;
use connectrpc::{
    CodecFormat, ConnectError, Dispatcher, MethodKind, Payload, Protocol, RequestContext,
};
use hyper::header::{CONTENT_ENCODING, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, StatusCode};

use crate::ApiServer;
use crate::clients::{Client, QueueTime};

const CONNECT_VERSION: HeaderName = HeaderName::from_static("connect-protocol-version");
const GRPC_STATUS: HeaderName = HeaderName::from_static("grpc-status");
const GRPC_PREFIX_BYTES: usize = 5;
/// A larger request would gain little. One of this size is within the limit on JSON's objects and arrays.
const MAX_BODY_BYTES: usize = 16 << 10;

/// The protocol and the format of a request, and so of its response.
#[derive(Clone, Copy)]
pub(crate) struct Encoding {
    protocol: Protocol,
    format: CodecFormat,
}

/// Returns the message of a request that [`start_call`] can run.
pub(crate) fn extract_message(
    server: &ApiServer,
    head: &Parts,
    body: &Bytes,
) -> Option<(Encoding, Bytes)> {
    let detected = Protocol::detect(&head.headers)?;
    let encoding = Encoding { protocol: detected.protocol, format: detected.codec_format };
    let method = server.rpc.dispatcher().lookup(head.uri.path().strip_prefix('/')?)?;
    if head.method != Method::POST
        || method.kind != MethodKind::Unary
        || body.len() > MAX_BODY_BYTES
        || server.gateway.backend.check_own_incarnation().is_err()
    {
        return None;
    }
    let message = match encoding.protocol {
        Protocol::Connect
            if !detected.is_streaming
                && !head.headers.contains_key(CONTENT_ENCODING)
                && head.headers.get(CONNECT_VERSION).is_none_or(|version| version == "1") =>
        {
            body.clone()
        }
        Protocol::Grpc if !head.headers.contains_key(Protocol::Grpc.content_encoding_header()) => {
            let mut remainder = body.clone();
            let envelope = Envelope::decode_bytes_with_limit(&mut remainder, body.len()).ok()??;
            (envelope.flags == 0 && remainder.is_empty()).then_some(envelope.data)?
        }
        _ => return None,
    };
    Some((encoding, message))
}

/// Returns the call of the method at `path`, which yields its encoded response.
pub(crate) fn start_call(
    server: &ApiServer,
    path: &str,
    (Encoding { protocol, format }, message): (Encoding, Bytes),
    (client, queue_time): (Client, QueueTime),
    rpc_time: Option<Duration>,
) -> impl Future<Output = Result<Bytes, ConnectError>> + use<> {
    let payload = Payload::new(message, format);
    let mut context = RequestContext::new(HeaderMap::new())
        .with_deadline(rpc_time.map(|time| std::time::Instant::now() + time))
        .with_decode_options(server.rpc.limits().decode_options());
    context.extensions_mut().insert(client);
    if !queue_time.0.is_zero() {
        context.extensions_mut().insert(queue_time);
    }
    let call = server.rpc.dispatcher().call_unary(&path[1..], context, payload, format);
    async move {
        let response = match rpc_time {
            Some(time) => {
                let response = Box::pin(tokio::time::timeout(time, call)).await;
                response.map_err(|_| report_timeout(protocol))?
            }
            None => call.await,
        };
        Ok(response.map_err(add_code)?.body.into_contiguous())
    }
}

fn add_code(error: ConnectError) -> ConnectError {
    to_connect_error(convert_connect_error(&error))
}

/// It has the status that the RPC library gives a call whose deadline has passed.
fn report_timeout(protocol: Protocol) -> ConnectError {
    let error = ConnectError::deadline_exceeded("request timeout");
    match protocol {
        Protocol::Connect => add_code(error).with_http_status(StatusCode::GATEWAY_TIMEOUT),
        _ => error,
    }
}

impl Encoding {
    pub fn get_content_type(self) -> HeaderValue {
        HeaderValue::from_static(self.protocol.response_content_type(self.format, false))
    }

    /// Returns the body and the trailers of a successful response.
    pub fn frame_message(self, message: Bytes) -> (Bytes, Option<HeaderMap>) {
        if self.protocol == Protocol::Connect {
            return (message, None);
        }
        let mut body = BytesMut::with_capacity(GRPC_PREFIX_BYTES + message.len());
        body.put_u8(0);
        body.put_u32(message.len() as u32);
        body.put_slice(&message);
        (body.freeze(), Some(HeaderMap::from_iter([(GRPC_STATUS, HeaderValue::from_static("0"))])))
    }
}
