//! [`LoopbackHost`]: one `buttonwood host run`, with its address, cores and control groups.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use buttonwood_deployment::read_log_tail;
use buttonwood_protocol::NodeId;
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::Deserialize;

use super::cgroup::{Cgroup, DiskCgroup};
use super::cores::Cores;
use super::launch::ConfinedProcess;
use crate::usage::read_cpu_ticks;

const STATUS_FILE: &str = "supervisor-status.json";
/// For the nodes of a killed supervisor.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What `buttonwood host status` prints.
#[derive(Deserialize)]
struct SupervisorStatus {
    supervisor_pid: u32,
    nodes: Vec<NodeStatus>,
}

#[derive(Deserialize)]
struct NodeStatus {
    node: String,
    pid: Option<u32>,
    last_failure: Option<String>,
}

pub struct LoopbackHost {
    pub name: String,
    pub zone: u8,
    pub address: Ipv4Addr,
    pub cores: Cores,
    /// By name.
    pub(super) nodes: HashMap<String, NodeId>,
    pub(super) bundle_directory: PathBuf,
    pub(super) data_directory: PathBuf,
    pub(super) supervisor: Mutex<Option<ConfinedProcess>>,
    /// Each exists only if a fault needs it.
    pub cpu_cgroup: Option<Cgroup>,
    pub disk_cgroup: Option<DiskCgroup>,
}

impl LoopbackHost {
    fn get_log_path(&self) -> PathBuf {
        self.data_directory.with_extension("log")
    }

    pub(super) fn start_supervisor(
        &self,
        node_binary: &Path,
        zone_cgroup: Option<&Cgroup>,
    ) -> anyhow::Result<()> {
        let mut arguments = Vec::from(["host", "run", "--bundle"].map(Into::into));
        arguments.extend([self.bundle_directory.clone().into(), "--data-directory".into()]);
        arguments.push(self.data_directory.clone().into());
        let disk_cgroup = self.disk_cgroup.as_ref().map(|disk| &disk.cgroup);
        let cgroups = [self.cpu_cgroup.as_ref(), disk_cgroup, zone_cgroup].into_iter().flatten();
        let cgroups = cgroups.map(Cgroup::get_directory);
        let log = File::options().create(true).append(true).open(self.get_log_path())?;
        let process =
            ConfinedProcess::spawn(node_binary.into(), arguments, &self.cores, cgroups, log);
        *self.supervisor.lock() =
            Some(process.with_context(|| format!("cannot start host {}", self.name))?);
        Ok(())
    }

    pub(super) fn get_supervisor_id(&self) -> Option<u32> {
        self.supervisor.lock().as_ref().map(|process| process.child.id())
    }

    /// Returns none while the host is down, and until its supervisor has started them.
    fn read_node_statuses(&self) -> Vec<NodeStatus> {
        let bytes = fs::read(self.data_directory.join(STATUS_FILE)).unwrap_or_default();
        let status = serde_json::from_slice::<SupervisorStatus>(&bytes).ok();
        let status =
            status.filter(|status| Some(status.supervisor_pid) == self.get_supervisor_id());
        status.map_or(Vec::new(), |status| status.nodes)
    }

    pub(super) fn list_process_ids(&self) -> Vec<(NodeId, u32)> {
        let statuses = self.read_node_statuses().into_iter();
        statuses
            .filter_map(|status| self.nodes.get(&status.node).copied().zip(status.pid))
            .collect()
    }

    /// Describes the supervisor if it has exited, and each node that it has had to restart.
    pub(super) fn list_failures(&self) -> Vec<String> {
        let statuses = self.read_node_statuses().into_iter();
        let mut failures = Vec::from_iter(statuses.filter_map(|status| status.last_failure));
        if let Some(process) = &mut *self.supervisor.lock()
            && let Ok(Some(status)) = process.child.try_wait()
        {
            let log_tail = read_log_tail(&self.get_log_path());
            failures.push(format!("the supervisor exited ({status}): {log_tail}"));
        }
        failures.into_iter().map(|failure| format!("host {}: {failure}", self.name)).collect()
    }
}

/// Sends SIGKILL to the supervisors, which their nodes then get too, and waits until those are gone.
pub(super) fn kill_hosts<'a>(hosts: impl Iterator<Item = &'a LoopbackHost>) -> anyhow::Result<()> {
    let (mut processes, mut supervisors) = (Vec::new(), Vec::new());
    for host in hosts {
        processes.extend(host.list_process_ids());
        supervisors.extend(host.supervisor.lock().take());
    }
    supervisors.iter_mut().try_for_each(|process| process.child.kill())?;
    drop(supervisors);
    let deadline = Instant::now() + EXIT_TIMEOUT;
    for (node, process_id) in processes {
        // The main thread can end before the others, which hold the node's lock and ports.
        let count_threads =
            || fs::read_dir(format!("/proc/{process_id}/task")).map(Iterator::count);
        while read_cpu_ticks(process_id).is_some() || count_threads().unwrap_or(0) > 1 {
            ensure!(
                Instant::now() < deadline,
                "{node} outlived its supervisor by {EXIT_TIMEOUT:?}"
            );
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
    }
    Ok(())
}
