//! A running simulated network: its machines, and the tasks that a test runs on its clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_deployment::Operator;
use buttonwood_messages::ErrorCode;
use buttonwood_protocol::{GroupId, NodeId, NodeRecord, REPLICA_COUNT, SignedNodeRecord};
use buttonwood_replication::initialize_group;
use buttonwood_runtime::BoxFuture;
use buttonwood_runtime::simulation::{MachineId, ProcessStatus, SimulatedObjectStore, Simulation};
use buttonwood_transport::testing::list_replicas;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;
use tracing::subscriber::DefaultGuard;

use crate::client::create_operator_endpoint;
use crate::history::History;
use crate::hosts::Hosts;
use crate::network::Network;
use crate::node::{NodeProgram, Rollout};
use crate::observer::{Observations, ObservedRole, Observer};
use crate::{Client, Configuration, Counters};

/// The machines of the test's tasks. They have a gateway's credential, so that they can also call a
/// chosen replica. There are two, so that one can be cut off together with a stale leader.
pub(crate) const CLIENTS: [NodeId; 2] = [NodeId::Gateway(0), NodeId::Gateway(1)];
/// The gateways that serve the public API.
pub(crate) const GATEWAYS: [NodeId; 2] = [NodeId::Gateway(2), NodeId::Gateway(3)];
/// While a command runs, its new nodes are started at this interval.
const INSTALLATION_INTERVAL_MS: u64 = 200;
/// The simulated time within which a healthy network finishes any task.
pub(crate) const TASK_TIMEOUT: Duration = Duration::from_secs(120);

type Job = Box<dyn FnOnce(Client) -> BoxFuture<'static, ()> + Send>;

/// The result of a client's task, once it has finished.
pub struct Task<T>(Arc<Mutex<Option<T>>>);

impl<T> Default for Task<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> Clone for Task<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Task<T> {
    pub(crate) fn finish(&self, output: T) {
        *self.0.lock() = Some(output);
    }

    pub fn is_finished(&self) -> bool {
        self.0.lock().is_some()
    }
}

pub struct Cluster {
    pub simulation: Simulation,
    /// Unused unless the configuration has one. Each group's prefix is its name and a slash.
    pub object_store: SimulatedObjectStore,
    pub(crate) network: Arc<Network>,
    pub(crate) history: Arc<Mutex<History>>,
    pub(crate) observations: Arc<Mutex<Observations>>,
    /// The machine of every node except the operator, those of replaced incarnations included.
    pub(crate) programs: BTreeMap<MachineId, NodeProgram>,
    /// The machine of each node's latest incarnation.
    pub(crate) machines: BTreeMap<NodeId, MachineId>,
    /// Empty without a controller.
    pub(crate) hosts: Hosts,
    /// The operator's commands that may still add a node.
    pub(crate) commands: Vec<Task<()>>,
    pub(crate) rollout: Arc<Mutex<Rollout>>,
    clients: BTreeMap<NodeId, mpsc::UnboundedSender<Job>>,
    _observer: DefaultGuard,
}

impl Cluster {
    /// Starts every node, initializes the groups, and returns once each has a leader.
    pub fn start(configuration: Configuration) -> Self {
        let observations = Arc::<Mutex<Observations>>::default();
        let log_level = configuration.log_level;
        let observer = Observer { observations: observations.clone(), log_level };
        let mut simulation = Simulation::new(configuration.seed, configuration.simulation.clone());
        let network = Arc::new(generate_network(&mut simulation, configuration));
        let mut cluster = Self {
            simulation,
            object_store: SimulatedObjectStore::default(),
            network,
            history: Arc::default(),
            observations,
            programs: BTreeMap::new(),
            machines: BTreeMap::new(),
            hosts: Hosts::default(),
            commands: Vec::new(),
            rollout: Arc::default(),
            clients: BTreeMap::new(),
            _observer: tracing::subscriber::set_default(observer),
        };
        let operator = cluster.add_client(NodeId::Operator, None);
        cluster.machines.insert(NodeId::Operator, operator);
        cluster.start_new_nodes();
        if cluster.network.configuration.has_controller {
            cluster.start_hosts();
        }
        cluster.initialize_groups();
        cluster
    }

    fn initialize_groups(&mut self) {
        let groups = self.list_groups();
        let first_leader = (self.network.configuration.seed % u64::from(REPLICA_COUNT)) as u8;
        self.run_as_operator("initializing the groups", move |client| async move {
            for group in groups {
                let result = initialize_group(&client.endpoint, group, first_leader).await;
                result.unwrap_or_else(|error| panic!("cannot initialize {group}: {error}"));
            }
            let operator = Operator::new(&client.network.files.open_deployment());
            let operator = operator.expect("the operator's files are valid");
            let marked = operator.initialize_network(Instant::now() + TASK_TIMEOUT).await;
            marked.expect("every group is initialized");
        });
        for group in self.list_groups() {
            self.wait_for_leader(group);
        }
    }

    /// Starts each node and incarnation that the operator has issued on a new machine with an empty
    /// disk. An earlier incarnation keeps running.
    fn start_new_nodes(&mut self) {
        for record in self.network.files.open_deployment().list_records() {
            let (node, name) = (record.record.node, format_machine_name(&record.record));
            let is_running =
                |machine: &MachineId| self.get_record(*machine).record == record.record;
            let is_supervised =
                self.network.configuration.has_controller && !CLIENTS.contains(&node);
            if node == NodeId::Operator
                || is_supervised
                || self.machines.get(&node).is_some_and(is_running)
            {
                continue;
            }
            let config_path = self.network.files.install_bundle(node, &name);
            let object_store = self.get_object_store(node);
            let program = NodeProgram {
                record,
                config_path,
                object_store,
                stop: Arc::new(Notify::new()),
                reload: None,
                rollout: self.rollout.clone(),
            };
            let mock = self
                .network
                .configuration
                .mock_checker
                .filter(|_| matches!(node, NodeId::Checker(_)));
            let machine = match (CLIENTS.contains(&node), mock, program.clone()) {
                (true, _, program) => self.add_client(node, Some(program)),
                (false, Some(start_mock), program) => {
                    self.simulation.add_machine(name, move |host| {
                        let program = program.clone();
                        async move {
                            start_mock(program.start_endpoint(host).await);
                            std::future::pending().await
                        }
                    })
                }
                (false, None, program) => {
                    self.simulation.add_machine(name, move |host| program.clone().run(host))
                }
            };
            self.programs.insert(machine, program);
            self.machines.insert(node, machine);
        }
    }

    pub(crate) fn get_object_store(&self, node: NodeId) -> Option<SimulatedObjectStore> {
        let owner = match node {
            NodeId::Archiver => node.to_string(),
            _ => node
                .get_group()
                .filter(|_| self.network.configuration.has_object_store)?
                .to_string(),
        };
        Some(self.object_store.clone().with_prefix(format!("{owner}/")))
    }

    /// Copies its bundle to `machine` again, unless the bundle is that of its replacement by now.
    pub(crate) fn install_bundle(&self, machine: MachineId) {
        let (files, signed) = (&self.network.files, self.get_record(machine));
        let current = files.open_deployment().get_record(signed.record.node);
        if current.is_ok_and(|current| current.record == signed.record) {
            files.install_bundle(signed.record.node, &format_machine_name(&signed.record));
        }
    }

    /// The operator has no `program`.
    fn add_client(&mut self, node: NodeId, program: Option<NodeProgram>) -> MachineId {
        let (sender, jobs) = mpsc::unbounded_channel::<Job>();
        self.clients.insert(node, sender);
        let state = Mutex::new(Some((program, jobs, self.network.clone(), self.history.clone())));
        self.simulation.add_machine(format!("client as {node}"), move |host| {
            let (program, mut jobs, network, history) =
                state.lock().take().expect("no client restarts");
            async move {
                let endpoint = match &program {
                    Some(program) => program.start_endpoint(host).await.endpoint,
                    None => create_operator_endpoint(&network.files.open_deployment()),
                };
                let mut client = Client::new(endpoint, network, history);
                while let Some(job) = jobs.recv().await {
                    if program.is_none() {
                        client.reload_operator_files();
                    }
                    tokio::spawn(job(client.clone()));
                }
            }
        })
    }

    /// Starts `run` on `node`, which is the operator, gateway 0 or gateway 1.
    pub fn spawn_task<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        node: NodeId,
        run: impl FnOnce(Client) -> F + Send + 'static,
    ) -> Task<T> {
        let task = Task::default();
        let result = task.clone();
        let job: Job =
            Box::new(move |client| Box::pin(async move { result.finish(run(client).await) }));
        assert!(self.clients[&node].send(job).is_ok(), "client {node} is running");
        task
    }

    /// Runs the simulation until `task` finishes, and fails it after a timeout.
    pub fn wait_for_task<T>(&mut self, description: &str, task: Task<T>) -> T {
        self.wait_until(description, |_| task.is_finished());
        task.0.lock().take().expect("the task has finished")
    }

    pub fn run_as_operator<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        description: &str,
        run: impl FnOnce(Client) -> F + Send + 'static,
    ) -> T {
        self.wait_for_task(description, self.spawn_task(NodeId::Operator, run))
    }

    /// Runs the simulation until `condition` holds, and fails it after a timeout.
    pub fn wait_until(&mut self, description: &str, mut condition: impl FnMut(&Self) -> bool) {
        let deadline = self.simulation.get_elapsed() + TASK_TIMEOUT;
        /// One for a corrupt table, and one for a corrupt archive block that the rebuild has reused.
        const MAX_EXIT_COUNT: u32 = 2;
        let mut exit_counts = BTreeMap::new();
        while !condition(self) {
            if self.simulation.get_elapsed() >= deadline {
                let halts = self.list_halts();
                let halt = halts.last().map_or(String::new(), |halt| format!("; {halt}"));
                let last_error = self.history.lock().calls.iter().rev().find_map(|call| {
                    let error = call
                        .list_errors()
                        .into_iter()
                        .find(|error| error.code != ErrorCode::NotSequencer)?;
                    Some(format!("; the last error, of chain {}: {error}", call.chain))
                });
                let last_error = last_error.unwrap_or_default();
                panic!("liveness: {description} took more than {TASK_TIMEOUT:?}{halt}{last_error}");
            }
            self.run_tick();
            if self.network.configuration.has_controller {
                // The hosts' supervisors restart the nodes that are still in their bundles.
                continue;
            }
            // A corruption from an earlier fault can stop a process, which a supervisor restarts.
            for machine in self.list_machines(&self.list_servers()) {
                if self.simulation.get_status(machine) == ProcessStatus::Panicked {
                    let exit_count = exit_counts.entry(machine).or_insert(0);
                    *exit_count += 1;
                    assert!(
                        *exit_count <= MAX_EXIT_COUNT,
                        "{machine:?} keeps exiting while {description}"
                    );
                    self.restart_machine(machine);
                }
            }
        }
    }

    pub(crate) fn run_tick(&mut self) {
        let tick_ms = self.network.configuration.simulation.tick_ms;
        self.simulation.run_for(Duration::from_millis(tick_ms));
        let elapsed_ms = self.simulation.get_elapsed().as_millis() as u64;
        self.supervise_hosts();
        let is_due = elapsed_ms % INSTALLATION_INTERVAL_MS < tick_ms;
        if self.commands.iter().any(|command| is_due || command.is_finished()) {
            self.commands.retain(|command| !command.is_finished());
            self.start_new_nodes();
        }
    }

    pub fn wait_for_leader(&mut self, group: GroupId) -> NodeId {
        let description = format!("electing a leader of {group}");
        self.wait_until(&description, |cluster| cluster.find_leader(group).is_some());
        self.find_leader(group).expect("the group has a leader")
    }

    /// Returns the running replica that leads in the highest term.
    pub fn find_leader(&self, group: GroupId) -> Option<NodeId> {
        let get_term = |node| match self.get_role(node)? {
            ObservedRole::Leader { term } => Some((term, node)),
            _ => None,
        };
        list_replicas(group).into_iter().filter_map(get_term).max().map(|(_, node)| node)
    }

    /// Returns `None` unless the replica is running and has reported a role.
    pub(crate) fn get_role(&self, node: NodeId) -> Option<ObservedRole> {
        let machine = self.get_machine(node);
        let role = self.observations.lock().roles.get(&machine).copied();
        role.filter(|_| self.simulation.get_status(machine) == ProcessStatus::Running)
    }

    /// Starts the program of `machine` again. A process that still exists crashes first.
    pub fn restart_machine(&mut self, machine: MachineId) {
        self.observations.lock().roles.remove(&machine);
        self.simulation.restart_process(machine);
    }

    pub fn get_machine(&self, node: NodeId) -> MachineId {
        self.machines[&node]
    }

    pub fn list_machines(&self, nodes: &[NodeId]) -> Vec<MachineId> {
        nodes.iter().map(|node| self.get_machine(*node)).collect()
    }

    pub(crate) fn get_record(&self, machine: MachineId) -> &SignedNodeRecord {
        &self.programs[&machine].record
    }

    /// Lists the aggregator, and then the chains.
    pub fn list_groups(&self) -> Vec<GroupId> {
        let chains = self.network.list_chains().map(GroupId::Chain);
        [GroupId::Aggregator].into_iter().chain(chains).collect()
    }

    pub fn list_checkers(&self) -> Vec<NodeId> {
        self.machines.keys().copied().filter(|node| matches!(node, NodeId::Checker(_))).collect()
    }

    /// Lists every node except the clients.
    pub fn list_servers(&self) -> Vec<NodeId> {
        let replicas = self.list_groups().into_iter().flat_map(list_replicas);
        let relayers = (0..self.network.configuration.relayer_count).map(NodeId::Relayer);
        let archiver = self.network.configuration.has_archiver.then_some(NodeId::Archiver);
        replicas
            .chain(self.list_checkers())
            .chain(relayers)
            .chain(GATEWAYS)
            .chain(archiver)
            .collect()
    }

    /// Lists the message of each chain replica that has halted.
    pub fn list_halts(&self) -> Vec<String> {
        self.observations.lock().halts.clone()
    }

    pub fn get_counters(&self) -> Counters {
        self.observations.lock().counters.clone()
    }

    /// Prints an action of the test in a replay.
    pub(crate) fn log_action(&self, action: std::fmt::Arguments) {
        if self.network.configuration.log_level.is_some() {
            println!("{:>7} {:<24} {action}", self.simulation.get_elapsed().as_millis(), "*");
        }
    }
}

fn format_machine_name(record: &NodeRecord) -> String {
    format!("{}.{}", record.node, record.incarnation)
}

fn generate_network(simulation: &mut Simulation, configuration: Configuration) -> Network {
    let task = Task::default();
    let result = task.clone();
    simulation.add_machine("generator", move |_| {
        let (configuration, result) = (configuration.clone(), result.clone());
        async move { result.finish(Network::generate(configuration)) }
    });
    simulation.run_until(TASK_TIMEOUT, |_| task.is_finished());
    task.0.lock().take().expect("the generation does not wait")
}
