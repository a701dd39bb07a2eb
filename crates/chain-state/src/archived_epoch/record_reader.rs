//! [`RecordReader`]: reads ranges of a large epoch's record, whether that is plain or packed.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use buttonwood_storage::{ArchiveReader, RecordLocation, StorageError};

use super::packing::{RECORD_PAGE_BYTES, unpack_pages};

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
    pub fn new(
        archive: ArchiveReader,
        location: RecordLocation,
        page_offsets: Option<Vec<u32>>,
    ) -> Self {
        Self { archive, location, page_offsets, pages: RefCell::default() }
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
