//! A run's outputs. All but the measurements from `/proc` are derived from its history.

mod chart;
mod faults;
mod hosts;
mod html;
mod latency;
mod quarters;
mod reads;
mod tables;
mod time_table;
mod timeline;
mod windows;

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs};

use anyhow::Context;
use serde::Serialize;

use crate::check::{Conclusion, Facts, Verdict};
use crate::faults::UNSYNCED_WRITES_DROPPED;
use crate::usage::{HostUsage, LOAD_GENERATOR_ROLE, ResourceUsage};
use faults::{FaultSummary, summarize_faults};
pub(crate) use latency::{Latency, Percentiles};
use quarters::{Quarter, compute_quarters};
use reads::Reads;
use time_table::TimeTable;
use timeline::{Interval, compute_intervals};
use windows::Windows;

/// What a run measures outside its history.
#[derive(Debug, Serialize)]
pub struct RunMeasurements {
    pub changed_settings: Vec<String>,
    pub clients: crate::load::ClientOptions,
    /// From the first process's start until every chain has a certified epoch.
    pub cluster_start_seconds: f64,
    /// The Raft terms that began in the aggregator and the honest chains. `None` if a group did not answer.
    pub election_count: Option<u64>,
    /// The growth of their stores, archives and objects. `None` if a replica did not answer.
    pub disk_bytes_stored: Option<u64>,
    /// That of their objects alone.
    pub object_bytes_stored: Option<u64>,
    /// The totals after the load and after the audits. Empty without an object store.
    pub object_store_counts: BTreeMap<&'static str, crate::run::ObjectStoreCounts>,
    /// The sums over `hosts`.
    #[serde(flatten)]
    pub resources: ResourceUsage,
    /// The load machines and the monitored hosts, and then the parts of this machine.
    pub hosts: Vec<HostUsage>,
    #[serde(skip)]
    pub node_metrics: crate::usage::NodeMetrics,
}

/// `report.json`. `docs/benchmark.md` describes each field.
#[derive(Serialize)]
pub struct Report {
    #[serde(skip)]
    pub conclusion: Conclusion,
    is_success: bool,
    violations: Vec<String>,
    violation_count: u64,
    skipped_faults: Vec<String>,
    faults: Vec<FaultSummary>,
    windows: Windows,
    /// `None` without a power loss.
    unsynced_writes_dropped: Option<bool>,
    certified_spam_exit_count: u64,
    chain_count: u32,
    row_count: u32,
    outcome_counts: BTreeMap<&'static str, u64>,
    timed_seconds: f64,
    missed_deadline_count: u64,
    max_send_delay_ms: i64,
    generator_backlog_ms: u64,
    has_generator_fallen_behind: bool,
    clock_margin_us: u64,
    error_counts: BTreeMap<&'static str, u64>,
    direct_reply_count: u64,
    #[serde(flatten)]
    measurements: RunMeasurements,
    quarters: Vec<Quarter>,
    reads: Reads,
    time_table: TimeTable,
    latency: LatencySummary,
}

/// Of the rows between honest chains.
#[derive(Serialize)]
struct LatencySummary {
    overall: Option<Percentiles>,
    worst_chain: Option<u32>,
    worst_chain_p99_ms: Option<Latency>,
    by_interval: Vec<Interval>,
    by_chain: Vec<ChainLatency>,
}

#[derive(Serialize)]
struct ChainLatency {
    chain: u32,
    as_source: Option<Percentiles>,
    as_destination: Option<Percentiles>,
}

impl ChainLatency {
    fn get_worse_p99(&self) -> Option<Latency> {
        self.as_source.iter().chain(&self.as_destination).map(|side| side.p99_ms).max()
    }
}

impl LatencySummary {
    fn compute(facts: &Facts) -> Self {
        let mut overall = Vec::new();
        let mut by_chain = vec![(Vec::new(), Vec::new()); facts.chains.len()];
        for (row, latency) in iterate_latencies(facts) {
            overall.push(latency);
            by_chain[row.source.0 as usize].0.push(latency);
            by_chain[row.destination.0 as usize].1.push(latency);
        }
        let by_chain =
            Vec::from_iter((0..).zip(by_chain).map(|(chain, (sent, received))| ChainLatency {
                chain,
                as_source: Percentiles::compute(sent),
                as_destination: Percentiles::compute(received),
            }));
        let p99s = by_chain.iter().filter_map(|chain| Some((chain.get_worse_p99()?, chain.chain)));
        let (worst_chain_p99_ms, worst_chain) = p99s.max().unzip();
        Self {
            overall: Percentiles::compute(overall),
            worst_chain,
            worst_chain_p99_ms,
            by_interval: compute_intervals(facts),
            by_chain,
        }
    }
}

/// Of the rows that were due before `end_ms` of the trace's clock.
pub(crate) fn compute_latency_until(facts: &Facts, end_ms: u64) -> Option<impl Serialize + use<>> {
    let rows = iterate_latencies(facts).filter(|(row, _)| row.get_scheduled_time_ms() < end_ms);
    Percentiles::compute(rows.map(|(_, latency)| latency).collect())
}

fn iterate_latencies(facts: &Facts) -> impl Iterator<Item = (&crate::trace::Transfer, Latency)> {
    facts.iterate_rows().filter_map(|(_, row, progress)| {
        let latency = Latency::from_outcome(facts.get_outcome(row, progress))?;
        (facts.is_honest(row.source) && facts.is_honest(row.destination)).then_some((row, latency))
    })
}

/// Counts the exits in dishonest chains' certified epochs, apart from those of the trace's rows.
fn count_spam_exits(facts: &Facts) -> u64 {
    let epochs =
        facts.chains.iter().filter(|chain| chain.is_dishonest).flat_map(|chain| &chain.epochs);
    let row_exits = facts.iterate_rows().filter(|(_, row, progress)| {
        let chain = facts.get_chain(row.source);
        chain.is_dishonest
            && progress.execution.is_some_and(|exit| exit.height <= chain.get_streamed_height())
    });
    epochs
        .map(|epoch| u64::from(epoch.exit_count))
        .sum::<u64>()
        .saturating_sub(row_exits.count() as u64)
}

impl Report {
    fn new(verdict: &Verdict, measurements: RunMeasurements) -> Self {
        let facts = &verdict.facts;
        let outcome_names = ["settled", "unclaimed", "rejected", "unfinished"];
        let mut outcome_counts = BTreeMap::from_iter(outcome_names.map(|name| (name, 0)));
        let mut max_send_delay_ms = 0;
        for (_, row, progress) in facts.iterate_rows() {
            *outcome_counts.entry(facts.get_outcome(row, progress).into()).or_default() += 1;
            let sent_ms =
                facts.convert_to_trace_ms(progress.first_sent_us.unwrap_or(facts.load_ended_us));
            max_send_delay_ms = max_send_delay_ms.max(sent_ms - i64::from(row.time_ms));
        }
        let (faults, latency) =
            rayon::join(|| summarize_faults(facts), || LatencySummary::compute(facts));
        let drop_counts =
            faults.iter().filter_map(|fault| fault.counts.get(UNSYNCED_WRITES_DROPPED));
        Self {
            unsynced_writes_dropped: drop_counts.map(|count| *count > 0).min(),
            faults,
            windows: Windows::compute(facts),
            conclusion: verdict.get_conclusion(),
            is_success: verdict.get_conclusion() == Conclusion::Passed,
            violations: verdict.violations.list_descriptions(),
            violation_count: verdict.violations.get_count(),
            skipped_faults: verdict.list_skipped_faults(),
            certified_spam_exit_count: count_spam_exits(facts),
            chain_count: facts.setup.chain_count,
            row_count: facts.setup.row_count,
            outcome_counts,
            timed_seconds: facts.convert_to_trace_ms(facts.load_ended_us) as f64 / 1000.0,
            missed_deadline_count: verdict.missed_deadline_count,
            max_send_delay_ms,
            generator_backlog_ms: facts.generator_backlog_us / 1000,
            has_generator_fallen_behind: facts.has_generator_fallen_behind(),
            clock_margin_us: facts.clock_margin_us,
            error_counts: facts
                .error_counts
                .iter()
                .map(|(code, count)| (code.get_name(), *count))
                .collect(),
            direct_reply_count: facts.direct_reply_count,
            quarters: compute_quarters(facts, &measurements.resources.resource_samples),
            time_table: TimeTable::compute(facts, &measurements, &latency.by_chain),
            reads: Reads::compute(facts, measurements.clients.reads_from_s),
            measurements,
            latency,
        }
    }
}

fn format_pairs<T>(
    pairs: &BTreeMap<impl fmt::Display, T>,
    format_value: impl Fn(&T) -> String,
) -> String {
    let pairs =
        Vec::from_iter(pairs.iter().map(|(name, value)| format!("{name} {}", format_value(value))));
    if pairs.is_empty() { "none".into() } else { pairs.join(", ") }
}

/// The summary that `run` prints last.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { row_count, chain_count, timed_seconds, latency, .. } = self;
        for fault in &self.faults {
            writeln!(formatter, "fault {fault}")?;
        }
        write!(formatter, "{}", self.windows)?;
        for violation in &self.violations {
            writeln!(formatter, "violation: {violation}")?;
        }
        for fault in &self.skipped_faults {
            writeln!(formatter, "skipped fault: {fault}")?;
        }
        let outcomes = format_pairs(&self.outcome_counts, u64::to_string);
        writeln!(
            formatter,
            "{row_count} rows on {chain_count} chains in {timed_seconds:.1} s: {outcomes}"
        )?;
        if let (Some(overall), Some(chain), Some(chain_p99_ms)) =
            (latency.overall, latency.worst_chain, latency.worst_chain_p99_ms)
        {
            let Percentiles { p50_ms, p99_ms, max_ms, .. } = overall;
            writeln!(
                formatter,
                "latency: p50 {p50_ms} ms, p99 {p99_ms} ms, max {max_ms} ms; worst chain ({chain}) \
                 p99 {chain_p99_ms} ms"
            )?;
        }
        write!(formatter, "{}{}", self.reads, self.time_table)?;
        let resources = &self.measurements.resources;
        let cores = format_pairs(&resources.cpu_seconds, |seconds| {
            format!("{:.2}", seconds / timed_seconds)
        });
        writeln!(formatter, "cores: {cores}")?;
        hosts::write_summary(formatter, &self.measurements)?;
        let sum_nodes = |bytes: &BTreeMap<String, u64>| {
            let nodes = bytes.iter().filter(|(role, _)| **role != LOAD_GENERATOR_ROLE);
            nodes.map(|(_, bytes)| bytes).sum::<u64>() >> 20
        };
        writeln!(
            formatter,
            "nodes: peak RSS {} MiB, peak PSS {} MiB, {} MiB written to disk",
            sum_nodes(&resources.peak_rss_bytes),
            sum_nodes(&resources.peak_pss_bytes),
            resources.disk_bytes_written >> 20
        )?;
        if *row_count > 0 {
            let divide = |bytes: u64| bytes / u64::from(*row_count);
            let cpu_us = format_pairs(&resources.cpu_seconds, |seconds| {
                format!("{:.1}", seconds * 1e6 / f64::from(*row_count))
            });
            write!(
                formatter,
                "each row: CPU µs {cpu_us}; {} bytes written",
                divide(resources.disk_bytes_written)
            )?;
            let stored = self
                .measurements
                .disk_bytes_stored
                .map(|bytes| format!(", {} stored", divide(bytes)));
            let objects = self.measurements.object_bytes_stored.filter(|bytes| *bytes > 0);
            let objects =
                objects.map(|bytes| format!(", {} of them in the object store", divide(bytes)));
            writeln!(formatter, "{}{}", stored.unwrap_or_default(), objects.unwrap_or_default())?;
        }
        quarters::write_summary(formatter, &self.quarters)?;
        if self.has_generator_fallen_behind {
            writeln!(
                formatter,
                "the load generator fell behind for {} ms, which the latency includes; give it more \
                 cores, --load-threads or --load-machines",
                self.generator_backlog_ms
            )?;
        }
        writeln!(formatter, "errors: {}", format_pairs(&self.error_counts, u64::to_string))?;
        write!(
            formatter,
            "{}: {} violations, {} skipped faults, {} missed deadlines",
            self.conclusion,
            self.violation_count,
            self.skipped_faults.len(),
            self.missed_deadline_count
        )
    }
}

pub fn write_outputs(
    directory: &Path,
    verdict: &Verdict,
    measurements: RunMeasurements,
) -> anyhow::Result<Report> {
    let write_tables = || tables::write_tables(directory, &verdict.facts);
    let (result, report) = rayon::join(write_tables, || Report::new(verdict, measurements));
    result?;
    let json = serde_json::to_string_pretty(&report)? + "\n";
    for (name, text) in
        [("report.json", json), ("report.html", html::render_page(&report, &verdict.facts))]
    {
        let path = directory.join(name);
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(report)
}
