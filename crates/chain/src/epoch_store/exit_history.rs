//! The epoch store as the source of a destination that catches up.

use std::time::Duration;

use buttonwood_delivery::{CertifiedExits, ExitHistory};
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::{ChainId, Gap, Height};

use super::EpochStore;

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
        let client = ClientId(destination.0.into());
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

impl ExitHistory for EpochStore {
    async fn find_epoch(&self, destination: ChainId, gap: Gap) -> Option<CertifiedExits> {
        loop {
            match self.load_delivery(destination, gap).await {
                Ok(exits) => return exits,
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }
}
