//! `--hosts`: a deployment on this machine. Each host has a loopback address, a supervisor and cores
//! of its own.

mod cgroup;
mod cores;
mod firewall;
mod host;
mod launch;
mod netlink;

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::Context;
use buttonwood_deployment::{Deployment, HostRole, HostSpec};
use buttonwood_protocol::NodeId;
use parking_lot::Mutex;

use crate::trace::{FaultAction, HostResource, Trace};
use cgroup::{Cgroup, DiskCgroup};
pub(crate) use cores::pin_thread;
pub use cores::{CoreLayout, Cores, LayoutOptions, list_allowed_cores, pin_process};
pub use firewall::Firewall;
pub use host::LoopbackHost;
use host::kill_hosts;
pub use launch::{
    ConfinedProcess, LaunchOptions, READABLE_PROCESS, confine_command, launch_program,
};

pub const ZONE_COUNT: u8 = 3;
/// A run's hosts are in one /24 of 127.128.0.0/9.
const FIRST_SUBNET: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 0);
const SUBNET_COUNT: u32 = 1 << 15;
/// Binding a UDP socket to this port of a subnet's first address reserves the subnet.
const RESERVATION_PORT: u16 = 7_000;
const FIRST_PORT: u16 = 2_000;
/// A host has at most one replica of each chain, and fewer other nodes than this.
const MAX_HUB_NODES_PER_HOST: u32 = 256;

/// Returns the first ports of three ranges of `port_count` that `address` can bind. Another program
/// may listen on a port of every address.
fn find_port_ranges(address: Ipv4Addr, port_count: u32) -> anyhow::Result<[u16; 3]> {
    let probe_port = |port| {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((address, port).into())
    };
    let (mut first_ports, mut free_count) = (Vec::new(), 0);
    for port in FIRST_PORT..=u16::MAX {
        free_count = if probe_port(port).is_ok() { free_count + 1 } else { 0 };
        if free_count == port_count {
            first_ports.push(port - (port_count - 1) as u16);
            free_count = 0;
        }
        if let Ok(first_ports) = first_ports[..].try_into() {
            return Ok(first_ports);
        }
    }
    anyhow::bail!("{address} has no three ranges of {port_count} free ports")
}

/// The hosts' addresses, zones and cores, before the network is generated.
pub struct HostPlan {
    pub specs: Vec<HostSpec>,
    cores: Vec<Cores>,
    reservation: UdpSocket,
}

impl HostPlan {
    /// Gateways with cores of their own are on three further hosts, one in each zone.
    pub fn new(layout: &CoreLayout, chain_count: u32) -> anyhow::Result<Self> {
        let first_index = rand::random_range(0..SUBNET_COUNT);
        let mut subnets = (first_index..first_index + SUBNET_COUNT)
            .map(|index| FIRST_SUBNET.to_bits() + ((index % SUBNET_COUNT) << 8));
        let reserve = |subnet| UdpSocket::bind((Ipv4Addr::from_bits(subnet + 1), RESERVATION_PORT));
        let (subnet, reservation) = subnets
            .find_map(|subnet| Some((subnet, reserve(subnet).ok()?)))
            .context("--hosts needs the addresses of 127.0.0.0/8")?;
        let [first_port, first_public_port, first_monitoring_port] = find_port_ranges(
            Ipv4Addr::from_bits(subnet + 1),
            chain_count + MAX_HUB_NODES_PER_HOST,
        )?;
        let gateway_hosts = layout.gateways.iter().flat_map(|cores| [cores; ZONE_COUNT as usize]);
        let cores = Vec::from_iter(layout.hosts.iter().chain(gateway_hosts).cloned());
        let specs = cores.iter().enumerate().map(|(index, cores)| {
            let address = Ipv4Addr::from_bits(subnet + 1 + index as u32);
            let zone = format!("z{}", index % usize::from(ZONE_COUNT));
            let mut spec = HostSpec {
                cores: cores.len() as u16,
                listen_address: Some(address.into()),
                first_port,
                first_public_port,
                first_monitoring_port,
                ..HostSpec::new(&format!("h{index}"), &address.to_string(), &zone)
            };
            if layout.gateways.is_some() {
                let is_gateway_host = index >= layout.hosts.len();
                spec.roles.retain(|role| (*role == HostRole::Gateway) == is_gateway_host);
            }
            spec
        });
        Ok(Self { specs: specs.collect(), cores, reservation })
    }
}

/// How many faults have killed a zone, and how many have cut it off.
#[derive(Default)]
struct ZoneState {
    kill_count: u32,
    cut_count: u32,
}

/// Dropping it kills every host.
pub struct LoopbackHosts {
    hosts: Vec<LoopbackHost>,
    node_binary: PathBuf,
    zones: [Mutex<ZoneState>; ZONE_COUNT as usize],
    /// With each zone's control group. Only a trace with `partition_zone` has them.
    firewall: Option<(Firewall, Vec<Cgroup>)>,
    /// Of the supervisors that faults have killed since.
    earlier_failures: Mutex<Vec<String>>,
    _reservation: UdpSocket,
}

impl LoopbackHosts {
    /// Starts a supervisor for each bundle of `deployment`, and does not wait for the nodes.
    pub fn start(
        plan: HostPlan,
        deployment: &Deployment,
        trace: &Trace,
        node_binary: &Path,
        firewall: Option<Firewall>,
    ) -> anyhow::Result<Self> {
        let data_root = deployment.get_root().join("host-data");
        fs::create_dir_all(&data_root)?;
        let slows = |slowed: HostResource| {
            let mut actions = trace.faults.iter().map(|fault| fault.action);
            actions.any(
                |action| matches!(action, FaultAction::SlowHost { resource, .. } if resource == slowed),
            )
        };
        let build_host = |(index, (spec, cores)): (u8, (HostSpec, Cores))| {
            let HostSpec { name, address, .. } = spec;
            // A host to which the placement gave no node has no bundle.
            let nodes = deployment.list_host_nodes(&name).unwrap_or_default().into_iter();
            let cpu_cgroup = slows(HostResource::Quota).then(|| Cgroup::create("cpu", &name));
            let disk_cgroup =
                slows(HostResource::Disk).then(|| DiskCgroup::create(&name, &data_root));
            anyhow::Ok(LoopbackHost {
                zone: index % ZONE_COUNT,
                address: address.parse()?,
                cores,
                nodes: nodes.map(|node| (node.to_string(), node)).collect(),
                bundle_directory: deployment.get_bundle_directory(&name),
                data_directory: data_root.join(&name),
                supervisor: Mutex::default(),
                cpu_cgroup: cpu_cgroup.transpose()?,
                disk_cgroup: disk_cgroup.transpose()?,
                name,
            })
        };
        let hosts = (0..).zip(plan.specs.into_iter().zip(plan.cores)).map(build_host);
        let create_zone_cgroups = |firewall| {
            let cgroups = (0..ZONE_COUNT).map(|zone| Cgroup::create("", &format!("z{zone}")));
            anyhow::Ok((firewall, cgroups.collect::<Result<_, _>>()?))
        };
        let hosts = Self {
            hosts: hosts.collect::<Result<_, _>>()?,
            node_binary: node_binary.to_owned(),
            zones: Default::default(),
            firewall: firewall.map(create_zone_cgroups).transpose()?,
            earlier_failures: Mutex::default(),
            _reservation: plan.reservation,
        };
        // A kernel without the firewall's features fails now, and not in the middle of the load.
        if hosts.firewall.is_some() {
            [true, false].into_iter().try_for_each(|is_cut| hosts.set_zone_cut(0, is_cut))?;
        }
        (0..ZONE_COUNT).try_for_each(|zone| hosts.start_zone(zone))?;
        Ok(hosts)
    }

    /// By index.
    pub fn get_hosts(&self) -> &[LoopbackHost] {
        &self.hosts
    }

    pub fn find_host(&self, node: NodeId) -> Option<&LoopbackHost> {
        let name = node.to_string();
        self.hosts.iter().find(|host| host.nodes.contains_key(&name))
    }

    fn iterate_zone(&self, zone: u8) -> impl Iterator<Item = &LoopbackHost> {
        self.hosts.iter().filter(move |host| host.zone == zone && !host.nodes.is_empty())
    }

    fn start_zone(&self, zone: u8) -> anyhow::Result<()> {
        let cgroup = self.firewall.as_ref().map(|(_, cgroups)| &cgroups[usize::from(zone)]);
        self.iterate_zone(zone)
            .try_for_each(|host| host.start_supervisor(&self.node_binary, cgroup))
    }

    /// Returns the running nodes and supervisors of the host at `index`.
    pub fn list_host_processes(&self, index: usize) -> Vec<(NodeId, u32)> {
        let host = &self.hosts[index];
        let supervisor = host.get_supervisor_id().map(|id| (NodeId::Supervisor(index as u32), id));
        host.list_process_ids().into_iter().chain(supervisor).collect()
    }

    pub fn list_process_ids(&self) -> Vec<(NodeId, u32)> {
        (0..self.hosts.len()).flat_map(|index| self.list_host_processes(index)).collect()
    }

    /// Describes each node and supervisor that has exited although no fault killed it.
    pub fn list_failures(&self) -> Vec<String> {
        let mut failures = self.earlier_failures.lock().clone();
        failures.extend(self.hosts.iter().flat_map(LoopbackHost::list_failures));
        failures
    }

    /// The zone runs again after the same number of calls with `is_killed` false.
    pub fn set_zone_killed(&self, zone: u8, is_killed: bool) -> anyhow::Result<()> {
        let count = &mut self.zones[usize::from(zone)].lock().kill_count;
        *count = if is_killed { *count + 1 } else { *count - 1 };
        match (is_killed, *count) {
            (true, 1) => {
                let failures = self.iterate_zone(zone).flat_map(LoopbackHost::list_failures);
                self.earlier_failures.lock().extend(failures);
                kill_hosts(self.iterate_zone(zone))
            }
            (false, 0) => self.start_zone(zone),
            _ => Ok(()),
        }
    }

    /// As [`Self::set_zone_killed`], for the zone's packets to and from all other processes.
    pub fn set_zone_cut(&self, zone: u8, is_cut: bool) -> anyhow::Result<()> {
        let (firewall, cgroups) = self.firewall.as_ref().expect("the trace has partition_zone");
        let count = &mut self.zones[usize::from(zone)].lock().cut_count;
        *count = if is_cut { *count + 1 } else { *count - 1 };
        let addresses = self.iterate_zone(zone).map(|host| host.address);
        match (is_cut, *count) {
            (true, 1) => firewall.cut_zone(zone, &cgroups[usize::from(zone)], addresses),
            (false, 0) => firewall.reconnect_zone(zone),
            _ => Ok(()),
        }
    }

    pub fn kill_all(&self) {
        // A throttled process would be slow to exit.
        for host in &self.hosts {
            _ = host.cpu_cgroup.as_ref().map(|cgroup| cgroup.set_cpu_quota(None));
            _ = host.disk_cgroup.as_ref().map(|cgroup| cgroup.set_write_limit(None));
        }
        if let Err(error) = kill_hosts(self.hosts.iter()) {
            eprintln!("warning: {error:#}");
        }
    }
}

impl Drop for LoopbackHosts {
    fn drop(&mut self) {
        self.kill_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_port_ranges_avoid_a_listening_port() {
        let address = Ipv4Addr::new(127, 127, 0, 1);
        let [first_port, ..] = find_port_ranges(address, 10).unwrap();
        let _listener = std::net::TcpListener::bind((address, first_port + 5)).unwrap();
        let first_ports = find_port_ranges(address, 10).unwrap();
        assert!(first_ports[0] > first_port + 5, "{first_ports:?}");
        assert!(first_ports.is_sorted_by(|first, next| first + 10 <= *next), "{first_ports:?}");
    }
}
