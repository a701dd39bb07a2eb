//! The frame format, and reassembly of frames from a byte stream.
//!
//! A frame is the payload's length (`u32`), a [`FrameKind`] (`u8`), a call id (`u64`, zero outside
//! RPC) and the Borsh payload. Integers are little-endian.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{decode, measure_encoding};

use crate::TransportError;

const HEADER_BYTES: usize = 13;
pub(crate) const MAX_CONTROL_PAYLOAD_BYTES: usize = size_of::<u64>();
/// A larger reassembly buffer is freed when it is empty and the socket has nothing to read.
const MAX_IDLE_BUFFER_BYTES: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum FrameKind {
    Ping,
    /// Answers a ping, or reports unasked that the sender is alive but cannot see pings yet.
    Pong,
    Message,
    /// No more messages follow in this direction.
    End,
    Request,
    Response,
    /// Replaces a response that did not fit in the send queue.
    ResponseDiscarded,
    /// Replaces a response above the size limit. The payload is its size (`u64`).
    ResponseTooLarge,
    /// A request whose successors the server may answer unasked.
    SeriesRequest,
    /// A response after which the server answers the next request, under the next call id.
    SeriesResponse,
    /// Reports that more of a slow transfer has arrived. It also counts as a pong.
    Progress,
    /// A response that further ones to the same call follow.
    PartialResponse,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    payload_bytes: u32,
    kind: FrameKind,
    call_id: u64,
}

pub(crate) struct Frame<'a> {
    pub kind: FrameKind,
    pub call_id: u64,
    pub payload: &'a [u8],
}

pub(crate) fn encode_frame(
    kind: FrameKind,
    call_id: u64,
    payload: &impl BorshSerialize,
    limit_bytes: usize,
) -> Result<Vec<u8>, TransportError> {
    let size_bytes = measure_encoding(payload);
    let payload_bytes = u32::try_from(size_bytes).ok().filter(|_| size_bytes <= limit_bytes);
    let payload_bytes =
        payload_bytes.ok_or(TransportError::TooLarge { size_bytes, limit_bytes })?;
    let mut bytes = Vec::with_capacity(HEADER_BYTES + size_bytes);
    let header = Header { payload_bytes, kind, call_id };
    (header, payload).serialize(&mut bytes).expect("a message can be encoded in memory");
    Ok(bytes)
}

/// Encodes a frame whose payload has a small fixed size.
pub(crate) fn encode_control_frame(
    kind: FrameKind,
    call_id: u64,
    payload: &impl BorshSerialize,
) -> Vec<u8> {
    encode_frame(kind, call_id, payload, usize::MAX).expect("a control frame is small")
}

/// Received bytes that are not consumed yet. It grows only as bytes arrive.
pub(crate) struct FrameBuffer {
    bytes: Vec<u8>,
    consumed_bytes: usize,
    max_payload_bytes: usize,
    /// The rest of a discarded frame, which has yet to arrive.
    discarded_bytes: usize,
    /// What follows each payload. Only the test-only next format version has any.
    trailer_bytes: usize,
}

impl FrameBuffer {
    pub fn new(max_message_bytes: usize) -> Self {
        let max_payload_bytes = max_message_bytes.max(MAX_CONTROL_PAYLOAD_BYTES);
        Self {
            bytes: Vec::new(),
            consumed_bytes: 0,
            max_payload_bytes,
            discarded_bytes: 0,
            trailer_bytes: 0,
        }
    }

    #[cfg(feature = "next-version")]
    pub fn with_trailer(self, trailer_bytes: usize) -> Self {
        Self { trailer_bytes, ..self }
    }

    pub fn is_empty(&self) -> bool {
        self.consumed_bytes == self.bytes.len() && self.discarded_bytes == 0
    }

    pub fn get_capacity(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.bytes.drain(..std::mem::take(&mut self.consumed_bytes));
        let skipped_bytes = self.discarded_bytes.min(bytes.len());
        self.discarded_bytes -= skipped_bytes;
        self.bytes.extend_from_slice(&bytes[skipped_bytes..]);
    }

    /// Drops the incomplete frame at the front, unless `is_admitted` holds for its call id and size.
    pub fn filter_partial_frame(&mut self, is_admitted: impl FnOnce(u64, usize) -> bool) {
        let unconsumed = &self.bytes[self.consumed_bytes..];
        if let Some((header, rest)) = unconsumed.split_at_checked(HEADER_BYTES)
            && let Ok(Header { payload_bytes, call_id, .. }) = decode(header)
            && payload_bytes as usize > rest.len()
            && !is_admitted(call_id, payload_bytes as usize)
        {
            self.discarded_bytes = payload_bytes as usize + self.trailer_bytes - rest.len();
            self.consumed_bytes = self.bytes.len();
        }
    }

    /// Returns the next frame if it is complete, or what is wrong with its header.
    pub fn peek_frame(&self) -> Result<Option<Frame<'_>>, String> {
        let Some((header, rest)) = self.bytes[self.consumed_bytes..].split_at_checked(HEADER_BYTES)
        else {
            return Ok(None);
        };
        let Header { payload_bytes, kind, call_id } =
            decode(header).map_err(|error| error.to_string())?;
        if payload_bytes as usize > self.max_payload_bytes {
            let limit = self.max_payload_bytes;
            return Err(format!("its {payload_bytes} bytes exceed the limit of {limit} bytes"));
        }
        let Some(body) = rest.get(..payload_bytes as usize + self.trailer_bytes) else {
            return Ok(None);
        };
        let payload = &body[..payload_bytes as usize];
        #[cfg(feature = "next-version")]
        crate::next_version::check_trailer(
            &self.bytes[self.consumed_bytes..][..HEADER_BYTES + payload.len()],
            &body[payload.len()..],
        )?;
        Ok(Some(Frame { kind, call_id, payload }))
    }

    pub fn consume_frame(&mut self, payload_bytes: usize) {
        self.consumed_bytes += HEADER_BYTES + payload_bytes + self.trailer_bytes;
    }

    pub fn release_memory(&mut self) {
        if self.is_empty() && self.bytes.capacity() > MAX_IDLE_BUFFER_BYTES {
            self.bytes = Vec::new();
            self.consumed_bytes = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_encoding_is_frozen() {
        let bytes = encode_frame(FrameKind::Request, 0x0102, &0xaabb_u16, 2).unwrap();
        assert_eq!(bytes, [2, 0, 0, 0, 4, 2, 1, 0, 0, 0, 0, 0, 0, 0xbb, 0xaa]);
    }

    #[test]
    fn frames_are_reassembled_at_any_chunk_size() {
        let payloads = [vec![], vec![1; 300], vec![2]];
        let encode = |payload| encode_frame(FrameKind::Message, 0, payload, 1000).unwrap();
        let stream: Vec<u8> = payloads.iter().flat_map(encode).collect();
        for chunk_bytes in 1..=stream.len() {
            let mut buffer = FrameBuffer::new(1000);
            let mut received = Vec::<Vec<u8>>::new();
            for chunk in stream.chunks(chunk_bytes) {
                buffer.append_bytes(chunk);
                while let Some(frame) = buffer.peek_frame().unwrap() {
                    received.push(decode(frame.payload).unwrap());
                    buffer.consume_frame(frame.payload.len());
                }
            }
            assert_eq!(received, payloads);
        }
    }

    #[test]
    fn memory_follows_the_received_bytes_and_is_released() {
        let bytes = encode_frame(FrameKind::Message, 0, &vec![0_u8; 1 << 20], 2 << 20).unwrap();
        let mut buffer = FrameBuffer::new(2 << 20);
        buffer.append_bytes(&bytes[..HEADER_BYTES]);
        assert!(buffer.peek_frame().unwrap().is_none());
        assert!(buffer.bytes.capacity() <= MAX_IDLE_BUFFER_BYTES);
        buffer.append_bytes(&bytes[HEADER_BYTES..]);
        buffer.consume_frame(bytes.len() - HEADER_BYTES);
        buffer.release_memory();
        assert_eq!(buffer.bytes.capacity(), 0);
    }

    #[test]
    fn discarded_frame_takes_no_memory_and_the_next_one_arrives() {
        let large = encode_frame(FrameKind::Response, 1, &vec![0_u8; 1 << 20], 2 << 20).unwrap();
        let small = encode_frame(FrameKind::Response, 2, &7_u8, 1).unwrap();
        let mut buffer = FrameBuffer::new(2 << 20);
        for chunk in [large, small].concat().chunks(1000) {
            buffer.append_bytes(chunk);
            buffer.filter_partial_frame(|call_id, _| call_id == 2);
        }
        assert!(buffer.bytes.capacity() <= MAX_IDLE_BUFFER_BYTES);
        assert_eq!(buffer.peek_frame().unwrap().unwrap().payload, [7]);
    }

    #[test]
    fn invalid_header_is_refused_before_its_payload_arrives() {
        for (offset, value) in [(3, 1), (4, 0xff)] {
            let mut header = [0; HEADER_BYTES];
            header[offset] = value;
            let mut buffer = FrameBuffer::new(1000);
            buffer.append_bytes(&header);
            assert!(buffer.peek_frame().is_err());
        }
    }
}
