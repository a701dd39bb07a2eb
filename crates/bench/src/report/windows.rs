//! The measurements of each `measure_window`, and their change since the first window.

use std::fmt;
use std::ops::Range;

use buttonwood_protocol::{ChainId, GroupId, NodeId};
use serde::Serialize;

use super::iterate_latencies;
use super::latency::{Latency, Percentiles};
use crate::check::Facts;
use crate::history::{FaultRecord, ProcessUsage, WindowUsage};

const BYTES_PER_MIB: f64 = (1 << 20) as f64;

/// What some nodes used. A chain's witnesses count in the window in which they were certified.
#[derive(Clone, Copy, Default, Serialize)]
struct Cost {
    cores: f64,
    received_bytes_per_second: f64,
    written_bytes_per_second: f64,
    witness_bytes_per_second: f64,
    claims_per_second: f64,
    pss_bytes: u64,
}

impl Cost {
    fn add_process(&mut self, usage: &ProcessUsage, seconds: f64) {
        self.cores += usage.cpu_seconds / seconds;
        self.received_bytes_per_second += usage.received_bytes as f64 / seconds;
        self.written_bytes_per_second += usage.written_bytes as f64 / seconds;
        self.pss_bytes += usage.pss_bytes;
    }

    fn add_epochs(&mut self, facts: &Facts, chain: ChainId, times_us: &Range<u64>, seconds: f64) {
        let chain = facts.get_chain(chain);
        for epoch in &chain.epochs {
            if times_us.contains(&chain.headers[&epoch.header.height].seen_us) {
                self.witness_bytes_per_second += f64::from(epoch.witness_bytes) / seconds;
                self.claims_per_second += f64::from(epoch.claim_count) / seconds;
            }
        }
    }

    /// Returns the percent changes of CPU, received bytes, written bytes and witness bytes.
    fn compute_changes(&self, first: &Self) -> [f64; 4] {
        [
            (self.cores, first.cores),
            (self.received_bytes_per_second, first.received_bytes_per_second),
            (self.written_bytes_per_second, first.written_bytes_per_second),
            (self.witness_bytes_per_second, first.witness_bytes_per_second),
        ]
        .map(|(value, first)| if first > 0.0 { (value / first - 1.0) * 100.0 } else { 0.0 })
    }

    fn format_changes(&self, first: &Self) -> String {
        let [cores, received, written, witness] = self.compute_changes(first);
        let [received_mib, written_mib, witness_mib] = [
            self.received_bytes_per_second,
            self.written_bytes_per_second,
            self.witness_bytes_per_second,
        ]
        .map(|bytes| bytes / BYTES_PER_MIB);
        format!(
            "{:.2} cores ({cores:+.0}%); MiB/s received {received_mib:.2} ({received:+.0}%), \
             written {written_mib:.2} ({written:+.0}%), witnesses {witness_mib:.2} ({witness:+.0}%)",
            self.cores
        )
    }
}

#[derive(Serialize)]
struct Window {
    start_ms: i64,
    end_ms: i64,
    target_chain: Option<u32>,
    /// Of the rows between honest chains that are due in the window.
    p99_ms: Option<Latency>,
    target_p99_ms: Option<Latency>,
    /// The rows between honest chains whose credit was seen in the window.
    settled_per_second: f64,
    all_nodes_pss_bytes: u64,
    all_nodes_rss_bytes: u64,
    honest_chains: Cost,
    aggregator: Cost,
    by_chain: Vec<Cost>,
}

impl Window {
    fn compute(facts: &Facts, record: &FaultRecord, usage: &WindowUsage) -> Self {
        let times_us = record.injected_us..record.injected_us + usage.duration_us;
        let [start_ms, end_ms] =
            [times_us.start, times_us.end].map(|time_us| facts.convert_to_trace_ms(time_us));
        let seconds = usage.duration_us as f64 / 1e6;
        let (mut honest_chains, mut aggregator) = (Cost::default(), Cost::default());
        let mut by_chain = vec![Cost::default(); facts.chains.len()];
        for (node, usage) in &usage.nodes {
            match *node {
                NodeId::Replica { group: GroupId::Aggregator, .. } => {
                    aggregator.add_process(usage, seconds)
                }
                NodeId::Replica { group: GroupId::Chain(chain), .. } => {
                    by_chain[chain.0 as usize].add_process(usage, seconds);
                    if facts.is_honest(chain) {
                        honest_chains.add_process(usage, seconds);
                    }
                }
                _ => {}
            }
        }
        for (chain, cost) in (0..).map(ChainId).zip(&mut by_chain) {
            cost.add_epochs(facts, chain, &times_us, seconds);
            if facts.is_honest(chain) {
                honest_chains.add_epochs(facts, chain, &times_us, seconds);
            }
        }
        let (mut latencies, mut target_latencies, mut settled_count) = (Vec::new(), Vec::new(), 0);
        for (row, latency) in iterate_latencies(facts) {
            let due_ms = row.get_scheduled_time_ms() as i64;
            if (start_ms..end_ms).contains(&due_ms) {
                latencies.push(latency);
                if [Some(row.source), Some(row.destination)].contains(&record.target_chain) {
                    target_latencies.push(latency);
                }
            }
            let settled_ms =
                latency.get_milliseconds().map(|latency_ms| due_ms + latency_ms as i64);
            settled_count +=
                u32::from(settled_ms.is_some_and(|time_ms| (start_ms..end_ms).contains(&time_ms)));
        }
        let compute_p99 = |latencies| Some(Percentiles::compute(latencies)?.p99_ms);
        Self {
            start_ms,
            end_ms,
            target_chain: record.target_chain.map(|chain| chain.0),
            p99_ms: compute_p99(latencies),
            target_p99_ms: compute_p99(target_latencies),
            settled_per_second: f64::from(settled_count) / seconds,
            all_nodes_pss_bytes: usage.nodes.iter().map(|(_, usage)| usage.pss_bytes).sum(),
            all_nodes_rss_bytes: usage.nodes.iter().map(|(_, usage)| usage.rss_bytes).sum(),
            honest_chains,
            aggregator,
            by_chain,
        }
    }
}

/// In order of time.
#[derive(Serialize)]
pub(super) struct Windows(Vec<Window>);

impl Windows {
    pub fn compute(facts: &Facts) -> Self {
        let compute_window =
            |record: &FaultRecord| Some(Window::compute(facts, record, record.window.as_ref()?));
        let mut windows = Vec::from_iter(facts.faults.iter().filter_map(compute_window));
        windows.sort_by_key(|window| (window.start_ms / 1000, window.target_chain));
        Self(windows)
    }
}

impl fmt::Display for Windows {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let format_p99 =
            |p99_ms: Option<Latency>| p99_ms.map_or("none".into(), |p99_ms| format!("{p99_ms} ms"));
        for window in &self.0 {
            let (Window { start_ms, end_ms, settled_per_second, .. }, first) = (window, &self.0[0]);
            writeln!(
                formatter,
                "window {start_ms} to {end_ms} ms: p99 {}, {settled_per_second:.0} settled/s, \
                 PSS {} MiB, RSS {} MiB",
                format_p99(window.p99_ms),
                window.all_nodes_pss_bytes >> 20,
                window.all_nodes_rss_bytes >> 20
            )?;
            writeln!(
                formatter,
                "  honest chains: {}",
                window.honest_chains.format_changes(&first.honest_chains)
            )?;
            writeln!(
                formatter,
                "  aggregator: {}",
                window.aggregator.format_changes(&first.aggregator)
            )?;
            let Some(chain) = window.target_chain else { continue };
            let [cost, first_cost] = [window, first].map(|window| &window.by_chain[chain as usize]);
            writeln!(
                formatter,
                "  chain {chain}: {}; {:.0} witness bytes a claim; p99 {}",
                cost.format_changes(first_cost),
                cost.witness_bytes_per_second / cost.claims_per_second,
                format_p99(window.target_p99_ms)
            )?;
        }
        Ok(())
    }
}
