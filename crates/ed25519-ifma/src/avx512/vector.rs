//! A vector of eight 64-bit lanes: its conversions, and the transposition of eight of them.

use std::arch::x86_64::*;
use std::mem::transmute;

pub const LANE_COUNT: usize = 8;
pub type Vector = __m512i;
/// Bit `i` stands for lane `i`.
pub type LaneMask = __mmask8;
pub const ALL_LANES: LaneMask = LaneMask::MAX;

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
