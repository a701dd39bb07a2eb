//! The archive's record format. A record is a sequence of blocks, so that any part of it can be read
//! and verified alone. A block is `length: u32 | checksum: u32 | payload`, little-endian.
//!
//! The CRC-32 covers the block's offset, its length and its payload, so a block that was written to
//! or read from the wrong offset is detected too.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use crc32fast::Hasher;

pub const MAX_RECORD_BYTES: usize = 64 << 20;
/// The payload of every block but a record's last.
pub(crate) const BLOCK_BYTES: usize = 4 << 10;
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

    /// Returns the offset in the archive at which the record starts.
    pub fn get_offset(self) -> u64 {
        self.offset
    }

    pub(crate) fn get_end_offset(self) -> u64 {
        let block_count = self.get_length().div_ceil(BLOCK_BYTES).max(1);
        self.offset + (self.get_length() + block_count * HEADER_BYTES) as u64
    }

    /// Lists the blocks that hold `range` of the payload, which is within it: at least one.
    pub(crate) fn list_blocks(self, range: Range<usize>) -> impl Iterator<Item = Block> + Clone {
        let last_index = range.end.saturating_sub(1) / BLOCK_BYTES;
        ((range.start / BLOCK_BYTES).min(last_index)..=last_index).map(move |index| Block {
            offset: self.offset + (index * (HEADER_BYTES + BLOCK_BYTES)) as u64,
            length: BLOCK_BYTES.min(self.get_length() - index * BLOCK_BYTES),
            payload_start: index * BLOCK_BYTES,
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Block {
    /// Of the header, in the archive.
    pub offset: u64,
    pub length: usize,
    /// The index of the block's first byte in the record's payload.
    pub payload_start: usize,
}

impl Block {
    pub fn get_end_offset(self) -> u64 {
        self.offset + (HEADER_BYTES + self.length) as u64
    }

    fn start_checksum(self) -> Hasher {
        let mut hasher = Hasher::new();
        hasher.update(&self.offset.to_le_bytes());
        hasher.update(&(self.length as u32).to_le_bytes());
        hasher
    }

    pub fn build_header(self, payload: &[u8]) -> [u8; HEADER_BYTES] {
        let mut hasher = self.start_checksum();
        hasher.update(payload);
        (u64::from(hasher.finalize()) << 32 | self.length as u64).to_le_bytes()
    }
}

/// Returns the block, with its header, at the start of `bytes` if it is valid at `offset`.
pub(crate) fn split_valid_block(offset: u64, bytes: &[u8]) -> Option<&[u8]> {
    let (header, rest) = bytes.split_first_chunk()?;
    let length = u64::from_le_bytes(*header) as u32 as usize;
    let payload = rest.get(..length).filter(|_| length <= BLOCK_BYTES)?;
    let expected = Block { offset, length, payload_start: 0 }.build_header(payload);
    (expected == *header).then(|| &bytes[..HEADER_BYTES + length])
}

/// Verifies the checksums of an archive that arrives in pieces of any size.
#[derive(Default)]
pub(crate) struct RecordVerifier {
    block_offset: u64,
    header: Vec<u8>,
    payload_bytes_seen: usize,
    hasher: Hasher,
}

impl RecordVerifier {
    /// Returns a verifier of the bytes from `block_offset`, at which a block starts.
    pub fn new(block_offset: u64) -> Self {
        Self { block_offset, ..Self::default() }
    }

    /// Consumes the next `bytes` of the archive, or returns the offset of a corrupt block.
    pub fn verify_bytes(&mut self, mut bytes: &[u8]) -> Result<(), u64> {
        while !bytes.is_empty() {
            let (header, rest) = bytes.split_at(bytes.len().min(HEADER_BYTES - self.header.len()));
            self.header.extend_from_slice(header);
            let Ok(header) = self.header[..].try_into().map(u64::from_le_bytes) else { break };
            let length = header as u32 as usize;
            if length > BLOCK_BYTES {
                return Err(self.block_offset);
            }
            let block = Block { offset: self.block_offset, length, payload_start: 0 };
            if self.payload_bytes_seen == 0 {
                self.hasher = block.start_checksum();
            }
            let remaining_bytes = length - self.payload_bytes_seen;
            let (payload, rest) = rest.split_at(rest.len().min(remaining_bytes));
            self.hasher.update(payload);
            self.payload_bytes_seen += payload.len();
            if payload.len() == remaining_bytes {
                if self.hasher.clone().finalize() != (header >> 32) as u32 {
                    return Err(self.block_offset);
                }
                self.block_offset = block.get_end_offset();
                self.header.clear();
                self.payload_bytes_seen = 0;
            }
            bytes = rest;
        }
        Ok(())
    }

    /// Returns the offset at which the last verified block ends.
    pub fn get_verified_length(&self) -> u64 {
        self.block_offset
    }
}
