//! Shortens the delay that a lost TCP segment causes.

use tokio::net::TcpStream;

/// Lowers the minimum retransmission timeout of `stream` from 200 ms to 20 ms, from Linux 6.15 on, and
/// stops it from doubling at first. A request or response is usually one segment, so only that timeout
/// reveals its loss.
#[cfg(target_os = "linux")]
pub fn shorten_retransmission_timeout(stream: &TcpStream) {
    use nix::{setsockopt_impl, sockopt_impl};

    const TCP_RTO_MIN_US: libc::c_int = 45;
    sockopt_impl!(MinTimeoutUs, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, libc::c_int);
    if stream.peer_addr().is_ok_and(|address| address.ip().is_loopback()) {
        return;
    }
    socket2::SockRef::from(stream).set_tcp_thin_linear_timeouts(true).ok();
    // The kernel also delays its acknowledgements by less than this, and so does a peer that sets it.
    nix::sys::socket::setsockopt(stream, MinTimeoutUs, &20_000).ok();
}

#[cfg(not(target_os = "linux"))]
pub fn shorten_retransmission_timeout(_stream: &TcpStream) {}
