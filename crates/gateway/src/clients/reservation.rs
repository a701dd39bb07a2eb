//! Bounds the bytes of requests and unsent responses that the server holds for one client.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_runtime::Throttle;
use bytes::Bytes;

use super::upload_rate::create_upload_throttle;

/// The limit of one account. It may also hold no more than is free of the total.
const MAX_ACCOUNT_BYTES: usize = 256 << 20;
const MAX_TOTAL_BYTES: usize = 4 << 30;
/// An account may hold this much whatever the others hold.
const MIN_ACCOUNT_BYTES: usize = 64 << 10;

/// The bytes that the server holds for one party.
pub(crate) struct ByteAccount {
    held_bytes: AtomicUsize,
    /// Over all accounts.
    total_bytes: Arc<AtomicUsize>,
    /// Held while a message is formatted as text, which is slow and whose size is known only afterwards.
    pub encoder_lock: tokio::sync::Mutex<()>,
    pub(super) upload_throttle: tokio::sync::Mutex<Throttle>,
}

impl ByteAccount {
    pub fn new(total_bytes: &Arc<AtomicUsize>) -> Arc<Self> {
        let (held_bytes, encoder_lock) = Default::default();
        let (total_bytes, upload_throttle) = (total_bytes.clone(), create_upload_throttle());
        Arc::new(Self { held_bytes, total_bytes, encoder_lock, upload_throttle })
    }

    fn compute_limit(&self) -> usize {
        let free_bytes = MAX_TOTAL_BYTES.saturating_sub(self.total_bytes.load(Ordering::Relaxed));
        free_bytes.clamp(MIN_ACCOUNT_BYTES, MAX_ACCOUNT_BYTES)
    }

    pub fn check_limit(&self) -> Result<(), ApiError> {
        let (held_bytes, limit) = (self.held_bytes.load(Ordering::Relaxed), self.compute_limit());
        if held_bytes > limit {
            let message = format!("this client buffers {held_bytes} bytes; the limit is {limit}");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}

/// Counts toward an account until it is dropped.
pub(crate) struct Reservation {
    account: Arc<ByteAccount>,
    byte_count: usize,
}

impl Reservation {
    pub fn new(account: &Arc<ByteAccount>) -> Self {
        Self { account: account.clone(), byte_count: 0 }
    }

    /// Reserves `byte_count` bytes for optional work, or returns `None` if `account` would then hold
    /// over half of its limit. The other half stays free for requests and responses.
    pub fn reserve_spare_bytes(account: &Arc<ByteAccount>, byte_count: usize) -> Option<Self> {
        let held_bytes = account.held_bytes.load(Ordering::Relaxed);
        (held_bytes + byte_count <= account.compute_limit() / 2).then(|| {
            let mut reservation = Self::new(account);
            reservation.add_bytes(byte_count);
            reservation
        })
    }

    fn add_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        self.account.held_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.account.total_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub fn try_add_bytes(&mut self, byte_count: usize) -> Result<(), ApiError> {
        self.add_bytes(byte_count);
        self.account.check_limit()
    }

    /// Returns `bytes`, which count toward `account` until they are dropped.
    pub fn track_bytes(account: &Arc<ByteAccount>, bytes: Bytes) -> Bytes {
        let mut reservation = Self::new(account);
        reservation.add_bytes(bytes.len());
        Bytes::from_owner(ReservedBytes { bytes, _reservation: reservation })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.account.held_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
        self.account.total_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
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
