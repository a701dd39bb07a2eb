//! [`ColdSegment`]: one entry of the manifest, which says what an object must contain.

use std::ops::{Bound, Range};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::Hash;
use sha2::{Digest, Sha256};

use crate::error::Result;
use crate::tables::TableView;
use crate::{Direction, decode_value};

pub const MAX_SEGMENT_BYTES: u64 = 8 << 20;
/// The unit of a verified read. Its hash stays on each replica's disk, as 0.024% of the history.
pub(crate) const PAGE_BYTES: u64 = 128 << 10;
/// Followed by the big-endian offset at which the segment ends.
const MANIFEST_PREFIX: &[u8] = b"\0storage/cold/";

/// Whole blocks of the archive. The object holds exactly their bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ColdSegment {
    start: u64,
    length: u32,
    hash: Hash,
    page_hashes: Vec<Hash>,
}

#[derive(Clone)]
pub(crate) struct ColdPage {
    pub segment: Arc<ColdSegment>,
    pub index: usize,
}

impl ColdSegment {
    /// `bytes`, at most `MAX_SEGMENT_BYTES`, are those of the archive from the offset `start`.
    pub fn from_bytes(start: u64, bytes: &[u8]) -> Self {
        let compute_hash = |bytes| Sha256::digest(bytes).into();
        let page_hashes = bytes.chunks(PAGE_BYTES as usize).map(compute_hash).collect();
        Self { start, length: bytes.len() as u32, hash: compute_hash(bytes), page_hashes }
    }

    pub fn get_offsets(&self) -> Range<u64> {
        self.start..self.start.saturating_add(self.get_length())
    }

    pub fn get_length(&self) -> u64 {
        self.length.into()
    }

    /// The offset sorts a listing, and the SHA-256 is that of the whole object.
    pub fn get_object_name(&self) -> String {
        format!("{:016x}-{}", self.start, hex::encode(self.hash))
    }

    pub fn has_contents(&self, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.get_length() && *Sha256::digest(bytes) == self.hash
    }

    pub(crate) fn build_key(&self) -> Vec<u8> {
        build_key(self.get_offsets().end)
    }
}

fn build_key(end: u64) -> Vec<u8> {
    [MANIFEST_PREFIX, &end.to_be_bytes()].concat()
}

/// Iterates in order over the segments that end after `offset`.
pub(crate) fn iterate_segments(
    tables: &dyn TableView,
    offset: u64,
) -> impl Iterator<Item = Result<ColdSegment>> + use<> {
    let (start, end) = (build_key(offset), build_key(u64::MAX));
    let range = (Bound::Excluded(&start[..]), Bound::Included(&end[..]));
    tables.iterate_range(range, Direction::Ascending).map(|row| Ok(decode_value(&row?.1)))
}

/// Lists in order the pages that overlap `offsets`.
pub(crate) fn list_pages(tables: &dyn TableView, offsets: Range<u64>) -> Result<Vec<ColdPage>> {
    let mut pages = Vec::new();
    for segment in iterate_segments(tables, offsets.start) {
        let segment = Arc::new(segment?);
        let indexes = 0..segment.page_hashes.len();
        pages.extend(indexes.map(|index| ColdPage { segment: segment.clone(), index }).filter(
            |page| page.get_offsets().start < offsets.end && offsets.start < page.get_offsets().end,
        ));
        if segment.get_offsets().end >= offsets.end {
            break;
        }
    }
    Ok(pages)
}

impl ColdPage {
    /// Returns the page's range in its object.
    pub fn get_object_range(&self) -> Range<u64> {
        let start = self.index as u64 * PAGE_BYTES;
        start..self.segment.get_length().min(start + PAGE_BYTES)
    }

    /// Returns the page's range in the archive.
    pub fn get_offsets(&self) -> Range<u64> {
        let range = self.get_object_range();
        self.segment.start + range.start..self.segment.start + range.end
    }

    pub fn has_contents(&self, bytes: &[u8]) -> bool {
        self.segment.page_hashes.get(self.index).is_some_and(|hash| *Sha256::digest(bytes) == *hash)
    }

    pub fn is_followed_by(&self, next: &Self) -> bool {
        (self.segment.start, self.index + 1) == (next.segment.start, next.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn object_name_and_manifest_row_are_stable() {
        let segment = ColdSegment::from_bytes(0x1234, b"abc");
        let hash = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
        assert_eq!(segment.get_object_name(), format!("0000000000001234-{hash}"));
        assert_eq!(segment.build_key(), b"\0storage/cold/\0\0\0\0\0\0\x12\x37");
        let row = hex::encode(borsh::to_vec(&segment).unwrap());
        assert_eq!(row, format!("341200000000000003000000{hash}01000000{hash}"));
    }
}
