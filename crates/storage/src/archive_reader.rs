//! [`ArchiveReader`]: reads records from the archive's files, or from verified pages of its objects.
//!
//! A read never waits for the object store. If it lacks pages, it fails with
//! [`StorageError::NotFetched`]. [`ArchiveReader::repeat_read`] then downloads them, on no thread and
//! under no lock, and runs the read again.

use std::collections::BTreeMap;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;

use crate::cold::{ColdPage, list_pages};
use crate::error::{Result, StorageError};
use crate::{ColdError, RecordLocation, StoreSnapshot};

/// After this many fetches, a reader fetches whole records, which bounds its round trips.
const MAX_PARTIAL_FETCHES: u32 = 5;
/// A sequential reader keeps about this much ahead of itself, in steps of `READ_AHEAD_STEP_BYTES`.
const READ_AHEAD_BYTES: u64 = 3 << 20;
const READ_AHEAD_STEP_BYTES: u64 = 1 << 20;

/// Reads archive records, flushed or not, from any thread and without the `Store`. It and its clones
/// keep every page that they have needed, so each call gets a reader of its own.
#[derive(Clone)]
pub struct ArchiveReader {
    /// Its manifest covers all that is below its start.
    flushed: StoreSnapshot,
    /// `None` while the whole archive is local.
    cold_pages: Option<Arc<Mutex<ReaderPages>>>,
}

#[derive(Default)]
struct ReaderPages {
    /// By their offsets, as are the next two.
    fetched: BTreeMap<u64, Bytes>,
    missing: BTreeMap<u64, ColdPage>,
    read_ahead: BTreeMap<u64, ColdPage>,
    is_sequential: bool,
    fetch_count: u32,
}

impl StoreSnapshot {
    pub(crate) fn get_archive(&self) -> ArchiveReader {
        let cold_pages = (*self.archive_start > 0).then(Arc::default);
        ArchiveReader { flushed: self.clone(), cold_pages }
    }
}

impl ArchiveReader {
    /// Returns whether a read of the record may need the object store.
    pub fn is_record_cold(&self, location: RecordLocation) -> bool {
        location.offset < *self.flushed.archive_start
    }

    /// Makes each read prefetch the objects that follow its record.
    pub fn enable_read_ahead(&self) {
        self.cold_pages.iter().for_each(|pages| pages.lock().is_sequential = true);
    }

    /// Returns the record's bytes. A corrupt block is reported as the store's damage, so the read
    /// can succeed once a replica has repaired it.
    pub fn try_read_record(&self, location: RecordLocation) -> Result<Vec<u8>> {
        self.try_read_range(location, 0..location.get_length())
    }

    /// Likewise returns `range` of the record's bytes, at a cost that follows the range.
    pub fn try_read_range(&self, location: RecordLocation, range: Range<usize>) -> Result<Vec<u8>> {
        let archive = &self.flushed.generation.archive;
        archive.read_range_with(location, range, |offsets| {
            let local_start = (*self.flushed.archive_start).clamp(offsets.start, offsets.end);
            if local_start == offsets.start {
                return archive.read_block_bytes(offsets);
            }
            let mut bytes = self.read_cold_bytes(offsets.start..local_start, location)?;
            if local_start < offsets.end {
                bytes.extend(archive.read_block_bytes(local_start..offsets.end)?);
            }
            Ok(bytes)
        })
    }

    /// For a local record without which the state cannot be loaded or advanced. Panics on a failure.
    pub fn read_record(&self, location: RecordLocation) -> Vec<u8> {
        self.flushed.generation.get_tracker().stop_on_failure(self.try_read_record(location))
    }

    fn list_pages(&self, offsets: Range<u64>) -> Result<Vec<(u64, ColdPage)>> {
        let pages = list_pages(&*self.flushed.tables, offsets);
        let pages = self.flushed.generation.get_tracker().observe_result(pages)?;
        Ok(pages.into_iter().map(|page| (page.get_offsets().start, page)).collect())
    }

    /// `offsets` are in the record at `location`, and below the archive's start.
    fn read_cold_bytes(&self, offsets: Range<u64>, location: RecordLocation) -> Result<Vec<u8>> {
        let mut state = self.cold_pages.as_ref().expect("the start is above 0").lock();
        let (tier, pages) = (self.flushed.get_cold_tier(), self.list_pages(offsets.clone())?);
        // The segments are contiguous from the first one up to the archive's start.
        if pages.first().is_none_or(|(start, _)| *start > offsets.start) {
            return Err(StorageError::Discarded { offset: offsets.start });
        }
        if state.is_sequential {
            let end = (offsets.end + READ_AHEAD_BYTES).next_multiple_of(READ_AHEAD_STEP_BYTES);
            state.read_ahead.extend(self.list_pages(offsets.end..end)?);
        }
        let mut bytes = Vec::with_capacity((offsets.end - offsets.start) as usize);
        for (start, page) in pages {
            let get_cached = || tier.get_cached_slot(&page)?.get()?.clone().ok();
            let Some(contents) = state.fetched.get(&start).cloned().or_else(get_cached) else {
                state.missing.insert(start, page);
                continue;
            };
            let end = contents.len().min((offsets.end - start) as usize);
            bytes.extend_from_slice(&contents[offsets.start.saturating_sub(start) as usize..end]);
            state.fetched.insert(start, contents);
        }
        if bytes.len() as u64 == offsets.end - offsets.start {
            return Ok(bytes);
        }
        if state.fetch_count >= MAX_PARTIAL_FETCHES {
            let mut pages = self.list_pages(location.offset..location.get_end_offset())?;
            pages.retain(|(start, _)| !state.fetched.contains_key(start));
            state.missing.extend(pages);
        }
        Err(StorageError::NotFetched)
    }

    fn has_pages_to_fetch(&self) -> bool {
        self.has_missing_pages()
            || self.cold_pages.as_ref().is_some_and(|state| !state.lock().read_ahead.is_empty())
    }

    fn has_missing_pages(&self) -> bool {
        self.cold_pages.as_ref().is_some_and(|state| !state.lock().missing.is_empty())
    }

    /// Downloads the pages that the reads so far have lacked, and returns whether there were any. It
    /// also starts the read-ahead.
    async fn fetch_missing_pages(
        &self,
        permit: impl Clone + Send + 'static,
    ) -> std::result::Result<bool, ColdError> {
        let Some(state) = &self.cold_pages else { return Ok(false) };
        let [missing, read_ahead] = {
            let ReaderPages { missing, read_ahead, .. } = &mut *state.lock();
            [missing, read_ahead].map(|pages| Vec::from_iter(std::mem::take(pages).into_values()))
        };
        let [slots, _] = [&missing, &read_ahead].map(|pages| match pages.is_empty() {
            true => Vec::new(),
            false => self.flushed.get_cold_tier().start_downloads(pages, permit.clone()),
        });
        for (page, slot) in missing.iter().zip(slots) {
            let contents = self.flushed.get_cold_tier().wait_for_page(page, &slot).await?;
            state.lock().fetched.insert(page.get_offsets().start, contents);
        }
        state.lock().fetch_count += 1;
        Ok(!missing.is_empty())
    }

    /// Runs `read`, which uses this reader or its clones, until it lacks no page. `acquire_permit` is
    /// first polled when a download is due, and returns `None` to refuse it. Each download holds the
    /// permit, even if the call is cancelled.
    pub async fn repeat_read<F: Future, P: Send + Sync + 'static>(
        &self,
        acquire_permit: impl Future<Output = Option<P>>,
        mut read: impl FnMut() -> F,
    ) -> std::result::Result<F::Output, ColdError> {
        let mut output = read().await;
        if !self.has_pages_to_fetch() {
            return Ok(output);
        }
        let permit = Arc::new(if self.has_missing_pages() {
            acquire_permit.await.ok_or(ColdError::TooManyReads)?
        } else {
            // Only the read-ahead is left, which is not worth a wait.
            let Some(permit) = acquire_permit.now_or_never().flatten() else { return Ok(output) };
            permit
        });
        while Box::pin(self.fetch_missing_pages(permit.clone())).await? {
            output = read().await;
        }
        Ok(output)
    }

    /// [`Self::repeat_read`] on the caller's thread and without a permit, for rare reads that no client causes.
    pub async fn fetch_and_read<T>(&self, read: impl Fn() -> Result<T>) -> Result<T> {
        self.repeat_read(ready(Some(())), || ready(read())).await?
    }
}
