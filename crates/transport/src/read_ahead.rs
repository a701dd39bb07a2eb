//! A socket adapter that reads in large blocks during a bulk transfer.
//!
//! rustls reads 4 KiB a system call. A permanent buffer would cost memory on every idle
//! connection, so this one exists only while reads keep filling their destination.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use buttonwood_runtime::Socket;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

const READ_AHEAD_BYTES: usize = 64 << 10;

pub(crate) struct ReadAheadSocket {
    socket: Socket,
    buffer: Vec<u8>,
    consumed_bytes: usize,
    is_bulk_transfer: bool,
}

impl ReadAheadSocket {
    pub fn new(socket: Socket) -> Self {
        Self { socket, buffer: Vec::new(), consumed_bytes: 0, is_bulk_transfer: false }
    }
}

impl AsyncRead for ReadAheadSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        destination: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if !this.is_bulk_transfer {
            ready!(Pin::new(&mut this.socket).poll_read(context, destination))?;
            this.is_bulk_transfer = destination.remaining() == 0;
            return Poll::Ready(Ok(()));
        }
        if this.consumed_bytes == this.buffer.len() {
            this.consumed_bytes = 0;
            this.buffer.clear();
            this.buffer.reserve(READ_AHEAD_BYTES);
            if pin!(this.socket.read_buf(&mut this.buffer)).poll(context)?.is_pending() {
                this.buffer = Vec::new();
                this.is_bulk_transfer = false;
                return Poll::Pending;
            }
        }
        let available = &this.buffer[this.consumed_bytes..];
        let byte_count = available.len().min(destination.remaining());
        destination.put_slice(&available[..byte_count]);
        this.consumed_bytes += byte_count;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAheadSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
