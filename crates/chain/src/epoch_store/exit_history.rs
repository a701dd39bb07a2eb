//! The epoch store as the history of a source of automatic claims.

use std::time::Duration;

use buttonwood_delivery::{CertifiedExits, DeliveryProgress, ExitHistory};
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::{ChainId, Gap, Height, Position};

use super::{EpochStore, MAX_READ_LOOKUPS};
use crate::state::Command;
use crate::state::tables::DELIVERY_PROGRESS;

/// The pause after a read has failed.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl EpochStore {
    /// Returns the height of the next epoch to deliver to `destination`.
    pub async fn find_delivery_height(
        &self,
        client: ClientId,
        destination: ChainId,
        gap: Gap,
    ) -> Result<Option<Height>, ApiError> {
        self.read_snapshot(client, 2, move |state| state.find_delivery_height(destination, gap))
            .await
    }

    async fn load_delivery(
        &self,
        destination: ChainId,
        gap: Gap,
    ) -> Result<Option<CertifiedExits>, ApiError> {
        // Each destination reads as a client of its own.
        let client = super::queue::get_delivery_client(destination);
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

    async fn list_destinations(&self, start: Position) -> (Position, Vec<ChainId>) {
        let end = self.get_certification().get_certified_header().get_next_position();
        let chain_count = self.chain.context.registry.get().get_chain_count();
        let (client, gap) = (ClientId(self.chain.id.0.into()), Gap { start, end: Gap::OPEN_END });
        let mut destinations = Vec::new();
        for first in (0..chain_count).step_by(MAX_READ_LOOKUPS).take_while(|_| start < end) {
            let read_chunk = || {
                self.read_snapshot(client, MAX_READ_LOOKUPS, move |state| {
                    let mut found = Vec::new();
                    for chain in (first..chain_count).take(MAX_READ_LOOKUPS).map(ChainId) {
                        found.extend(state.find_delivery_height(chain, gap)?.map(|_| chain));
                    }
                    Ok(found)
                })
            };
            destinations.extend(retry_read(read_chunk).await);
        }
        (end, destinations)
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
