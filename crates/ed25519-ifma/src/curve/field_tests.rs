//! Compares the field's operations with big integers, on limbs at the ends of their range.

macro_rules! define_field_tests {
    ($features:literal) => {
        use num_bigint::BigUint;
        use rand::rngs::StdRng;
        use rand::{RngExt, SeedableRng};

        use super::field::{FieldElements, LIMB_COUNT, MAX_LIMB_EXCESS, get_limb_bits};
        use super::vector::{from_lanes, to_lanes};
        use crate::curve::LANE_COUNT;

        const ROUND_COUNT: usize = 2_000;

        fn compute_max_limb(index: usize) -> u64 {
            (1 << get_limb_bits(index)) + MAX_LIMB_EXCESS - 1
        }

        fn draw_limb(random: &mut StdRng, index: usize, edge_index: usize) -> u64 {
            let (mask, max_limb) = ((1 << get_limb_bits(index)) - 1, compute_max_limb(index));
            let edges = [0, 1, mask - 19, mask - 18, mask - 17, mask, max_limb];
            edges.get(edge_index).copied().unwrap_or_else(|| random.random_range(0..=max_limb))
        }

        /// Includes 0, `p - 1`, `p`, `p + 1` and the largest value.
        fn generate_elements(random: &mut StdRng) -> FieldElements {
            let lanes: [[u64; LIMB_COUNT]; LANE_COUNT] = std::array::from_fn(|lane| {
                let upper_edge = random.random_range(0..8);
                std::array::from_fn(|index| {
                    let is_upper = index > 0 && lane % 2 == 0;
                    let edge_index = if is_upper { upper_edge } else { random.random_range(0..8) };
                    draw_limb(random, index, edge_index)
                })
            });
            FieldElements(std::array::from_fn(|index| from_lanes(lanes.map(|limbs| limbs[index]))))
        }

        fn read_lane(elements: &FieldElements, lane: usize) -> BigUint {
            let limbs = elements.0.map(|limb| to_lanes(limb)[lane]);
            limbs.into_iter().enumerate().rfold(BigUint::ZERO, |sum, (index, limb)| {
                assert!(limb <= compute_max_limb(index), "{limbs:x?}");
                (sum << get_limb_bits(index)) + limb
            })
        }

        #[target_feature(enable = $features)]
        fn check_operations() {
            let (p, mut random) =
                (&((BigUint::from(1u8) << 255u32) - 19u8), StdRng::seed_from_u64(0));
            for _ in 0..ROUND_COUNT {
                let (left, right) =
                    (generate_elements(&mut random), generate_elements(&mut random));
                let results =
                    [left.add(&right), left.subtract(&right), left.multiply(&right), left.square()];
                for lane in 0..LANE_COUNT {
                    let (a, b) = (&(read_lane(&left, lane) % p), &(read_lane(&right, lane) % p));
                    let expected = [a + b, a + p - b, a * b, a * a].map(|value| value % p);
                    assert_eq!(results.map(|result| read_lane(&result, lane) % p), expected);
                    assert_eq!(read_lane(&FieldElements(left.to_canonical_limbs()), lane), *a);
                    let flags = [left.find_zero_lanes(), left.find_odd_lanes()]
                        .map(|mask| mask >> lane & 1 == 1);
                    assert_eq!(flags, [*a == BigUint::ZERO, a.bit(0)]);
                }
            }
        }

        #[test]
        fn operations_match_big_integers_and_keep_their_limbs_in_range() {
            if super::is_supported() {
                // SAFETY: the processor has the features.
                #[allow(unsafe_code)]
                unsafe {
                    check_operations()
                };
            }
        }
    };
}

pub(crate) use define_field_tests;
