//! Where the time goes: each stage's latency, the chains and hosts of the slowest rows, and the counts
//! of the work that was done.

use std::collections::BTreeMap;
use std::fmt;

use buttonwood_protocol::ChainId;
use rayon::prelude::*;
use serde::Serialize;

use super::latency::{Latency, Percentiles};
use super::{ChainLatency, RunMeasurements};
use crate::check::{Facts, Outcome};
use crate::usage::{NodeMetrics, NodeStage};

/// Until the first attempt, from there to the source's certificate, and from there to the credit.
const CLIENT_STAGES: [&str; 3] = ["load_generator", "source", "destination"];
const LISTED_COUNT: usize = 5;

/// A settled row with an automatic claim, between honest chains.
struct TimedRow {
    stages_us: [u32; 3],
    /// That of the longer of the last two stages.
    slower_chain: ChainId,
    second: u32,
}

impl TimedRow {
    fn get_total_us(&self) -> u64 {
        self.stages_us.iter().copied().map(u64::from).sum()
    }
}

fn list_timed_rows(facts: &Facts) -> Vec<TimedRow> {
    let rows = facts.transfers.par_iter().zip(&facts.progress).take(facts.setup.row_count as usize);
    let rows = rows.filter(|(row, _)| {
        row.claim_delay_ms.is_none()
            && facts.is_honest(row.source)
            && facts.is_honest(row.destination)
    });
    let split_latency = rows.filter_map(|(row, progress)| {
        let Outcome::Settled { latency_us } = facts.get_outcome(row, progress) else { return None };
        let due_us = facts.load_started_us + u64::from(row.time_ms) * 1000;
        let certified_us =
            facts.get_chain(row.source).headers.get(&progress.execution?.height)?.seen_us;
        let sent_us = progress.first_sent_us?.saturating_sub(due_us).min(latency_us);
        let certified_us = certified_us.saturating_sub(due_us).clamp(sent_us, latency_us);
        let stages_us = [sent_us, certified_us - sent_us, latency_us - certified_us];
        Some(TimedRow {
            stages_us: stages_us.map(|duration_us| duration_us.try_into().unwrap_or(u32::MAX)),
            slower_chain: if stages_us[1] > stages_us[2] { row.source } else { row.destination },
            second: row.time_ms / 1000,
        })
    });
    split_latency.collect()
}

#[derive(Serialize)]
struct ClientStage {
    name: &'static str,
    #[serde(flatten)]
    latency: Percentiles,
    /// Its mean in the slowest 1%.
    slowest_mean_ms: f64,
}

#[derive(Serialize)]
struct Share<T> {
    name: T,
    percent: f64,
}

/// Returns the keys with the largest sums, as percentages of `total`.
fn list_largest_shares<T: Ord>(
    weights: impl Iterator<Item = (T, f64)>,
    total: usize,
) -> Vec<Share<T>> {
    let mut sums = BTreeMap::<T, f64>::new();
    weights.for_each(|(key, weight)| *sums.entry(key).or_default() += weight);
    let build_share =
        |(name, sum): (T, f64)| Share { name, percent: (100.0 * sum / total as f64).round() };
    let mut shares = Vec::from_iter(sums.into_iter().map(build_share));
    shares.sort_by(|left, right| right.percent.total_cmp(&left.percent));
    shares.truncate(LISTED_COUNT);
    shares
}

/// Each row counts for the chain of its longer stage.
#[derive(Serialize)]
struct SlowestRows {
    chains: Vec<Share<u32>>,
    /// A chain's rows count for its sequencers' hosts, in proportion to their epochs.
    hosts: Vec<Share<String>>,
    /// Of the trace's clock.
    seconds: Vec<Share<u32>>,
}

impl SlowestRows {
    fn compute(rows: &[TimedRow], metrics: &NodeMetrics) -> Self {
        let hosts = rows.iter().filter_map(|row| metrics.epoch_counts.get(&row.slower_chain));
        let hosts = hosts.flat_map(|counts| {
            let total = counts.iter().map(|(_, count)| *count as f64).sum::<f64>();
            counts.iter().map(move |(host, count)| (host.clone(), *count as f64 / total))
        });
        Self {
            chains: list_largest_shares(
                rows.iter().map(|row| (row.slower_chain.0, 1.0)),
                rows.len(),
            ),
            hosts: list_largest_shares(hosts, rows.len()),
            seconds: list_largest_shares(rows.iter().map(|row| (row.second, 1.0)), rows.len()),
        }
    }
}

/// Over the timed part.
#[derive(Serialize)]
struct Counts {
    epoch_count: usize,
    bundle_count: u64,
    /// The clients' attempts, also those of the final reads. Each row of a stream counts.
    call_count: u64,
    /// As the gateways and replicas count them: a stream is one.
    api_request_count: u64,
    /// Of whole machines. A connection within one has two ends.
    connection_count: u64,
    opened_connection_count: u64,
    /// Their metrics are missing.
    unanswered_node_count: usize,
}

#[derive(Serialize)]
pub(super) struct TimeTable {
    client_stages: Vec<ClientStage>,
    node_stages: Vec<NodeStage>,
    /// The percentiles are over the chains.
    destination_medians: Option<Percentiles>,
    slowest_percent: SlowestRows,
    counts: Counts,
}

impl TimeTable {
    pub fn compute(facts: &Facts, measurements: &RunMeasurements, chains: &[ChainLatency]) -> Self {
        let (mut rows, metrics) = (list_timed_rows(facts), &measurements.node_metrics);
        let slowest_count = rows.len().div_ceil(100);
        if let Some(last_index) = slowest_count.checked_sub(1) {
            rows.select_nth_unstable_by_key(last_index, |row| {
                std::cmp::Reverse(row.get_total_us())
            });
        }
        let slowest = &rows[..slowest_count];
        let summarize_stage = |(index, name): (usize, &'static str)| {
            let latencies =
                rows.par_iter().map(|row| Latency::from_microseconds(Some(row.stages_us[index])));
            let latency = Percentiles::compute(latencies.collect())?;
            let sum_us = slowest.iter().map(|row| u64::from(row.stages_us[index])).sum::<u64>();
            let slowest_mean_ms = (sum_us / slowest_count as u64 / 100) as f64 / 10.0;
            Some(ClientStage { name, latency, slowest_mean_ms })
        };
        let medians = chains.iter().filter_map(|chain| Some(chain.as_destination?.p50_ms));
        let load_us = facts.load_started_us..facts.load_ended_us;
        let headers = facts.chains.iter().flat_map(|chain| chain.headers.values());
        let machines =
            measurements.hosts.iter().filter(|host| host.opened_connection_count.is_some());
        // The processes of the load on one machine have the same counters.
        let machines = BTreeMap::from_iter(machines.map(|host| (&host.name, host)));
        Self {
            client_stages: CLIENT_STAGES
                .into_iter()
                .enumerate()
                .filter_map(summarize_stage)
                .collect(),
            node_stages: metrics.stages.clone(),
            destination_medians: Percentiles::compute(medians.collect()),
            slowest_percent: SlowestRows::compute(slowest, metrics),
            counts: Counts {
                epoch_count: headers.filter(|header| load_us.contains(&header.seen_us)).count(),
                bundle_count: metrics.bundle_count,
                call_count: facts.call_count,
                api_request_count: metrics.api_request_count,
                connection_count: machines.values().map(|host| host.connection_count).sum(),
                opened_connection_count: machines
                    .values()
                    .flat_map(|host| host.opened_connection_count)
                    .sum(),
                unanswered_node_count: metrics.unanswered_node_count,
            },
        }
    }
}

fn write_shares(
    formatter: &mut fmt::Formatter,
    key: &str,
    shares: &[Share<impl fmt::Display>],
) -> fmt::Result {
    if shares.is_empty() {
        return Ok(());
    }
    let shares =
        Vec::from_iter(shares.iter().map(|share| format!("{} {}%", share.name, share.percent)));
    writeln!(formatter, "slowest 1% by {key}: {}", shares.join(", "))
}

impl fmt::Display for TimeTable {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if !self.client_stages.is_empty() {
            writeln!(formatter, "{:34}      p50      p99     mean  slowest 1%", "stage, in ms")?;
        }
        for ClientStage { name, latency, slowest_mean_ms } in &self.client_stages {
            let [p50_ms, p99_ms] = [latency.p50_ms, latency.p99_ms].map(|value| value.to_string());
            writeln!(
                formatter,
                "  client: {name:24} {p50_ms:>8} {p99_ms:>8} {slowest_mean_ms:20.1}"
            )?;
        }
        for NodeStage { name, mean_ms, p50_ms, p99_ms } in &self.node_stages {
            writeln!(formatter, "  nodes: {name:25} {p50_ms:8.1} {p99_ms:8.1} {mean_ms:8.1}")?;
        }
        if let Some(Percentiles { p50_ms, p90_ms, max_ms, .. }) = self.destination_medians {
            writeln!(
                formatter,
                "each destination's median: half of them {p50_ms} ms, 90% {p90_ms} ms, the last {max_ms} ms"
            )?;
        }
        write_shares(formatter, "chain", &self.slowest_percent.chains)?;
        write_shares(formatter, "its sequencer's host", &self.slowest_percent.hosts)?;
        write_shares(formatter, "second", &self.slowest_percent.seconds)?;
        let Counts { epoch_count, bundle_count, call_count, api_request_count, .. } = self.counts;
        writeln!(
            formatter,
            "counts: {epoch_count} epochs, {bundle_count} bundles, {call_count} calls in \
             {api_request_count} requests, {} connection ends, {} connections opened",
            self.counts.connection_count, self.counts.opened_connection_count
        )?;
        match self.counts.unanswered_node_count {
            0 => Ok(()),
            count => writeln!(formatter, "the metrics of {count} nodes are missing"),
        }
    }
}
