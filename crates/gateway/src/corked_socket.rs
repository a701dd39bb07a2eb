//! [`CorkedSocket`]: collects what HTTP/2 writes, so that it takes one system call and one packet.
//!
//! The HTTP/2 library flushes after each data frame, so a gRPC response and its trailers would take two.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use buttonwood_runtime::Socket;
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// With this much unsent, a write waits for the socket.
const MAX_UNSENT_BYTES: usize = 64 << 10;
/// Enough for most responses.
const INITIAL_BUFFER_BYTES: usize = 4 << 10;

/// Its `poll_flush` does nothing: the owner of a clone calls [`Self::poll_uncork`] after each use.
#[derive(Clone)]
pub(crate) struct CorkedSocket(Arc<Mutex<State>>);

struct State {
    socket: Socket,
    /// Bytes that were read from `socket` before.
    prefix: Bytes,
    /// It has no capacity while it is empty, so that all connections use the same few blocks of memory.
    unsent: Vec<u8>,
    /// The start of `unsent` that `socket` has taken.
    sent_count: usize,
    needs_flush: bool,
    has_read: bool,
}

impl State {
    fn poll_drain(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while self.sent_count < self.unsent.len() {
            let unsent = &self.unsent[self.sent_count..];
            match ready!(Pin::new(&mut self.socket).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => (self.sent_count, self.needs_flush) = (self.sent_count + count, true),
            }
        }
        (self.unsent, self.sent_count) = (Vec::new(), 0);
        Poll::Ready(Ok(()))
    }
}

impl CorkedSocket {
    pub fn new(prefix: Bytes, socket: Socket) -> Self {
        let (unsent, sent_count, needs_flush, has_read) = Default::default();
        let state = State { socket, prefix, unsent, sent_count, needs_flush, has_read };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Sends all that was written.
    pub fn poll_uncork(&self, context: &mut Context) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        ready!(state.poll_drain(context))?;
        if state.needs_flush {
            ready!(Pin::new(&mut state.socket).poll_flush(context))?;
            state.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }

    /// Returns whether any bytes have arrived since the previous call.
    pub fn take_read_flag(&self) -> bool {
        std::mem::take(&mut self.0.lock().has_read)
    }
}

impl AsyncRead for CorkedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        if state.prefix.is_empty() {
            ready!(Pin::new(&mut state.socket).poll_read(context, buffer))?;
        } else {
            let count = state.prefix.len().min(buffer.remaining());
            buffer.put_slice(&state.prefix[..count]);
            state.prefix.advance(count);
        }
        state.has_read = true;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for CorkedSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.lock();
        if state.unsent.len() == MAX_UNSENT_BYTES {
            ready!(state.poll_drain(context))?;
        }
        let unsent = &mut state.unsent;
        let previous_length = unsent.len();
        unsent.reserve(INITIAL_BUFFER_BYTES.saturating_sub(previous_length));
        for slice in slices {
            unsent.extend_from_slice(&slice[..slice.len().min(MAX_UNSENT_BYTES - unsent.len())]);
        }
        Poll::Ready(Ok(unsent.len() - previous_length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_uncork(context))?;
        Pin::new(&mut self.0.lock().socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn writes_leave_at_the_uncork_or_the_limit_and_reads_start_with_the_prefix() {
        let (socket, mut peer) = duplex(1_000);
        let mut socket = CorkedSocket::new(Bytes::from_static(b"ab"), Box::new(socket));
        peer.write_u8(b'c').await.unwrap();
        let mut received = [0; 3];
        socket.read_exact(&mut received).await.unwrap();
        assert_eq!(
            (&received, socket.take_read_flag(), socket.take_read_flag()),
            (b"abc", true, false)
        );

        socket.write_u8(7).await.unwrap();
        socket.flush().await.unwrap();
        assert!(peer.read_u8().now_or_never().is_none());
        poll_fn(|context| socket.poll_uncork(context)).await.unwrap();
        assert_eq!(peer.read_u8().await.unwrap(), 7);

        let sent = Vec::from_iter((0..3 * MAX_UNSENT_BYTES).map(|index| (index % 251) as u8));
        assert_eq!(socket.write(&sent).await.unwrap(), MAX_UNSENT_BYTES);
        assert!(socket.write(&sent[MAX_UNSENT_BYTES..]).now_or_never().is_none());
        let send_rest = async {
            socket.write_all(&sent[MAX_UNSENT_BYTES..]).await.unwrap();
            socket.shutdown().await.unwrap();
        };
        let mut received = Vec::new();
        tokio::join!(send_rest, peer.read_to_end(&mut received)).1.unwrap();
        assert!(received == sent);
    }
}
