//! Decides which exits of a verified bundle the draft credits: those that are unspent, accepted by
//! the policy and within their source's budget.

use buttonwood_delivery::DeliveryPath;
use buttonwood_messages::chain::PolicyHold;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, ClaimPolicy, ClaimedExit, Gap, Payment, Registry, VerifiedClaims, list_claim_runs,
};
use tokio::time::Instant;

use super::claim_budget::ClaimBudgets;
use super::draft::{Answer, BUNDLE_BYTES, CLAIM_BYTES, ClaimRuns, Draft};
use super::job::{ClaimDecisions, ClaimJob, ClaimOrigin};
use crate::state::State;

/// What decides about an unspent exit, beside the draft's own limits.
pub struct ClaimAdmission<'a> {
    pub policy: &'a ClaimPolicy,
    pub registry: &'a Registry,
    pub budgets: &'a mut ClaimBudgets,
    pub now: Instant,
}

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
    /// Or in its parent, which is committed if the draft is.
    SpentInDraft,
    SpentInCommittedEpoch,
    Refused(ApiError),
}

impl Draft {
    /// Returns the job if it has to wait for the next draft.
    pub(super) fn add_claims(
        &mut self,
        job: ClaimJob<VerifiedClaims>,
        state: &mut State,
        admission: &mut ClaimAdmission,
    ) -> Option<ClaimJob<VerifiedClaims>> {
        let checkpoint = job.bundle.inclusion.get_checkpoint();
        // Only an aggregator that was restored from a backup signs two checkpoints with one sequence.
        let has_conflict =
            self.checkpoints.get(&checkpoint.sequence).is_some_and(|held| held != checkpoint);
        if has_conflict
            || !self.has_room(estimate_bundle_bytes(&job.bundle), 2 * job.bundle.exits.len())
        {
            return Some(job);
        }
        let source = job.bundle.source.chain;
        let mut selections = self.select_exits(&job, state, admission);
        let unspent_count =
            selections.iter().filter(|selection| **selection == Selection::Credit).count();
        let ClaimAdmission { registry, budgets, now, .. } = admission;
        let (ClaimJob { bundle, origin }, credited_count) =
            budgets.charge_job(job, unspent_count, registry, *now)?;
        for selection in selections
            .iter_mut()
            .filter(|selection| **selection == Selection::Credit)
            .skip(credited_count)
        {
            let message = format!("the budget for claims from chain {source} is used up for now");
            *selection = Selection::Refused(ApiError::new(ErrorCode::Overloaded, message));
        }

        if let ClaimOrigin::Relayer { path: DeliveryPath::Subscription, .. } = origin {
            let cursor = bundle.exits.last().map(|exit| (source, exit.position.next()));
            self.delivery_cursors.extend(cursor);
        }
        let mut is_credited = selections.iter().map(|selection| *selection == Selection::Credit);
        if let Some(bundle) = bundle.retain_exits(|_| is_credited.next() == Some(true)) {
            self.credit_bundle(bundle, state);
        }
        let needs_commit = credited_count > 0 || selections.contains(&Selection::SpentInDraft);
        let results = selections.into_iter().map(|selection| match selection {
            Selection::Refused(error) => Err(error),
            _ => Ok(()),
        });
        let answer =
            Answer::Claims(origin, ClaimDecisions { results: results.collect(), credited_count });
        if needs_commit {
            self.has_work = true;
            self.answers.push(answer);
        } else {
            answer.send();
        }
        None
    }

    fn select_exits(
        &self,
        job: &ClaimJob<VerifiedClaims>,
        state: &mut State,
        admission: &ClaimAdmission,
    ) -> Vec<Selection> {
        let source = job.bundle.source.chain;
        let is_manual = matches!(job.origin, ClaimOrigin::Client(_));
        let mut last_gap = None::<Gap>;
        let select_exit = |&ClaimedExit { position, range_start, ref payment }| {
            let gap = last_gap.filter(|gap| position < gap.end);
            let gap = gap.unwrap_or_else(|| state.machine.find_gap(&state.store, source, position));
            last_gap = Some(gap);
            if gap.start > range_start {
                return Selection::SpentInCommittedEpoch;
            }
            let is_spent_in = |runs: &ClaimRuns| {
                let next_run = runs.range((source, range_start)..=(source, Gap::OPEN_END)).next();
                next_run.is_some_and(|(_, first)| *first <= position)
            };
            if is_spent_in(&self.claim_runs) || is_spent_in(&self.parent.claim_runs) {
                return Selection::SpentInDraft;
            }
            match find_policy_hold(admission.policy, admission.registry, source, payment) {
                None => Selection::Credit,
                Some(PolicyHold::BelowMinimum(_)) if is_manual => Selection::Credit,
                Some(hold) => Selection::Refused(ApiError::new(ErrorCode::RefusedByPolicy, hold)),
            }
        };
        job.bundle.exits.iter().map(select_exit).collect()
    }

    fn credit_bundle(&mut self, bundle: VerifiedClaims, state: &State) {
        let mut ledger = state.machine.open_ledger(self.ledger.overlay_store(&state.store));
        for exit in &bundle.exits {
            ledger.apply_credit(&exit.payment);
            self.tokens.insert(exit.payment.token);
        }
        for (first, last) in list_claim_runs(&bundle.exits) {
            self.claim_runs.insert((bundle.source.chain, last), first);
        }
        let checkpoint = bundle.inclusion.get_checkpoint();
        self.checkpoints.insert(checkpoint.sequence, *checkpoint);
        self.byte_count += estimate_bundle_bytes(&bundle);
        self.bundles.push(bundle);
    }
}

fn estimate_bundle_bytes(bundle: &VerifiedClaims) -> usize {
    let hash_count = bundle.exit_proof.len() + bundle.inclusion.proof.len();
    // Narrowing the bundle replaces exits by at most one hash each, which is shorter.
    BUNDLE_BYTES + CLAIM_BYTES * bundle.exits.len() + 32 * hash_count
}
