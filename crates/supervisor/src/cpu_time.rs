//! Measures the CPU time of a host and its nodes, for the controller.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::NodeId;
use procfs_core::process::Stat;
use procfs_core::{ExplicitSystemInfo, FromRead, FromReadSI, KernelStats};
use rustix::param::{clock_ticks_per_second, page_size};

/// Everything but `time_ms` needs Linux's `/proc`.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct CpuSample {
    /// On the supervisor's monotonic clock.
    pub time_ms: u64,
    /// Since each node's process started.
    pub cpu_times_ms: BTreeMap<NodeId, u64>,
    /// How long the machine's cores have run since it booted.
    pub busy_time_ms: u64,
    /// How long they have waited for the hypervisor.
    pub steal_time_ms: u64,
}

impl CpuSample {
    /// Leaves `time_ms` at 0. It blocks.
    pub(crate) fn measure(process_ids: BTreeMap<NodeId, u32>) -> Self {
        let convert_to_ms = |ticks: u64| ticks * 1000 / clock_ticks_per_second();
        let cpu_times_ms = process_ids.into_iter().filter_map(|(node, process_id)| {
            let stat = Stat::from_file(format!("/proc/{process_id}/stat")).ok()?;
            Some((node, convert_to_ms(stat.utime + stat.stime)))
        });
        let mut sample = Self { cpu_times_ms: cpu_times_ms.collect(), ..Self::default() };
        let system = ExplicitSystemInfo {
            boot_time_secs: 0,
            ticks_per_second: clock_ticks_per_second(),
            page_size: page_size() as u64,
            is_little_endian: cfg!(target_endian = "little"),
        };
        if let Ok(KernelStats { total, .. }) = KernelStats::from_file("/proc/stat", &system) {
            let interrupts = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
            sample.busy_time_ms =
                convert_to_ms(total.user + total.nice + total.system + interrupts);
            sample.steal_time_ms = convert_to_ms(total.steal.unwrap_or(0));
        }
        sample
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

    /// Returns the fraction of the CPU time that the machine has asked for since `earlier` and got.
    pub fn compute_granted_fraction(&self, earlier: &Self) -> f64 {
        let busy_ms = self.busy_time_ms.saturating_sub(earlier.busy_time_ms).max(1) as f64;
        busy_ms / (busy_ms + self.steal_time_ms.saturating_sub(earlier.steal_time_ms) as f64)
    }
}
