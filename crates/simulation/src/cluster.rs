//! A running simulated network: its machines, and the tasks that a test runs on its clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_node::FIRST_INCARNATION;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{GroupId, NodeId, REPLICA_COUNT, SignedNodeRecord};
use buttonwood_replication::initialize_group;
use buttonwood_runtime::BoxFuture;
use buttonwood_runtime::simulation::{MachineId, ProcessStatus, Simulation};
use buttonwood_transport::testing::{TestNetwork, list_replicas};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tracing::subscriber::DefaultGuard;

use crate::history::History;
use crate::network::Network;
use crate::node::NodeProgram;
use crate::observer::{Observations, ObservedRole, Observer};
use crate::{Client, Configuration, Counters};

/// Two, so that one can be cut off together with a stale leader.
pub(crate) const GATEWAYS: [NodeId; 2] = [NodeId::Gateway(0), NodeId::Gateway(1)];
/// The simulated time within which a healthy network finishes any task.
const TASK_TIMEOUT: Duration = Duration::from_secs(120);

type Job = Box<dyn FnOnce(Client) -> BoxFuture<'static, ()> + Send>;

/// The result of a client's task, once it has finished.
pub struct Task<T>(Arc<Mutex<Option<T>>>);

impl<T> Task<T> {
    pub fn is_finished(&self) -> bool {
        self.0.lock().is_some()
    }
}

pub struct Cluster {
    pub simulation: Simulation,
    pub(crate) network: Arc<Network>,
    pub(crate) history: Arc<Mutex<History>>,
    pub(crate) observations: Arc<Mutex<Observations>>,
    /// Every machine, those of replaced incarnations included.
    pub(crate) programs: BTreeMap<MachineId, NodeProgram>,
    /// The machine of each node's latest incarnation.
    machines: BTreeMap<NodeId, MachineId>,
    issued: TestNetwork,
    clients: BTreeMap<NodeId, mpsc::UnboundedSender<Job>>,
    _observer: DefaultGuard,
}

impl Cluster {
    /// Starts every node, initializes the groups, and returns once each has a leader.
    pub fn start(configuration: Configuration) -> Self {
        let observations = Arc::<Mutex<Observations>>::default();
        let log_level = configuration.log_level;
        let observer = Observer { observations: observations.clone(), log_level };
        let simulation = Simulation::new(configuration.seed, configuration.simulation.clone());
        let network = Arc::new(Network::new(configuration));
        let issued = TestNetwork::new(network.id, derive_key("operator", 0));
        let mut cluster = Self {
            simulation,
            network,
            history: Arc::default(),
            observations,
            programs: BTreeMap::new(),
            machines: BTreeMap::new(),
            issued,
            clients: BTreeMap::new(),
            _observer: tracing::subscriber::set_default(observer),
        };
        let nodes = cluster.list_servers().into_iter().chain(GATEWAYS).chain([NodeId::Operator]);
        for node in nodes {
            cluster.add_machine(node);
        }
        cluster.publish_records();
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
        });
        for group in self.list_groups() {
            self.wait_for_leader(group);
        }
    }

    /// Starts the next incarnation of `node` on a new machine with an empty disk. The earlier one
    /// keeps running. The files of its peers lack the new record until [`Self::publish_records`].
    pub(crate) fn add_machine(&mut self, node: NodeId) -> MachineId {
        let previous = self.issued.records.get(&node);
        let incarnation =
            previous.map_or(FIRST_INCARNATION, |signed| signed.record.incarnation + 1);
        let name = format!("{node}.{incarnation}");
        let program = NodeProgram {
            network: self.network.clone(),
            record: self.issued.add_node(node, incarnation, &format!("{name}:7000")),
            records: Arc::default(),
            stop: Arc::new(Notify::new()),
        };
        let machine = match (node, program.clone()) {
            (NodeId::Operator | NodeId::Gateway(_), program) => self.add_client(name, program),
            (_, program) => {
                self.simulation.add_machine(name, move |host| program.clone().run(host))
            }
        };
        self.programs.insert(machine, program);
        self.machines.insert(node, machine);
        for (other, program) in &self.programs {
            if *other == machine || program.record.record.node.get_group() != node.get_group() {
                *program.records.lock() = self.issued.clone();
            }
        }
        machine
    }

    fn add_client(&mut self, name: String, program: NodeProgram) -> MachineId {
        let (sender, jobs) = mpsc::unbounded_channel::<Job>();
        self.clients.insert(program.record.record.node, sender);
        let state = Mutex::new(Some((program, jobs, self.history.clone())));
        self.simulation.add_machine(name, move |host| {
            let (program, mut jobs, history) = state.lock().take().expect("no client restarts");
            async move {
                let endpoint = program.create_context(host).await.endpoint;
                let client = Client::new(endpoint, program.network, history);
                while let Some(job) = jobs.recv().await {
                    tokio::spawn(job(client.clone()));
                }
            }
        })
    }

    /// Writes the latest records to the file of every machine.
    pub(crate) fn publish_records(&mut self) {
        for program in self.programs.values() {
            *program.records.lock() = self.issued.clone();
        }
    }

    /// Starts `run` on `node`, which is the operator or a gateway.
    pub fn spawn_task<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        node: NodeId,
        run: impl FnOnce(Client) -> F + Send + 'static,
    ) -> Task<T> {
        let result = Arc::new(Mutex::new(None));
        let task = Task(result.clone());
        let job: Job = Box::new(move |client| {
            Box::pin(async move {
                let output = run(client).await;
                *result.lock() = Some(output);
            })
        });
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
        while !condition(self) {
            if self.simulation.get_elapsed() >= deadline {
                let halts = self.list_halts();
                let halt = halts.last().map_or(String::new(), |halt| format!("; {halt}"));
                panic!("liveness: {description} took more than {TASK_TIMEOUT:?}{halt}");
            }
            self.run_tick();
        }
    }

    pub(crate) fn run_tick(&mut self) {
        let tick_ms = self.network.configuration.simulation.tick_ms;
        self.simulation.run_for(Duration::from_millis(tick_ms));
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
        (0..self.network.configuration.checker_count).map(NodeId::Checker).collect()
    }

    /// Lists every node except the clients.
    pub fn list_servers(&self) -> Vec<NodeId> {
        let replicas = self.list_groups().into_iter().flat_map(list_replicas);
        let relayers = (0..self.network.configuration.relayer_count).map(NodeId::Relayer);
        replicas.chain(self.list_checkers()).chain(relayers).collect()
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
