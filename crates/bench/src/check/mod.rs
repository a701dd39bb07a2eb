//! Checks a history against each promise. `run` and `check-history` both call [`check_history`].

mod balances;
mod claims;
mod coverage;
mod epochs;
mod facts;
mod histories;
mod ingest;
mod liveness;
mod returns;
#[cfg(test)]
mod tests;
mod withdrawals;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use rayon::prelude::*;

use crate::history::{Event, get_history_file_name, read_history};
pub use facts::{Facts, Outcome};

/// The most violations of one check that are described. The others are counted.
const MAX_DESCRIPTIONS: usize = 10;
/// A load generator with a longer backlog has fallen behind.
const MAX_GENERATOR_BACKLOG_US: u64 = 5_000_000;

/// `docs/benchmark.md` says what each one checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Check {
    SingleCredit,
    SingleOutcome,
    DurableClaim,
    CertifiedExit,
    SingleExecution,
    FinalError,
    Expiry,
    HeightOrder,
    StatusOrder,
    RetriableErrors,
    Balances,
    WalletHistory,
    Conservation,
    Audit,
    Deadline,
    Completion,
    NodeExit,
    Recovery,
    Isolation,
    Coverage,
}

#[derive(Debug, Default)]
pub struct Violations {
    /// The count and the first descriptions.
    by_check: BTreeMap<Check, (u64, Vec<String>)>,
}

impl Violations {
    fn add(&mut self, check: Check, description: std::fmt::Arguments) {
        let (count, descriptions) = self.by_check.entry(check).or_default();
        *count += 1;
        if descriptions.len() < MAX_DESCRIPTIONS {
            descriptions.push(description.to_string());
        }
    }

    fn merge(&mut self, other: Self) {
        for (check, (other_count, other_descriptions)) in other.by_check {
            let (count, descriptions) = self.by_check.entry(check).or_default();
            *count += other_count;
            descriptions.extend(other_descriptions);
            descriptions.truncate(MAX_DESCRIPTIONS);
        }
    }

    pub fn get_count(&self) -> u64 {
        self.by_check.values().map(|(count, _)| count).sum()
    }

    pub fn list_descriptions(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (check, (count, descriptions)) in &self.by_check {
            lines.extend(descriptions.iter().map(|description| format!("{check}: {description}")));
            if *count > MAX_DESCRIPTIONS as u64 {
                lines.push(format!("{check}: {} more", count - MAX_DESCRIPTIONS as u64));
            }
        }
        lines
    }
}

/// Adds a violation of a [`Check`], with a formatted description.
macro_rules! add_violation {
    ($violations:expr, $check:ident, $($description:tt)+) => {
        $violations.add($crate::check::Check::$check, format_args!($($description)+))
    };
}
use add_violation;

pub struct Verdict {
    pub facts: Facts,
    pub violations: Violations,
    /// By the chains that no fault targets.
    pub missed_deadline_count: u64,
    /// The unfinished rows and late certificates of a run whose load generator fell behind. They
    /// fail the run, but say nothing about the network.
    pub inconclusive_count: u64,
}

impl Verdict {
    fn new(facts: Facts, mut violations: Violations) -> Self {
        let checks: [fn(&Facts, &mut Violations); _] = [
            claims::check_claims,
            returns::check_returns,
            withdrawals::check_withdrawals,
            epochs::check_epochs,
            balances::check_balances,
            histories::check_histories,
            coverage::check_direct_replies,
        ];
        let run_check = |check: fn(&Facts, &mut Violations)| {
            let mut found = Violations::default();
            check(&facts, &mut found);
            found
        };
        for found in Vec::from_par_iter(checks.into_par_iter().map(run_check)) {
            violations.merge(found);
        }
        let mut inconclusive = Violations::default();
        let delays =
            if facts.has_generator_fallen_behind() { &mut inconclusive } else { &mut violations };
        liveness::check_completion(&facts, delays);
        let missed_deadline_count = liveness::check_deadlines(&facts, delays);
        Self {
            facts,
            violations,
            missed_deadline_count,
            inconclusive_count: inconclusive.get_count(),
        }
    }

    pub fn list_skipped_faults(&self) -> Vec<String> {
        let faults = self.facts.faults.iter();
        faults
            .filter_map(|fault| Some(format!("{}: {}", fault.row, fault.skip_reason.as_ref()?)))
            .collect()
    }

    pub fn get_conclusion(&self) -> Conclusion {
        if self.violations.get_count() > 0 || !self.list_skipped_faults().is_empty() {
            Conclusion::Failed
        } else if self.inconclusive_count > 0 {
            Conclusion::Inconclusive
        } else {
            Conclusion::Passed
        }
    }
}

/// Its value is the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum Conclusion {
    /// Every fault was performed and no promise was broken.
    #[strum(to_string = "PASSED")]
    Passed = 0,
    #[strum(to_string = "FAILED")]
    Failed = 1,
    #[strum(to_string = "INCONCLUSIVE, because the load generator fell behind")]
    Inconclusive = 2,
}

/// Returns the facts of a run on one machine that a signal has ended, up to the last epoch that it received.
pub fn read_interrupted_facts(history_path: &Path) -> anyhow::Result<Facts> {
    let (mut ingest, mut time_us) = (ingest::Ingest::default(), 0);
    read_history(history_path, |event| {
        if let Event::Epoch { received_us, .. } = event {
            time_us = time_us.max(received_us);
        }
        ingest.apply_event(event)
    })?;
    ingest.apply_event(Event::LoadEnded { time_us })?;
    ingest.finish_machine()?;
    Ok(ingest.finish().facts)
}

/// Merges and checks the load machines' histories in a run's output directory.
pub fn check_history(output_directory: &Path) -> anyhow::Result<Verdict> {
    let mut ingest = ingest::Ingest::default();
    let mut shard_index = 0;
    while shard_index <= ingest.get_joined_machine_count() {
        let path = output_directory.join(get_history_file_name(shard_index));
        read_history(&path, |event| ingest.apply_event(event))?;
        ingest.finish_machine().with_context(|| format!("{} is incomplete", path.display()))?;
        shard_index += 1;
    }
    Ok(ingest.finish())
}
