//! Reads one process's counters from `/proc`.

use procfs_core::FromRead;
use procfs_core::process::{Io, SmapsRollup, Stat};

#[derive(Clone, Copy, Default)]
pub struct ProcessCounters {
    pub start_time: u64,
    cpu_ticks: u64,
    pub written_bytes: u64,
    pub rss_bytes: u64,
}

impl ProcessCounters {
    pub fn read(process_id: u32) -> Option<Self> {
        let stat = Stat::from_file(format!("/proc/{process_id}/stat")).ok()?;
        let io = Io::from_file(format!("/proc/{process_id}/io"));
        Some(Self {
            start_time: stat.starttime,
            cpu_ticks: stat.utime + stat.stime,
            written_bytes: io.map_or(0, |io| io.write_bytes),
            rss_bytes: stat.rss * rustix::param::page_size() as u64,
        })
    }

    pub fn compute_cpu_seconds(&self, earlier: &Self) -> f64 {
        self.cpu_ticks.saturating_sub(earlier.cpu_ticks) as f64
            / rustix::param::clock_ticks_per_second() as f64
    }
}

pub fn read_pss_bytes(process_id: u32) -> Option<u64> {
    let rollup = SmapsRollup::from_file(format!("/proc/{process_id}/smaps_rollup")).ok()?;
    rollup.memory_map_rollup.0.first()?.extension.map.get("Pss").copied()
}

/// Returns `None` for a process that has exited.
pub fn read_cpu_ticks(process_id: u32) -> Option<u64> {
    let stat = Stat::from_file(format!("/proc/{process_id}/stat")).ok()?;
    (stat.state != 'Z').then_some(stat.utime + stat.stime)
}
