//! A rogue chain as a source and as a destination of automatic claims.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use buttonwood_delivery::{
    CertifiedExits, ClaimSink, DeliveryOutcome, DeliveryPath, ExitHistory, Publisher,
};
use buttonwood_protocol::{ChainId, ClaimBundle, Gap, Position};

use super::history::{CertifiedEntry, SealedEpoch};
use super::sealer::Job;
use super::{AnswerMode, Chain};
use crate::run_blocking;

impl Chain {
    /// Serves relayers, except while the chain withholds its exits.
    pub(super) async fn publish_exits(self: &Arc<Self>) -> Infallible {
        let publisher = Publisher::start(&self.hub.context, Arc::default(), || None);
        let mut answer_mode = self.answer_mode.subscribe();
        loop {
            drop(answer_mode.wait_for(|mode| *mode != AnswerMode::WithholdExitData).await);
            tokio::select! {
                () = publisher.serve(self.clone(), self.deliverable_epochs.subscribe()) => {}
                _ = answer_mode.changed() => {}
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
}

impl ClaimSink for Chain {
    /// Starts at each source's first gap. An exit that arrives a second time is skipped.
    async fn get_cursors(&self) -> BTreeMap<ChainId, Position> {
        let state = &mut self.sealer.lock().await.state;
        let sources = (0..self.hub.context.registry.get().get_chain_count()).map(ChainId);
        sources.map(|source| (source, state.find_gap(source, Position(0)).start)).collect()
    }

    async fn list_gaps(&self, source: ChainId, from: Position, limit: usize) -> Vec<Gap> {
        let state = &mut self.sealer.lock().await.state;
        Gap::list_consecutive(from, limit, |position| state.find_gap(source, position))
    }

    fn submit(
        &self,
        bundle: ClaimBundle,
        _: DeliveryPath,
        report: Box<dyn FnOnce(DeliveryOutcome) + Send>,
    ) {
        // The caller may hold a lock that `report` takes.
        let outcome = match (self.verify_claims(bundle), self.jobs.try_reserve()) {
            (Ok(claims), Ok(permit)) => {
                let report = |credited_count| report(DeliveryOutcome::Committed { credited_count });
                return permit.send(Job::Claims(claims, Box::new(report)));
            }
            (Err(error), _) if !error.is_retriable() => DeliveryOutcome::Invalid,
            _ => DeliveryOutcome::Dropped,
        };
        tokio::spawn(async move { report(outcome) });
    }
}
