//! Reads of certified epochs: recent ones from memory, and older ones from the archive, in part or
//! rebuilt whole. Every height is above 0.

use std::sync::Arc;

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::listing::EpochSummary;
use buttonwood_protocol::{
    Certificate, CertifiedEpoch, EpochTransfers, Hash, Height, TransferKind,
};
use buttonwood_runtime::FairLockGuard;
use buttonwood_storage::StorageError;
use futures::future::try_join_all;
use tokio::time::Instant;

use super::caches::find_epoch;
use super::{EpochStore, LOOKUP_COST, MAX_READ_LOOKUPS, acquire_permit};
use crate::retirement::lacks_retirement_proof;
use crate::state::{
    ArchivedSource, ChainSnapshot, Epoch, EpochReader, EpochSource, ItemReader, LoadedEpoch,
    report_read_failure,
};

/// What it takes to locate an epoch and read its certificate.
pub(super) const LOOKUPS_PER_EPOCH: usize = 4;

enum OpenEpoch {
    Loaded(Arc<Epoch>),
    Archived(ArchivedSource),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EpochAccess {
    Items,
    /// As `Items`, and the next epochs are prefetched from the object store.
    SequentialItems,
    Whole,
}

/// Consecutive items that one source has.
type ItemGroup<I> = (EpochSource, Vec<(Height, I)>);

/// Groups as many of the first `items` as `MAX_READ_LOOKUPS` can locate.
pub(super) fn group_items<I: Copy>(
    snapshot: &ChainSnapshot,
    mut items: &[(Height, I)],
) -> Result<Vec<ItemGroup<I>>, StorageError> {
    let mut groups = Vec::new();
    while !items.is_empty() && groups.len() < MAX_READ_LOOKUPS / LOOKUPS_PER_EPOCH {
        let source = snapshot.locate_epoch(items[0].0)?;
        let count = items.iter().take_while(|item| source.has_epoch(item.0)).count();
        groups.push((source, items[..count].to_vec()));
        items = &items[count..];
    }
    Ok(groups)
}

impl EpochStore {
    /// Keeps a newly certified epoch in memory for a while, and wakes the waits for its credits.
    pub fn add_certified(&self, epoch: Arc<Epoch>, certificate: Arc<Certificate>) {
        self.credit_waits.report_credits(certificate.header.height, &epoch.executed.credits);
        let height = certificate.header.height;
        self.caches.lock().add_recent_epoch((epoch, certificate));
        self.height_waits.report_height(height);
    }

    /// Waits until the epoch at `height` is certified, and lets `read` take about `item_count` items
    /// or proofs from it. An epoch that is in memory is read on the caller's thread.
    pub async fn read_certified<T: Send + 'static>(
        &self,
        client: ClientId,
        height: Height,
        item_count: usize,
        read: impl FnOnce(&dyn EpochReader, Arc<Certificate>) -> Result<T, ApiError>
        + Clone
        + Send
        + 'static,
    ) -> Result<T, ApiError> {
        let opened = self.open_epoch(client, height, EpochAccess::Items).await?;
        self.read_open_epoch(client, opened, item_count, read).await
    }

    /// [`Self::read_certified`] for a subscriber, which reads the following epochs next.
    pub async fn list_transfers(
        &self,
        client: ClientId,
        height: Height,
        kind: TransferKind,
    ) -> Result<EpochTransfers, ApiError> {
        let opened = self.open_epoch(client, height, EpochAccess::SequentialItems).await?;
        let read =
            move |epoch: &dyn EpochReader, certificate| epoch.list_transfers(kind, certificate);
        self.read_open_epoch(client, opened, usize::MAX, read).await
    }

    async fn read_open_epoch<T: Send + 'static>(
        &self,
        client: ClientId,
        (epoch, certificate): (OpenEpoch, Arc<Certificate>),
        item_count: usize,
        read: impl FnOnce(&dyn EpochReader, Arc<Certificate>) -> Result<T, ApiError>
        + Clone
        + Send
        + 'static,
    ) -> Result<T, ApiError> {
        let certificate = self.complete_certificate(client, certificate).await?;
        match epoch {
            OpenEpoch::Loaded(epoch) => read(&*epoch, certificate),
            OpenEpoch::Archived(source) => {
                let (cost, archive) = (source.estimate_cost(item_count), source.get_archive());
                let read = move || read(&source.open()?, certificate);
                Box::pin(self.read_archive(client, cost, archive, read)).await
            }
        }
    }

    /// Waits until the epoch at `height` is certified, and returns all of it.
    pub async fn load_certified(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<LoadedEpoch, ApiError> {
        let (epoch, certificate) = self.open_epoch(client, height, EpochAccess::Whole).await?;
        let OpenEpoch::Loaded(epoch) = epoch else { unreachable!("the epoch was opened whole") };
        Ok((epoch, self.complete_certificate(client, certificate).await?))
    }

    /// Waits until the epoch at `height` is certified.
    pub async fn load_certificate(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<Arc<Certificate>, ApiError> {
        Ok(self.load_summary(client, height).await?.certificate)
    }

    /// [`Self::load_certificate`] without a retirement proof. Returns `None` for height 0.
    pub async fn load_stored_certificate(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<Option<Arc<Certificate>>, ApiError> {
        if height == Height(0) {
            return Ok(None);
        }
        Ok(Some(self.open_epoch(client, height, EpochAccess::Items).await?.1))
    }

    pub async fn load_summary(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<EpochSummary, ApiError> {
        let (epoch, certificate) = self.open_epoch(client, height, EpochAccess::Items).await?;
        let (operation_count, witness_bytes) = match epoch {
            OpenEpoch::Loaded(epoch) => {
                (epoch.batch.content_hashes.len() as u32, epoch.witness.len() as u32)
            }
            OpenEpoch::Archived(ArchivedSource { location, .. }) => {
                (location.operation_count, location.witness_bytes)
            }
        };
        let certificate = self.complete_certificate(client, certificate).await?;
        Ok(EpochSummary { certificate, operation_count, witness_bytes })
    }

    /// Returns the exit tree's perfect subtree of `level` that ends with the epoch at `height`.
    pub async fn load_subtree(
        &self,
        client: ClientId,
        height: Height,
        level: usize,
    ) -> Result<Hash, ApiError> {
        Ok(match self.open_epoch(client, height, EpochAccess::Items).await?.0 {
            OpenEpoch::Loaded(epoch) => epoch.executed.completed_subtrees[level],
            OpenEpoch::Archived(source) => source.location.completed_subtrees[level],
        })
    }

    /// Waits for the permit of a page of whole epochs that starts at `height`.
    pub async fn acquire_page_permit(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<FairLockGuard, ApiError> {
        let is_cold = self.locate_epoch(client, height).await?.get_cold_archive().is_some();
        let bulk_reads =
            if is_cold { &self.get_cold_read_limits().pages } else { &self.bulk_reads };
        acquire_permit(bulk_reads, client).await
    }

    /// [`Self::acquire_page_permit`], unless the epoch at `height` is in memory.
    pub async fn acquire_old_page_permit(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<Option<FairLockGuard>, ApiError> {
        if height > self.get_certified_height() || self.caches.lock().has_recent_epoch(height) {
            return Ok(None);
        }
        Box::pin(self.acquire_page_permit(client, height)).await.map(Some)
    }

    /// Returns the certified epoch at `height`, and those after it that are stored with it. They have
    /// no retirement proofs. It prefetches the next ones from the object store.
    pub async fn read_records(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<Vec<CertifiedEpoch>, ApiError> {
        let source = self.locate_epoch(client, height).await?;
        let cost = source.estimate_load_cost();
        source.get_cold_archive().inspect(|archive| archive.enable_read_ahead());
        let read = move |source: EpochSource| {
            let mut epochs = source.read_records().map_err(report_read_failure)?;
            epochs.retain(|epoch| epoch.certificate.header.height >= height);
            Ok(epochs)
        };
        self.read_source(client, cost, source, read).await
    }

    /// Calls `read` on each of `items`, with the certified epoch at its height. Each epoch is read
    /// once if `items` are sorted by height, in either direction.
    pub async fn read_items<I: Copy + Send + Sync + 'static, T: Send + 'static>(
        &self,
        client: ClientId,
        items: &[(Height, I)],
        read: impl Fn(&dyn ItemReader, I) -> Result<T, ApiError> + Copy + Send + 'static,
    ) -> Result<Vec<T>, ApiError> {
        self.read_items_until(client, items, None, read).await
    }

    /// [`Self::read_items`], which after `deadline` returns only the first outputs, but at least one.
    pub(super) async fn read_items_until<I: Copy + Send + Sync + 'static, T: Send + 'static>(
        &self,
        client: ClientId,
        items: &[(Height, I)],
        deadline: Option<Instant>,
        read: impl Fn(&dyn ItemReader, I) -> Result<T, ApiError> + Copy + Send + 'static,
    ) -> Result<Vec<T>, ApiError> {
        let mut outputs = Vec::with_capacity(items.len());
        while outputs.len() < items.len() {
            let remaining = &items[outputs.len()..];
            let remaining = &remaining[..remaining.len().min(MAX_READ_LOOKUPS)];
            let cached = {
                let cache = &mut self.caches.lock().items;
                Vec::from_iter(remaining.iter().map(|(height, _)| cache.get_epoch(*height)))
            };
            let missing = remaining.iter().zip(&cached).filter(|(_, epoch)| epoch.is_none());
            let missing = missing.map(|(item, _)| *item).collect();
            let mut loaded = self.read_stored_items(client, missing, read).await?.into_iter();
            for ((_, item), epoch) in remaining.iter().zip(cached) {
                let output = epoch.map(|epoch| read(&*epoch, *item)).transpose()?;
                let Some(output) = output.or_else(|| loaded.next()) else { break };
                outputs.push(output);
            }
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                break;
            }
        }
        Ok(outputs)
    }

    /// Returns the outputs of the first of `items`, at least one if there is any, and caches their epochs.
    async fn read_stored_items<I: Copy + Send + Sync + 'static, T: Send + 'static>(
        &self,
        client: ClientId,
        items: Vec<(Height, I)>,
        read: impl Fn(&dyn ItemReader, I) -> Result<T, ApiError> + Copy + Send + 'static,
    ) -> Result<Vec<T>, ApiError> {
        if items.is_empty() {
            return Ok(Vec::new());
        }
        let lookup_count = MAX_READ_LOOKUPS.min(LOOKUPS_PER_EPOCH * items.len());
        let groups =
            self.read_snapshot(client, lookup_count, move |state| group_items(state, &items));
        let read_group = |(source, items): ItemGroup<I>| async move {
            if !source.has_cacheable_items() {
                return self.read_groups(client, vec![(source, items)], read).remove(0).await;
            }
            let (first_height, cost) =
                (source.get_first_height(), source.estimate_item_cost(usize::MAX));
            let load = |source: EpochSource| source.load_items(usize::MAX);
            let epochs = self.read_source(client, cost, source, load).await?;
            let epochs = Vec::from_iter(epochs.into_iter().map(Arc::new));
            let mut caches = self.caches.lock();
            for (height, epoch) in (first_height.0..).zip(&epochs) {
                caches.items.insert_epoch(Height(height), epoch.clone());
            }
            drop(caches);
            let get_epoch = |height: Height| &*epochs[(height.0 - first_height.0) as usize];
            items.iter().map(|(height, item)| read(get_epoch(*height), *item)).collect()
        };
        let reads = Vec::from_iter(groups.await?.into_iter().map(read_group));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// Returns for each of `groups` the future that calls `read` on its items.
    pub(super) fn read_groups<I: Copy + Send + Sync + 'static, T: Send + 'static>(
        &self,
        client: ClientId,
        groups: Vec<ItemGroup<I>>,
        read: impl Fn(&dyn ItemReader, I) -> Result<T, ApiError> + Copy + Send + 'static,
    ) -> Vec<impl Future<Output = Result<Vec<T>, ApiError>>> {
        Vec::from_iter(groups.into_iter().map(|(source, items)| {
            let cost = source.estimate_item_cost(items.len());
            let read_items = move |source: EpochSource| source.read_items(&items, read);
            self.read_source(client, cost, source, read_items)
        }))
    }

    /// Adds the retirement proof if the certificate's key is retired.
    pub async fn complete_certificate(
        &self,
        client: ClientId,
        mut certificate: Arc<Certificate>,
    ) -> Result<Arc<Certificate>, ApiError> {
        if lacks_retirement_proof(&certificate.inclusion, &self.chain.context.registry.get()) {
            let inclusion = &mut Arc::make_mut(&mut certificate).inclusion;
            // Boxed, because this rare path would otherwise enlarge every call's future.
            Box::pin(self.chain.complete_inclusion(client, inclusion)).await?;
        }
        Ok(certificate)
    }

    async fn open_epoch(
        &self,
        client: ClientId,
        height: Height,
        access: EpochAccess,
    ) -> Result<(OpenEpoch, Arc<Certificate>), ApiError> {
        self.wait_until_certified(height).await;
        let cached = self.caches.lock().get_epoch(height);
        match cached {
            Some((epoch, certificate)) => Ok((OpenEpoch::Loaded(epoch), certificate)),
            None => Box::pin(self.open_stored_epoch(client, height, access)).await,
        }
    }

    async fn open_stored_epoch(
        &self,
        client: ClientId,
        height: Height,
        access: EpochAccess,
    ) -> Result<(OpenEpoch, Arc<Certificate>), ApiError> {
        let source = self.locate_epoch(client, height).await?;
        if access == EpochAccess::SequentialItems {
            source.get_cold_archive().inspect(|archive| archive.enable_read_ahead());
        }
        let source = match source {
            EpochSource::Archived(source) if access != EpochAccess::Whole => {
                let certificate = match source.get_certificate() {
                    Some(certificate) => certificate,
                    None => {
                        let (archive, source) = (source.get_archive(), source.clone());
                        let read = move || source.read_certificate().map_err(report_read_failure);
                        self.read_archive(client, LOOKUP_COST, archive, read).await?
                    }
                };
                return Ok((OpenEpoch::Archived(source), certificate));
            }
            source => source,
        };
        let (epoch, certificate) = self.load_source(client, source, height, access).await?;
        Ok((OpenEpoch::Loaded(epoch), certificate))
    }

    /// Returns the certified epoch at `height` of `source`. Concurrent calls share one load.
    pub(super) async fn load_source(
        &self,
        client: ClientId,
        source: EpochSource,
        height: Height,
        access: EpochAccess,
    ) -> Result<LoadedEpoch, ApiError> {
        let (first_height, cost) = (source.get_first_height(), source.estimate_load_cost());
        let load = {
            let mut caches = self.caches.lock();
            if let Some(epoch) = caches.get_epoch(height) {
                return Ok(epoch);
            }
            caches.join_load(client, source.get_heights())
        };
        let shared = load.epochs.clone();
        let read = move |source: EpochSource| {
            if !shared.initialized() {
                _ = shared.set(source.load_epochs().map_err(report_read_failure)?.into());
            }
            Ok(())
        };
        let own_turn =
            load.client_turn.get_or_try_init(|| self.read_source(client, cost, source, read));
        tokio::select! {
            biased;
            _ = load.epochs.wait() => {}
            result = own_turn => { result?; }
        }
        let epochs = load.epochs.get().expect("a finished turn has loaded them");
        match access {
            EpochAccess::Items => self.caches.lock().add_random_epochs(height, epochs),
            _ => self.caches.lock().add_old_epochs(first_height, epochs.clone()),
        }
        Ok(find_epoch(epochs, height).expect("it was located there").clone())
    }

    async fn locate_epoch(
        &self,
        client: ClientId,
        height: Height,
    ) -> Result<EpochSource, ApiError> {
        self.read_snapshot(client, LOOKUPS_PER_EPOCH, move |state| state.locate_epoch(height)).await
    }
}
