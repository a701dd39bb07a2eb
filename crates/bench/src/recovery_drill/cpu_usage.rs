//! The CPU time that the nodes, and the archiver among them, use during the load.

use anyhow::Context;
use buttonwood_protocol::NodeId;
use serde::Serialize;

use crate::usage::ProcessCounters;

#[derive(Debug, Serialize)]
pub struct CpuUsage {
    /// Of every node, including the archiver. The object store and the load generator are not counted.
    node_seconds: f64,
    archiver_seconds: f64,
    archiver_percent: f64,
}

pub struct CpuCounters(Vec<(NodeId, u32, ProcessCounters)>);

fn read_counters(node: NodeId, process_id: u32) -> anyhow::Result<ProcessCounters> {
    ProcessCounters::read(process_id).with_context(|| format!("{node} has exited during the load"))
}

impl CpuCounters {
    pub fn read(processes: &[(NodeId, u32)]) -> anyhow::Result<Self> {
        let counters = processes.iter().map(|&(node, id)| Ok((node, id, read_counters(node, id)?)));
        counters.collect::<anyhow::Result<_>>().map(Self)
    }

    /// Returns the usage since [`Self::read`].
    pub fn measure_usage(&self) -> anyhow::Result<CpuUsage> {
        let (mut node_seconds, mut archiver_seconds) = (0.0, 0.0);
        for (node, process_id, earlier) in &self.0 {
            let seconds = read_counters(*node, *process_id)?.compute_cpu_seconds(earlier);
            node_seconds += seconds;
            if *node == NodeId::Archiver {
                archiver_seconds = seconds;
            }
        }
        let archiver_percent = 100.0 * archiver_seconds / node_seconds;
        Ok(CpuUsage { node_seconds, archiver_seconds, archiver_percent })
    }
}
