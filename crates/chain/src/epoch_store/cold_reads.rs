//! Reads of the archive that may need the object store. They wait for it outside the read queue, under
//! permits of their own, so a store that is slow or down delays no other read.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_runtime::{FairSemaphore, FairSemaphoreLimits};
use buttonwood_storage::{ArchiveReader, ColdError, StorageError};

use super::{BULK_READ_LIMITS, EpochStore, LOOKUP_COST};
use crate::state::{ChainSnapshot, EpochSource, report_read_failure};

/// A read holds a permit, and its pages, from its first download to its end. The costs count reads.
const FETCH_LIMITS: FairSemaphoreLimits = FairSemaphoreLimits {
    permit_count: 32,
    permits_per_party: 8,
    party_cost: 1_024,
    total_cost: 8_192,
    quantum: 1,
};

pub(super) struct ColdReadLimits {
    fetches: FairSemaphore,
    /// As `bulk_reads`, for the pages of epochs that start in the object store.
    pub pages: FairSemaphore,
    /// Likewise, for the calls of statements.
    pub statements: FairSemaphore,
}

impl Default for ColdReadLimits {
    fn default() -> Self {
        Self {
            fetches: FairSemaphore::new(FETCH_LIMITS),
            pages: FairSemaphore::new(BULK_READ_LIMITS),
            statements: FairSemaphore::new(BULK_READ_LIMITS),
        }
    }
}

impl EpochStore {
    pub(super) fn get_cold_read_limits(&self) -> &ColdReadLimits {
        self.cold_read_limits.get_or_init(Box::default)
    }

    /// [`Self::run_work`] for `read`, which reads `archive` or its clones. It runs again after each download.
    pub async fn read_archive<T: Send + 'static>(
        &self,
        client: ClientId,
        cost: Duration,
        archive: ArchiveReader,
        read: impl FnOnce() -> Result<T, ApiError> + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        let acquire_permit =
            async { self.get_cold_read_limits().fetches.acquire_permit(client.0, 1).await };
        let run_read = move || self.run_work(client, cost, read.clone());
        archive.repeat_read(acquire_permit, run_read).await.map_err(|error| {
            let code = match error {
                ColdError::TooManyReads => ErrorCode::Overloaded,
                _ => ErrorCode::Unavailable,
            };
            ApiError::new(code, format!("chain {}: {}", self.chain.id, error.describe_for_client()))
        })?
    }

    /// [`Self::read_archive`] for the epochs of `source`.
    pub async fn read_source<T: Send + 'static>(
        &self,
        client: ClientId,
        cost: Duration,
        source: EpochSource,
        read: impl FnOnce(EpochSource) -> Result<T, ApiError> + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        match source.get_cold_archive().cloned() {
            Some(archive) => self.read_archive(client, cost, archive, move || read(source)).await,
            None => self.run_work(client, cost, move || read(source)).await,
        }
    }

    /// [`Self::read_snapshot`] for a `read` that also reads the snapshot's archive.
    pub async fn read_archived_snapshot<T: Send + 'static>(
        &self,
        client: ClientId,
        lookup_count: usize,
        read: impl FnOnce(&Arc<ChainSnapshot>) -> Result<T, StorageError> + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        let read_locally = read.clone();
        let attempt = self.read_snapshot(client, lookup_count, |state| match read_locally(state) {
            Err(StorageError::NotFetched) => Ok(Err(ChainSnapshot::clone(state))),
            result => result.map(Ok),
        });
        let mut snapshot = match attempt.await? {
            Ok(output) => return Ok(output),
            Err(snapshot) => snapshot,
        };
        let (archive, snapshot) = (snapshot.view.share_archive(), Arc::new(snapshot));
        let read = move || read(&snapshot).map_err(report_read_failure);
        self.read_archive(client, LOOKUP_COST * lookup_count as u32, archive, read).await
    }
}
