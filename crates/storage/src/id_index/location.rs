//! [`LocationRange`]: numbers the locations of a run densely, so that each takes few bits.

use borsh::{BorshDeserialize, BorshSerialize};

/// A location is an epoch's height, followed by this many bits of an index in the epoch.
pub const LOCATION_INDEX_BITS: u32 = 24;

fn split_location(location: u64) -> (u64, u64) {
    (location >> LOCATION_INDEX_BITS, location % (1 << LOCATION_INDEX_BITS))
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct LocationRange {
    min_height: u64,
    max_height: u64,
    max_index: u64,
}

impl LocationRange {
    pub fn new(location: u64) -> Self {
        let (height, index) = split_location(location);
        Self { min_height: height, max_height: height, max_index: index }
    }

    pub fn merge_range(self, other: Self) -> Self {
        Self {
            min_height: self.min_height.min(other.min_height),
            max_height: self.max_height.max(other.max_height),
            max_index: self.max_index.max(other.max_index),
        }
    }

    /// The other methods require this of a decoded range.
    pub fn is_valid(self) -> bool {
        let (max_height, max_index) = split_location(u64::MAX);
        (self.min_height..=max_height).contains(&self.max_height) && self.max_index <= max_index
    }

    pub fn compute_max_code(self) -> u64 {
        self.encode_location(self.max_height << LOCATION_INDEX_BITS | self.max_index)
    }

    /// `location` is in the range.
    pub fn encode_location(self, location: u64) -> u64 {
        let (height, index) = split_location(location);
        (height - self.min_height) * (self.max_index + 1) + index
    }

    pub fn decode_location(self, code: u64) -> u64 {
        let (height_offset, index) = (code / (self.max_index + 1), code % (self.max_index + 1));
        (self.min_height + height_offset) << LOCATION_INDEX_BITS | index
    }
}
