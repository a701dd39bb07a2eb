//! Arithmetic modulo `p = 2^255 - 19` on eight independent elements, one in each lane.
//!
//! A multiplication reads the even lanes and gives 64-bit products. So it runs twice, the second time on
//! the odd lanes shifted down. Every other operation handles all lanes at once.

use std::arch::x86_64::*;

use super::vector::{Vector, broadcast, compress_mask, expand_mask, from_lanes};
use crate::curve::{LANE_COUNT, LaneMask, read_limb_lanes};

pub const LIMB_COUNT: usize = 10;
const EVEN_BITS: i32 = 26;
const ODD_BITS: i32 = 25;
const ZERO: Vector = broadcast(0);
/// `2^255` modulo `p`.
const NINETEEN: Vector = broadcast(19);

#[cfg(test)]
pub const MAX_LIMB_EXCESS: u64 = 1 << 11;

pub const fn get_limb_bits(index: usize) -> u32 {
    (if index.is_multiple_of(2) { EVEN_BITS } else { ODD_BITS }) as u32
}

const fn get_limb_mask(index: usize) -> u64 {
    (1 << get_limb_bits(index)) - 1
}

/// Evaluates `$body` for each limb. Unlike a loop or a closure, it is always unrolled and inlined.
macro_rules! for_each_limb {
    ($index:ident => $body:expr) => {
        for_each_limb!($index => $body, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
    };
    ($index:ident => $body:expr, $($value:literal),+) => {
        [$({
            let $index: usize = $value;
            $body
        }),+]
    };
}

type Limbs = [Vector; LIMB_COUNT];

/// The value of a lane is the sum of `limb[i] * 2^ceil(25.5 * i)`, and may exceed `p`.
///
/// An even limb is below `2^26 + 2^11`, and an odd one below `2^25 + 2^11`. So 19 times a limb fits a lane.
#[derive(Clone, Copy)]
pub struct FieldElements(pub Limbs);

/// Returns the bits of each 32-bit lane above those of the limb at `index`.
#[inline]
#[target_feature(enable = "avx2")]
fn extract_carry(vector: Vector, index: usize) -> Vector {
    match index % 2 {
        0 => _mm256_srli_epi32::<EVEN_BITS>(vector),
        _ => _mm256_srli_epi32::<ODD_BITS>(vector),
    }
}

/// Sums of limbs' products in four 64-bit lanes. A column has its limb's weight, and is below `2^59`: the
/// first and largest is at most 124.5 times the square of an even limb's bound.
struct Columns(Limbs);

impl Columns {
    /// Adds the product of the limbs at `i` and `j`. The caller has doubled one if both are odd, and
    /// multiplied one by 19 if `i + j` is 10 or more.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn add_product(&mut self, i: usize, j: usize, left: Vector, right: Vector) {
        let column = &mut self.0[(i + j) % LIMB_COUNT];
        *column = _mm256_add_epi64(*column, _mm256_mul_epu32(left, right));
    }

    /// The last column has no product with 19, so it is below `2^55`, and its carry fits 32 bits.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn move_carry(&mut self, index: usize) {
        let column = self.0[index];
        let carry = match index % 2 {
            0 => _mm256_srli_epi64::<EVEN_BITS>(column),
            _ => _mm256_srli_epi64::<ODD_BITS>(column),
        };
        let carry = if index == LIMB_COUNT - 1 { _mm256_mul_epu32(carry, NINETEEN) } else { carry };
        self.0[index] = _mm256_and_si256(column, _mm256_set1_epi64x(get_limb_mask(index) as i64));
        let next = &mut self.0[(index + 1) % LIMB_COUNT];
        *next = _mm256_add_epi64(*next, carry);
    }

    /// Two chains of carries run side by side. Columns 4 and 0 are below `2^35` before their second carry,
    /// so limbs 5 and 1 exceed their bits by at most `2^9`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn reduce(mut self) -> Limbs {
        for_each_limb!(index => self.move_carry(index), 0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0);
        self.0
    }
}

/// The odd lanes of the result are zero.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_even_lanes(left: &Limbs, right: &Limbs) -> Limbs {
    let doubled = for_each_limb!(i => _mm256_add_epi32(left[i], left[i]));
    let wrapped = for_each_limb!(j => _mm256_mullo_epi32(right[j], NINETEEN));
    let mut columns = Columns([ZERO; _]);
    for_each_limb!(i => for_each_limb!(j => {
        let left = if i % 2 == 1 && j % 2 == 1 { doubled[i] } else { left[i] };
        columns.add_product(i, j, left, if i + j >= LIMB_COUNT { wrapped[j] } else { right[j] });
    }));
    columns.reduce()
}

#[inline]
#[target_feature(enable = "avx2")]
fn square_even_lanes(limbs: &Limbs) -> Limbs {
    let doubled = for_each_limb!(i => _mm256_add_epi32(limbs[i], limbs[i]));
    let quadrupled = for_each_limb!(i => _mm256_add_epi32(doubled[i], doubled[i]));
    let wrapped = for_each_limb!(j => _mm256_mullo_epi32(limbs[j], NINETEEN));
    let mut columns = Columns([ZERO; _]);
    // The product of two different limbs occurs twice.
    for_each_limb!(i => for_each_limb!(j => if i <= j {
        let doubling_count = usize::from(i < j) + usize::from(i % 2 == 1 && j % 2 == 1);
        let left = [limbs[i], doubled[i], quadrupled[i]][doubling_count];
        columns.add_product(i, j, left, if i + j >= LIMB_COUNT { wrapped[j] } else { limbs[j] });
    }));
    columns.reduce()
}

impl FieldElements {
    /// Returns the same element, given in limbs of 51 bits, in every lane.
    pub const fn from_limbs(limbs: [u64; LIMB_COUNT / 2]) -> Self {
        Self(for_each_limb!(index => {
            broadcast(limbs[index / 2] >> (EVEN_BITS as usize * (index % 2)) & get_limb_mask(index))
        }))
    }

    /// Reads the low 255 bits of each little-endian number. It may be `p` or more.
    pub fn from_bytes(numbers: &[[u8; 32]; LANE_COUNT]) -> Self {
        Self(for_each_limb!(index => {
            let shift = EVEN_BITS as usize * (index % 2);
            from_lanes(read_limb_lanes(numbers, index / 2).map(|it| it >> shift & get_limb_mask(index)))
        }))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn shift_odd_lanes(&self) -> Limbs {
        for_each_limb!(index => _mm256_srli_epi64::<32>(self.0[index]))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn interleave_lanes(even: &Limbs, odd: &Limbs) -> Self {
        Self(for_each_limb!(i => _mm256_or_si256(even[i], _mm256_slli_epi64::<32>(odd[i]))))
    }

    /// Establishes the bound for `limbs` that are below four times theirs, so a carry is at most 4.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn propagate_carries(limbs: Limbs) -> Self {
        Self(for_each_limb!(index => {
            let remainder = _mm256_and_si256(limbs[index], broadcast(get_limb_mask(index)));
            let previous = (index + LIMB_COUNT - 1) % LIMB_COUNT;
            let carry = extract_carry(limbs[previous], previous);
            let carry = if index == 0 { _mm256_mullo_epi16(carry, NINETEEN) } else { carry };
            _mm256_add_epi32(remainder, carry)
        }))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(&self, other: &Self) -> Self {
        Self::propagate_carries(
            for_each_limb!(index => _mm256_add_epi32(self.0[index], other.0[index])),
        )
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self::propagate_carries(for_each_limb!(index => {
            // These are the limbs of `2 * p`. Each exceeds any limb of `other`.
            let offset = broadcast(2 * (get_limb_mask(index) - if index == 0 { 18 } else { 0 }));
            _mm256_sub_epi32(_mm256_add_epi32(self.0[index], offset), other.0[index])
        }))
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn multiply(&self, other: &Self) -> Self {
        let even = multiply_even_lanes(&self.0, &other.0);
        let odd = multiply_even_lanes(&self.shift_odd_lanes(), &other.shift_odd_lanes());
        Self::interleave_lanes(&even, &odd)
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn square(&self) -> Self {
        let even = square_even_lanes(&self.0);
        Self::interleave_lanes(&even, &square_even_lanes(&self.shift_odd_lanes()))
    }

    /// Returns `replacement` in the lanes of `mask`, and `self` in the others.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn replace_lanes(&self, mask: LaneMask, replacement: &Self) -> Self {
        let mask = expand_mask(mask);
        Self(for_each_limb!(i => _mm256_blendv_epi8(self.0[i], replacement.0[i], mask)))
    }

    /// Lane `i` gets the element of lane `sources[i] % 8`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn permute_lanes(&self, sources: Vector) -> Self {
        Self(for_each_limb!(index => _mm256_permutevar8x32_epi32(self.0[index], sources)))
    }

    /// Every lane gets the element of `lane`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        self.permute_lanes(broadcast(lane as u64))
    }

    /// Returns the limbs of the values below `p`.
    #[target_feature(enable = "avx2")]
    pub fn to_canonical_limbs(self) -> Limbs {
        // A value is below `2 * p`. It is at least `p` exactly if adding 19 carries into bit 255.
        let (mut limbs, mut quotient) = (self.0, NINETEEN);
        for (index, limb) in limbs.into_iter().enumerate() {
            quotient = extract_carry(_mm256_add_epi32(limb, quotient), index);
        }
        // Subtracting `p` is adding 19 and dropping bit 255.
        let mut carry = _mm256_mullo_epi32(quotient, NINETEEN);
        for (index, limb) in limbs.iter_mut().enumerate() {
            let sum = _mm256_add_epi32(*limb, carry);
            *limb = _mm256_and_si256(sum, broadcast(get_limb_mask(index)));
            carry = extract_carry(sum, index);
        }
        limbs
    }

    #[target_feature(enable = "avx2")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        let limbs = self.to_canonical_limbs().into_iter();
        let bits = limbs.fold(ZERO, |bits, limb| _mm256_or_si256(bits, limb));
        compress_mask(_mm256_cmpeq_epi32(bits, ZERO))
    }

    #[target_feature(enable = "avx2")]
    pub fn find_odd_lanes(&self) -> LaneMask {
        compress_mask(_mm256_slli_epi32::<31>(self.to_canonical_limbs()[0]))
    }
}
