//! The format of a run's file. Each filter, page and footer ends with a checksum, and numbers are
//! little-endian.
//!
//! ```text
//! file     segments, then a footer with the last fingerprint of each
//! segment  up to 2,048 entries: a filter, then pages
//! filter   the index of the first entry of each of 128 buckets, the entry count, and each entry's tag
//! page     for up to 256 entries, the bits of a remainder and of a location's code
//! ```
//!
//! The *buckets* divide a segment's range of fingerprints evenly, and a *remainder* is a fingerprint's
//! offset in its bucket, without the tag. So no bit is stored twice, and a filter alone rules out all
//! but 0.024% of the absent fingerprints. The footer and the run's record fix every offset.

use std::ops::{Range, RangeInclusive};

use super::fingerprint::{Entry, TAG_BITS};
use super::location::LocationRange;

pub const SEGMENT_ENTRIES: usize = 2_048;
pub const PAGE_ENTRIES: usize = 256;
pub const BUCKET_COUNT: usize = 128;
pub const CHECKSUM_BYTES: usize = size_of::<u64>();

/// It covers the run and the file `offset` of `payload`, so a part in the wrong position is corrupt too.
pub fn compute_checksum(payload: &[u8], run_number: u64, offset: u64) -> [u8; CHECKSUM_BYTES] {
    xxhash_rust::xxh3::xxh3_64_with_seed(payload, run_number.rotate_left(40) ^ offset).to_le_bytes()
}

fn count_bits(max_value: u64) -> usize {
    (u64::BITS - max_value.leading_zeros()) as usize
}

/// `bytes` has 16 bytes from `bit_offset` on, and its bits from there are zero.
fn write_bits(bytes: &mut [u8], bit_offset: usize, value: u64) {
    let word = bytes[bit_offset / 8..].first_chunk_mut().expect("the page is padded");
    *word = (u128::from(word[0]) | u128::from(value) << (bit_offset % 8)).to_le_bytes();
}

fn read_bits(bytes: &[u8], bit_offset: usize, bit_count: usize) -> u64 {
    let bytes = &bytes[bit_offset / 8..];
    let pad_bytes = || std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0));
    let word = u128::from_le_bytes(bytes.first_chunk().copied().unwrap_or_else(pad_bytes));
    (word >> (bit_offset % 8) & ((1 << bit_count) - 1)) as u64
}

#[derive(Clone, Copy)]
pub struct Segment {
    pub entry_count: usize,
    /// The start of the first bucket, and the width of each, in fingerprints without their tags.
    base: u64,
    bucket_width: u64,
    locations: LocationRange,
}

impl Segment {
    /// `fingerprints` is from the previous segment's last one, or 0, to this segment's.
    pub fn new(
        entry_count: usize,
        fingerprints: RangeInclusive<u64>,
        locations: LocationRange,
    ) -> Self {
        let (base, last) = (fingerprints.start() >> TAG_BITS, fingerprints.end() >> TAG_BITS);
        Self { entry_count, base, bucket_width: (last - base) / BUCKET_COUNT as u64 + 1, locations }
    }

    /// Returns the nearest bucket for a `fingerprint` outside the segment.
    pub fn find_bucket(self, fingerprint: u64) -> usize {
        let bucket = (fingerprint >> TAG_BITS).saturating_sub(self.base) / self.bucket_width;
        bucket.min(BUCKET_COUNT as u64 - 1) as usize
    }

    /// Returns the bits of a remainder, and those of a location's code.
    fn count_field_bits(self) -> (usize, usize) {
        (count_bits(self.bucket_width - 1), count_bits(self.locations.compute_max_code()))
    }

    /// Includes the checksum.
    pub fn count_filter_bytes(self) -> usize {
        size_of::<u16>() * (BUCKET_COUNT + 1 + self.entry_count) + CHECKSUM_BYTES
    }

    /// Returns the offset of the page at `page_index` in the segment, or the segment's length if it has
    /// no such page.
    pub fn compute_page_offset(self, page_index: usize) -> usize {
        let (remainder_bits, location_bits) = self.count_field_bits();
        let entry_count = self.entry_count.min(page_index * PAGE_ENTRIES);
        self.count_filter_bytes()
            + (entry_count * (remainder_bits + location_bits)).div_ceil(8)
            + entry_count.div_ceil(PAGE_ENTRIES) * CHECKSUM_BYTES
    }

    pub fn count_bytes(self) -> usize {
        self.compute_page_offset(SEGMENT_ENTRIES / PAGE_ENTRIES)
    }

    /// `entries` are all of the segment's.
    pub fn encode_filter(self, entries: &[Entry]) -> Vec<u8> {
        let bucket_starts = (0..=BUCKET_COUNT as u64).map(|bucket| {
            let start = self.base + bucket * self.bucket_width;
            entries.partition_point(|entry| entry.fingerprint >> TAG_BITS < start) as u16
        });
        let tags = entries.iter().map(|entry| entry.fingerprint as u16);
        bucket_starts.chain(tags).flat_map(u16::to_le_bytes).collect()
    }

    pub fn encode_page(self, entries: &[Entry]) -> Vec<u8> {
        let (remainder_bits, location_bits) = self.count_field_bits();
        let byte_count = (entries.len() * (remainder_bits + location_bits)).div_ceil(8);
        let mut page = vec![0; byte_count + size_of::<u128>()];
        for (index, entry) in entries.iter().enumerate() {
            let bit_offset = index * (remainder_bits + location_bits);
            let remainder = ((entry.fingerprint >> TAG_BITS) - self.base) % self.bucket_width;
            write_bits(&mut page, bit_offset, remainder);
            let code = self.locations.encode_location(entry.location);
            write_bits(&mut page, bit_offset + remainder_bits, code);
        }
        page.truncate(byte_count);
        page
    }

    /// Yields the segment's entries at `indexes`, which are all in `page`.
    pub fn decode_entries(
        self,
        filter: &Filter,
        page: &[u8],
        indexes: Range<usize>,
    ) -> impl Iterator<Item = Entry> {
        let ((remainder_bits, location_bits), mut bucket) = (self.count_field_bits(), 0);
        indexes.map(move |index| {
            while filter.get_bucket(bucket).end <= index {
                bucket += 1;
            }
            let bit_offset = index % PAGE_ENTRIES * (remainder_bits + location_bits);
            let remainder = read_bits(page, bit_offset, remainder_bits);
            let untagged = self.base + bucket as u64 * self.bucket_width + remainder;
            let code = read_bits(page, bit_offset + remainder_bits, location_bits);
            Entry {
                fingerprint: untagged << TAG_BITS
                    | u64::from(u16::from_le_bytes(filter.get_tags()[index])),
                location: self.locations.decode_location(code),
            }
        })
    }
}

/// A filter's bytes, without the checksum.
pub struct Filter(pub Vec<u8>);

impl Filter {
    /// Returns the indexes of the entries in `bucket`.
    pub fn get_bucket(&self, bucket: usize) -> Range<usize> {
        let get_start = |bucket: usize| u16::from_le_bytes(self.0.as_chunks().0[bucket]).into();
        get_start(bucket)..get_start(bucket + 1)
    }

    pub fn get_tags(&self) -> &[[u8; 2]] {
        &self.0.as_chunks().0[BUCKET_COUNT + 1..]
    }

    /// Returns the part of `indexes` from the first to the last entry with the tag of `fingerprint`.
    pub fn find_tag(&self, indexes: Range<usize>, fingerprint: u64) -> Option<Range<usize>> {
        let (tags, tag) = (self.get_tags(), (fingerprint as u16).to_le_bytes());
        let mut matches = indexes.filter(|index| tags[*index] == tag);
        let first = matches.next()?;
        Some(first..matches.next_back().unwrap_or(first) + 1)
    }
}
