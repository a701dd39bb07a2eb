//! [`BloomFilter`]: the form in which a segment's [`Filter`] is cached. It has the same size, but a test
//! reads one cache line instead of three.

use super::layout::{BUCKET_COUNT, Filter};

const SALTS: [u32; 8] = [
    0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31,
];

/// As in Parquet's split block Bloom filter, a tag sets one bit in each word. With 16 tags in a block on
/// average, about 0.15% of the answers are false positives.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub struct BloomBlock([u32; 8]);

impl BloomBlock {
    /// Returns the block with only the tag of `fingerprint`.
    pub fn new(fingerprint: u64) -> Self {
        let hash = u32::from(fingerprint as u16).wrapping_mul(0x9e37_79b9);
        Self(SALTS.map(|salt| 1 << ((hash ^ hash >> 15).wrapping_mul(salt) >> 27)))
    }

    pub fn contains_bits(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).fold(0, |missing, (word, mask)| missing | mask & !word) == 0
    }
}

/// A block for each bucket.
pub struct BloomFilter(pub [BloomBlock; BUCKET_COUNT]);

impl BloomFilter {
    pub fn new(filter: &Filter) -> Self {
        Self(std::array::from_fn(|bucket| {
            let mut block = BloomBlock::default();
            for tag in &filter.get_tags()[filter.get_bucket(bucket)] {
                let masks = BloomBlock::new(u16::from_le_bytes(*tag).into()).0;
                block.0.iter_mut().zip(masks).for_each(|(word, mask)| *word |= mask);
            }
            block
        }))
    }
}
