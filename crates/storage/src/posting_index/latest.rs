//! Finds the latest item of each of many keys, for about the work of one search.

use std::collections::BTreeMap;

use super::{
    MAX_SEARCH_BYTES, OWN_ROW_MARKER, PostingIndex, ROW_COST_BYTES, RowKind, compute_tag,
    decode_postings, get_bucket, read_trailing_number,
};
use crate::error::Result;
use crate::{Direction, StoreView};

impl PostingIndex {
    /// Examines the partial batch, and for each key as many recent batches as its share of the work
    /// allows. As in a search, an item may be that of another key.
    pub fn find_latest_items(
        &self,
        view: &StoreView,
        keys: &[impl AsRef<[u8]>],
    ) -> Result<Vec<Option<u64>>> {
        let tags = Vec::from_iter(keys.iter().map(|key| compute_tag(key.as_ref())));
        let mut items = BTreeMap::from_iter(tags.iter().map(|tag| (*tag, None)));
        for posting in self.read_chunks(view, self.full_chunk_count)?.iter().chain(&self.pending) {
            if let Some(item) = items.get_mut(&posting.get_tag()) {
                *item = Some(posting.get_item());
            }
        }
        let find_older =
            |tag| self.find_latest_in_batches(view, tag, MAX_SEARCH_BYTES / tags.len());
        tags.iter()
            .map(|tag| items[tag].map_or_else(|| find_older(*tag), |item| Ok(Some(item))))
            .collect()
    }

    fn find_latest_in_batches(
        &self,
        view: &StoreView,
        tag: u32,
        max_bytes: usize,
    ) -> Result<Option<u64>> {
        let build_key = |last_item| self.build_key(RowKind::Bucket, get_bucket(tag), last_item);
        let find_item = |row: &[u8]| {
            decode_postings(row)
                .rfind(|posting| posting.get_tag() == tag)
                .map(|posting| posting.get_item())
        };
        view.read_range(&build_key(0), &build_key(u64::MAX), Direction::Descending, |rows| {
            let mut byte_count = 0;
            for (key, row) in rows {
                match find_item(&row) {
                    Some(OWN_ROW_MARKER) => {
                        let own_key = self.build_key(RowKind::Own, tag, read_trailing_number(&key));
                        return Ok(view.get(&own_key)?.and_then(|row| find_item(&row)));
                    }
                    None if byte_count < max_bytes => byte_count += ROW_COST_BYTES + row.len(),
                    item => return Ok(item),
                }
            }
            Ok(None)
        })?
    }
}
