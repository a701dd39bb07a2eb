//! Reads a CSV file by column name, with errors that name the file, line and value.

use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::str::FromStr;

#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: String },
    #[error("{} line {line}: {cause}", path.display())]
    Line { path: PathBuf, line: u64, cause: String },
}

impl TraceError {
    pub(super) fn for_file(path: &Path, cause: impl Display) -> Self {
        Self::File { path: path.into(), cause: cause.to_string() }
    }
}

/// A named value of a record or of a fault's arguments, without surrounding white space.
#[derive(Clone, Copy)]
pub(super) struct Field<'a> {
    pub name: &'a str,
    pub text: &'a str,
}

impl Field<'_> {
    pub fn build_error(&self, cause: impl Display) -> String {
        format!("{} {:?} is invalid: {cause}", self.name, self.text)
    }

    pub fn parse<T: FromStr<Err: Display>>(&self) -> Result<T, String> {
        self.text.parse().map_err(|error| self.build_error(error))
    }

    pub fn parse_optional<T: FromStr<Err: Display>>(&self) -> Result<Option<T>, String> {
        (!self.text.is_empty()).then(|| self.parse()).transpose()
    }
}

/// Calls `visit` with each record's fields in the order of `columns`. Other columns are ignored.
pub(super) fn read_table<const N: usize>(
    path: &Path,
    columns: [&str; N],
    mut visit: impl FnMut([Field; N]) -> Result<(), String>,
) -> Result<(), TraceError> {
    let file = File::open(path).map_err(|error| TraceError::for_file(path, error))?;
    // Every record then ends with a line feed that the reader has counted, which gives exact line
    // numbers after blank lines and with CRLF. A carriage return is trimmed as white space.
    let mut reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .terminator(csv::Terminator::Any(b'\n'))
        .from_reader(file.chain(&b"\n"[..]));
    let mut record = csv::StringRecord::new();
    let mut header: Option<([usize; N], usize)> = None;
    loop {
        let result = reader.read_record(&mut record);
        let line = reader.position().line() - 1;
        let build_error = |cause| TraceError::Line { path: path.into(), line, cause };
        if !result.map_err(|error| build_error(error.to_string()))? {
            // A failed export leaves an empty file, which must not pass for a table without rows.
            let cause = format!("the file has no header; expected {}", columns.join(","));
            return header.map(drop).ok_or_else(|| TraceError::for_file(path, cause));
        }
        if record.iter().all(|text| trim_field(text).is_empty()) {
            continue;
        }
        let Some((indexes, column_count)) = header else {
            header = Some((find_columns(&record, columns).map_err(build_error)?, record.len()));
            continue;
        };
        if let Some(text) = record.iter().skip(column_count).find(|text| !text.trim().is_empty()) {
            let cause = format!("value {text:?} is beyond the header's {column_count} columns");
            return Err(build_error(cause));
        }
        // Spreadsheets omit the empty fields at the end of a record.
        visit(std::array::from_fn(|column| Field {
            name: columns[column],
            text: trim_field(record.get(indexes[column]).unwrap_or("")),
        }))
        .map_err(build_error)?;
    }
}

/// The CSV reader leaves the quotes of a field that starts with a space.
fn trim_field(text: &str) -> &str {
    match (text.as_bytes().first(), text.as_bytes().last()) {
        (Some(b'0'..=b'9'), Some(b'0'..=b'9')) => text,
        _ => text.trim().trim_matches('"'),
    }
}

fn find_columns<const N: usize>(
    header: &csv::StringRecord,
    columns: [&str; N],
) -> Result<[usize; N], String> {
    let mut indexes = [0; N];
    for (index, name) in indexes.iter_mut().zip(columns) {
        let mut matches = (0..header.len())
            .filter(|index| trim_field(&header[*index]).eq_ignore_ascii_case(name));
        *index = matches.next().ok_or_else(|| {
            let found = Vec::from_iter(header.iter().take(N)).join(",");
            let expected = columns.join(",");
            format!("the header lacks column {name:?}; expected {expected}, found {found:?}")
        })?;
        if matches.next().is_some() {
            return Err(format!("the header has column {name:?} twice"));
        }
    }
    Ok(indexes)
}
