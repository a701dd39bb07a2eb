//! Arithmetic modulo `p = 2^255 - 19` on eight independent elements, one in each lane.

use std::arch::x86_64::*;

use super::vector::{Vector, broadcast, from_lanes, to_lanes};
use crate::curve::{LANE_COUNT, LaneMask, read_limb_lanes};

pub const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const ZERO: Vector = broadcast(0);
/// `2^255` modulo `p`.
const NINETEEN: Vector = broadcast(19);

#[cfg(test)]
pub const MAX_LIMB_EXCESS: u64 = 1 << 18;

#[cfg(test)]
pub const fn get_limb_bits(_: usize) -> u32 {
    LIMB_BITS
}

/// Evaluates `$body` for each limb. Unlike a loop or a closure, it is always unrolled and inlined.
macro_rules! for_each_limb {
    ($index:ident => $body:expr) => {
        for_each_limb!($index => $body, 0, 1, 2, 3, 4)
    };
    ($index:ident => $body:expr, $($value:literal),+) => {
        [$({
            let $index: usize = $value;
            $body
        }),+]
    };
}

/// The value of a lane is the sum of `limb[i] * 2^(51 * i)`, and may exceed `p`.
///
/// Every limb is below `2^51 + 2^18`. IFMA reads only 52 bits, so even a sum has to carry.
#[derive(Clone, Copy)]
pub struct FieldElements(pub [Vector; LIMB_COUNT]);

/// Sums of the halves of limbs' products. Column `i` has the weight `2^(51 * i)`.
///
/// The high half of a product starts at bit 52, so it counts twice in the next column: add the high
/// halves, double, and add the low halves. A column then is below `15 * 2^52`.
struct Columns([Vector; 2 * LIMB_COUNT]);

impl Columns {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add_low_half(&mut self, column: usize, left: Vector, right: Vector) {
        self.0[column] = _mm512_madd52lo_epu64(self.0[column], left, right);
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add_high_half(&mut self, column: usize, left: Vector, right: Vector) {
        self.0[column] = _mm512_madd52hi_epu64(self.0[column], left, right);
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn double(&mut self) {
        for column in &mut self.0 {
            *column = _mm512_add_epi64(*column, *column);
        }
    }

    /// Adds 19 times each upper column to a lower one, which stays below `2^61`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn reduce(&self) -> FieldElements {
        FieldElements::propagate_carries(for_each_limb!(index => {
            let upper = _mm512_mullo_epi64(self.0[index + LIMB_COUNT], NINETEEN);
            _mm512_add_epi64(self.0[index], upper)
        }))
    }
}

impl FieldElements {
    /// Returns the same element in every lane.
    pub const fn from_limbs(limbs: [u64; LIMB_COUNT]) -> Self {
        Self(for_each_limb!(index => broadcast(limbs[index])))
    }

    /// Reads the low 255 bits of each little-endian number. It may be `p` or more.
    pub fn from_bytes(numbers: &[[u8; 32]; LANE_COUNT]) -> Self {
        Self(for_each_limb!(index => from_lanes(read_limb_lanes(numbers, index))))
    }

    /// Establishes the bound for any `limbs`: a carry is below `2^13`, and 19 times it below `2^18`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn propagate_carries(limbs: [Vector; LIMB_COUNT]) -> Self {
        Self(for_each_limb!(index => {
            let remainder = _mm512_and_si512(limbs[index], broadcast(LIMB_MASK));
            let carry = _mm512_srli_epi64::<LIMB_BITS>(limbs[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
            match index {
                0 => _mm512_madd52lo_epu64(remainder, carry, NINETEEN),
                _ => _mm512_add_epi64(remainder, carry),
            }
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self::propagate_carries(
            for_each_limb!(index => _mm512_add_epi64(self.0[index], other.0[index])),
        )
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self::propagate_carries(for_each_limb!(index => {
            // These are the limbs of `2 * p`. Each exceeds any limb of `other`.
            let offset = broadcast(2 * if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK });
            _mm512_sub_epi64(_mm512_add_epi64(self.0[index], offset), other.0[index])
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        let (left, right, mut columns) = (self.0, other.0, Columns([ZERO; _]));
        for_each_limb!(i => for_each_limb!(j => {
            columns.add_high_half(i + j + 1, left[i], right[j]);
        }));
        columns.double();
        for_each_limb!(i => for_each_limb!(j => columns.add_low_half(i + j, left[i], right[j])));
        columns.reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square(&self) -> Self {
        // The product of two different limbs occurs twice, so it is added one doubling earlier.
        let (limbs, mut columns) = (self.0, Columns([ZERO; _]));
        for_each_limb!(i => for_each_limb!(j => if i < j {
            columns.add_high_half(i + j + 1, limbs[i], limbs[j]);
        }));
        columns.double();
        for_each_limb!(i => for_each_limb!(j => if i < j {
            columns.add_low_half(i + j, limbs[i], limbs[j]);
        }));
        for_each_limb!(i => columns.add_high_half(2 * i + 1, limbs[i], limbs[i]));
        columns.double();
        for_each_limb!(i => columns.add_low_half(2 * i, limbs[i], limbs[i]));
        columns.reduce()
    }

    /// Returns `replacement` in the lanes of `mask`, and `self` in the others.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn replace_lanes(&self, mask: LaneMask, replacement: &Self) -> Self {
        Self(for_each_limb!(i => _mm512_mask_blend_epi64(mask, self.0[i], replacement.0[i])))
    }

    /// Lane `i` gets the element of lane `sources[i] % 8`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn permute_lanes(&self, sources: Vector) -> Self {
        Self(for_each_limb!(index => _mm512_permutexvar_epi64(sources, self.0[index])))
    }

    /// Every lane gets the element of `lane`.
    #[inline]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        Self(for_each_limb!(index => broadcast(to_lanes(self.0[index])[lane])))
    }

    /// Returns the 51-bit limbs of the values below `p`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_canonical_limbs(self) -> [Vector; LIMB_COUNT] {
        // A value is below `2 * p`. It is at least `p` exactly if adding 19 carries into bit 255.
        let (mut limbs, mut quotient) = (self.0, NINETEEN);
        for limb in limbs {
            quotient = _mm512_srli_epi64::<LIMB_BITS>(_mm512_add_epi64(limb, quotient));
        }
        // Subtracting `p` is adding 19 and dropping bit 255.
        let mut carry = _mm512_madd52lo_epu64(ZERO, quotient, NINETEEN);
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            *limb = _mm512_and_si512(sum, broadcast(LIMB_MASK));
            carry = _mm512_srli_epi64::<LIMB_BITS>(sum);
        }
        limbs
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        let masks = self.to_canonical_limbs().map(|limb| _mm512_cmpeq_epi64_mask(limb, ZERO));
        masks.into_iter().fold(LaneMask::MAX, |all, mask| all & mask)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_odd_lanes(&self) -> LaneMask {
        _mm512_test_epi64_mask(self.to_canonical_limbs()[0], broadcast(1))
    }
}
