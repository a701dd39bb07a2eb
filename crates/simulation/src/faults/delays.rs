//! Faults that make a node or a connection slow while it stays connected.

use std::time::Duration;

use buttonwood_transport::testing::list_replicas;
use rand::RngExt;

use super::FaultInjector;
use crate::cluster::{CLIENTS, GATEWAYS};
use crate::configuration::choose;

impl FaultInjector<'_> {
    /// Holds the requests that are in flight to a leader or a gateway. Their sender times out and
    /// resends them on a new connection, and the first copies arrive later.
    pub(super) fn delay_connections(&mut self) {
        let group = self.draw_group();
        let (sources, destinations) = match self.cluster.find_leader(group) {
            Some(leader) if self.random.random_ratio(3, 4) => {
                ([self.cluster.list_servers(), CLIENTS.into()].concat(), vec![leader])
            }
            _ => (CLIENTS.into(), GATEWAYS.into()),
        };
        for source in sources.into_iter().filter(|source| source.get_group() != Some(group)) {
            let source = self.cluster.get_machine(source);
            for destination in self.cluster.list_machines(&destinations) {
                let duration = Duration::from_millis(2 * self.draw_duration_ms());
                self.cluster.simulation.delay_connections(source, destination, duration);
            }
        }
    }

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
