//! Access to certified epochs: recent ones from memory, and older ones from the archive, in part or
//! rebuilt whole.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Certificate, Height};
use buttonwood_storage::{ArchiveReader, RecordLocation};
use tokio::sync::OnceCell;

use super::Sequencer;
use super::retirement::lacks_retirement_proof;
use crate::EpochCache;
use crate::service::MAX_TURN_LOOKUPS;
use crate::state::tables::{self, EpochLocation, decode_value};
use crate::state::{ArchivedEpoch, Epoch, EpochReader, State, report_read_failure};

/// An epoch in memory takes about three times its witness.
const MAX_CACHED_WITNESS_BYTES: usize = 16 << 20;
/// Two slots of the fixed cadence, and a margin.
const MAX_RECENT_AGE_MS: u64 = 25_000;
const ARCHIVE_READ_COST: Duration = Duration::from_micros(20);
const ARCHIVE_BYTE_COST: Duration = Duration::from_nanos(4);
/// What `ARCHIVE_READ_COST` reads.
const BYTES_PER_READ: usize = 4 << 10;

pub fn create_epoch_cache() -> EpochCache<Arc<Epoch>> {
    EpochCache::new(MAX_CACHED_WITNESS_BYTES, |epoch| epoch.witness.len())
}

type Load = OnceCell<(Arc<Epoch>, Arc<Certificate>)>;

/// The loads of old epochs that are under way. After a failover, thousands of retries need the same
/// few epochs, more than a cache holds. Clients do not share a load, because it waits in the queue of
/// the client that started it.
#[derive(Default)]
pub struct PendingLoads(BTreeMap<(ClientId, Height), Weak<Load>>);

impl PendingLoads {
    fn join_load(&mut self, client: ClientId, height: Height) -> Arc<Load> {
        self.0.get(&(client, height)).and_then(Weak::upgrade).unwrap_or_else(|| {
            if self.0.len().is_power_of_two() {
                self.0.retain(|_, load| load.strong_count() > 0);
            }
            let load = Arc::default();
            self.0.insert((client, height), Arc::downgrade(&load));
            load
        })
    }
}

/// An archived record that has been located but not read.
pub struct ArchivedRecord {
    pub archive: ArchiveReader,
    pub location: RecordLocation,
}

impl ArchivedRecord {
    fn estimate_cost(&self) -> Duration {
        ARCHIVE_READ_COST + ARCHIVE_BYTE_COST * self.location.get_length() as u32
    }
}

/// The cost of opening an archived epoch and reading `item_count` of its items.
fn estimate_partial_cost(location: &EpochLocation, item_count: usize) -> Duration {
    let item_count = item_count.min(location.record.get_length() / BYTES_PER_READ + 1);
    ARCHIVE_BYTE_COST * location.layout.get_length() as u32
        + ARCHIVE_READ_COST * (1 + item_count as u32)
}

impl Sequencer {
    pub fn get_certified_height(&self) -> Height {
        self.certification.borrow().get_certified_height()
    }

    /// Caches a newly certified epoch, and drops those that are too old for a fresh receipt.
    pub(super) fn cache_recent_epoch(&self, epoch: Arc<Epoch>) {
        let min_timestamp_ms = epoch.get_header().timestamp_ms.saturating_sub(MAX_RECENT_AGE_MS);
        let mut cache = self.recent_epochs.lock();
        cache.retain_epochs(|cached| cached.get_header().timestamp_ms >= min_timestamp_ms);
        cache.insert_epoch(epoch.get_header().height, epoch);
    }

    pub async fn wait_until_certified(&self, height: Height) {
        if self.get_certified_height() < height {
            let mut certification = self.certification.subscribe();
            let _ = certification.wait_for(|state| state.get_certified_height() >= height).await;
            self.call_gate.wait_for_turn().await;
        }
    }

    /// [`Self::wait_until_certified`] for a read, which fails at once while the hub refuses the chain.
    pub async fn wait_until_readable(&self, height: Height) -> Result<(), ApiError> {
        let mut refusal = self.refusal.subscribe();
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

    /// Waits until the epoch at `height`, which is above 0, is certified, and lets `read` take about
    /// `item_count` items or proofs from it.
    pub async fn read_certified<T: Send + 'static>(
        &self,
        client: ClientId,
        height: Height,
        item_count: usize,
        read: impl FnOnce(&dyn EpochReader, Arc<Certificate>) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let certificate = self.load_certificate(client, height).await?;
        let recent = self.recent_epochs.lock().get_epoch(height);
        if let Some(epoch) = recent {
            return read(&*epoch, certificate);
        }
        let locate = move |state: &mut State| {
            (state.store.get_archive(), tables::locate_epoch(&state.store, height))
        };
        let (archive, location) = self.read_state(client, 1, locate).await?;
        let (chain, cost) = (self.chain.id, estimate_partial_cost(&location, item_count));
        let read = move || read(&ArchivedEpoch::open(&archive, chain, location)?, certificate);
        self.run_archive_read(client, cost, read).await
    }

    /// Calls `read` on each of `items`, with the applied epoch at its height. Items of one epoch
    /// are adjacent.
    pub async fn read_items<I: Copy + Send + 'static, T: Send + 'static>(
        &self,
        client: ClientId,
        items: &[(Height, I)],
        read: impl Fn(&ArchivedEpoch, I) -> Result<T, ApiError> + Copy + Send + 'static,
    ) -> Result<Vec<T>, ApiError> {
        let (chain, mut outputs) = (self.chain.id, Vec::with_capacity(items.len()));
        for chunk in items.chunks(MAX_TURN_LOOKUPS).map(<[_]>::to_vec) {
            let located = self.read_state(client, chunk.len(), move |state| {
                let groups = chunk.chunk_by(|left, right| left.0 == right.0);
                let groups = groups
                    .map(|group| (tables::locate_epoch(&state.store, group[0].0), group.to_vec()));
                (state.store.get_archive(), Vec::from_iter(groups))
            });
            let (archive, groups) = located.await?;
            let costs = groups.iter().map(|group| estimate_partial_cost(&group.0, group.1.len()));
            let read_groups = self.run_archive_read(client, costs.sum(), move || {
                let mut outputs = Vec::new();
                for (location, items) in groups {
                    let epoch = ArchivedEpoch::open(&archive, chain, location)?;
                    for (_, item) in items {
                        outputs.push(read(&epoch, item)?);
                    }
                }
                Ok(outputs)
            });
            outputs.extend(read_groups.await?);
        }
        Ok(outputs)
    }

    /// Waits until the epoch at `height`, which is above 0, is certified, and returns all of it.
    pub async fn load_certified(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<(Arc<Epoch>, Arc<Certificate>), ApiError> {
        self.wait_until_certified(height).await;
        let recent = self.recent_epochs.lock().get_epoch(height);
        if let Some(epoch) = recent {
            return Ok((epoch, self.load_certificate(client, height).await?));
        }
        let load = self.pending_loads.lock().join_load(client, height);
        let loaded = load.get_or_try_init(|| async {
            let certificate = self.load_certificate(client, height).await?;
            Ok((self.load_epoch(client, height).await?, certificate))
        });
        // Boxed, because this rare path would otherwise enlarge every call's future.
        Box::pin(loaded).await.cloned()
    }

    /// Waits until the epoch at `height`, which is above 0, is certified. The certificate has its
    /// retirement proof if its key is retired.
    pub async fn load_certificate(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<Arc<Certificate>, ApiError> {
        self.wait_until_certified(height).await;
        let mut certificate = self.read_certificate(client, height).await?;
        if lacks_retirement_proof(&certificate.inclusion, &self.chain.context.registry.get()) {
            let inclusion = &mut Arc::make_mut(&mut certificate).inclusion;
            // Boxed, because this rare path would otherwise enlarge every call's future.
            Box::pin(self.chain.complete_inclusion(client, inclusion)).await?;
        }
        Ok(certificate)
    }

    /// Returns the certificate of a certified `height`, without its retirement proof.
    pub async fn read_certificate(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<Arc<Certificate>, ApiError> {
        if let Some(certificate) = self.certification.borrow().get_certificate(height) {
            return Ok(certificate.clone());
        }
        self.read_state(client, 4, move |state| {
            let location = tables::CERTIFICATES.get(&state.store, &height);
            let location = location.expect("a certificate leaves memory only after it is stored");
            let bytes = state.store.get_archive().try_read_record(location);
            Ok(decode_value(&bytes.map_err(report_read_failure)?))
        })
        .await?
    }

    async fn load_epoch(&self, client: ClientId, height: Height) -> Result<Arc<Epoch>, ApiError> {
        let get_cached = || self.loaded_epochs.lock().get_epoch(height);
        if let Some(epoch) = get_cached() {
            return Ok(epoch);
        }
        let record = self.locate_epoch(client, height).await?;
        let _turn = self.archive_readers.acquire(client, record.estimate_cost()).await?;
        if let Some(epoch) = get_cached() {
            return Ok(epoch);
        }
        let epoch =
            Arc::new(self.decode_record(record, |bytes| Epoch::from_archive(&bytes)).await?);
        self.loaded_epochs.lock().insert_epoch(height, epoch.clone());
        Ok(epoch)
    }

    /// Locates the `EpochRecord` of a committed epoch.
    pub async fn locate_epoch(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<ArchivedRecord, ApiError> {
        self.read_state(client, 1, move |state| {
            let location = tables::locate_epoch(&state.store, height).record;
            ArchivedRecord { archive: state.store.get_archive(), location }
        })
        .await
    }

    /// Reads and decodes `record` in the client's fair turn.
    pub async fn read_archive<T: Send + 'static>(
        &self,
        client: ClientId,
        record: ArchivedRecord,
        decode: fn(Vec<u8>) -> T,
    ) -> Result<T, ApiError> {
        let _turn = self.archive_readers.acquire(client, record.estimate_cost()).await?;
        self.decode_record(record, decode).await
    }

    async fn run_archive_read<T: Send + 'static>(
        &self,
        client: ClientId,
        cost: Duration,
        read: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let _turn = self.archive_readers.acquire(client, cost).await?;
        self.chain.context.get_host().run_computation(cost, read).await
    }

    async fn decode_record<T: Send + 'static>(
        &self,
        record: ArchivedRecord,
        decode: fn(Vec<u8>) -> T,
    ) -> Result<T, ApiError> {
        let cost = record.estimate_cost();
        let read = move || {
            record.archive.try_read_record(record.location).map(decode).map_err(report_read_failure)
        };
        self.chain.context.get_host().run_computation(cost, read).await
    }
}
