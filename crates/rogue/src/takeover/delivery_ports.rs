//! A rogue chain as a source and as a destination of automatic claims.

use std::convert::Infallible;
use std::sync::Arc;

use buttonwood_delivery::{
    CertifiedExits, ClaimSink, DeliveryOutcome, DeliveryProgress, ExitHistory, Generation,
    run_delivery,
};
use buttonwood_protocol::{ChainId, ClaimBundle, Gap, Height, Position};
use tokio::sync::{broadcast, watch};

use super::history::{CertifiedEntry, SealedEpoch};
use super::sealer::Job;
use super::{AnswerMode, Chain};
use crate::run_blocking;

impl Chain {
    /// While the chain withholds its exits, the publisher gets no epoch and no answer from the history.
    pub(super) async fn run_delivery(self: &Arc<Self>) -> Infallible {
        let (mut answer_mode, policy) = (self.answer_mode.subscribe(), watch::Sender::default());
        loop {
            let withholds = *answer_mode.borrow_and_update() == AnswerMode::WithholdExitData;
            let epochs = if withholds {
                broadcast::channel(1).1
            } else {
                self.deliverable_epochs.subscribe()
            };
            let (source, destination) =
                ((self.clone(), epochs), (self.clone(), policy.subscribe()));
            tokio::select! {
                never = run_delivery(&self.hub.context, Generation::default(), source, destination, Arc::default()) => {
                    return never;
                }
                _ = answer_mode.wait_for(|mode| (*mode == AnswerMode::WithholdExitData) != withholds) => {}
            }
        }
    }

    pub(super) async fn load_exits(&self, entry: CertifiedEntry) -> CertifiedExits {
        let (certificate, height) = (entry.certificate.clone(), entry.certificate.header.height);
        if let SealedEpoch::Ordinary(_) = entry.epoch {
            return CertifiedExits { certificate, log: entry.load_exit_log() };
        }
        if let Some(log) = self.rebuilt_epochs.lock().get_epoch(height) {
            return CertifiedExits { certificate, log };
        }
        let log = run_blocking(move || entry.load_exit_log()).await;
        self.rebuilt_epochs.lock().insert_epoch(height, log.clone());
        CertifiedExits { certificate, log }
    }
}

impl ExitHistory for Chain {
    async fn find_epoch(
        &self,
        destination: ChainId,
        Gap { start: from, .. }: Gap,
    ) -> Option<CertifiedExits> {
        let entry = self.lock_history().find_delivery_epoch(destination, from)?;
        Some(self.load_exits(entry).await)
    }

    async fn find_delivery_ends(&self, gaps: &[(ChainId, Gap)]) -> Vec<Position> {
        gaps.iter().map(|(_, gap)| gap.end).collect()
    }

    async fn list_destinations(&self, _: Position) -> (Position, Vec<ChainId>) {
        let mut answer_mode = self.answer_mode.subscribe();
        drop(answer_mode.wait_for(|mode| *mode != AnswerMode::WithholdExitData).await);
        let end = self.latest_certificate.borrow().header.get_next_position();
        let chains = (0..self.hub.context.registry.get().get_chain_count()).map(ChainId);
        (end, chains.filter(|chain| *chain != self.hub.chain).collect())
    }

    async fn load_progress(&self) -> DeliveryProgress {
        DeliveryProgress::default()
    }

    async fn store_progress(&self, _: DeliveryProgress) -> bool {
        false
    }
}

impl ClaimSink for Chain {
    async fn read_gaps<T: Send>(
        &self,
        read: impl FnOnce(&mut dyn FnMut(ChainId, Position) -> Gap) -> T + Send,
    ) -> (T, Height) {
        let state = &mut self.sealer.lock().await.state;
        (read(&mut |source, position| state.find_gap(source, position)), state.get_header().height)
    }

    async fn wait_for_certificate(&self, height: Height) {
        let mut certificates = self.latest_certificate.subscribe();
        drop(certificates.wait_for(|certificate| certificate.header.height >= height).await);
    }

    fn submit(&self, bundle: ClaimBundle, report: Box<dyn FnOnce(DeliveryOutcome) + Send>) {
        // The caller may hold a lock that `report` takes.
        let outcome = match (self.verify_claims(bundle), self.jobs.try_reserve()) {
            (Ok(claims), Ok(permit)) => {
                let report = |credited_count| {
                    report(DeliveryOutcome::Committed {
                        credited_count,
                        postponed: Default::default(),
                    })
                };
                return permit.send(Job::Claims(claims, Box::new(report)));
            }
            (Err(error), _) if !error.is_retriable() => DeliveryOutcome::Invalid,
            _ => DeliveryOutcome::Dropped,
        };
        tokio::spawn(async move { report(outcome) });
    }
}
