//! [`ProductSum`]: a sum of products that is reduced modulo the group order only once.

use std::sync::LazyLock;

use curve25519_dalek::Scalar;

/// A product is below `2^640`, so a sum of fewer than `2^64` of them fits.
const LIMB_COUNT: usize = 11;
/// The limbs above these are folded into them.
const LOWER_LIMB_COUNT: usize = 7;

/// `2^448`, the weight of the upper limbs, modulo the group order.
static UPPER_WEIGHT: LazyLock<[u64; 4]> = LazyLock::new(|| {
    let mut power = [0; 64];
    power[8 * LOWER_LIMB_COUNT] = 1;
    read_limbs(Scalar::from_bytes_mod_order_wide(&power).as_bytes())
});

/// Little-endian limbs.
#[derive(Clone, Copy, Default)]
pub struct ProductSum([u64; LIMB_COUNT]);

/// Reads a little-endian number of `8 * COUNT` bytes.
pub fn read_limbs<const COUNT: usize>(bytes: &[u8]) -> [u64; COUNT] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

/// Adds `left * right` to `sum`, which must hold the result.
#[inline(always)]
fn accumulate_product(sum: &mut [u64], left: &[u64], right: &[u64]) {
    for (offset, factor) in left.iter().enumerate() {
        let mut carry = 0;
        for (index, limb) in sum[offset..].iter_mut().enumerate() {
            let other = right.get(index).copied().unwrap_or(0);
            (*limb, carry) = factor.carrying_mul_add(other, *limb, carry);
        }
        assert_eq!(carry, 0, "the sum fits its limbs");
    }
}

impl ProductSum {
    /// `right` has at most 8 limbs.
    #[inline]
    pub fn add_product<const COUNT: usize>(&mut self, left: u128, right: &[u64; COUNT]) {
        const { assert!(COUNT <= 8) };
        accumulate_product(&mut self.0, &[left as u64, (left >> 64) as u64], right);
    }

    pub fn reduce(&self) -> Scalar {
        // The upper limbs are below `2^256` and their weight is below `2^253`, so 512 bits suffice.
        let ((lower, upper), mut folded) = (self.0.split_at(LOWER_LIMB_COUNT), [0; 8]);
        folded[..LOWER_LIMB_COUNT].copy_from_slice(lower);
        accumulate_product(&mut folded, upper, &*UPPER_WEIGHT);
        let mut bytes = [0; 64];
        bytes.copy_from_slice(folded.map(u64::to_le_bytes).as_flattened());
        Scalar::from_bytes_mod_order_wide(&bytes)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn sums_equal_those_of_scalars() {
        let mut random = StdRng::seed_from_u64(0);
        let mut draw_limb =
            || [0, 1, u64::MAX, u64::MAX, random.random()][random.random_range(0..5)];
        for count in (0..40).cycle().take(2_000) {
            let (mut sum, mut expected) = (ProductSum::default(), Scalar::ZERO);
            for _ in 0..count {
                let left = u128::from(draw_limb()) << 64 | u128::from(draw_limb());
                let right = [(); 8].map(|()| draw_limb());
                sum.add_product(left, &right);
                let bytes = right.map(u64::to_le_bytes).as_flattened().try_into().unwrap();
                expected += Scalar::from(left) * Scalar::from_bytes_mod_order_wide(&bytes);
            }
            assert_eq!(sum.reduce(), expected);
        }
    }

    #[test]
    fn the_largest_sum_is_reduced() {
        let power = (0..64 * LIMB_COUNT).fold(Scalar::ONE, |power, _| power + power);
        assert_eq!(ProductSum([u64::MAX; LIMB_COUNT]).reduce(), power - Scalar::ONE);
    }
}
