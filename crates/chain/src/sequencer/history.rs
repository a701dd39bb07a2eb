//! Access to certified epochs: recent ones from memory, older ones rebuilt from the archive.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::{Certificate, Height};
use buttonwood_storage::{ArchiveReader, RecordLocation};
use tokio::sync::OnceCell;

use super::retirement::lacks_retirement_proof;
use super::{Sequencer, lock};
use crate::state::Epoch;
use crate::state::tables::{self, decode_value};

const MAX_CACHED_EPOCHS: usize = 16;
/// An epoch in memory takes about three times its witness.
const MAX_CACHED_WITNESS_BYTES: usize = 16 << 20;
const ARCHIVE_READ_COST: Duration = Duration::from_micros(20);
const ARCHIVE_BYTE_COST: Duration = Duration::from_nanos(4);

/// The most recently used epochs, latest last.
#[derive(Default)]
pub struct EpochCache(VecDeque<Arc<Epoch>>);

impl EpochCache {
    pub fn insert_epoch(&mut self, epoch: Arc<Epoch>) {
        while self.0.len() >= MAX_CACHED_EPOCHS
            || self.0.iter().map(|epoch| epoch.witness.len()).sum::<usize>()
                > MAX_CACHED_WITNESS_BYTES
        {
            self.0.pop_front();
        }
        self.0.push_back(epoch);
    }

    fn get_epoch(&mut self, height: Height) -> Option<Arc<Epoch>> {
        let index = self.0.iter().rposition(|epoch| epoch.get_header().height == height)?;
        let epoch = self.0.remove(index)?;
        self.0.push_back(epoch.clone());
        Some(epoch)
    }
}

type Load = OnceCell<(Arc<Epoch>, Arc<Certificate>)>;

/// The loads of old epochs that are under way. After a failover, thousands of retries want the same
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
    pub byte_count: u32,
}

impl ArchivedRecord {
    fn estimate_cost(&self) -> Duration {
        ARCHIVE_READ_COST + ARCHIVE_BYTE_COST * self.byte_count
    }
}

impl Sequencer {
    pub fn get_certified_height(&self) -> Height {
        self.certification.borrow().get_certified_height()
    }

    pub async fn wait_until_certified(&self, height: Height) {
        let mut certification = self.certification.subscribe();
        let _ = certification.wait_for(|state| state.get_certified_height() >= height).await;
    }

    /// Waits until the epoch at `height`, which is above 0, is certified, and returns it.
    pub async fn load_certified(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<(Arc<Epoch>, Arc<Certificate>), ApiError> {
        self.wait_until_certified(height).await;
        let recent = lock(&self.recent_epochs).get_epoch(height);
        if let Some(epoch) = recent {
            return Ok((epoch, self.load_certificate(client, height).await?));
        }
        let load = lock(&self.pending_loads).join_load(client, height);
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

    async fn read_certificate(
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
            decode_value(&state.store.get_archive().read_record(location))
        })
        .await
    }

    async fn load_epoch(&self, client: ClientId, height: Height) -> Result<Arc<Epoch>, ApiError> {
        let get_cached = || lock(&self.loaded_epochs).get_epoch(height);
        if let Some(epoch) = get_cached() {
            return Ok(epoch);
        }
        let record = self.locate_epoch(client, height).await?;
        let _turn = self.archive_readers.acquire(client, record.estimate_cost()).await?;
        if let Some(epoch) = get_cached() {
            return Ok(epoch);
        }
        let epoch = Arc::new(self.decode_record(record, |bytes| Epoch::from_archive(&bytes)).await);
        lock(&self.loaded_epochs).insert_epoch(epoch.clone());
        Ok(epoch)
    }

    /// Locates the `EpochRecord` of a committed epoch.
    pub async fn locate_epoch(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<ArchivedRecord, ApiError> {
        self.read_state(client, 1, move |state| {
            let location = tables::EPOCHS.get(&state.store, &height).expect("the epoch is applied");
            let (location, byte_count) = (location.record, location.record_bytes);
            ArchivedRecord { archive: state.store.get_archive(), location, byte_count }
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
        Ok(self.decode_record(record, decode).await)
    }

    async fn decode_record<T: Send + 'static>(
        &self,
        record: ArchivedRecord,
        decode: fn(Vec<u8>) -> T,
    ) -> T {
        let cost = record.estimate_cost();
        let read = move || decode(record.archive.read_record(record.location));
        self.chain.context.get_host().run_computation(cost, read).await
    }
}
