//! [`ChunkReader`]: splits a large CSV file into runs of whole rows, which can be parsed in parallel.

use std::io::Read;

use encoding_rs::{Decoder, UTF_8};

use crate::sheet::{check_line_lengths, iterate_records, normalize_line_ends};
use crate::{ColumnNames, Sheet};

/// A row with line breaks in its cells may span this many reads.
const MAX_ROW_READ_COUNT: usize = 2;

pub struct Chunk {
    pub(crate) text: String,
    /// The nonblank rows at its start that are not below the header.
    pub(crate) leading_row_count: usize,
    /// Added to a row's number in this chunk, it gives that in the file.
    pub row_offset: usize,
}

pub struct ChunkReader<R> {
    reader: R,
    read_bytes: usize,
    /// A byte order mark selects UTF-16, as in [`Sheet::parse`].
    decoder: Decoder,
    /// What no chunk has taken. It starts with a row.
    text: String,
    /// Whether the last read ended with a CR, to which the next one's first LF belongs.
    follows_cr: bool,
    is_finished: bool,
    delimiter: u8,
    leading_row_count: usize,
    row_count: usize,
    line_count: usize,
}

impl<R: Read> ChunkReader<R> {
    /// Also returns the sheet of [`Sheet::with_chunk`]. The header and a row must be in the first
    /// `read_bytes`. Errors are as those of [`Sheet::parse`].
    pub fn open(
        reader: R,
        read_bytes: usize,
        names: ColumnNames,
    ) -> Result<(Self, Sheet<'static>), String> {
        let mut chunks = Self {
            reader,
            read_bytes,
            decoder: UTF_8.new_decoder(),
            text: String::new(),
            follows_cr: false,
            is_finished: false,
            delimiter: 0,
            leading_row_count: 0,
            row_count: 0,
            line_count: 0,
        };
        chunks.read_text()?;
        let sheet = Sheet::parse(chunks.text.as_bytes(), names)?;
        (chunks.delimiter, chunks.leading_row_count) = (sheet.delimiter, sheet.leading_row_count);
        let header = sheet.with_text(String::new().into(), 0);
        Ok((chunks, header))
    }

    pub fn read_chunk(&mut self) -> Result<Option<Chunk>, String> {
        loop {
            if !self.is_finished {
                self.read_text()?;
            }
            check_line_lengths(&self.text, self.line_count)?;
            let (length, row_count) = self.measure_whole_rows();
            if length > 0 {
                let rest = self.text.split_off(length);
                let text = std::mem::replace(&mut self.text, rest);
                let (row_offset, leading_row_count) =
                    (self.row_count, std::mem::take(&mut self.leading_row_count));
                self.row_count += row_count;
                self.line_count += count_lines(&text);
                return Ok(Some(Chunk { text, leading_row_count, row_offset }));
            }
            if self.is_finished {
                return Ok(None);
            }
            if self.text.len() > MAX_ROW_READ_COUNT * self.read_bytes {
                let (number, length) = (self.row_count + 1, self.text.len());
                return Err(format!("row {number} has more than {length} bytes; close its quotes"));
            }
        }
    }

    fn read_text(&mut self) -> Result<(), String> {
        let mut bytes = Vec::with_capacity(self.read_bytes);
        let result = self.reader.by_ref().take(self.read_bytes as u64).read_to_end(&mut bytes);
        self.is_finished =
            result.map_err(|error| format!("it cannot be read: {error}"))? < self.read_bytes;
        let capacity = self.decoder.max_utf8_buffer_length(bytes.len());
        let mut text = String::with_capacity(capacity.expect("`read_bytes` fits in memory"));
        _ = self.decoder.decode_to_string(&bytes, &mut text, self.is_finished);
        let follows_cr = std::mem::replace(&mut self.follows_cr, text.ends_with('\r'));
        let text = text.strip_prefix('\n').filter(|_| follows_cr).unwrap_or(&text);
        self.text.push_str(&normalize_line_ends(text.into()));
        Ok(())
    }

    /// Returns the bytes and the number of the rows that no later text can continue.
    fn measure_whole_rows(&self) -> (usize, usize) {
        if self.is_finished {
            return (self.text.len(), 0);
        }
        if !self.text.contains('"') {
            return (self.text.rfind('\n').map_or(0, |index| index + 1), count_lines(&self.text));
        }
        let (mut previous_number, mut whole_rows) = (0, (0, 0));
        for row in iterate_records(&self.text, self.delimiter) {
            whole_rows =
                (row.byte_range.start, std::mem::replace(&mut previous_number, row.number));
        }
        whole_rows
    }
}

fn count_lines(text: &str) -> usize {
    text.bytes().filter(|byte| *byte == b'\n').count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Row;

    const NAMES: ColumnNames = ColumnNames {
        chain: &["chain"],
        address: &["address"],
        token: &["token"],
        amount: &["amount"],
    };

    fn describe_row(row: Row, row_offset: usize) -> String {
        format!("{} {:?}", row_offset + row.number, Vec::from_iter(&row.cells))
    }

    fn read_in_chunks(bytes: &[u8], read_bytes: usize) -> Result<Vec<String>, String> {
        let ((mut chunks, header), mut rows) =
            (ChunkReader::open(bytes, read_bytes, NAMES)?, Vec::new());
        while let Some(chunk) = chunks.read_chunk()? {
            rows.extend(
                header
                    .with_chunk(&chunk)
                    .iterate_rows()
                    .map(|row| describe_row(row, chunk.row_offset)),
            );
        }
        Ok(rows)
    }

    #[test]
    fn every_chunk_size_yields_the_rows_and_numbers_of_the_whole_file() {
        let plain = "1,a,0:0,5\n\n2,é€,0:0,6\n,,,\n".repeat(9);
        let quoted = "3,\"b\n\nc\",0:0,7\n\n\n4,d\"e,\"\"\"\",8\n".repeat(9);
        for line_end in ["\n", "\r\n", "\r"] {
            let text = format!(
                "\u{feff}title\n\nchain,address,token,amount\n{plain}{quoted}{plain}9,z,0:0,1"
            );
            let text = text.replace('\n', line_end);
            let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
            for bytes in [text.as_bytes(), &utf16] {
                let sheet = Sheet::parse(bytes, NAMES).unwrap();
                let expected = Vec::from_iter(sheet.iterate_rows().map(|row| describe_row(row, 0)));
                assert_eq!(expected.len(), 55);
                for read_bytes in (100..300).chain([bytes.len(), bytes.len() + 1]) {
                    assert_eq!(
                        read_in_chunks(bytes, read_bytes).unwrap(),
                        expected,
                        "{read_bytes}"
                    );
                }
            }
        }
    }

    #[test]
    fn an_unclosed_quote_is_refused_within_a_bounded_text() {
        let text =
            format!("chain,address,token,amount\n1,a,0:0,5\n1,\"a{}", "1,a,0:0,5\n".repeat(100));
        let error = read_in_chunks(text.as_bytes(), 100).unwrap_err();
        assert!(error.starts_with("row 3 has more than"), "{error}");
    }
}
