//! The compression function of FIPS 180-4, section 6, with one input in each lane of a 512-bit vector.
//! The variables are those of the standard.

use std::arch::x86_64::*;
use std::mem::transmute;

type Vector = __m512i;
const VECTOR_BYTES: usize = 64;
/// Truth tables for `vpternlog`.
const EXCLUSIVE_OR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

#[allow(unsafe_code)]
const fn from_bytes(bytes: [u8; VECTOR_BYTES]) -> Vector {
    // SAFETY: both types have 64 bytes, and every bit pattern is a valid vector.
    unsafe { transmute(bytes) }
}

#[allow(unsafe_code)]
const fn to_bytes(vectors: [Vector; 8]) -> [u8; 8 * VECTOR_BYTES] {
    // SAFETY: both types have 512 bytes, and every bit pattern is a valid array.
    unsafe { transmute(vectors) }
}

/// Returns the operand of `vpshufb` that reverses the bytes of each word.
const fn build_byte_reversal(word_bytes: usize) -> Vector {
    let (mut bytes, mut index) = ([0; VECTOR_BYTES], 0);
    while index < VECTOR_BYTES {
        bytes[index] = ((index ^ (word_bytes - 1)) % 16) as u8;
        index += 1;
    }
    from_bytes(bytes)
}

/// Returns the operand of `vpermt2` that alternates the words of two vectors, from `first_lane` on.
const fn build_interleaving(word_bytes: usize, first_lane: usize) -> Vector {
    let (lane_count, mut bytes, mut lane) = (VECTOR_BYTES / word_bytes, [0; VECTOR_BYTES], 0);
    while lane < lane_count {
        bytes[lane * word_bytes] = (first_lane + lane / 2 + lane % 2 * lane_count) as u8;
        lane += 1;
    }
    from_bytes(bytes)
}

/// Evaluates `$body` for each index below 16. Unlike a loop, it is always unrolled.
macro_rules! repeat_16 {
    ($index:ident => $body:expr) => {
        repeat_16!($index => $body, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
    };
    ($index:ident => $body:expr, $($value:literal),+) => {
        [$({
            let $index: usize = $value;
            $body
        }),+]
    };
}

/// Defines the kernel of one word size. The enclosing module names the instructions and constants.
macro_rules! define_kernel {
    () => {
        const WORD_BYTES: usize = VECTOR_BYTES / LANE_COUNT;
        const BYTE_REVERSAL: Vector = build_byte_reversal(WORD_BYTES);

        /// Takes `rows` as one array, and rotates the bits of each word's index left by one.
        #[inline]
        #[target_feature(enable = "avx512bw")]
        fn interleave_rows<const COUNT: usize>(rows: [Vector; COUNT]) -> [Vector; COUNT] {
            const LOWER: Vector = build_interleaving(WORD_BYTES, 0);
            const UPPER: Vector = build_interleaving(WORD_BYTES, LANE_COUNT / 2);
            let mut output = rows;
            for index in 0..COUNT / 2 {
                output[2 * index] = permute(rows[index], LOWER, rows[index + COUNT / 2]);
                output[2 * index + 1] = permute(rows[index], UPPER, rows[index + COUNT / 2]);
            }
            output
        }

        /// Returns the 16 words of one block of every input.
        #[inline]
        #[target_feature(enable = "avx512bw")]
        fn load_words(inputs: &[Input; LANE_COUNT], block_index: usize) -> [Vector; 16] {
            let vectors_per_block = 16 / LANE_COUNT;
            let mut rows = repeat_16!(index => {
                let block = &inputs[index / vectors_per_block].blocks[block_index];
                let bytes = block.as_chunks().0[index % vectors_per_block];
                _mm512_shuffle_epi8(from_bytes(bytes), BYTE_REVERSAL)
            });
            for _ in 0..LANE_COUNT.ilog2() {
                rows = interleave_rows(rows);
            }
            rows
        }

        /// `sum` is the round's constant plus its word of the message schedule.
        #[inline]
        #[target_feature(enable = "avx512bw")]
        fn run_round([a, b, c, d, e, f, g, h]: [Vector; 8], sum: Vector) -> [Vector; 8] {
            let big_sigma_0 = combine::<EXCLUSIVE_OR>(
                rotate::<{ BIG_SIGMA_0[0] }>(a),
                rotate::<{ BIG_SIGMA_0[1] }>(a),
                rotate::<{ BIG_SIGMA_0[2] }>(a),
            );
            let big_sigma_1 = combine::<EXCLUSIVE_OR>(
                rotate::<{ BIG_SIGMA_1[0] }>(e),
                rotate::<{ BIG_SIGMA_1[1] }>(e),
                rotate::<{ BIG_SIGMA_1[2] }>(e),
            );
            let t1 = add(add(add(h, sum), combine::<CHOICE>(e, f, g)), big_sigma_1);
            let t2 = add(big_sigma_0, combine::<MAJORITY>(a, b, c));
            [add(t1, t2), a, b, c, add(d, t1), e, f, g]
        }

        /// Returns the word of the message schedule that replaces `words[index]`.
        #[inline]
        #[target_feature(enable = "avx512bw")]
        fn extend_schedule(words: &[Vector; 16], index: usize) -> Vector {
            let (older, newer) = (words[(index + 1) % 16], words[(index + 14) % 16]);
            let sigma_0 = combine::<EXCLUSIVE_OR>(
                rotate::<{ SIGMA_0[0] }>(older),
                rotate::<{ SIGMA_0[1] }>(older),
                shift::<{ SIGMA_0[2] as u32 }>(older),
            );
            let sigma_1 = combine::<EXCLUSIVE_OR>(
                rotate::<{ SIGMA_1[0] }>(newer),
                rotate::<{ SIGMA_1[1] }>(newer),
                shift::<{ SIGMA_1[2] as u32 }>(newer),
            );
            add(add(words[index], sigma_0), add(words[(index + 9) % 16], sigma_1))
        }

        /// Returns the hash of each of the first `count` padded `inputs` that is short. The other
        /// results are arbitrary.
        #[target_feature(enable = "avx512bw")]
        pub fn hash_lanes(inputs: &[Input; LANE_COUNT], count: usize) -> [Hash; LANE_COUNT] {
            let mut two_block_lanes = 0;
            for (lane, input) in inputs[..count].iter().enumerate() {
                two_block_lanes |= u16::from(input.count_blocks() == 2) << lane;
            }
            let mut state = [_mm512_setzero_si512(); 8];
            for (vector, word) in state.iter_mut().zip(INITIAL_STATE) {
                *vector = broadcast(word as _);
            }
            for (block_index, active_lanes) in [u16::MAX, two_block_lanes].into_iter().enumerate() {
                if active_lanes == 0 {
                    break;
                }
                let (mut words, mut variables) = (load_words(inputs, block_index), state);
                let (first_constants, constants) = ROUND_CONSTANTS.split_at(16);
                repeat_16!(index => {
                    let sum = add(words[index], broadcast(first_constants[index] as _));
                    variables = run_round(variables, sum);
                });
                for constants in constants.as_chunks::<16>().0 {
                    repeat_16!(index => {
                        words[index] = extend_schedule(&words, index);
                        let sum = add(words[index], broadcast(constants[index] as _));
                        variables = run_round(variables, sum);
                    });
                }
                for (word, variable) in state.iter_mut().zip(variables) {
                    *word = add_in_lanes(*word, active_lanes as _, *word, variable);
                }
            }
            for word in &mut state {
                *word = _mm512_shuffle_epi8(*word, BYTE_REVERSAL);
            }
            let bytes = to_bytes(interleave_rows(interleave_rows(interleave_rows(state))));
            *bytes.as_chunks().0.first_chunk().expect("the state holds a hash for each lane")
        }
    };
}

pub mod sha256 {
    use std::arch::x86_64::{
        _mm512_add_epi32 as add, _mm512_mask_add_epi32 as add_in_lanes,
        _mm512_permutex2var_epi32 as permute, _mm512_ror_epi32 as rotate,
        _mm512_set1_epi32 as broadcast, _mm512_srli_epi32 as shift,
        _mm512_ternarylogic_epi32 as combine,
    };

    use super::*;
    use crate::constants::{
        SHA256_INITIAL_STATE as INITIAL_STATE, SHA256_ROUND_CONSTANTS as ROUND_CONSTANTS,
    };
    use crate::sha256::{Hash, Input, LANE_COUNT};

    const BIG_SIGMA_0: [i32; 3] = [2, 13, 22];
    const BIG_SIGMA_1: [i32; 3] = [6, 11, 25];
    const SIGMA_0: [i32; 3] = [7, 18, 3];
    const SIGMA_1: [i32; 3] = [17, 19, 10];

    define_kernel!();
}

pub mod sha512 {
    use std::arch::x86_64::{
        _mm512_add_epi64 as add, _mm512_mask_add_epi64 as add_in_lanes,
        _mm512_permutex2var_epi64 as permute, _mm512_ror_epi64 as rotate,
        _mm512_set1_epi64 as broadcast, _mm512_srli_epi64 as shift,
        _mm512_ternarylogic_epi64 as combine,
    };

    use super::*;
    use crate::constants::{
        SHA512_INITIAL_STATE as INITIAL_STATE, SHA512_ROUND_CONSTANTS as ROUND_CONSTANTS,
    };
    use crate::sha512::{Hash, Input, LANE_COUNT};

    const BIG_SIGMA_0: [i32; 3] = [28, 34, 39];
    const BIG_SIGMA_1: [i32; 3] = [14, 18, 41];
    const SIGMA_0: [i32; 3] = [1, 8, 7];
    const SIGMA_1: [i32; 3] = [19, 61, 6];

    define_kernel!();
}
