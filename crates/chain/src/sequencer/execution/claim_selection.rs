//! Decides which exits of a verified bundle the draft credits: those that are unspent, accepted by
//! the policy and within their source's budget.

use buttonwood_delivery::compute_bundle_credit;
use buttonwood_messages::chain::PolicyHold;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, ClaimPolicy, ClaimedExit, Gap, Height, Payment, Registry, VerifiedClaims,
};

use super::Execution;
use crate::sequencer::job::{ClaimDecisions, ClaimJob, ClaimOrigin, PendingReply};

/// Returns why the policy would not claim `payment` of `source` automatically.
pub fn find_policy_hold(
    policy: &ClaimPolicy,
    registry: &Registry,
    source: ChainId,
    payment: &Payment,
) -> Option<PolicyHold> {
    if policy.blocked_sources.contains(&source) {
        Some(PolicyHold::BlockedSource(source))
    } else if !policy.accepts_token(payment.token, registry.get_listed_tokens()) {
        Some(PolicyHold::UnacceptedToken(payment.token))
    } else {
        (!policy.meets_minimum(payment)).then_some(PolicyHold::BelowMinimum(payment.token))
    }
}

#[derive(PartialEq)]
enum Selection {
    Credit,
    /// In the epoch at this height, or with height 0 in an applied one.
    Spent(Height),
    Refused(ApiError),
}

/// Each run is one update of the nullifier set. Crediting only a prefix of the exits adds none.
fn count_credited_runs(exits: &[ClaimedExit], selections: &[Selection]) -> usize {
    let credited = exits.iter().zip(selections).filter(|(_, it)| **it == Selection::Credit);
    let mut run_end = None;
    credited
        .filter(|(exit, _)| run_end.replace(exit.position.next()) != Some(exit.range_start))
        .count()
}

impl Execution<'_> {
    /// Returns the job if it has to wait for the next draft.
    pub(super) fn add_claims(
        &mut self,
        job: ClaimJob<VerifiedClaims>,
    ) -> Option<ClaimJob<VerifiedClaims>> {
        let source = job.bundle.source.chain;
        // A full draft ends the task, and with it the holdings that this has reserved.
        let mut selections = self.select_exits(&job);
        let run_count = count_credited_runs(&job.bundle.exits, &selections);
        if !self.executor.draft.has_room_for_bundle(&job.bundle, run_count) {
            return Some(job);
        }
        let unspent_count =
            selections.iter().filter(|selection| **selection == Selection::Credit).count();
        let (ClaimJob { bundle, origin }, credited_count) = self.executor.budgets.charge_job(
            job,
            unspent_count,
            self.executor.draft.content.timestamp_ms,
            &self.rules.registry,
            self.now,
        )?;
        for selection in selections
            .iter_mut()
            .filter(|selection| **selection == Selection::Credit)
            .skip(credited_count)
        {
            let message = format!("the budget for claims from chain {source} is used up for now");
            *selection = Selection::Refused(ApiError::new(ErrorCode::Overloaded, message));
        }

        let credit = compute_bundle_credit(bundle.exits.len());
        let certified_at_ms = bundle.inclusion.get_checkpoint().time_ms;
        let mut is_credited = selections.iter().map(|selection| *selection == Selection::Credit);
        if let Some(bundle) = bundle.retain_exits(|_| is_credited.next() == Some(true)) {
            let keys = bundle.exits.iter().map(|exit| (exit.payment.recipient, exit.payment.token));
            self.executor.ledger.cache.warm_entries(keys);
            let mut ledger = self.open_ledger();
            bundle.exits.iter().for_each(|exit| ledger.apply_credit(&exit.payment));
            drop(ledger);
            bundle.exits.iter().for_each(|exit| self.executor.outflows.add_credit(&exit.payment));
            self.executor.draft.push_bundle(bundle);
            if let ClaimOrigin::Client(_) = origin {
                self.record_execution_time();
            }
        }
        let (draft_height, mut required_height) = (self.executor.draft.content.height, Height(0));
        let results = Vec::from_iter(selections.into_iter().map(|selection| {
            required_height = match selection {
                Selection::Credit => draft_height,
                Selection::Spent(height) => required_height.max(height),
                Selection::Refused(error) => return Err(error),
            };
            Ok(())
        }));
        if required_height == draft_height && matches!(origin, ClaimOrigin::Relayer { .. }) {
            self.executor.draft.hold_credit(source, credit, certified_at_ms);
        }
        let decisions = ClaimDecisions { results, credited_count, draft_height };
        self.add_reply(required_height, PendingReply::Claims(origin, Ok(decisions)));
        None
    }

    fn select_exits(&mut self, job: &ClaimJob<VerifiedClaims>) -> Vec<Selection> {
        let (source, rules) = (job.bundle.source.chain, self.rules);
        let is_manual = matches!(job.origin, ClaimOrigin::Client(_));
        let (exits, mut last_gap) = (&job.bundle.exits, None::<Gap>);
        // A new bundle overlaps no epoch, which one search of each shows for all of its exits.
        let may_be_spent = exits.first().zip(exits.last()).is_some_and(|(first, last)| {
            let span = ClaimedExit { range_start: first.range_start, ..*last };
            self.executor.iterate_overlays().any(|overlay| overlay.overlaps_range(source, &span))
        });
        let select_exit = |exit: &ClaimedExit| {
            last_gap.take_if(|gap| gap.end <= exit.position);
            let gap = last_gap.get_or_insert_with(|| self.view.find_gap(source, exit.position));
            if gap.start > exit.range_start {
                return Selection::Spent(Height(0));
            }
            if may_be_spent
                && let Some(overlay) = self
                    .executor
                    .iterate_overlays()
                    .find(|overlay| overlay.overlaps_range(source, exit))
            {
                return Selection::Spent(overlay.height);
            }
            match find_policy_hold(&rules.policy.policy, &rules.registry, source, &exit.payment) {
                None => {}
                Some(PolicyHold::BelowMinimum(_)) if is_manual => {}
                Some(hold) => {
                    return Selection::Refused(ApiError::new(ErrorCode::RefusedByPolicy, hold));
                }
            }
            let reserved = self.reserve_holding(exit.payment.token, exit.payment.amount);
            reserved.map_or_else(Selection::Refused, |()| Selection::Credit)
        };
        exits.iter().map(select_exit).collect()
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::build_withdrawal;
    use buttonwood_protocol::{Position, list_claim_runs};

    use super::*;

    #[test]
    fn run_count_is_that_of_the_narrowed_bundle() {
        let ranges = [(0, 2), (3, 3), (4, 4), (7, 9), (10, 10), (12, 12)];
        let exits = ranges.map(|(start, position)| ClaimedExit {
            position: Position(position),
            range_start: Position(start),
            payment: build_withdrawal(0, 1).payment,
        });
        for subset in 0..1 << exits.len() {
            let is_credited = |index: &usize| subset >> index & 1 == 1;
            let selections =
                Vec::from_iter((0..exits.len()).map(|index| match is_credited(&index) {
                    true => Selection::Credit,
                    false => Selection::Spent(Height(0)),
                }));
            let kept =
                Vec::from_iter((0..exits.len()).filter(is_credited).map(|index| exits[index]));
            assert_eq!(count_credited_runs(&exits, &selections), list_claim_runs(&kept).count());
        }
    }
}
