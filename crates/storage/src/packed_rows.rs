//! Encodes rows of numbers as each column's difference from the previous row, in zigzag LEB128.

use varint_rs::{VarintReader, VarintWriter};

/// Appends the encoding of `rows` to `bytes`.
pub fn pack_rows<const N: usize>(rows: impl IntoIterator<Item = [u64; N]>, bytes: &mut Vec<u8>) {
    let mut previous = [0; N];
    for row in rows {
        for (number, previous) in row.iter().zip(previous) {
            let difference = number.wrapping_sub(previous) as i64;
            bytes.write_i64_varint(difference).expect("a number can be encoded in memory");
        }
        previous = row;
    }
}

/// Decodes checksummed `bytes`, and advances them past each row that it yields.
pub fn unpack_rows<const N: usize>(bytes: &mut &[u8]) -> impl Iterator<Item = [u64; N]> {
    let mut row = [0u64; N];
    std::iter::from_fn(move || {
        // The reader would allocate its error.
        bytes.first()?;
        for number in &mut row {
            *number = number.wrapping_add_signed(bytes.read_i64_varint().ok()?);
        }
        Some(row)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_frozen_and_restores_extreme_differences() {
        let mut bytes = Vec::new();
        pack_rows([[300, 1], [299, 3]], &mut bytes);
        assert_eq!(bytes, [0xd8, 4, 2, 1, 4]);

        let rows = [[u64::MAX, 1 << 63], [0, 0], [i64::MAX as u64, u64::MAX], [u64::MAX, 7]];
        bytes.clear();
        pack_rows(rows, &mut bytes);
        assert!(unpack_rows(&mut &bytes[..]).eq(rows));
    }
}
