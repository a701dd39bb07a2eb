//! Draws faults from the seed, within the fault model, and undoes each after a random time.

mod clocks;
mod delays;
mod disks;
mod forgery;
mod lying_chain;
mod object_store;
mod operator;
mod partitions;
mod processes;
mod sick_leaders;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId, ProtocolVersion, SecretKey};
use buttonwood_runtime::simulation::{MachineId, SimulatedDisk};
use buttonwood_transport::testing::list_replicas;
use rand::{RngExt, SeedableRng};

use self::disks::Corruption;
pub use self::forgery::forge_checkpoint;
pub use self::lying_chain::ReturnLie;
use self::operator::OperatorState;
use self::partitions::Links;
use crate::configuration::choose;
use crate::{ClockFaults, Cluster, Random, Task};

/// The longest wait for an election or a gate in the middle of a compound fault.
const STEP_TIMEOUT_MS: u64 = 4_000;

type Inject = fn(&mut FaultInjector);

/// Each fault's name, the weight with which it is drawn, and its function.
const FAULTS: &[(&str, usize, Inject)] = &[
    ("crash", 3, |injector| injector.crash_server()),
    ("crash between disk operations", 3, |injector| injector.schedule_crash()),
    ("planned stop", 1, |injector| injector.stop_server()),
    ("power loss of a group", 1, |injector| injector.cut_group_power()),
    ("power loss of the network", 1, |injector| injector.cut_network_power()),
    ("crash of every leader", 1, |injector| injector.crash_leaders()),
    ("pause", 3, |injector| injector.pause_server()),
    ("suspended leader", 3, |injector| injector.suspend_leader()),
    ("stalled disk of a leader", 1, |injector| injector.stall_leader_disk()),
    ("leader without the hub", 1, |injector| injector.isolate_leader_from_hub()),
    ("crash beside a lost replica", 2, |injector| injector.crash_beside_lost_replica()),
    ("wrong clock", 1, |injector| injector.skew_clock()),
    ("clocks seconds apart", 1, |injector| injector.spread_aggregator_clocks()),
    ("suspended aggregator", 1, |injector| injector.suspend_aggregator()),
    ("isolation", 3, |injector| injector.isolate_server()),
    ("stale leader with a client", 2, |injector| injector.isolate_leader_from_peers()),
    ("random partition", 2, |injector| injector.partition_randomly()),
    ("blocked pipeline step", 2, |injector| injector.block_pipeline_step()),
    ("connection reset", 1, |injector| injector.reset_connections()),
    ("full disk", 2, |injector| injector.fill_disk()),
    ("slow syncs in a group", 2, |injector| injector.delay_syncs()),
    ("corrupt stored byte", 3, |injector| injector.corrupt_stored_data()),
    ("unreadable unused log blocks", 1, |injector| injector.fail_unused_log_blocks()),
    ("disk loss", 3, |injector| injector.lose_any_disk()),
    ("disk loss beside a lagging peer", 2, |injector| injector.lose_acknowledged_entries()),
    ("disk loss beside a stale leader", 2, |injector| injector.lose_vote()),
    ("delayed connections", 3, |injector| injector.delay_connections()),
    ("outage of minutes", 1, |injector| injector.stop_network_for_minutes()),
    ("chain paused or closed in the registry", 1, |injector| injector.pause_chain()),
    ("quota change", 1, |injector| injector.change_quota()),
    ("outflow limit", 1, |injector| injector.limit_outflow()),
    ("replaced token authority", 1, |injector| injector.replace_token_authority()),
    ("token listing", 1, |injector| injector.list_token()),
    ("checker change", 1, |injector| injector.change_checkers()),
    ("forged claim before a key rotation", 1, |injector| injector.forge_claim()),
    ("key rotation", 4, |injector| injector.rotate_key()),
];

type Undo = Box<dyn FnOnce(&mut FaultInjector)>;

pub(crate) struct FaultInjector<'a> {
    cluster: &'a mut Cluster,
    random: Random,
    /// By due time, then by id.
    undos: BTreeMap<(Duration, u64), Undo>,
    next_id: u64,
    partitions: BTreeMap<u64, Links>,
    /// The stopped machines whose restart is scheduled.
    restarting: BTreeSet<MachineId>,
    /// The messages with which each machine's disk faults may stop its process.
    allowed_panics: BTreeMap<MachineId, BTreeSet<&'static str>>,
    backups: BTreeMap<NodeId, Vec<SimulatedDisk>>,
    /// For each group that has lost a disk, the task that ends when that replica has caught up.
    recoveries: BTreeMap<GroupId, Task<()>>,
    corruptions: Vec<Corruption>,
    lies: Vec<Task<Option<String>>>,
    /// Each group's last lost disk, unless it is in `last_copies`.
    lost_disks: BTreeMap<GroupId, (NodeId, SimulatedDisk)>,
    /// Each group's last lost disk that may have had the only intact copy of an entry.
    last_copies: BTreeMap<GroupId, (NodeId, SimulatedDisk)>,
    operator: OperatorState,
    clock_faults: ClockFaults,
    /// How much longer faults are injected, for the outages during which nothing ran.
    outage_duration: Duration,
}

impl<'a> FaultInjector<'a> {
    /// `aggregator_key` is `None` while the key of the genesis is current.
    pub fn new(cluster: &'a mut Cluster, aggregator_key: Option<SecretKey>) -> Self {
        let mut operator = OperatorState::default();
        operator.aggregator_key = aggregator_key;
        Self {
            random: Random::seed_from_u64(cluster.simulation.draw_random(0..=u64::MAX)),
            cluster,
            undos: BTreeMap::new(),
            next_id: 0,
            partitions: BTreeMap::new(),
            restarting: BTreeSet::new(),
            allowed_panics: BTreeMap::new(),
            backups: BTreeMap::new(),
            recoveries: BTreeMap::new(),
            corruptions: Vec::new(),
            lies: Vec::new(),
            lost_disks: BTreeMap::new(),
            last_copies: BTreeMap::new(),
            operator,
            clock_faults: ClockFaults::default(),
            outage_duration: Duration::ZERO,
        }
    }

    /// Each seed uses about half of the kinds of fault, so that some seeds repeat rare ones.
    pub fn inject_faults(&mut self, duration: Duration) {
        let enabled = FAULTS.iter().filter(|_| self.random.random_bool(0.5)).chain(&FAULTS[..1]);
        let faults = Vec::from_iter(enabled.flat_map(|fault| std::iter::repeat_n(fault, fault.1)));
        let max_gap_ms = choose(&mut self.random, &[600, 1_500, 3_000]);
        let deadline = self.get_elapsed() + duration;
        if self.cluster.network.configuration.protocol_version == ProtocolVersion::V1 {
            self.schedule_upgrades(duration);
        }
        if self.cluster.network.configuration.has_upgrade {
            self.schedule_rollout(duration);
        }
        loop {
            self.run_up_to(max_gap_ms);
            if self.get_elapsed() >= deadline + self.outage_duration {
                return;
            }
            self.take_backup();
            if self.cluster.network.configuration.has_object_store && self.random.random_bool(0.4) {
                self.impair_object_store();
            }
            if self.cluster.network.configuration.has_returns && self.random.random_bool(0.4) {
                self.lie_about_returns();
            }
            let (name, _, inject) = choose(&mut self.random, &faults);
            self.record_fault(name);
            inject(self);
        }
    }

    /// Undoes every fault. Replaced incarnations that are still running are left running.
    pub fn heal_cluster(mut self) -> ClockFaults {
        self.cluster.log_action(format_args!("healing"));
        self.undo_faults();
        self.return_last_copies();
        self.undo_faults();
        self.finish_commands();
        for (group, task) in self.recoveries {
            self.cluster.wait_for_task(&format!("recovering a lost disk of {group}"), task);
        }
        for task in self.lies {
            self.cluster.wait_for_task("answering a lie", task);
        }
        self.clock_faults
    }

    fn undo_faults(&mut self) {
        // A restart also cancels a scheduled crash, and completes a planned stop.
        while let Some((_, undo)) = self.undos.pop_first() {
            undo(self);
            self.schedule_restarts();
        }
    }

    /// Runs until `condition` holds, at most for `timeout_ms`, and undoes the faults that are due.
    fn run_until(&mut self, timeout_ms: u64, mut condition: impl FnMut(&Cluster) -> bool) -> bool {
        let deadline = self.get_elapsed() + Duration::from_millis(timeout_ms);
        while !condition(self.cluster) {
            if self.get_elapsed() >= deadline {
                return false;
            }
            self.cluster.run_tick();
            self.schedule_restarts();
            self.start_next_command();
            let now = self.get_elapsed();
            while let Some(entry) = self.undos.first_entry().filter(|entry| entry.key().0 <= now) {
                entry.remove()(self);
            }
        }
        true
    }

    fn run_up_to(&mut self, max_ms: u64) {
        let duration_ms = self.random.random_range(0..=max_ms);
        self.run_until(duration_ms, |_| false);
    }

    /// Draws a duration that is below, near or well above the election timeout.
    fn draw_duration_ms(&mut self) -> u64 {
        let max_ms = choose(&mut self.random, &[100, 1_000, 3_000, 3_000, 6_000]);
        self.random.random_range(0..=max_ms)
    }

    fn schedule_undo(&mut self, undo: impl FnOnce(&mut FaultInjector) + 'static) {
        let delay_ms = self.draw_duration_ms();
        self.schedule_after(delay_ms, undo);
    }

    fn schedule_after(&mut self, delay_ms: u64, undo: impl FnOnce(&mut FaultInjector) + 'static) {
        let due_at = self.get_elapsed() + Duration::from_millis(delay_ms);
        let id = self.allocate_id();
        self.undos.insert((due_at, id), Box::new(undo));
    }

    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn get_elapsed(&self) -> Duration {
        self.cluster.simulation.get_elapsed()
    }

    fn record_fault(&self, name: &str) {
        self.cluster.observations.lock().counters.add_count(format!("fault: {name}"), 1);
        self.cluster.log_action(format_args!("{name}"));
    }

    fn draw_group(&mut self) -> GroupId {
        choose(&mut self.random, &self.cluster.list_groups())
    }

    fn draw_leader(&mut self) -> Option<(GroupId, NodeId)> {
        let group = self.draw_group();
        let leader = self.cluster.find_leader(group)?;
        self.cluster.log_action(format_args!("  on {leader}"));
        Some((group, leader))
    }

    /// Draws a replica of `group`: its leader in about half of the draws.
    fn draw_replica(&mut self, group: GroupId) -> NodeId {
        let leader = self.cluster.find_leader(group).filter(|_| self.random.random_ratio(1, 4));
        leader.unwrap_or_else(|| choose(&mut self.random, &list_replicas(group)))
    }

    fn draw_server(&mut self) -> MachineId {
        let group = self.draw_group();
        let node = match self.random.random_bool(0.5) {
            true => self.draw_replica(group),
            false => choose(&mut self.random, &self.cluster.list_servers()),
        };
        self.cluster.log_action(format_args!("  on {node}"));
        self.cluster.get_machine(node)
    }
}
