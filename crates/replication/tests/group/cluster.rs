//! A simulated group of three replicas and an operator.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId, PublicKey, SecretKey};
use buttonwood_replication::{
    AdminError, BackupChunk, BackupStream, NotLeader, Replica, ReplicaStatus, ReplicationSettings,
    Role, get_replica_status, import_backup, initialize_group,
};
use buttonwood_runtime::simulation::{
    Failure, MachineId, ProcessStatus, SimulatedDisk, SimulatedObjectStore, Simulation,
    SimulationSettings,
};
use buttonwood_storage::{DataDirectory, DirectoryIdentity};
use buttonwood_transport::Endpoint;
use buttonwood_transport::testing::TestNetwork;
use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::history::{History, build_command, fetch_ids, load_history};

pub const GROUP: GroupId = GroupId::Aggregator;
/// Simulated time.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// What a running process exposes to the test.
type Slot<T> = Arc<Mutex<Option<(T, Handle)>>>;

pub struct Cluster {
    pub simulation: Simulation,
    /// Replicas 0 to 2, then their replacements.
    pub machines: Vec<MachineId>,
    /// The id of each acknowledged command, by position.
    pub acknowledged: Arc<Mutex<BTreeMap<u64, u64>>>,
    pub initialization_check: Arc<Mutex<Result<(), String>>>,
    /// By replica index, the store that its next start gets.
    pub object_stores: Arc<Mutex<[Option<SimulatedObjectStore>; 3]>>,
    /// What each replica's registry lists from its next start on.
    pub aggregator_keys: Arc<Mutex<Vec<PublicKey>>>,
    /// Whether a replica that starts waits for its address, which a clone may have.
    pub has_clones: Arc<Mutex<bool>>,
    /// By replica index, whether its next start runs the next release.
    pub is_upgraded: Arc<Mutex<[bool; 3]>>,
    replicas: Vec<Slot<Replica<History>>>,
    operator: Slot<Endpoint>,
    network: TestNetwork,
    settings: ReplicationSettings,
    last_command_id: u64,
}

pub fn get_node_id(index: usize) -> NodeId {
    NodeId::Replica { group: GROUP, index: index as u8 }
}

/// Settings under which a few commands cause flushes, purges and snapshots.
pub fn build_small_settings() -> ReplicationSettings {
    let defaults = ReplicationSettings::default();
    ReplicationSettings {
        flush_interval_bytes: 8000,
        min_flush_interval_ms: 0,
        retained_log_bytes: 4000,
        ..defaults
    }
}

impl Cluster {
    pub fn start(seed: u64, timing: SimulationSettings, settings: ReplicationSettings) -> Self {
        let mut network = TestNetwork::default();
        network.add_node(NodeId::Operator, 0, "operator:1");
        for index in 0..3 {
            network.add_node(get_node_id(index), 0, &format!("replica-{index}:1"));
        }
        let mut cluster = Self {
            simulation: Simulation::new(seed, timing),
            machines: Vec::new(),
            acknowledged: Arc::default(),
            initialization_check: Arc::new(Mutex::new(Ok(()))),
            object_stores: Arc::default(),
            aggregator_keys: Arc::default(),
            has_clones: Arc::default(),
            is_upgraded: Arc::default(),
            replicas: Vec::new(),
            operator: Slot::default(),
            network: network.clone(),
            settings,
            last_command_id: 0,
        };
        (0..3).for_each(|index| cluster.add_replica(index));
        let slot = cluster.operator.clone();
        cluster.simulation.add_machine("operator", move |host| {
            let (network, slot) = (network.clone(), slot.clone());
            async move {
                let endpoint = network.build_endpoint(host, NodeId::Operator);
                *slot.lock().unwrap() = Some((endpoint, Handle::current()));
                std::future::pending().await
            }
        });
        cluster.run_for_ms(1);
        cluster
    }

    /// Returns a group that replica 0 leads.
    pub fn start_initialized(seed: u64, settings: ReplicationSettings) -> Self {
        Self::start_with_supervision(seed, settings, false)
    }

    pub fn start_with_supervision(
        seed: u64,
        settings: ReplicationSettings,
        is_supervised: bool,
    ) -> Self {
        let timing = SimulationSettings { is_supervised, ..SimulationSettings::default() };
        let mut cluster = Self::start(seed, timing, settings);
        cluster.initialize_group(0).unwrap();
        assert_eq!(cluster.wait_for_leader(&[0, 1, 2]), 0);
        cluster
    }

    fn add_replica(&mut self, index: usize) {
        let (node, slot) = (get_node_id(index), Slot::default());
        self.replicas.push(slot.clone());
        let check = self.initialization_check.clone();
        let inputs = (self.network.clone(), self.settings.clone(), slot, check);
        let (object_stores, is_upgraded) = (self.object_stores.clone(), self.is_upgraded.clone());
        let (aggregator_keys, has_clones) = (self.aggregator_keys.clone(), self.has_clones.clone());
        self.machines.push(self.simulation.add_machine(node.to_string(), move |host| {
            let store = object_stores.lock().unwrap()[index].clone();
            let host = host.with_object_store(store.map(|store| Arc::new(store) as _));
            let host =
                if is_upgraded.lock().unwrap()[index] { host.with_next_version() } else { host };
            let (network, settings, slot, check) = inputs.clone();
            *slot.lock().unwrap() = None;
            let aggregator_keys = aggregator_keys.lock().unwrap().clone();
            let has_clones = *has_clones.lock().unwrap();
            async move {
                let identity = DirectoryIdentity { network: network.network, node };
                let directory = DataDirectory::open(&host, "data", identity).unwrap();
                let endpoint = network.build_endpoint(host, node);
                endpoint.set_aggregator_keys(aggregator_keys.into());
                let address = network.records[&node].record.address.clone();
                if let Err(error) = endpoint.listen(&address).await {
                    assert!(has_clones, "cannot listen on {address}: {error}");
                    // A clone takes the address when its original has stopped.
                    let endpoint = endpoint.clone();
                    tokio::spawn(async move {
                        while endpoint.listen(&address).await.is_err() {
                            tokio::time::sleep(Duration::from_millis(10)).await;
                        }
                    });
                }
                let replica =
                    Replica::start(&endpoint, directory, settings, load_history).await.unwrap();
                *slot.lock().unwrap() = Some((replica.clone(), Handle::current()));
                let check = move || std::future::ready(check.lock().unwrap().clone());
                tokio::select! {
                    biased;
                    () = replica.serve_admin(false, check) => {}
                    () = endpoint.get_host().wait_for_restart_request() => {}
                }
            }
        }));
    }

    /// Starts incarnation 1 of replica `index` on a new machine, whose number it returns. The
    /// other replicas' configurations keep the old record.
    pub fn add_replacement(&mut self, index: usize) -> usize {
        self.network.add_node(get_node_id(index), 1, &format!("replacement-{index}:1"));
        self.add_replica(index);
        self.machines.len() - 1
    }

    /// Starts a second process with incarnation 1 of replica `index`, as an older copy of the
    /// deployment issues it, and returns its machine's number.
    pub fn add_conflicting_replacement(&mut self, index: usize) -> usize {
        let (node, credential) = (get_node_id(index), SecretKey::from_seed([1; 32]));
        self.network.add_node_with_credential(
            node,
            1,
            &format!("conflicting-{index}:1"),
            credential,
        );
        self.add_replica(index);
        self.machines.len() - 1
    }

    /// Starts replica `index` on a new machine with `disk` and the latest records, and returns that
    /// machine's number.
    pub fn restart_with_latest_records(&mut self, index: usize, disk: &SimulatedDisk) -> usize {
        self.simulation.fail_machine(self.machines[index], Failure::PowerLoss);
        self.add_replica(index);
        let number = self.machines.len() - 1;
        self.simulation.replace_disk(self.machines[number], disk);
        self.simulation.restart_process(self.machines[number]);
        number
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        self.simulation.run_for(Duration::from_millis(duration_ms));
    }

    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.simulation.get_elapsed() + TIMEOUT;
        while !condition(self) {
            let roles: Vec<_> = (0..self.machines.len()).map(|at| self.get_role(at)).collect();
            assert!(self.simulation.get_elapsed() < deadline, "timed out with roles {roles:?}");
            self.run_for_ms(1);
        }
    }

    #[track_caller]
    pub fn wait_for_task<T>(&mut self, task: JoinHandle<T>) -> T {
        self.wait_until(|_| task.is_finished());
        task.now_or_never().unwrap().unwrap()
    }

    /// Returns `None` unless the machine's replica is running.
    pub fn get_role(&self, machine: usize) -> Option<Role> {
        let status = self.simulation.get_status(self.machines[machine]);
        let slot = self.replicas[machine].lock().unwrap();
        let (replica, _) = slot.as_ref().filter(|_| status == ProcessStatus::Running)?;
        Some(replica.watch_role().borrow().clone())
    }

    pub fn is_leader(&self, machine: usize) -> bool {
        matches!(self.get_role(machine), Some(Role::Leader { .. }))
    }

    #[track_caller]
    pub fn wait_for_leader(&mut self, candidates: &[usize]) -> usize {
        let find = |cluster: &Self| candidates.iter().copied().find(|at| cluster.is_leader(*at));
        self.wait_until(|cluster| find(cluster).is_some());
        find(self).unwrap()
    }

    pub fn spawn_on_replica<F: Future<Output: Send> + Send + 'static>(
        &self,
        machine: usize,
        operation: impl FnOnce(Replica<History>) -> F,
    ) -> JoinHandle<F::Output> {
        let (replica, runtime) = self.replicas[machine].lock().unwrap().clone().unwrap();
        runtime.spawn(operation(replica))
    }

    pub fn spawn_on_operator<F: Future<Output: Send> + Send + 'static>(
        &self,
        operation: impl FnOnce(Endpoint) -> F,
    ) -> JoinHandle<F::Output> {
        let (endpoint, runtime) = self.operator.lock().unwrap().clone().unwrap();
        runtime.spawn(operation(endpoint))
    }

    pub fn run_on_operator<F: Future<Output: Send> + Send + 'static>(
        &mut self,
        operation: impl FnOnce(Endpoint) -> F,
    ) -> F::Output {
        self.wait_for_task(self.spawn_on_operator(operation))
    }

    pub fn initialize_group(&mut self, first_leader: u8) -> Result<(), AdminError> {
        self.run_on_operator(|operator| async move {
            initialize_group(&operator, GROUP, first_leader).await
        })
    }

    pub fn get_status(&mut self, index: usize) -> ReplicaStatus {
        self.run_on_operator(|operator| async move {
            get_replica_status(&operator, get_node_id(index)).await.unwrap()
        })
    }

    /// Returns a disk for replica `index`, restored from a backup that replica `source` sends now.
    pub fn restore_backup(&mut self, source: usize, index: usize) -> SimulatedDisk {
        let identity =
            DirectoryIdentity { network: self.network.network, node: get_node_id(index) };
        self.run_on_operator(|operator| async move {
            let mut stream =
                BackupStream::open(&operator, get_node_id(source), None).await.unwrap();
            let mut chunks = Vec::new();
            while chunks.last().and_then(BackupChunk::get_last_index).is_none() {
                chunks.push(stream.receive_chunk(0).await.unwrap());
            }
            let (disk, mut chunks) = (SimulatedDisk::default(), chunks.into_iter());
            let host = operator.get_host().clone().with_file_system(Arc::new(disk.clone()));
            let directory = DataDirectory::open(&host, "data", identity).unwrap();
            import_backup(&directory, || Ok(chunks.next().unwrap())).await.unwrap();
            disk
        })
    }

    pub fn spawn_proposal(
        &mut self,
        machine: usize,
        length: usize,
    ) -> JoinHandle<Result<(), NotLeader>> {
        self.last_command_id += 1;
        let (id, acknowledged) = (self.last_command_id, self.acknowledged.clone());
        self.spawn_on_replica(machine, |replica| async move {
            let position = replica.propose(build_command(id, length)).await?;
            let previous_id = acknowledged.lock().unwrap().insert(position, id);
            assert_eq!(previous_id, None, "position {position} was acknowledged twice");
            Ok(())
        })
    }

    #[track_caller]
    pub fn commit_commands(&mut self, machine: usize, command_count: usize) {
        for _ in 0..command_count {
            let task = self.spawn_proposal(machine, 1000);
            self.wait_for_task(task).unwrap();
        }
    }

    pub fn read_history(&mut self, machine: usize) -> Vec<u64> {
        self.wait_until(|cluster| cluster.get_role(machine).is_some());
        let read = |replica: Replica<History>| async move { fetch_ids(&replica).await.unwrap() };
        let task = self.spawn_on_replica(machine, read);
        self.wait_for_task(task)
    }

    /// Waits until `machines` have the same history, which must hold every acknowledged command.
    #[track_caller]
    pub fn assert_converged(&mut self, machines: &[usize]) {
        let mut leader = 0;
        self.wait_until(|cluster| {
            leader = cluster.wait_for_leader(machines);
            let task = cluster.spawn_proposal(leader, 100);
            cluster.wait_for_task(task).is_ok()
        });
        let expected = self.read_history(leader);
        for (position, id) in self.acknowledged.lock().unwrap().iter() {
            assert_eq!(expected.get(*position as usize), Some(id), "position {position}");
        }
        for machine in machines {
            self.wait_until(|cluster| {
                cluster.run_for_ms(50);
                let history = cluster.read_history(*machine);
                assert!(expected.starts_with(&history), "machine {machine} has diverged");
                history == expected
            });
        }
    }
}
