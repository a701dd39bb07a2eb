//! Writes numbers in as few bits as their size needs, and a repeated value as a reference to its first use.
//!
//! A compression library's output may change with its version, and replicas' archives must stay identical.
//!
//! ```text
//! encoding  the length of the literal bytes as a u32, those bytes, and the bits, each byte's lowest first
//! number    its bit count plus one in Elias gamma code, then its bits below the highest
//! symbol    1 and its index in its dictionary, or 0 and its literal bytes, which join the dictionary
//! ```

use foldhash::HashMap;

const DICTIONARY_COUNT: usize = 3;
const MAX_SYMBOL_BYTES: usize = 32;

/// The values of one dictionary have one length.
#[derive(Clone, Copy)]
pub enum Dictionary {
    Hashes,
    Keys,
    Addresses,
}

/// An encoder reads each argument and a decoder overwrites it, so one function defines both directions
/// of a format. A decoder returns `None` for malformed input.
pub trait BitCoder {
    /// `value` is below `2^bit_count`.
    fn code_bits(&mut self, value: &mut u128, bit_count: u32) -> Option<()>;

    fn code_literal(&mut self, bytes: &mut [u8]) -> Option<()>;

    /// `bytes` are at most `MAX_SYMBOL_BYTES`.
    fn code_symbol(&mut self, dictionary: Dictionary, bytes: &mut [u8]) -> Option<()>;

    fn code_flag(&mut self, flag: &mut bool) -> Option<()> {
        let mut bit = u128::from(*flag);
        self.code_bits(&mut bit, 1)?;
        *flag = bit == 1;
        Some(())
    }

    fn code_number<N: Copy + Into<u128> + TryFrom<u128>>(&mut self, number: &mut N) -> Option<()> {
        let value = (*number).into();
        let (length, mut length_bits) = (u128::from(count_bits(value)) + 1, 1);
        loop {
            let mut is_longer = length_bits < count_bits(length);
            self.code_flag(&mut is_longer)?;
            if !is_longer {
                break;
            }
            length_bits += 1;
        }
        let bit_count = code_low_bits(self, length, length_bits)? - 1;
        *number = code_low_bits(self, value, bit_count.try_into().ok()?)?.try_into().ok()?;
        Some(())
    }

    /// Codes `number` as its signed distance from `base`, which costs a bit more than its magnitude.
    fn code_difference(&mut self, number: &mut u64, base: u64) -> Option<()> {
        let difference = number.wrapping_sub(base) as i64;
        let mut zigzag = (difference << 1 ^ difference >> 63) as u64;
        self.code_number(&mut zigzag)?;
        *number = base.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        Some(())
    }

    /// [`Self::code_difference`] from `previous`, which then becomes `number`.
    fn code_next(&mut self, number: &mut u64, previous: &mut u64) -> Option<()> {
        self.code_difference(number, *previous)?;
        *previous = *number;
        Some(())
    }

    /// Returns `None` unless `index` is below `count`.
    fn code_index(&mut self, index: &mut u32, count: u32) -> Option<()> {
        let mut value = u128::from(Some(*index).filter(|index| *index < count)?);
        self.code_bits(&mut value, count_bits((count - 1).into()))?;
        *index = value as u32;
        (*index < count).then_some(())
    }
}

fn count_bits(value: u128) -> u32 {
    u128::BITS - value.leading_zeros()
}

/// Codes `value`, which has exactly `bit_count` significant bits, without the highest. Returns the value.
fn code_low_bits(
    coder: &mut (impl BitCoder + ?Sized),
    value: u128,
    bit_count: u32,
) -> Option<u128> {
    let Some(low_count) = bit_count.checked_sub(1) else { return Some(0) };
    let highest_bit = 1u128.checked_shl(low_count)?;
    let mut low_bits = value & (highest_bit - 1);
    coder.code_bits(&mut low_bits, low_count)?;
    Some(highest_bit | low_bits)
}

#[derive(Default)]
pub struct BitEncoder {
    literals: Vec<u8>,
    bits: Vec<u8>,
    /// In the last byte of `bits`.
    free_bit_count: u32,
    dictionaries: [HashMap<[u8; MAX_SYMBOL_BYTES], u32>; DICTIONARY_COUNT],
}

impl BitEncoder {
    pub fn into_bytes(self) -> Vec<u8> {
        [&(self.literals.len() as u32).to_le_bytes()[..], &self.literals, &self.bits].concat()
    }
}

impl BitCoder for BitEncoder {
    fn code_bits(&mut self, &mut mut value: &mut u128, mut bit_count: u32) -> Option<()> {
        while bit_count > 0 {
            if self.free_bit_count == 0 {
                self.bits.push(0);
                self.free_bit_count = u8::BITS;
            }
            *self.bits.last_mut()? |= (value as u8) << (u8::BITS - self.free_bit_count);
            let count = bit_count.min(self.free_bit_count);
            self.free_bit_count -= count;
            (value, bit_count) = (value >> count, bit_count - count);
        }
        Some(())
    }

    fn code_literal(&mut self, bytes: &mut [u8]) -> Option<()> {
        self.literals.extend_from_slice(bytes);
        Some(())
    }

    fn code_symbol(&mut self, dictionary: Dictionary, bytes: &mut [u8]) -> Option<()> {
        let (indexes, mut key) = (&mut self.dictionaries[dictionary as usize], [0; _]);
        key[..bytes.len()].copy_from_slice(bytes);
        let count = indexes.len() as u32;
        let mut index = *indexes.entry(key).or_insert(count);
        self.code_flag(&mut (index < count))?;
        if index < count { self.code_index(&mut index, count) } else { self.code_literal(bytes) }
    }
}

pub struct BitDecoder<'a> {
    literals: &'a [u8],
    bits: &'a [u8],
    bit_offset: usize,
    dictionaries: [Vec<&'a [u8]>; DICTIONARY_COUNT],
}

impl<'a> BitDecoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (literals, bits) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(Self { literals, bits, bit_offset: 0, dictionaries: Default::default() })
    }
}

impl BitCoder for BitDecoder<'_> {
    fn code_bits(&mut self, value: &mut u128, bit_count: u32) -> Option<()> {
        let mut read_count = 0;
        *value = 0;
        while read_count < bit_count {
            let used_count = (self.bit_offset % 8) as u32;
            let count = (bit_count - read_count).min(u8::BITS - used_count);
            let byte = u32::from(*self.bits.get(self.bit_offset / 8)?);
            *value |= u128::from(byte >> used_count & ((1 << count) - 1)) << read_count;
            self.bit_offset += count as usize;
            read_count += count;
        }
        Some(())
    }

    fn code_literal(&mut self, bytes: &mut [u8]) -> Option<()> {
        bytes.copy_from_slice(self.literals.split_off(..bytes.len())?);
        Some(())
    }

    fn code_symbol(&mut self, dictionary: Dictionary, bytes: &mut [u8]) -> Option<()> {
        let (dictionary, mut is_repeated, mut index) = (dictionary as usize, false, 0);
        self.code_flag(&mut is_repeated)?;
        if !is_repeated {
            self.dictionaries[dictionary].push(self.literals.get(..bytes.len())?);
            return self.code_literal(bytes);
        }
        self.code_index(&mut index, self.dictionaries[dictionary].len() as u32)?;
        bytes.copy_from_slice(self.dictionaries[dictionary][index as usize]);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Row = (u128, u64, [u8; 20]);

    fn code_rows(coder: &mut impl BitCoder, rows: &mut [Row]) -> Option<()> {
        let mut previous = 0;
        rows.iter_mut().try_for_each(|(number, next, address)| {
            coder.code_number(number)?;
            coder.code_next(next, &mut previous)?;
            coder.code_symbol(Dictionary::Addresses, address)
        })
    }

    #[test]
    fn values_of_every_length_are_restored_and_truncated_input_is_refused() {
        let numbers = (0..128).flat_map(|shift| [0, 1 << shift, u128::MAX >> shift]);
        let expected = Vec::from_iter(numbers.map(|it| (it, it as u64, [(it % 251) as u8; 20])));
        let (mut encoder, mut rows) = (BitEncoder::default(), expected.clone());
        code_rows(&mut encoder, &mut rows).unwrap();
        assert_eq!(rows, expected);
        let bytes = encoder.into_bytes();
        let decode_rows = |bytes: &[u8]| {
            let mut rows = vec![Row::default(); expected.len()];
            code_rows(&mut BitDecoder::new(bytes)?, &mut rows).map(|()| rows)
        };
        assert_eq!(decode_rows(&bytes).as_ref(), Some(&expected));
        assert!((0..bytes.len()).step_by(7).all(|length| decode_rows(&bytes[..length]).is_none()));
        assert_eq!(decode_rows(&[vec![0; 4], vec![u8::MAX; 40], vec![0; 40]].concat()), None);
    }
}
