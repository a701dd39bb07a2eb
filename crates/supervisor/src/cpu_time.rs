//! Measures the CPU time of a host and its nodes, for the controller.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::NodeId;
use buttonwood_runtime::Host;
use procfs_core::FromRead;
use procfs_core::process::Stat;
use rustix::param::clock_ticks_per_second;

/// Everything but `time_ms` needs Linux's `/proc`.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct CpuSample {
    /// On the supervisor's monotonic clock.
    pub time_ms: u64,
    /// Since each node's process started.
    pub cpu_times_ms: BTreeMap<NodeId, u64>,
    /// What the affinity mask and the cgroup's quota allow, or 0 if that is unknown.
    pub centicores: u32,
    /// Of the CPU time that the machine has recently asked its hypervisor for.
    pub stolen_percent: u8,
}

impl CpuSample {
    /// Leaves `time_ms` at 0. It blocks.
    pub(crate) fn measure(process_ids: BTreeMap<NodeId, u32>) -> Self {
        let convert_to_ms = |ticks: u64| ticks * 1000 / clock_ticks_per_second();
        let cpu_times_ms = process_ids.into_iter().filter_map(|(node, process_id)| {
            let stat = Stat::from_file(format!("/proc/{process_id}/stat")).ok()?;
            Some((node, convert_to_ms(stat.utime + stat.stime)))
        });
        let load = Host::real().get_load();
        Self {
            time_ms: 0,
            cpu_times_ms: cpu_times_ms.collect(),
            centicores: (load.cores * 100.0) as u32,
            stolen_percent: (load.stolen_fraction * 100.0) as u8,
        }
    }

    /// Returns the cores that each node has used since `earlier`, or `None` unless that is earlier.
    pub fn compute_used_cores(&self, earlier: &Self) -> Option<BTreeMap<NodeId, f64>> {
        let elapsed_ms = self.time_ms.checked_sub(earlier.time_ms).filter(|time| *time > 0)?;
        let used_cores = self.cpu_times_ms.iter().filter_map(|(node, time_ms)| {
            let used_ms = time_ms.checked_sub(*earlier.cpu_times_ms.get(node)?)?;
            Some((*node, used_ms as f64 / elapsed_ms as f64))
        });
        Some(used_cores.collect())
    }

    /// Returns how many of its `configured_cores` the host has got since `earlier`. It is positive.
    pub fn compute_granted_cores(&self, earlier: &Self, configured_cores: u32) -> f64 {
        let cores = match self.centicores {
            0 => f64::from(configured_cores),
            centicores => f64::from(configured_cores).min(f64::from(centicores) / 100.0),
        };
        let stolen_percent = self.stolen_percent.midpoint(earlier.stolen_percent).min(99);
        cores * f64::from(100 - stolen_percent) / 100.0
    }
}
