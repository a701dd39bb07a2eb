//! Reads the nodes' own metrics before and after the load, so that the load pays nothing for them.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use buttonwood_deployment::{Deployment, layout};
use buttonwood_protocol::{ChainId, NodeId};
use foldhash::HashMap;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

const STAGE_METRIC: &str = "buttonwood_transfer_stage_seconds";
const STAGES: [&str; 5] = [
    "source_commit",
    "source_certification",
    "delivery",
    "destination_commit",
    "destination_certification",
];
/// Only a sequencer counts it.
const EPOCH_METRIC: &str = "buttonwood_chain_epochs_total";
const BUNDLE_METRIC: &str = "buttonwood_relayer_delivered_bundles_total";
const REQUEST_METRIC: &str = "buttonwood_api_requests_total";
const MAX_CONCURRENT_NODES: usize = 64;
const MAX_RESPONSE_BYTES: u64 = 64 << 20;
const NODE_TIMEOUT: Duration = Duration::from_secs(5);
/// For all nodes: a firewall may drop every attempt.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(30);

/// An item of the deployment's file for Prometheus.
#[derive(Deserialize)]
struct TargetGroup {
    targets: [String; 1],
    labels: BTreeMap<String, String>,
}

/// The values of the metrics above, by their names with labels.
type Samples = HashMap<String, f64>;

fn parse_samples(text: &str) -> Samples {
    let names = [STAGE_METRIC, EPOCH_METRIC, BUNDLE_METRIC, REQUEST_METRIC];
    let lines = text.lines().filter(|line| names.iter().any(|name| line.starts_with(name)));
    let pairs = lines.filter_map(|line| line.rsplit_once(' '));
    let samples = pairs.filter_map(|(series, value)| Some((series, value.parse().ok()?)));
    samples.map(|(series, value)| (series.into(), value)).collect()
}

async fn fetch_samples(address: String) -> std::io::Result<Samples> {
    let (mut stream, mut text) = (TcpStream::connect(address).await?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
    stream.take(MAX_RESPONSE_BYTES).read_to_string(&mut text).await?;
    // Most nodes are followers, whose counters are all 0.
    Ok(Some(parse_samples(&text))
        .filter(|all| all.values().any(|value| *value > 0.0))
        .unwrap_or_default())
}

/// The samples of each node that has answered.
pub struct MetricsSnapshot(BTreeMap<NodeId, Samples>);

impl MetricsSnapshot {
    /// It never fails, because the run's verdict matters more than its metrics.
    pub async fn fetch(deployment: &Deployment) -> Self {
        let path = deployment.get_root().join(layout::PROMETHEUS_TARGETS_FILE);
        let read_groups = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        let groups: Vec<TargetGroup> = read_groups().unwrap_or_else(|error| {
            eprintln!("warning: cannot read {}: {error}", path.display());
            Vec::new()
        });
        let nodes = deployment.list_nodes().into_iter();
        let nodes = HashMap::from_iter(nodes.map(|node| (node.to_string(), node)));
        let targets =
            groups.into_iter().filter_map(|TargetGroup { targets: [address], labels }| {
                Some((*nodes.get(labels.get("node")?)?, address))
            });
        let fetch = |(node, address)| async move {
            let samples = tokio::spawn(timeout(NODE_TIMEOUT, fetch_samples(address)));
            Some((node, samples.await.ok()?.ok()?.ok()?))
        };
        let results = stream::iter(Vec::from_iter(targets)).map(fetch);
        let results =
            results.buffer_unordered(MAX_CONCURRENT_NODES).take_until(sleep(SCRAPE_TIMEOUT));
        Self(results.filter_map(std::future::ready).collect().await)
    }
}

/// The percentiles are interpolated within the buckets of the nodes' histogram.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NodeStage {
    pub name: &'static str,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

fn summarize_stage(totals: &Samples, name: &'static str) -> Option<NodeStage> {
    let get_total = |suffix| totals.get(&format!("{STAGE_METRIC}_{suffix}{{stage=\"{name}\"}}"));
    let count = *get_total("count").filter(|count| **count > 0.0)?;
    let label = format!("stage=\"{name}\"");
    let buckets = totals.iter().filter(|(series, _)| series.contains(&label));
    let buckets = buckets.filter_map(|(series, count)| {
        Some((series.split_once("le=\"")?.1.split('"').next()?.parse::<f64>().ok()?, *count))
    });
    let mut buckets = Vec::from_iter(buckets.chain([(0.0, 0.0)]));
    buckets.sort_by(|left, right| left.0.total_cmp(&right.0));
    let convert_to_ms = |seconds: f64| (seconds * 10_000.0).round() / 10.0;
    let compute_quantile = |share: f64| {
        let pair = buckets.windows(2).find(|pair| pair[1].1 >= share * count)?;
        let [(low, low_count), (high, high_count)] = [pair[0], pair[1]];
        let width = if high.is_finite() { high - low } else { 0.0 };
        Some(convert_to_ms(low + width * (share * count - low_count) / (high_count - low_count)))
    };
    let mean_ms = convert_to_ms(get_total("sum").unwrap_or(&0.0) / count);
    Some(NodeStage {
        name,
        mean_ms,
        p50_ms: compute_quantile(0.5)?,
        p99_ms: compute_quantile(0.99)?,
    })
}

/// What the nodes counted between two snapshots. A node that restarts loses its earlier counts.
#[derive(Debug, Default)]
pub struct NodeMetrics {
    pub stages: Vec<NodeStage>,
    pub bundle_count: u64,
    pub api_request_count: u64,
    /// For each chain: the hosts of its sequencers, with the epochs that each had certified.
    pub epoch_counts: BTreeMap<ChainId, Vec<(String, u64)>>,
    pub unanswered_node_count: usize,
}

impl NodeMetrics {
    pub fn compute(
        start: &MetricsSnapshot,
        end: &MetricsSnapshot,
        deployment: &Deployment,
    ) -> Self {
        let (mut totals, mut epoch_counts) = (Samples::default(), BTreeMap::<_, Vec<_>>::new());
        for (node, samples) in &end.0 {
            let get_value = |samples: &Samples, series| samples.get(series).copied().unwrap_or(0.0);
            // A counter that has decreased is that of a new process.
            let earlier = start.0.get(node).filter(|earlier| {
                earlier.iter().all(|(series, value)| get_value(samples, series) >= *value)
            });
            for (series, value) in samples {
                let growth = value - earlier.map_or(0.0, |earlier| get_value(earlier, series));
                *totals.entry(series.clone()).or_default() += growth;
                let host = || deployment.get_host_name(*node);
                if series == EPOCH_METRIC
                    && growth > 0.0
                    && let Some((chain, host)) = node.get_chain().zip(host())
                {
                    epoch_counts.entry(chain).or_default().push((host.to_owned(), growth as u64));
                }
            }
        }
        let sum_series = |name| {
            let series = totals.iter().filter(|(series, _)| series.starts_with(name));
            series.map(|(_, value)| *value as u64).sum()
        };
        Self {
            stages: STAGES.iter().filter_map(|name| summarize_stage(&totals, name)).collect(),
            bundle_count: sum_series(BUNDLE_METRIC),
            api_request_count: sum_series(REQUEST_METRIC),
            epoch_counts,
            unanswered_node_count: deployment.list_nodes().len().saturating_sub(end.0.len()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stages_percentiles_lie_within_their_buckets() {
        let series = [
            "_sum{stage=\"delivery\"} 3.0",
            "_count{stage=\"delivery\"} 100",
            "_bucket{stage=\"delivery\",le=\"0.01\"} 0",
            "_bucket{stage=\"delivery\",le=\"0.02\"} 0",
            "_bucket{stage=\"delivery\",le=\"0.04\"} 80",
            "_bucket{stage=\"delivery\",le=\"+Inf\"} 100",
        ];
        let samples = parse_samples(&series.map(|line| format!("{STAGE_METRIC}{line}")).join("\n"));
        let expected = NodeStage { name: "delivery", mean_ms: 30.0, p50_ms: 32.5, p99_ms: 40.0 };
        assert_eq!(summarize_stage(&samples, "delivery"), Some(expected));
        assert_eq!(summarize_stage(&samples, "source_commit"), None);
    }
}
