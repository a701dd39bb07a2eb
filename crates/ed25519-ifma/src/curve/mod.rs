//! What all backends share. A function's target features cannot be generic, so this is in macros, which
//! each backend expands beside its modules `field` and `vector`.

#[cfg(test)]
pub mod field_tests;
pub mod multiscalar;
pub mod point;
pub mod roots;

pub const LANE_COUNT: usize = 8;
/// Bit `i` stands for lane `i`.
pub type LaneMask = u8;
pub const ALL_LANES: LaneMask = LaneMask::MAX;

/// One signed digit in each lane of the vector `V`.
pub struct DigitRow<V> {
    pub magnitudes: V,
    pub negative_lanes: LaneMask,
    pub zero_lanes: LaneMask,
}

/// Returns the 51 bits from bit `51 * index` of each little-endian number.
#[inline(always)]
pub fn read_limb_lanes(numbers: &[[u8; 32]; LANE_COUNT], index: usize) -> [u64; LANE_COUNT] {
    let first_bit = index * 51;
    let first_byte = (first_bit / 8).min(24);
    numbers.each_ref().map(|bytes| {
        let word = bytes[first_byte..].first_chunk().expect("8 bytes follow byte 24");
        u64::from_le_bytes(*word) >> (first_bit - 8 * first_byte) & ((1 << 51) - 1)
    })
}

macro_rules! define_curve {
    ($features:literal) => {
        #[cfg(test)]
        mod field_tests {
            crate::curve::field_tests::define_field_tests!($features);
        }
        mod multiscalar {
            crate::curve::multiscalar::define_multiscalar!($features);
        }
        mod point {
            crate::curve::point::define_points!($features);
        }
        mod roots {
            crate::curve::roots::define_roots!($features);
        }

        pub use self::multiscalar::has_small_order_sum;
    };
}

pub(crate) use define_curve;
