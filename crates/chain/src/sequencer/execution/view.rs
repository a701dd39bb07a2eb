//! [`AppliedView`]: the applied state at one height, as far as an execution task reads it.

use std::collections::{BTreeMap, VecDeque};

use buttonwood_protocol::{Action, Amount, ChainId, Gap, Height, Position, TokenId};
use buttonwood_storage::{IdMatch, IdRuns, Store, StoreView};
use foldhash::HashMap;

use crate::sequencer::job::{Job, VerifiedJob, VerifiedOperation};
use crate::state::ChainMachine;
use crate::state::operation_index::{find_indexed_operation, find_operation};
use crate::state::tables::ItemLocation;

pub struct AppliedView {
    pub(super) height: Height,
    pub(super) store: StoreView,
    has_table_operations: bool,
    /// The start of each gap that the jobs' exits need, by its source and end.
    gap_starts: BTreeMap<(ChainId, Position), Position>,
    /// The chain's holding of each token that the jobs credit or issue.
    holdings: HashMap<TokenId, Amount>,
}

impl AppliedView {
    /// Copies what `jobs` need from the Merkle maps, which the next entry changes in place.
    pub fn capture(
        machine: &mut ChainMachine,
        store: &Store,
        jobs: &VecDeque<VerifiedJob>,
    ) -> Self {
        let (mut gap_starts, mut holdings) = (BTreeMap::new(), HashMap::default());
        for job in jobs {
            match job {
                Job::Claims(job) => {
                    let (source, mut covered_end) = (job.get_nullifier_source(), Position(0));
                    for exit in &job.bundle.exits {
                        holdings.insert(exit.payment.token, Amount::ZERO);
                        if exit.position >= covered_end {
                            let gap = machine.find_gap(store, source, exit.position);
                            gap_starts.insert((source, gap.end), gap.start);
                            covered_end = gap.end;
                        }
                    }
                }
                Job::Operations(job) => {
                    for verified in job.operations.as_slice().iter().flatten() {
                        if let Action::Issue { operation, .. } = verified.signed.operation.action {
                            let (issuer, index) =
                                (machine.get_header().chain, operation.get_issuance().0);
                            holdings.insert(TokenId { issuer, index }, Amount::ZERO);
                        }
                    }
                }
            }
        }
        holdings
            .iter_mut()
            .for_each(|(token, amount)| *amount = machine.get_holding(store, *token));
        Self {
            height: machine.get_header().height,
            store: store.get_view(),
            has_table_operations: machine.has_table_operations,
            gap_starts,
            holdings,
        }
    }

    /// Returns whether [`Self::capture`] copies anything for `jobs`. Otherwise any view serves them.
    pub fn reads_maps(jobs: &VecDeque<VerifiedJob>) -> bool {
        jobs.iter().any(|job| match job {
            Job::Claims(_) => true,
            Job::Operations(job) => {
                let mut operations = job.operations.as_slice().iter().flatten();
                operations.any(|it| matches!(it.signed.operation.action, Action::Issue { .. }))
            }
        })
    }

    /// Returns the first gap of `source` that ends after the `position` of one of the jobs' exits.
    pub(super) fn find_gap(&self, source: ChainId, position: Position) -> Gap {
        let mut gaps = self.gap_starts.range((source, position.next())..=(source, Gap::OPEN_END));
        let (&(_, end), &start) = gaps.next().expect("the view has the jobs' gaps");
        Gap { start, end }
    }

    pub(super) fn find_operation(&self, verified: &VerifiedOperation) -> IdMatch<ItemLocation> {
        self.store.stop_on_failure(match self.has_table_operations {
            true => find_operation(&self.store, &verified.get_key()),
            false => find_indexed_operation(&self.store, &verified.get_key(), verified.unflushed),
        })
    }

    pub fn get_id_runs(&self) -> IdRuns {
        self.store.get_id_runs()
    }

    pub(super) fn iterate_holdings(&self) -> impl Iterator<Item = (TokenId, Amount)> {
        self.holdings.iter().map(|(token, amount)| (*token, *amount))
    }
}
