//! The operating system's sockets, clock, randomness and threads.

use std::io;
use std::time::{SystemTime, UNIX_EPOCH};

use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::{Acceptor, BoxFuture, Listener, Platform, Socket};

/// Every replica of the network may connect to one aggregator replica at the same moment.
const LISTEN_BACKLOG: u32 = 4096;

pub(crate) struct NativePlatform;

fn configure_stream(stream: TcpStream) -> io::Result<Socket> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}

impl Acceptor for TcpListener {
    fn accept(&self) -> BoxFuture<'_, io::Result<Socket>> {
        Box::pin(async { configure_stream(TcpListener::accept(self).await?.0) })
    }
}

impl Platform for NativePlatform {
    fn get_unix_time_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64)
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        getrandom::fill(bytes).expect("the operating system provides random bytes");
    }

    fn run_blocking(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        Box::pin(async {
            if let Err(error) = tokio::task::spawn_blocking(work).await {
                match error.try_into_panic() {
                    Ok(payload) => std::panic::resume_unwind(payload),
                    // The runtime is shutting down, and is about to drop the calling task.
                    Err(_) => std::future::pending().await,
                }
            }
        })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Socket>> {
        Box::pin(async move {
            let stream = TcpStream::connect(address).await?;
            // A connection to an unbound local port in the ephemeral range can connect to itself,
            // and would then keep the port's owner from binding it.
            if stream.local_addr()? == stream.peer_addr()? {
                stream.set_zero_linger()?;
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            configure_stream(stream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Listener>> {
        Box::pin(async move {
            let resolved = tokio::net::lookup_host(address).await?.next();
            let resolved = resolved.ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket =
                if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(resolved)?;
            let listener = socket.listen(LISTEN_BACKLOG)?;
            let local_address = listener.local_addr()?.to_string();
            Ok(Listener::new(listener, local_address))
        })
    }
}
