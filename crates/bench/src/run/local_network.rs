//! Generates the network of a run on this machine, and gives its nodes their cores.

use buttonwood_deployment::{
    ClusterOptions, Deployment, LoopbackPorts, NetworkSpec, ObjectStoreSpec, Topology,
    generate_network,
};
use buttonwood_protocol::NodeId;

use super::{Run, network, remote};
use crate::faults::{ClusterDisk, FaultContext};
use crate::hosts::{Cores, HostPlan, confine_command};
use crate::load::Wallets;
use crate::usage::{LOAD_GENERATOR_ROLE, MachinePart, ProcessLister};

/// `statfs`'s type of tmpfs on Linux.
const TMPFS_MAGIC: i128 = 0x0102_1994;
/// Half of a gateway's `max_connections`. At that limit, the credit streams could not connect.
const CLIENTS_PER_GATEWAY: u32 = 5_000;

impl Run<'_> {
    fn build_spec(&self, wallets: &Wallets) -> anyhow::Result<NetworkSpec> {
        let options = self.options;
        let mut spec = NetworkSpec::new(network::build_chains(&self.trace, wallets));
        spec.attestation_threshold = options.attestation_threshold;
        let client_count = options.clients.client_count.unwrap_or(0);
        spec.gateway_count =
            spec.gateway_count.max(client_count.div_ceil(CLIENTS_PER_GATEWAY) as u16);
        network::apply_settings(&mut spec, &self.trace, options.epoch_cadence);
        let read_store = |path| ObjectStoreSpec::read(path, spec.chains.len());
        spec.object_store = options.object_store.as_deref().map(read_store).transpose()?;
        let chain = &mut spec.settings.chain;
        chain.seal_delay_ms = options.seal_delay_ms.unwrap_or(chain.seal_delay_ms);
        for settings in [&mut chain.replication, &mut spec.settings.aggregator.replication] {
            settings.offload_delay_ms =
                options.offload_delay_ms.unwrap_or(settings.offload_delay_ms);
            settings.min_segment_bytes =
                options.min_segment_bytes.unwrap_or(settings.min_segment_bytes);
        }
        Ok(spec)
    }

    /// With `hosts`, only the dishonest chains get addresses from `ports`.
    pub(super) fn generate_local_network(
        &self,
        wallets: &Wallets,
        disk: &ClusterDisk,
        ports: &mut LoopbackPorts,
        hosts: Option<&HostPlan>,
    ) -> anyhow::Result<Deployment> {
        let (mut spec, root) = (self.build_spec(wallets)?, disk.get_root());
        let Some(hosts) = hosts else {
            return Ok(generate_network(root, spec, |node| ports.allocate_node_addresses(node))?);
        };
        for (chain, weight) in spec.chains.iter_mut().zip(remote::compute_weights(&self.trace)) {
            chain.weight = weight;
        }
        let mut topology = Topology::new(hosts.specs.clone(), spec);
        for node in remote::list_local_nodes(&self.trace) {
            topology.external_nodes.insert(node, ports.allocate_node_addresses(node)?);
        }
        Ok(topology.generate(root)?)
    }

    /// Describes what differs from a standard run, beyond the settings of the trace and the genesis.
    pub(super) fn list_local_changes(&self, disk: &ClusterDisk) -> Vec<String> {
        let options = self.options;
        let status = rustix::fs::statfs(disk.get_parent());
        let is_on_tmpfs = status.is_ok_and(|status| i128::from(status.f_type) == TMPFS_MAGIC);
        if is_on_tmpfs {
            eprintln!(
                "warning: the data is on tmpfs, where fsync costs nothing; see --data-directory"
            );
        }
        let changes = [
            options.seal_delay_ms.map(|value| format!("seal_delay_ms={value}")),
            options.offload_delay_ms.map(|value| format!("offload_delay_ms={value}")),
            options.min_segment_bytes.map(|value| format!("min_segment_bytes={value}")),
            is_on_tmpfs.then(|| "data_directory=tmpfs".into()),
            self.cores.is_oversubscribed.then(|| "host_cores=shared".into()),
        ];
        changes.into_iter().flatten().collect()
    }

    /// Returns the hosts, gateways and load generator that have cores of their own.
    pub(super) fn list_machine_parts(&self, context: &FaultContext) -> Vec<MachinePart> {
        let mut parts = Vec::new();
        let mut add_part = |name: &str, cores: &Cores, list_processes: ProcessLister| {
            parts.push(MachinePart { name: name.to_owned(), cores: cores.clone(), list_processes });
        };
        if let Some(hosts) = &context.hosts {
            for (index, host) in hosts.get_hosts().iter().enumerate() {
                let hosts = hosts.clone();
                add_part(
                    &host.name,
                    &host.cores,
                    Box::new(move || hosts.list_host_processes(index)),
                );
            }
        } else if self.cores.is_divided() {
            let gateways = self.cores.gateways.as_ref().map(|cores| ("gateways", cores));
            for (name, cores) in [("nodes", &self.cores.hosts[0])].into_iter().chain(gateways) {
                let (cluster, has_all) = (context.cluster.clone(), gateways.is_none());
                let list_processes = move || {
                    let mut processes = cluster.list_process_ids();
                    processes.retain(|(node, _)| {
                        has_all || matches!(node, NodeId::Gateway(_)) == (name == "gateways")
                    });
                    processes
                };
                add_part(name, cores, Box::new(list_processes));
            }
        }
        if self.cores.is_divided() && self.cores.load != self.cores.hosts[0] {
            let list_processes = || vec![(NodeId::Operator, std::process::id())];
            add_part(LOAD_GENERATOR_ROLE, &self.cores.load, Box::new(list_processes));
        }
        parts
    }

    /// Makes the nodes that this process starts run on their cores. Beside hosts, those are dishonest
    /// chains, which share the load generator's.
    pub(super) fn confine_nodes(
        &self,
        nodes: &[NodeId],
        options: &mut ClusterOptions,
    ) -> std::io::Result<()> {
        for &node in nodes.iter().filter(|_| self.cores.is_divided()) {
            let cores = match (&self.cores.gateways, node) {
                _ if self.options.layout.hosts.is_some() => &self.cores.load,
                (Some(cores), NodeId::Gateway(_)) => cores,
                _ => &self.cores.hosts[0],
            };
            let command = options.command_overrides.entry(node);
            confine_command(command.or_insert_with(|| options.command.clone()), cores, [])?;
        }
        Ok(())
    }
}
