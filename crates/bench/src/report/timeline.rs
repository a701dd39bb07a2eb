//! Throughput and latency over time.

use rayon::prelude::*;
use serde::Serialize;

use super::iterate_latencies;
use super::latency::Percentiles;
use crate::check::Facts;

const MAX_INTERVAL_COUNT: u64 = 300;

#[derive(Serialize)]
pub(super) struct Interval {
    start_s: u64,
    pub duration_s: u64,
    pub offered_per_second: f64,
    pub settled_per_second: f64,
    /// Of the rows that were due in it.
    pub latency: Option<Percentiles>,
}

/// Returns at least one interval. Each lasts 1 s, unless that would make too many.
pub(super) fn compute_intervals(facts: &Facts) -> Vec<Interval> {
    let load_ms = facts.convert_to_trace_ms(facts.load_ended_us).max(1) as u64;
    let duration_s = load_ms.div_ceil(1000 * MAX_INTERVAL_COUNT);
    let count = load_ms.div_ceil(duration_s * 1000) as usize;
    let get_index = |time_ms: u64| ((time_ms / (duration_s * 1000)) as usize).min(count - 1);
    let (mut latencies, mut settled_counts) = (vec![Vec::new(); count], vec![0u64; count]);
    for (row, latency) in iterate_latencies(facts) {
        let due_ms = row.get_scheduled_time_ms();
        latencies[get_index(due_ms)].push(latency);
        if let Some(latency_ms) = latency.get_milliseconds() {
            settled_counts[get_index(due_ms + latency_ms as u64)] += 1;
        }
    }
    let intervals = latencies.into_par_iter().enumerate().map(|(index, latencies)| Interval {
        start_s: index as u64 * duration_s,
        duration_s,
        offered_per_second: latencies.len() as f64 / duration_s as f64,
        settled_per_second: settled_counts[index] as f64 / duration_s as f64,
        latency: Percentiles::compute(latencies),
    });
    intervals.collect()
}
