//! `transfer --file`: validates a payout file, then pays each of its rows at most once.

mod cells;
mod execution;
mod plan;
mod results;
mod run;
mod sheet;
mod validation;

use std::path::{Path, PathBuf};

use buttonwood_protocol::Output;
use clap::Args;
use serde_json::{Value, json};

use self::cells::DecimalSeparator;
use self::execution::Execution;
use self::plan::{Plan, sum_payments};
use self::run::Payout;
use self::sheet::{Sheet, refuse_file};
use self::validation::RowParser;
use crate::amounts::parse_token;
use crate::arguments::GlobalOptions;
use crate::failure::Failure;
use crate::signer::Signer;
use crate::transfer::TransferArguments;

const DEFAULT_NAME: &str = "default";
const MAX_NAME_LENGTH: usize = 64;

#[derive(Args)]
#[command(next_help_heading = "Payout files")]
pub struct PayoutArguments {
    /// Pay each row of a CSV file with the columns destination, recipient, token and amount.
    /// After an interruption, run the same command again
    #[arg(long, conflicts_with = "id")]
    pub file: Option<PathBuf>,
    /// The payout's name, such as 2027-01. A wallet pays each name once, so each new payout needs
    /// a new one. Only a wallet's first payout may omit it
    #[arg(long, conflicts_with_all = ["to", "output"], value_parser = parse_name)]
    name: Option<String>,
    /// Pay again the same rows as the payout NAME, the latest that paid them
    #[arg(long, requires = "name", conflicts_with_all = ["to", "output"])]
    #[arg(value_name = "NAME", value_parser = parse_name)]
    repeat_of: Option<String>,
    /// Validate the file and look up which rows are paid, without paying any
    #[arg(long, conflicts_with_all = ["to", "output"])]
    dry_run: bool,
    /// Decides what amounts such as 1,000 and 1.000 mean [default: refuse them]
    #[arg(long, conflicts_with_all = ["to", "output"])]
    decimal_separator: Option<DecimalSeparator>,
    /// Where each row's result is written [default for a.csv: a.NAME.results.csv]
    #[arg(long, conflicts_with_all = ["to", "output"], value_name = "FILE")]
    results_file: Option<PathBuf>,
}

/// Ignores case, so that retyping a name differently does not start a second payout.
fn parse_name(text: &str) -> Result<String, String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let is_valid = (1..=MAX_NAME_LENGTH).contains(&text.len()) && text.bytes().all(is_allowed);
    let cause = format!("expected 1 to {MAX_NAME_LENGTH} letters, digits, '.', '_' and '-'");
    is_valid.then(|| text.to_ascii_lowercase()).ok_or(cause)
}

fn parse_payments(
    path: &Path,
    sheet: &Sheet,
    arguments: &TransferArguments,
    signer: &Signer,
) -> Result<Vec<Output>, Failure> {
    for (name, is_known) in [
        ("destination", sheet.columns.destination.is_some() || arguments.destination.is_some()),
        ("token", sheet.columns.token.is_some() || arguments.token.is_some()),
    ] {
        if !is_known {
            return Err(refuse_file(path, &format!("add a column {name:?}, or pass --{name}")));
        }
    }
    let registry = &signer.client.get_registry();
    let default_token = arguments.token.as_ref().map(|text| parse_token(text, registry));
    let parser = RowParser {
        sheet,
        registry,
        source: signer.chain,
        default_destination: arguments.destination,
        default_token: default_token.transpose()?,
        decimal_separator: arguments.payout.decimal_separator,
    };
    parser.parse_rows().map_err(|errors| {
        let cause = format!("its {} rows have {} errors", sheet.rows.len(), errors.len());
        refuse_file(path, &cause).with_partial_report(json!({ "errors": errors }))
    })
}

pub async fn run_payout(
    path: &Path,
    arguments: &TransferArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let name = arguments.payout.name.as_deref().unwrap_or(DEFAULT_NAME);
    let results_path = arguments.payout.results_file.clone();
    let results_path = results_path.unwrap_or(path.with_extension(format!("{name}.results.csv")));
    let sheet = &Sheet::read(path)?;
    if results_path.canonicalize().is_ok_and(|found| path.canonicalize().ok() == Some(found)) {
        return Err(refuse_file(path, "--results-file would overwrite it"));
    }
    let signer = &Signer::open(&arguments.signer, options).await?;
    let payments = parse_payments(path, sheet, arguments, signer)?;
    let totals = sum_payments(&payments).map_err(|token| {
        refuse_file(path, &format!("the amounts of token {token} exceed 2^128 - 1 base units"))
    })?;
    let sender = (signer.chain, signer.wallet.get_address());
    let get_row_text = |index: usize| sheet.rows[index].cells.as_slice();
    let names = (name, arguments.payout.repeat_of.as_deref());
    let plan = &Plan::new(names, sender, &payments, &totals, get_row_text);
    let execution = Execution::new(signer, plan, options.get_timeout());
    let payout = Payout { name, arguments, signer, sheet, plan, totals, execution, results_path };
    payout.run_steps().await
}
