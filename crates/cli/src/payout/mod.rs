//! `transfer --file`: validates a payout file, then pays each of its rows at most once.

mod results;
mod results_lock;
mod run;

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use buttonwood_client::payout::{
    DecimalSeparator, EntryOptions, MAX_FILE_BYTES, Payout, PayoutFile, PayoutName, PayoutOptions,
};
use buttonwood_input::parse_token;
use clap::{Args, ValueEnum};
use serde_json::Value;

use self::results_lock::ResultsLock;
use self::run::{PayoutCommand, explain_error, refuse_file};
use crate::arguments::GlobalOptions;
use crate::failure::{Failure, IoContext};
use crate::output::check_overwrite;
use crate::signer::Signer;
use crate::transfer::TransferArguments;

/// The aggregator usually confirms the registry within this time, which saves a second look-up.
const UNCONFIRMED_LOOKUP_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, ValueEnum)]
enum SeparatorName {
    Point,
    Comma,
}

#[derive(Args)]
#[command(next_help_heading = "Payout files")]
pub struct PayoutArguments {
    /// Pay each row of a CSV file with the columns destination, recipient, token and amount.
    /// After an interruption, run the same command again
    #[arg(long, conflicts_with_all = ["id", "prepare"])]
    pub file: Option<PathBuf>,
    /// The payout's name, such as 2027-01. A wallet pays each name once, so each new payout needs
    /// a new one. Only a wallet's first payout may omit it
    #[arg(long, conflicts_with_all = ["to", "output"])]
    name: Option<PayoutName>,
    /// Pay again the same rows as the payout NAME, the latest that paid them
    #[arg(long, requires = "name", conflicts_with_all = ["to", "output"])]
    #[arg(value_name = "NAME")]
    repeat_of: Option<PayoutName>,
    /// Validate the file and look up which rows are paid, without paying any
    #[arg(long, conflicts_with_all = ["to", "output"])]
    dry_run: bool,
    /// Decides what amounts such as 1,000 and 1.000 mean [default: refuse them]
    #[arg(long, conflicts_with_all = ["to", "output"])]
    decimal_separator: Option<SeparatorName>,
    /// A column that affects no payment, and is only copied to the results. Repeat it for each. A
    /// file with any other unknown column is refused
    #[arg(long = "ignore-column", conflicts_with_all = ["to", "output"], value_name = "NAME")]
    ignored_columns: Vec<String>,
    /// The column whose cells are sent as references, which are public [default: reference]
    #[arg(long, conflicts_with_all = ["to", "output"], value_name = "NAME")]
    reference_column: Option<String>,
    /// Where each row's result is written [default for a.csv: a.NAME.results.csv]
    #[arg(long, conflicts_with_all = ["to", "output"], value_name = "FILE")]
    results_file: Option<PathBuf>,
}

pub async fn run_payout(
    path: &Path,
    arguments: &TransferArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let PayoutArguments { name, results_file, .. } = &arguments.payout;
    let to_failure = |error| explain_error(path, error);
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_action(format_args!("read {}", path.display()))?;
    let file = &PayoutFile::parse(&bytes).map_err(to_failure)?;
    let extension = format!("{}.results.csv", name.clone().unwrap_or_default());
    let results_path = results_file.clone().unwrap_or(path.with_extension(extension));
    if results_path.canonicalize().is_ok_and(|found| path.canonicalize().ok() == Some(found)) {
        return Err(refuse_file(path, "--results-file would overwrite it"));
    }
    check_overwrite(&results_path, None)?;
    let signer =
        &Signer::open_unconfirmed(&arguments.signer, arguments.payout.dry_run, options).await?;
    // Listings never change, so a stale registry reads a row as the latest does, or refuses it.
    let find_finished_payout = async {
        tokio::time::sleep(UNCONFIRMED_LOOKUP_DELAY).await;
        let payout = build_payout(path, file, arguments, signer).ok()?;
        payout.look_up_settled().await.ok()?;
        Some(payout)
    };
    let (payout, is_settled) = tokio::select! {
        result = signer.confirm_chain() => (result.and_then(|()| build_payout(path, file, arguments, signer))?, false),
        Some(payout) = Box::pin(find_finished_payout) => (payout, true),
    };
    let lock = ResultsLock::open(&results_path, options.get_timeout())?;
    PayoutCommand { arguments, signer, path, file, payout, is_settled, results_path, lock }
        .run_steps()
        .await
}

fn build_payout(
    path: &Path,
    file: &PayoutFile,
    arguments: &TransferArguments,
    signer: &Signer,
) -> Result<Payout, Failure> {
    let PayoutArguments {
        name,
        repeat_of,
        decimal_separator,
        ignored_columns,
        reference_column,
        ..
    } = &arguments.payout;
    let registry = &signer.client.get_registry();
    let entry_options = EntryOptions {
        default_chain: arguments.destination,
        default_token: arguments
            .token
            .as_ref()
            .map(|text| parse_token(text, registry))
            .transpose()?,
        decimal_separator: decimal_separator.map(|separator| match separator {
            SeparatorName::Point => DecimalSeparator::Point,
            SeparatorName::Comma => DecimalSeparator::Comma,
        }),
        sender: Some(signer.wallet.get_address()),
        ignored_columns,
        reference_column: reference_column.as_deref(),
    };
    let payout_options = PayoutOptions {
        name: name.clone(),
        repeat_of: repeat_of.clone(),
        terms: arguments.get_terms(),
    };
    file.parse_rows(signer.chain, registry, entry_options)
        .and_then(|rows| {
            Payout::new(&signer.client, &*signer.wallet, signer.chain, &rows, payout_options)
        })
        .map_err(|error| explain_error(path, error))
}
