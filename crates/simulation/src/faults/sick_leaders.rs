//! Faults that last until a group has recovered from them by itself, so that hand-overs and restarts
//! without the gate overlap with the other faults.

use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_runtime::simulation::Failure;
use buttonwood_transport::testing::list_replicas;
use rand::RngExt;

use super::partitions::list_both_directions;
use super::{FaultInjector, STEP_TIMEOUT_MS};
use crate::configuration::choose;

/// Longer than a leader takes to notice that it cannot work.
const HAND_OVER_TIMEOUT_MS: u64 = 7_000;

impl FaultInjector<'_> {
    pub(super) fn stall_leader_disk(&mut self) {
        let Some((group, leader)) = self.draw_leader() else { return };
        let machine = self.cluster.get_machine(leader);
        self.cluster.simulation.set_sync_ms(machine, HAND_OVER_TIMEOUT_MS..=HAND_OVER_TIMEOUT_MS);
        self.wait_for_hand_over(group, leader);
        let sync_ms = self.cluster.network.configuration.simulation.sync_ms.clone();
        self.cluster.simulation.set_sync_ms(machine, sync_ms);
    }

    /// The leader loses the aggregator and the other chains, or else every node of the pools.
    pub(super) fn isolate_leader_from_hub(&mut self) {
        let Some((group, leader)) = self.draw_leader() else { return };
        let (mut nodes, loses_pools) = (self.cluster.list_servers(), self.random.random_bool(0.5));
        nodes.retain(|node| {
            node.get_group().map_or(loses_pools, |other| other != group && !loses_pools)
        });
        let [inside, outside] =
            [&[leader], &nodes[..]].map(|side| self.cluster.list_machines(side));
        let partition = self.block_links(list_both_directions(inside, outside));
        self.wait_for_hand_over(group, leader);
        self.schedule_undo(move |injector| injector.unblock_links(partition));
    }

    /// Two replicas commit without the third, and then one of them crashes.
    pub(super) fn crash_beside_lost_replica(&mut self) {
        let mut replicas = list_replicas(self.draw_group());
        replicas.rotate_left(self.random.random_range(0..3));
        let [lost, others] =
            [&replicas[..1], &replicas[1..]].map(|side| self.cluster.list_machines(side));
        let partition = self.block_links(list_both_directions(lost, others));
        self.run_up_to(1_000);
        let machine = self.cluster.get_machine(choose(&mut self.random, &replicas[1..]));
        self.cluster.simulation.fail_machine(machine, Failure::ProcessCrash);
        self.run_up_to(STEP_TIMEOUT_MS);
        self.schedule_undo(move |injector| injector.unblock_links(partition));
    }

    fn wait_for_hand_over(&mut self, group: GroupId, leader: NodeId) {
        if self
            .run_until(HAND_OVER_TIMEOUT_MS, |cluster| cluster.find_leader(group) != Some(leader))
        {
            self.record_fault("sick leader stepped down");
        }
    }
}
