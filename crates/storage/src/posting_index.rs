//! An append-only index from a key to ascending numbers, which writes far fewer rows than postings.
//!
//! Postings collect in memory. A full *batch* is sorted and written as one row for each *bucket* of
//! keys, so a search reads one row of each batch. A key with many postings in a batch gets a row of
//! its own, so that it does not slow the others in its bucket. A bucket's rows later become one *page*
//! in the archive. See `journal/chain/history-index.md`.
//!
//! ```text
//! prefix 0 bucket last_item   the bucket's postings of the batch that ends with last_item
//! prefix 1 tag    last_item   the items of one frequent key in that batch
//! prefix 2 0      chunk       a chunk of the batch that is not full yet, as of the last flush
//! prefix 3 bucket last_item   the location of the bucket's page that ends with last_item
//! prefix 4 tag    last_item   the location of the items of one frequent key in that batch
//! prefix 5 0      0           the bucket whose page is next
//! ```

mod latest;
mod pages;
mod search;

use buttonwood_protocol::encode;

use self::pages::{ArchivedPostings, OwnRow, append_own_record};
pub use self::search::{PostingMatches, PostingQuery};
use crate::error::Result;
use crate::{Store, StoreView, decode_value};

const BUCKET_BITS: u32 = 10;
const BATCH_POSTINGS: usize = 16 << BUCKET_BITS;
const LARGE_BATCH_SCALE: usize = 4;
/// A key with more postings than this for each [`BATCH_POSTINGS`] of a batch has its own row.
const MAX_SHARED_POSTINGS: usize = 32;
const CHUNK_POSTINGS: usize = 256;
const POSTING_BYTES: usize = 12;
/// The item in a bucket's row that stands for a key's own row.
const OWN_ROW_MARKER: u64 = u64::MAX;
const HAS_OWN_ROW: &str = "a marker and its row are written together";
/// One search stops after about this many bytes, which take about a millisecond.
const MAX_SEARCH_BYTES: usize = 256 << 10;
/// What a row costs a search beside its postings.
const ROW_COST_BYTES: usize = 64;

#[derive(Clone, Copy)]
enum RowKind {
    Bucket = 0,
    Own = 1,
    Chunk = 2,
    Page = 3,
    ArchivedOwn = 4,
    Progress = 5,
}

/// Where a full batch may be written. All replicas must choose alike for each item.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PostingStorage {
    /// As release 0.1.0 did, so that the archive is the same whichever release applied an entry.
    Tables,
    TablesAndArchive,
    /// Likewise, for an item that many others follow at once. A batch is then four times as large, and
    /// so writes a quarter of the rows for each posting.
    LargeBatches,
}

/// The key's tag and then the item, big-endian.
#[derive(Clone, Copy)]
struct Posting([u8; POSTING_BYTES]);

impl Posting {
    fn new(tag: u32, item: u64) -> Self {
        let number = u128::from(tag) << 64 | u128::from(item);
        Self(*number.to_be_bytes().last_chunk().expect("a posting is shorter than a u128"))
    }

    fn get_tag(self) -> u32 {
        u32::from_be_bytes(*self.0.first_chunk().expect("a posting starts with its tag"))
    }

    fn get_item(self) -> u64 {
        read_trailing_number(&self.0)
    }
}

fn read_trailing_number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*bytes.last_chunk().expect("the bytes end with a number"))
}

fn compute_tag(key: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(key) as u32
}

fn get_bucket(tag: u32) -> u32 {
    tag >> (u32::BITS - BUCKET_BITS)
}

/// A stable radix sort.
fn sort_by_tag(mut postings: Vec<Posting>) -> Vec<Posting> {
    let mut sorted = postings.clone();
    for byte_index in (0..size_of::<u32>()).rev() {
        let mut offsets = [0; 257];
        postings.iter().for_each(|it| offsets[usize::from(it.0[byte_index]) + 1] += 1);
        (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        for posting in &postings {
            let offset = &mut offsets[usize::from(posting.0[byte_index])];
            sorted[*offset] = *posting;
            *offset += 1;
        }
        std::mem::swap(&mut postings, &mut sorted);
    }
    postings
}

fn encode_postings(postings: &[Posting]) -> Vec<u8> {
    Vec::from_iter(postings.iter().map(|posting| posting.0)).into_flattened()
}

fn decode_postings(row: &[u8]) -> impl DoubleEndedIterator<Item = Posting> {
    row.as_chunks().0.iter().copied().map(Posting)
}

/// Owns the store's keys that start with `prefix`.
#[derive(Clone)]
pub struct PostingIndex {
    prefix: u8,
    /// The batch that is not full yet starts with this many full chunks, which are only in the store.
    full_chunk_count: usize,
    /// The rest of that batch, in order of item.
    pending: Vec<Posting>,
    /// The store's next chunk holds this many of `pending`.
    stored_count: usize,
}

impl PostingIndex {
    /// Restores the index of the last flush. It is empty in an empty store.
    pub fn load(store: &Store, prefix: u8) -> Self {
        let mut index = Self { prefix, full_chunk_count: 0, pending: Vec::new(), stored_count: 0 };
        index.pending = store.stop_on_failure(index.read_chunks(&store.get_view(), usize::MAX));
        index.drop_full_chunks();
        index
    }

    /// Posts `item` under each of a few `keys`. It is below `u64::MAX` and above all earlier items.
    pub fn add_item(
        &mut self,
        store: &mut Store,
        storage: PostingStorage,
        item: u64,
        keys: &[&[u8]],
    ) {
        let posting_count = self.full_chunk_count * CHUNK_POSTINGS + self.pending.len();
        let scale = if storage == PostingStorage::LargeBatches { LARGE_BATCH_SCALE } else { 1 };
        if posting_count + keys.len() > scale * BATCH_POSTINGS {
            self.write_batch(store, storage);
        }
        let first_index = self.pending.len();
        for tag in keys.iter().map(|key| compute_tag(key)) {
            if self.pending[first_index..].iter().all(|posting| posting.get_tag() != tag) {
                self.pending.push(Posting::new(tag, item));
            }
        }
    }

    /// Writes the postings that are only in memory. Call it before each `Store::freeze`.
    pub fn prepare_flush(&mut self, store: &mut Store) {
        if self.stored_count == self.pending.len() {
            return;
        }
        for (chunk, postings) in (self.full_chunk_count..).zip(self.pending.chunks(CHUNK_POSTINGS))
        {
            store.put(&self.build_chunk_key(chunk), &encode_postings(postings));
        }
        self.drop_full_chunks();
    }

    /// Keeps only the last, partial chunk in memory. The store must hold all of `pending`.
    fn drop_full_chunks(&mut self) {
        let (full_chunks, remainder) = self.pending.as_chunks::<CHUNK_POSTINGS>();
        self.full_chunk_count += full_chunks.len();
        self.pending = remainder.to_vec();
        self.stored_count = self.pending.len();
    }

    /// Returns the postings of the first `chunk_count` chunks in the store.
    fn read_chunks(&self, view: &StoreView, chunk_count: usize) -> Result<Vec<Posting>> {
        let rows =
            view.scan(&self.build_chunk_key(0), &self.build_chunk_key(chunk_count), chunk_count)?;
        Ok(rows.iter().flat_map(|(_, row)| decode_postings(row)).collect())
    }

    /// Removes every item from `first_item` on, so that those numbers can be posted again. It reads
    /// no archive record.
    pub fn truncate_items(&mut self, store: &mut Store, first_item: u64) {
        self.pending = self.take_partial_batch(store);
        self.pending.retain(|posting| posting.get_item() < first_item);
        let kept_item = first_item.checked_sub(1);
        for (bucket, kind) in
            itertools::iproduct!(0..1 << BUCKET_BITS, [RowKind::Page, RowKind::Bucket])
        {
            let build_key = |last_item| self.build_key(kind, bucket, last_item);
            for (key, row) in store.scan(&build_key(first_item), &build_key(u64::MAX), usize::MAX) {
                store.delete(&key);
                // At most one page or row of a bucket has items on both sides of `first_item`.
                let kept_row = match kind {
                    RowKind::Page => kept_item
                        .and_then(|item| {
                            decode_value::<ArchivedPostings>(&row).truncate_after(item)
                        })
                        .map(|page| encode(&page)),
                    _ => self.truncate_row(store, &row, read_trailing_number(&key), kept_item),
                };
                if let Some((row, item)) = kept_row.zip(kept_item) {
                    store.put(&build_key(item), &row);
                }
            }
        }
    }

    /// Returns what a bucket's `row` has up to `kept_item`, if anything, and truncates its own rows.
    fn truncate_row(
        &self,
        store: &mut Store,
        row: &[u8],
        last_item: u64,
        kept_item: Option<u64>,
    ) -> Option<Vec<u8>> {
        let kept = Vec::from_iter(decode_postings(row).filter(|posting| {
            if posting.get_item() != OWN_ROW_MARKER {
                return Some(posting.get_item()) <= kept_item;
            }
            let own = self.take_own_row(store, posting.get_tag(), last_item);
            let kept = kept_item.and_then(|item| Some((item, own.truncate_after(item)?)));
            kept.map(|(item, own)| self.put_own_row(store, posting.get_tag(), item, &own)).is_some()
        }));
        (!kept.is_empty()).then(|| encode_postings(&kept))
    }

    /// Removes the batch that is not full yet from memory and from the store.
    fn take_partial_batch(&mut self, store: &mut Store) -> Vec<Posting> {
        let mut postings =
            store.stop_on_failure(self.read_chunks(&store.get_view(), self.full_chunk_count));
        postings.append(&mut self.pending);
        for chunk in 0..self.full_chunk_count + self.stored_count.div_ceil(CHUNK_POSTINGS) {
            store.delete(&self.build_chunk_key(chunk));
        }
        (self.full_chunk_count, self.stored_count) = (0, 0);
        postings
    }

    fn write_batch(&mut self, store: &mut Store, storage: PostingStorage) {
        let postings = self.take_partial_batch(store);
        let last_item = postings.last().expect("the batch is full").get_item();
        let (scale, postings) = (postings.len().div_ceil(BATCH_POSTINGS), sort_by_tag(postings));
        let mut row = Vec::new();
        for bucket in postings
            .chunk_by(|left, right| get_bucket(left.get_tag()) == get_bucket(right.get_tag()))
        {
            row.clear();
            for group in bucket.chunk_by(|left, right| left.get_tag() == right.get_tag()) {
                if group.len() <= scale * MAX_SHARED_POSTINGS {
                    row.extend_from_slice(group);
                    continue;
                }
                let tag = group[0].get_tag();
                row.push(Posting::new(tag, OWN_ROW_MARKER));
                let own = match storage {
                    PostingStorage::Tables => OwnRow::Table(group.to_vec()),
                    PostingStorage::TablesAndArchive | PostingStorage::LargeBatches => {
                        OwnRow::Archived(append_own_record(store, group.to_vec()))
                    }
                };
                self.put_own_row(store, tag, last_item, &own);
            }
            let key = self.build_key(RowKind::Bucket, get_bucket(bucket[0].get_tag()), last_item);
            store.put(&key, &encode_postings(&row));
        }
        if storage != PostingStorage::Tables {
            self.write_due_pages(store, scale as u32);
        }
    }

    fn build_chunk_key(&self, chunk: usize) -> [u8; 2 + POSTING_BYTES] {
        self.build_key(RowKind::Chunk, 0, chunk as u64)
    }

    fn build_key(&self, kind: RowKind, group: u32, number: u64) -> [u8; 2 + POSTING_BYTES] {
        let mut key = [self.prefix; 2 + POSTING_BYTES];
        key[1] = kind as u8;
        key[2..].copy_from_slice(&Posting::new(group, number).0);
        key
    }
}
