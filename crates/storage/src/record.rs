//! The archive's record format: `length: u32 | checksum: u32 | payload`, little-endian.
//!
//! The CRC-32 covers the record's offset, its length and its payload, so a record that was written
//! to or read from the wrong offset is detected too.

use borsh::{BorshDeserialize, BorshSerialize};
use crc32fast::Hasher;

pub const MAX_RECORD_BYTES: usize = 64 << 20;
pub(crate) const HEADER_BYTES: usize = 8;

/// A record's address. It depends only on the records before it, so replicas agree on it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RecordLocation {
    pub(crate) offset: u64,
    pub(crate) length: u32,
}

impl RecordLocation {
    /// Returns the length of the record's payload in bytes.
    pub fn get_length(self) -> usize {
        self.length as usize
    }

    fn start_checksum(self) -> Hasher {
        let mut hasher = Hasher::new();
        hasher.update(&self.offset.to_le_bytes());
        hasher.update(&self.length.to_le_bytes());
        hasher
    }

    pub(crate) fn build_header(self, payload: &[u8]) -> [u8; HEADER_BYTES] {
        let mut hasher = self.start_checksum();
        hasher.update(payload);
        (u64::from(hasher.finalize()) << 32 | u64::from(self.length)).to_le_bytes()
    }
}

/// Verifies the checksums of an archive that arrives in pieces of any size.
#[derive(Default)]
pub(crate) struct RecordVerifier {
    record_offset: u64,
    header: Vec<u8>,
    payload_bytes_seen: usize,
    hasher: Hasher,
}

impl RecordVerifier {
    /// Consumes the next `bytes` of the archive, or returns the offset of a corrupt record.
    pub fn verify_bytes(&mut self, mut bytes: &[u8]) -> Result<(), u64> {
        while !bytes.is_empty() {
            let (header, rest) = bytes.split_at(bytes.len().min(HEADER_BYTES - self.header.len()));
            self.header.extend_from_slice(header);
            let Ok(header) = self.header[..].try_into().map(u64::from_le_bytes) else { break };
            let location = RecordLocation { offset: self.record_offset, length: header as u32 };
            if self.payload_bytes_seen == 0 {
                self.hasher = location.start_checksum();
            }
            let remaining_bytes = location.get_length() - self.payload_bytes_seen;
            let (payload, rest) = rest.split_at(rest.len().min(remaining_bytes));
            self.hasher.update(payload);
            self.payload_bytes_seen += payload.len();
            if payload.len() == remaining_bytes {
                if self.hasher.clone().finalize() != (header >> 32) as u32 {
                    return Err(self.record_offset);
                }
                self.record_offset += (HEADER_BYTES + location.get_length()) as u64;
                self.header.clear();
                self.payload_bytes_seen = 0;
            }
            bytes = rest;
        }
        Ok(())
    }

    /// Returns the offset at which the last verified record ends.
    pub fn get_verified_length(&self) -> u64 {
        self.record_offset
    }
}
