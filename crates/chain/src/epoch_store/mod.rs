//! [`EpochStore`]: what readers see of a chain during one term. It only follows the sequencer's
//! certification. Every call that reads the disk is queued for its client, and every error is
//! retriable.

mod caches;
mod cold_reads;
mod credit_waits;
mod entries;
mod exit_history;
mod height_cache;
mod height_waits;
mod history;
mod migration;
mod operation_search;
mod queue;
mod read_threads;
mod recent_epochs;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::Height;
use buttonwood_runtime::{FairLockGuard, FairSemaphore, FairSemaphoreLimits};
use buttonwood_storage::{StorageError, StoreView};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::caches::Caches;
use self::cold_reads::ColdReadLimits;
use self::credit_waits::CreditWaits;
use self::height_waits::HeightWaits;
use self::queue::ReadQueue;
use self::read_threads::ReadThreads;
pub use self::read_threads::is_on_read_thread;
use crate::certification::Certification;
use crate::chain::Chain;
use crate::state::{ChainMachine, ChainSnapshot, report_read_failure};

/// A read that is not in the block cache takes about this long.
const LOOKUP_COST: Duration = Duration::from_micros(10);
/// A call with more look-ups is split into reads of this many, between which other clients are served.
pub const MAX_READ_LOOKUPS: usize = 100;
/// Bounds the memory of the calls that assemble megabytes from many reads. The costs count calls.
const BULK_READ_LIMITS: FairSemaphoreLimits = FairSemaphoreLimits {
    permit_count: 8,
    permits_per_party: 2,
    party_cost: 1_024,
    total_cost: 8_192,
    quantum: 1,
};

pub struct EpochStore {
    chain: Arc<Chain>,
    certification: watch::Receiver<Certification>,
    /// Why the hub refuses the next epoch.
    refusal: watch::Receiver<Option<String>>,
    queue: ReadQueue<ChainSnapshot>,
    bulk_reads: FairSemaphore,
    cold_read_limits: OnceLock<Box<ColdReadLimits>>,
    caches: Mutex<Caches>,
    height_waits: HeightWaits,
    pub credit_waits: CreditWaits,
    pub read_threads: ReadThreads,
}

impl EpochStore {
    pub fn start(
        chain: Arc<Chain>,
        certification: watch::Receiver<Certification>,
        refusal: watch::Receiver<Option<String>>,
    ) -> Arc<Self> {
        let sources = (chain.replica.clone(), certification.clone());
        let queue = ReadQueue::start(chain.context.get_host(), move || {
            let (replica, certification) = sources.clone();
            async move {
                let state = replica.lock_state().await;
                let certification = certification.borrow();
                let get_certificate = |height| certification.get_certificate(height).cloned();
                ChainSnapshot::capture(&state, get_certificate)
            }
        });
        let (bulk_reads, caches) =
            (FairSemaphore::new(BULK_READ_LIMITS), Mutex::new(Caches::new()));
        let cold_read_limits = OnceLock::new();
        Arc::new(Self {
            chain,
            certification,
            refusal,
            queue,
            bulk_reads,
            cold_read_limits,
            caches,
            height_waits: HeightWaits::default(),
            credit_waits: CreditWaits::default(),
            read_threads: ReadThreads::new(),
        })
    }

    pub fn get_certification(&self) -> watch::Ref<'_, Certification> {
        self.certification.borrow()
    }

    pub fn get_certified_height(&self) -> Height {
        self.get_certification().get_certified_height()
    }

    pub async fn wait_until_certified(&self, height: Height) {
        if self.get_certified_height() < height {
            let signal = self.height_waits.register_height(height);
            // Read again, so that the certificate is in one of the two. The term's end cancels the caller.
            if self.get_certified_height() < height {
                signal.wait().await;
            }
        }
    }

    /// [`Self::wait_until_certified`] for a read, which fails at once while the hub refuses the chain.
    pub async fn wait_until_readable(&self, height: Height) -> Result<(), ApiError> {
        if self.get_certified_height() >= height {
            return Ok(());
        }
        let mut refusal = self.refusal.clone();
        tokio::select! {
            biased;
            () = self.wait_until_certified(height) => Ok(()),
            Ok(cause) = refusal.wait_for(Option::is_some) => {
                let (chain, cause) = (self.chain.id, cause.as_deref().unwrap_or_default());
                let message = format!("epoch {height} of chain {chain} is not certified: {cause}");
                Err(ApiError::new(ErrorCode::ChainStopped, message))
            }
        }
    }

    /// Runs about `lookup_count` look-ups on a snapshot of all that was applied before this call.
    pub async fn read_snapshot<T: Send + 'static>(
        &self,
        client: ClientId,
        lookup_count: usize,
        read: impl FnOnce(&Arc<ChainSnapshot>) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let cost = LOOKUP_COST * lookup_count.max(1) as u32;
        self.queue.run_read(client, cost, |state| read(state).map_err(report_read_failure)).await
    }

    /// Runs `work`, which takes about `cost`, in the client's queue.
    pub async fn run_work<T: Send + 'static>(
        &self,
        client: ClientId,
        cost: Duration,
        work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.queue.run_work(client, cost, work).await
    }

    /// Reads a Merkle map, whose latest nodes are only in the machine. `copy_map` must not do IO.
    pub async fn read_map<M: Send + 'static, T: Send + 'static>(
        &self,
        client: ClientId,
        lookup_count: usize,
        copy_map: impl FnOnce(&mut ChainMachine) -> M,
        read: impl FnOnce(M, &StoreView) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let _guard = self.acquire_bulk_permit(client).await?;
        let mut state = self.chain.replica.lock_state().await;
        let (map, view) = (copy_map(&mut state.machine), state.store.get_view());
        drop(state);
        self.run_work(client, LOOKUP_COST * lookup_count as u32, move || read(map, &view)).await
    }

    pub async fn acquire_bulk_permit(&self, client: ClientId) -> Result<FairLockGuard, ApiError> {
        acquire_permit(&self.bulk_reads, client).await
    }
}

async fn acquire_permit(
    bulk_reads: &FairSemaphore,
    client: ClientId,
) -> Result<FairLockGuard, ApiError> {
    let message = "this client has too many large reads waiting at the chain";
    let guard = bulk_reads.acquire_permit(client.0, 1).await;
    guard.ok_or_else(|| ApiError::new(ErrorCode::Overloaded, message))
}
