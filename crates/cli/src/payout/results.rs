//! The results file, which lists the outcome of each row of a payout.

use std::io::Write;
use std::path::Path;

use buttonwood_client::payout::{PaymentOutcome, PaymentStatus, PayoutFile};
use buttonwood_input::{RESULT_COLUMNS, escape_inner_formulas};

use crate::failure::{Failure, IoContext};
use crate::output::{OutputFile, escape_cell};

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(String::new, |value| value.to_string())
}

/// Writes each row's number, its own cells and its outcome, in the order of the payout file. No
/// row's status is written as less than `minimum_status`.
pub fn write_results(
    path: &Path,
    file: &PayoutFile,
    outcomes: &[PaymentOutcome],
    minimum_status: PaymentStatus,
) -> Result<(), Failure> {
    let header = csv::StringRecord::from(file.list_column_names());
    let output = OutputFile::create(path)?;
    let write_rows = || -> csv::Result<()> {
        // Without a byte order mark, some spreadsheets misread UTF-8.
        output.get_file().write_all("\u{feff}".as_bytes())?;
        let mut builder = csv::WriterBuilder::new();
        // Quotes keep each cell whole in a spreadsheet that expects another delimiter.
        builder.delimiter(file.get_delimiter()).quote_style(csv::QuoteStyle::NonNumeric);
        let mut writer = builder.from_writer(output.get_file());
        let mut write_row = |number: &str, cells: &csv::StringRecord, result: [&str; 6]| {
            let cells = (0..header.len()).map(|index| cells.get(index).unwrap_or_default());
            for cell in [number].into_iter().chain(cells).chain(result) {
                let cell = escape_cell(cell);
                writer.write_field(&*escape_inner_formulas(&cell, file.get_delimiter()))?;
            }
            writer.write_record(None::<&[u8]>)
        };
        write_row("row", &header, RESULT_COLUMNS)?;
        for (row, outcome) in file.get_rows().iter().zip(outcomes) {
            let status = outcome.status.max(minimum_status);
            // The operation with a provisional id may execute without this row.
            let transfer_id = (status != PaymentStatus::Unknown).then_some(outcome.transfer_id);
            let result = [
                status.get_name(),
                match outcome.status {
                    PaymentStatus::Unpaid | PaymentStatus::Unknown => "",
                    _ if outcome.is_from_earlier_run => "earlier run",
                    _ => "this run",
                },
                &format_optional(transfer_id),
                &format_optional(outcome.position),
                &format_optional(outcome.credit_height),
                &format_optional(outcome.error.as_ref()),
            ];
            write_row(&row.number.to_string(), &row.cells, result)?;
        }
        Ok(writer.flush()?)
    };
    write_rows().with_action(format_args!("write {}", path.display()))?;
    output.finish()
}
