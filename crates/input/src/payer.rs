//! Accounts for each column of a payout file that is not part of its entries.
//!
//! An unknown column may name the payer, the destination or the token, and neither its header nor
//! its cells rule that out. So each column is verified, holds the references, is a memo, is declared in
//! [`EntryOptions::ignored_columns`], or is empty. Any other column refuses the file.

use std::collections::BTreeSet;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{Address, ChainId, Reference};
use csv::StringRecord;

use crate::entry::{get_cell, parse_chain_cell};
use crate::sheet::{is_blank, normalize_name};
use crate::{EntryOptions, Sheet, refuse_input, refuse_value};

/// The columns that a results file appends to those of its payout file.
pub const RESULT_COLUMNS: [&str; 6] =
    ["status", "paid_by", "transfer_id", "position", "credit_height", "error"];
const SOURCE_NAMES: &[&str] = &["source", "source chain"];
const SENDER_NAMES: &[&str] = &["sender", "sender address"];
/// Each also matches its plural.
const MEMO_NAMES: &[&str] = &["comment", "description", "invoice", "memo", "note", "remark", "row"];

/// Why a header is refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ColumnError {
    /// The names of the unknown columns that have a nonblank cell.
    Unknown(Vec<String>),
    /// [`EntryOptions::ignored_columns`] has this name of a column that entries are read from.
    NotIgnorable(String),
}

pub(crate) struct PayerColumns<'a> {
    header: &'a StringRecord,
    source: ChainId,
    sender: Option<Address>,
    source_columns: Vec<usize>,
    sender_columns: Vec<usize>,
}

/// Names without a letter or digit, such as `#` and the empty name, match only exactly.
fn is_same_name(left: &str, right: &str) -> bool {
    let name = normalize_name(left);
    if name.is_empty() { left.trim() == right.trim() } else { name == normalize_name(right) }
}

fn contains_name(names: &[impl AsRef<str>], name: &str) -> bool {
    names.iter().any(|expected| is_same_name(expected.as_ref(), name))
}

fn is_memo_name(name: &str) -> bool {
    let name = normalize_name(name);
    MEMO_NAMES.contains(&name.strip_suffix('s').unwrap_or(&name))
}

/// Returns the first column that is named `invoice` or `invoices`, and is not ignored.
pub fn find_invoice_column(sheet: &Sheet, ignored_columns: &[String]) -> Option<usize> {
    sheet.header.iter().position(|name| {
        contains_name(&["invoice", "invoices"], name) && !contains_name(ignored_columns, name)
    })
}

/// Returns the column of the references, or why the one that `options` name cannot be that.
pub fn find_reference_column(
    sheet: &Sheet,
    options: EntryOptions,
) -> Result<Option<usize>, String> {
    let name = options.reference_column.unwrap_or("reference");
    let mut matches =
        sheet.header.iter().enumerate().filter(|(_, other)| is_same_name(name, other));
    let (index, is_repeated) = (matches.next().map(|(index, _)| index), matches.next().is_some());
    let is_ignored = contains_name(options.ignored_columns, name);
    let cause = match index {
        _ if options.reference_column.is_none() && (index.is_none() || is_ignored) => {
            return Ok(None);
        }
        None => "is missing",
        _ if is_ignored => "is also ignored",
        _ if is_repeated => "appears twice",
        Some(index) if sheet.columns.contains(index) => "is part of each payment",
        _ if contains_name(SOURCE_NAMES, name) || contains_name(SENDER_NAMES, name) => {
            "names the payer"
        }
        index => return Ok(index),
    };
    Err(format!("the reference column {name:?} {cause}"))
}

/// A blank cell is no reference. Like other cells, it loses a spreadsheet's text mark and outer spaces.
pub fn parse_reference_cell(
    cells: &StringRecord,
    column: Option<usize>,
) -> Result<Option<Reference>, ApiError> {
    let text = get_cell(cells, column).trim();
    // The reader puts it in place of the bytes that it cannot decode.
    if text.contains(char::REPLACEMENT_CHARACTER) {
        return Err(refuse_input("the reference is not UTF-8; save the file as UTF-8"));
    }
    Reference::parse_optional(text).map_err(refuse_input)
}

/// Returns whether a payout has written `sheet` as its results.
pub fn has_result_columns(sheet: &Sheet) -> bool {
    (0..sheet.header.len()).any(|index| is_result_column(&sheet.header, index))
}

/// Only the whole sequence of [`RESULT_COLUMNS`] counts, because `Paid by` alone may name the payer.
fn is_result_column(header: &StringRecord, index: usize) -> bool {
    let offset = RESULT_COLUMNS.iter().position(|name| is_same_name(name, &header[index]));
    offset.and_then(|offset| index.checked_sub(offset)).is_some_and(|start| {
        let mut names = RESULT_COLUMNS.iter().zip(start..);
        names.all(|(name, index)| is_same_name(name, header.get(index).unwrap_or_default()))
    })
}

impl<'a> PayerColumns<'a> {
    pub fn new(
        sheet: &'a Sheet<'a>,
        source: ChainId,
        options: EntryOptions,
    ) -> Result<Self, ColumnError> {
        let (header, EntryOptions { sender, ignored_columns, .. }) = (&sheet.header, options);
        let reference_column = find_reference_column(sheet, options).ok().flatten();
        let (mut source_columns, mut sender_columns) = (Vec::new(), Vec::new());
        let mut unknown_columns = Vec::new();
        for (index, name) in header.iter().enumerate() {
            match (sheet.columns.contains(index), contains_name(ignored_columns, name)) {
                (true, true) => return Err(ColumnError::NotIgnorable(name.to_owned())),
                (true, false) | (false, true) => {}
                _ if contains_name(SOURCE_NAMES, name) => source_columns.push(index),
                _ if contains_name(SENDER_NAMES, name) => sender_columns.push(index),
                _ if Some(index) == reference_column => {}
                _ if is_memo_name(name) || is_result_column(header, index) => {}
                _ => unknown_columns.push(index),
            }
        }
        let unknown_names = list_nonblank_columns(sheet, unknown_columns);
        match unknown_names.is_empty() {
            true => Ok(Self { header, source, sender, source_columns, sender_columns }),
            false => Err(ColumnError::Unknown(unknown_names)),
        }
    }

    /// Returns an error if `cells` name another source chain or sender.
    pub fn find_error(&self, cells: &StringRecord) -> Option<ApiError> {
        let find_mismatch = |columns: &[usize], is_expected: &dyn Fn(&str) -> bool| {
            let mut texts = columns.iter().map(|&index| (index, get_cell(cells, Some(index))));
            texts.find(|(_, text)| !text.is_empty() && !is_expected(text))
        };
        let is_source = |text: &str| parse_chain_cell(text).is_ok_and(|chain| chain == self.source);
        let is_sender = |text: &str| text.parse().is_ok_and(|address| Some(address) == self.sender);
        let ((index, text), expected) = match find_mismatch(&self.source_columns, &is_source) {
            Some(cell) => (cell, format!("the paying chain {}", self.source)),
            None => (
                find_mismatch(&self.sender_columns, &is_sender)?,
                match self.sender {
                    Some(sender) => format!("the paying wallet {sender}"),
                    None => "known to be the paying wallet: `sender` is None".to_owned(),
                },
            ),
        };
        let cause = format!("is not {expected}; correct the row, or move it to that payer's file");
        Some(refuse_value(&format!("in the column {:?},", &self.header[index]), text, &cause))
    }
}

/// Returns the names of those `columns` that have a nonblank cell.
fn list_nonblank_columns(sheet: &Sheet, columns: Vec<usize>) -> Vec<String> {
    let mut blank_columns = BTreeSet::from_iter(columns.iter().copied());
    let mut rows = sheet.iterate_rows();
    while !blank_columns.is_empty()
        && let Some(row) = rows.next()
    {
        for (index, _) in row.cells.iter().enumerate().filter(|(_, cell)| !is_blank(cell)) {
            blank_columns.remove(&index);
        }
    }
    let nonblank_columns = columns.into_iter().filter(|index| !blank_columns.contains(index));
    nonblank_columns.map(|index| sheet.header[index].trim().to_owned()).collect()
}
