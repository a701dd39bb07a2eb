//! A listener outlasts a shortage of file descriptors.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use buttonwood_runtime::{Acceptor, BoxFuture, Listener, Socket};
use tokio::time::Instant;

/// Fails as many times as its counter says.
struct FailingAcceptor(Arc<AtomicUsize>);

impl Acceptor for FailingAcceptor {
    fn accept(&self) -> BoxFuture<'_, io::Result<(Socket, IpAddr)>> {
        Box::pin(async {
            if self.0.load(Ordering::Relaxed) > 0 {
                self.0.fetch_sub(1, Ordering::Relaxed);
                return Err(io::Error::from_raw_os_error(libc::EMFILE));
            }
            Ok((Box::new(tokio::io::duplex(1).0) as Socket, Ipv4Addr::LOCALHOST.into()))
        })
    }
}

#[tokio::test(start_paused = true)]
async fn accept_errors_are_retried_after_a_delay() {
    let (failure_count, started_at) = (Arc::new(AtomicUsize::new(3)), Instant::now());
    Listener::new(FailingAcceptor(failure_count.clone()), String::new()).accept().await;
    assert_eq!(failure_count.load(Ordering::Relaxed), 0);
    assert!(!started_at.elapsed().is_zero());
}
