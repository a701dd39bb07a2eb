//! [`RecordReader`]: reads ranges of a large epoch's record, whether that is plain or packed.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use borsh::BorshDeserialize;
use buttonwood_storage::{ArchiveReader, RecordLocation, StorageError};

use super::layout::EpochLayout;
use super::packing::{RECORD_PAGE_BYTES, unpack_pages};
use crate::tables::{EpochLocation, decode_value};

pub struct RecordReader {
    archive: ArchiveReader,
    location: RecordLocation,
    /// `None` for a plain record.
    page_offsets: Option<Vec<u32>>,
    /// By index, the pages that were read alone. The exits of one group of operations are scattered,
    /// and those of the next group are beside them.
    pages: RefCell<BTreeMap<usize, Vec<u8>>>,
}

impl RecordReader {
    pub fn open(
        archive: ArchiveReader,
        location: &EpochLocation,
    ) -> Result<(Self, EpochLayout), StorageError> {
        let bytes = archive.try_read_record(location.layout)?;
        let mut remaining = &bytes[..];
        let layout = EpochLayout::deserialize(&mut remaining)
            .expect("a checksummed layout has the format in which it was stored");
        let page_offsets = (!remaining.is_empty()).then(|| decode_value(remaining));
        let (location, pages) = (location.record, RefCell::default());
        Ok((Self { archive, location, page_offsets, pages }, layout))
    }

    pub fn is_packed(&self) -> bool {
        self.page_offsets.is_some()
    }

    /// Returns the part of `range` that is within the encoded `EpochRecord`, in which it starts.
    pub fn read_range(&self, Range { start, end }: Range<usize>) -> Result<Vec<u8>, StorageError> {
        let Some(offsets) = &self.page_offsets else {
            let end = end.min(self.location.get_length());
            return self.archive.try_read_range(self.location, start..end);
        };
        let first_page = start / RECORD_PAGE_BYTES;
        let end_page = end.div_ceil(RECORD_PAGE_BYTES).min(offsets.len() - 1);
        let read_pages = || {
            let range = offsets[first_page] as usize..offsets[end_page] as usize;
            self.archive.try_read_range(self.location, range).map(|bytes| unpack_pages(&bytes))
        };
        let select_range = |pages: &[u8]| {
            let pages = &pages[start % RECORD_PAGE_BYTES..];
            pages[..pages.len().min(end - start)].to_vec()
        };
        if end_page != first_page + 1 {
            return read_pages().map(|pages| select_range(&pages));
        }
        Ok(select_range(match self.pages.borrow_mut().entry(first_page) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(read_pages()?),
        }))
    }
}
