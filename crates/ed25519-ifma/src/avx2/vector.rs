//! A vector of eight 32-bit lanes: its conversions, and the transposition of eight of them.

use std::arch::x86_64::*;
use std::mem::transmute;

use crate::curve::{DigitRow, LANE_COUNT, LaneMask};

pub type Vector = __m256i;

/// Takes the low 32 bits of each of `lanes`.
#[allow(unsafe_code)]
pub const fn from_lanes(lanes: [u64; LANE_COUNT]) -> Vector {
    let (mut narrow, mut lane) = ([0u32; LANE_COUNT], 0);
    while lane < LANE_COUNT {
        narrow[lane] = lanes[lane] as u32;
        lane += 1;
    }
    // SAFETY: both types have 32 bytes, and every bit pattern is a valid vector.
    unsafe { transmute(narrow) }
}

#[allow(unsafe_code)]
#[inline(always)]
pub fn to_lanes(vector: Vector) -> [u64; LANE_COUNT] {
    // SAFETY: both types have 32 bytes, and every bit pattern is a valid array.
    unsafe { transmute::<Vector, [u32; LANE_COUNT]>(vector) }.map(u64::from)
}

#[inline(always)]
pub const fn broadcast(value: u64) -> Vector {
    from_lanes([value; LANE_COUNT])
}

/// Returns the lanes whose highest bit is set.
#[inline]
#[target_feature(enable = "avx2")]
pub fn compress_mask(vector: Vector) -> LaneMask {
    _mm256_movemask_ps(_mm256_castsi256_ps(vector)) as LaneMask
}

/// Sets every bit of the lanes of `mask`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn expand_mask(mask: LaneMask) -> Vector {
    const LANE_BITS: Vector = from_lanes([1, 2, 4, 8, 16, 32, 64, 128]);
    _mm256_cmpeq_epi32(_mm256_and_si256(broadcast(mask.into()), LANE_BITS), LANE_BITS)
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn subtract_one(vector: Vector) -> Vector {
    _mm256_sub_epi32(vector, broadcast(1))
}

/// `word` has eight digits of `BITS` bits, each plus `2^(BITS - 1)`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn decode_digits<const BITS: usize>(word: u64) -> DigitRow<Vector> {
    let shifted = from_lanes(std::array::from_fn(|lane| word >> (lane * BITS)));
    let biased = _mm256_and_si256(shifted, broadcast((1 << BITS) - 1));
    let digits = _mm256_sub_epi32(biased, broadcast(1 << (BITS - 1)));
    DigitRow {
        magnitudes: _mm256_abs_epi32(digits),
        negative_lanes: compress_mask(digits),
        zero_lanes: compress_mask(_mm256_cmpeq_epi32(digits, broadcast(0))),
    }
}

/// Lane `j` of row `i` becomes lane `i` of row `j`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn transpose(rows: [Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
    // Transposes each 128-bit half of four rows.
    let transpose_halves = |[a, b, c, d]: [Vector; 4]| {
        let (low_ab, high_ab) = (_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
        let (low_cd, high_cd) = (_mm256_unpacklo_epi32(c, d), _mm256_unpackhi_epi32(c, d));
        [
            _mm256_unpacklo_epi64(low_ab, low_cd),
            _mm256_unpackhi_epi64(low_ab, low_cd),
            _mm256_unpacklo_epi64(high_ab, high_cd),
            _mm256_unpackhi_epi64(high_ab, high_cd),
        ]
    };
    let upper = transpose_halves([rows[0], rows[1], rows[2], rows[3]]);
    let lower = transpose_halves([rows[4], rows[5], rows[6], rows[7]]);
    let mut columns = rows;
    for index in 0..4 {
        columns[index] = _mm256_permute2x128_si256::<0x20>(upper[index], lower[index]);
        columns[index + 4] = _mm256_permute2x128_si256::<0x31>(upper[index], lower[index]);
    }
    columns
}
