//! What the test-only next format version changes on a connection: a checksum follows each message.
//!
//! A peer that expects the other form loses the frames' boundaries, so every service shows a wrong negotiation.

use buttonwood_runtime::FormatVersion;
use buttonwood_runtime::next_version::NEXT_FORMAT_VERSION;

pub(crate) fn get_trailer_bytes(version: FormatVersion) -> usize {
    if version >= NEXT_FORMAT_VERSION { size_of::<u32>() } else { 0 }
}

pub(crate) fn append_trailer(mut frame: Vec<u8>, version: FormatVersion) -> Vec<u8> {
    if version >= NEXT_FORMAT_VERSION {
        frame.extend(crc32fast::hash(&frame).to_le_bytes());
    }
    frame
}

pub(crate) fn check_trailer(frame: &[u8], trailer: &[u8]) -> Result<(), String> {
    match trailer.is_empty() || trailer == crc32fast::hash(frame).to_le_bytes() {
        true => Ok(()),
        false => Err("its checksum does not match".to_owned()),
    }
}
