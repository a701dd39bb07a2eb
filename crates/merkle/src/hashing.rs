//! SHA-256, with a direct path for the short inputs that make up almost all hashing.

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use crate::Hash;

const BLOCK_BYTES: usize = 64;
/// The byte `0x80` and the input's length in bits.
const MIN_PADDING_BYTES: usize = 9;
const MAX_SHORT_INPUT_BYTES: usize = 2 * BLOCK_BYTES - MIN_PADDING_BYTES;
/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// An input of at most two blocks, padded in place and compressed with one call. Inlining turns the
/// offsets of a fixed-size input into constants. `journal/witness-speed.md` has the gain.
pub struct ShortInput {
    blocks: [[u8; BLOCK_BYTES]; 2],
    length: usize,
}

impl Default for ShortInput {
    #[inline(always)]
    fn default() -> Self {
        Self { blocks: [[0; BLOCK_BYTES]; 2], length: 0 }
    }
}

impl ShortInput {
    /// Returns false, and appends nothing, if `bytes` do not fit.
    #[inline(always)]
    #[must_use]
    pub fn try_append(&mut self, bytes: &[u8]) -> bool {
        let end = self.length + bytes.len();
        if end > MAX_SHORT_INPUT_BYTES {
            return false;
        }
        self.blocks.as_flattened_mut()[self.length..end].copy_from_slice(bytes);
        self.length = end;
        true
    }

    #[inline(always)]
    pub fn compute_hash(mut self) -> Hash {
        let block_count = (self.length + MIN_PADDING_BYTES).div_ceil(BLOCK_BYTES);
        self.blocks.as_flattened_mut()[self.length] = 0x80;
        let bit_count = (8 * self.length as u64).to_be_bytes();
        self.blocks[block_count - 1][BLOCK_BYTES - bit_count.len()..].copy_from_slice(&bit_count);
        let mut state = INITIAL_STATE;
        compress256(&mut state, &self.blocks[..block_count]);
        let mut hash = Hash::default();
        for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(state) {
            *bytes = word.to_be_bytes();
        }
        hash
    }
}

/// Hashes the concatenation of `parts`.
#[inline(always)]
pub fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut input = ShortInput::default();
    for part in parts {
        if !input.try_append(part) {
            return hash_long_parts(parts);
        }
    }
    input.compute_hash()
}

fn hash_long_parts(parts: &[&[u8]]) -> Hash {
    parts.iter().fold(Sha256::new(), Digest::chain_update).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_and_split_hashes_as_sha256() {
        let bytes = Vec::from_iter(1..=200);
        for length in 0..=bytes.len() {
            let expected = Hash::from(Sha256::digest(&bytes[..length]));
            for split in 0..=length {
                assert_eq!(hash_parts(&[&bytes[..split], &bytes[split..length]]), expected);
            }
        }
    }
}
