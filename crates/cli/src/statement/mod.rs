//! `statement`: the balances and entries of a wallet or a chain in a period.

mod camt;
mod period;
mod table;

use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::path::{Path, PathBuf};

use buttonwood_client::ErrorCode;
use buttonwood_client::messages::listing::HistoryEntry;
use buttonwood_client::statement::{
    Statement, StatementLine, StatementQuery, StatementReader, StatementScope,
};
use buttonwood_input::parse_token;
use buttonwood_protocol::{Address, ChainId, Height, Registry, encode};
use buttonwood_runtime::Host;
use chrono::FixedOffset;
use clap::{Args, ValueEnum};
use serde_json::json;

use self::camt::CamtWriter;
use self::period::{PeriodBound, check_period, parse_time};
use self::table::{CsvWriter, JsonWriter, describe_statement};
use crate::arguments::{GlobalOptions, parse_address};
use crate::connection::{confirm_registry, connect};
use crate::failure::{Failure, IoContext};
use crate::output::{OutputFile, Printer};

/// With 20 digits of the id, a hyphen and the side, they fit the 35 characters of `AcctSvcrRef`.
const ENTRY_HASH_DIGITS: usize = 12;
const BUFFER_BYTES: usize = 1 << 20;
const WRITE_ACTION: &str = "write the statement";

#[derive(Args)]
pub struct StatementArguments {
    #[arg(long)]
    chain: ChainId,
    /// The wallet [default: all wallets of the chain together]
    #[arg(value_parser = parse_address)]
    address: Option<Address>,
    /// The start of the period: a date, which means 00:00 UTC, or a time with its offset, such as
    /// 2027-01-31T00:00:00+01:00 [default: the genesis]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<PeriodBound>,
    /// The end of the period, which is not part of it [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to: Option<PeriodBound>,
    /// Only this token, as a symbol or ISSUER:INDEX
    #[arg(long)]
    token: Option<String>,
    /// [default: csv, or json with --json]
    #[arg(long)]
    format: Option<Format>,
    /// Write the statement here, and print only its balances
    #[arg(long, value_name = "FILE")]
    output_file: Option<PathBuf>,
    /// Give the amounts of camt053 in base units, because it allows only 5 decimals
    #[arg(long)]
    base_units: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Format {
    Csv,
    Json,
    /// ISO 20022 camt.053.001.08
    Camt053,
}

/// What a format needs beside the lines.
#[derive(Clone, Copy)]
struct StatementContext<'a> {
    chain: ChainId,
    scope: StatementScope,
    statement: &'a Statement,
    registry: &'a Registry,
    first_recovery_cut_ms: Option<u64>,
    /// That of `--from`, or else of `--to`.
    utc_offset: Option<FixedOffset>,
}

impl StatementContext<'_> {
    /// A recovery uses heights again, so a later entry's id also has a hash of its payment and time.
    /// Earlier ids stay as they were imported.
    fn format_entry_id(self, entry: &HistoryEntry) -> String {
        let HistoryEntry { id, booked_at_ms, sender, recipient, transfer_id, amount, .. } = entry;
        if self.first_recovery_cut_ms.is_none_or(|time_ms| *booked_at_ms <= time_ms) {
            return id.0.to_string();
        }
        let payment = encode(&(booked_at_ms, sender, recipient, transfer_id, amount));
        format!("{}-{}", id.0, &camt::derive_identifier(&payment)[..ENTRY_HASH_DIGITS])
    }
}

/// Writes one format. The lines come oldest first.
trait StatementWriter {
    fn write_line(&mut self, line: &StatementLine) -> Result<(), Failure>;
    /// Follows the last line, once the balances have added up.
    fn finish(self) -> Result<(), Failure>;
}

async fn write_lines(
    mut reader: StatementReader,
    mut writer: impl StatementWriter,
) -> Result<(), Failure> {
    while let Some(lines) = reader.read_lines().await? {
        lines.iter().try_for_each(|line| writer.write_line(line))?;
    }
    writer.finish()
}

/// The file has no name, and is beside `output_file` if there is one.
fn create_temporary_file(output_file: Option<&Path>) -> Result<File, Failure> {
    let directory = output_file.map_or_else(std::env::temp_dir, |path| path.with_file_name("."));
    tempfile::tempfile_in(&directory)
        .with_action(format_args!("create a temporary file in {}", directory.display()))
}

/// Nothing appears, in the file or on standard output, unless the whole statement does.
pub async fn run_command(
    arguments: StatementArguments,
    options: &GlobalOptions,
    printer: Printer,
) -> Result<(), Failure> {
    let StatementArguments { chain, address, from, to, token, format, output_file, base_units } =
        arguments;
    let format = format.unwrap_or(if printer.is_json { Format::Json } else { Format::Csv });
    let refuse = |message| Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    if printer.is_json && format != Format::Json && output_file.is_none() {
        return refuse("with --json, a --format other than json needs --output-file");
    }
    if base_units && format != Format::Camt053 {
        return refuse("--base-units needs --format camt053; the other formats have both units");
    }
    let utc_offset = from.or(to).map(|bound| bound.utc_offset);
    let [from, to] = [from, to].map(|bound| Some(bound?.time_ms));
    check_period(from, to, options.get_timeout())?;
    let output = output_file.as_deref().map(OutputFile::create).transpose()?;
    let client = &connect(options).await?;
    if token.as_ref().is_some_and(|text| parse_token(text, &client.get_registry()).is_err()) {
        confirm_registry(client).await?;
    }
    let registry = &client.get_registry();
    let token = token.map(|text| parse_token(&text, registry)).transpose()?;
    let scope = StatementScope { wallet: address, token };
    // The default names the genesis by its time, unless the clock that set that time was fast.
    let genesis_ms = client.get_genesis().time_ms;
    let is_past = genesis_ms <= to.unwrap_or(Host::real().get_unix_time_ms());
    let from_ms = from.unwrap_or(if is_past { genesis_ms } else { 0 });
    let query = StatementQuery { chain, scope, from_ms, to_ms: to };
    let mut reader = client.get_statement(query).await?;
    if from.is_none() && reader.get_statement().opening_height > Height(0) {
        reader = client.get_statement(StatementQuery { from_ms: 0, ..query }).await?;
    }
    let statement = &reader.get_statement().clone();
    let first_recovery_cut_ms = reader.get_first_recovery_cut_ms();
    let context =
        StatementContext { chain, scope, statement, registry, first_recovery_cut_ms, utc_offset };

    let mut file = match &output {
        Some(output) => output.get_file().try_clone().with_action(WRITE_ACTION)?,
        None => create_temporary_file(None)?,
    };
    let buffer = BufWriter::with_capacity(BUFFER_BYTES, &file);
    match format {
        Format::Csv => write_lines(reader, CsvWriter::start(context, buffer)?).await?,
        Format::Json => write_lines(reader, JsonWriter::start(context, buffer)?).await?,
        Format::Camt053 => {
            let spool = create_temporary_file(output_file.as_deref())?;
            write_lines(reader, CamtWriter::new(context, base_units, spool, buffer)?).await?
        }
    }
    let Some(output) = output else {
        let mut stdout = io::stdout().lock();
        let copy = file.rewind().and_then(|()| io::copy(&mut file, &mut stdout));
        return Printer::check_write(copy.and_then(|_| stdout.flush()));
    };
    output.finish()?;
    let mut report = describe_statement(context);
    report["output_file"] = json!(output_file.as_deref().map(Path::to_string_lossy));
    printer.print_report(&report)
}
