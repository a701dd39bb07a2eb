//! Reads Linux's counters of the cores and the cgroup that a thread may use, and derives the spare CPU.

use std::fs;
use std::path::Path;
use std::time::Duration;

use procfs_core::process::{Stat, Status};
use procfs_core::{FromRead, ProcessCGroups};

use super::{HostLoad, compute_decay};

const CGROUP_ROOT: &str = "/sys/fs/cgroup";

/// Cumulative, and summed over the cores of the affinity mask.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct CpuCounters {
    core_count: u32,
    busy_ticks: u64,
    spare_ticks: u64,
    steal_ticks: u64,
    quota: Option<QuotaCounters>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct QuotaCounters {
    cores: f64,
    /// Version 1 of cgroups reports it only if `cpuacct` is mounted with `cpu`.
    usage_us: Option<u64>,
    period_count: u64,
    throttled_count: u64,
}

impl CpuCounters {
    /// Returns `None` on a system other than Linux.
    pub fn read() -> Option<Self> {
        let allowed_cores = Status::from_file("/proc/thread-self/status").ok()?.cpus_allowed_list?;
        let is_nice = Stat::from_file("/proc/thread-self/stat").ok()?.nice > 0;
        let counters =
            Self::parse(&fs::read_to_string("/proc/stat").ok()?, &allowed_cores, is_nice);
        let cgroups = ProcessCGroups::from_file("/proc/thread-self/cgroup").ok();
        let quota = cgroups.and_then(|cgroups| read_quota(Path::new(CGROUP_ROOT), &cgroups));
        Some(Self { quota, ..counters })
    }

    /// `procfs_core::KernelStats` drops the cores' numbers, which have gaps if a core is offline.
    fn parse(proc_stat: &str, allowed_cores: &[(u32, u32)], is_nice: bool) -> Self {
        let mut counters = Self::default();
        for mut words in proc_stat.lines().map(str::split_ascii_whitespace) {
            let core = words.next().and_then(|name| name.strip_prefix("cpu")?.parse::<u32>().ok());
            let Some(core) = core else { continue };
            if allowed_cores.iter().any(|(first, last)| (*first..=*last).contains(&core)) {
                let [user, nice, system, idle, iowait, irq, softirq, steal] = [(); 8]
                    .map(|()| words.next().and_then(|word| word.parse::<u64>().ok()).unwrap_or(0));
                let yielding_ticks = if is_nice { 0 } else { nice };
                counters.core_count += 1;
                counters.busy_ticks += user + system + irq + softirq + nice - yielding_ticks;
                counters.spare_ticks += idle + iowait + yielding_ticks;
                counters.steal_ticks += steal;
            }
        }
        counters
    }
}

/// Returns the counters of the cgroup with the lowest quota, among the thread's and its ancestors.
fn read_quota(root: &Path, cgroups: &ProcessCGroups) -> Option<QuotaCounters> {
    let mounts = cgroups.0.iter().filter_map(|cgroup| match cgroup.hierarchy {
        0 => Some((root.to_owned(), cgroup)),
        _ => {
            cgroup.controllers.iter().any(|name| name == "cpu").then(|| (root.join("cpu"), cgroup))
        }
    });
    let quotas = mounts.flat_map(|(mount, cgroup)| {
        let ancestors = Path::new(cgroup.pathname.trim_start_matches('/')).ancestors();
        ancestors.filter_map(move |path| read_cgroup_quota(&mount.join(path)))
    });
    quotas.min_by(|left, right| left.cores.total_cmp(&right.cores))
}

fn read_cgroup_quota(directory: &Path) -> Option<QuotaCounters> {
    let read = |name: &str| fs::read_to_string(directory.join(name)).ok();
    let limit = read("cpu.max")
        .or_else(|| Some(read("cpu.cfs_quota_us")? + &read("cpu.cfs_period_us")?))?;
    // No quota is `max` in version 2, and -1 in version 1.
    let mut numbers = limit.split_ascii_whitespace().map(|word| word.parse::<u64>().ok());
    let (quota_us, period_us) = (numbers.next()??, numbers.next()??);
    let statistics = read("cpu.stat")?;
    let find_statistic = |name: &str| {
        statistics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok())
    };
    let read_usage_us = || Some(read("cpuacct.usage")?.trim().parse::<u64>().ok()? / 1_000);
    Some(QuotaCounters {
        cores: quota_us as f64 / period_us.max(1) as f64,
        usage_us: find_statistic("usage_usec ").or_else(read_usage_us),
        period_count: find_statistic("nr_periods ")?,
        throttled_count: find_statistic("nr_throttled ")?,
    })
}

/// Returns the CPU time of all threads of this process, in steps of about 10 ms.
pub(crate) fn read_process_cpu_time() -> Option<Duration> {
    let stat = Stat::from_file("/proc/self/stat").ok()?;
    let ticks_per_second = rustix::param::clock_ticks_per_second();
    Some(Duration::from_millis((stat.utime + stat.stime) * 1_000 / ticks_per_second))
}

#[derive(Default)]
pub(super) struct CpuEstimator {
    previous: Option<CpuCounters>,
    /// `None` before the second sample.
    mean: Option<HostLoad>,
}

impl CpuEstimator {
    /// Leaves the delay and the sync time at 0.
    pub fn get_load(&self) -> HostLoad {
        self.mean.unwrap_or_default()
    }

    /// Takes a sample that follows the previous one by `elapsed`.
    pub fn add_sample(&mut self, counters: Option<CpuCounters>, elapsed: Duration) {
        let previous = std::mem::replace(&mut self.previous, counters);
        let Some((previous, counters)) = previous.zip(counters) else { return };
        // After a change of the affinity mask, the sums are of other cores.
        if previous.core_count != counters.core_count {
            return;
        }
        let sample = compute_load(previous, counters, elapsed);
        let (mean, decay) = (self.mean.unwrap_or(sample), compute_decay(elapsed) as f32);
        let blend = |get: fn(&HostLoad) -> f32| get(&mean) * decay + get(&sample) * (1.0 - decay);
        self.mean = Some(HostLoad {
            spare_cores: blend(|load| load.spare_cores).min(sample.cores),
            stolen_fraction: blend(|load| load.stolen_fraction),
            throttled_fraction: blend(|load| load.throttled_fraction),
            ..sample
        });
    }
}

/// Returns the fraction of the cores that was spare between two readings, or 1 if that is unknown.
pub(super) fn compute_spare_fraction(
    start: Option<CpuCounters>,
    end: Option<CpuCounters>,
    elapsed: Duration,
) -> f64 {
    let counters = start.zip(end).filter(|(start, end)| start.core_count == end.core_count);
    let load = counters.map(|(start, end)| compute_load(start, end, elapsed)).unwrap_or_default();
    // `min` also replaces a NaN.
    f64::from(load.spare_cores / load.cores).min(1.0)
}

fn compute_load(start: CpuCounters, end: CpuCounters, elapsed: Duration) -> HostLoad {
    let subtract = |get: fn(&CpuCounters) -> u64| get(&end).saturating_sub(get(&start)) as f64;
    let (busy, spare, steal) = (
        subtract(|it| it.busy_ticks),
        subtract(|it| it.spare_ticks),
        subtract(|it| it.steal_ticks),
    );
    let mut cores = f64::from(end.core_count);
    let cores_per_tick = cores / (busy + spare + steal).max(1.0);
    // A nearly idle host has too few ticks for a ratio, so a tenth of its time counts as granted.
    let stolen_fraction = steal / (busy + steal).max((busy + spare + steal) / 10.0).max(1.0);
    let mut spare_cores = spare * cores_per_tick * (1.0 - stolen_fraction);
    let mut throttled_fraction = 0.0;
    if let Some((start, end)) = start.quota.zip(end.quota) {
        let used_cores = match start.usage_us.zip(end.usage_us) {
            Some((start_us, end_us)) => {
                end_us.saturating_sub(start_us) as f64 / elapsed.as_micros().max(1) as f64
            }
            None => busy * cores_per_tick,
        };
        cores = cores.min(end.cores);
        spare_cores = spare_cores.min(end.cores - used_cores).max(0.0);
        throttled_fraction = end.throttled_count.saturating_sub(start.throttled_count) as f64
            / end.period_count.saturating_sub(start.period_count).max(1) as f64;
    }
    HostLoad {
        cores: cores as f32,
        spare_cores: spare_cores as f32,
        stolen_fraction: stolen_fraction as f32,
        throttled_fraction: throttled_fraction as f32,
        ..HostLoad::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const PROC_STAT: &str = "cpu  999 999 999 999 999 999 999 999 0 0\n\
        cpu0 100 0 0 0 0 0 0 0 0 0\n\
        cpu2 20 10 5 30 10 0 0 25 0 0\n\
        cpu3 20 10 3 30 10 1 1 25 0 0\n\
        ctxt 12\n";

    #[test]
    fn spare_cores_are_the_allowed_cores_idle_time_less_the_steal() {
        let end = CpuCounters::parse(PROC_STAT, &[(1, 3)], false);
        let load = compute_load(CpuCounters::default(), end, SECOND);
        assert_eq!((load.cores, load.spare_cores, load.stolen_fraction), (2.0, 0.5, 0.5));
        assert_eq!(CpuCounters::parse(PROC_STAT, &[(1, 3)], true).spare_ticks, 80);
    }

    #[test]
    fn quota_limits_the_cores_and_the_spare_cores() {
        let quota = QuotaCounters { cores: 2.0, usage_us: Some(0), ..QuotaCounters::default() };
        let start = CpuCounters { core_count: 8, quota: Some(quota), ..CpuCounters::default() };
        let (usage_us, period_count, throttled_count) = (Some(1_750_000), 10, 5);
        let quota = Some(QuotaCounters { usage_us, period_count, throttled_count, ..quota });
        let end = CpuCounters { busy_ticks: 175, spare_ticks: 625, quota, ..start };
        let load = compute_load(start, end, SECOND);
        assert_eq!((load.cores, load.spare_cores, load.throttled_fraction), (2.0, 0.25, 0.5));
    }

    #[test]
    fn lowest_quota_of_the_ancestors_counts_in_both_versions_of_cgroups() {
        let root = tempfile::tempdir().unwrap();
        let statistics = "usage_usec 7\nnr_periods 5\nnr_throttled 3\n";
        for (path, text) in [
            ("a/cpu.max", "150000 100000\n"),
            ("a/cpu.stat", statistics),
            ("a/b/cpu.max", "400000 100000\n"),
            ("a/b/cpu.stat", statistics),
            ("a/b/c/cpu.max", "max 100000\n"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
            ("cpu/d/cpu.cfs_quota_us", "50000\n"),
            ("cpu/d/cpu.cfs_period_us", "100000\n"),
            ("cpu/d/cpu.stat", "nr_periods 5\nnr_throttled 3\n"),
            ("cpu/d/cpuacct.usage", "7000\n"),
        ] {
            fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            fs::write(root.path().join(path), text).unwrap();
        }
        for (cgroups, expected_cores) in [
            ("0::/a/b/c\n", Some(1.5)),
            ("2:cpu,cpuacct:/d\n0::/\n", Some(0.5)),
            ("2:cpu:/\n0::/\n", None),
        ] {
            let quota = read_quota(root.path(), &FromRead::from_read(cgroups.as_bytes()).unwrap());
            let (usage_us, period_count, throttled_count) = (Some(7), 5, 3);
            let build = |cores| QuotaCounters { cores, usage_us, period_count, throttled_count };
            assert_eq!(quota, expected_cores.map(build), "{cgroups}");
        }
    }
}
