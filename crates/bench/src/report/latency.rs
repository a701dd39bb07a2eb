//! Exact latency percentiles, in which an unfinished row counts as infinite.

use std::fmt;

use rayon::slice::ParallelSliceMut;
use serde::Serialize;

use crate::check::Outcome;

/// In microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Latency(u64);

impl Latency {
    const INFINITE: Self = Self(u64::MAX);

    /// Returns `None` for a row that expects no credit.
    pub fn from_outcome(outcome: Outcome) -> Option<Self> {
        match outcome {
            Outcome::Settled { latency_us } => Some(Self(latency_us)),
            Outcome::Unfinished => Some(Self::INFINITE),
            Outcome::Unclaimed | Outcome::Rejected => None,
        }
    }

    /// `None` is infinite.
    pub fn from_microseconds(microseconds: Option<u32>) -> Self {
        microseconds.map_or(Self::INFINITE, |microseconds| Self(microseconds.into()))
    }

    pub fn from_milliseconds(milliseconds: u64) -> Self {
        Self(milliseconds * 1000)
    }

    pub fn get_milliseconds(self) -> Option<f64> {
        (self != Self::INFINITE).then(|| self.0 as f64 / 1000.0)
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:.1}", self.get_milliseconds().unwrap_or(f64::INFINITY))
    }
}

/// Milliseconds, or the string `"inf"`: JSON has no infinity.
impl Serialize for Latency {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.get_milliseconds() {
            Some(milliseconds) => serializer.serialize_f64(milliseconds),
            None => serializer.serialize_str("inf"),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub row_count: usize,
    pub p50_ms: Latency,
    pub p90_ms: Latency,
    pub p99_ms: Latency,
    pub p999_ms: Latency,
    pub max_ms: Latency,
}

impl Percentiles {
    /// Uses the nearest rank. Returns `None` for no latencies.
    pub fn compute(mut latencies: Vec<Latency>) -> Option<Self> {
        latencies.par_sort_unstable();
        let max_ms = *latencies.last()?;
        let get_quantile =
            |per_mille: usize| latencies[(latencies.len() * per_mille).div_ceil(1000) - 1];
        let [p50_ms, p90_ms, p99_ms, p999_ms] = [500, 900, 990, 999].map(get_quantile);
        Some(Self { row_count: latencies.len(), p50_ms, p90_ms, p99_ms, p999_ms, max_ms })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unfinished_rows_are_infinite_and_rows_without_a_credit_do_not_count() {
        let settled =
            (1..=99).map(|milliseconds| Outcome::Settled { latency_us: milliseconds * 1000 });
        let outcomes =
            [Outcome::Unfinished, Outcome::Rejected, Outcome::Unclaimed].into_iter().chain(settled);
        let percentiles =
            Percentiles::compute(outcomes.filter_map(Latency::from_outcome).collect());
        assert_eq!(
            serde_json::to_string(&percentiles).unwrap(),
            r#"{"row_count":100,"p50_ms":50.0,"p90_ms":90.0,"p99_ms":99.0,"p999_ms":"inf","max_ms":"inf"}"#
        );
    }
}
