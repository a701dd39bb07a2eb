//! The rates and latencies of `--reads-per-transfer`.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::latency::{Latency, Percentiles};
use crate::check::Facts;

#[derive(Serialize)]
struct ReadSummary {
    answered_per_second: f64,
    /// They count as infinite in `latency`.
    failed_count: usize,
    latency: Percentiles,
}

/// By type, and for `all`.
#[derive(Serialize)]
pub(super) struct Reads(BTreeMap<&'static str, ReadSummary>);

impl Reads {
    pub fn compute(facts: &Facts, reads_from_s: u16) -> Self {
        let last_row = facts.transfers[..facts.setup.row_count as usize].last();
        let seconds = last_row.map_or(1.0, |row| f64::from(row.time_ms + 1) / 1000.0);
        let seconds = (seconds - f64::from(reads_from_s)).max(0.001);
        let summarize = |latencies_us: &[Option<u32>]| {
            let answered_count = latencies_us.iter().flatten().count();
            let latencies = latencies_us.iter().copied().map(Latency::from_microseconds);
            Some(ReadSummary {
                answered_per_second: (answered_count as f64 / seconds).round(),
                failed_count: latencies_us.len() - answered_count,
                latency: Percentiles::compute(latencies.collect())?,
            })
        };
        let all = Vec::from_iter(facts.read_latencies_us.values().flatten().copied());
        let types = facts.read_latencies_us.iter().map(|(name, values)| (name.into(), values));
        let types = types.chain([("all", &all)]);
        Self(types.filter_map(|(name, values)| Some((name, summarize(values)?))).collect())
    }
}

impl fmt::Display for Reads {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|(name, summary)| {
            let ReadSummary { answered_per_second, failed_count, latency } = summary;
            writeln!(
                formatter,
                "reads, {name}: {answered_per_second}/s, p50 {} ms, p99 {} ms, {failed_count} failed",
                latency.p50_ms, latency.p99_ms
            )
        })
    }
}
