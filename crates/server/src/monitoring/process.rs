//! The metrics of this process and of the file system that holds its data.

use std::fs;
use std::path::Path;

use buttonwood_metrics::Scrape;
use buttonwood_runtime::Host;
use procfs_core::FromRead;
use procfs_core::process::Stat;
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Resource, getrlimit};

/// Uses the names of Prometheus's own client libraries. Most need Linux's `/proc`.
pub fn collect_process_metrics(start_time_ms: u64, scrape: &mut Scrape) {
    scrape.add_gauge("process_start_time_seconds", "The start time", start_time_ms as f64 / 1e3);
    if let Ok(stat) = Stat::from_file("/proc/self/stat") {
        let cpu_seconds = (stat.utime + stat.stime) as f64 / clock_ticks_per_second() as f64;
        scrape.add_total("process_cpu_seconds", "User and system CPU time", cpu_seconds);
        let resident_bytes = stat.rss as f64 * page_size() as f64;
        scrape.add_gauge("process_resident_memory_bytes", "Resident memory", resident_bytes);
        scrape.add_gauge("process_threads", "Threads", stat.num_threads as f64);
    }
    if let Ok(descriptors) = fs::read_dir("/proc/self/fd") {
        scrape.add_gauge("process_open_fds", "Open file descriptors", descriptors.count() as f64);
    }
    if let Some(limit) = getrlimit(Resource::Nofile).current {
        scrape.add_gauge("process_max_fds", "The limit of file descriptors", limit as f64);
    }
}

pub fn collect_disk_metrics(host: &Host, data_directory: &Path, scrape: &mut Scrape) {
    let Ok(space) = host.get_file_system().measure_space(data_directory) else { return };
    for (name, help, byte_count) in [
        ("buttonwood_disk_size_bytes", "The size of the data's file system", space.size_bytes),
        ("buttonwood_disk_available_bytes", "Its space left for the node", space.available_bytes),
    ] {
        scrape.add_gauge(name, help, byte_count as f64);
    }
}
