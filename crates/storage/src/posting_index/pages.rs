//! Moves postings from the tables to the archive, from where they can go to an object store.
//!
//! With each batch, the next few buckets each replace their rows with one *page*. So the work is spread
//! evenly, and every step follows from the postings alone: all replicas append the same records. Only
//! searches read those records.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::encode;

use super::{
    BUCKET_BITS, HAS_OWN_ROW, OWN_ROW_MARKER, Posting, PostingIndex, RowKind, decode_postings,
    read_trailing_number,
};
use crate::error::Result;
use crate::packed_rows::{pack_rows, unpack_rows};
use crate::{Key, RecordLocation, Store, StoreView, Value, decode_value};

/// A page covers an eighth of the earlier batches, within these bounds. So a search reads few pages,
/// and the tables hold a small share of a short history, and at most 50 MB of a long one.
const MIN_PAGE_BATCHES: u64 = 8;
const MAX_PAGE_BATCHES: u64 = 256;
const HISTORY_DIVISOR: u64 = 8;
/// Bounds the rows that move with one batch. It exceeds a batch's, so those of release 0.1.0 move too.
const MAX_MOVED_ROWS: usize = 4 << BUCKET_BITS;
/// Items are packed as two columns, because their high and low bits may be unrelated fields.
const LOW_ITEM_BITS: u32 = 22;

/// The postings in one archive record. Those above `last_item` have been truncated.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct ArchivedPostings {
    pub first_item: u64,
    pub last_item: u64,
    record: RecordLocation,
}

/// The postings of a row or page.
#[derive(Default)]
pub(super) struct BucketContents {
    /// Each key's postings ascend.
    pub postings: Vec<Posting>,
    /// The own rows that are in the archive, with their tags.
    pub own_records: Vec<(u32, ArchivedPostings)>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct PagingProgress {
    batch_count: u64,
    next_bucket: u32,
}

impl BucketContents {
    /// Appends the record of these contents, which are not empty and end at or below `last_item`.
    pub fn append_record(mut self, store: &mut Store, last_item: u64) -> ArchivedPostings {
        self.postings
            .sort_unstable_by_key(|it| u128::from(it.get_item()) << 32 | u128::from(it.get_tag()));
        let first_items = self.own_records.iter().map(|(_, own)| own.first_item);
        let first_item = first_items.chain(self.postings.first().map(|it| it.get_item())).min();
        let mut bytes = encode(&self.own_records);
        bytes.reserve(size_of_val(&self.postings[..]));
        let rows = self.postings.iter().map(|posting| {
            let item = posting.get_item();
            [item >> LOW_ITEM_BITS, item % (1 << LOW_ITEM_BITS), posting.get_tag().into()]
        });
        pack_rows(rows, &mut bytes);
        let first_item = first_item.expect("a row has at least one posting");
        ArchivedPostings { first_item, last_item, record: store.append_record(&bytes) }
    }
}

impl ArchivedPostings {
    pub fn read_contents(self, view: &StoreView) -> Result<BucketContents> {
        let bytes = view.get_archive().try_read_record(self.record)?;
        let mut bytes = &bytes[..];
        let own_records = Vec::<(u32, Self)>::deserialize(&mut bytes)
            .expect("a checksummed record has the format in which it was stored");
        let postings = unpack_rows(&mut bytes)
            .map(|[high, low, tag]| Posting::new(tag as u32, high << LOW_ITEM_BITS | low))
            .take_while(|posting| posting.get_item() <= self.last_item);
        let own_records = own_records
            .into_iter()
            .filter_map(|(tag, own)| Some((tag, own.truncate_after(self.last_item)?)));
        Ok(BucketContents { postings: postings.collect(), own_records: own_records.collect() })
    }

    pub fn get_record_bytes(self) -> usize {
        self.record.get_length()
    }

    /// Returns `None` if no posting is at or below `last_item`.
    pub fn truncate_after(self, last_item: u64) -> Option<Self> {
        let truncated = Self { last_item: self.last_item.min(last_item), ..self };
        (self.first_item <= last_item).then_some(truncated)
    }
}

fn decode_bucket(key: &[u8]) -> u32 {
    u32::from_be_bytes(*key[2..].first_chunk().expect("a bucket follows the prefix and the kind"))
}

impl PostingIndex {
    /// Counts a batch that was just written as `scale` batches, and writes the pages that are due.
    pub(super) fn write_due_pages(&self, store: &mut Store, scale: u32) {
        let key = self.build_key(RowKind::Progress, 0, 0);
        let mut progress: PagingProgress =
            store.get(&key).map(|value| decode_value(&value)).unwrap_or_default();
        progress.batch_count += u64::from(scale);
        let page_batches =
            (progress.batch_count / HISTORY_DIVISOR).clamp(MIN_PAGE_BATCHES, MAX_PAGE_BATCHES);
        let bucket_count = scale * ((1 << BUCKET_BITS) / page_batches as u32);
        let end_bucket = (progress.next_bucket + bucket_count).min(1 << BUCKET_BITS);
        // One scan for all buckets, because starting one costs as much as reading 100 rows.
        let [start, end] =
            [progress.next_bucket, end_bucket].map(|it| self.build_key(RowKind::Bucket, it, 0));
        let rows = store.scan(&start, &end, MAX_MOVED_ROWS);
        for rows in rows.chunk_by(|left, right| decode_bucket(&left.0) == decode_bucket(&right.0)) {
            self.write_page(store, rows);
        }
        progress.next_bucket = match rows.get(MAX_MOVED_ROWS - 1) {
            Some((last_key, _)) => decode_bucket(last_key),
            None => end_bucket % (1 << BUCKET_BITS),
        };
        store.put(&key, &encode(&progress));
    }

    /// `rows` are the first ones of one bucket, and there is at least one.
    fn write_page(&self, store: &mut Store, rows: &[(Key, Value)]) {
        let (mut contents, mut last_item) = (BucketContents::default(), 0);
        for (key, row) in rows {
            last_item = read_trailing_number(key);
            store.delete(key);
            for posting in decode_postings(row) {
                if posting.get_item() != OWN_ROW_MARKER {
                    contents.postings.push(posting);
                    continue;
                }
                let tag = posting.get_tag();
                let own = match self.take_own_row(store, tag, last_item) {
                    OwnRow::Archived(own) => own,
                    OwnRow::Table(postings) => append_own_record(store, postings),
                };
                contents.own_records.push((tag, own));
            }
        }
        let page = contents.append_record(store, last_item);
        store.put(
            &self.build_key(RowKind::Page, decode_bucket(&rows[0].0), last_item),
            &encode(&page),
        );
    }

    pub(super) fn read_own_row(
        &self,
        view: &StoreView,
        tag: u32,
        last_item: u64,
    ) -> Result<OwnRow> {
        let read_row = |kind| view.get(&self.build_key(kind, tag, last_item));
        if let Some(row) = read_row(RowKind::ArchivedOwn)? {
            return Ok(OwnRow::Archived(decode_value(&row)));
        }
        Ok(OwnRow::Table(decode_postings(&read_row(RowKind::Own)?.expect(HAS_OWN_ROW)).collect()))
    }

    pub(super) fn take_own_row(&self, store: &mut Store, tag: u32, last_item: u64) -> OwnRow {
        let row = store.stop_on_failure(self.read_own_row(&store.get_view(), tag, last_item));
        store.delete(&self.build_key(row.get_kind(), tag, last_item));
        row
    }

    pub(super) fn put_own_row(&self, store: &mut Store, tag: u32, last_item: u64, row: &OwnRow) {
        let value = match row {
            OwnRow::Table(postings) => super::encode_postings(postings),
            OwnRow::Archived(own) => encode(own),
        };
        store.put(&self.build_key(row.get_kind(), tag, last_item), &value);
    }
}

/// The postings of one frequent key in one batch.
pub(super) enum OwnRow {
    Table(Vec<Posting>),
    Archived(ArchivedPostings),
}

impl OwnRow {
    fn get_kind(&self) -> RowKind {
        match self {
            Self::Table(_) => RowKind::Own,
            Self::Archived(_) => RowKind::ArchivedOwn,
        }
    }

    /// Returns `None` if no posting is at or below `last_item`.
    pub fn truncate_after(self, last_item: u64) -> Option<Self> {
        match self {
            Self::Archived(own) => own.truncate_after(last_item).map(Self::Archived),
            Self::Table(mut postings) => {
                postings.retain(|posting| posting.get_item() <= last_item);
                (!postings.is_empty()).then_some(Self::Table(postings))
            }
        }
    }
}

/// `postings` are those of one key, ascend, and are at least one.
pub(super) fn append_own_record(store: &mut Store, postings: Vec<Posting>) -> ArchivedPostings {
    let last_item = postings.last().expect("an own row has postings").get_item();
    BucketContents { postings, own_records: Vec::new() }.append_record(store, last_item)
}
