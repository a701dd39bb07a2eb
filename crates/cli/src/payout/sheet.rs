//! Reads a payout file, as a spreadsheet saves it, into a header and numbered rows of cells.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use buttonwood_protocol::Address;
use csv::StringRecord;

use crate::failure::{Failure, FailureClass, IoContext};

const MAX_ROWS: usize = 1_000_000;
const MAX_FILE_BYTES: u64 = 256 << 20;
const MAX_LINE_BYTES: usize = 64 << 10;
/// The header is among this many nonblank rows.
const MAX_TITLE_ROWS: usize = 20;
const DELIMITERS: [u8; 4] = *b",;\t|";
/// Each starts with the documented name.
const RECIPIENT_NAMES: &[&str] = &["recipient", "recipientaddress", "address", "to"];
const AMOUNT_NAMES: &[&str] = &["amount"];
const DESTINATION_NAMES: &[&str] = &["destination", "destinationchain"];
const TOKEN_NAMES: &[&str] = &["token"];

pub struct Row {
    /// As a spreadsheet shows it: from 1, with the header and blank rows counted.
    pub number: usize,
    pub cells: StringRecord,
}

/// Indexes of cells.
pub struct Columns {
    pub recipient: usize,
    pub amount: usize,
    pub destination: Option<usize>,
    pub token: Option<usize>,
}

pub struct Sheet {
    pub delimiter: u8,
    pub header: StringRecord,
    pub columns: Columns,
    /// The nonblank rows below the header.
    pub rows: Vec<Row>,
}

pub fn refuse_file(path: &Path, cause: &str) -> Failure {
    let message = format!("{}: {cause}; this run paid nothing", path.display());
    Failure::new(FailureClass::Usage, "INVALID_FILE", message)
}

pub fn contains_address(text: &str) -> bool {
    text.split(|character: char| !character.is_ascii_alphanumeric())
        .any(|word| word.parse::<Address>().is_ok())
}

impl Sheet {
    pub fn read(path: &Path) -> Result<Self, Failure> {
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
            .with_action(format_args!("read {}", path.display()))?;
        Self::parse(&bytes).map_err(|cause| refuse_file(path, &cause))
    }

    fn parse(bytes: &[u8]) -> Result<Self, String> {
        if bytes.len() as u64 > MAX_FILE_BYTES {
            return Err(format!("it has more than {MAX_FILE_BYTES} bytes"));
        }
        // A byte order mark selects UTF-16. Invalid bytes are replaced, and then fail validation
        // in every column that a payment depends on.
        let text = encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n");
        if let Some(index) = text.lines().position(|line| line.len() > MAX_LINE_BYTES) {
            return Err(format!("line {} has more than {MAX_LINE_BYTES} bytes", index + 1));
        }
        let (delimiter, header_index) = find_header(&text).ok_or(
            "expected CSV text with a header row such as destination,recipient,token,amount",
        )?;
        let mut rows = iterate_rows(&text, delimiter);
        for title in rows.by_ref().take(header_index) {
            if title.cells.iter().any(contains_address) {
                return Err(format!(
                    "row {} has an address, but is above the header",
                    title.number
                ));
            }
        }
        let header = rows.next().expect("the header was found").cells;
        let find_column = |names: &[&str]| match find_columns(&header, names)[..] {
            [first, second, ..] => Err(format!(
                "the columns {:?} and {:?} could both be the {}; rename one",
                &header[first], &header[second], names[0]
            )),
            ref indexes => Ok(indexes.first().copied()),
        };
        let columns = Columns {
            recipient: find_column(RECIPIENT_NAMES)?.expect("the header has a recipient"),
            amount: find_column(AMOUNT_NAMES)?.expect("the header has an amount"),
            destination: find_column(DESTINATION_NAMES)?,
            token: find_column(TOKEN_NAMES)?,
        };
        // Ignoring it would pay every row on `--destination`, but it may also mean the source.
        if let (None, Some(index)) = (columns.destination, find_column(&["chain"])?) {
            return Err(format!(
                "the column {:?} is ambiguous; rename it to \"destination\" or \"source\"",
                &header[index]
            ));
        }
        let rows = Vec::from_iter(rows.take(MAX_ROWS + 1));
        match rows.len() {
            0 => Err("it has no rows below its header".to_owned()),
            1..=MAX_ROWS => Ok(Self { delimiter, header, columns, rows }),
            _ => Err(format!("it has more than {MAX_ROWS} rows; split it")),
        }
    }
}

/// Ignores case, spaces and punctuation.
fn find_columns(header: &StringRecord, names: &[&str]) -> Vec<usize> {
    let is_match = |index: &usize| {
        let name = header[*index].replace(|character: char| !character.is_alphanumeric(), "");
        names.contains(&name.to_lowercase().as_str())
    };
    (0..header.len()).filter(is_match).collect()
}

/// Returns the delimiter, and the header's index among the nonblank rows.
fn find_header(text: &str) -> Option<(u8, usize)> {
    let is_header = |row: Row| {
        [RECIPIENT_NAMES, AMOUNT_NAMES]
            .iter()
            .all(|names| !find_columns(&row.cells, names).is_empty())
    };
    DELIMITERS.into_iter().find_map(|delimiter| {
        Some((delimiter, iterate_rows(text, delimiter).take(MAX_TITLE_ROWS).position(is_header)?))
    })
}

/// Yields the nonblank rows of `text`, whose lines end with LF.
fn iterate_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let mut number = 0;
    let rows = builder.from_reader(text.as_bytes()).into_records().map(move |cells| {
        let cells = cells.expect("a flexible reader accepts all valid UTF-8");
        // The reader skips empty lines, and a record's position lies before them.
        let offset = cells.position().map_or(0, |position| position.byte() as usize);
        number += 1 + text.as_bytes()[offset..].iter().take_while(|byte| **byte == b'\n').count();
        Row { number, cells }
    });
    rows.filter(|row| row.cells.iter().any(|cell| !cell.trim().is_empty()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_numbers_count_titles_and_blank_rows_but_not_line_breaks_in_cells() {
        let text = "\r\nJanuary\r\nAMOUNT;Note; To \r\n\r\n1;\"a\r\nb\";x\r\n;;\r\n\r\n2;;y";
        let utf16 = format!("\u{feff}{text}");
        let utf16 = Vec::from_iter(utf16.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [text.as_bytes(), &utf16] {
            let sheet = Sheet::parse(bytes).unwrap();
            assert_eq!((sheet.columns.amount, sheet.columns.recipient), (0, 2));
            assert_eq!(Vec::from_iter(sheet.rows.iter().map(|row| row.number)), [5, 8]);
        }
    }

    #[test]
    fn a_file_that_could_lose_or_misread_a_payment_is_refused() {
        for (text, cause) in [
            (String::new(), "header row"),
            ("to,amount\n".to_owned(), "no rows"),
            ("to,amount,Amount\nx,1,2".to_owned(), "both be the amount"),
            (format!("{},1\nto,amount\nx,1", Address([1; 20])), "row 1 has an address"),
            (format!("to,amount\n{}", "x\n".repeat(MAX_ROWS + 1)), "more than 1000000 rows"),
        ] {
            let error = Sheet::parse(text.as_bytes()).err().unwrap();
            assert!(error.contains(cause), "{error}");
        }
    }
}
