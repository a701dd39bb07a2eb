//! [`Cgroup`]: a control group below this process's own, for the processes that a fault acts on.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;

use super::netlink::Step;

const MOUNT_DIRECTORY: &str = "/sys/fs/cgroup";
/// Where version 2 is mounted beside version 1.
const UNIFIED_DIRECTORY: &str = "unified";
const QUOTA_PERIOD_US: u64 = 100_000;
/// The kernel refuses a lower quota.
const MIN_QUOTA_US: u64 = 1_000;
/// The kernel counts a device's writes only once it has a limit. No disk reaches this one.
const UNREACHED_WRITES_PER_SECOND: u64 = 1 << 30;

/// Dropping it removes it, if its processes have ended.
pub struct Cgroup {
    /// Relative to [`MOUNT_DIRECTORY`].
    relative_path: PathBuf,
    /// The number of its ancestors.
    level: usize,
}

impl Cgroup {
    /// `controller` is one of version 1, or empty for version 2.
    pub(super) fn create(controller: &str, name: &str) -> anyhow::Result<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let parent = memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
            controllers.split(',').any(|mounted| mounted == controller).then_some(path)
        });
        let parent = parent.with_context(|| format!("no cgroup v1 has controller {controller}"))?;
        let path = Path::new(parent.trim_start_matches('/'))
            .join(format!("buttonwood-bench-{}-{name}", std::process::id()));
        let is_hybrid = Path::new(MOUNT_DIRECTORY).join(UNIFIED_DIRECTORY).is_dir();
        let mount = if controller.is_empty() && is_hybrid { UNIFIED_DIRECTORY } else { controller };
        let cgroup =
            Self { level: path.iter().count(), relative_path: Path::new(mount).join(path) };
        let directory = cgroup.get_directory();
        fs::create_dir(&directory)
            .with_context(|| format!("cannot create cgroup {}", directory.display()))?;
        Ok(cgroup)
    }

    pub(super) fn get_directory(&self) -> PathBuf {
        Path::new(MOUNT_DIRECTORY).join(&self.relative_path)
    }

    /// Returns the step of a firewall rule that matches the sockets of a version 2 group.
    pub(super) fn build_socket_match(&self) -> std::io::Result<Step> {
        let id = fs::metadata(self.get_directory())?.ino();
        Ok(Step::IsInCgroup { level: self.level as u32, id })
    }

    fn write_setting(&self, name: &str, value: impl ToString) -> anyhow::Result<()> {
        let (path, value) = (self.get_directory().join(name), value.to_string());
        fs::write(&path, &value)
            .with_context(|| format!("cannot write {value:?} to {}", path.display()))
    }

    /// Returns the number after `prefix` in a file of counters, or 0.
    fn read_counter(&self, name: &str, prefix: &str) -> anyhow::Result<u64> {
        let path = self.get_directory().join(name);
        let text = fs::read_to_string(&path);
        let text = text.with_context(|| format!("cannot read {}", path.display()))?;
        let value = text.lines().find_map(|line| line.strip_prefix(prefix));
        Ok(value.map_or(Ok(0), |value| value.trim().parse())?)
    }

    /// `None` lifts the quota.
    pub fn set_cpu_quota(&self, cores: Option<f64>) -> anyhow::Result<()> {
        self.write_setting("cpu.cfs_period_us", QUOTA_PERIOD_US)?;
        let quota_us = cores.map(|cores| MIN_QUOTA_US.max((cores * QUOTA_PERIOD_US as f64) as u64));
        self.write_setting("cpu.cfs_quota_us", quota_us.map_or(-1, |quota_us| quota_us as i64))
    }

    pub fn count_throttled_periods(&self) -> anyhow::Result<u64> {
        self.read_counter("cpu.stat", "nr_throttled ")
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        let directory = self.get_directory();
        if let Err(error) = fs::remove_dir(&directory)
            && directory.exists()
        {
            eprintln!("warning: cannot remove cgroup {}: {error}", directory.display());
        }
    }
}

/// Counts and limits a group's writes to one disk.
pub struct DiskCgroup {
    pub(super) cgroup: Cgroup,
    /// `major:minor`.
    device: String,
}

impl DiskCgroup {
    /// The disk is the one that holds `data_directory`.
    pub(super) fn create(name: &str, data_directory: &Path) -> anyhow::Result<Self> {
        let number = fs::metadata(data_directory)?.dev();
        let device = format!("{}:{}", rustix::fs::major(number), rustix::fs::minor(number));
        let directory = Path::new("/sys/dev/block").join(&device);
        let device = match directory.join("partition").exists() {
            true => fs::read_to_string(directory.join("../dev"))?.trim().to_owned(),
            false => device,
        };
        let disk = Self { cgroup: Cgroup::create("blkio", name)?, device };
        disk.set_write_limit(None)?;
        Ok(disk)
    }

    /// `None` lifts the limit.
    pub fn set_write_limit(&self, writes_per_second: Option<u64>) -> anyhow::Result<()> {
        let limit = writes_per_second.unwrap_or(UNREACHED_WRITES_PER_SECOND);
        let setting = format!("{} {limit}", self.device);
        self.cgroup.write_setting("blkio.throttle.write_iops_device", setting)
    }

    pub fn count_writes(&self) -> anyhow::Result<u64> {
        self.cgroup.read_counter("blkio.throttle.io_serviced", &format!("{} Write ", self.device))
    }
}
