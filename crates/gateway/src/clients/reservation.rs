//! Bounds the bytes of requests and unsent responses that the server holds for one client.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use buttonwood_api::limits::MAX_REQUEST_BYTES;
use buttonwood_messages::ApiError;
use buttonwood_runtime::Throttle;
use bytes::Bytes;

use super::upload_rate::create_upload_throttle;

/// The limit of one account. It may also hold no more than is free of its pool.
const MAX_ACCOUNT_BYTES: usize = 256 << 20;
const MAX_POOL_BYTES: usize = 2 << 30;
/// An account may hold this much whatever the others hold.
const MIN_ACCOUNT_BYTES: usize = 64 << 10;
/// A streamed message follows its flags and its big-endian `u32` length.
const MESSAGE_PREFIX_BYTES: usize = 5;
/// What an open request stream counts beside its messages.
const STREAM_BYTES: usize = 32 << 10;

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// The bytes of all accounts of one kind.
pub(crate) type BytePool = AtomicUsize;

/// The bytes that the server holds for one party.
pub(crate) struct ByteAccount {
    held_bytes: AtomicUsize,
    total_bytes: Arc<BytePool>,
    /// Held while a message is formatted as text, which is slow and whose size is known only afterwards.
    pub encoder_lock: tokio::sync::Mutex<()>,
    pub(super) upload_throttle: tokio::sync::Mutex<Throttle>,
}

impl ByteAccount {
    pub fn new(total_bytes: &Arc<BytePool>) -> Arc<Self> {
        let (held_bytes, encoder_lock) = Default::default();
        let (total_bytes, upload_throttle) = (total_bytes.clone(), create_upload_throttle());
        Arc::new(Self { held_bytes, total_bytes, encoder_lock, upload_throttle })
    }

    fn compute_limit(&self) -> usize {
        let free_bytes = MAX_POOL_BYTES.saturating_sub(self.total_bytes.load(Ordering::Relaxed));
        free_bytes.clamp(MIN_ACCOUNT_BYTES, MAX_ACCOUNT_BYTES)
    }

    pub fn check_limit(&self) -> Result<(), ApiError> {
        let (held_bytes, limit) = (self.held_bytes.load(Ordering::Relaxed), self.compute_limit());
        if held_bytes > limit {
            let message = format!("this client buffers {held_bytes} bytes; the limit is {limit}");
            return Err(ApiError::from_server_overload(message, RETRY_DELAY));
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
    /// over half of its limit. The other half stays free for the messages that are being sent.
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

    /// Reserves the bytes of an open request stream, and returns the account of its messages.
    pub fn open_message_buffer(&mut self) -> Result<MessageBuffer, ApiError> {
        self.try_add_bytes(STREAM_BYTES)?;
        Ok(MessageBuffer {
            reservation: Self::new(&self.account),
            prefix: Vec::new(),
            remaining_bytes: 0,
        })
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

/// Reserves a stream's largest message so far: the RPC layer buffers one at a time, and may keep
/// that capacity.
pub(crate) struct MessageBuffer {
    reservation: Reservation,
    /// The received part of the next message's prefix.
    prefix: Vec<u8>,
    /// Of the current message.
    remaining_bytes: usize,
}

impl MessageBuffer {
    pub fn add_data(&mut self, mut data: &[u8]) -> Result<(), ApiError> {
        while let Some((byte, rest)) =
            data.get(self.remaining_bytes..).and_then(<[u8]>::split_first)
        {
            (data, self.remaining_bytes) = (rest, 0);
            self.prefix.push(*byte);
            if let Ok([flags, length @ ..]) =
                <[u8; MESSAGE_PREFIX_BYTES]>::try_from(&self.prefix[..])
            {
                self.prefix.clear();
                self.remaining_bytes = u32::from_be_bytes(length) as usize;
                let is_compressed = flags & 1 == 1;
                let size = if is_compressed { usize::MAX } else { self.remaining_bytes };
                let growth =
                    size.min(MAX_REQUEST_BYTES).saturating_sub(self.reservation.byte_count);
                if growth > 0 {
                    self.reservation.try_add_bytes(growth)?;
                }
            }
        }
        self.remaining_bytes -= data.len();
        Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_reserves_its_largest_message_however_its_frames_are_split() {
        let encode =
            |length: u32| [&[0][..], &length.to_be_bytes(), &vec![9; length as usize]].concat();
        let data = [10, 0, 700, 20].map(encode).concat();
        for frame_size in [1, 4, 15, data.len()] {
            let account = ByteAccount::new(&Arc::default());
            let mut buffer = Reservation::new(&account).open_message_buffer().unwrap();
            data.chunks(frame_size).for_each(|frame| buffer.add_data(frame).unwrap());
            assert_eq!(account.held_bytes.load(Ordering::Relaxed), 700);
            buffer.add_data(&[1, 0, 0, 0, 1]).unwrap();
            assert_eq!(account.held_bytes.load(Ordering::Relaxed), MAX_REQUEST_BYTES);
        }
    }
}
