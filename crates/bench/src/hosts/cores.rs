//! [`CoreLayout`]: divides this process's cores among the hosts, the gateways and the load generator.

use std::{fs, io};

use anyhow::ensure;
use buttonwood_runtime::HostMeter;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Without `--load-cores`, the load generator gets at least one of this many cores.
const CORES_PER_LOAD_CORE: usize = 8;

/// The kernel's numbers of some cores.
pub type Cores = Vec<usize>;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct LayoutOptions {
    /// Runs that many hosts on loopback addresses in three zones, each with a supervisor and an equal
    /// share of the cores. The load generator has cores of its own.
    #[arg(long, value_parser = clap::value_parser!(u8).range(3..=250))]
    pub hosts: Option<u8>,
    /// Gives the gateways that many cores of their own.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub gateway_cores: Option<u16>,
    /// Gives the load generator that many cores of its own [default with --hosts: at least an eighth]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub load_cores: Option<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreLayout {
    pub all: Cores,
    /// By host index. Without `--hosts`, the only one has every node that is not in `gateways`.
    pub hosts: Vec<Cores>,
    pub gateways: Option<Cores>,
    pub load: Cores,
    /// Whether there are too few cores for each host to have its own.
    pub is_oversubscribed: bool,
}

impl CoreLayout {
    pub fn divide(all: Cores, options: LayoutOptions) -> anyhow::Result<Self> {
        let gateway_count = usize::from(options.gateway_cores.unwrap_or(0));
        let requested_count = usize::from(options.load_cores.unwrap_or(0));
        ensure!(
            gateway_count + requested_count < all.len(),
            "--gateway-cores {gateway_count} and --load-cores {requested_count} leave the nodes \
             none of this process's {} cores",
            all.len()
        );
        let (shared, gateways) = all.split_at(all.len() - gateway_count);
        let load_count = match (options.load_cores, options.hosts) {
            (None, Some(_)) => (shared.len() / CORES_PER_LOAD_CORE).max(1).min(shared.len() - 1),
            _ => requested_count,
        };
        let nodes = &shared[..shared.len() - load_count];
        let host_count = usize::from(options.hosts.unwrap_or(1));
        let share = (nodes.len() / host_count).max(1);
        let hosts = nodes.chunks_exact(share).cycle().take(host_count).map(<[_]>::to_vec);
        let first_load_index = match options.load_cores {
            _ if load_count == 0 => 0,
            Some(_) => nodes.len(),
            None => nodes.len().min(share * host_count),
        };
        Ok(Self {
            hosts: hosts.collect(),
            gateways: options.gateway_cores.map(|_| gateways.to_vec()),
            load: shared[first_load_index..].to_vec(),
            is_oversubscribed: nodes.len() < host_count || load_count == 0 && host_count > 1,
            all,
        })
    }

    pub fn is_divided(&self) -> bool {
        self.load != self.all
    }
}

pub fn list_allowed_cores() -> io::Result<Cores> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect())
}

/// `None` is the calling thread.
pub(crate) fn pin_thread(thread: Option<Pid>, cores: &[usize]) -> rustix::io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    sched_setaffinity(thread, &set)
}

/// Moves every thread of a process to `cores`. Later threads inherit them.
/// A thread that measures the host moves to `node_cores` instead, because the nodes read its measure.
pub fn pin_process(process_id: u32, cores: &[usize], node_cores: &[usize]) -> io::Result<()> {
    // A process that has exited has no threads to move.
    for entry in fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten().flatten() {
        let name = fs::read_to_string(entry.path().join("comm")).unwrap_or_default();
        let cores = if name.trim_end() == HostMeter::THREAD_NAME { node_cores } else { cores };
        let id = entry.file_name().to_str().and_then(|name| name.parse().ok());
        match pin_thread(id.and_then(Pid::from_raw), cores) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divide_cores(core_count: usize, [hosts, gateway_cores, load_cores]: [u8; 3]) -> CoreLayout {
        let convert = |count: u8| Some(count).filter(|count| *count > 0);
        let options = LayoutOptions {
            hosts: convert(hosts),
            gateway_cores: convert(gateway_cores).map(u16::from),
            load_cores: convert(load_cores).map(u16::from),
        };
        CoreLayout::divide((10..10 + core_count).collect(), options).unwrap()
    }

    #[test]
    fn hosts_get_equal_shares_and_the_load_generator_the_rest() {
        let layout = divide_cores(16, [6, 0, 0]);
        assert_eq!(layout.hosts, Vec::from_iter((10..22).step_by(2).map(|at| vec![at, at + 1])));
        assert_eq!((layout.load, layout.is_oversubscribed), (vec![22, 23, 24, 25], false));

        let layout = divide_cores(6, [3, 2, 0]);
        assert_eq!(layout.hosts, [[10], [11], [12]]);
        assert_eq!((layout.load, layout.gateways), (vec![13], Some(vec![14, 15])));
    }

    #[test]
    fn one_host_shares_its_cores_with_the_load_generator_unless_that_has_its_own() {
        assert!(!divide_cores(4, [0, 0, 0]).is_divided());
        let layout = divide_cores(4, [0, 2, 0]);
        assert_eq!((layout.hosts, layout.load), (vec![vec![10, 11]], vec![10, 11]));
        let layout = divide_cores(6, [0, 2, 2]);
        assert_eq!((layout.hosts, layout.load), (vec![vec![10, 11]], vec![12, 13]));
    }

    #[test]
    fn too_few_cores_are_shared_or_refused() {
        let layout = divide_cores(3, [3, 0, 0]);
        assert_eq!(layout.hosts, [[10], [11], [10]]);
        assert!(layout.is_oversubscribed && divide_cores(1, [3, 0, 0]).is_oversubscribed);
        let options = LayoutOptions { gateway_cores: Some(2), ..Default::default() };
        assert!(CoreLayout::divide(vec![0, 1], options).is_err());
    }
}
