//! Faults of the network. The operator is never cut off, so it can observe every replica.

use buttonwood_protocol::GroupId;
use buttonwood_runtime::simulation::MachineId;
use buttonwood_transport::testing::list_replicas;
use rand::RngExt;

use super::FaultInjector;
use crate::cluster::{CLIENTS, GATEWAYS};
use crate::configuration::choose;

/// Pairs of sources and destinations between which traffic is blocked.
pub(super) type Links = Vec<(Vec<MachineId>, Vec<MachineId>)>;

pub(super) fn list_both_directions(left: Vec<MachineId>, right: Vec<MachineId>) -> Links {
    vec![(left.clone(), right.clone()), (right, left)]
}

impl FaultInjector<'_> {
    /// Returns the id with which to unblock `links`.
    pub(super) fn block_links(&mut self, links: Links) -> u64 {
        for (sources, destinations) in &links {
            self.cluster.simulation.block_links(sources, destinations);
        }
        let id = self.allocate_id();
        self.partitions.insert(id, links);
        id
    }

    pub(super) fn unblock_links(&mut self, id: u64) {
        self.cluster.log_action(format_args!("ending partition {id}"));
        self.partitions.remove(&id);
        self.cluster.simulation.heal_network();
        for (sources, destinations) in self.partitions.values().flatten() {
            self.cluster.simulation.block_links(sources, destinations);
        }
    }

    pub(super) fn block_temporarily(&mut self, links: Links) {
        let id = self.block_links(links);
        self.cluster.log_action(format_args!("  as partition {id}"));
        self.schedule_undo(move |injector| injector.unblock_links(id));
    }

    /// Blocks one direction or both.
    fn separate_machines(&mut self, left: Vec<MachineId>, right: Vec<MachineId>) {
        let mut links = list_both_directions(left, right);
        if self.random.random_ratio(1, 3) {
            links.remove(self.random.random_range(0..2));
        }
        self.block_temporarily(links);
    }

    fn list_partitionable_machines(&self) -> Vec<MachineId> {
        self.cluster.programs.keys().copied().collect()
    }

    pub(super) fn isolate_server(&mut self) {
        let machine = self.draw_server();
        self.separate_machines(vec![machine], self.list_partitionable_machines());
    }

    /// One client and one gateway reach only the old leader, and the others reach its successor.
    pub(super) fn isolate_leader_from_peers(&mut self) {
        let Some((group, leader)) = self.draw_leader() else { return };
        let peers = Vec::from_iter(list_replicas(group).into_iter().filter(|node| *node != leader));
        let side = self.cluster.list_machines(&[leader, CLIENTS[0], GATEWAYS[0]]);
        self.block_temporarily(list_both_directions(side, self.cluster.list_machines(&peers)));
        // A reset makes the followers campaign early, while the old leader's lease still runs.
        if self.random.random_bool(0.5) {
            self.cluster.simulation.reset_connections(self.cluster.get_machine(leader));
        }
    }

    pub(super) fn partition_randomly(&mut self) {
        let machines = self.list_partitionable_machines().into_iter();
        let (left, right) = machines.partition(|_| self.random.random_ratio(1, 3));
        self.separate_machines(left, right);
    }

    /// Holds a sequencer's epochs before their attestation, their certification or the reply, and
    /// then may stop it.
    pub(super) fn block_pipeline_step(&mut self) {
        let group = self.draw_group();
        let Some(leader) = self.cluster.find_leader(group) else { return };
        self.cluster.log_action(format_args!("  on {leader}"));
        let steps = [
            self.cluster.list_checkers(),
            list_replicas(GroupId::Aggregator),
            [CLIENTS, GATEWAYS].concat(),
        ];
        let others = choose(&mut self.random, &steps);
        let machine = self.cluster.get_machine(leader);
        let mut senders = vec![machine];
        if others == steps[1] {
            // Some or all checkers, which submit the headers.
            let checkers = self.cluster.list_machines(&steps[0]).into_iter();
            senders.extend(checkers.filter(|_| self.random.random_ratio(2, 3)));
        }
        self.separate_machines(senders, self.cluster.list_machines(&others));
        self.run_up_to(800);
        let failure = self.draw_failure();
        match self.random.random_range(0..3) {
            0 => self.cluster.simulation.fail_machine(machine, failure),
            1 => self.pause_machine(machine),
            _ => {}
        }
    }

    pub(super) fn reset_connections(&mut self) {
        let machine = self.draw_server();
        self.cluster.simulation.reset_connections(machine);
    }
}
