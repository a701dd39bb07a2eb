//! The epoch store as the history of a source of automatic claims.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::{CertifiedExits, DeliveryProgress, ExitHistory};
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::{ChainId, Gap, Height, Position};
use buttonwood_storage::StorageError;

use super::EpochStore;
use super::queue::get_delivery_client;
use crate::state::tables::DELIVERY_PROGRESS;
use crate::state::{ChainSnapshot, Command};

/// The pause after a read has failed.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A busy chain gives a snapshot only between two epochs, so one read takes this many look-ups.
const MAX_BATCH_LOOKUPS: usize = 2_048;
/// A gap with exits in more epochs than this keeps its end.
const MAX_TRIMMED_EPOCHS: usize = 16;

impl EpochStore {
    /// Returns the height of the next epoch to deliver to `destination`.
    pub async fn find_delivery_height(
        &self,
        client: ClientId,
        destination: ChainId,
        gap: Gap,
    ) -> Result<Option<Height>, ApiError> {
        let found =
            self.read_snapshot(client, 2, move |state| state.find_delivery(destination, gap));
        Ok(found.await?.map(|(_, height)| height))
    }

    /// Calls `read` on each of `items`, in delivery's lane of the read queue.
    async fn read_index<I: Copy + Send + Sync + 'static, T: Send + 'static>(
        &self,
        items: &[I],
        read: impl Fn(&ChainSnapshot, I) -> Result<T, StorageError> + Copy + Send + 'static,
    ) -> Vec<T> {
        let (client, mut outputs) = (get_delivery_client(self.chain.id), Vec::new());
        for batch in items.chunks(MAX_BATCH_LOOKUPS).map(Arc::<[I]>::from) {
            let read_batch = || {
                let batch = batch.clone();
                self.read_snapshot(client, batch.len(), move |state| {
                    batch.iter().map(|item| read(state, *item)).collect::<Result<Vec<_>, _>>()
                })
            };
            outputs.extend(retry_read(read_batch).await);
        }
        outputs
    }

    async fn load_delivery(
        &self,
        destination: ChainId,
        gap: Gap,
    ) -> Result<Option<CertifiedExits>, ApiError> {
        // Each destination reads as a client of its own.
        let client = get_delivery_client(destination);
        let Some(height) = self.find_delivery_height(client, destination, gap).await? else {
            return Ok(None);
        };
        let cached = self.caches.lock().deliveries.get_epoch(height);
        if let Some(CertifiedExits { certificate, log }) = cached {
            let certificate = self.complete_certificate(client, certificate).await?;
            return Ok(Some(CertifiedExits { certificate, log }));
        }
        let exits = self.read_certified(client, height, usize::MAX, |epoch, certificate| {
            Ok(CertifiedExits { certificate, log: epoch.load_exit_log()? })
        });
        let exits = exits.await?;
        self.caches.lock().deliveries.insert_epoch(height, exits.clone());
        Ok(Some(exits))
    }
}

fn find_delivery_end(
    state: &ChainSnapshot,
    (destination, mut gap): (ChainId, Gap),
) -> Result<Position, StorageError> {
    for _ in 0..MAX_TRIMMED_EPOCHS {
        match state.find_delivery(destination, gap)? {
            None => return Ok(gap.start),
            Some((position, _)) if position.next() < gap.end => gap.start = position.next(),
            Some(_) => break,
        }
    }
    Ok(gap.end)
}

async fn retry_read<T, F: Future<Output = Result<T, ApiError>>>(read: impl Fn() -> F) -> T {
    loop {
        match read().await {
            Ok(result) => return result,
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}

impl ExitHistory for EpochStore {
    async fn find_epoch(&self, destination: ChainId, gap: Gap) -> Option<CertifiedExits> {
        retry_read(|| self.load_delivery(destination, gap)).await
    }

    async fn find_delivery_ends(&self, gaps: &[(ChainId, Gap)]) -> Vec<Position> {
        self.read_index(gaps, find_delivery_end).await
    }

    async fn list_destinations(&self, start: Position) -> (Position, Vec<ChainId>) {
        let end = self.get_certification().get_certified_header().get_next_position();
        let chain_count = self.chain.context.registry.get().get_chain_count();
        let chains = Vec::from_iter((0..chain_count).take_while(|_| start < end).map(ChainId));
        let gap = Gap { start, end: Gap::OPEN_END };
        let found = self.read_index(&chains, move |state, chain| {
            Ok(state.find_delivery(chain, gap)?.map(|_| chain))
        });
        (end, found.await.into_iter().flatten().collect())
    }

    async fn load_progress(&self) -> DeliveryProgress {
        let state = self.chain.replica.lock_state().await;
        DELIVERY_PROGRESS.get(&state.store, &()).unwrap_or_default()
    }

    async fn store_progress(&self, progress: DeliveryProgress) -> bool {
        let command = Command::SetDeliveryProgress(progress).compress();
        self.chain.disk_guard.get_problem().is_none()
            && self.chain.replica.propose(command).await.is_ok()
    }
}
