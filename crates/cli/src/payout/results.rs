//! The outcome of each row of a payout, and the results file that lists them.

use std::io::Write;
use std::path::Path;

use buttonwood_client::ApiError;
use buttonwood_protocol::{Height, Position};

use super::plan::Plan;
use super::sheet::Sheet;
use crate::failure::{Failure, IoContext};
use crate::output::{OutputFile, escape_cell};

const RESULT_COLUMNS: [&str; 6] =
    ["status", "paid_by", "transfer_id", "position", "credit_height", "error"];

/// Ordered by progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    #[default]
    Unpaid,
    /// It may have been submitted, and has no receipt.
    Unknown,
    /// The sender is debited, and the credit is not confirmed.
    Sent,
    Settled,
}

impl Status {
    pub const ALL: [Self; 4] = [Self::Settled, Self::Sent, Self::Unknown, Self::Unpaid];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unpaid => "unpaid",
            Self::Unknown => "unknown",
            Self::Sent => "sent",
            Self::Settled => "settled",
        }
    }
}

#[derive(Clone, Default)]
pub struct Outcome {
    pub status: Status,
    pub is_from_earlier_run: bool,
    pub position: Option<Position>,
    pub credit_height: Option<Height>,
    pub error: Option<Box<ApiError>>,
}

impl Outcome {
    pub fn record_credit(&mut self, height: Height) {
        (self.status, self.credit_height) = (Status::Settled, Some(height));
    }
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(String::new, |value| value.to_string())
}

/// Writes each row's number, its own cells and its outcome, in the order of the payout file. No
/// row's status is written as less than `minimum_status`.
pub fn write_results(
    path: &Path,
    sheet: &Sheet,
    plan: &Plan,
    outcomes: &[Outcome],
    minimum_status: Status,
) -> Result<(), Failure> {
    let mut results = vec![None; sheet.rows.len()];
    for batch in &plan.batches {
        for index in batch.range.clone() {
            results[plan.row_indexes[index]] = Some((batch.transfer_id, &outcomes[index]));
        }
    }
    let output = OutputFile::create(path)?;
    let write_rows = || -> csv::Result<()> {
        // Without a byte order mark, some spreadsheets misread UTF-8.
        output.get_file().write_all("\u{feff}".as_bytes())?;
        let mut builder = csv::WriterBuilder::new();
        // Quotes keep each cell whole in a spreadsheet that expects another delimiter.
        builder.delimiter(sheet.delimiter).quote_style(csv::QuoteStyle::NonNumeric);
        let mut writer = builder.from_writer(output.get_file());
        let mut write_row = |number: &str, cells: &csv::StringRecord, result: [&str; 6]| {
            let cells = (0..sheet.header.len()).map(|index| cells.get(index).unwrap_or_default());
            for cell in [number].into_iter().chain(cells).chain(result) {
                writer.write_field(escape_cell(cell).as_bytes())?;
            }
            writer.write_record(None::<&[u8]>)
        };
        write_row("row", &sheet.header, RESULT_COLUMNS)?;
        for (row, (transfer_id, outcome)) in sheet.rows.iter().zip(results.into_iter().flatten()) {
            let result = [
                outcome.status.max(minimum_status).get_name(),
                match outcome.status {
                    Status::Unpaid | Status::Unknown => "",
                    _ if outcome.is_from_earlier_run => "earlier run",
                    _ => "this run",
                },
                &transfer_id.to_string(),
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
