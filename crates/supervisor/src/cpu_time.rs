//! Measures the CPU time of a host's nodes, for the controller.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::NodeId;
use procfs_core::FromRead;
use procfs_core::process::Stat;
use rustix::param::clock_ticks_per_second;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct CpuSample {
    /// On the supervisor's monotonic clock.
    pub time_ms: u64,
    /// Since each node's process started. It is empty without Linux's `/proc`.
    pub cpu_times_ms: BTreeMap<NodeId, u64>,
}

impl CpuSample {
    /// Returns the cores that each node has used since `earlier`, or `None` unless that is earlier.
    pub fn compute_used_cores(&self, earlier: &Self) -> Option<BTreeMap<NodeId, f64>> {
        let elapsed_ms = self.time_ms.checked_sub(earlier.time_ms).filter(|time| *time > 0)?;
        let used_cores = self.cpu_times_ms.iter().filter_map(|(node, time_ms)| {
            let used_ms = time_ms.checked_sub(*earlier.cpu_times_ms.get(node)?)?;
            Some((*node, used_ms as f64 / elapsed_ms as f64))
        });
        Some(used_cores.collect())
    }
}

/// It blocks.
pub(crate) fn read_cpu_times_ms(process_ids: BTreeMap<NodeId, u32>) -> BTreeMap<NodeId, u64> {
    BTreeMap::from_iter(process_ids.into_iter().filter_map(|(node, process_id)| {
        let stat = Stat::from_file(format!("/proc/{process_id}/stat")).ok()?;
        Some((node, (stat.utime + stat.stime) * 1000 / clock_ticks_per_second()))
    }))
}
