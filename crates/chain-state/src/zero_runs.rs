//! Removes the runs of zeros that fixed-width integers leave in an encoding.
//!
//! A compression library's output may change with its version, and replicas' archives must stay
//! identical. Each token starts with one byte:
//!
//! ```text
//! 0lllzzzz   l literal bytes follow, and z zeros come after them
//! 1lllllll   l + 1 literal bytes follow
//! ```

const MAX_SHORT_LITERALS: usize = 7;
const MAX_ZEROS: usize = 15;
const MAX_LONG_LITERALS: usize = 128;
const LONG_FLAG: u8 = 0x80;

/// Returns the offset of the first two adjacent zeros, or the length. It tests seven offsets at a time.
fn find_zero_pair(bytes: &[u8]) -> usize {
    const LOW_BITS: u64 = 0x7f7f_7f7f_7f7f_7f7f;
    let mut offset = 0;
    while let Some(word) = bytes[offset..].first_chunk().copied().map(u64::from_le_bytes) {
        // The high bit of each byte that is zero.
        let zeros = !(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS);
        let pairs = zeros & zeros >> 8;
        if pairs != 0 {
            return offset + pairs.trailing_zeros() as usize / 8;
        }
        offset += 7;
    }
    bytes[offset..].windows(2).position(|pair| pair == [0, 0]).map_or(bytes.len(), |at| offset + at)
}

/// Appends the tokens of `bytes` to `packed`.
pub fn pack_zero_runs(mut bytes: &[u8], packed: &mut Vec<u8>) {
    while !bytes.is_empty() {
        let (mut literals, rest) = bytes.split_at(find_zero_pair(bytes));
        while literals.len() > MAX_SHORT_LITERALS {
            let chunk;
            (chunk, literals) = literals.split_at(literals.len().min(MAX_LONG_LITERALS));
            packed.push(LONG_FLAG | (chunk.len() - 1) as u8);
            packed.extend_from_slice(chunk);
        }
        let zero_count = rest.iter().take(MAX_ZEROS).take_while(|byte| **byte == 0).count();
        packed.push((literals.len() << 4 | zero_count) as u8);
        packed.extend_from_slice(literals);
        bytes = &rest[zero_count..];
    }
}

/// Returns `None` if a token is truncated.
pub fn unpack_zero_runs(mut packed: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(2 * packed.len());
    while let Some(&token) = packed.split_off_first() {
        let (literal_count, zero_count) = match token.checked_sub(LONG_FLAG) {
            Some(count) => (count + 1, 0),
            None => (token >> 4, token & 0x0f),
        };
        bytes.extend_from_slice(packed.split_off(..usize::from(literal_count))?);
        bytes.resize(bytes.len() + usize::from(zero_count), 0);
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_every_length_are_restored() {
        for (literal_count, zero_count) in (0..300 * 40).map(|number| (number / 40, number % 40)) {
            let bytes = [vec![9; literal_count], vec![0; zero_count]].concat().repeat(2);
            let expected = bytes.windows(2).position(|pair| pair == [0, 0]);
            assert_eq!(find_zero_pair(&bytes), expected.unwrap_or(bytes.len()));
            let mut packed = Vec::new();
            pack_zero_runs(&bytes, &mut packed);
            assert_eq!(unpack_zero_runs(&packed), Some(bytes));
        }
        assert_eq!(unpack_zero_runs(&[0x20, 1]), None);
    }
}
