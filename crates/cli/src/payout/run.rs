//! One run of a validated payout: checks earlier runs and the balance, pays, and reports.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use buttonwood_client::{ApiError, ErrorCode};
use buttonwood_protocol::{Amount, TokenId};
use serde_json::{Value, json};

use super::DEFAULT_NAME;
use super::execution::Execution;
use super::plan::{Plan, sum_payments};
use super::results::{Status, write_results};
use super::sheet::Sheet;
use crate::amounts::{format_amount, format_token};
use crate::failure::{Failure, FailureClass};
use crate::output::{print_notice, show_progress};
use crate::signals::StopSignals;
use crate::signer::{Signer, warn_if_paused};
use crate::transfer::TransferArguments;
use crate::views::add_amount;

/// After this, an unnamed payout's file is more likely a new payout than a retry.
const MAX_UNNAMED_RESUME_AGE: Duration = Duration::from_secs(12 * 60 * 60);

pub struct Payout<'a> {
    pub name: &'a str,
    pub arguments: &'a TransferArguments,
    pub signer: &'a Signer,
    pub sheet: &'a Sheet,
    pub plan: &'a Plan,
    pub totals: BTreeMap<TokenId, Amount>,
    pub execution: Execution<'a>,
    pub results_path: PathBuf,
}

impl Payout<'_> {
    pub async fn run_steps(&self) -> Result<Value, Failure> {
        let mut signals = StopSignals::install()?;
        // Read before the look-ups: an operation that is still in flight then cannot be both
        // debited here and counted as unpaid.
        let balances = signals.run_until_signal(self.fetch_balances()).await?;
        let start_time_ms = signals.run_until_signal(self.find_earlier_runs()).await?;
        let is_paid = self.execution.count_rows(Status::Unpaid) == 0;
        let mut result = self.check_balances(&balances).and(self.check_quota());
        if result.is_ok() {
            result = signals.run_until_signal(self.check_policies()).await;
        }
        if result.is_ok() && !self.arguments.payout.dry_run {
            let payment = self.show_progress("paying", self.pay_rows(is_paid));
            result = signals.run_until_signal(payment).await;
        }
        let report = self.describe_payout(start_time_ms);
        let result = result.and(self.write_results(Status::Unpaid));
        let is_explicit = self.arguments.payout.name.is_some() || self.arguments.payout.dry_run;
        match (result, start_time_ms) {
            (Err(failure), _) => Err(self.add_advice(failure).with_partial_report(report)),
            (Ok(()), Some(time_ms)) if is_paid && !is_explicit => {
                Err(refuse_repeat("every row is paid already", time_ms).with_partial_report(report))
            }
            (Ok(()), _) => Ok(report),
        }
    }

    async fn fetch_balances(&self) -> Result<BTreeMap<TokenId, Amount>, Failure> {
        let Signer { client, wallet, chain } = self.signer;
        let balances = client.get_balances(*chain, &[wallet.get_address()], None).await?;
        Ok(balances.wallets.into_iter().flatten().collect())
    }

    /// Returns when the first run started, if there was one, and looks up what is paid.
    async fn find_earlier_runs(&self) -> Result<Option<u64>, Failure> {
        let start_time_ms = self.execution.find_start_time_ms(self.plan.name_guards.clone()).await;
        let Some(time_ms) = start_time_ms.map_err(|error| self.explain_error(error))? else {
            if self.arguments.payout.name.is_none() && self.execution.has_naming_marker().await? {
                let message = "this wallet has paid files under a --name, and this may be one of \
                               them, so this run paid nothing; pass the payout's --name, or a new one";
                return Err(Failure::new(FailureClass::Duplicate, "PAYOUT_NAME_REQUIRED", message));
            }
            self.check_other_names().await?;
            return Ok(None);
        };
        print_notice(&format!("payout {:?} started at {}", self.name, format_time(time_ms)));
        let now_ms = self.signer.client.compute_valid_until_ms(Duration::ZERO).await?;
        let is_old = Duration::from_millis(now_ms.saturating_sub(time_ms)) > MAX_UNNAMED_RESUME_AGE;
        if is_old && self.arguments.payout.name.is_none() && !self.arguments.payout.dry_run {
            let failure = refuse_repeat("these rows are not new", time_ms);
            return Err(failure.with_note(format!("to resume it, pass --name {DEFAULT_NAME}")));
        }
        self.show_progress("looking up", self.execution.look_up_batches()).await?;
        if !self.has_paid_rows() {
            self.check_other_names().await?;
        }
        Ok(Some(time_ms))
    }

    fn has_paid_rows(&self) -> bool {
        self.execution.count_rows(Status::Unpaid) < self.sheet.rows.len()
    }

    /// Refuses a new name for payments that another name has started, unless it repeats that one.
    async fn check_other_names(&self) -> Result<(), Failure> {
        if let Some(name) = &self.arguments.payout.repeat_of {
            match self.execution.find_start_time_ms(self.plan.build_name_guards(name)).await {
                Ok(Some(_)) => {}
                Err(error) if error.code != ErrorCode::TransferIdConflict => {
                    return Err(error.into());
                }
                _ => {
                    let message = format!(
                        "--repeat-of {name}: this wallet has no payout of that name with these \
                         rows, so this run paid nothing"
                    );
                    return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
                }
            }
        }
        let start_time_ms = self.execution.find_start_time_ms(self.plan.digest_guards.clone());
        start_time_ms.await.map(drop).map_err(explain_digest_error)
    }

    fn check_balances(&self, balances: &BTreeMap<TokenId, Amount>) -> Result<(), Failure> {
        let registry = &self.signer.client.get_registry();
        let required = sum_payments(self.execution.iterate_unpaid()).expect("the totals fit");
        let shortfalls = Vec::from_iter(required.into_iter().filter_map(|(token, required)| {
            let balance = balances.get(&token).copied().unwrap_or_default();
            (balance < required).then(|| {
                let [required, balance] =
                    [required, balance].map(|amount| format_amount(amount, token, registry));
                let token = format_token(token, registry);
                format!("the unpaid rows need {required} {token}, but the wallet holds {balance}")
            })
        }));
        match shortfalls.is_empty() {
            true => self.check_guard_balances(balances),
            false => Err(Failure::from_code(ErrorCode::InsufficientBalance, shortfalls.join("; "))),
        }
    }

    /// The guards need more than the rows only in a payout of one base unit.
    fn check_guard_balances(&self, balances: &BTreeMap<TokenId, Amount>) -> Result<(), Failure> {
        let is_covered = |(token, limit)| balances.get(token) >= Some(limit);
        if self.has_paid_rows() || self.plan.guard_limits.iter().all(is_covered) {
            return Ok(());
        }
        let message = "a payout of one base unit needs a balance of 2 base units for the \
                       self-transfers that prevent a second payment, but the wallet holds 1, so \
                       this run paid nothing; add one base unit to the wallet";
        Err(Failure::from_code(ErrorCode::InsufficientBalance, message))
    }

    async fn check_policies(&self) -> Result<(), Failure> {
        let Signer { client, chain, .. } = self.signer;
        let destinations = self.execution.iterate_unpaid().map(|payment| payment.destination);
        for destination in BTreeSet::from_iter(destinations.filter(|other| other != chain)) {
            warn_if_paused(client, destination);
        }
        let result = client.check_destinations(*chain, self.execution.iterate_unpaid()).await;
        result.map_err(|error| Failure::from(error).with_note("this run paid nothing"))
    }

    fn check_quota(&self) -> Result<(), Failure> {
        let (registry, chain) = (self.signer.client.get_registry(), self.signer.chain);
        let burst = registry.get_chain(chain).map_or(0, |record| record.quota.get_burst_exits());
        match self.plan.batches.iter().find(|batch| batch.range.len() as u64 > burst) {
            Some(batch) => {
                let message = format!(
                    "a withdrawal has {} rows, but the quota of chain {chain} allows {burst} at once",
                    batch.range.len()
                );
                Err(Failure::from_code(ErrorCode::RequestTooLarge, message))
            }
            None => Ok(()),
        }
    }

    async fn pay_rows(&self, is_paid: bool) -> Result<(), Failure> {
        if !is_paid {
            // If this process is killed, the file must not call a paid row unpaid.
            self.write_results(Status::Unknown)?;
            let has_explicit_name = self.arguments.payout.name.is_some();
            let guarded = self.execution.submit_name_guards(has_explicit_name).await;
            guarded.map_err(|error| self.explain_error(error))?;
            // A paid row shows that they have executed, so a resumption needs no `--repeat-of`.
            if !self.has_paid_rows() {
                let guarded = self.execution.submit_guards(&self.plan.digest_guards).await;
                guarded.map_err(explain_digest_error)?;
            }
        }
        let result = self.execution.pay_batches(!self.arguments.no_wait).await;
        result.map_err(|error| self.explain_error(error))
    }

    async fn show_progress<T>(&self, activity: &str, work: impl Future<Output = T>) -> T {
        let describe = || {
            let counts = Status::ALL.map(|status| {
                format!("{} {}", self.execution.count_rows(status), status.get_name())
            });
            let row_count = self.sheet.rows.len();
            format!("{activity} {row_count} rows: {}", counts.join(", "))
        };
        show_progress(describe, work).await
    }

    fn write_results(&self, minimum_status: Status) -> Result<(), Failure> {
        let outcomes = &self.execution.get_outcomes();
        write_results(&self.results_path, self.sheet, self.plan, outcomes, minimum_status)
    }

    fn explain_error(&self, error: ApiError) -> Failure {
        if error.code != ErrorCode::TransferIdConflict {
            return error.into();
        }
        let message = format!(
            "this wallet has already started the payout {:?} with other rows, so this run paid \
             nothing. If this file is a new payout, pass a new --name. If it is an edited copy, a \
             new name would pay its rows twice: finish the original file, and put only the \
             additional payments in a new one",
            self.name
        );
        Failure::new(FailureClass::Duplicate, "PAYOUT_CONFLICT", message)
    }

    fn add_advice(&self, failure: Failure) -> Failure {
        match failure.class {
            FailureClass::Duplicate => failure,
            _ => failure.with_note("running the same command again never pays a row twice"),
        }
    }

    fn describe_payout(&self, start_time_ms: Option<u64>) -> Value {
        let registry = &self.signer.client.get_registry();
        let totals = self.totals.iter();
        let totals = totals.map(|(token, total)| add_amount(json!({}), *token, *total, registry));
        let outcomes = self.execution.get_outcomes();
        let earlier_count = outcomes.iter().filter(|outcome| outcome.is_from_earlier_run).count();
        let mut report = json!({
            "name": self.name,
            "chain": self.signer.chain.0,
            "sender": self.signer.wallet.get_address().to_string(),
            "is_dry_run": self.arguments.payout.dry_run,
            "earlier_run_started_at": start_time_ms.map(format_time),
            "totals": Vec::from_iter(totals),
            "row_count": outcomes.len(),
            "paid_earlier_count": earlier_count,
        });
        for status in Status::ALL {
            report[format!("{}_count", status.get_name())] =
                self.execution.count_rows(status).into();
        }
        report["results_file"] = self.results_path.display().to_string().into();
        report
    }
}

fn refuse_repeat(cause: &str, start_time_ms: u64) -> Failure {
    let message = format!(
        "{cause}: this wallet started the same payout at {}, so this run paid nothing; to pay the \
         rows a second time, pass a new --name and --repeat-of {DEFAULT_NAME}",
        format_time(start_time_ms)
    );
    Failure::new(FailureClass::Duplicate, "PAYOUT_REPEATED", message)
}

fn explain_digest_error(error: ApiError) -> Failure {
    if error.code != ErrorCode::TransferIdConflict {
        return error.into();
    }
    let message = "this wallet has started the same rows under another name, so this run paid \
                   nothing. To resume that payout, check the spelling of --name. To pay the rows \
                   again, pass --repeat-of with the name of the latest payout that paid them";
    Failure::new(FailureClass::Duplicate, "PAYOUT_REPEATED", message)
}

fn format_time(time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms)).to_string()
}
