//! Serves one HTTP/2 connection: a task for each request, and the connection's timeouts.
//!
//! With thousands of connections, a call costs mostly the cache lines that it touches. So this uses the
//! protocol's library directly, without the general server's layers. See `journal/network/unary-path.md`.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use h2::server::{Builder, Connection, SendResponse};
use h2::{Ping, PingPong, Reason, RecvStream, SendStream};
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::CONTENT_LENGTH;
use hyper::{Method, Request, Response};
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};

use crate::corked_socket::CorkedSocket;
use crate::http::SUBMIT_STREAM_PATHS;
use crate::response_body::ResponseBody;
use crate::unread_requests::UnreadRequests;

/// The most calls in flight on one connection.
const MAX_CONNECTION_STREAMS: u32 = 8_192;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const MAX_HEADER_LIST_BYTES: u32 = 16 << 10;
/// Longer than a load balancer's, so that no request crosses this server's close.
pub(crate) const MAX_CONNECTION_IDLE: Duration = Duration::from_secs(300);
/// The resolution of a connection's timeouts.
const CHECK_INTERVAL: Duration = Duration::from_secs(15);
/// A client that has sent nothing for this long gets a ping.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// After this long, it has vanished without closing its connection.
const MAX_SILENCE: Duration = Duration::from_secs(60);

pub(crate) struct RequestBody {
    stream: RecvStream,
    /// The library holds the body to it.
    declared_length: Option<u64>,
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Some(data) = ready!(self.stream.poll_data(context)?) else { return Poll::Ready(None) };
        _ = self.stream.flow_control().release_capacity(data.len());
        if let Some(length) = &mut self.declared_length {
            *length = length.saturating_sub(data.len() as u64);
        }
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn size_hint(&self) -> SizeHint {
        self.declared_length.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}

/// How long a connection has been without input, and without requests.
#[derive(Default)]
struct Inactivity {
    silent_time: Duration,
    idle_time: Duration,
}

impl Inactivity {
    /// Takes in that [`CHECK_INTERVAL`] has passed. Returns whether the connection stays open.
    fn check_connection(
        &mut self,
        connection: &mut Connection<CorkedSocket, Bytes>,
        pings: &mut PingPong,
        has_read: bool,
        context: &mut Context,
    ) -> bool {
        self.silent_time =
            if has_read { Duration::ZERO } else { self.silent_time + CHECK_INTERVAL };
        self.idle_time =
            if connection.has_streams() { Duration::ZERO } else { self.idle_time + CHECK_INTERVAL };
        if self.silent_time == KEEPALIVE_INTERVAL {
            // The library sends no ping until the previous pong has been taken.
            _ = pings.poll_pong(context);
            _ = pings.send_ping(Ping::opaque());
        }
        if self.idle_time > MAX_CONNECTION_IDLE {
            connection.graceful_shutdown();
        }
        self.silent_time < MAX_SILENCE && self.idle_time <= MAX_CONNECTION_IDLE + CHECK_INTERVAL
    }
}

/// Once `shutdown` has completed, the client is told to leave, and its calls in flight may end.
pub(crate) async fn serve_http2<F: Future<Output = Response<ResponseBody>> + Send + 'static>(
    socket: CorkedSocket,
    handle_request: impl Fn(Request<RequestBody>) -> F,
    shutdown: impl Future<Output = ()>,
) {
    let handshake = async {
        let mut builder = Builder::new();
        builder
            .max_concurrent_streams(MAX_CONNECTION_STREAMS)
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_header_list_size(MAX_HEADER_LIST_BYTES);
        builder.handshake(socket.clone()).await
    };
    let Ok(Ok(mut connection)) = Box::pin(timeout(MAX_CONNECTION_IDLE, handshake)).await else {
        return;
    };
    let mut pings = connection.ping_pong().expect("it is taken once");
    let mut checks = interval_at(Instant::now() + CHECK_INTERVAL, CHECK_INTERVAL);
    checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut inactivity, unread_totals) = (Inactivity::default(), Arc::default());
    // It polls `shutdown`, whose state all connections share, only after a wake-up of its own.
    let mut shutdown = FuturesUnordered::from_iter([shutdown]);
    poll_fn(|context| {
        if shutdown.poll_next_unpin(context) == Poll::Ready(Some(())) {
            connection.graceful_shutdown();
        }
        while let Poll::Ready(accepted) = connection.poll_accept(context) {
            let Some(Ok((mut request, responder))) = accepted else { return Poll::Ready(()) };
            let declared_length = request.headers().get(CONTENT_LENGTH);
            let declared_length = declared_length.and_then(|it| it.to_str().ok()?.parse().ok());
            let is_head = request.method() == Method::HEAD;
            let unread = SUBMIT_STREAM_PATHS.contains(&request.uri().path()).then(|| {
                let flow_control = request.body_mut().flow_control().clone();
                Box::new(UnreadRequests { flow_control, totals: Arc::clone(&unread_totals) })
            });
            let request = request.map(|stream| RequestBody { stream, declared_length });
            let call = Box::pin(handle_request(request));
            tokio::spawn(answer_request(call, responder, is_head, unread));
            inactivity.idle_time = Duration::ZERO;
        }
        while checks.poll_tick(context).is_ready() {
            let has_read = socket.take_read_flag();
            if !inactivity.check_connection(&mut connection, &mut pings, has_read, context) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
        }
        match socket.poll_uncork(context) {
            Poll::Ready(Err(_)) => Poll::Ready(()),
            _ => Poll::Pending,
        }
    })
    .await;
}

/// A reset of the stream, or the end of the connection, cancels `call`.
async fn answer_request(
    mut call: impl Future<Output = Response<ResponseBody>> + Unpin,
    mut responder: SendResponse<Bytes>,
    is_head: bool,
    unread: Option<Box<UnreadRequests>>,
) {
    let response = poll_fn(|context| match Pin::new(&mut call).poll(context) {
        Poll::Ready(response) => Poll::Ready(Some(response)),
        Poll::Pending => responder.poll_reset(context).map(|_| None),
    });
    let Some((mut head, body)) = response.await.map(Response::into_parts) else { return };
    drop(call);
    if let Some(length) = body.size_hint().exact().filter(|length| *length > 0) {
        head.headers.insert(CONTENT_LENGTH, length.into());
    }
    let is_empty = is_head || body.is_end_stream();
    let Ok(mut stream) = responder.send_response(Response::from_parts(head, ()), is_empty) else {
        return;
    };
    let is_sent = match body {
        _ if is_empty => true,
        ResponseBody::Small { data, trailers } => {
            data.is_none_or(|data| stream.send_data(data, trailers.is_none()).is_ok())
                && trailers.is_none_or(|trailers| stream.send_trailers(trailers).is_ok())
        }
        body => send_chunks(body, &mut stream, unread.as_deref()).await.is_ok(),
    };
    if !is_sent {
        stream.send_reset(Reason::INTERNAL_ERROR);
    }
}

/// Takes a chunk from `body` only while the client has room for the previous one.
async fn send_chunks(
    body: ResponseBody,
    stream: &mut SendStream<Bytes>,
    unread: Option<&UnreadRequests>,
) -> io::Result<()> {
    let mut body = pin!(body);
    loop {
        let frame = poll_fn(|context| match stream.poll_reset(context) {
            Poll::Ready(_) => Poll::Ready(Some(Err(io::ErrorKind::ConnectionReset.into()))),
            Poll::Pending => body.as_mut().poll_frame(context),
        });
        let (data, is_last) = match frame.await.transpose()?.map(Frame::into_data) {
            None => (Bytes::new(), true),
            Some(Ok(data)) => (data, body.is_end_stream()),
            Some(Err(frame)) => {
                let trailers = frame.into_trailers().unwrap_or_default();
                return stream.send_trailers(trailers).map_err(io::Error::other);
            }
        };
        // Capacity that is reserved without a chunk would be lost to the connection's other streams.
        if !data.is_empty() {
            stream.reserve_capacity(1);
            if stream.capacity() == 0 {
                // Boxed, because it would otherwise enlarge every call's task.
                Box::pin(wait_for_capacity(stream, unread)).await?;
            }
        }
        stream.send_data(data, is_last).map_err(io::Error::other)?;
        if is_last {
            return Ok(());
        }
    }
}

async fn wait_for_capacity(
    stream: &mut SendStream<Bytes>,
    unread: Option<&UnreadRequests>,
) -> io::Result<()> {
    let wait = async {
        while stream.capacity() == 0 {
            let capacity = poll_fn(|context| stream.poll_capacity(context)).await;
            capacity.ok_or(io::ErrorKind::ConnectionReset)?.map_err(io::Error::other)?;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = wait => result,
        Some(()) = OptionFuture::from(unread.map(UnreadRequests::wait_for_excess)) => {
            stream.send_reset(Reason::ENHANCE_YOUR_CALM);
            Err(io::ErrorKind::ConnectionReset.into())
        }
    }
}

#[cfg(test)]
mod tests {
    use h2::client::SendRequest;
    use tokio::io::{AsyncWriteExt, duplex};
    use tokio::sync::mpsc;
    use tokio::task::JoinHandle;
    use tokio::time::sleep;

    use super::*;

    /// Each call lasts for `call_time`, and holds a sender of the returned channel meanwhile.
    fn start_server(
        call_time: Duration,
        shutdown_delay: Duration,
    ) -> (tokio::io::DuplexStream, JoinHandle<()>, mpsc::Receiver<()>) {
        let ((socket, peer), (sender, receiver)) = (duplex(1 << 20), mpsc::channel(1));
        let handle_request = move |_| {
            let sender = sender.clone();
            async move {
                sleep(call_time).await;
                drop(sender);
                Response::new(ResponseBody::Small { data: Some("answer".into()), trailers: None })
            }
        };
        let socket = CorkedSocket::new(Bytes::new(), Box::new(socket));
        (peer, tokio::spawn(serve_http2(socket, handle_request, sleep(shutdown_delay))), receiver)
    }

    async fn connect_client(socket: tokio::io::DuplexStream) -> SendRequest<Bytes> {
        let (sender, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        sender.ready().await.unwrap()
    }

    fn start_call(client: &mut SendRequest<Bytes>) -> h2::client::ResponseFuture {
        client.send_request(Request::get("http://server/").body(()).unwrap(), true).unwrap().0
    }

    const HOUR: Duration = Duration::from_secs(3_600);

    #[tokio::test(start_paused = true)]
    async fn response_to_head_has_a_length_and_no_body() {
        let (socket, _, _calls) = start_server(Duration::ZERO, HOUR);
        let request = Request::head("http://server/").body(()).unwrap();
        let (response, _) = connect_client(socket).await.send_request(request, true).unwrap();
        let response = response.await.unwrap();
        assert_eq!(response.headers()[CONTENT_LENGTH], "6");
        assert!(response.body().is_end_stream());
    }

    #[tokio::test(start_paused = true)]
    async fn long_call_outlasts_every_timeout_and_the_idle_connection_is_then_closed() {
        let (socket, server, _) = start_server(HOUR, 9 * HOUR);
        let mut client = connect_client(socket).await;
        let mut body = start_call(&mut client).await.unwrap().into_body();
        assert_eq!(body.data().await.unwrap().unwrap(), "answer");
        let answered_at = Instant::now();
        server.await.unwrap();
        let idle_times = MAX_CONNECTION_IDLE..=MAX_CONNECTION_IDLE + CHECK_INTERVAL;
        assert!(idle_times.contains(&answered_at.elapsed()), "{:?}", answered_at.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn client_that_answers_no_ping_is_closed_and_its_call_is_cancelled() {
        let ((mut socket, server, mut calls), started_at) =
            (start_server(HOUR, HOUR), Instant::now());
        // The preface, empty settings, and a request for `/` that ends with its headers.
        socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
        socket.write_all(b"\0\0\x03\x01\x05\0\0\0\x01\x82\x86\x84").await.unwrap();
        sleep(MAX_SILENCE).await;
        assert_eq!(calls.sender_strong_count(), 2);
        server.await.unwrap();
        assert_eq!(calls.recv().await, None);
        assert_eq!(started_at.elapsed(), MAX_SILENCE + CHECK_INTERVAL);
    }

    #[tokio::test(start_paused = true)]
    async fn reset_cancels_its_call_and_a_shutdown_lets_the_others_end() {
        let second = Duration::from_secs(1);
        let (socket, server, calls) = start_server(9 * second, 5 * second);
        let (mut client, started_at) = (connect_client(socket).await, Instant::now());
        let [kept, cancelled] = [(); 2].map(|()| start_call(&mut client));
        sleep(second).await;
        assert_eq!(calls.sender_strong_count(), 3);
        drop(cancelled);
        sleep(second).await;
        assert_eq!(calls.sender_strong_count(), 2);
        assert!(kept.await.unwrap().status().is_success());
        server.await.unwrap();
        assert_eq!(started_at.elapsed(), 9 * second);
    }
}
