//! A response's body that counts toward its client's bytes, and ends when the client stops reading.
//!
//! The HTTP layer does not poll a body while it cannot send. So it gets small chunks, and a task
//! drops the rest of a stalled body.

use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::HeaderMap;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::clients::{ByteAccount, Reservation};

const CHUNK_BYTES: usize = 64 << 10;
/// A body ends when the client has not taken one chunk for this long, or at most twice as long.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) enum ResponseBody {
    /// At most one chunk, which the HTTP layer takes at once.
    Small {
        data: Option<Bytes>,
        trailers: Option<HeaderMap>,
    },
    Chunked(ChunkedBody),
}

pub(crate) struct ChunkedBody {
    /// `None` after a stall.
    source: Arc<Mutex<Option<Source>>>,
    account: Arc<ByteAccount>,
    /// A body that ends with its first chunk needs none.
    stall_task: Option<AbortOnDropHandle<()>>,
}

struct Source {
    body: UnsyncBoxBody<Bytes, Infallible>,
    /// What is left of the last frame.
    remainder: Bytes,
    /// When the HTTP layer took a chunk, unless it has asked for the next.
    taken_at: Option<Instant>,
}

/// The body of the answer to a preflight request.
impl Default for ResponseBody {
    fn default() -> Self {
        Self::Small { data: None, trailers: None }
    }
}

impl ResponseBody {
    pub fn from_bytes(
        data: Bytes,
        trailers: Option<HeaderMap>,
        account: &Arc<ByteAccount>,
    ) -> Self {
        if data.len() <= CHUNK_BYTES {
            let data = (!data.is_empty()).then(|| Reservation::track_bytes(account, data));
            return Self::Small { data, trailers };
        }
        let body = match trailers {
            Some(trailers) => {
                Full::new(data).with_trailers(ready(Some(Ok(trailers)))).boxed_unsync()
            }
            None => Full::new(data).boxed_unsync(),
        };
        Self::Chunked(ChunkedBody::new(body, account.clone()))
    }
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        match self.get_mut() {
            Self::Small { data, trailers } => {
                let frame = data.take().map(Frame::data);
                Poll::Ready(frame.or_else(|| trailers.take().map(Frame::trailers)).map(Ok))
            }
            Self::Chunked(body) => Pin::new(body).poll_frame(context),
        }
    }

    fn is_end_stream(&self) -> bool {
        match self {
            Self::Small { data, trailers } => data.is_none() && trailers.is_none(),
            Self::Chunked(body) => body.is_end_stream(),
        }
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Self::Small { data, trailers: None } => {
                SizeHint::with_exact(data.as_ref().map_or(0, Bytes::len) as u64)
            }
            Self::Small { .. } => SizeHint::default(),
            Self::Chunked(body) => body.size_hint(),
        }
    }
}

impl ChunkedBody {
    pub fn new(body: UnsyncBoxBody<Bytes, Infallible>, account: Arc<ByteAccount>) -> Self {
        let source = Source { body, remainder: Bytes::new(), taken_at: None };
        Self { source: Arc::new(Mutex::new(Some(source))), account, stall_task: None }
    }
}

async fn drop_when_stalled(source: Weak<Mutex<Option<Source>>>) {
    loop {
        sleep(STALL_TIMEOUT).await;
        let Some(source) = source.upgrade() else { return };
        source
            .lock()
            .take_if(|source| source.taken_at.is_some_and(|time| time.elapsed() >= STALL_TIMEOUT));
    }
}

impl Body for ChunkedBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let this = self.get_mut();
        let mut source = this.source.lock();
        let Some(source) = &mut *source else {
            return Poll::Ready(Some(Err(io::ErrorKind::TimedOut.into())));
        };
        source.taken_at = None;
        if source.remainder.is_empty() {
            let Some(Ok(frame)) = ready!(Pin::new(&mut source.body).poll_frame(context)) else {
                return Poll::Ready(None);
            };
            let bytes = match frame.into_data() {
                Ok(bytes) => Reservation::track_bytes(&this.account, bytes),
                Err(trailers) => return Poll::Ready(Some(Ok(trailers))),
            };
            let has_more = bytes.len() > CHUNK_BYTES || !source.body.is_end_stream();
            if has_more && this.stall_task.is_none() {
                let task = tokio::spawn(drop_when_stalled(Arc::downgrade(&this.source)));
                this.stall_task = Some(AbortOnDropHandle::new(task));
            }
            if bytes.len() <= CHUNK_BYTES {
                source.taken_at = Some(Instant::now());
                return Poll::Ready(Some(Ok(Frame::data(bytes))));
            }
            source.remainder = bytes;
        }
        // A copy, because a slice would keep the whole frame.
        let chunk = source.remainder.split_to(CHUNK_BYTES.min(source.remainder.len()));
        let chunk = Reservation::track_bytes(&this.account, Bytes::copy_from_slice(&chunk));
        source.taken_at = Some(Instant::now());
        Poll::Ready(Some(Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        let source = self.source.lock();
        source
            .as_ref()
            .is_some_and(|source| source.remainder.is_empty() && source.body.is_end_stream())
    }

    fn size_hint(&self) -> SizeHint {
        let source = self.source.lock();
        let exact_size = source.as_ref().and_then(|source| {
            Some(source.body.size_hint().exact()? + source.remainder.len() as u64)
        });
        exact_size.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_unread_stream_ends_after_a_small_first_message() {
        let frames = futures::stream::repeat_with(|| Ok(Frame::data(Bytes::from_static(b"small"))));
        let source = http_body_util::StreamBody::new(frames).boxed_unsync();
        let mut body = ChunkedBody::new(source, ByteAccount::new(&Arc::default()));
        body.frame().await.unwrap().unwrap();
        sleep(3 * STALL_TIMEOUT).await;
        body.frame().await.unwrap().unwrap_err();
    }

    #[tokio::test(start_paused = true)]
    async fn slow_reader_is_served_and_a_stalled_one_frees_its_bytes() {
        let account = ByteAccount::new(&Arc::default());
        let mut body = ResponseBody::from_bytes(vec![0; 300 << 20].into(), None, &account);
        for _ in 0..10 {
            sleep(STALL_TIMEOUT / 2).await;
            body.frame().await.unwrap().unwrap();
        }
        let _unsent_chunk = body.frame().await.unwrap().unwrap();
        account.check_limit().unwrap_err();
        sleep(3 * STALL_TIMEOUT).await;
        account.check_limit().unwrap();
        body.frame().await.unwrap().unwrap_err();
    }
}
