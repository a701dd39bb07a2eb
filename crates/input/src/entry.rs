//! Turns a row of a [`Sheet`] into an [`Entry`], or finds every error in it.

use buttonwood_messages::ApiError;
use buttonwood_protocol::{Address, Amount, ChainId, TokenId, TokenList};
use csv::StringRecord;

use crate::amount::{parse_decimal, parse_token_amount};
use crate::number::{GROUP_DIGITS, normalize_number, read_number};
use crate::payer::{ColumnError, PayerColumns};
use crate::sheet::{describe_missing_column, is_blank};
use crate::token::{TokenCellParser, find_token};
use crate::{BASE_UNIT_SUFFIX, DecimalSeparator, Row, Sheet, refuse_input, refuse_value};

/// A spreadsheet's mark for a cell that it must not reformat.
const TEXT_MARK: char = '\'';

/// An amount for an address: a payment or an allocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub chain: ChainId,
    pub address: Address,
    pub token: TokenId,
    pub amount: Amount,
}

/// What a number without [`BASE_UNIT_SUFFIX`] counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AmountUnit {
    Tokens,
    BaseUnits,
}

/// Supplies what a file leaves open.
#[derive(Clone, Copy, Debug, Default)]
pub struct EntryOptions<'a> {
    /// For a missing column or an empty cell.
    pub default_chain: Option<ChainId>,
    /// For a missing column or an empty cell.
    pub default_token: Option<TokenId>,
    /// Without it, amounts such as `1,000` and `1.000` are refused.
    pub decimal_separator: Option<DecimalSeparator>,
    /// The paying wallet. A row that names another sender, or without it any sender, is refused.
    pub sender: Option<Address>,
    /// The names of a payout file's columns that affect no payment. Any other unknown column is refused.
    pub ignored_columns: &'a [String],
    /// The name of the column whose cells are published as references. Default: `reference`, if present.
    pub reference_column: Option<&'a str>,
}

pub struct EntryParser<'a> {
    sheet: &'a Sheet<'a>,
    tokens: &'a TokenList,
    token_cells: TokenCellParser<'a>,
    unit: AmountUnit,
    options: EntryOptions<'a>,
    payer_columns: Option<PayerColumns<'a>>,
}

fn get_marked_cell(cells: &StringRecord, column: Option<usize>) -> &str {
    column.and_then(|column| cells.get(column)).unwrap_or_default().trim()
}

pub(crate) fn get_cell(cells: &StringRecord, column: Option<usize>) -> &str {
    let text = get_marked_cell(cells, column);
    text.strip_prefix(TEXT_MARK).unwrap_or(text)
}

/// Also reads `9.0` and `9,00`. `9.000` may be nine thousand.
pub(crate) fn parse_chain_cell(text: &str) -> Result<ChainId, ApiError> {
    match text.split_once(['.', ',']) {
        Some((integer, "0" | "00")) => Ok(integer.parse()?),
        _ => Ok(text.parse()?),
    }
}

/// Returns the number in `250.50`, `250base`, `250 USD` or `50€`, if `text` has one of these forms.
fn remove_unit(text: &str) -> &str {
    let text = text.trim_end();
    let number = text.rsplit_once(char::is_whitespace).map_or(text, |(number, _)| number);
    let number = number.strip_suffix(BASE_UNIT_SUFFIX).unwrap_or(number);
    number.trim_end_matches(|character: char| !character.is_alphanumeric())
}

/// Returns the value for an empty cell of the column with `names`.
fn require_default<T>(names: &[&str], default: Option<T>) -> Result<T, ApiError> {
    default.ok_or_else(|| refuse_input(format!("the {} is empty", names[0])))
}

impl<'a> EntryParser<'a> {
    /// Fails if `sheet` lacks a column for which `options` has no default.
    pub fn new(
        sheet: &'a Sheet<'a>,
        tokens: &'a TokenList,
        unit: AmountUnit,
        options: EntryOptions<'a>,
    ) -> Result<Self, String> {
        let Sheet { names, columns, .. } = sheet;
        if columns.chain.is_none() && options.default_chain.is_none() {
            return Err(describe_missing_column(names.chain));
        }
        if columns.token.is_none() && options.default_token.is_none() {
            return Err(describe_missing_column(names.token));
        }
        let token_cells = TokenCellParser::new(tokens);
        Ok(Self { sheet, tokens, token_cells, unit, options, payer_columns: None })
    }

    /// For payments from `source`: refuses unknown columns, and each row that names another payer.
    pub fn with_source(self, source: ChainId) -> Result<Self, ColumnError> {
        let payer_columns = Some(PayerColumns::new(self.sheet, source, self.options)?);
        Ok(Self { payer_columns, ..self })
    }

    pub fn parse_row(&self, row: &Row) -> Result<Entry, Vec<ApiError>> {
        self.check_cell_boundaries(row).map_err(|error| vec![error])?;
        let entry = self.parse_cells(&row.cells);
        let payer_columns = self.payer_columns.as_ref();
        match payer_columns.and_then(|columns| columns.find_error(&row.cells)) {
            Some(error) => Err([vec![error], entry.err().unwrap_or_default()].concat()),
            None => entry,
        }
    }

    fn parse_cells(&self, cells: &StringRecord) -> Result<Entry, Vec<ApiError>> {
        let (chain, address, token) =
            (self.parse_chain(cells), self.parse_address(cells), self.parse_token(cells));
        let amount = self.parse_amount(cells, token.as_ref().ok().copied());
        match (chain, address, token, amount) {
            (Ok(chain), Ok(address), Ok(token), Ok(Some(amount))) => {
                Ok(Entry { chain, address, token, amount })
            }
            (chain, address, token, amount) => {
                let errors = [chain.err(), address.err(), token.err(), amount.err()];
                Err(errors.into_iter().flatten().collect())
            }
        }
    }

    /// An unquoted `1,250` would otherwise read as 1, and an unclosed quote would drop later rows.
    fn check_cell_boundaries(&self, row: &Row) -> Result<(), ApiError> {
        let (cells, header) = (&row.cells, &self.sheet.header);
        if self.sheet.has_unclosed_quote(row) {
            return Err(refuse_input(
                "an unclosed quote may join a cell with later cells or rows; close it, and remove \
                 the line breaks from a cell that holds an address",
            ));
        }
        if let Some(index) = (1..cells.len()).find(|index| self.may_continue_number(row, *index)) {
            let (start, end) = (cells[index - 1].trim(), cells[index].trim());
            let cause = format!(
                "is ambiguous: it has a comma but no quotes, so it may be one number or two cells; \
                 write one number without that comma, or two cells as \"{start}\",{end}"
            );
            return Err(refuse_value("the text", &format!("{start},{end}"), &cause));
        }
        if !cells.iter().skip(header.len()).all(is_blank) {
            let (found, expected) = (cells.len(), header.len());
            return Err(refuse_input(format!(
                "it has {found} cells, but the header has {expected}"
            )));
        }
        Ok(())
    }

    /// Returns whether `row` has a second reading, in which the comma before the cell at `index` is
    /// part of a number, and the row's last cell is left out.
    fn may_continue_number(&self, row: &Row, index: usize) -> bool {
        let (sheet, cells) = (self.sheet, &row.cells);
        let digit_count = cells[index].bytes().take_while(u8::is_ascii_digit).count();
        let is_between_digits =
            digit_count > 0 && cells[index - 1].ends_with(|last: char| last.is_ascii_digit());
        let changes_entry = || (index - 1..cells.len()).any(|later| sheet.columns.contains(later));
        if sheet.delimiter != b',' || !is_between_digits || !changes_entry() {
            return false;
        }
        let is_amount = index - 1 == sheet.columns.amount;
        let is_irregular = cells.len() > sheet.header.len()
            || is_blank(&sheet.header[index])
            || sheet.has_short_rows();
        let has_decimal_comma = self.options.decimal_separator == Some(DecimalSeparator::Comma);
        // Rows that match their header hold reference numbers, such as `80,1042`, not long fractions.
        if !is_irregular && !has_decimal_comma && (!is_amount || digit_count > GROUP_DIGITS) {
            return false;
        }
        let unquoted_text = format!("{},{}", &cells[index - 1], &cells[index]);
        let number = format!("{},{}", get_cell(cells, Some(index - 1)), remove_unit(&cells[index]));
        let is_number_with = |separator| read_number(&number, separator).is_some();
        let is_grouped = is_number_with(DecimalSeparator::Point);
        let is_fraction = is_number_with(DecimalSeparator::Comma)
            && (is_irregular || self.options.decimal_separator != Some(DecimalSeparator::Point));
        if !(is_grouped || is_fraction) || !sheet.get_row_text(row).contains(&unquoted_text) {
            return false;
        }
        let joined = cells.iter().take(index - 1).chain([number.as_str()]);
        let joined = &StringRecord::from_iter(joined.chain(cells.iter().skip(index + 1)));
        match is_amount && (is_grouped || is_irregular) {
            // With too many decimals it is an invalid amount, not a valid amount and a note.
            true => {
                self.parse_chain(joined).is_ok()
                    && self.parse_address(joined).is_ok()
                    && self.parse_token(joined).is_ok()
            }
            false => self.parse_cells(joined).is_ok(),
        }
    }

    fn parse_address(&self, cells: &StringRecord) -> Result<Address, ApiError> {
        Ok(get_cell(cells, Some(self.sheet.columns.address)).parse()?)
    }

    fn parse_chain(&self, cells: &StringRecord) -> Result<ChainId, ApiError> {
        match get_cell(cells, self.sheet.columns.chain) {
            "" => require_default(self.sheet.names.chain, self.options.default_chain),
            text => parse_chain_cell(text),
        }
    }

    fn parse_token(&self, cells: &StringRecord) -> Result<TokenId, ApiError> {
        let text = get_marked_cell(cells, self.sheet.columns.token);
        if text.is_empty() {
            return require_default(self.sheet.names.token, self.options.default_token);
        }
        match text.strip_prefix(TEXT_MARK) {
            Some(text) => find_token(text, self.tokens),
            None => self.token_cells.parse_cell(text),
        }
    }

    /// Without a `token`, checks only the form of the number and returns `None`.
    fn parse_amount(
        &self,
        cells: &StringRecord,
        token: Option<TokenId>,
    ) -> Result<Option<Amount>, ApiError> {
        let text = get_cell(cells, Some(self.sheet.columns.amount));
        let (number, unit) = match text.strip_suffix(BASE_UNIT_SUFFIX) {
            Some(number) => (number.trim_end(), AmountUnit::BaseUnits),
            None => (text, self.unit),
        };
        let amount = normalize_number(number, self.options.decimal_separator).and_then(|number| {
            let parse_number = |token| match unit {
                AmountUnit::Tokens => parse_token_amount(&number, token, self.tokens),
                AmountUnit::BaseUnits => parse_decimal(&number, 0),
            };
            token.map(parse_number).transpose()
        });
        amount.map_err(|cause| refuse_value(self.sheet.names.amount[0], text, &cause))
    }
}
