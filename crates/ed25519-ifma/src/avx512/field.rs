//! Arithmetic modulo `p = 2^255 - 19` on eight independent elements, one in each lane.

use std::arch::x86_64::*;

use super::vector::{LANE_COUNT, LaneMask, Vector, broadcast, from_lanes, to_lanes};

pub const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const ZERO: Vector = broadcast(0);
/// `2^255` modulo `p`.
const NINETEEN: Vector = broadcast(19);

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
    pub const ZERO: Self = Self::from_limbs([0; _]);
    pub const ONE: Self = Self::from_limbs([1, 0, 0, 0, 0]);
    const SQRT_MINUS_ONE: Self = Self::from_limbs([
        1718705420411056,
        234908883556509,
        2233514472574048,
        2117202627021982,
        765476049583133,
    ]);

    /// Returns the same element in every lane.
    pub const fn from_limbs(limbs: [u64; LIMB_COUNT]) -> Self {
        Self(for_each_limb!(index => broadcast(limbs[index])))
    }

    /// Reads the low 255 bits of each little-endian number. It may be `p` or more.
    pub fn from_bytes(numbers: &[[u8; 32]; LANE_COUNT]) -> Self {
        Self(for_each_limb!(index => {
            let first_bit = index * LIMB_BITS as usize;
            let first_byte = (first_bit / 8).min(24);
            from_lanes(numbers.each_ref().map(|bytes| {
                let word = bytes[first_byte..].first_chunk().expect("8 bytes follow byte 24");
                u64::from_le_bytes(*word) >> (first_bit - 8 * first_byte) & LIMB_MASK
            }))
        }))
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

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn negate_lanes(&self, mask: LaneMask) -> Self {
        self.replace_lanes(mask, &Self::ZERO.subtract(self))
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
    fn to_canonical_limbs(self) -> [Vector; LIMB_COUNT] {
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

    /// Returns a square root of each `u / v`, and the lanes that have one, as in RFC 8032, section 5.1.3.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compute_ratio_roots<const COUNT: usize>(
        ratios: &[(Self, Self); COUNT],
    ) -> [(Self, LaneMask); COUNT] {
        let (mut uv3, mut uv7) = ([Self::ZERO; COUNT], [Self::ZERO; COUNT]);
        for (index, (u, v)) in ratios.iter().enumerate() {
            let v2 = v.square();
            uv3[index] = u.multiply(v).multiply(&v2);
            uv7[index] = uv3[index].multiply(&v2.square());
        }
        let candidates = Interleaved(uv7).raise_to_root_exponent();
        let candidates = candidates.square_and_multiply(0, &Interleaved(uv3)).0;
        std::array::from_fn(|index| {
            let ((u, v), candidate) = (&ratios[index], &candidates[index]);
            let check = v.multiply(&candidate.square());
            let (equal_lanes, opposite_lanes) =
                (check.subtract(u).find_zero_lanes(), check.add(u).find_zero_lanes());
            let root =
                candidate.replace_lanes(opposite_lanes, &candidate.multiply(&Self::SQRT_MINUS_ONE));
            (root, equal_lanes | opposite_lanes)
        })
    }
}

/// Independent elements. Each squaring waits for the previous one, so one vector alone leaves the
/// multiplier idle.
struct Interleaved<const COUNT: usize>([FieldElements; COUNT]);

impl<const COUNT: usize> Interleaved<COUNT> {
    /// Returns `self^(2^squaring_count) * factors`.
    #[inline(never)]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn square_and_multiply(&self, squaring_count: u32, factors: &Self) -> Self {
        let mut powers = self.0;
        for _ in 0..squaring_count {
            for power in &mut powers {
                *power = power.square();
            }
        }
        for (power, factor) in powers.iter_mut().zip(&factors.0) {
            *power = power.multiply(factor);
        }
        Self(powers)
    }

    /// Returns `self^((p - 5) / 8)`. That exponent is `2^252 - 3`: 250 ones, a zero and a one.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn raise_to_root_exponent(&self) -> Self {
        // The exponent of `ones_N` is N ones in binary.
        let ones_2 = self.square_and_multiply(1, self);
        let ones_4 = ones_2.square_and_multiply(2, &ones_2);
        let ones_5 = ones_4.square_and_multiply(1, self);
        let ones_10 = ones_5.square_and_multiply(5, &ones_5);
        let ones_20 = ones_10.square_and_multiply(10, &ones_10);
        let ones_40 = ones_20.square_and_multiply(20, &ones_20);
        let ones_50 = ones_40.square_and_multiply(10, &ones_10);
        let ones_100 = ones_50.square_and_multiply(50, &ones_50);
        let ones_200 = ones_100.square_and_multiply(100, &ones_100);
        ones_200.square_and_multiply(50, &ones_50).square_and_multiply(2, self)
    }
}

#[cfg(test)]
mod tests;
