//! Finds the latest item of each of many keys, for about the work of one search.

use std::collections::BTreeMap;

use super::search::KeyPart;
use super::{
    MAX_SEARCH_BYTES, PostingIndex, PostingMatches, RowKind, compute_tag, get_bucket,
    read_trailing_number,
};
use crate::error::Result;
use crate::{Direction, StoreView};

fn build_match(item: Option<u64>) -> PostingMatches {
    PostingMatches { items: Vec::from_iter(item), stopped_at: None }
}

impl PostingIndex {
    /// Examines all items from `first_required_item` on, and for each key as many earlier ones as its
    /// share of the work allows. A key has at most one match, which as in a search may be another key's.
    /// `stopped_at` is set only for a key without a match, whose earlier items were not all examined.
    pub fn find_latest_items(
        &self,
        view: &StoreView,
        keys: &[impl AsRef<[u8]>],
        first_required_item: u64,
    ) -> Result<Vec<PostingMatches>> {
        let tags = Vec::from_iter(keys.iter().map(|key| compute_tag(key.as_ref())));
        let mut items = BTreeMap::from_iter(tags.iter().map(|tag| (*tag, None)));
        for posting in self.read_chunks(view, self.full_chunk_count)?.iter().chain(&self.pending) {
            if let Some(item) = items.get_mut(&posting.get_tag()) {
                *item = Some(posting.get_item());
            }
        }
        let find_older = |tag| {
            self.find_latest_in_batches(
                view,
                tag,
                first_required_item,
                MAX_SEARCH_BYTES / tags.len(),
            )
        };
        tags.iter()
            .map(|tag| {
                items[tag].map_or_else(|| find_older(*tag), |item| Ok(build_match(Some(item))))
            })
            .collect()
    }

    fn find_latest_in_batches(
        &self,
        view: &StoreView,
        tag: u32,
        first_required_item: u64,
        max_bytes: usize,
    ) -> Result<PostingMatches> {
        let mut byte_count = 0;
        for kind in [RowKind::Bucket, RowKind::Page] {
            let [start, end] =
                [0, u64::MAX].map(|item| self.build_key(kind, get_bucket(tag), item));
            let mut stopped_at = None;
            let part = view.read_range(&start, &end, Direction::Descending, |rows| {
                for (key, row) in rows {
                    let last_item = read_trailing_number(&key);
                    if byte_count > max_bytes && last_item < first_required_item {
                        stopped_at = Some(last_item + 1);
                        break;
                    }
                    let (contents, read_bytes) =
                        self.read_bucket(view, kind, tag, last_item, &row)?;
                    byte_count += read_bytes;
                    if let Some(part) = contents.list_parts(tag).pop() {
                        return Ok(Some(part));
                    }
                }
                Result::Ok(None)
            })??;
            match part {
                Some(KeyPart::Item(item)) => return Ok(build_match(Some(item))),
                Some(KeyPart::Record(own)) => {
                    let posting = own.read_contents(view)?.postings.pop();
                    return Ok(build_match(posting.map(|it| it.get_item())));
                }
                None if stopped_at.is_some() => {
                    return Ok(PostingMatches { items: Vec::new(), stopped_at });
                }
                None => {}
            }
        }
        Ok(build_match(None))
    }
}
