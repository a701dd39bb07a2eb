//! Each quarter of a run, to show whether its resources and latency level off.

use std::fmt;

use serde::Serialize;

use super::iterate_latencies;
use super::latency::{Latency, Percentiles};
use crate::check::Facts;
use crate::usage::{ResourceSample, SAMPLE_PERIOD_SECONDS};

const QUARTER_COUNT: usize = 4;

/// Each value is of all nodes together.
#[derive(Serialize)]
pub(super) struct Quarter {
    mean_local_disk_bytes: u64,
    mean_pss_bytes: u64,
    disk_bytes_written_per_second: u64,
    /// Of the rows that were due in it.
    p99_ms: Option<Latency>,
}

/// Returns none for a run with fewer than four samples.
pub(super) fn compute_quarters(facts: &Facts, samples: &[ResourceSample]) -> Vec<Quarter> {
    let load_ms = facts.convert_to_trace_ms(facts.load_ended_us).max(1) as u64;
    let samples =
        &samples[..samples.len().min((load_ms.div_ceil(1000) / SAMPLE_PERIOD_SECONDS) as usize)];
    if samples.len() < QUARTER_COUNT {
        return Vec::new();
    }
    let mut latencies = vec![Vec::new(); QUARTER_COUNT];
    for (row, latency) in iterate_latencies(facts) {
        let index = row.get_scheduled_time_ms() * QUARTER_COUNT as u64 / load_ms;
        latencies[(index as usize).min(QUARTER_COUNT - 1)].push(latency);
    }
    let build_quarter = |(index, latencies)| {
        let [start, end] = [index, index + 1].map(|index| index * samples.len() / QUARTER_COUNT);
        let compute_mean = |get_value: fn(&ResourceSample) -> u64| {
            samples[start..end].iter().map(get_value).sum::<u64>() / (end - start) as u64
        };
        Quarter {
            mean_local_disk_bytes: compute_mean(|sample| sample.local_disk_bytes),
            mean_pss_bytes: compute_mean(|sample| sample.pss_bytes),
            disk_bytes_written_per_second: compute_mean(|sample| sample.disk_bytes_written)
                / SAMPLE_PERIOD_SECONDS,
            p99_ms: Percentiles::compute(latencies).map(|percentiles| percentiles.p99_ms),
        }
    };
    latencies.into_iter().enumerate().map(build_quarter).collect()
}

pub(super) fn write_summary(formatter: &mut fmt::Formatter, quarters: &[Quarter]) -> fmt::Result {
    if quarters.is_empty() {
        return Ok(());
    }
    let join =
        |format: fn(&Quarter) -> String| Vec::from_iter(quarters.iter().map(format)).join(" ");
    writeln!(
        formatter,
        "by quarter: local disk {} MiB; PSS {} MiB; writes {} KiB/s; p99 {} ms",
        join(|quarter| (quarter.mean_local_disk_bytes >> 20).to_string()),
        join(|quarter| (quarter.mean_pss_bytes >> 20).to_string()),
        join(|quarter| (quarter.disk_bytes_written_per_second >> 10).to_string()),
        join(|quarter| quarter.p99_ms.map_or("-".to_owned(), |latency| latency.to_string())),
    )
}
