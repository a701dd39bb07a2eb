//! A vector of eight 64-bit lanes: its conversions, and the transposition of eight of them.

use std::arch::x86_64::*;
use std::mem::transmute;

use crate::curve::{DigitRow, LANE_COUNT};

pub type Vector = __m512i;

#[allow(unsafe_code)]
pub const fn from_lanes(lanes: [u64; LANE_COUNT]) -> Vector {
    // SAFETY: both types have 64 bytes, and every bit pattern is a valid vector.
    unsafe { transmute(lanes) }
}

#[allow(unsafe_code)]
pub const fn to_lanes(vector: Vector) -> [u64; LANE_COUNT] {
    // SAFETY: both types have 64 bytes, and every bit pattern is a valid array.
    unsafe { transmute(vector) }
}

pub const fn broadcast(value: u64) -> Vector {
    from_lanes([value; LANE_COUNT])
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn subtract_one(vector: Vector) -> Vector {
    _mm512_sub_epi64(vector, broadcast(1))
}

/// `word` has eight digits of `BITS` bits, each plus `2^(BITS - 1)`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn decode_digits<const BITS: usize>(word: u64) -> DigitRow<Vector> {
    let shifts = from_lanes(std::array::from_fn(|lane| (lane * BITS) as u64));
    let shifted = _mm512_srlv_epi64(broadcast(word), shifts);
    let biased = _mm512_and_si512(shifted, broadcast((1 << BITS) - 1));
    let digits = _mm512_sub_epi64(biased, broadcast(1 << (BITS - 1)));
    DigitRow {
        magnitudes: _mm512_abs_epi64(digits),
        negative_lanes: _mm512_cmplt_epi64_mask(digits, broadcast(0)),
        zero_lanes: _mm512_cmpeq_epi64_mask(digits, broadcast(0)),
    }
}

/// Lane `j` of row `i` becomes lane `i` of row `j`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn transpose(mut rows: [Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
    const EVEN_LANES: Vector = from_lanes([0, 2, 4, 6, 8, 10, 12, 14]);
    const ODD_LANES: Vector = from_lanes([1, 3, 5, 7, 9, 11, 13, 15]);
    // Each round rotates the six bits of an element's row and lane right by one.
    for _ in 0..LANE_COUNT.ilog2() {
        let previous = rows;
        for index in 0..LANE_COUNT / 2 {
            let (left, right) = (previous[2 * index], previous[2 * index + 1]);
            rows[index] = _mm512_permutex2var_epi64(left, EVEN_LANES, right);
            rows[index + LANE_COUNT / 2] = _mm512_permutex2var_epi64(left, ODD_LANES, right);
        }
    }
    rows
}
