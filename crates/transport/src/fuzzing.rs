//! The private decoders of this crate, as entry points for fuzz targets.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::encode;
use buttonwood_runtime::FormatVersion;

use crate::frame::{FrameBuffer, FrameKind, encode_control_frame};
use crate::handshake::{ClientHello, Identity, ServerHello, decode_hello};

/// Returns the bytes between the length and the body of a handshake frame.
pub fn encode_hello_versions() -> Vec<u8> {
    encode(&(FormatVersion::MAX, FormatVersion::MIN))
}

/// The body of a client's handshake frame.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ClientHelloBody(ClientHello);

/// The body of a server's handshake frame.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ServerHelloBody(ServerHello);

/// Decodes the format versions and a body in both directions, and verifies the identity in it. Returns
/// whether there was an identity.
pub fn check_hello(bytes: &[u8]) -> bool {
    let client =
        decode_hello::<ClientHello>(bytes, FormatVersion::MAX).map(|(hello, _)| hello.identity);
    let server =
        decode_hello::<ServerHello>(bytes, FormatVersion::MAX).and_then(|(hello, _)| hello);
    // With the identity's own network and key, the check reaches the signature.
    let verify_identity = |identity: Identity| {
        let key = identity.record.record.credential;
        identity
            .verify(identity.network, (key, 0), None, key)
            .expect_err("a forged signature")
            .to_string()
    };
    [client, server].map(|result| result.map(verify_identity)).iter().any(Result::is_ok)
}

/// Returns one valid frame for each of `payloads`.
pub fn encode_frames(payloads: &[Vec<u8>]) -> Vec<u8> {
    let encode_payload = |payload| encode_control_frame(FrameKind::Request, 1, payload);
    payloads.iter().flat_map(encode_payload).collect()
}

/// Returns the encoded frames of `stream` up to its first invalid header, as they are reassembled
/// from reads of `chunk_bytes`.
pub fn reassemble_frames(stream: &[u8], chunk_bytes: usize, limit_bytes: usize) -> Vec<Vec<u8>> {
    let (mut buffer, mut frames) = (FrameBuffer::new(limit_bytes), Vec::new());
    for chunk in stream.chunks(chunk_bytes) {
        buffer.append_bytes(chunk);
        loop {
            let Ok(frame) = buffer.peek_frame() else { return frames };
            let Some(frame) = frame else { break };
            frames.push(encode(&(frame.kind, frame.call_id, frame.payload)));
            buffer.consume_frame(frame.payload.len());
        }
        buffer.release_memory();
    }
    frames
}
