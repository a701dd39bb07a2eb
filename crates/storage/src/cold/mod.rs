//! The part of the archive that has moved to the object store.
//!
//! The *manifest* is rows of the store's tables, one for each [`ColdSegment`]. Adding one advances the
//! archive's start in the same flush, so no file loses a byte before that row is durable. Offsets never
//! change: a record below the start is read from the objects that the manifest names.

mod cache;
mod health;
mod segment;
mod tier;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::encode;

pub(crate) use self::cache::PageSlot;
pub use self::health::ColdStatus;
pub(crate) use self::segment::{ColdPage, list_pages};
pub use self::segment::{ColdSegment, MAX_SEGMENT_BYTES};
pub use self::tier::{ColdError, ColdTier};
use crate::error::Result;
use crate::{RecordLocation, Store, StoreSnapshot, decode_value};

const TOTALS_KEY: &[u8] = b"\0storage/cold_totals";

/// Sums the manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ColdTotals {
    pub segment_count: u64,
    pub byte_count: u64,
}

impl Store {
    /// Returns whether `segment` starts at the archive's start, and leaves some of the archive.
    pub fn is_next_cold_segment(&self, segment: &ColdSegment) -> bool {
        let (offsets, local) = (segment.get_offsets(), self.get_local_offsets());
        !offsets.is_empty() && offsets.start == local.start && offsets.end < local.end
    }

    /// Adds to the manifest a segment whose object has been verified. Its local copy is deleted as
    /// [`Self::discard_archive_before`] describes.
    ///
    /// # Panics
    /// Unless [`Self::is_next_cold_segment`].
    pub fn add_cold_segment(&mut self, segment: &ColdSegment) {
        assert!(self.is_next_cold_segment(segment), "{segment:?} is not the next segment");
        let mut totals: ColdTotals =
            self.get(TOTALS_KEY).map_or_else(Default::default, |value| decode_value(&value));
        totals.segment_count += 1;
        totals.byte_count += segment.get_length();
        self.put(TOTALS_KEY, &encode(&totals));
        self.put(&segment.build_key(), &encode(segment));
        self.advance_archive_start(segment.get_offsets().end);
        self.get_flushed_snapshot().get_cold_tier().health.lock().totals = totals;
    }

    /// Returns whether all of the record stays local after the next flush. All replicas agree on that.
    pub fn is_record_local(&self, location: RecordLocation) -> bool {
        location.offset >= self.get_local_offsets().start
    }
}

impl StoreSnapshot {
    /// Blocks.
    pub fn list_cold_segments(&self) -> Result<Vec<ColdSegment>> {
        self.generation
            .get_tracker()
            .observe_result(segment::iterate_segments(&*self.tables, 0).collect())
    }

    /// Makes the tier's status show this flush's manifest. The scan reports an unreadable table.
    pub(crate) fn publish_cold_totals(&self) {
        if *self.archive_start > 0
            && let Ok(Some(value)) = self.try_get(TOTALS_KEY)
        {
            self.get_cold_tier().health.lock().totals = decode_value(&value);
        }
    }

    pub fn get_cold_tier(&self) -> &std::sync::Arc<ColdTier> {
        &self.generation.parent.cold_tier
    }

    /// Verifies the last pages of up to `segment_count` objects that end after `offset`, which finds each
    /// that is missing or truncated. Returns the offset for the next call, which is 0 after the last
    /// object. The tier's status shows the results.
    pub async fn sweep_cold_objects(self, mut offset: u64, segment_count: usize) -> u64 {
        let tier = self.get_cold_tier().clone();
        let list_segments = move || {
            let segments = segment::iterate_segments(&*self.tables, offset).take(segment_count);
            Vec::from_iter(segments.map_while(Result::ok))
        };
        let segments = tier.host.run_blocking(list_segments).await;
        let is_last_step = segments.len() < segment_count;
        for segment in segments {
            let index = (segment.get_length().saturating_sub(1) / segment::PAGE_BYTES) as usize;
            let (end, page) =
                (segment.get_offsets().end, ColdPage { segment: segment.into(), index });
            if let Err(ColdError::Unavailable { .. }) = tier.download_pages(vec![page]).await {
                return offset;
            }
            offset = end;
        }
        if is_last_step { 0 } else { offset }
    }

    /// Downloads and verifies one page, which `random` selects by its offset. The tier's status shows
    /// the result.
    pub async fn probe_cold_page(self, random: u64) {
        let tier = self.get_cold_tier().clone();
        let byte_count = tier.get_status().totals.byte_count.min(*self.archive_start);
        let Some(distance) = random.checked_rem(byte_count) else { return };
        let offset = *self.archive_start - 1 - distance;
        let pages = tier.host.run_blocking(move || list_pages(&*self.tables, offset..offset + 1));
        if let Ok(pages @ [_]) = pages.await.as_deref() {
            _ = tier.download_pages(pages.to_vec()).await;
        }
    }
}
