//! Starts and stops the simulated machines of each host's nodes, as its bundle and its mailbox say.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_deployment::{BundleSync, Deployment, layout, read_key_file};
use buttonwood_messages::health::{DeliverySurvey, HealthService, NodeReport};
use buttonwood_protocol::{NodeId, SignedNodeRecord};
use buttonwood_replication::read_saved_record;
use buttonwood_runtime::simulation::{Failure, MachineId, ProcessStatus, SimulatedDisk};
use buttonwood_transport::serve_rpc;
use parking_lot::Mutex;
use send_wrapper::SendWrapper;

use super::runner::{Mailbox, SimulatedRunner};
use super::{GATEWAY_HOST, HOST_NAMES};
use crate::cluster::CLIENTS;
use crate::node::{DATA_DIRECTORY, NodeProgram};
use crate::observer::ObservedRole;
use crate::{Client, Cluster};

const SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// The CPU time in each scan interval that is reported for a leader, for any other node, and for
/// the extra load of an overloaded host.
const LEADER_CPU_MS: u64 = 10;
const OTHER_CPU_MS: u64 = 1;
const OVERLOAD_CPU_MS: u64 = 80;
/// Stands for that extra load.
const OVERLOAD_NODE: NodeId = NodeId::Relayer(u16::MAX);

pub(super) struct SimulatedHost {
    bundle: PathBuf,
    mailbox: Arc<Mutex<Mailbox>>,
    /// Runs the `BundleSync`.
    pub sync_machine: MachineId,
    /// Each keeps its disk while its node is elsewhere.
    node_machines: BTreeMap<NodeId, MachineId>,
    nodes_with_data: BTreeSet<NodeId>,
    has_power: bool,
    is_overloaded: bool,
    /// Another host's node, for which this one reports a leader's CPU time.
    falsely_reported_node: Option<NodeId>,
}

impl SimulatedHost {
    pub fn list_machines(&self) -> Vec<MachineId> {
        self.node_machines.values().copied().chain([self.sync_machine]).collect()
    }
}

/// `deploy apply` waits for every gateway, and the clients have two gateways' records.
async fn report_gateway_as_ready(client: Client) {
    let address = client.endpoint.get_record().record.public_address;
    let _listener = client.endpoint.get_host().listen(&address.expect("it is a gateway")).await;
    let report = NodeReport { readiness: Ok(()), survey: Some(DeliverySurvey::default()) };
    let answer = move |_, ()| std::future::ready(report.clone());
    tokio::spawn(serve_rpc::<HealthService>(&client.endpoint, answer));
    pending().await
}

impl Cluster {
    pub(crate) fn start_hosts(&mut self) {
        for name in HOST_NAMES.into_iter().chain([GATEWAY_HOST]) {
            let (bundle, mailbox) = (self.copy_bundle(name), Arc::<Mutex<Mailbox>>::default());
            let (own_bundle, own_mailbox) = (bundle.clone(), mailbox.clone());
            let sync_machine = self.simulation.add_machine(name, move |_| {
                let runner = SimulatedRunner(own_mailbox.clone());
                let sync = BundleSync { bundle: own_bundle.clone(), runner };
                let report = |line: &str| tracing::info!(line, "bundle state");
                SendWrapper::new(async move { match sync.run(report).await {} })
            });
            let (node_machines, nodes_with_data) = Default::default();
            let host = SimulatedHost {
                bundle,
                mailbox,
                sync_machine,
                node_machines,
                nodes_with_data,
                has_power: true,
                is_overloaded: false,
                falsely_reported_node: None,
            };
            self.hosts.by_name.insert(name, host);
        }
        CLIENTS.into_iter().for_each(|node| _ = self.spawn_task(node, report_gateway_as_ready));
        self.supervise_hosts();
    }

    /// Copies the operator's bundle of `name` to that host, as `rsync` does.
    pub fn copy_bundle(&self, name: &str) -> PathBuf {
        let files = &self.network.files;
        files.copy_files(&layout::get_bundle_directory(&files.get_root(), name), name)
    }

    fn get_host_mut(&mut self, name: &str) -> &mut SimulatedHost {
        self.hosts.by_name.get_mut(name).expect("the host exists")
    }

    pub fn set_host_power(&mut self, name: &str, has_power: bool) {
        self.log_action(format_args!("host {name} has power: {has_power}"));
        let host = self.get_host_mut(name);
        (host.has_power, *host.mailbox.lock()) = (has_power, Mailbox::default());
        let (machines, sync_machine) = (host.list_machines(), host.sync_machine);
        for machine in machines {
            self.simulation.fail_machine(machine, Failure::PowerLoss);
        }
        if has_power {
            self.simulation.restart_process(sync_machine);
        }
    }

    /// Only the CPU time that the host reports changes.
    pub fn set_host_overloaded(&mut self, name: &str, is_overloaded: bool) {
        self.log_action(format_args!("host {name} is overloaded: {is_overloaded}"));
        self.get_host_mut(name).is_overloaded = is_overloaded;
    }

    /// Makes host `name` report CPU time for `node`, which it does not run.
    pub fn report_node_falsely(&mut self, name: &str, node: NodeId) {
        self.get_host_mut(name).falsely_reported_node = Some(node);
    }

    /// Lists the nodes of which `name` has the latest incarnation that any host has started.
    pub fn list_current_nodes(&self, name: &str) -> Vec<NodeId> {
        let nodes = self.hosts.by_name[name].node_machines.iter();
        let current = nodes.filter(|(node, machine)| self.machines.get(node) == Some(machine));
        current.map(|(node, _)| *node).collect()
    }

    pub fn list_nodes_with_data(&self, name: &str) -> Vec<NodeId> {
        self.hosts.by_name[name].nodes_with_data.iter().copied().collect()
    }

    pub(crate) fn supervise_hosts(&mut self) {
        let now = self.simulation.get_elapsed();
        if now >= self.hosts.next_scan_time {
            self.hosts.next_scan_time = now + SCAN_INTERVAL;
            let hosts = self.hosts.by_name.iter().filter(|(_, host)| host.has_power);
            for name in Vec::from_iter(hosts.map(|(name, _)| *name)) {
                self.supervise_host(name);
            }
        }
    }

    fn find_running_machine(&self, name: &str, node: NodeId) -> Option<MachineId> {
        let machine = self.hosts.by_name[name].node_machines.get(&node).copied();
        machine.filter(|machine| self.simulation.get_status(*machine) == ProcessStatus::Running)
    }

    fn supervise_host(&mut self, name: &'static str) {
        let host = &self.hosts.by_name[name];
        let (mailbox, is_overloaded) = (host.mailbox.clone(), host.is_overloaded);
        let nodes = layout::list_node_directories(&host.bundle.join(layout::NODES_DIRECTORY));
        let mut mailbox = mailbox.lock();
        if let Some(node) = host.falsely_reported_node {
            *mailbox.cpu_times_ms.entry(node).or_default() += LEADER_CPU_MS;
        }
        for (node, disk) in std::mem::take(&mut mailbox.new_disks) {
            self.replace_data(name, node, disk);
        }
        for (node, machine) in &self.hosts.by_name[name].node_machines {
            let saved =
                read_saved_record(self.simulation.get_disk(*machine), DATA_DIRECTORY.as_ref());
            mailbox.saved_records.insert(*node, saved.ok().flatten());
        }
        for node in std::mem::take(&mut mailbox.reloading_nodes) {
            let machine = self.find_running_machine(name, node);
            let reload = machine.and_then(|machine| self.programs[&machine].reload.as_ref());
            reload.inspect(|reload| reload.notify_one());
        }
        mailbox.stopping_nodes.retain(|node| {
            let machine = self.find_running_machine(name, *node);
            machine.inspect(|machine| self.programs[machine].stop.notify_waiters()).is_some()
        });
        for node in nodes.expect("the bundle can be listed") {
            let machine = self.find_running_machine(name, node);
            let role = machine.and_then(|id| self.observations.lock().roles.get(&id).copied());
            let is_leader = matches!(role, Some(ObservedRole::Leader { .. }));
            *mailbox.cpu_times_ms.entry(node).or_default() +=
                if is_leader { LEADER_CPU_MS } else { OTHER_CPU_MS };
            if machine.is_none() && !CLIENTS.contains(&node) {
                self.start_node(name, node);
            }
        }
        *mailbox.cpu_times_ms.entry(OVERLOAD_NODE).or_default() +=
            if is_overloaded { OVERLOAD_CPU_MS } else { 0 };
    }

    /// Returns whether another host has the data of a replica that has caught up, with at least the
    /// incarnation that `machine` has.
    fn has_caught_up_successor(&self, node: NodeId, machine: MachineId) -> bool {
        let get_incarnation = |machine| self.get_record(machine).record.incarnation;
        let mut machines =
            self.hosts.by_name.values().filter_map(|host| host.node_machines.get(&node));
        machines.any(|&other| {
            other != machine
                && get_incarnation(other) >= get_incarnation(machine)
                && self.observations.lock().caught_up_machines.contains(&other)
        })
    }

    /// Requires that the replica runs on another host, and has caught up there.
    fn replace_data(&mut self, name: &'static str, node: NodeId, disk: Option<SimulatedDisk>) {
        let nodes_with_data = &mut self.get_host_mut(name).nodes_with_data;
        match disk {
            Some(_) => _ = nodes_with_data.insert(node),
            None if nodes_with_data.remove(&node) => {}
            None => return,
        }
        let machine = self.prepare_machine(name, node);
        assert!(
            node.get_group().is_none() || self.get_machine(node) != machine,
            "host {name} discards the latest data of {node}"
        );
        assert!(
            node.get_group().is_none() || self.has_caught_up_successor(node, machine),
            "host {name} discards the data of {node} before its replacement has caught up"
        );
        self.observations.lock().caught_up_machines.remove(&machine);
        let counter = if disk.is_some() { "placement: copies" } else { "placement: deletions" };
        self.observations.lock().counters.add_count(counter, 1);
        self.simulation.replace_disk(machine, &disk.unwrap_or_default());
    }

    /// Returns the host's machine for `node`. A new one is stopped.
    fn prepare_machine(&mut self, name: &'static str, node: NodeId) -> MachineId {
        let host = &self.hosts.by_name[name];
        if let Some(&machine) = host.node_machines.get(&node) {
            return machine;
        }
        let record = self.read_record(name, node);
        let config_path = layout::get_node_directory(&host.bundle, node).join(layout::CONFIG_FILE);
        let program = NodeProgram {
            record,
            config_path,
            object_store: self.get_object_store(node),
            stop: Arc::default(),
            reload: Some(Arc::default()),
            rollout: self.rollout.clone(),
        };
        let own_program = program.clone();
        let run = move |host| own_program.clone().run(host);
        let machine = self.simulation.add_machine(format!("{node}@{name}"), run);
        // As a real process, it fails if its directory leaves the bundle while it starts.
        self.simulation.allow_panics(machine, ["cannot start"]);
        self.simulation.fail_machine(machine, Failure::ProcessCrash);
        self.programs.insert(machine, program);
        self.get_host_mut(name).node_machines.insert(node, machine);
        self.block_host_links();
        machine
    }

    fn start_node(&mut self, name: &'static str, node: NodeId) {
        let (machine, record) = (self.prepare_machine(name, node), self.read_record(name, node));
        let directory = layout::get_node_directory(&self.hosts.by_name[name].bundle, node);
        let credential = read_key_file(&directory.join(layout::CREDENTIAL_FILE));
        // A real process exits if the bundle already has the record of its withheld replacement.
        if !credential.is_ok_and(|key| key.get_public_key() == record.record.credential) {
            return;
        }
        let incarnation = record.record.incarnation;
        let latest = self.machines.get(&node).map(|id| self.get_record(*id).record.incarnation);
        if latest.is_some_and(|latest| incarnation < latest) {
            self.observations.lock().counters.add_count("placement: starts after a replacement", 1);
        } else if self.machines.insert(node, machine) != Some(machine) {
            self.observations.lock().caught_up_machines.remove(&machine);
        }
        self.programs.get_mut(&machine).expect("the machine has a program").record = record;
        self.get_host_mut(name).nodes_with_data.insert(node);
        self.restart_machine(machine);
    }

    fn read_record(&self, name: &str, node: NodeId) -> SignedNodeRecord {
        let bundle = Deployment::open(&self.hosts.by_name[name].bundle);
        bundle.and_then(|bundle| bundle.get_record(node)).expect("the bundle has the node's record")
    }
}
