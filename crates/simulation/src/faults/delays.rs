//! Faults that make a node slow while it stays connected.

use buttonwood_transport::testing::list_replicas;
use rand::RngExt;

use super::FaultInjector;
use crate::configuration::choose;

impl FaultInjector<'_> {
    pub(super) fn delay_syncs(&mut self) {
        let max_sync_ms = choose(&mut self.random, &[500, 2_000]);
        for node in list_replicas(self.draw_group()) {
            if self.random.random_ratio(3, 4) {
                let machine = self.cluster.get_machine(node);
                self.cluster.simulation.set_sync_ms(machine, 0..=max_sync_ms);
                let sync_ms = self.cluster.network.configuration.simulation.sync_ms.clone();
                self.schedule_undo(move |injector| {
                    injector.cluster.simulation.set_sync_ms(machine, sync_ms);
                });
            }
        }
    }
}
