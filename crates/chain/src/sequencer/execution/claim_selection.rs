//! Decides which exits of a verified bundle the draft credits: those that are unspent, accepted by
//! the policy and within their source's budget. It returns the returnable ones that it does not accept.

use buttonwood_delivery::{PostponedExits, compute_bundle_credit};
use buttonwood_messages::chain::PolicyHold;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, ClaimPolicy, ClaimedExit, Gap, Height, Payment, Registry, ReturnReason, VerifiedClaims,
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
    if payment.terms.is_return() {
        None
    } else if policy.blocked_sources.contains(&source) {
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
    /// If the policy refuses the exit, the return needs a budget of returns. Otherwise it is charged as a credit.
    Return {
        reason: ReturnReason,
        is_refused: bool,
    },
    /// In the epoch at this height, or with height 0 in an applied one.
    Spent(Height),
    Refused(ApiError),
    /// Its deadline may have passed. A delivery waits until that is known.
    Undecided(ApiError),
}

impl Selection {
    fn is_claimed(&self) -> bool {
        matches!(self, Self::Credit | Self::Return { .. })
    }
}

/// A chain's own exits bound the returns to it, so they take nothing from their source's budget.
fn is_charged(exit: &ClaimedExit, selection: &Selection) -> bool {
    matches!(selection, Selection::Credit | Selection::Return { is_refused: false, .. })
        && !exit.payment.terms.is_return()
}

/// Each run is one update of the nullifier set. Crediting only a prefix of the exits adds none.
fn count_credited_runs(exits: &[ClaimedExit], selections: &[Selection]) -> usize {
    let credited = exits.iter().zip(selections).filter(|(_, it)| it.is_claimed());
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
        let items = || job.bundle.exits.iter().zip(&selections);
        let claimed_count = selections.iter().filter(|it| it.is_claimed()).count();
        let unspent_count = items().filter(|(exit, it)| is_charged(exit, it)).count();
        // The two budgets do not keep a common prefix, so they can split any run.
        let run_count = match claimed_count == unspent_count {
            true => count_credited_runs(&job.bundle.exits, &selections),
            false => claimed_count,
        };
        let return_count =
            selections.iter().filter(|it| matches!(it, Selection::Return { .. })).count();
        if !self.executor.draft.has_room_for_bundle(&job.bundle, run_count, return_count) {
            return Some(job);
        }
        let (ClaimJob { bundle, origin }, charged_count) = self.executor.budgets.charge_job(
            job,
            unspent_count,
            self.executor.draft.content.timestamp_ms,
            &self.rules.registry,
            self.now,
        )?;
        let items = bundle.exits.iter().zip(&mut selections);
        for (_, selection) in items.filter(|(exit, it)| is_charged(exit, it)).skip(charged_count) {
            let message = format!("the budget for claims from chain {source} is used up for now");
            *selection = Selection::Refused(ApiError::new(ErrorCode::Overloaded, message));
        }
        let postponed = match return_count {
            0 => PostponedExits::default(),
            _ => self.add_returns(&bundle, &mut selections),
        };
        let credited_count = claimed_count - (unspent_count - charged_count) - postponed.count;

        let credit = compute_bundle_credit(bundle.exits.len());
        let certified_at_ms = bundle.inclusion.get_checkpoint().time_ms;
        // The other exits do not wait, or a bundle with staggered deadlines would never be decided.
        let is_waiting = matches!(origin, ClaimOrigin::Relayer { .. })
            && selections.iter().any(|it| matches!(it, Selection::Undecided(_)));
        let waiting_bundle = is_waiting.then(|| bundle.clone());
        let mut is_claimed = selections.iter().map(Selection::is_claimed);
        if let Some(bundle) = bundle.retain_exits(|_| is_claimed.next() == Some(true)) {
            let claims = bundle.exits.iter().zip(selections.iter().filter(|it| it.is_claimed()));
            let credits =
                claims.filter(|(_, it)| **it == Selection::Credit).map(|it| &it.0.payment);
            let mut ledger = self.open_ledger();
            credits.clone().for_each(|payment| ledger.apply_credit(payment));
            drop(ledger);
            for payment in credits {
                self.executor.outflows.add_credit(payment);
                self.executor.draft.push_credit(payment);
            }
            self.executor.draft.push_bundle(bundle);
            if let ClaimOrigin::Client(_) = origin {
                self.record_execution_time();
            }
        }
        if let Some(bundle) = waiting_bundle {
            self.executor.deadline_waits.add_job(ClaimJob { bundle, origin }, credited_count);
            return None;
        }
        let (draft_height, mut required_height) = (self.executor.draft.content.height, Height(0));
        let results = Vec::from_iter(selections.into_iter().map(|selection| {
            required_height = match selection {
                Selection::Credit | Selection::Return { .. } => draft_height,
                Selection::Spent(height) => required_height.max(height),
                Selection::Refused(error) | Selection::Undecided(error) => return Err(error),
            };
            Ok(())
        }));
        if required_height == draft_height && matches!(origin, ClaimOrigin::Relayer { .. }) {
            self.executor.draft.hold_credit(source, credit, certified_at_ms);
        }
        let decisions = ClaimDecisions { results, credited_count, postponed, draft_height };
        self.add_reply(required_height, PendingReply::Claims(origin, Ok(decisions)));
        None
    }

    /// Adds the selected returns to the draft, except those beyond their budget.
    fn add_returns(
        &mut self,
        bundle: &VerifiedClaims,
        selections: &mut [Selection],
    ) -> PostponedExits {
        let (source, executor) = (bundle.source.chain, &mut *self.executor);
        let needs_budget =
            |it: &Selection| matches!(it, Selection::Return { is_refused: true, .. });
        let refused_count = selections.iter().filter(|it| needs_budget(it)).count();
        let (mut allowed_count, mut postponed) = (0, PostponedExits::default());
        if refused_count > 0 {
            let is_restricted = bundle.inclusion.is_over_quota
                || self.rules.policy.policy.blocked_sources.contains(&source);
            let budget = match is_restricted {
                true => &mut executor.restricted_return_budget,
                false => &mut executor.return_budget,
            };
            allowed_count = budget.take_returns(source, refused_count, self.now);
            let share = (!is_restricted).then(|| budget.get_share());
            postponed = PostponedExits { count: refused_count - allowed_count, share };
        }
        for (exit, selection) in bundle.exits.iter().zip(selections) {
            let Selection::Return { reason, is_refused } = *selection else { continue };
            if is_refused && allowed_count == 0 {
                let message =
                    format!("the budget for returns to chain {source} is used up for now");
                *selection = Selection::Refused(ApiError::new(ErrorCode::Overloaded, message));
            } else {
                allowed_count -= usize::from(is_refused);
                executor.draft.push_return(source, exit, reason);
            }
        }
        postponed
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
            let mut hold =
                find_policy_hold(&rules.policy.policy, &rules.registry, source, &exit.payment);
            hold.take_if(|hold| is_manual && matches!(hold, PolicyHold::BelowMinimum(_)));
            let holds_returnable_exits =
                matches!(hold, Some(PolicyHold::BlockedSource(_))) || rules.policy.is_placeholder;
            if exit.payment.terms.is_returnable() && (is_manual || !holds_returnable_exits) {
                let is_refused = hold.is_some();
                match self.find_return_reason(&exit.payment, hold) {
                    Ok(None) => {}
                    // Nobody could credit the return, whereas the exit may yet be accepted.
                    Ok(Some(reason)) if rules.registry.is_chain_retired(source) => {
                        let message =
                            format!("{reason}, and retired chain {source} takes no return");
                        return Selection::Refused(ApiError::new(
                            ErrorCode::RefusedByPolicy,
                            message,
                        ));
                    }
                    Ok(Some(reason)) => {
                        return Selection::Return { reason, is_refused };
                    }
                    Err(error) => return Selection::Undecided(error),
                }
            } else if let Some(hold) = hold {
                return Selection::Refused(ApiError::new(ErrorCode::RefusedByPolicy, hold));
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
