//! Eight independent points of the curve `-x^2 + y^2 = 1 + d * x^2 * y^2`, one in each lane.
//!
//! The formulas and their variables are those of RFC 8032, section 5.1.4. They are complete: they
//! hold for every pair of curve points, those of small order included.

macro_rules! define_points {
    ($features:literal) => {
        use super::field::FieldElements;
        use super::vector::Vector;
        use crate::curve::{ALL_LANES, LANE_COUNT, LaneMask};

        /// `-121665 / 121666`.
        const D: FieldElements = FieldElements::from_limbs([
            929955233495203,
            466365720129213,
            1662059464998953,
            2033849074728123,
            1442794654840575,
        ]);
        const TWICE_D: FieldElements = FieldElements::from_limbs([
            1859910466990425,
            932731440258426,
            1072319116312658,
            1815898335770999,
            633789495995903,
        ]);
        const COFACTOR_BITS: u32 = 3;

        /// Extended coordinates `[X, Y, Z, T]`, with `x = X / Z`, `y = Y / Z` and `x * y = T / Z`.
        #[derive(Clone, Copy)]
        pub struct Points(pub [FieldElements; 4]);

        /// The second operand of an addition: `[Y + X, Y - X, 2 * Z, 2 * d * T]`.
        #[derive(Clone, Copy)]
        pub struct Addends(pub [FieldElements; 4]);

        /// [`Addends`] with `Z = 1`, which saves a multiplication: `[y + x, y - x, 2 * d * x * y]`.
        pub struct AffineAddends([FieldElements; 3]);

        /// Points with `Z = 1`.
        pub struct AffinePoints {
            x: FieldElements,
            y: FieldElements,
        }

        impl AffinePoints {
            /// Appends the points of `COUNT` vectors, or returns `None` unless all are on the curve. As ZIP-215
            /// requires, it accepts a `y` of `p` or more, and a sign bit on an `x` of zero.
            #[target_feature(enable = $features)]
            pub fn decompress<const COUNT: usize>(
                groups: &[[[u8; 32]; LANE_COUNT]; COUNT],
                output: &mut Vec<Self>,
            ) -> Option<()> {
                let (y_coordinates, one) =
                    (groups.each_ref().map(FieldElements::from_bytes), FieldElements::ONE);
                let roots = FieldElements::compute_ratio_roots(&y_coordinates.map(|y| {
                    let y2 = y.square();
                    (y2.subtract(&one), y2.multiply(&D).add(&one))
                }));
                for ((encodings, y), (x, valid_lanes)) in
                    groups.iter().zip(y_coordinates).zip(roots)
                {
                    if valid_lanes != ALL_LANES {
                        return None;
                    }
                    let sign_bits =
                        encodings.iter().rfold(0, |mask, bytes| mask << 1 | bytes[31] >> 7);
                    output.push(Self { x: x.negate_lanes(x.find_odd_lanes() ^ sign_bits), y });
                }
                Some(())
            }

            #[target_feature(enable = $features)]
            pub fn to_extended(&self) -> Points {
                Points([self.x, self.y, FieldElements::ONE, self.x.multiply(&self.y)])
            }

            #[target_feature(enable = $features)]
            pub fn to_addends(&self) -> AffineAddends {
                let [y_plus_x, y_minus_x, _, twice_dxy] = self.to_extended().to_addends().0;
                AffineAddends([y_plus_x, y_minus_x, twice_dxy])
            }
        }

        impl Points {
            pub const IDENTITY: Self = Self([
                FieldElements::ZERO,
                FieldElements::ONE,
                FieldElements::ONE,
                FieldElements::ZERO,
            ]);

            #[target_feature(enable = $features)]
            pub fn to_addends(self) -> Addends {
                let [x, y, z, t] = &self.0;
                Addends([y.add(x), y.subtract(x), z.add(z), t.multiply(&TWICE_D)])
            }

            #[target_feature(enable = $features)]
            pub fn add(&self, other: &Addends) -> Self {
                let ([x, y, z, t], [y_plus_x, y_minus_x, twice_z, twice_dt]) = (&self.0, &other.0);
                let (a, b) = (y.subtract(x).multiply(y_minus_x), y.add(x).multiply(y_plus_x));
                let (c, d) = (t.multiply(twice_dt), z.multiply(twice_z));
                let (e, f, g, h) = (b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a));
                Self([e.multiply(&f), g.multiply(&h), f.multiply(&g), e.multiply(&h)])
            }

            /// Adds the point in `lane` of `addends` to every lane, or its negative in `negative_lanes`.
            #[inline]
            #[target_feature(enable = $features)]
            pub fn add_affine(
                &self,
                addends: &AffineAddends,
                lane: usize,
                negative_lanes: LaneMask,
            ) -> Self {
                // Negation exchanges `y + x` with `y - x`. It also negates `c`, which exchanges `f` with `g`.
                let exchange = |left: FieldElements, right: FieldElements| {
                    (
                        left.replace_lanes(negative_lanes, &right),
                        right.replace_lanes(negative_lanes, &left),
                    )
                };
                let ([x, y, z, t], [y_plus_x, y_minus_x, twice_dxy]) = (&self.0, &addends.0);
                let (y_plus_x, y_minus_x) =
                    exchange(y_plus_x.broadcast_lane(lane), y_minus_x.broadcast_lane(lane));
                let (a, b) = (y.subtract(x).multiply(&y_minus_x), y.add(x).multiply(&y_plus_x));
                let (c, d) = (t.multiply(&twice_dxy.broadcast_lane(lane)), z.add(z));
                let (e, (f, g), h) =
                    (b.subtract(&a), exchange(d.subtract(&c), d.add(&c)), b.add(&a));
                Self([e.multiply(&f), g.multiply(&h), f.multiply(&g), e.multiply(&h)])
            }

            /// Multiplies by `2^count`.
            #[target_feature(enable = $features)]
            pub fn double_repeatedly(&self, count: u32) -> Self {
                let [mut x, mut y, mut z, mut t] = self.0;
                for remaining_count in (0..count).rev() {
                    let (a, b, z2) = (x.square(), y.square(), z.square());
                    let (h, g) = (a.add(&b), a.subtract(&b));
                    let (e, f) = (h.subtract(&x.add(&y).square()), z2.add(&z2).add(&g));
                    (x, y, z) = (e.multiply(&f), g.multiply(&h), f.multiply(&g));
                    // A doubling does not read `T`.
                    if remaining_count == 0 {
                        t = e.multiply(&h);
                    }
                }
                Self([x, y, z, t])
            }

            /// Lane `i` gets the point of lane `sources[i]`.
            #[target_feature(enable = $features)]
            pub fn permute_lanes(&self, sources: Vector) -> Self {
                Self(self.0.map(|coordinate| coordinate.permute_lanes(sources)))
            }

            /// Returns whether 8 times the point of every lane is the identity.
            #[target_feature(enable = $features)]
            pub fn has_small_order(&self) -> bool {
                let [x, y, z, _] = self.double_repeatedly(COFACTOR_BITS).0;
                // No curve point has `Z = 0`. Checking it keeps an all-zero value from passing.
                x.find_zero_lanes() & y.subtract(&z).find_zero_lanes() & !z.find_zero_lanes()
                    == ALL_LANES
            }
        }

        impl Addends {
            pub const IDENTITY: Self = Self([
                FieldElements::ONE,
                FieldElements::ONE,
                FieldElements::from_limbs([2, 0, 0, 0, 0]),
                FieldElements::ZERO,
            ]);

            /// Lane `i` gets the point of lane `sources[i] % 8`, or its negative, or the identity.
            #[inline]
            #[target_feature(enable = $features)]
            pub fn select_lanes(
                &self,
                sources: Vector,
                negative_lanes: LaneMask,
                identity_lanes: LaneMask,
            ) -> Self {
                let select = |index: usize| {
                    self.0[index]
                        .permute_lanes(sources)
                        .replace_lanes(identity_lanes, &Self::IDENTITY.0[index])
                };
                let (y_plus_x, y_minus_x) = (select(0), select(1));
                Self([
                    y_plus_x.replace_lanes(negative_lanes, &y_minus_x),
                    y_minus_x.replace_lanes(negative_lanes, &y_plus_x),
                    select(2),
                    select(3).negate_lanes(negative_lanes),
                ])
            }
        }
    };
}

pub(crate) use define_points;
