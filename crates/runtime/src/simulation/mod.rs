//! A deterministic simulation of machines, their disks and the network between them.
//!
//! Each machine runs one process at a time, in its own paused tokio runtime. The simulation steps
//! all processes through one tick after another on the calling thread, and delivers network
//! segments between ticks. A test injects faults between calls to [`Simulation::run_for`].
//!
//! A seed replays a run exactly if the processes take time and randomness only from `Host` and
//! tokio. Call the simulation from a plain `#[test]`, outside any tokio runtime.

mod disk;
mod host_load;
mod inode;
mod network;
mod object_store;
mod platform;
mod process;
mod running;

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use self::object_store::{ObjectStoreFault, SimulatedObjectStore};
pub use disk::SimulatedDisk;
use network::Network;
use parking_lot::Mutex;
use platform::ProcessContext;
use process::{Process, Program};
use rand::{RngExt, SeedableRng};
pub(crate) use running::get_running_host;
pub use running::{RunningProcess, get_running_process};

use crate::{File, FileSystem, Host, HostPage};

/// The same sequence on every platform and in every release of `rand`.
type Random = rand::rngs::Xoshiro256PlusPlus;
type SharedNetwork = Arc<Mutex<Network>>;

#[derive(Clone, Debug)]
pub struct SimulationSettings {
    /// The step of simulated time. A segment takes at least one tick. A longer tick is faster.
    pub tick_ms: u64,
    /// One-way delay of a segment.
    pub network_delay_ms: RangeInclusive<u64>,
    /// The delay before `run_blocking` starts its work.
    pub blocking_delay_ms: RangeInclusive<u64>,
    /// The delay before `run_blocking` returns, for each sync that its work made.
    pub sync_ms: RangeInclusive<u64>,
    pub start_unix_time_ms: u64,
    /// Whether each machine has a supervisor, whose memory lasts until a power loss.
    pub is_supervised: bool,
    /// Whether most transfer ids share their fingerprint with others.
    pub has_hash_collisions: bool,
    /// Whether a quarter of the epochs are stored as an overloaded sequencer stores them.
    pub has_uncompacted_epochs: bool,
    /// Replaces each destination's budget of returns.
    pub returns_per_second: Option<u16>,
}

impl Default for SimulationSettings {
    fn default() -> Self {
        Self {
            tick_ms: 1,
            network_delay_ms: 1..=5,
            blocking_delay_ms: 0..=2,
            sync_ms: 0..=4,
            start_unix_time_ms: 1_800_000_000_000,
            is_supervised: false,
            has_hash_collisions: false,
            has_uncompacted_epochs: false,
            returns_per_second: None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct MachineId(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The process's sockets are closed, and its unsynced writes stay in the page cache.
    ProcessCrash,
    /// Peers are not notified, and unsynced writes are dropped or torn.
    PowerLoss,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessStatus {
    Running,
    Paused,
    /// Stopped by an injected failure.
    Failed(Failure),
    /// The main future returned, and all other tasks were dropped.
    Exited,
    /// A task panicked, after `allow_panics`.
    Panicked,
}

struct Machine {
    name: Arc<str>,
    program: Box<Program>,
    process: Option<Process>,
    status: ProcessStatus,
    disk: SimulatedDisk,
    supervisor_memory: Option<Arc<dyn File>>,
    clock_offset_ms: Arc<AtomicI64>,
    /// Shared with the other machines of its host.
    host_page: Arc<Mutex<Arc<HostPage>>>,
    /// The process runs in one tick of this many.
    ticks_per_step: u64,
    /// Only the delays of `run_blocking` differ from the simulation's.
    settings: Arc<Mutex<SimulationSettings>>,
    /// What happens when the disk reaches its scheduled crash.
    scheduled_failure: Failure,
    /// A panic whose message contains one of these is a process crash.
    allowed_panics: Vec<&'static str>,
}

pub struct Simulation {
    seed: u64,
    settings: SimulationSettings,
    random: Random,
    network: SharedNetwork,
    machines: Vec<Machine>,
    host_pages: Vec<Arc<HostPage>>,
}

impl Simulation {
    pub fn new(seed: u64, settings: SimulationSettings) -> Self {
        assert!(settings.tick_ms > 0, "SimulationSettings::tick_ms must be positive");
        let mut random = Random::seed_from_u64(seed);
        let network =
            Network::new(Random::from_rng(&mut random), settings.network_delay_ms.clone());
        let network = Arc::new(Mutex::new(network));
        Self { seed, settings, random, network, machines: Vec::new(), host_pages: Vec::new() }
    }

    /// Adds a machine with an empty disk, and starts `program` on it. Each restart calls `program`
    /// again. The process exits when its future returns. It may listen on any unused address.
    pub fn add_machine<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        name: impl Into<String>,
        program: impl Fn(Host) -> F + 'static,
    ) -> MachineId {
        let machine = MachineId(self.machines.len());
        let host_page = Arc::new(HostPage::create_private());
        self.host_pages.push(host_page.clone());
        self.machines.push(Machine {
            name: name.into().into(),
            program: Box::new(move |host| Box::pin(program(host))),
            process: None,
            status: ProcessStatus::Exited,
            disk: SimulatedDisk::default(),
            supervisor_memory: None,
            clock_offset_ms: Arc::default(),
            host_page: Arc::new(Mutex::new(host_page)),
            ticks_per_step: 1,
            settings: Arc::new(Mutex::new(self.settings.clone())),
            scheduled_failure: Failure::PowerLoss,
            allowed_panics: Vec::new(),
        });
        self.restart_process(machine);
        machine
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Runs until `condition` holds, checked at every tick. Returns false after `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let deadline = self.get_elapsed() + timeout;
        while !condition(self) {
            if self.get_elapsed() >= deadline {
                return false;
            }
            self.run_tick();
        }
        true
    }

    pub fn get_elapsed(&self) -> Duration {
        Duration::from_millis(self.network.lock().now_ms)
    }

    /// Returns a hash of the time, order and size of every delivery and blocking job so far.
    pub fn get_trace_hash(&self) -> u64 {
        self.network.lock().trace_hash
    }

    /// Draws a seeded number, for choosing faults.
    pub fn draw_random(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.random.random_range(range)
    }

    pub fn get_status(&self, machine: MachineId) -> ProcessStatus {
        self.machines[machine.0].status
    }

    /// Applies `failure` now. A machine whose process has already stopped can still lose power.
    pub fn fail_machine(&mut self, machine: MachineId, failure: Failure) {
        self.stop_process(machine, ProcessStatus::Failed(failure));
    }

    /// Applies `failure` once `operation_count` more disk operations have taken effect, for example
    /// between a write and its sync. From that moment the process can reach neither the disk nor
    /// the network, but it can write to memory shared with the test until the tick ends.
    pub fn schedule_failure(&mut self, machine: MachineId, failure: Failure, operation_count: u64) {
        self.machines[machine.0].scheduled_failure = failure;
        self.machines[machine.0].disk.schedule_crash(operation_count);
    }

    /// Starts the machine's program again. A process that still exists crashes first.
    pub fn restart_process(&mut self, id: MachineId) {
        self.fail_machine(id, Failure::ProcessCrash);
        self.network.lock().powered_off_machines.remove(&id);
        let now_ms = self.network.lock().now_ms;
        let machine = &mut self.machines[id.0];
        if self.settings.is_supervised && machine.supervisor_memory.is_none() {
            machine.supervisor_memory = SimulatedDisk::default().create("memory".as_ref()).ok();
        }
        let context = ProcessContext {
            machine: id,
            name: machine.name.clone(),
            network: self.network.clone(),
            disk: machine.disk.clone(),
            supervisor_memory: machine.supervisor_memory.clone(),
            settings: machine.settings.clone(),
            clock_offset_ms: machine.clock_offset_ms.clone(),
            host_page: machine.host_page.clone(),
            random: Mutex::new(Random::from_rng(&mut self.random)),
            is_stopped: AtomicBool::new(false),
            panic_message: OnceLock::new(),
        };
        let process = Process::start(context, &machine.program, self.random.random(), now_ms);
        (machine.process, machine.status) = (Some(process), ProcessStatus::Running);
    }

    /// Pauses or resumes a process, like `SIGSTOP` and `SIGCONT`: its clocks keep advancing, and
    /// its machine keeps accepting connections and data. A stopped process is not affected.
    pub fn set_paused(&mut self, machine: MachineId, is_paused: bool) {
        let machine = &mut self.machines[machine.0];
        if machine.process.is_some() {
            machine.status = if is_paused { ProcessStatus::Paused } else { ProcessStatus::Running };
        }
    }

    /// Resumes a paused process whose monotonic clock stood still meanwhile, as that of a suspended
    /// virtual machine does. Its timeouts and leases have not expired.
    pub fn resume_from_suspension(&mut self, id: MachineId) {
        let now_ms = self.network.lock().now_ms;
        if let Some(process) = &mut self.machines[id.0].process {
            process.skip_time_until(now_ms);
        }
        self.set_paused(id, false);
    }

    /// Makes a panic on `machine` whose message contains one of `texts` a process crash, as a
    /// disk fault requires. Any other panic fails the simulation.
    pub fn allow_panics(
        &mut self,
        machine: MachineId,
        texts: impl IntoIterator<Item = &'static str>,
    ) {
        self.machines[machine.0].allowed_panics = texts.into_iter().collect();
    }

    pub fn set_clock_offset_ms(&mut self, machine: MachineId, offset_ms: i64) {
        self.machines[machine.0].clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    /// Moves the monotonic clock of the machine's process forward, and not its wall clock.
    pub fn jump_monotonic_clock(&mut self, machine: MachineId, distance: Duration) {
        if let Some(process) = &mut self.machines[machine.0].process {
            process.clock_jump += distance;
        }
    }

    /// Replaces [`SimulationSettings::sync_ms`] for the machine's later syncs.
    pub fn set_sync_ms(&mut self, machine: MachineId, sync_ms: RangeInclusive<u64>) {
        self.machines[machine.0].settings.lock().sync_ms = sync_ms;
    }

    /// Replaces [`SimulationSettings::blocking_delay_ms`] for the machine's later jobs.
    pub fn set_blocking_delay_ms(&mut self, machine: MachineId, delay_ms: RangeInclusive<u64>) {
        self.machines[machine.0].settings.lock().blocking_delay_ms = delay_ms;
    }

    /// Returns the machine's disk. The handle refers to it only until the next failure or restart.
    pub fn get_disk(&self, machine: MachineId) -> &SimulatedDisk {
        &self.machines[machine.0].disk
    }

    /// Crashes the process and installs a copy of `disk`: an earlier `SimulatedDisk::copy` for a
    /// rollback, or `SimulatedDisk::default()` for an empty disk.
    pub fn replace_disk(&mut self, machine: MachineId, disk: &SimulatedDisk) {
        self.fail_machine(machine, Failure::ProcessCrash);
        self.machines[machine.0].disk = disk.copy();
    }

    /// Blocks traffic from `sources` to `destinations`, in that direction only.
    pub fn block_links(&mut self, sources: &[MachineId], destinations: &[MachineId]) {
        let mut network = self.network.lock();
        for source in sources {
            let others = destinations.iter().filter(|destination| *destination != source);
            network.blocked_links.extend(others.map(|destination| (*source, *destination)));
        }
    }

    /// Blocks traffic in both directions between `side` and every other machine.
    pub fn partition_machines(&mut self, side: &[MachineId]) {
        let machines = (0..self.machines.len()).map(MachineId);
        let others: Vec<_> = machines.filter(|machine| !side.contains(machine)).collect();
        self.block_links(side, &others);
        self.block_links(&others, side);
    }

    pub fn heal_network(&mut self) {
        self.network.lock().blocked_links.clear();
    }

    /// Holds for `duration` what `source` sends to `destination` on the connections that exist now.
    /// Later connections are not affected, so a resent request overtakes the first one.
    pub fn delay_connections(
        &mut self,
        source: MachineId,
        destination: MachineId,
        duration: Duration,
    ) {
        self.network.lock().delay_connections(source, destination, duration.as_millis() as u64);
    }

    /// Limits the rate at which each connection delivers to `machine`. `bytes_per_ms` is at least 1.
    pub fn limit_receive_rate(&mut self, machine: MachineId, bytes_per_ms: u64) {
        self.network.lock().receive_rates.insert(machine, bytes_per_ms);
    }

    /// Returns how much has been delivered at a limited rate.
    pub fn count_limited_bytes(&self) -> u64 {
        self.network.lock().limited_bytes
    }

    pub fn reset_connections(&mut self, machine: MachineId) {
        self.network.lock().reset_connections(machine);
    }

    fn run_tick(&mut self) {
        let mut network = self.network.lock();
        network.deliver_due_segments();
        let (start_ms, end_ms) = (network.now_ms, network.now_ms + self.settings.tick_ms);
        drop(network);
        self.advance_host_pages(start_ms, end_ms);
        for index in 0..self.machines.len() {
            let machine = &mut self.machines[index];
            if !(start_ms / self.settings.tick_ms).is_multiple_of(machine.ticks_per_step) {
                continue;
            }
            let (ProcessStatus::Running, Some(process)) = (machine.status, &mut machine.process)
            else {
                continue;
            };
            let panic_message = process.run_step(start_ms, end_ms);
            let status = if machine.disk.has_crashed() {
                ProcessStatus::Failed(machine.scheduled_failure)
            } else if let Some(message) = panic_message {
                let (name, seed) = (&machine.name, self.seed);
                let is_allowed = machine.allowed_panics.iter().any(|text| message.contains(text));
                assert!(is_allowed, "{name} panicked at {start_ms} ms, seed={seed}: {message}");
                ProcessStatus::Panicked
            } else if process.has_exited() {
                ProcessStatus::Exited
            } else {
                continue;
            };
            self.stop_process(MachineId(index), status);
        }
        self.network.lock().now_ms = end_ms;
    }

    fn stop_process(&mut self, id: MachineId, status: ProcessStatus) {
        let machine = &mut self.machines[id.0];
        let has_power = status != ProcessStatus::Failed(Failure::PowerLoss);
        // The disk is copied first, so that nothing that a destructor writes reaches it.
        machine.disk = match has_power {
            true => machine.disk.copy(),
            false => machine.disk.copy_after_power_loss(self.random.random()),
        };
        (machine.process, machine.status) = (None, status);
        let mut network = self.network.lock();
        network.close_machine(id, has_power);
        if !has_power {
            machine.supervisor_memory = None;
            network.powered_off_machines.insert(id);
        }
    }
}
