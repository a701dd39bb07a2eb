//! The sequencer as a destination of automatic claims.

use std::collections::BTreeMap;

use buttonwood_delivery::{ClaimSink, DeliveryOutcome, DeliveryPath};
use buttonwood_protocol::{ChainId, ClaimBundle, Gap, Position};

use super::Sequencer;
use super::job::{ClaimJob, ClaimOrigin};
use crate::state::State;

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
        let guard = &self.chain.disk_guard;
        if guard.get_problem().is_some()
            || guard.check_source(self.chain.id, bundle.source.chain).is_err()
        {
            return report(DeliveryOutcome::Dropped);
        }
        self.submit_delivery(ClaimJob { bundle, origin: ClaimOrigin::Relayer { path, report } });
    }
}
