//! The format of a run's file. Each 4 KiB block ends with a checksum, and numbers are little-endian.
//!
//! ```text
//! file     segments, then blocks with the first fingerprint of each segment
//! segment  up to 255 pages, a block with the first fingerprint of each page, and its filter's blocks
//! page     a block with up to 170 entries: a 16-byte fingerprint and an 8-byte location
//! ```
//!
//! Only the last segment and page are partial, so the number of entries fixes every offset.

use super::fingerprint::Entry;

pub const BLOCK_BYTES: usize = 4_096;
const PAYLOAD_BYTES: usize = 4_080;
const ENTRY_BYTES: usize = 24;
pub const PAGE_ENTRIES: usize = PAYLOAD_BYTES / ENTRY_BYTES;
pub const BLOCK_FINGERPRINTS: usize = PAYLOAD_BYTES / size_of::<u128>();
pub const SEGMENT_ENTRIES: usize = BLOCK_FINGERPRINTS * PAGE_ENTRIES;
/// The filter is a split block Bloom filter, as in Parquet: an entry sets one bit in each 32-bit word
/// of one line. At 16 bits an entry, about 0.13% of its answers are false positives.
const FILTER_LINE_BYTES: usize = 32;
const BLOCK_FILTER_LINES: usize = PAYLOAD_BYTES / FILTER_LINE_BYTES;
const FILTER_BLOCK_ENTRIES: usize = 16 * BLOCK_FILTER_LINES;
const FILTER_SALTS: [u32; 8] = [
    0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31,
];
/// The blocks of a full segment that follow its pages.
pub const SEGMENT_TRAILER_BLOCKS: usize = 1 + SEGMENT_ENTRIES.div_ceil(FILTER_BLOCK_ENTRIES);

pub type Block = [u8; BLOCK_BYTES];

/// It covers the block's run and index, so a block in the wrong position is corrupt too.
fn compute_checksum(block: &Block, run_number: u64, block_index: usize) -> [u8; 16] {
    let seed = run_number << 32 ^ block_index as u64;
    xxhash_rust::xxh3::xxh3_128_with_seed(&block[..PAYLOAD_BYTES], seed).to_le_bytes()
}

pub fn write_checksum(block: &mut Block, run_number: u64, block_index: usize) {
    let checksum = compute_checksum(block, run_number, block_index);
    block[PAYLOAD_BYTES..].copy_from_slice(&checksum);
}

pub fn has_valid_checksum(block: &Block, run_number: u64, block_index: usize) -> bool {
    block[PAYLOAD_BYTES..] == compute_checksum(block, run_number, block_index)
}

pub fn encode_page(entries: &[Entry]) -> Block {
    let mut block = [0; BLOCK_BYTES];
    for (bytes, entry) in block.as_chunks_mut::<ENTRY_BYTES>().0.iter_mut().zip(entries) {
        bytes[..16].copy_from_slice(&entry.fingerprint.to_le_bytes());
        bytes[16..].copy_from_slice(&entry.location.to_le_bytes());
    }
    block
}

pub fn decode_entry(page: &Block, index: usize) -> Entry {
    let bytes = &page.as_chunks::<ENTRY_BYTES>().0[index];
    Entry {
        fingerprint: u128::from_le_bytes(*bytes.first_chunk().expect("an entry has 24 bytes")),
        location: u64::from_le_bytes(*bytes.last_chunk().expect("an entry has 24 bytes")),
    }
}

pub fn encode_fingerprints(fingerprints: impl IntoIterator<Item = u128>) -> Block {
    let mut block = [0; BLOCK_BYTES];
    for (bytes, fingerprint) in block.as_chunks_mut().0.iter_mut().zip(fingerprints) {
        *bytes = fingerprint.to_le_bytes();
    }
    block
}

/// Includes the zeros after the last one.
pub fn get_fingerprints(block: &Block) -> &[[u8; 16]] {
    &block.as_chunks().0[..BLOCK_FINGERPRINTS]
}

#[derive(Clone, Copy)]
pub struct Segment {
    pub index: usize,
    pub entry_count: usize,
}

impl Segment {
    /// `index` is that of a segment of a run with `run_entry_count` entries.
    pub fn new(index: usize, run_entry_count: usize) -> Self {
        Self {
            index,
            entry_count: (run_entry_count - index * SEGMENT_ENTRIES).min(SEGMENT_ENTRIES),
        }
    }

    pub fn get_first_block(self) -> usize {
        self.index * (BLOCK_FINGERPRINTS + SEGMENT_TRAILER_BLOCKS)
    }

    pub fn count_pages(self) -> usize {
        self.entry_count.div_ceil(PAGE_ENTRIES)
    }

    pub fn count_filter_blocks(self) -> usize {
        self.entry_count.div_ceil(FILTER_BLOCK_ENTRIES)
    }

    pub fn get_end_block(self) -> usize {
        self.get_first_block() + self.count_pages() + 1 + self.count_filter_blocks()
    }
}

/// The bits of a fingerprint in any filter. They derive from its last 48 bits.
pub struct FilterBits {
    block_hash: u64,
    line: usize,
    masks: [u32; 8],
}

impl FilterBits {
    pub fn new(fingerprint: u128) -> Self {
        let hash = ((fingerprint as u64) << 16).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self {
            block_hash: hash >> 48,
            line: (usize::from((hash >> 32) as u16) * BLOCK_FILTER_LINES) >> 16,
            masks: FILTER_SALTS.map(|salt| 1 << ((fingerprint as u32).wrapping_mul(salt) >> 27)),
        }
    }

    /// Returns an index among the segment's filter blocks.
    pub fn select_block(&self, segment: Segment) -> usize {
        (self.block_hash as usize * segment.count_filter_blocks()) >> 16
    }

    pub fn add_to(&self, block: &mut Block) {
        let line = &mut block.as_chunks_mut::<FILTER_LINE_BYTES>().0[self.line];
        for (word, mask) in line.as_chunks_mut().0.iter_mut().zip(&self.masks) {
            *word = (u32::from_le_bytes(*word) | mask).to_le_bytes();
        }
    }

    pub fn are_set_in(&self, block: &Block) -> bool {
        let words = block.as_chunks::<FILTER_LINE_BYTES>().0[self.line].as_chunks().0.iter();
        words
            .zip(&self.masks)
            .fold(0, |missing, (word, mask)| missing | mask & !u32::from_le_bytes(*word))
            == 0
    }
}
