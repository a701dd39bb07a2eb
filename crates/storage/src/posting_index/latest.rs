//! Finds the latest item of each of many keys, for about the work of one search.

use std::collections::BTreeMap;

use super::search::KeyPart;
use super::{
    MAX_SEARCH_BYTES, PostingIndex, RowKind, compute_tag, get_bucket, read_trailing_number,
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
        let mut byte_count = 0;
        for kind in [RowKind::Bucket, RowKind::Page] {
            let [start, end] =
                [0, u64::MAX].map(|item| self.build_key(kind, get_bucket(tag), item));
            let part = view.read_range(&start, &end, Direction::Descending, |rows| {
                while byte_count <= max_bytes
                    && let Some((key, row)) = rows.next()
                {
                    let (contents, read_bytes) =
                        self.read_bucket(view, kind, tag, read_trailing_number(&key), &row)?;
                    byte_count += read_bytes;
                    if let Some(part) = contents.list_parts(tag).pop() {
                        return Ok(Some(part));
                    }
                }
                Result::Ok(None)
            })??;
            match part {
                Some(KeyPart::Item(item)) => return Ok(Some(item)),
                Some(KeyPart::Record(own)) => {
                    return Ok(own.read_contents(view)?.postings.pop().map(|it| it.get_item()));
                }
                None => {}
            }
        }
        Ok(None)
    }
}
