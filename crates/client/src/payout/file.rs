//! [`PayoutFile`]: a CSV file with the columns `destination`, `recipient`, `token` and `amount`.

use buttonwood_input::{
    AmountUnit, ColumnError, ColumnNames, Entry, EntryOptions, EntryParser, Row, Sheet,
    find_invoice_column, find_reference_column, has_result_columns, parse_reference_cell,
    unescape_inner_formulas,
};
use buttonwood_messages::ApiError;
use buttonwood_protocol::{Amount, ChainId, ClaimMode, Output, OutputTerms, Reference, Registry};

use super::{PayoutError, PayoutRow, RowError, refuse_argument};

pub const MAX_FILE_ROWS: usize = 1_000_000;
pub const MAX_FILE_BYTES: usize = 256 << 20;
const COLUMN_NAMES: ColumnNames = ColumnNames {
    chain: &["destination", "destination chain"],
    address: &["recipient", "recipient address", "address", "to"],
    token: &["token"],
    amount: &["amount"],
};

pub struct PayoutFile<'a> {
    sheet: Sheet<'a>,
    rows: Vec<Row>,
}

fn build_payment(
    entry: Entry,
    reference: Option<Reference>,
    source: ChainId,
    registry: &Registry,
) -> Result<Output, ApiError> {
    let Entry { chain: destination, address: recipient, token, amount } = entry;
    let cause = if registry.get_chain(destination).is_none() {
        format!("destination {destination} is not in the registry")
    } else if destination != source && registry.get_token_listing(token).is_none() {
        format!("token {token} is not listed, so by default other chains refuse it")
    } else if amount == Amount::ZERO {
        "the amount is zero".to_owned()
    } else {
        return Ok(Output {
            destination,
            recipient,
            token,
            amount,
            claim_mode: ClaimMode::Automatic,
            reference,
            terms: OutputTerms::Final,
        });
    };
    Err(refuse_argument(cause))
}

impl<'a> PayoutFile<'a> {
    /// Finds the header and splits the rows into cells.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, PayoutError> {
        if bytes.len() > MAX_FILE_BYTES {
            return Err(PayoutError::InvalidInput(format!(
                "it has more than {MAX_FILE_BYTES} bytes"
            )));
        }
        let sheet = Sheet::parse(bytes, COLUMN_NAMES).map_err(PayoutError::InvalidInput)?;
        let mut rows = Vec::from_iter(sheet.iterate_rows().take(MAX_FILE_ROWS + 1));
        if rows.len() > MAX_FILE_ROWS {
            let cause = format!("it has more than {MAX_FILE_ROWS} rows; split it");
            return Err(PayoutError::InvalidInput(cause));
        }
        // In any other file, these apostrophes are the user's text, and part of the payout's digest.
        if has_result_columns(&sheet) {
            for row in &mut rows {
                row.cells = row
                    .cells
                    .iter()
                    .map(|cell| unescape_inner_formulas(cell).into_owned())
                    .collect();
            }
        }
        Ok(Self { sheet, rows })
    }

    /// Returns one payment for each of [`Self::get_rows`], or the errors of all rows.
    pub fn parse_rows(
        &self,
        source: ChainId,
        registry: &Registry,
        options: EntryOptions,
    ) -> Result<Vec<PayoutRow<'_>>, PayoutError> {
        let reference_column =
            find_reference_column(&self.sheet, options).map_err(PayoutError::InvalidInput)?;
        let parser =
            EntryParser::new(&self.sheet, registry.get_token_list(), AmountUnit::Tokens, options);
        let parser = parser.map_err(PayoutError::MissingColumn)?.with_source(source);
        let parser = parser.map_err(|error| match error {
            ColumnError::Unknown(names) => PayoutError::UnknownColumns(names),
            ColumnError::NotIgnorable(name) => PayoutError::InvalidInput(format!(
                "the column {name:?} is part of each payment, so it cannot be ignored"
            )),
        })?;
        let invoice_column = find_invoice_column(&self.sheet, options.ignored_columns);
        let (mut rows, mut errors) = (Vec::with_capacity(self.rows.len()), Vec::new());
        for row in &self.rows {
            let to_payment = |entry| {
                let reference = parse_reference_cell(&row.cells, reference_column);
                reference
                    .and_then(|it| build_payment(entry, it, source, registry))
                    .map_err(|error| vec![error])
            };
            match parser.parse_row(row).and_then(to_payment) {
                Ok(payment) => {
                    let invoice = invoice_column.and_then(|index| row.cells.get(index));
                    let invoice = invoice.unwrap_or_default().trim();
                    rows.push(PayoutRow { payment, label: row.cells.as_slice(), invoice });
                }
                Err(causes) => errors.extend(
                    causes
                        .into_iter()
                        .map(|error| RowError { row_number: row.number, cause: error.message }),
                ),
            }
        }
        let row_count = self.rows.len();
        if errors.is_empty() {
            Ok(rows)
        } else {
            Err(PayoutError::InvalidRows { row_count, errors })
        }
    }

    pub fn get_delimiter(&self) -> u8 {
        self.sheet.delimiter
    }

    pub fn list_column_names(&self) -> Vec<&str> {
        self.sheet.header.iter().collect()
    }

    /// Returns the nonblank rows below the header.
    pub fn get_rows(&self) -> &[Row] {
        &self.rows
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_results_file_loses_the_apostrophes_before_inner_formulas() {
        let result_columns = format!(",{}", buttonwood_input::RESULT_COLUMNS.join(","));
        for (columns, expected) in [("", "A;'-5"), (&result_columns[..], "A;-5")] {
            let text = format!("to,amount,reference{columns}\nx,1,A;'-5\n");
            let file = PayoutFile::parse(text.as_bytes()).unwrap();
            assert_eq!(&file.get_rows()[0].cells[2], expected);
        }
    }

    #[test]
    fn a_file_with_too_many_rows_is_refused() {
        let text = format!("to,amount\n{}", "x\n".repeat(MAX_FILE_ROWS + 1));
        let error = PayoutFile::parse(text.as_bytes()).err().unwrap();
        assert!(error.to_string().contains("more than 1000000 rows"), "{error}");
    }
}
