//! Each fault's times, and the latency of the rows that were due just after it.

use std::collections::BTreeMap;
use std::fmt;

use rayon::slice::ParallelSliceMut;
use serde::Serialize;

use super::iterate_latencies;
use super::latency::{Latency, Percentiles};
use crate::check::Facts;
use crate::history::FaultRecord;

const WINDOW_MS: i64 = 5_000;

/// Times are on the trace's clock, so those of a prefill action are negative. The percentiles leave
/// out the rows of chains that other faults act on at the time.
#[derive(Serialize)]
pub(super) struct FaultSummary {
    row: String,
    started_ms: i64,
    injected_ms: i64,
    ended_ms: i64,
    /// Of the rows from or to the target, if that is one chain.
    target_p99_ms: Option<Latency>,
    others_p99_ms: Option<Latency>,
    /// The same for the window before the fault. A row that was then in flight counts only its time
    /// until the fault.
    others_before_p99_ms: Option<Latency>,
    /// Of all rows that were due while it lasted, or in the window after its end.
    lasting_p99_ms: Option<Latency>,
    /// The target's longest time without a new certificate, until 5 s after the fault is undone.
    target_outage_ms: Option<u64>,
    pub counts: BTreeMap<String, u64>,
    notes: Vec<String>,
}

fn compute_outage_ms(facts: &Facts, fault: &FaultRecord) -> Option<u64> {
    let chain = fault.impact.get_delayed_chain()?;
    let end_us = fault.ended_us + WINDOW_MS as u64 * 1000;
    let times_us = facts.get_chain(chain).headers.values().map(|header| header.seen_us);
    let intervals = times_us.clone().zip(times_us.skip(1));
    let intervals =
        intervals.filter(|(first_us, next_us)| *next_us > fault.injected_us && *first_us < end_us);
    intervals.map(|(first_us, next_us)| (next_us - first_us) / 1000).max()
}

/// Returns the faults in the order in which they took effect.
pub(super) fn summarize_faults(facts: &Facts) -> Vec<FaultSummary> {
    if facts.faults.is_empty() {
        return Vec::new();
    }
    let mut rows = Vec::from_iter(
        iterate_latencies(facts)
            .map(|(row, latency)| (row.get_scheduled_time_ms() as i64, row, latency)),
    );
    rows.par_sort_unstable_by_key(|(due_ms, ..)| *due_ms);
    let summarize_fault = |fault: &FaultRecord| {
        let injected_ms = facts.convert_to_trace_ms(fault.injected_us);
        let find_row = |time_ms| rows.partition_point(|(due_ms, ..)| *due_ms < time_ms);
        let concurrent = facts.faults.iter().filter(|other| {
            facts.convert_to_trace_ms(other.started_us) < injected_ms + WINDOW_MS
                && other.ended_us > fault.injected_us
        });
        let other_targets = concurrent.filter_map(|other| other.impact.get_delayed_chain());
        let other_targets =
            Vec::from_iter(other_targets.filter(|chain| Some(*chain) != fault.target_chain));
        let compute_p99 = |start_ms: i64, is_of_target: bool| {
            let window = &rows[find_row(start_ms)..find_row(start_ms + WINDOW_MS)];
            let rows = window.iter().filter(|(_, row, _)| {
                let chains = [row.source, row.destination];
                is_of_target == fault.target_chain.is_some_and(|target| chains.contains(&target))
                    && !chains.iter().any(|chain| other_targets.contains(chain))
            });
            let latencies = rows.map(|(due_ms, _, latency)| match *due_ms < injected_ms {
                true => (*latency).min(Latency::from_milliseconds((injected_ms - due_ms) as u64)),
                false => *latency,
            });
            Some(Percentiles::compute(latencies.collect())?.p99_ms)
        };
        let ended_ms = facts.convert_to_trace_ms(fault.ended_us);
        let lasting = &rows[find_row(injected_ms)..find_row(ended_ms.max(injected_ms) + WINDOW_MS)];
        let lasting = Percentiles::compute(lasting.iter().map(|(.., latency)| *latency).collect());
        FaultSummary {
            lasting_p99_ms: lasting.map(|percentiles| percentiles.p99_ms),
            row: fault.row.clone(),
            started_ms: facts.convert_to_trace_ms(fault.started_us),
            injected_ms,
            ended_ms,
            target_p99_ms: compute_p99(injected_ms, true),
            others_p99_ms: compute_p99(injected_ms, false),
            others_before_p99_ms: compute_p99(injected_ms - WINDOW_MS, false),
            target_outage_ms: compute_outage_ms(facts, fault),
            counts: fault.counts.clone(),
            notes: fault.notes.clone(),
        }
    };
    let mut summaries = Vec::from_iter(facts.faults.iter().map(summarize_fault));
    summaries.sort_by_key(|summary| summary.injected_ms);
    summaries
}

impl fmt::Display for FaultSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}: {} to {} ms", self.row, self.injected_ms, self.ended_ms)?;
        for (name, p99_ms) in [
            ("target", self.target_p99_ms),
            ("others", self.others_p99_ms),
            ("others before", self.others_before_p99_ms),
            ("lasting", self.lasting_p99_ms),
        ] {
            p99_ms.map_or(Ok(()), |p99_ms| write!(formatter, "; {name} p99 {p99_ms} ms"))?;
        }
        if let Some(outage_ms) = self.target_outage_ms {
            write!(formatter, "; no certificate for {outage_ms} ms")?;
        }
        self.counts.iter().try_for_each(|(name, count)| write!(formatter, "; {name} {count}"))?;
        self.notes.iter().try_for_each(|note| write!(formatter, "; {note}"))
    }
}
