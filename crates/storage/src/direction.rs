//! The order in which a range is read.

use std::cmp::Ordering;

use itertools::Either;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Ascending,
    Descending,
}

impl Direction {
    /// Iterates over the `ascending` items in this direction.
    pub fn orient<I: DoubleEndedIterator>(self, ascending: I) -> impl Iterator<Item = I::Item> {
        match self {
            Self::Ascending => Either::Left(ascending),
            Self::Descending => Either::Right(ascending.rev()),
        }
    }

    pub(crate) fn compare<T: Ord>(self, left: &T, right: &T) -> Ordering {
        match self {
            Self::Ascending => left.cmp(right),
            Self::Descending => right.cmp(left),
        }
    }
}
