//! A network on shared hosts, whose placement changes.
//!
//! `deploy apply`, the controller and each supervisor's `BundleSync` are the real code. Each is a
//! simulated machine, as is each node of a host. [`supervisor`] stands in for processes and signals.

mod commands;
mod faults;
mod runner;
mod supervisor;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_deployment::{HostRole, HostSpec, NetworkSpec, Topology};
use buttonwood_runtime::simulation::MachineId;

pub use self::commands::Command;
pub(crate) use self::faults::inject_host_faults;
use self::supervisor::SimulatedHost;
use crate::Cluster;

/// A host's zone is the first letter of its name.
pub const HOST_NAMES: [&str; 5] = ["a1", "b1", "c1", "a2", "b2"];
/// Runs every gateway and nothing else, because the clients know only these addresses.
const GATEWAY_HOST: &str = "gateways";
/// Only the simulated network resolves it.
const CONTROLLER_ADDRESS: &str = "127.0.2.1:6000";

#[derive(Default)]
pub(crate) struct Hosts {
    by_name: BTreeMap<&'static str, SimulatedHost>,
    next_scan_time: Duration,
    /// Those of every controller and `deploy apply` so far.
    command_machines: Vec<MachineId>,
    isolated_hosts: BTreeSet<&'static str>,
    hosts_without_controller: BTreeSet<&'static str>,
    supervisor_without_controller: Option<&'static str>,
}

pub(crate) fn build_topology(spec: NetworkSpec, drained_host: Option<&str>) -> Topology {
    let names = HOST_NAMES.into_iter().chain([GATEWAY_HOST]);
    let hosts = names.zip(1..).map(|(name, index)| {
        let address = format!("127.0.1.{index}");
        let mut host = HostSpec::new(name, &address, &name[..1]);
        host.roles.retain(|role| {
            Some(name) != drained_host && (*role == HostRole::Gateway) == (name == GATEWAY_HOST)
        });
        HostSpec { cores: 1, listen_address: address.parse().ok(), ..host }
    });
    let mut topology = Topology::new(hosts.collect(), spec.clone());
    (topology.spec, topology.controller_address) = (spec, Some(CONTROLLER_ADDRESS.to_owned()));
    topology
}

impl Cluster {
    /// Cuts `names` off from every other machine, and ends the isolation of all other hosts.
    pub fn isolate_hosts(&mut self, names: &[&'static str]) {
        self.log_action(format_args!("isolated hosts: {names:?}"));
        self.hosts.isolated_hosts = names.iter().copied().collect();
        self.block_host_links();
    }

    /// As [`Self::isolate_hosts`], but only from the controllers and `deploy apply`.
    pub fn separate_controller_from(&mut self, names: &[&'static str]) {
        self.log_action(format_args!("hosts without the controller: {names:?}"));
        self.hosts.hosts_without_controller = names.iter().copied().collect();
        self.block_host_links();
    }

    /// As [`Self::separate_controller_from`], but the controllers still reach the host's nodes.
    pub fn separate_supervisor_from_controller(&mut self, name: Option<&'static str>) {
        self.hosts.supervisor_without_controller = name;
        self.block_host_links();
    }

    /// Must follow the addition of any machine.
    fn block_host_links(&mut self) {
        let (hosts, simulation) = (&self.hosts, &mut self.simulation);
        simulation.heal_network();
        for name in &hosts.isolated_hosts {
            simulation.partition_machines(&hosts.by_name[name].list_machines());
        }
        let names = hosts.hosts_without_controller.iter();
        let mut machines =
            Vec::from_iter(names.flat_map(|name| hosts.by_name[name].list_machines()));
        machines.extend(
            hosts.supervisor_without_controller.map(|name| hosts.by_name[name].sync_machine),
        );
        simulation.block_links(&machines, &hosts.command_machines);
        simulation.block_links(&hosts.command_machines, &machines);
    }

    /// Unlike the simulation's own `run_for`, it also lets the supervisors act.
    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.simulation.get_elapsed() + duration;
        while self.simulation.get_elapsed() < deadline {
            self.run_tick();
        }
    }
}
