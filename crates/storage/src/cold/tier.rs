//! [`ColdTier`]: a replica's requests to its object store. Each has a timeout, and each read is verified.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_runtime::{Host, ObjectStore};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::cache::PageCache;
use super::health::ColdHealth;
use super::{ColdPage, ColdSegment, ColdStatus, PageSlot};

/// For a client's read, so it is below the timeout of the client's call.
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// After a read has failed, callers wait only this long. Their downloads go on, and the first that
/// succeeds ends that.
const OUTAGE_PAGE_TIMEOUT: Duration = Duration::from_millis(250);
/// The store reports no progress, so a whole object gets 1.5 times as long as the last one took, even if
/// that timed out, but at least this.
const MIN_SEGMENT_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_PAGES_PER_REQUEST: usize = 8;
const MAX_CONCURRENT_READS: usize = 64;
/// The cache is emptied one to two times this long after its last use.
const CACHE_EXPIRY_INTERVAL: Duration = Duration::from_secs(3);
const HASH_COST_PER_BYTE: Duration = Duration::from_nanos(2);

/// Each variant with a `String` holds the object's name.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ColdError {
    #[error(
        "history has moved to an object store, but this replica has no object_store configured"
    )]
    NotConfigured,
    #[error("object {0} is missing from the object store")]
    Missing(String),
    #[error("object {0} in the object store does not have the expected contents")]
    Altered(String),
    #[error("a request to the object store for object {name} failed: {cause}")]
    Unavailable { name: String, cause: String },
    #[error("this client has too many reads waiting for the object store")]
    TooManyReads,
}

impl ColdError {
    /// Leaves out the store's own message, which names its address and bucket.
    pub fn describe_for_client(&self) -> String {
        match self {
            Self::Unavailable { name, .. } => {
                format!("the object store is unavailable, and this call needs its object {name}")
            }
            error => error.to_string(),
        }
    }
}

/// The timeout of the next transfer of a whole object in one direction.
#[derive(Default)]
struct SegmentTimeout(Mutex<Duration>);

impl SegmentTimeout {
    async fn run_transfer<F: Future>(&self, transfer: impl FnOnce(Duration) -> F) -> F::Output {
        let (start_time, timeout) = (Instant::now(), MIN_SEGMENT_TIMEOUT.max(*self.0.lock()));
        let result = transfer(timeout).await;
        *self.0.lock() = ColdTier::MAX_SEGMENT_TIMEOUT.min(start_time.elapsed() * 3 / 2);
        result
    }
}

pub struct ColdTier {
    pub(super) host: Host,
    pub(super) health: Mutex<ColdHealth>,
    cache: Mutex<PageCache>,
    read_permits: Semaphore,
    upload_timeout: SegmentTimeout,
    download_timeout: SegmentTimeout,
}

impl ColdTier {
    pub const MAX_SEGMENT_TIMEOUT: Duration = Duration::from_secs(300);

    /// Uses the object store of `host`, which may have none.
    pub fn new(host: Host) -> Arc<Self> {
        let (health, cache, upload_timeout, download_timeout) = Default::default();
        let read_permits = Semaphore::new(MAX_CONCURRENT_READS);
        Arc::new(Self { host, health, cache, read_permits, upload_timeout, download_timeout })
    }

    pub fn get_status(&self) -> ColdStatus {
        self.health.lock().build_status(self.host.get_object_store().is_some())
    }

    /// Reports why history cannot move to the store, until the next call.
    pub fn record_upload(&self, failure: Option<String>) {
        self.health.lock().record_upload(failure);
    }

    async fn run_request<T, F: Future<Output = io::Result<T>>>(
        &self,
        segment: &ColdSegment,
        duration: Duration,
        request: impl FnOnce(Arc<dyn ObjectStore>, String) -> F,
    ) -> Result<T, ColdError> {
        let store = self.host.get_object_store().ok_or(ColdError::NotConfigured)?;
        let name = segment.get_object_name();
        let cause = match timeout(duration, request(store.clone(), name.clone())).await {
            Ok(Ok(output)) => return Ok(output),
            Ok(Err(error)) => match error.kind() {
                ErrorKind::NotFound => return Err(ColdError::Missing(name)),
                ErrorKind::UnexpectedEof => return Err(ColdError::Altered(name)),
                _ => error.to_string(),
            },
            Err(_) => format!("no response within {} s", duration.as_secs()),
        };
        Err(ColdError::Unavailable { name, cause })
    }

    async fn read_range(
        &self,
        segment: &ColdSegment,
        range: Range<u64>,
        duration: Duration,
    ) -> Result<Bytes, ColdError> {
        let read = |store: Arc<dyn ObjectStore>, name: String| async move {
            let _permit = self.read_permits.acquire().await;
            store.read_range(&name, range).await
        };
        self.run_request(segment, duration, read).await
    }

    /// Succeeds without a comparison if the object exists.
    pub async fn upload_segment(
        &self,
        segment: &ColdSegment,
        bytes: Bytes,
    ) -> Result<(), ColdError> {
        let create = |store: Arc<dyn ObjectStore>, name: String| async move {
            // For a write, `NotFound` is about the bucket.
            store.create_object(&name, bytes).await.map_err(io::Error::other)
        };
        self.upload_timeout.run_transfer(|timeout| self.run_request(segment, timeout, create)).await
    }

    /// Returns the whole object, verified.
    pub async fn download_segment(&self, segment: &ColdSegment) -> Result<Bytes, ColdError> {
        let read = |timeout| self.read_range(segment, 0..segment.get_length(), timeout);
        let bytes = self.download_timeout.run_transfer(read).await?;
        let (cost, segment) = (HASH_COST_PER_BYTE * bytes.len() as u32, segment.clone());
        let verify = move || match segment.has_contents(&bytes) {
            true => Ok(bytes),
            false => Err(ColdError::Altered(segment.get_object_name())),
        };
        self.host.run_computation(cost, verify).await
    }

    /// Downloads consecutive `pages` of one object, and records the result in the status.
    pub(super) async fn download_pages(
        &self,
        pages: Vec<ColdPage>,
    ) -> Result<Vec<Bytes>, ColdError> {
        let (first, pages) = (pages[0].clone(), Arc::new(pages));
        let range = first.get_object_range().start..pages[pages.len() - 1].get_object_range().end;
        let result = match self.read_range(&first.segment, range, PAGE_TIMEOUT).await {
            Ok(bytes) => {
                let pages = pages.clone();
                self.host.run_blocking(move || split_verified_pages(&pages, bytes)).await
            }
            Err(error) => Err((first, error)),
        };
        let mut health = self.health.lock();
        match result {
            Ok(contents) => {
                health.record_success(&pages);
                Ok(contents)
            }
            Err((page, error)) => {
                health.record_failure(page, error.clone());
                Err(error)
            }
        }
    }

    /// Reads again each page whose failure the status shows, which clears a problem that has ended.
    pub async fn retry_failed_pages(&self) {
        let pages = self.health.lock().list_failed_pages();
        for page in pages {
            _ = self.download_pages(vec![page]).await;
        }
    }

    pub(crate) fn get_cached_slot(&self, page: &ColdPage) -> Option<PageSlot> {
        self.cache.lock().get_slot(page.get_offsets().start)
    }

    /// Returns a slot for each of the ascending `pages`, and starts the downloads that no other reader
    /// has started. Each runs to its end, and holds a clone of `permit` until then.
    pub(crate) fn start_downloads(
        self: &Arc<Self>,
        pages: &[ColdPage],
        permit: impl Clone + Send + 'static,
    ) -> Vec<PageSlot> {
        let (mut cache, mut absent_pages) = (self.cache.lock(), Vec::new());
        let slots = Vec::from_iter(pages.iter().map(|page| {
            cache.get_slot(page.get_offsets().start).unwrap_or_else(|| {
                let slot = PageSlot::default();
                cache.insert_slot(page.get_offsets().start, slot.clone());
                absent_pages.push((page.clone(), slot.clone()));
                slot
            })
        }));
        if !std::mem::replace(&mut cache.has_expiry_task, true) {
            tokio::spawn(self.clone().expire_cache());
        }
        let runs = absent_pages.chunk_by(|left, right| left.0.is_followed_by(&right.0));
        for request in runs.flat_map(|run| run.chunks(MAX_PAGES_PER_REQUEST)) {
            let (pages, slots): (Vec<_>, Vec<_>) = request.iter().cloned().unzip();
            let (tier, permit) = (self.clone(), permit.clone());
            tokio::spawn(async move {
                let result = tier.download_pages(pages).await;
                for (index, slot) in slots.iter().enumerate() {
                    _ = slot.set(result.as_ref().map(|it| it[index].clone()).map_err(Clone::clone));
                }
                drop(permit);
            });
        }
        slots
    }

    /// Waits for the download of `page` into `slot`.
    pub(crate) async fn wait_for_page(
        &self,
        page: &ColdPage,
        slot: &PageSlot,
    ) -> Result<Bytes, ColdError> {
        if !self.health.lock().has_unanswered_read() {
            return slot.wait().await.clone();
        }
        timeout(OUTAGE_PAGE_TIMEOUT, slot.wait()).await.cloned().unwrap_or_else(|_| {
            let (name, cause) =
                (page.segment.get_object_name(), "an earlier request has failed".to_owned());
            Err(ColdError::Unavailable { name, cause })
        })
    }

    async fn expire_cache(self: Arc<Self>) {
        while !self.cache.lock().clear_if_unused() {
            sleep(CACHE_EXPIRY_INTERVAL).await;
        }
    }
}

/// Copies each page, so that a cached one does not keep the whole response in memory.
fn split_verified_pages(
    pages: &[ColdPage],
    bytes: Bytes,
) -> Result<Vec<Bytes>, (ColdPage, ColdError)> {
    let mut chunks = bytes.chunks(super::segment::PAGE_BYTES as usize);
    let verify_page = |page: &ColdPage| match chunks.next() {
        Some(chunk) if page.has_contents(chunk) => Ok(Bytes::copy_from_slice(chunk)),
        _ => Err((page.clone(), ColdError::Altered(page.segment.get_object_name()))),
    };
    pages.iter().map(verify_page).collect()
}
