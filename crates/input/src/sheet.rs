//! Reads a CSV file, as a spreadsheet saves it, into a header and numbered rows of cells.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use csv::StringRecord;

use crate::Chunk;

const MAX_LINE_BYTES: usize = 64 << 10;
/// The header is among this many nonblank rows.
const MAX_TITLE_ROWS: usize = 20;
const DELIMITERS: [u8; 4] = *b",;\t|";
/// A word of this length that starts with `bw1` is an address, even if it is mistyped.
const MIN_ADDRESS_LENGTH: usize = 30;

/// The accepted names of each column. Each list starts with the documented name. Case, spaces and
/// punctuation are ignored.
#[derive(Clone, Copy)]
pub struct ColumnNames {
    pub chain: &'static [&'static str],
    pub address: &'static [&'static str],
    pub token: &'static [&'static str],
    pub amount: &'static [&'static str],
}

/// Indexes of cells.
#[derive(Clone, Copy)]
pub(crate) struct Columns {
    pub chain: Option<usize>,
    pub address: usize,
    pub token: Option<usize>,
    pub amount: usize,
}

impl Columns {
    pub fn contains(&self, index: usize) -> bool {
        [self.chain, Some(self.address), self.token, Some(self.amount)].contains(&Some(index))
    }
}

#[derive(Clone, Debug)]
pub struct Row {
    /// As a spreadsheet shows it: from 1, with the header and blank rows counted.
    pub number: usize,
    pub cells: StringRecord,
    /// In the sheet's text.
    pub(crate) byte_range: Range<usize>,
}

pub struct Sheet<'a> {
    pub delimiter: u8,
    pub header: StringRecord,
    pub(crate) names: ColumnNames,
    pub(crate) columns: Columns,
    /// Its lines end with LF.
    text: Cow<'a, str>,
    /// The nonblank rows up to the header.
    pub(crate) leading_row_count: usize,
    has_short_rows: OnceLock<bool>,
}

fn iterate_addresses(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_ascii_alphanumeric())
        .filter(|word| word.len() >= MIN_ADDRESS_LENGTH && word[..3].eq_ignore_ascii_case("bw1"))
}

fn contains_address(text: &str) -> bool {
    iterate_addresses(text).next().is_some()
}

/// Returns whether `cell` has a line break, and an address that is not all of its text.
fn contains_other_rows(cell: &str) -> bool {
    let is_one_word = || cell.trim().bytes().all(|byte| byte.is_ascii_alphanumeric());
    cell.contains('\n') && contains_address(cell) && !is_one_word()
}

impl<'a> Sheet<'a> {
    /// Finds the header. An error is a clause about the whole file, such as "line 3 has ...".
    pub fn parse(bytes: &'a [u8], names: ColumnNames) -> Result<Self, String> {
        // A byte order mark selects UTF-16. Invalid bytes are replaced, and then fail validation
        // in every column that an entry depends on.
        let text = normalize_line_ends(encoding_rs::UTF_8.decode(bytes).0);
        check_line_lengths(&text, 0)?;
        let (delimiter, header_index, header) = find_header(&text, names)?;
        let mut leading_rows = iterate_rows(&text, delimiter).take(header_index + 1);
        if let Some(row) = leading_rows.find(|row| row.cells.iter().any(contains_address)) {
            return Err(format!(
                "row {} has an address, but is not below the header; move it, or close its quotes",
                row.number
            ));
        }
        drop(leading_rows);
        let find_column = |names: &[&str]| match find_columns(&header, names)[..] {
            [first, second, ..] => Err(format!(
                "the columns {:?} and {:?} could both be the {}; rename one",
                &header[first], &header[second], names[0]
            )),
            ref indexes => Ok(indexes.first().copied()),
        };
        let require_column =
            |names: &[&str]| find_column(names)?.ok_or_else(|| describe_missing_column(names));
        let columns = Columns {
            chain: find_column(names.chain)?,
            address: require_column(names.address)?,
            token: find_column(names.token)?,
            amount: require_column(names.amount)?,
        };
        // It may mean a payout's destination or its source.
        if let (None, Some(index)) = (columns.chain, find_column(&["chain"])?) {
            return Err(format!(
                "the column {:?} is ambiguous; rename it to {:?} or \"source\"",
                &header[index], names.chain[0]
            ));
        }
        let (leading_row_count, has_short_rows) = (header_index + 1, OnceLock::new());
        let sheet =
            Self { delimiter, header, names, columns, text, leading_row_count, has_short_rows };
        let has_rows = sheet.iterate_rows().next().is_some();
        has_rows.then_some(sheet).ok_or_else(|| "it has no rows below its header".to_owned())
    }

    /// Returns the rows of `chunk` under this header.
    pub fn with_chunk<'b>(&self, chunk: &'b Chunk) -> Sheet<'b> {
        self.with_text(chunk.text.as_str().into(), chunk.leading_row_count)
    }

    pub(crate) fn with_text<'b>(&self, text: Cow<'b, str>, leading_row_count: usize) -> Sheet<'b> {
        let (header, has_short_rows) = (self.header.clone(), OnceLock::new());
        let &Self { delimiter, names, columns, .. } = self;
        Sheet { delimiter, header, names, columns, text, leading_row_count, has_short_rows }
    }

    /// Treats the rows as if another chunk had a short row. That only refuses more of them.
    pub fn assume_short_rows(self) -> Self {
        Self { has_short_rows: true.into(), ..self }
    }

    pub fn is_short_row(&self, row: &Row) -> bool {
        row.cells.len() < self.count_named_columns()
    }

    /// Yields the nonblank rows below the header. A whole file has at least one.
    pub fn iterate_rows(&self) -> impl Iterator<Item = Row> {
        iterate_rows(&self.text, self.delimiter).skip(self.leading_row_count)
    }

    /// Returns `row` as the file has it, with its quotes.
    pub(crate) fn get_row_text(&self, row: &Row) -> &str {
        self.text.get(row.byte_range.clone()).unwrap_or_default()
    }

    /// Returns whether a missing quote may have made later cells or rows part of a cell of `row`.
    pub(crate) fn has_unclosed_quote(&self, row: &Row) -> bool {
        // The reader also ends a quoted cell at a later cell's opening quote, and at the file's end.
        let is_enclosed = |text: &str| {
            self.get_row_text(row).contains(&format!("\"{}\"", text.replace('"', "\"\"")))
        };
        let separators = [char::from(self.delimiter), '\n'];
        row.cells.iter().filter(|cell| cell.contains(separators)).any(|cell| {
            contains_other_rows(cell) || !(is_enclosed(cell) || is_enclosed(cell.trim_end()))
        })
    }

    /// Returns the number of columns up to the last one that has a name.
    pub(crate) fn count_named_columns(&self) -> usize {
        self.header.len() - self.header.iter().rev().take_while(|name| is_blank(name)).count()
    }

    /// Returns whether some row leaves out its last cells. A row's number of cells then does not
    /// show that it has no comma too many.
    pub(crate) fn has_short_rows(&self) -> bool {
        *self.has_short_rows.get_or_init(|| self.iterate_rows().any(|row| self.is_short_row(&row)))
    }
}

pub(crate) fn normalize_line_ends(text: Cow<str>) -> Cow<str> {
    match text.contains('\r') {
        true => text.replace("\r\n", "\n").replace('\r', "\n").into(),
        false => text,
    }
}

/// `text` follows `line_offset` lines of its file.
pub(crate) fn check_line_lengths(text: &str, line_offset: usize) -> Result<(), String> {
    let index = text.lines().position(|line| line.len() > MAX_LINE_BYTES);
    index.map_or(Ok(()), |index| {
        Err(format!("line {} has more than {MAX_LINE_BYTES} bytes", line_offset + index + 1))
    })
}

pub(crate) fn is_blank(cell: &str) -> bool {
    cell.trim().is_empty()
}

pub(crate) fn describe_missing_column(names: &[&str]) -> String {
    format!("the header must name the column {:?}", names[0])
}

pub(crate) fn normalize_name(name: &str) -> String {
    name.replace(|character: char| !character.is_alphanumeric(), "").to_lowercase()
}

fn find_columns(header: &StringRecord, names: &[&str]) -> Vec<usize> {
    let names = Vec::from_iter(names.iter().copied().map(normalize_name));
    (0..header.len()).filter(|index| names.contains(&normalize_name(&header[*index]))).collect()
}

/// Returns the first row that names an address and an amount, or else two other columns, with its
/// delimiter and its index among the nonblank rows.
fn find_header(text: &str, names: ColumnNames) -> Result<(u8, usize, StringRecord), String> {
    let lists = [names.chain, names.address, names.token, names.amount];
    let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
        let rows = iterate_rows(text, delimiter).take(MAX_TITLE_ROWS).enumerate();
        rows.map(move |(index, row)| (delimiter, index, row.cells))
    });
    let count_missing = |cells: &StringRecord, lists: &[&[&str]]| {
        lists.iter().filter(|names| find_columns(cells, names).is_empty()).count()
    };
    candidates
        .filter(|(.., cells)| count_missing(cells, &lists) <= 2)
        .min_by_key(|(.., cells)| count_missing(cells, &[names.address, names.amount]))
        .ok_or_else(|| {
            let example = lists.map(|names| names[0]).join(",");
            format!("expected CSV text with a header row such as {example}")
        })
}

/// Yields the nonblank rows of `text`, whose lines end with LF.
fn iterate_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    iterate_records(text, delimiter).filter(|row| !row.cells.iter().all(is_blank))
}

/// Also yields the rows whose cells are all blank.
pub(crate) fn iterate_records(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let (mut records, mut number) = (builder.from_reader(text.as_bytes()).into_records(), 0);
    std::iter::from_fn(move || {
        let start = records.reader().position().byte() as usize;
        let cells = records.next()?.expect("a flexible reader accepts all valid UTF-8");
        // The reader skips empty lines, and `start` lies before them.
        number += 1 + text.as_bytes()[start..].iter().take_while(|byte| **byte == b'\n').count();
        Some(Row { number, cells, byte_range: start..records.reader().position().byte() as usize })
    })
}
