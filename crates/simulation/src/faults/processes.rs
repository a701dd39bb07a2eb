//! Faults of processes and machines: crashes, power losses, pauses and wrong clocks.

use std::ops::RangeInclusive;
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_runtime::simulation::{Failure, MachineId, ProcessStatus};
use buttonwood_transport::testing::list_replicas;
use rand::RngExt;

use super::partitions::list_both_directions;
use super::{FaultInjector, STEP_TIMEOUT_MS};
use crate::cluster::CLIENTS;
use crate::configuration::choose;

const OUTAGE_SECONDS: RangeInclusive<u64> = 30..=180;
/// About the disk operations of one flush or snapshot.
const MAX_OPERATIONS_BEFORE_CRASH: u64 = 24;

impl FaultInjector<'_> {
    /// Schedules a restart of each server that has stopped, as a supervisor would.
    pub(super) fn schedule_restarts(&mut self) {
        for machine in self.cluster.list_machines(&self.cluster.list_servers()) {
            let status = self.cluster.simulation.get_status(machine);
            if !self.has_stopped(machine) || !self.restarting.insert(machine) {
                continue;
            }
            if status == ProcessStatus::Panicked {
                self.record_fault("stop on a full disk");
            }
            self.schedule_undo(move |injector| {
                injector.restarting.remove(&machine);
                if injector.has_stopped(machine) {
                    injector.restart_machine(machine);
                }
            });
        }
    }

    fn has_stopped(&self, machine: MachineId) -> bool {
        let status = self.cluster.simulation.get_status(machine);
        !matches!(status, ProcessStatus::Running | ProcessStatus::Paused)
    }

    pub(super) fn restart_machine(&mut self, machine: MachineId) {
        let record = &self.cluster.get_record(machine).record;
        self.cluster.log_action(format_args!("starting {}.{}", record.node, record.incarnation));
        self.cluster.restart_machine(machine);
    }

    pub(super) fn draw_failure(&mut self) -> Failure {
        choose(&mut self.random, &[Failure::ProcessCrash, Failure::PowerLoss])
    }

    pub(super) fn crash_server(&mut self) {
        let (machine, failure) = (self.draw_server(), self.draw_failure());
        self.cluster.simulation.fail_machine(machine, failure);
    }

    /// The crash may also hit the recovery after a restart.
    pub(super) fn schedule_crash(&mut self) {
        let (machine, failure) = (self.draw_server(), self.draw_failure());
        if self.random.random_ratio(1, 4) {
            self.restart_machine(machine);
        }
        let operation_count = self.random.random_range(0..=MAX_OPERATIONS_BEFORE_CRASH);
        self.cluster.simulation.schedule_failure(machine, failure, operation_count);
        self.schedule_undo(move |injector| {
            injector.cluster.simulation.get_disk(machine).schedule_crash(u64::MAX);
        });
    }

    pub(super) fn stop_server(&mut self) {
        let machine = self.draw_server();
        self.cluster.programs[&machine].stop.notify_waiters();
        self.schedule_undo(move |injector| injector.restart_machine(machine));
    }

    pub(super) fn crash_leaders(&mut self) {
        let groups = self.cluster.list_groups().into_iter();
        let leaders = Vec::from_iter(groups.filter_map(|group| self.cluster.find_leader(group)));
        self.fail_nodes(&leaders, Failure::ProcessCrash);
    }

    pub(super) fn cut_group_power(&mut self) {
        let group = self.draw_group();
        self.cluster.log_action(format_args!("  on {group}"));
        self.fail_nodes(&list_replicas(group), Failure::PowerLoss);
    }

    pub(super) fn cut_network_power(&mut self) {
        self.fail_nodes(&self.cluster.list_servers(), Failure::PowerLoss);
    }

    /// Every process is paused or loses power, the clients' too, and then runs again.
    pub(super) fn stop_network_for_minutes(&mut self) {
        if self.random.random_bool(0.5) {
            self.cut_network_power();
        }
        let mut machines = self.cluster.list_machines(&self.cluster.list_servers());
        machines.extend(self.cluster.list_machines(&CLIENTS));
        let simulation = &mut self.cluster.simulation;
        machines.retain(|machine| simulation.get_status(*machine) == ProcessStatus::Running);
        let duration = Duration::from_secs(self.random.random_range(OUTAGE_SECONDS));
        machines.iter().for_each(|machine| simulation.set_paused(*machine, true));
        simulation.run_for(duration);
        machines.iter().for_each(|machine| simulation.set_paused(*machine, false));
        self.outage_duration += duration;
        self.clock_faults.has_outage = true;
    }

    fn fail_nodes(&mut self, nodes: &[NodeId], failure: Failure) {
        for machine in self.cluster.list_machines(nodes) {
            self.cluster.simulation.fail_machine(machine, failure);
        }
    }

    pub(super) fn pause_server(&mut self) {
        let machine = self.draw_server();
        self.pause_machine(machine);
    }

    pub(super) fn pause_machine(&mut self, machine: MachineId) {
        self.cluster.simulation.set_paused(machine, true);
        self.schedule_undo(move |injector| injector.cluster.simulation.set_paused(machine, false));
    }

    /// The leader resumes after its successor has made progress, with its lease unexpired and its
    /// peers unreachable. Only ReadIndex then keeps it from answering from its old state.
    pub(super) fn suspend_leader(&mut self) {
        let Some((group, leader)) = self.draw_leader() else { return };
        let machine = self.cluster.get_machine(leader);
        let peers = self.cluster.list_machines(&list_replicas(group));
        let partition = self.block_links(list_both_directions(vec![machine], peers));
        self.cluster.simulation.set_paused(machine, true);
        let paused_at = self.get_elapsed();
        self.run_until(STEP_TIMEOUT_MS, |cluster| cluster.find_leader(group).is_some());
        self.run_up_to(2_000);
        self.cluster.log_action(format_args!("resuming {leader}"));
        self.cluster.simulation.resume_from_suspension(machine);
        if group == GroupId::Aggregator {
            self.clock_faults.suspension_ms += (self.get_elapsed() - paused_at).as_millis() as u64;
        }
        self.schedule_undo(move |injector| injector.unblock_links(partition));
    }
}
