//! Compares the field's operations with big integers, on limbs at the ends of their range.

use num_bigint::BigUint;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const MAX_LIMB: u64 = (1 << LIMB_BITS) + (1 << 18) - 1;
const ROUND_COUNT: usize = 2_000;

/// Includes 0, `p - 1`, `p`, `p + 1` and the largest value.
fn generate_elements(random: &mut StdRng) -> FieldElements {
    let edges = [0, 1, LIMB_MASK - 19, LIMB_MASK - 18, LIMB_MASK - 17, LIMB_MASK, MAX_LIMB];
    let lanes: [[u64; LIMB_COUNT]; LANE_COUNT] = std::array::from_fn(|lane| {
        let mut draw_limb = || {
            let edge = edges.get(random.random_range(0..=edges.len()));
            edge.copied().unwrap_or_else(|| random.random_range(0..=MAX_LIMB))
        };
        let upper_limb = draw_limb();
        std::array::from_fn(
            |index| if index > 0 && lane % 2 == 0 { upper_limb } else { draw_limb() },
        )
    });
    FieldElements(std::array::from_fn(|index| from_lanes(lanes.map(|limbs| limbs[index]))))
}

fn read_lane(elements: &FieldElements, lane: usize) -> BigUint {
    let limbs = elements.0.map(|limb| to_lanes(limb)[lane]);
    assert!(limbs.iter().all(|limb| *limb <= MAX_LIMB), "{limbs:x?}");
    limbs.into_iter().rfold(BigUint::ZERO, |sum, limb| (sum << LIMB_BITS) + limb)
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn check_operations() {
    let (p, mut random) = (&((BigUint::from(1u8) << 255u32) - 19u8), StdRng::seed_from_u64(0));
    for _ in 0..ROUND_COUNT {
        let (left, right) = (generate_elements(&mut random), generate_elements(&mut random));
        let results =
            [left.add(&right), left.subtract(&right), left.multiply(&right), left.square()];
        for lane in 0..LANE_COUNT {
            let (a, b) = (&(read_lane(&left, lane) % p), &(read_lane(&right, lane) % p));
            let expected = [a + b, a + p - b, a * b, a * a].map(|value| value % p);
            assert_eq!(results.map(|result| read_lane(&result, lane) % p), expected);
            assert_eq!(read_lane(&FieldElements(left.to_canonical_limbs()), lane), *a);
            let flags =
                [left.find_zero_lanes(), left.find_odd_lanes()].map(|mask| mask >> lane & 1 == 1);
            assert_eq!(flags, [*a == BigUint::ZERO, a.bit(0)]);
        }
    }
}

#[test]
fn operations_match_big_integers_and_keep_their_limbs_in_range() {
    if crate::is_supported() {
        // SAFETY: the processor has the features.
        #[allow(unsafe_code)]
        unsafe {
            check_operations()
        };
    }
}
