//! The sequencer as a source and as a destination of automatic claims.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_delivery::{
    CertifiedExits, ClaimSink, DeliveryOutcome, DeliveryPath, ExitHistory, ExitLog,
};
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::{ChainId, ClaimBundle, Gap, Height, Position};

use super::Sequencer;
use super::job::{ClaimJob, ClaimOrigin};
use crate::EpochCache;
use crate::state::{State, tables};

/// The pause after the queues for reads were full.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const SEARCH_COST: Duration = Duration::from_micros(20);

/// About 13 MB with their logs.
const MAX_CACHED_EXITS: usize = 64 << 10;

pub fn create_exit_log_cache() -> EpochCache<ExitLog> {
    EpochCache::new(MAX_CACHED_EXITS, |log| log.get_exits().len())
}

impl Sequencer {
    /// Returns the height of the next epoch to deliver to `destination`, in the client's fair turn.
    pub async fn find_delivery_for_client(
        &self,
        client: ClientId,
        destination: ChainId,
        from: Position,
    ) -> Result<Option<Height>, ApiError> {
        let _turn = self.state_readers.acquire(client, SEARCH_COST).await?;
        Ok(self.find_delivery_height(&*self.chain.replica.lock_state().await, destination, from))
    }

    fn find_delivery_height(
        &self,
        state: &State,
        destination: ChainId,
        from: Position,
    ) -> Option<Height> {
        let (start, end) = ((destination, from), (destination, Gap::OPEN_END));
        tables::DELIVERY_EPOCHS.find_first(&state.store, &start, &end).or_else(|| {
            let certification = self.certification.borrow();
            let mut epochs = state.machine.get_unstored_epochs().iter();
            let epoch = epochs.find(|epoch| {
                let certificate = certification.get_certificate(epoch.get_header().height);
                certificate.is_some_and(|certificate| !certificate.inclusion.is_over_quota)
                    && epoch.find_last_delivery(destination).is_some_and(|last| last >= from)
            })?;
            Some(epoch.get_header().height)
        })
    }
}

impl ExitHistory for Sequencer {
    async fn find_epoch(&self, destination: ChainId, from: Position) -> Option<CertifiedExits> {
        let height =
            self.find_delivery_height(&*self.chain.replica.lock_state().await, destination, from)?;
        // Each destination reads the archive as a client of its own.
        let client = ClientId(destination.0.into());
        loop {
            let cached = self.delivered_epochs.lock().get_epoch(height);
            if let Some(log) = cached
                && let Ok(certificate) = self.load_certificate(client, height).await
            {
                return Some(CertifiedExits { certificate, log });
            }
            let read = self.read_certified(client, height, usize::MAX, |epoch, certificate| {
                Ok((epoch.load_exit_log()?, certificate))
            });
            if let Ok((log, certificate)) = read.await {
                self.delivered_epochs.lock().insert_epoch(height, log.clone());
                return Some(CertifiedExits { certificate, log });
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

impl ClaimSink for Sequencer {
    async fn get_cursors(&self) -> BTreeMap<ChainId, Position> {
        self.chain.replica.lock_state().await.machine.get_delivery_cursors().clone()
    }

    async fn list_gaps(&self, source: ChainId, from: Position, limit: usize) -> Vec<Gap> {
        let State { machine, store } = &mut *self.chain.replica.lock_state().await;
        Gap::list_consecutive(from, limit, |position| machine.find_gap(store, source, position))
    }

    fn submit(
        &self,
        bundle: ClaimBundle,
        path: DeliveryPath,
        report: Box<dyn FnOnce(DeliveryOutcome) + Send>,
    ) {
        self.intake
            .push_delivery(ClaimJob { bundle, origin: ClaimOrigin::Relayer { path, report } });
    }
}
