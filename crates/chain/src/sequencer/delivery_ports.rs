//! The sequencer as a source and as a destination of automatic claims.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::{CertifiedExits, ClaimSink, DeliveryOutcome, DeliveryPath, ExitHistory};
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::{ChainId, ClaimBundle, ExecutedEpoch, Gap, Height, Position};

use super::Sequencer;
use super::job::{ClaimJob, ClaimOrigin};
use crate::state::{State, tables};

/// The pause after the queues for reads were full.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const SEARCH_COST: Duration = Duration::from_micros(20);

/// About 13 MB with their logs.
const MAX_CACHED_EXITS: usize = 64 << 10;
const MAX_CACHED_EPOCHS: usize = 16;

/// The exits of the epochs that delivery has looked up last, latest last.
#[derive(Default)]
pub struct ExitCache(VecDeque<Arc<ExecutedEpoch>>);

impl ExitCache {
    fn insert_epoch(&mut self, epoch: Arc<ExecutedEpoch>) {
        while self.0.len() >= MAX_CACHED_EPOCHS
            || self.0.iter().map(|epoch| epoch.exits.len()).sum::<usize>() > MAX_CACHED_EXITS
        {
            self.0.pop_front();
        }
        self.0.push_back(epoch);
    }

    fn get_epoch(&self, height: Height) -> Option<Arc<ExecutedEpoch>> {
        self.0.iter().find(|epoch| epoch.header.height == height).cloned()
    }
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
            if let Some(epoch) = cached
                && let Ok(certificate) = self.load_certificate(client, height).await
            {
                return Some(CertifiedExits { certificate, epoch });
            }
            let read = self.read_certified(client, height, usize::MAX, |epoch, certificate| {
                (epoch.load_exits(&certificate), certificate)
            });
            if let Ok((epoch, certificate)) = read.await {
                self.delivered_epochs.lock().insert_epoch(epoch.clone());
                return Some(CertifiedExits { certificate, epoch });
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
        let first = machine.find_gap(store, source, from);
        let gaps = std::iter::successors(Some(first), |gap| {
            (gap.end != Gap::OPEN_END).then(|| machine.find_gap(store, source, gap.end))
        });
        gaps.take(limit).collect()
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
