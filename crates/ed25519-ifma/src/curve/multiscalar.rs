//! Sums the products of scalars and points.
//!
//! A scalar is split into signed digits, and each eight consecutive digits form a *row*, with one
//! digit in each lane. One vector addition thus handles a row of one term, and no lane is idle however
//! few terms there are. Two methods yield the sum of each row over all terms:
//!
//! | Method | Digit | Additions for a 253-bit scalar | Fixed additions |
//! |---|---|---|---|
//! | Tables (Straus) | 4 bits | 8, and 1 for its table | None |
//! | Buckets (Pippenger) | 8 bits | 4 | 1,024 |

macro_rules! define_multiscalar {
    ($features:literal) => {
        use std::array;

        use curve25519_dalek::Scalar;

        use super::field::LIMB_COUNT;
        use super::point::{Addends, AffinePoints, Points};
        use super::vector::{Vector, broadcast, decode_digits, subtract_one, to_lanes, transpose};
        use crate::curve::{ALL_LANES, DigitRow, LANE_COUNT};
        use crate::terms::Term;

        /// From here on the buckets' fixed cost pays off.
        const MIN_BUCKET_TERMS: usize = 450;
        const TABLE_DIGIT_BITS: usize = 4;
        const BUCKET_DIGIT_BITS: usize = 8;
        const MAX_BUCKET_DIGIT: usize = 1 << (BUCKET_DIGIT_BITS - 1);
        const SCALAR_BYTES: usize = 32;
        const POINT_LIMBS: usize = 4 * LIMB_COUNT;
        const BUCKET_VECTORS: usize = POINT_LIMBS.div_ceil(LANE_COUNT);

        /// A scalar in digits from `-2^(BITS - 1)` to `2^(BITS - 1) - 1`. Each is stored plus `2^(BITS - 1)`.
        struct Digits<const BITS: usize>([u8; SCALAR_BYTES]);

        impl<const BITS: usize> Digits<BITS> {
            /// A row has `BITS` bytes.
            const ROW_COUNT: usize = SCALAR_BYTES / BITS;
            const BIAS: u64 = 1 << (BITS - 1);

            /// A scalar is below `2^253`, so adding the bias to every digit does not overflow.
            fn new(scalar: &Scalar) -> Self {
                let (byte_bias, mut sum) = (Self::BIAS * (0xff / ((1 << BITS) - 1)), 0);
                Self(scalar.to_bytes().map(|byte| {
                    sum = (sum >> 8) + u64::from(byte) + byte_bias;
                    sum as u8
                }))
            }

            /// Returns `None` for a row of zeros, as in the upper half of a random coefficient.
            #[inline]
            #[target_feature(enable = $features)]
            fn get_row(&self, row_index: usize) -> Option<DigitRow<Vector>> {
                let mut bytes = [0; 8];
                bytes[..BITS].copy_from_slice(&self.0[row_index * BITS..][..BITS]);
                let row = decode_digits::<BITS>(u64::from_le_bytes(bytes));
                (row.zero_lanes != ALL_LANES).then_some(row)
            }
        }

        /// Returns whether every term's point is on the curve, and their sum has small order.
        #[target_feature(enable = $features)]
        pub fn has_small_order_sum(terms: &[Term]) -> bool {
            sum_terms(terms).is_some_and(|sum| sum.has_small_order())
        }

        /// Returns the sum in every lane, or `None` if a term's point is not on the curve.
        #[target_feature(enable = $features)]
        fn sum_terms(terms: &[Term]) -> Option<Points> {
            // The lanes after the last term repeat a point, and are never added.
            let list_encodings =
                |group: &[Term]| array::from_fn(|i| group.get(i).unwrap_or(&group[0]).point);
            let groups = Vec::from_iter(terms.chunks(LANE_COUNT).map(list_encodings));
            let (mut points, (pairs, unpaired)) =
                (Vec::with_capacity(groups.len()), groups.as_chunks::<2>());
            for pair in pairs {
                AffinePoints::decompress(pair, &mut points)?;
            }
            for group in unpaired {
                AffinePoints::decompress(array::from_ref(group), &mut points)?;
            }
            Some(match terms.len() < MIN_BUCKET_TERMS {
                true => combine_rows(&sum_rows_with_tables(terms, &points), TABLE_DIGIT_BITS),
                false => combine_rows(&sum_rows_with_buckets(terms, &points), BUCKET_DIGIT_BITS),
            })
        }

        /// Weights lane `j` of row `i` with `2^(digit_bits * (8 * i + j))`, by Horner's rule.
        #[target_feature(enable = $features)]
        fn combine_rows(row_sums: &[Points], digit_bits: usize) -> Points {
            let combine = |parts: &[Points], shift_bits: usize| {
                let add_lower = |sum: Points, lower: Points| {
                    sum.double_repeatedly(shift_bits as u32).add(&lower.to_addends())
                };
                parts.iter().copied().rev().reduce(add_lower).expect("there is a row and a lane")
            };
            let lane_sums = combine(row_sums, digit_bits * LANE_COUNT);
            let lanes: [_; LANE_COUNT] =
                array::from_fn(|lane| lane_sums.permute_lanes(broadcast(lane as u64)));
            combine(&lanes, digit_bits)
        }

        /// Returns a table for the point of each lane. Lane `i` of a table holds `i + 1` times its point.
        #[target_feature(enable = $features)]
        fn build_tables(points: &Points) -> [Addends; LANE_COUNT] {
            let (mut tables, mut multiple) = ([points.to_addends(); LANE_COUNT], *points);
            for index in 1..LANE_COUNT {
                multiple = multiple.add(&tables[0]);
                tables[index] = multiple.to_addends();
            }
            for index in 0..POINT_LIMBS {
                let (coordinate, limb) = (index / LIMB_COUNT, index % LIMB_COUNT);
                let vectors = transpose(array::from_fn(|lane| tables[lane].0[coordinate].0[limb]));
                for (table, vector) in tables.iter_mut().zip(&vectors) {
                    table.0[coordinate].0[limb] = *vector;
                }
            }
            tables
        }

        #[target_feature(enable = $features)]
        fn sum_rows_with_tables(terms: &[Term], points: &[AffinePoints]) -> Vec<Points> {
            let mut row_sums = vec![Points::IDENTITY; Digits::<TABLE_DIGIT_BITS>::ROW_COUNT];
            for (group, points) in terms.chunks(LANE_COUNT).zip(points) {
                for (term, table) in group.iter().zip(&build_tables(&points.to_extended())) {
                    let digits = Digits::<TABLE_DIGIT_BITS>::new(&term.scalar);
                    for (row_index, sum) in row_sums.iter_mut().enumerate() {
                        let Some(row) = digits.get_row(row_index) else { continue };
                        let sources = subtract_one(row.magnitudes);
                        *sum = sum.add(&table.select_lanes(
                            sources,
                            row.negative_lanes,
                            row.zero_lanes,
                        ));
                    }
                }
            }
            row_sums
        }

        /// The limbs of one point in consecutive lanes, and padding.
        type Bucket = [Vector; BUCKET_VECTORS];

        /// For each magnitude of a digit and each lane, the sum of the points that have that digit there.
        struct Buckets(Vec<[Bucket; LANE_COUNT]>);

        impl Buckets {
            #[inline]
            #[target_feature(enable = $features)]
            fn load_points(&self, magnitudes: Vector) -> Points {
                let (magnitudes, mut points) = (to_lanes(magnitudes), Points::IDENTITY);
                let buckets: [_; LANE_COUNT] =
                    array::from_fn(|lane| &self.0[magnitudes[lane] as usize][lane]);
                let mut parts = [[broadcast(0); LANE_COUNT]; BUCKET_VECTORS];
                for (part, limbs) in parts.iter_mut().enumerate() {
                    *limbs = transpose(array::from_fn(|lane| buckets[lane][part]));
                }
                for (coordinate, limbs) in
                    points.0.iter_mut().zip(parts.as_flattened().as_chunks().0)
                {
                    coordinate.0 = *limbs;
                }
                points
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn store_points(&mut self, magnitudes: Vector, points: &Points) {
                let mut parts = [[broadcast(0); LANE_COUNT]; BUCKET_VECTORS];
                for (coordinate, limbs) in
                    points.0.iter().zip(parts.as_flattened_mut().as_chunks_mut().0)
                {
                    *limbs = coordinate.0;
                }
                for (part, limbs) in parts.iter().enumerate() {
                    let vectors = transpose(*limbs);
                    for (lane, magnitude) in to_lanes(magnitudes).iter().enumerate() {
                        self.0[*magnitude as usize][lane][part] = vectors[lane];
                    }
                }
            }
        }

        #[target_feature(enable = $features)]
        fn sum_rows_with_buckets(terms: &[Term], points: &[AffinePoints]) -> Vec<Points> {
            let addends = Vec::from_iter(points.iter().map(|points| points.to_addends()));
            let digits = Vec::from_iter(
                terms.iter().map(|term| Digits::<BUCKET_DIGIT_BITS>::new(&term.scalar)),
            );
            let mut buckets = Buckets(vec![[[broadcast(0); _]; _]; MAX_BUCKET_DIGIT + 1]);
            let sum_row = |row_index| {
                for magnitude in 0..=MAX_BUCKET_DIGIT as u64 {
                    buckets.store_points(broadcast(magnitude), &Points::IDENTITY);
                }
                for (index, digits) in digits.iter().enumerate() {
                    let Some(row) = digits.get_row(row_index) else { continue };
                    // The bucket of the magnitude 0 is never summed.
                    let (addends, lane) = (&addends[index / LANE_COUNT], index % LANE_COUNT);
                    let sums = buckets.load_points(row.magnitudes);
                    buckets.store_points(
                        row.magnitudes,
                        &sums.add_affine(addends, lane, row.negative_lanes),
                    );
                }
                // The bucket of the magnitude `m` is in `m` of the running sums.
                let (mut running_sum, mut row_sum) = (Points::IDENTITY, Points::IDENTITY);
                for magnitude in (1..=MAX_BUCKET_DIGIT as u64).rev() {
                    running_sum =
                        running_sum.add(&buckets.load_points(broadcast(magnitude)).to_addends());
                    row_sum = row_sum.add(&running_sum.to_addends());
                }
                row_sum
            };
            (0..Digits::<BUCKET_DIGIT_BITS>::ROW_COUNT).map(sum_row).collect()
        }
    };
}

pub(crate) use define_multiscalar;
