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

/// All nodes of one supervisor report the same values.
pub(super) fn collect_host_metrics(host: &Host, scrape: &mut Scrape) {
    let help = "By how much waiting for a CPU lengthens the timeouts";
    scrape.add_gauge(
        "buttonwood_node_congestion_factor",
        help,
        host.get_page().get_congestion_factor(),
    );
    let load = host.get_load();
    for (name, help, value) in [
        (
            "cpu_delay_seconds",
            "How long a thread that wakes waits for a CPU",
            load.cpu_delay.as_secs_f64(),
        ),
        (
            "sync_seconds",
            "The mean time of this host's small log writes",
            load.sync_time.as_secs_f64(),
        ),
        ("cores", "The cores that this host's nodes may use", load.cores.into()),
        ("spare_cores", "Those of them that are idle", load.spare_cores.into()),
        (
            "stolen_ratio",
            "The share of requested CPU time that the hypervisor withholds",
            load.stolen_fraction.into(),
        ),
        (
            "throttled_ratio",
            "The share of the CPU quota's periods that are throttled",
            load.throttled_fraction.into(),
        ),
    ] {
        scrape.add_gauge(&format!("buttonwood_host_{name}"), help, value);
    }
}
