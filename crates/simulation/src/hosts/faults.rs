//! Draws changes of the placement from the seed, and faults during them. Every host returns, and one disk is lost.

use std::time::Duration;

use buttonwood_protocol::list_replicas;
use buttonwood_runtime::simulation::{Failure, ProcessStatus, SimulatedDisk};
use rand::{RngExt, SeedableRng};

use super::{Command, GATEWAY_HOST, HOST_NAMES};
use crate::configuration::choose;
use crate::{Cluster, Random};

const CHANGE_COUNT: usize = 2;
const MAX_FAULTS_PER_STEP: usize = 3;
/// Enough for the controller to find a host dead or overloaded, and to act.
const MAX_STEP_MS: u64 = 24_000;
/// Exceeds the time after which a host is dead.
const MAX_FAULT_MS: u64 = 9_000;

struct HostFaultInjector<'a> {
    cluster: &'a mut Cluster,
    random: Random,
    controller: Command,
}

/// Returns once every node is ready again.
pub(crate) fn inject_host_faults(cluster: &mut Cluster) {
    let random = Random::seed_from_u64(cluster.simulation.draw_random(0..=u64::MAX));
    let old_copy = cluster.copy_deployment("old-copy");
    let mut injector =
        HostFaultInjector { controller: cluster.start_controller(), cluster, random };
    for _ in 0..CHANGE_COUNT {
        let name = choose(&mut injector.random, &HOST_NAMES);
        match injector.random.random_range(0..6) {
            0 | 1 => injector.cut_host_power(name),
            2 => injector.isolate_host(name),
            3 | 4 => injector.apply_topology(Some(name)),
            _ => injector.overload_host(name),
        }
    }
    injector.apply_topology(None);
    injector.lose_disk_during_move();
    let HostFaultInjector { cluster, controller, .. } = injector;
    assert!(!controller.has_exited(cluster), "the controller has stopped");
    controller.kill(cluster);
    for text in ["rebuilding", "moving the sequencer"] {
        let count = controller.count_lines_with(text) as u64;
        cluster.observations.lock().counters.add_count(format!("placement: {text}"), count);
    }
    if cluster.network.configuration.seed % 2 == 1 {
        cluster.observations.lock().counters.add_count("fault: bundles copied again", 1);
        HOST_NAMES.into_iter().for_each(|name| drop(cluster.copy_bundle(name)));
    }
    // A controller that is restored from the first copy runs while the network settles.
    cluster.start_controller_on(&old_copy);
}

impl HostFaultInjector<'_> {
    fn record_fault(&self, name: &str) {
        self.cluster.observations.lock().counters.add_count(format!("fault: {name}"), 1);
        self.cluster.log_action(format_args!("{name}"));
    }

    fn run_up_to(&mut self, max_ms: u64) {
        self.cluster.run_for(Duration::from_millis(self.random.random_range(0..=max_ms)));
    }

    /// The host may return before, during or after its rebuild.
    fn cut_host_power(&mut self, name: &'static str) {
        self.record_fault("dead host");
        self.cluster.set_host_power(name, false);
        self.run_with_faults(None, Some(name));
        self.cluster.set_host_power(name, true);
    }

    /// Its nodes keep running beside their replacements.
    fn isolate_host(&mut self, name: &'static str) {
        self.record_fault("isolated host");
        self.cluster.isolate_hosts(&[name]);
        self.run_with_faults(None, None);
        self.cluster.isolate_hosts(&[]);
    }

    fn overload_host(&mut self, name: &'static str) {
        self.record_fault("overloaded host");
        self.cluster.set_host_overloaded(name, true);
        self.run_with_faults(None, None);
        self.cluster.set_host_overloaded(name, false);
    }

    fn apply_topology(&mut self, drained_host: Option<&'static str>) {
        self.record_fault(if drained_host.is_some() { "drained host" } else { "rebalancing" });
        let apply = self.cluster.start_apply(drained_host);
        self.run_with_faults(Some(&apply), None);
        self.cluster.wait_until("applying the topology", |cluster| apply.has_exited(cluster));
    }

    /// A peer loses its disk at or after the exit of a moved replica. Requires that every node is ready.
    fn lose_disk_during_move(&mut self) {
        let group = choose(&mut self.random, &self.cluster.list_groups());
        let mut peers = Vec::from_iter(list_replicas(group));
        let replica = peers.remove(self.random.random_range(0..peers.len()));
        let has_replica = |name: &&str| self.cluster.list_current_nodes(name).contains(&replica);
        let (name, old_machine) =
            (HOST_NAMES.into_iter().find(has_replica), self.cluster.get_machine(replica));
        let apply = self.cluster.start_apply(name);
        self.cluster.wait_until("stopping a moved replica", |cluster| {
            cluster.simulation.get_status(old_machine) != ProcessStatus::Running
        });
        let max_delay_ms = choose(&mut self.random, &[0, 1_500]);
        self.run_up_to(max_delay_ms);
        self.record_fault("lost disk during a move");
        let machine = self.cluster.get_machine(choose(&mut self.random, &peers));
        self.cluster.simulation.fail_machine(machine, Failure::PowerLoss);
        self.cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
        self.cluster.wait_until("applying the topology", |cluster| apply.has_exited(cluster));
    }

    fn run_with_faults(&mut self, apply: Option<&Command>, dead_host: Option<&str>) {
        let fault_count = self.random.random_range(0..=MAX_FAULTS_PER_STEP);
        let max_step_ms = if apply.is_some() { MAX_STEP_MS / 3 } else { MAX_STEP_MS };
        let max_gap_ms = max_step_ms / (fault_count as u64 + 1);
        for _ in 0..fault_count {
            self.run_up_to(max_gap_ms);
            self.inject_fault(apply, dead_host);
        }
        self.run_up_to(max_gap_ms);
    }

    fn inject_fault(&mut self, apply: Option<&Command>, dead_host: Option<&str>) {
        let name = choose(&mut self.random, &HOST_NAMES);
        match (self.random.random_range(0..6), apply) {
            (0 | 1, Some(apply)) => {
                self.record_fault("killed apply");
                apply.restart(self.cluster);
            }
            (0 | 1, None) => {
                self.record_fault("killed controller");
                self.controller.restart(self.cluster);
            }
            (2, _) => {
                self.record_fault("partitioned controller");
                let mut names = Vec::from_iter(HOST_NAMES.into_iter().chain([GATEWAY_HOST]));
                let kept_ratio = choose(&mut self.random, &[0.3, 1.0]);
                names.retain(|_| self.random.random_bool(kept_ratio));
                self.cluster.separate_controller_from(&names);
                self.run_up_to(MAX_FAULT_MS);
                self.cluster.separate_controller_from(&[]);
            }
            (3, _) if dead_host != Some(name) => {
                self.record_fault("power loss of a host");
                self.cluster.set_host_power(name, false);
                self.run_up_to(MAX_FAULT_MS);
                self.cluster.set_host_power(name, true);
            }
            _ => {
                self.record_fault("crash");
                let node = choose(&mut self.random, &self.cluster.list_servers());
                let machine = self.cluster.get_machine(node);
                self.cluster.simulation.fail_machine(machine, Failure::ProcessCrash);
            }
        }
    }
}
