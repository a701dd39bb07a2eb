//! Reads what people type or save: amounts, tokens, and the CSV files of payouts and allocations.
//!
//! Text with one reading is accepted however a spreadsheet has formatted it. Text with two readings
//! is refused, with an error that names both.

mod amount;
mod chunks;
mod entry;
mod formulas;
mod number;
mod payer;
mod sheet;
#[cfg(test)]
mod tests;
mod token;

pub use amount::{
    BASE_UNIT_SUFFIX, format_amount, format_decimal, insert_decimal_point, parse_amount,
};
use buttonwood_messages::{ApiError, ErrorCode};
pub use chunks::{Chunk, ChunkReader};
pub use entry::{AmountUnit, Entry, EntryOptions, EntryParser};
pub use formulas::{escape_inner_formulas, unescape_inner_formulas};
pub use number::DecimalSeparator;
pub use payer::{
    ColumnError, RESULT_COLUMNS, find_invoice_column, find_reference_column, has_result_columns,
    parse_reference_cell,
};
pub use sheet::{ColumnNames, Row, Sheet};
pub use token::{format_token, parse_token};

/// Input is quoted in errors only up to this length.
const MAX_QUOTED_CHARACTERS: usize = 60;

/// Returns an `INVALID_ARGUMENT` error such as `amount "1e3" is in scientific notation`.
pub fn refuse_value(name: &str, text: &str, cause: &str) -> ApiError {
    let quoted = String::from_iter(text.chars().take(MAX_QUOTED_CHARACTERS));
    refuse_input(format!("{name} {quoted:?} {cause}"))
}

fn refuse_input(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidArgument, cause)
}
