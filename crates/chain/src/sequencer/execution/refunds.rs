//! Decides which of the chain's own exits to a retired chain the draft refunds.

use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    ClaimedExit, FinalState, Height, OperationError, Refund, VerifiedClaims,
};

use super::Execution;
use crate::sequencer::job::{ClaimDecisions, ClaimJob, ClaimOrigin, PendingReply};

impl Execution<'_> {
    /// Returns the job if it has to wait for the next draft. Neither the policy nor a wallet's state applies.
    pub(super) fn add_refund(
        &mut self,
        job: ClaimJob<VerifiedClaims>,
    ) -> Option<ClaimJob<VerifiedClaims>> {
        let ClaimOrigin::Refund(_, destination) = &job.origin else {
            unreachable!("only a refund's job is passed here")
        };
        let draft_height = self.executor.draft.content.height;
        let (required_height, refund) = self.select_refund(&job, destination);
        let result = match refund {
            Ok(Some(refund)) if !self.executor.draft.has_room_for_refund(&refund) => {
                return Some(job);
            }
            Ok(Some(refund)) => self.apply_refund(refund).map(|count| (draft_height, count)),
            Ok(None) => Ok((required_height, 0)),
            Err(error) => Err(error),
        };
        let height = result.as_ref().map_or(Height(0), |(height, _)| *height);
        let decisions = result.map(|(_, credited_count)| ClaimDecisions {
            results: Vec::new(),
            credited_count,
            postponed: Default::default(),
            draft_height,
        });
        self.add_reply(height, PendingReply::Claims(job.origin, decisions));
        None
    }

    /// Returns the last unapplied epoch that has refunded one of the exits, and the refund of the others.
    fn select_refund(
        &self,
        job: &ClaimJob<VerifiedClaims>,
        destination: &FinalState,
    ) -> (Height, Result<Option<Refund>, ApiError>) {
        let (chain, source) = (self.executor.chain, job.get_nullifier_source());
        let version = self.executor.draft.content.registry_version;
        if !self.rules.registry.is_chain_upgraded_at(chain, version) {
            return (Height(0), Err(OperationError::NotUpgraded(chain).into()));
        }
        let mut required_height = Height(0);
        let is_due = |exit: &ClaimedExit| {
            if exit.payment.terms.is_return()
                || self.view.find_gap(source, exit.position).start > exit.range_start
            {
                return false;
            }
            let overlay =
                self.executor.iterate_overlays().find(|it| it.overlaps_range(source, exit));
            required_height = required_height.max(overlay.map_or(Height(0), |it| it.height));
            overlay.is_none()
        };
        let bundle = job.bundle.clone().retain_exits(is_due);
        let refund = bundle.map(|bundle| Refund::new(destination, bundle)).transpose();
        (required_height, refund.map_err(ApiError::from))
    }

    /// Returns the number of its exits.
    fn apply_refund(&mut self, refund: Refund) -> Result<usize, ApiError> {
        let payments = Vec::from_iter(refund.iterate_exits().map(|it| it.derive_refund().payment));
        payments.iter().try_for_each(|it| self.reserve_holding(it.token, it.amount))?;
        for payment in &payments {
            self.open_ledger().apply_credit(payment);
            self.executor.outflows.add_credit(payment);
            self.executor.draft.push_credit(payment);
        }
        self.executor.draft.push_refund(refund);
        self.record_execution_time();
        Ok(payments.len())
    }
}
