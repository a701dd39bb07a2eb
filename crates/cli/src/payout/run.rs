//! One run of a validated payout: its progress, results file, report and advice.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use buttonwood_client::ErrorCode;
use buttonwood_client::payout::{
    PaymentStatus, Payout, PayoutError, PayoutFile, PayoutName, PayoutRun,
};
use serde_json::{Value, json};

use super::results::write_results;
use super::results_lock::ResultsLock;
use crate::failure::{Failure, FailureClass};
use crate::output::{format_time, print_notice, show_progress};
use crate::signals::StopSignals;
use crate::signer::{Signer, warn_if_paused};
use crate::transfer::TransferArguments;
use crate::views::add_amount;

const NOTHING_PAID: &str = "this run paid nothing";

pub struct PayoutCommand<'a> {
    pub arguments: &'a TransferArguments,
    pub signer: &'a Signer,
    pub path: &'a Path,
    pub file: &'a PayoutFile<'a>,
    pub payout: Payout,
    /// Every row has settled, and the registry is not confirmed.
    pub is_settled: bool,
    pub results_path: PathBuf,
    pub lock: ResultsLock,
}

impl PayoutCommand<'_> {
    pub async fn run_steps(&self) -> Result<Value, Failure> {
        let (mut signals, options) = (StopSignals::install()?, &self.arguments.payout);
        let look_up = async {
            match self.is_settled {
                true => self.payout.look_up_settled().await,
                false => self.payout.look_up().await,
            }
        };
        let run = &signals.run_until_signal(self.run_step("looking up", look_up)).await?;
        if let Some(time_ms) = run.start_time_ms {
            print_notice(&format!(
                "payout \"{}\" started at {}",
                self.payout.get_name(),
                format_time(time_ms)
            ));
        }
        if run.has_unconfirmed_invoices {
            print_notice(
                "the chain has no record of this payout's invoices: the paid rows have these \
                 recipients and amounts, but check that they were for these invoices",
            );
        }
        let is_paid = run.paid_row_count == self.file.get_rows().len();
        let mut result = signals.run_until_signal(self.check_payments(run)).await;
        let row_errors = result.is_err().then(|| self.list_row_errors());
        if result.is_ok() {
            result = match options.dry_run {
                true => run.check_returns().map_err(|error| explain_error(self.path, error)),
                false => signals.run_until_signal(self.pay_rows(run, is_paid)).await,
            };
        }
        let mut report = self.describe_payout(run);
        if let Some(errors) = row_errors.filter(|errors| !errors.is_empty()) {
            report["errors"] = errors.into();
        }
        let result = result.and(self.write_results());
        let failure = match (result, run.start_time_ms) {
            (Err(failure), _) if failure.class == FailureClass::Duplicate => failure,
            (Err(failure), _) => {
                failure.with_note("running the same command again never pays a row twice")
            }
            (Ok(()), Some(time_ms)) if is_paid && options.name.is_none() && !options.dry_run => {
                refuse_repeat("every row is paid already", time_ms)
            }
            (Ok(()), _) => return Ok(report),
        };
        Err(failure.with_partial_report(report))
    }

    async fn check_payments(&self, run: &PayoutRun<'_>) -> Result<(), Failure> {
        let Signer { client, chain, .. } = self.signer;
        let destinations =
            run.list_unpaid_payments().into_iter().map(|payment| payment.destination);
        for destination in BTreeSet::from_iter(destinations.filter(|other| other != chain)) {
            warn_if_paused(client, destination);
        }
        let result = match self.arguments.payout.dry_run {
            true => run.check_payments().await,
            false => run.check_start().await.map(drop),
        };
        result.map_err(|error| Failure::from(error).with_note(NOTHING_PAID))
    }

    fn list_row_errors(&self) -> Vec<Value> {
        let rows = self.file.get_rows().iter().zip(self.payout.list_outcomes());
        rows.filter_map(|(row, outcome)| {
            Some(describe_row_error(row.number, &outcome.error?.message))
        })
        .collect()
    }

    async fn pay_rows(&self, run: &PayoutRun<'_>, is_paid: bool) -> Result<(), Failure> {
        if !is_paid {
            // If this process is killed, the file must not call a paid row unpaid.
            self.lock.acquire_shared().await?;
            self.write_results()?;
        }
        match self.arguments.no_wait {
            true => self.run_step("paying", run.pay()).await,
            false => self.run_step("paying", run.pay_and_settle()).await,
        }
    }

    async fn run_step<T>(
        &self,
        activity: &str,
        step: impl Future<Output = Result<T, PayoutError>>,
    ) -> Result<T, Failure> {
        let describe = || {
            let counts = PaymentStatus::ALL
                .map(|status| format!("{} {}", self.payout.count_rows(status), status.get_name()));
            format!("{activity} {} rows: {}", self.file.get_rows().len(), counts.join(", "))
        };
        show_progress(describe, Box::pin(step))
            .await
            .map_err(|error| explain_error(self.path, error))
    }

    fn write_results(&self) -> Result<(), Failure> {
        let minimum_status = self.lock.get_minimum_status();
        write_results(&self.results_path, self.file, &self.payout.list_outcomes(), minimum_status)
    }

    fn describe_payout(&self, run: &PayoutRun) -> Value {
        let registry = &self.signer.client.get_registry();
        let totals = self.payout.get_totals().iter();
        let totals = totals.map(|(token, total)| add_amount(json!({}), *token, *total, registry));
        let mut report = json!({
            "name": self.payout.get_name().as_str(),
            "chain": self.signer.chain.0,
            "sender": self.signer.wallet.get_address().to_string(),
            "is_dry_run": self.arguments.payout.dry_run,
            "earlier_run_started_at": run.start_time_ms.map(format_time),
            "totals": Vec::from_iter(totals),
            "row_count": self.file.get_rows().len(),
            "paid_earlier_count": run.paid_row_count,
            "has_unconfirmed_invoices": run.has_unconfirmed_invoices,
        });
        let minimum_status = self.lock.get_minimum_status();
        for status in PaymentStatus::ALL {
            let merged =
                PaymentStatus::ALL.into_iter().filter(|other| minimum_status.max(*other) == status);
            let row_count: usize = merged.map(|other| self.payout.count_rows(other)).sum();
            report[format!("{}_count", status.get_name())] = row_count.into();
        }
        report["results_file"] = self.results_path.display().to_string().into();
        report
    }
}

fn describe_row_error(row_number: usize, cause: &str) -> Value {
    json!({ "row": row_number, "cause": cause })
}

pub fn refuse_file(path: &Path, cause: impl std::fmt::Display) -> Failure {
    let message = format!("{}: {cause}; {NOTHING_PAID}", path.display());
    Failure::new(FailureClass::Usage, "INVALID_FILE", message)
}

/// Adds the options that resolve `error`. `path` is the payout file.
pub fn explain_error(path: &Path, error: PayoutError) -> Failure {
    let (code, advice) = match &error {
        PayoutError::Api(error) => return error.clone().into(),
        PayoutError::InvalidInput(_) => return refuse_file(path, error),
        PayoutError::MissingColumn(cause) => {
            return refuse_file(
                path,
                format!("{cause}, unless --destination or --token gives its value"),
            );
        }
        PayoutError::UnknownColumns(names) => {
            let advice = "Rename a column that does to \"source\", \"sender\", \"destination\" or \
                          \"token\", and use one file for each payer. For each that does not, pass \
                          --ignore-column NAME";
            return refuse_file(path, format!("{error}. {advice}"))
                .with_partial_report(json!({ "unknown_columns": names }));
        }
        PayoutError::InvalidRows { errors, .. } => {
            let views =
                errors.iter().map(|error| describe_row_error(error.row_number, &error.cause));
            return refuse_file(path, &error)
                .with_partial_report(json!({ "errors": Vec::from_iter(views) }));
        }
        PayoutError::InvalidRepeat { .. } => {
            return Failure::from_code(ErrorCode::InvalidArgument, error).with_note(NOTHING_PAID);
        }
        PayoutError::StaleUnnamedPayout { start_time_ms } => {
            let failure = refuse_repeat("these rows are not new", *start_time_ms);
            return failure
                .with_note(format!("to resume it, pass --name {}", PayoutName::default()));
        }
        PayoutError::RowsReturned { .. } => {
            let message = format!("{error}; the results file lists them. Pay them in a new payout");
            return Failure::from_code(ErrorCode::TransferReturned, message);
        }
        PayoutError::TermsConflict { .. } => (
            "PAYOUT_CONFLICT",
            "To resume it, pass --returnable and --lifetime as its first run did",
        ),
        PayoutError::NameRequired => {
            ("PAYOUT_NAME_REQUIRED", "Pass the payout's --name, or a new one")
        }
        PayoutError::NameConflict(_) => (
            "PAYOUT_CONFLICT",
            "If this file is a new payout, pass a new --name. If it is an edited copy, a new name \
             would pay its rows twice: finish the original file, and put only the additional \
             payments in a new one. If the payout started without its references, resume with \
             --ignore-column reference",
        ),
        PayoutError::InvoiceConflict(_) => (
            "PAYOUT_CONFLICT",
            "To pay new invoices with the same amounts, pass a new --name, and --repeat-of with this \
             one. If only their spelling has changed, resume with --ignore-column invoice",
        ),
        PayoutError::RepeatedRows => (
            "PAYOUT_REPEATED",
            "To resume that payout, check the spelling of --name. To pay the rows again, pass \
             --repeat-of with the name of the latest payout that paid them",
        ),
    };
    Failure::new(FailureClass::Duplicate, code, format!("{error}, so {NOTHING_PAID}. {advice}"))
}

fn refuse_repeat(cause: &str, start_time_ms: u64) -> Failure {
    let message = format!(
        "{cause}: this wallet started the same payout at {}, so {NOTHING_PAID}; to pay the rows a \
         second time, pass a new --name and --repeat-of {}",
        format_time(start_time_ms),
        PayoutName::default()
    );
    Failure::new(FailureClass::Duplicate, "PAYOUT_REPEATED", message)
}
