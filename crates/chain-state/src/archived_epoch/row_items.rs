//! [`RowItems`]: reads the items of an epoch that is archived in rows.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use buttonwood_protocol::{Exit, SignedOperation, Withdrawal};
use buttonwood_storage::{ArchiveReader, RecordLocation, StorageError};

use super::StoredItems;
use super::packing::RECORD_PAGE_BYTES;
use crate::rows::{ByteSource, ItemTables, ItemsHeader, RECORD_ROWS_OFFSET, RowReader};

pub struct RowItems {
    archive: ArchiveReader,
    location: RecordLocation,
    tables: ItemTables,
    /// By index, the record's pages that short reads have needed. The rows of one group of operations
    /// are scattered, and those of the next group are beside them.
    pages: RefCell<BTreeMap<usize, Vec<u8>>>,
}

impl RowItems {
    pub fn new(archive: ArchiveReader, location: RecordLocation, header: &ItemsHeader) -> Self {
        let tables = ItemTables::open(header).expect("the decoder accepted the header");
        Self { archive, location, tables, pages: RefCell::default() }
    }

    fn open_reader(&self) -> RowReader<'_, Self> {
        RowReader { tables: &self.tables, source: self }
    }
}

impl ByteSource for RowItems {
    fn read_range(&self, range: Range<usize>) -> Result<Cow<'_, [u8]>, StorageError> {
        let (start, end) = (RECORD_ROWS_OFFSET + range.start, RECORD_ROWS_OFFSET + range.end);
        let page_start = start - start % RECORD_PAGE_BYTES;
        let page_end = self.location.get_length().min(page_start + RECORD_PAGE_BYTES);
        if end > page_end {
            return self.archive.try_read_range(self.location, start..end).map(Cow::Owned);
        }
        let mut pages = self.pages.borrow_mut();
        let page = match pages.entry(page_start / RECORD_PAGE_BYTES) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(self.archive.try_read_range(self.location, page_start..page_end)?)
            }
        };
        Ok(Cow::Owned(page[start - page_start..end - page_start].to_vec()))
    }
}

impl StoredItems for RowItems {
    fn read_withdrawals(&self, indexes: Range<u32>) -> Result<Vec<Withdrawal>, StorageError> {
        self.open_reader().read_withdrawals(indexes)
    }

    fn read_credits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, StorageError> {
        self.open_reader().read_credits(indexes)
    }

    fn read_operations(&self, indexes: Range<u32>) -> Result<Vec<SignedOperation>, StorageError> {
        self.open_reader().read_operations(indexes)
    }

    fn read_exit_indexes(&self, index: u32) -> Result<Vec<u32>, StorageError> {
        self.open_reader().read_exit_indexes(index)
    }
}
