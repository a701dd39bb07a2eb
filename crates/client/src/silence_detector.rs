//! Fails the connection to a server that is silent: paused, cut off or without power. See
//! `journal/replication/failure-detection.md`.
//!
//! A server counts as silent only if another answers a later probe first. So a client that is slow or
//! disconnected, or whose servers are all overloaded, keeps its connections.

mod slowness;

use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use buttonwood_api::proto::SubmitBatchRequest;
use buttonwood_protocol::is_loopback;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hyper::rt::{Read, ReadBufCursor, Write};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use self::slowness::{ComparisonSchedule, Measurements, READS_PER_PROBE, SlownessDetector};
use crate::TrustRoots;
use crate::failure::Failure;
use crate::self_signed::OperatorKeyPin;
use crate::server::Server;

/// A server is probed if it sends nothing for this long after a write, or after a series of reads.
const PROBE_DELAY: Duration = Duration::from_millis(100);
/// A series has this many reads, without a gap of `PROBE_DELAY`. The response to a probe has fewer.
/// A busy subscription writes almost nothing, so a silent host would go unnoticed until the next ping.
const MIN_SERIES_READS: u32 = 8;
/// Other servers are probed after this plus twice the server's recent response time.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(100);
/// How long the slowest response lengthens that timeout.
const SLOW_RESPONSE_LIFETIME: Duration = Duration::from_secs(5);
/// More than a lost zone usually has.
const MAX_PROBED_ALTERNATIVES: usize = 8;

pub(crate) type ServerList = Arc<KnownServers>;

/// The servers of one client's URLs.
#[derive(Default)]
pub(crate) struct KnownServers {
    servers: OnceLock<Vec<Weak<Server>>>,
    measurements: Arc<Measurements>,
    pub schedule: Mutex<ComparisonSchedule>,
    /// The indexes of a slow server and of its replacement, until the routes have moved.
    pub replacement: Mutex<Option<(usize, usize)>>,
}

impl KnownServers {
    /// Returns an empty list that shares the measurements.
    pub fn create_sibling(&self) -> ServerList {
        Arc::new(Self { measurements: self.measurements.clone(), ..Self::default() })
    }

    pub fn set_servers(&self, servers: &[Arc<Server>]) {
        self.servers.get_or_init(|| servers.iter().map(Arc::downgrade).collect());
    }

    pub fn list_servers(&self) -> Vec<Arc<Server>> {
        self.servers.get().into_iter().flatten().filter_map(Weak::upgrade).collect()
    }

    pub fn store_replacement(&self, slow_server: &Arc<Server>, replacement: &Arc<Server>) {
        let find_index = |server: &Arc<Server>| {
            self.servers.get()?.iter().position(|known| known.as_ptr() == Arc::as_ptr(server))
        };
        *self.replacement.lock() = find_index(slow_server).zip(find_index(replacement));
    }
}

pub(crate) struct SilenceDetector {
    server: Weak<Server>,
    known_servers: ServerList,
    /// Of a recent probe, with its expiry. A detection counts as one, so a wrong one delays the next.
    slowest_response: Mutex<Option<(Duration, Instant)>>,
    pub slowness: SlownessDetector,
}

/// Returns whether `server` responds. It answers an empty batch without asking another node.
pub(crate) async fn probe_server(server: Arc<Server>) -> bool {
    let result = server.stub.submit_batch(SubmitBatchRequest::default()).await;
    !result.is_err_and(|error| Failure::from(error).is_server_down)
}

impl SilenceDetector {
    pub fn new(
        server: Weak<Server>,
        known_servers: ServerList,
        trust_roots: TrustRoots,
    ) -> Arc<Self> {
        let slowness = SlownessDetector::new(server.clone(), known_servers.clone(), trust_roots);
        Arc::new(Self { server, known_servers, slowest_response: Mutex::default(), slowness })
    }

    /// A server on this machine has none: if it is silent, it is probably waiting for a CPU too.
    fn list_alternatives(&self) -> Vec<Arc<Server>> {
        let server = self.server.upgrade().filter(|server| !is_loopback(&server.address));
        let Some(server) = server else { return Vec::new() };
        let others =
            self.known_servers.list_servers().into_iter().filter(|it| !Arc::ptr_eq(it, &server));
        others.take(MAX_PROBED_ALTERNATIVES).collect()
    }

    fn get_response_time(&self) -> Duration {
        let slowest_response =
            self.slowest_response.lock().filter(|(_, expiry)| Instant::now() < *expiry);
        slowest_response.map_or(Duration::ZERO, |(response_time, _)| response_time)
    }

    fn record_response_time(&self, response_time: Duration) {
        if response_time >= self.get_response_time() {
            *self.slowest_response.lock() =
                Some((response_time, Instant::now() + SLOW_RESPONSE_LIFETIME));
        }
    }

    /// Returns once the server counts as silent. The caller cancels it when the server responds.
    pub async fn detect_silence(self: Arc<Self>, is_connected: bool) -> io::Error {
        sleep(PROBE_DELAY).await;
        let (alternatives, probed_at) = (self.list_alternatives(), Instant::now());
        if let Some(server) =
            self.server.upgrade().filter(|_| is_connected && !alternatives.is_empty())
        {
            // A task of its own, because the response cancels this future.
            let detector = self.clone();
            tokio::spawn(async move {
                if probe_server(server).await {
                    detector.record_response_time(probed_at.elapsed());
                }
            });
        }
        sleep(MIN_PROBE_TIMEOUT + 2 * self.get_response_time()).await;
        let compared_at = Instant::now();
        let probes = FuturesUnordered::from_iter(alternatives.into_iter().map(probe_server));
        if !probes.any(std::future::ready).await {
            return std::future::pending().await;
        }
        // Whatever has delayed that probe may be delaying the server's response too.
        sleep(compared_at.elapsed()).await;
        self.record_response_time(probed_at.elapsed());
        io::Error::new(io::ErrorKind::TimedOut, "it is silent while another server responds")
    }
}

/// A connection that fails once its server counts as silent or slow.
pub(crate) struct MonitoredStream<S> {
    stream: S,
    detector: Arc<SilenceDetector>,
    /// Cancelled by each sign of life.
    detection: Option<BoxFuture<'static, io::Error>>,
    /// Yields whether the server is slow. It is a task, because its probe needs this connection.
    slowness_check: Option<JoinHandle<bool>>,
    unprobed_read_count: u32,
    /// Tracked apart, because TLS accepts writes into its buffer while a flush is blocked.
    is_write_blocked: bool,
    is_flush_blocked: bool,
    series_read_count: u32,
    last_read_at: Instant,
    key_pin: Option<OperatorKeyPin>,
}

impl<S> MonitoredStream<S> {
    pub fn new(stream: S, detector: Arc<SilenceDetector>) -> Self {
        Self {
            stream,
            detector,
            detection: None,
            slowness_check: None,
            unprobed_read_count: 0,
            is_write_blocked: false,
            is_flush_blocked: false,
            series_read_count: 0,
            last_read_at: Instant::now(),
            key_pin: None,
        }
    }

    /// Also fails each read and write once the client knows that the pinned key is retired.
    pub fn with_key_pin(self, key_pin: Option<OperatorKeyPin>) -> Self {
        Self { key_pin, ..self }
    }

    fn check_key_pin(&self) -> io::Result<()> {
        self.key_pin.as_ref().map_or(Ok(()), OperatorKeyPin::check_key)
    }

    fn start_detection(&mut self) {
        self.detection.get_or_insert_with(|| self.detector.clone().detect_silence(true).boxed());
    }

    fn record_read(&mut self) {
        let now = Instant::now();
        let is_series = now < std::mem::replace(&mut self.last_read_at, now) + PROBE_DELAY;
        self.series_read_count =
            if is_series { self.series_read_count.saturating_add(1) } else { 1 };
        self.detection = None;
        self.unprobed_read_count = self.unprobed_read_count.saturating_add(1);
    }

    fn check_speed(&mut self, context: &mut Context) -> io::Result<()> {
        if self.slowness_check.is_none() && self.unprobed_read_count >= READS_PER_PROBE {
            self.unprobed_read_count = 0;
            let detector = self.detector.clone();
            let check = async move { detector.slowness.detect_slowness().await };
            self.slowness_check = Some(tokio::spawn(check));
        }
        let Some(Poll::Ready(result)) =
            self.slowness_check.as_mut().map(|it| it.poll_unpin(context))
        else {
            return Ok(());
        };
        self.slowness_check = None;
        match result {
            Ok(true) => {
                Err(io::Error::new(io::ErrorKind::TimedOut, "another server responds much faster"))
            }
            _ => Ok(()),
        }
    }

    fn poll_detection<T>(&mut self, context: &mut Context) -> Poll<io::Result<T>> {
        let Some(detection) = &mut self.detection else { return Poll::Pending };
        let error = std::task::ready!(detection.poll_unpin(context));
        self.detection = None;
        Poll::Ready(Err(error))
    }

    /// A blocked write that resumes is a sign of life, because a probe waits behind an upload.
    fn observe_write<T>(
        &mut self,
        context: &mut Context,
        was_blocked: bool,
        result: Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if was_blocked && result.is_ready() {
            self.detection = None;
        }
        match self.poll_detection(context) {
            Poll::Pending => result,
            failure => failure,
        }
    }

    fn write_with(
        &mut self,
        context: &mut Context,
        write: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>>
    where
        S: Unpin,
    {
        self.check_key_pin()?;
        let result = write(Pin::new(&mut self.stream), context);
        self.start_detection();
        let was_blocked = std::mem::replace(&mut self.is_write_blocked, result.is_pending());
        self.observe_write(context, was_blocked, result)
    }
}

impl<S: Read + Unpin> Read for MonitoredStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: ReadBufCursor,
    ) -> Poll<io::Result<()>> {
        self.check_key_pin()?;
        self.check_speed(context)?;
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if result.is_pending() {
            if self.series_read_count >= MIN_SERIES_READS {
                self.start_detection();
            }
            return self.poll_detection(context);
        }
        self.record_read();
        result
    }
}

impl<S: Write + Unpin> Write for MonitoredStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.write_with(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.write_with(context, |stream, context| stream.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_flush(context);
        let was_blocked = std::mem::replace(&mut self.is_flush_blocked, result.is_pending());
        self.observe_write(context, was_blocked, result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use hyper_util::rt::TokioIo;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter, duplex};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn silence_is_monitored_only_after_a_series_of_reads() {
        let (client, mut server) = duplex(64);
        let detector =
            SilenceDetector::new(Weak::new(), ServerList::default(), TrustRoots::default());
        let mut client = TokioIo::new(MonitoredStream::new(TokioIo::new(client), detector));
        for (read_count, is_monitored) in [(3, false), (MIN_SERIES_READS, true), (3, false)] {
            for _ in 0..read_count {
                server.write_u8(0).await.unwrap();
                client.read_u8().await.unwrap();
            }
            tokio::time::timeout(PROBE_DELAY, client.read_u8()).await.unwrap_err();
            assert_eq!(client.inner().detection.is_some(), is_monitored);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn buffered_write_behind_a_blocked_flush_is_no_sign_of_life() {
        let (client, mut server) = duplex(1);
        let detector =
            SilenceDetector::new(Weak::new(), ServerList::default(), TrustRoots::default());
        let stream = TokioIo::new(BufWriter::new(client));
        let mut client = TokioIo::new(MonitoredStream::new(stream, detector));
        client.write_u16(0).await.unwrap();
        assert!(client.flush().now_or_never().is_none());
        client.write_u8(0).await.unwrap();
        assert!(client.inner().detection.is_some());

        let (flushed, read) =
            tokio::join!(client.flush(), async { server.read_exact(&mut [0; 3]).await });
        assert!(flushed.is_ok() && read.is_ok() && client.inner().detection.is_none());
    }
}
