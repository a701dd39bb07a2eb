//! Generates valid encodings of any Borsh type, by decoding it from a reader of likely values.

use std::collections::BTreeSet;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{decode, encode};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const ATTEMPT_COUNT: usize = 1_000;
/// Exceeds the variant count of every enumeration of calls.
const TAG_BOUND: u8 = 16;

/// Fills each read with one small little-endian number: a plausible tag, length or value.
struct SmallNumbers(StdRng);

impl Read for SmallNumbers {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        buffer.fill(0);
        let is_tag = buffer.len() == 1;
        if let Some(first) = buffer.first_mut() {
            *first = match is_tag {
                true if self.0.random_ratio(1, 3) => self.0.random_range(0..TAG_BOUND),
                true => self.0.random_range(0..2),
                false => self.0.random_range(0..3),
            };
        }
        Ok(buffer.len())
    }
}

/// Returns encodings of `T` with distinct lengths or first bytes.
pub fn generate_encodings<T: BorshSerialize + BorshDeserialize>() -> Vec<Vec<u8>> {
    let (mut reader, mut shapes) = (SmallNumbers(StdRng::seed_from_u64(0)), BTreeSet::new());
    let values = (0..ATTEMPT_COUNT).filter_map(|_| T::deserialize_reader(&mut reader).ok());
    let encodings = values.map(|value| encode(&value));
    encodings.filter(|bytes| shapes.insert((bytes.len(), bytes.first().copied()))).collect()
}

/// Decodes `bytes`, and checks that the value has no other encoding.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes, "a second encoding"))
}

/// Puts `selector` before each of `inputs`, for a target whose first byte selects a decoder.
pub fn prefix_inputs(
    selector: usize,
    inputs: impl IntoIterator<Item = Vec<u8>>,
) -> impl Iterator<Item = Vec<u8>> {
    inputs.into_iter().map(move |input| [&[selector as u8], &input[..]].concat())
}

/// Returns the one of `choices` that the first byte of `input` selects, and the other bytes.
pub fn select_choice<'a, 'b, T>(choices: &'a [T], input: &'b [u8]) -> Option<(&'a T, &'b [u8])> {
    let (selector, rest) = input.split_first()?;
    Some((choices.get(usize::from(*selector))?, rest))
}
