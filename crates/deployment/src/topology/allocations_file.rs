//! The CSV file of a genesis's allocations.

use std::fmt::Display;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::str::FromStr;

use buttonwood_protocol::{Allocation, ChainId};
use csv::{ByteRecord, Reader, ReaderBuilder};
use rayon::prelude::*;

use crate::ConfigErrorCode::{InvalidValue, Malformed, Unreadable};
use crate::{ChainSpec, ConfigError};

const COLUMNS: [&str; 4] = ["chain", "address", "token", "base_units"];
const DELIMITERS: [u8; 3] = *b",;\t";
/// The rows that are parsed in parallel.
const BATCH_ROW_COUNT: usize = 1 << 17;

/// Where a file has each of `COLUMNS`. Its other columns are ignored.
struct Header {
    indexes: [usize; COLUMNS.len()],
    column_count: usize,
}

impl Header {
    fn parse(record: &ByteRecord) -> Result<Self, String> {
        let mut indexes = [0; COLUMNS.len()];
        for (index, name) in indexes.iter_mut().zip(COLUMNS) {
            let is_match =
                |index: &usize| record[*index].trim_ascii().eq_ignore_ascii_case(name.as_bytes());
            let [only_match] = Vec::from_iter((0..record.len()).filter(is_match))[..] else {
                return Err(format!(
                    "the first line must name the column {name:?} once; expected UTF-8 text with \
                     the header {}",
                    COLUMNS.join(",")
                ));
            };
            *index = only_match;
        }
        Ok(Self { indexes, column_count: record.len() })
    }

    fn parse_field<T: FromStr<Err: Display>>(
        &self,
        row: &ByteRecord,
        column: usize,
    ) -> Result<T, String> {
        let text = String::from_utf8_lossy(row.get(self.indexes[column]).unwrap_or_default());
        text.trim().parse().map_err(|error| format!("column {}: {error}", COLUMNS[column]))
    }

    /// Returns `None` for an empty row.
    fn parse_row(
        &self,
        row: &ByteRecord,
        chain_count: usize,
    ) -> Result<Option<(ChainId, Allocation)>, String> {
        if row.as_slice().trim_ascii().is_empty() {
            return Ok(None);
        }
        // An amount with a thousands separator would otherwise lose its last digits.
        if row.len() > self.column_count {
            return Err(format!("{} fields, but {} columns", row.len(), self.column_count));
        }
        let chain: ChainId = self.parse_field(row, 0)?;
        if chain.0 as usize >= chain_count {
            return Err(format!("column chain is {chain}, but chain_count is only {chain_count}"));
        }
        let (wallet, token) = (self.parse_field(row, 1)?, self.parse_field(row, 2)?);
        Ok(Some((chain, Allocation { wallet, token, amount: self.parse_field(row, 3)? })))
    }
}

fn open_reader(path: &Path, delimiter: u8) -> Result<(Reader<File>, Header), ConfigError> {
    let refuse_read = |error| ConfigError::new(Unreadable, path, error);
    let reader = ReaderBuilder::new().delimiter(delimiter).flexible(true).from_path(path);
    let mut reader = reader.map_err(refuse_read)?;
    let header = Header::parse(reader.byte_headers().map_err(refuse_read)?);
    Ok((reader, header.map_err(|cause| ConfigError::new(Malformed, path, cause))?))
}

/// Adds each row to its chain's allocations.
pub(crate) fn read_allocations(path: &Path, chains: &mut [ChainSpec]) -> Result<(), ConfigError> {
    let readers = DELIMITERS.map(|delimiter| open_reader(path, delimiter)).into_iter();
    let reader = readers.reduce(|first, next| if next.is_ok() { next } else { first });
    let (mut reader, header) = reader.expect("there are delimiters")?;
    let (mut rows, chain_count) = (vec![ByteRecord::new(); BATCH_ROW_COUNT], chains.len());
    while !reader.is_done() {
        // Past the end of the file, a row is empty.
        for row in &mut rows {
            reader
                .read_byte_record(row)
                .map_err(|error| ConfigError::new(Unreadable, path, error))?;
        }
        let results: Vec<_> =
            rows.par_iter().map(|row| header.parse_row(row, chain_count)).collect();
        for (row, result) in rows.iter().zip(results) {
            let parsed = result.map_err(|cause| {
                let line = find_line(path, row.position().map_or(0, csv::Position::byte));
                ConfigError::new(InvalidValue, path, format!("line {line}: {cause}"))
            })?;
            if let Some((chain, allocation)) = parsed {
                chains[chain.0 as usize].allocations.push(allocation);
            }
        }
    }
    if chains.iter().all(|chain| chain.allocations.is_empty()) {
        return Err(ConfigError::new(Malformed, path, "it has no rows below its header"));
    }
    Ok(())
}

/// Returns the number of the first line that has text at or after `offset`. The line in a row's
/// position is wrong after a blank line or a CRLF.
fn find_line(path: &Path, offset: u64) -> usize {
    let lines = File::open(path).into_iter().flat_map(|file| BufReader::new(file).split(b'\n'));
    let mut line_start = 0;
    let earlier_lines = lines.map_while(Result::ok).take_while(|line| {
        let is_earlier = line_start < offset || line.trim_ascii().is_empty();
        line_start += line.len() as u64 + 1;
        is_earlier
    });
    1 + earlier_lines.count()
}
