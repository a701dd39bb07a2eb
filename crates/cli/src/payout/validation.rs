//! Turns the rows of a payout file into payments, or finds every error in them.

use buttonwood_client::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, ClaimMode, Output, Registry, TokenId};
use csv::StringRecord;
use serde_json::{Value, json};

use super::cells::{DecimalSeparator, parse_amount_cell, parse_token_cell};
use super::sheet::{Sheet, contains_address};
use crate::amounts::{is_digit_string, refuse_value};
use crate::arguments::parse_address;

pub struct RowParser<'a> {
    pub sheet: &'a Sheet,
    pub registry: &'a Registry,
    pub source: ChainId,
    /// For a missing column or an empty cell.
    pub default_destination: Option<ChainId>,
    pub default_token: Option<TokenId>,
    pub decimal_separator: Option<DecimalSeparator>,
}

fn refuse_row(cause: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::InvalidArgument, cause.to_string())
}

/// A leading apostrophe is a spreadsheet's mark for text.
fn get_cell(cells: &StringRecord, column: Option<usize>) -> &str {
    let text = column.and_then(|column| cells.get(column)).unwrap_or_default().trim();
    text.strip_prefix('\'').unwrap_or(text)
}

impl RowParser<'_> {
    /// Returns one payment for each row, or one view for each error.
    pub fn parse_rows(&self) -> Result<Vec<Output>, Vec<Value>> {
        let (mut payments, mut error_views) = (Vec::new(), Vec::new());
        for row in &self.sheet.rows {
            match self.parse_row(&row.cells) {
                Ok(payment) => payments.push(payment),
                Err(errors) => error_views.extend(
                    errors.iter().map(|error| json!({ "row": row.number, "cause": error.message })),
                ),
            }
        }
        if error_views.is_empty() { Ok(payments) } else { Err(error_views) }
    }

    fn parse_row(&self, cells: &StringRecord) -> Result<Output, Vec<ApiError>> {
        self.check_cell_boundaries(cells).map_err(|error| vec![error])?;
        let columns = &self.sheet.columns;
        let destination = self.parse_destination(get_cell(cells, columns.destination));
        let recipient = parse_address(get_cell(cells, Some(columns.recipient)));
        let token = self.parse_token(get_cell(cells, columns.token), destination.clone().ok());
        let text = get_cell(cells, Some(columns.amount));
        let amount =
            parse_amount_cell(text, self.decimal_separator, token.clone().ok(), self.registry);
        match (destination, recipient, token, amount) {
            (Ok(destination), Ok(recipient), Ok(token), Ok(Some(amount))) => Ok(Output {
                destination,
                recipient,
                token,
                amount,
                claim_mode: ClaimMode::Automatic,
            }),
            (destination, recipient, token, amount) => {
                let errors = [destination.err(), recipient.err(), token.err(), amount.err()];
                Err(errors.into_iter().flatten().collect())
            }
        }
    }

    /// An unquoted `1,000` would otherwise pay 1, and an unclosed quote would drop later rows.
    fn check_cell_boundaries(&self, cells: &StringRecord) -> Result<(), ApiError> {
        let Sheet { header, columns, delimiter, .. } = self.sheet;
        let has_name = |index| !get_cell(header, Some(index)).is_empty();
        let next_cell = cells.get(columns.amount + 1).unwrap_or_default().trim_end();
        let next_digits = next_cell.split('.').next().unwrap_or_default();
        if *delimiter == b','
            && (cells.len() > header.len() || !has_name(columns.amount + 1))
            && !next_digits.is_empty()
            && is_digit_string(next_digits)
        {
            let text = format!("{},{next_cell}", &cells[columns.amount]);
            return Err(refuse_value("amount", &text, "has a comma, but no quotes around it"));
        }
        if cells.iter().skip(header.len()).any(|cell| !cell.trim().is_empty()) {
            let (found, expected) = (cells.len(), header.len());
            return Err(refuse_row(format!("it has {found} cells, but the header has {expected}")));
        }
        let mut continuations = cells.iter().filter_map(|cell| cell.trim().split_once('\n'));
        if continuations.any(|(_, continuation)| contains_address(continuation)) {
            return Err(refuse_row("an unclosed quote joins it with the payments below it"));
        }
        Ok(())
    }

    fn parse_destination(&self, text: &str) -> Result<ChainId, ApiError> {
        let destination = match text {
            "" => self.default_destination.ok_or_else(|| refuse_row("the destination is empty"))?,
            text => text.parse()?,
        };
        match self.registry.get_chain(destination) {
            Some(_) => Ok(destination),
            None => Err(refuse_row(format!("destination {destination} is not in the registry"))),
        }
    }

    fn parse_token(&self, text: &str, destination: Option<ChainId>) -> Result<TokenId, ApiError> {
        let token = match text {
            "" => self.default_token.ok_or_else(|| refuse_row("the token is empty"))?,
            text => parse_token_cell(text, self.registry)?,
        };
        if self.registry.get_token_listing(token).is_none()
            && destination.is_some_and(|destination| destination != self.source)
        {
            let cause =
                format!("token {token} is not listed, so by default other chains refuse it");
            return Err(refuse_row(cause));
        }
        Ok(token)
    }
}
