//! Bounds the bytes of requests and unsent responses that the server holds for one client.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use buttonwood_messages::{ApiError, ErrorCode};
use bytes::Bytes;

/// A client's new calls are refused while its requests and unsent responses exceed this.
const MAX_CLIENT_BUFFER_BYTES: usize = 256 << 20;

/// Counts toward a client's buffered bytes until it is dropped.
pub(crate) struct Reservation {
    buffered_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl Reservation {
    pub fn new(buffered_bytes: &Arc<AtomicUsize>) -> Self {
        Self { buffered_bytes: buffered_bytes.clone(), byte_count: 0 }
    }

    /// Returns the client's buffered bytes.
    fn add_bytes(&mut self, byte_count: usize) -> usize {
        self.byte_count += byte_count;
        self.buffered_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count
    }

    /// Returns `bytes` with a reservation of their own on the same client.
    pub fn track_response(&self, bytes: Bytes) -> Bytes {
        let mut reservation = Self::new(&self.buffered_bytes);
        reservation.add_bytes(bytes.len());
        Bytes::from_owner(ReservedBytes { bytes, _reservation: reservation })
    }

    pub fn try_add_bytes(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let total = self.add_bytes(byte_count);
        if total > MAX_CLIENT_BUFFER_BYTES {
            let message = format!(
                "this client buffers {total} bytes; the limit is {MAX_CLIENT_BUFFER_BYTES}"
            );
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.buffered_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// Response data that counts as buffered until the HTTP layer has written and dropped it.
struct ReservedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
