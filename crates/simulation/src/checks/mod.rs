//! One check for each invariant, over the clients' record and the chains' exported epochs.

mod answers;
mod certificates;
mod chain_rules;
mod ledger;
mod model;
mod records;
mod returns;
mod statements;
mod statuses;
mod time;

use std::collections::BTreeMap;
use std::fmt;

pub(crate) use model::{find_exit_epoch, list_claims, list_credits, list_exits, list_refunds};

use self::model::Model;
use crate::{Call, Outcome};

type Verdict = Result<(), String>;
type Check = fn(&Model) -> Verdict;

/// Returns an error with the formatted message unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}
use ensure;

const CHECKS: &[(&str, Check)] = &[
    ("one leader a term", check_elections),
    ("no chain halts", check_halts),
    ("one header a height", certificates::check_headers),
    ("one checkpoint a sequence", certificates::check_checkpoints),
    ("heights in order", certificates::check_read_heights),
    ("checkpoints in order", certificates::check_read_sequences),
    ("never over quota", certificates::check_quota),
    ("limits and authorities bind", chain_rules::check_chain_rules),
    ("one credit a position", ledger::check_credits),
    ("each exit is credited, returned or refunded at most once", returns::check_outcomes),
    ("returns and credits follow the wallet rules", returns::check_reasons),
    ("acknowledged claims stay claimed", statuses::check_claim_statuses),
    ("operation statuses move forward", statuses::check_operation_statuses),
    ("expired is final", statuses::check_expiry),
    ("final errors are final", statuses::check_refusals),
    ("checkpoint time follows the true time", time::check_checkpoint_times),
    ("nothing executes long after its expiry", time::check_late_submissions),
    ("final errors are justified", answers::check_errors),
    ("receipts and proofs verify", answers::check_proofs),
    ("balances match the model", ledger::check_balances),
    ("records and guards match the model", records::check_records),
    ("a credit is never booked before its debit", statements::check_booking_times),
    ("statements match the model", statements::check_statements),
    ("supply is conserved", ledger::check_supply),
    ("every chain passes the audit", ledger::check_audits),
];

#[derive(Debug)]
pub struct Violation {
    pub invariant: &'static str,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "violated \"{}\": {}", self.invariant, self.detail)
    }
}

pub fn list_invariants() -> impl Iterator<Item = &'static str> {
    CHECKS.iter().map(|(invariant, _)| *invariant)
}

/// Lists the first violation of each invariant.
pub fn list_violations(outcome: &Outcome) -> Vec<Violation> {
    let model = Model::new(outcome);
    let run_check = |&(invariant, check): &(_, Check)| {
        check(&model).err().map(|detail| Violation { invariant, detail })
    };
    CHECKS.iter().filter_map(run_check).collect()
}

pub fn check_outcome(outcome: &Outcome) -> Result<(), Violation> {
    list_violations(outcome).into_iter().next().map_or(Ok(()), Err)
}

/// Runs `check` on each call, and names the call in its error.
fn check_calls<'a>(
    model: &Model<'a>,
    mut check: impl FnMut(usize, &'a Call) -> Verdict,
) -> Verdict {
    model.outcome.calls.iter().enumerate().try_for_each(|(index, call)| {
        let Call { chain, answered_at_ms, .. } = call;
        check(index, call).map_err(|detail| {
            format!("call {index}, answered by chain {chain} at {answered_at_ms} ms: {detail}")
        })
    })
}

fn check_elections(model: &Model) -> Verdict {
    let mut leaders = BTreeMap::new();
    for &(node, incarnation, term) in &model.outcome.elections {
        if let Some(other) = leaders.insert((node.get_group(), term), (node, incarnation)) {
            ensure!(other == (node, incarnation), "{} and {node} led in term {term}", other.0);
        }
    }
    Ok(())
}

fn check_halts(model: &Model) -> Verdict {
    model.outcome.halts.first().cloned().map_or(Ok(()), Err)
}
