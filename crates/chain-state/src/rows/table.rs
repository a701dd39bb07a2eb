//! Tables of fixed-width rows, and the sections that hold them.
//!
//! A row is its number columns followed by its byte fields. Each table stores a column's minimum once,
//! and each row the excess over it, in as few bytes as the largest excess needs. So every value fits,
//! and a constant column takes no space.

use std::marker::PhantomData;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{decode, encode};

use super::{RowError, require};
use crate::zero_runs::{pack_zero_runs, unpack_zero_runs};

const NUMBER_BYTES: usize = size_of::<u128>();

/// A row with `N` number columns.
pub trait Row<const N: usize> {
    /// The total length of the byte fields.
    const FIELD_BYTES: usize = 0;

    fn get_numbers(&self) -> [u128; N];

    /// `fields` has [`Self::FIELD_BYTES`] bytes.
    fn write_fields(&self, _fields: &mut [u8]) {}

    /// Truncates each number to the type of its field.
    fn from_parts(numbers: [u128; N], fields: &[u8]) -> Self;
}

/// A row of a table that only holds bytes.
impl Row<0> for u8 {
    const FIELD_BYTES: usize = 1;

    fn get_numbers(&self) -> [u128; 0] {
        []
    }

    fn write_fields(&self, fields: &mut [u8]) {
        fields[0] = *self;
    }

    fn from_parts([]: [u128; 0], fields: &[u8]) -> Self {
        fields[0]
    }
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct ColumnShape {
    width: u8,
    base: u128,
}

/// An omitted column is zero in every row.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct TableShape {
    row_count: u32,
    columns: Vec<ColumnShape>,
}

/// Returns the Borsh encoding of `value`, with its runs of zeros packed.
pub fn pack_value(value: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    pack_zero_runs(&encode(value), bytes);
}

pub fn unpack_value<T: BorshDeserialize>(packed: &[u8]) -> Result<T, RowError> {
    let value = unpack_zero_runs(packed).and_then(|bytes| decode(&bytes).ok());
    value.ok_or(RowError::Malformed("a packed value does not decode"))
}

/// Ends a section with its `header`, which is known only once the tables are written.
pub fn append_header(header: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    pack_value(header, bytes);
    bytes.extend(((bytes.len() - start) as u32).to_le_bytes());
}

/// Returns the header with which `section` ends, and the bytes before it.
pub fn split_header<T: BorshDeserialize>(section: &[u8]) -> Result<(T, &[u8]), RowError> {
    let parts = section.split_last_chunk().and_then(|(rest, length)| {
        rest.split_at_checked(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?)
    });
    let (body, packed) =
        parts.ok_or(RowError::Malformed("a section is shorter than its header"))?;
    Ok((unpack_value(packed)?, body))
}

/// Appends consecutive tables to a buffer.
pub struct TableEncoder<'a> {
    bytes: &'a mut Vec<u8>,
    shapes: Vec<TableShape>,
}

impl<'a> TableEncoder<'a> {
    pub fn new(bytes: &'a mut Vec<u8>) -> Self {
        Self { bytes, shapes: Vec::new() }
    }

    pub fn add_table<R: Row<N>, const N: usize>(&mut self, rows: impl Iterator<Item = R> + Clone) {
        let (mut minima, mut maxima, mut row_count) = ([u128::MAX; N], [0; N], 0);
        rows.clone().for_each(|row| {
            for (column, number) in row.get_numbers().into_iter().enumerate() {
                minima[column] = minima[column].min(number);
                maxima[column] = maxima[column].max(number);
            }
            row_count += 1;
        });
        if row_count == 0 {
            return self.shapes.push(TableShape::default());
        }
        let columns: [_; N] = std::array::from_fn(|column| {
            let bit_count = u128::BITS - (maxima[column] - minima[column]).leading_zeros();
            ColumnShape { width: bit_count.div_ceil(u8::BITS) as u8, base: minima[column] }
        });
        let row_bytes =
            R::FIELD_BYTES + columns.iter().map(|it| usize::from(it.width)).sum::<usize>();
        let mut offset = self.bytes.len();
        // Each number is written in full, and what follows overwrites its high zeros.
        self.bytes.resize(offset + row_count * row_bytes + NUMBER_BYTES, 0);
        let bytes = &mut self.bytes[..];
        rows.for_each(|row| {
            for (number, column) in row.get_numbers().into_iter().zip(&columns) {
                let excess = (number - column.base).to_le_bytes();
                bytes[offset..][..NUMBER_BYTES].copy_from_slice(&excess);
                offset += usize::from(column.width);
            }
            row.write_fields(&mut bytes[offset..][..R::FIELD_BYTES]);
            offset += R::FIELD_BYTES;
        });
        self.bytes.truncate(offset);
        let last_used = columns.iter().rposition(|column| *column != ColumnShape::default());
        let columns = columns[..last_used.map_or(0, |index| index + 1)].to_vec();
        self.shapes.push(TableShape { row_count: row_count as u32, columns });
    }

    /// [`Self::add_table`] for a table that only holds bytes.
    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.shapes.push(TableShape { row_count: bytes.len() as u32, columns: Vec::new() });
    }

    /// Returns the shapes up to the last table that has a row.
    pub fn into_shapes(mut self) -> Vec<TableShape> {
        while self.shapes.pop_if(|shape| shape.row_count == 0).is_some() {}
        self.shapes
    }
}

#[derive(Clone, Copy, Default)]
struct Column {
    offset: usize,
    mask: u128,
    base: u128,
}

/// Locates and decodes the rows of one table. It holds none of their bytes.
pub struct Table<R, const N: usize> {
    /// From the start of the section's first table.
    offset: usize,
    row_count: u32,
    row_bytes: usize,
    columns: [Column; N],
    row_type: PhantomData<R>,
}

impl<R: Row<N>, const N: usize> Table<R, N> {
    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }

    /// Returns the offsets of `rows` among the section's tables.
    pub fn locate_rows(&self, rows: Range<u32>) -> Range<usize> {
        let locate_row = |index| self.offset + index as usize * self.row_bytes;
        locate_row(rows.start)..locate_row(rows.end)
    }

    /// `bytes` start with the row.
    #[inline(always)]
    pub fn decode_row(&self, bytes: &[u8]) -> R {
        let numbers = std::array::from_fn(|index| {
            let Column { offset, mask, base } = self.columns[index];
            base.wrapping_add(read_number(&bytes[offset..]) & mask)
        });
        R::from_parts(numbers, &bytes[self.row_bytes - R::FIELD_BYTES..][..R::FIELD_BYTES])
    }

    /// `tables` are all of the section's, and `index` is below the row count.
    #[inline(always)]
    pub fn get_row(&self, tables: &[u8], index: u32) -> R {
        self.decode_row(&tables[self.offset + index as usize * self.row_bytes..])
    }

    pub fn iterate_rows(&self, tables: &[u8]) -> impl ExactSizeIterator<Item = R> {
        (0..self.row_count).map(move |index| self.get_row(tables, index))
    }
}

#[inline(always)]
fn read_number(bytes: &[u8]) -> u128 {
    u128::from_le_bytes(bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; NUMBER_BYTES];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    }))
}

/// Opens a section's tables in their order. An omitted table is empty.
pub struct TableDirectory<'a> {
    shapes: std::slice::Iter<'a, TableShape>,
    byte_count: usize,
}

impl<'a> TableDirectory<'a> {
    pub fn new(shapes: &'a [TableShape]) -> Self {
        Self { shapes: shapes.iter(), byte_count: 0 }
    }

    pub fn open_next<R: Row<N>, const N: usize>(&mut self) -> Result<Table<R, N>, RowError> {
        let empty = TableShape::default();
        let &TableShape { row_count, columns: ref shapes } = self.shapes.next().unwrap_or(&empty);
        if shapes.len() > N {
            return Err(RowError::Unsupported("column"));
        }
        let (mut columns, mut offset) = ([Column::default(); N], 0);
        for (column, &ColumnShape { width, base }) in columns.iter_mut().zip(shapes) {
            require(usize::from(width) <= NUMBER_BYTES, "a column is wider than 16 bytes")?;
            let mask = u128::MAX.unbounded_shr(u128::BITS - u8::BITS * u32::from(width));
            *column = Column { offset, mask, base };
            offset += usize::from(width);
        }
        let row_bytes = offset + R::FIELD_BYTES;
        // So the section's length bounds the work of decoding it.
        require(row_bytes > 0 || row_count <= 1, "a table has several rows without bytes")?;
        let offset = self.byte_count;
        self.byte_count += row_count as usize * row_bytes;
        Ok(Table { offset, row_count, row_bytes, columns, row_type: PhantomData })
    }

    /// Returns the total length of the tables, of which none may be left to open.
    pub fn into_byte_count(self) -> Result<usize, RowError> {
        (self.shapes.len() == 0).then_some(self.byte_count).ok_or(RowError::Unsupported("table"))
    }
}
