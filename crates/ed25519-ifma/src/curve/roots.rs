//! The constants and square roots of the field, which need no knowledge of its limbs.

macro_rules! define_roots {
    ($features:literal) => {
        use super::field::FieldElements;
        use crate::curve::LaneMask;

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

            #[inline]
            #[target_feature(enable = $features)]
            pub fn negate_lanes(&self, mask: LaneMask) -> Self {
                self.replace_lanes(mask, &Self::ZERO.subtract(self))
            }

            /// Returns a square root of each `u / v`, and the lanes that have one, as in RFC 8032, section 5.1.3.
            #[target_feature(enable = $features)]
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
                    let root = candidate
                        .replace_lanes(opposite_lanes, &candidate.multiply(&Self::SQRT_MINUS_ONE));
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
            #[target_feature(enable = $features)]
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
            #[target_feature(enable = $features)]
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
    };
}

pub(crate) use define_roots;
