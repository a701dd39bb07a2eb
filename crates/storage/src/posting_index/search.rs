//! Lists one key's items in order, from its bucket's pages and rows and from the partial batch.

use std::ops::Range;

use super::pages::{ArchivedPostings, BucketContents, OwnRow};
use super::{
    MAX_SEARCH_BYTES, OWN_ROW_MARKER, Posting, PostingIndex, ROW_COST_BYTES, RowKind, compute_tag,
    decode_postings, get_bucket, read_trailing_number,
};
use crate::error::Result;
use crate::{Direction, StoreView, decode_value};

/// What a page and an own record cost a search. Each may be a request to the object store, so one
/// search reads at most four.
const PAGE_COST_BYTES: usize = MAX_SEARCH_BYTES / 2;
const OWN_RECORD_COST_BYTES: usize = MAX_SEARCH_BYTES / 4;

pub struct PostingQuery<'a> {
    pub key: &'a [u8],
    pub items: Range<u64>,
    pub direction: Direction,
    /// At least 1.
    pub max_count: usize,
    pub is_selected: &'a dyn Fn(u64) -> bool,
}

/// Keys are stored as 32-bit hashes, so `items` may include those of another key.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct PostingMatches {
    pub items: Vec<u64>,
    /// Set, within the range, if the search stopped early. It continues with the items past this one.
    pub stopped_at: Option<u64>,
}

/// One item of a key, or a record with several.
#[derive(Clone, Copy)]
pub(super) enum KeyPart {
    Item(u64),
    Record(ArchivedPostings),
}

impl BucketContents {
    /// Returns the parts of `tag` in ascending order.
    pub(super) fn list_parts(&self, tag: u32) -> Vec<KeyPart> {
        let postings = self.postings.iter().filter(|posting| posting.get_tag() == tag);
        let records = self.own_records.iter().filter(|own| own.0 == tag);
        let mut parts = Vec::from_iter(postings.map(|posting| KeyPart::Item(posting.get_item())));
        parts.extend(records.map(|(_, own)| KeyPart::Record(*own)));
        parts.sort_by_key(|part| match part {
            KeyPart::Item(item) => *item,
            KeyPart::Record(own) => own.first_item,
        });
        parts
    }
}

impl PostingIndex {
    /// Returns the first matches of `query`, as many as a bounded amount of work finds.
    pub fn search(&self, view: &StoreView, query: &PostingQuery) -> Result<PostingMatches> {
        let (tag, matches) = (compute_tag(query.key), PostingMatches::default());
        let mut search = Search { view, query, tag, matches, byte_count: 0, previous_last_item: 0 };
        for kind in query.direction.orient([RowKind::Page, RowKind::Bucket, RowKind::Chunk].iter())
        {
            match kind {
                _ if query.items.is_empty() || search.matches.stopped_at.is_some() => {}
                RowKind::Chunk => {
                    let stored = self.read_chunks(view, self.full_chunk_count)?;
                    search.add_postings(stored.iter().chain(&self.pending));
                }
                _ => self.search_rows(*kind, &mut search)?,
            }
        }
        Ok(search.matches)
    }

    /// `kind` is `Page` or `Bucket`.
    fn search_rows(&self, kind: RowKind, search: &mut Search) -> Result<()> {
        let (view, tag, PostingQuery { items, direction, .. }) =
            (search.view, search.tag, search.query);
        let build_key = |last_item| self.build_key(kind, get_bucket(tag), last_item);
        // The range ends inside the first row whose last item is not below the range's last.
        let last_rows = view.scan(&build_key(items.end - 1), &build_key(u64::MAX), 1)?;
        let end = last_rows.first().map_or(items.end, |(key, _)| read_trailing_number(key) + 1);
        view.read_range(&build_key(items.start), &build_key(end), *direction, |rows| {
            for (key, row) in rows {
                let last_item = read_trailing_number(&key);
                if search.stop_if_exhausted(search.previous_last_item, last_item) {
                    break;
                }
                let (contents, byte_count) = self.read_bucket(view, kind, tag, last_item, &row)?;
                search.byte_count += match kind {
                    RowKind::Page => PAGE_COST_BYTES,
                    _ => byte_count,
                };
                search.add_parts(contents.list_parts(tag))?;
                search.previous_last_item = last_item;
            }
            Ok(())
        })?
    }

    /// Returns at least the part of `tag` in a `row` of the kind `Page` or `Bucket`, and the bytes read.
    pub(super) fn read_bucket(
        &self,
        view: &StoreView,
        kind: RowKind,
        tag: u32,
        last_item: u64,
        row: &[u8],
    ) -> Result<(BucketContents, usize)> {
        if let RowKind::Page = kind {
            let page: ArchivedPostings = decode_value(row);
            return Ok((page.read_contents(view)?, ROW_COST_BYTES + page.get_record_bytes()));
        }
        let mut contents = BucketContents::default();
        for posting in decode_postings(row).filter(|posting| posting.get_tag() == tag) {
            match posting.get_item() {
                OWN_ROW_MARKER => match self.read_own_row(view, tag, last_item)? {
                    OwnRow::Table(postings) => contents.postings = postings,
                    OwnRow::Archived(own) => contents.own_records.push((tag, own)),
                },
                _ => contents.postings.push(posting),
            }
        }
        let byte_count = ROW_COST_BYTES + row.len() + size_of_val(&contents.postings[..]);
        Ok((contents, byte_count))
    }
}

struct Search<'a> {
    view: &'a StoreView,
    query: &'a PostingQuery<'a>,
    tag: u32,
    matches: PostingMatches,
    byte_count: usize,
    /// Of the previous page or row.
    previous_last_item: u64,
}

impl Search<'_> {
    /// Returns whether the search has stopped. The next read is of the items above `covered_item`, up
    /// to `last_item`.
    fn stop_if_exhausted(&mut self, covered_item: u64, last_item: u64) -> bool {
        let item = match self.query.direction {
            Direction::Ascending => covered_item,
            Direction::Descending => last_item + 1,
        };
        // From an item outside the range, the next search would repeat this one or skip later items.
        if self.byte_count >= MAX_SEARCH_BYTES && self.query.items.contains(&item) {
            self.matches.stopped_at.get_or_insert(item);
        }
        self.matches.stopped_at.is_some()
    }

    /// The ascending `parts` follow all earlier ones in the query's direction.
    fn add_parts(&mut self, parts: Vec<KeyPart>) -> Result<()> {
        let Range { start, end } = self.query.items;
        for part in self.query.direction.orient(parts.into_iter()) {
            match part {
                KeyPart::Item(item) => self.add_item(item),
                KeyPart::Record(own) if own.last_item < start || own.first_item >= end => {}
                KeyPart::Record(own) => {
                    if self.stop_if_exhausted(own.first_item.saturating_sub(1), own.last_item) {
                        break;
                    }
                    self.byte_count += OWN_RECORD_COST_BYTES;
                    self.add_postings(own.read_contents(self.view)?.postings.iter());
                }
            }
        }
        Ok(())
    }

    /// Likewise for `postings`, of which each key's ascend.
    fn add_postings<'a>(&mut self, postings: impl DoubleEndedIterator<Item = &'a Posting>) {
        for posting in self.query.direction.orient(postings) {
            if posting.get_tag() == self.tag {
                self.add_item(posting.get_item());
            }
        }
    }

    fn add_item(&mut self, item: u64) {
        let (query, PostingMatches { items, stopped_at }) = (self.query, &mut self.matches);
        if stopped_at.is_none() && query.items.contains(&item) && (query.is_selected)(item) {
            match items.len() < query.max_count {
                true => items.push(item),
                false => *stopped_at = items.last().copied(),
            }
        }
    }
}
