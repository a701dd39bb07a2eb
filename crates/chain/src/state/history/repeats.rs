//! Replaces the keys, addresses and hashes that a block repeats with references to their first use.
//!
//! This is LZ77 with long matches only, written here so that its output never changes. The input is
//! indexed at every third byte and searched at every fourth, which finds the repeats from 19 bytes on
//! for a third of the work. The result is a list of [`Repeat`]s, and then the remaining bytes.

use borsh::{BorshDeserialize, BorshSerialize};

const INDEX_STRIDE: usize = 3;
const SEARCH_STRIDE: usize = 4;
const TABLE_BITS: u32 = 16;
/// A reference takes about 8 bytes once its zeros are packed, and zeros take almost none.
const MIN_NONZERO_BYTES: usize = 12;

#[derive(BorshSerialize, BorshDeserialize)]
struct Repeat {
    /// The remaining bytes that precede it.
    literal_count: u16,
    length: u8,
    /// Of its first use, in the input.
    offset: u32,
}

fn find_slot(bytes: &[u8], offset: usize) -> usize {
    let word = u64::from_le_bytes(*bytes[offset..].first_chunk().expect("a word is left"));
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - TABLE_BITS)) as usize
}

fn count_equal_bytes<'a>(pairs: impl Iterator<Item = (&'a u8, &'a u8)>) -> usize {
    pairs.take_while(|(left, right)| left == right).count()
}

/// `bytes` has fewer than 2^32 bytes.
pub fn remove_repeats(bytes: &[u8]) -> Vec<u8> {
    let (mut repeats, mut literals) = (Vec::new(), Vec::with_capacity(bytes.len()));
    let (mut offsets, mut indexed_end, mut literal_start) = (vec![0u32; 1 << TABLE_BITS], 0, 0);
    for offset in (0..bytes.len().saturating_sub(size_of::<u64>())).step_by(SEARCH_STRIDE) {
        while indexed_end < offset {
            offsets[find_slot(bytes, indexed_end)] = indexed_end as u32;
            indexed_end += INDEX_STRIDE;
        }
        let earlier = offsets[find_slot(bytes, offset)] as usize;
        if offset < literal_start || bytes[earlier..][..8] != bytes[offset..][..8] {
            continue;
        }
        let preceding =
            bytes[..earlier].iter().rev().zip(bytes[literal_start..offset].iter().rev());
        let back_count = count_equal_bytes(preceding.take(u8::MAX.into()));
        let (source, start) = (earlier - back_count, offset - back_count);
        let length = count_equal_bytes(
            bytes[source..start].iter().zip(&bytes[start..]).take(u8::MAX.into()),
        );
        if bytes[start..][..length].iter().filter(|byte| **byte != 0).count() < MIN_NONZERO_BYTES {
            continue;
        }
        let mut literal_count = start - literal_start;
        while literal_count > u16::MAX.into() {
            repeats.push(Repeat { literal_count: u16::MAX, length: 0, offset: 0 });
            literal_count -= usize::from(u16::MAX);
        }
        let literal_count = literal_count as u16;
        repeats.push(Repeat { literal_count, length: length as u8, offset: source as u32 });
        literals.extend_from_slice(&bytes[literal_start..start]);
        literal_start = start + length;
    }
    [&buttonwood_protocol::encode(&repeats), &literals, &bytes[literal_start..]].concat()
}

/// Returns `None` if a reference is out of range.
pub fn restore_repeats(mut literals: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(2 * literals.len());
    for Repeat { literal_count, length, offset } in
        Vec::<Repeat>::deserialize(&mut literals).ok()?
    {
        bytes.extend_from_slice(literals.split_off(..literal_count.into())?);
        let range = offset as usize..offset as usize + usize::from(length);
        bytes.get(range.clone())?;
        bytes.extend_from_within(range);
    }
    bytes.extend_from_slice(literals);
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn repeats_at_any_distance_and_alignment_are_removed_and_restored() {
        let mut random = StdRng::seed_from_u64(1);
        for distance in (0..30).chain([70_000, 140_000]) {
            let mut draw_bytes = |count| Vec::from_iter((0..count).map(|_| random.random::<u8>()));
            let (key, gap) = (draw_bytes(600), draw_bytes(distance));
            let bytes = [&key[..], &gap, &key, &[7; 50]].concat();
            let removed = remove_repeats(&bytes);
            assert!(removed.len() < bytes.len() - 500, "distance {distance}");
            assert_eq!(restore_repeats(&removed), Some(bytes));
            assert_eq!(restore_repeats(&remove_repeats(&gap)), Some(gap));
        }
        assert_eq!(restore_repeats(&[1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0]), None);
    }
}
