//! Shortens the delay that a lost TCP segment causes.

use tokio::net::TcpStream;

/// Lowers the minimum retransmission timeout of `stream` from 200 ms to 50 ms. A request or response is
/// usually one segment, so only that timeout reveals its loss. It has no effect before Linux 6.15.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library wraps this socket option")]
pub fn shorten_retransmission_timeout(stream: &TcpStream) {
    use std::os::fd::AsRawFd;

    const TCP_RTO_MIN_US: libc::c_int = 45;
    // Above the 40 ms for which a peer may delay an acknowledgement.
    let timeout_us: libc::c_int = 50_000;
    let (value, length) = ((&raw const timeout_us).cast(), size_of_val(&timeout_us) as _);
    // SAFETY: the descriptor is open, and `value` points to `length` readable bytes.
    unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length);
    }
}

#[cfg(not(target_os = "linux"))]
pub fn shorten_retransmission_timeout(_stream: &TcpStream) {}
