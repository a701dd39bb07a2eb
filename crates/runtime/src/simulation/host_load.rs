//! The simulated counterpart of a host's measure. Each machine starts as a host of its own, of unknown load.

use std::sync::Arc;
use std::time::Duration;

use super::{MachineId, Simulation};
use crate::host_load::{SAMPLE_INTERVAL, compute_congestion_factor};
use crate::{HostLoad, HostPage};

impl Simulation {
    /// Makes `machines` one new host, whose nodes share a measure and take turns.
    pub fn share_host(&mut self, machines: &[MachineId]) {
        let page = Arc::new(HostPage::create_private());
        for machine in machines {
            *self.machines[machine.0].host_page.lock() = page.clone();
        }
        self.host_pages.retain(|page| Arc::strong_count(page) > 1);
        self.host_pages.push(page);
    }

    /// Sets what the nodes of the host of `machine` read, apart from the sync time, which they measure.
    /// It slows nothing, so without [`Self::set_cpu_delay`] a high delay is a false report.
    pub fn set_host_load(&mut self, machine: MachineId, load: HostLoad) {
        let page = self.machines[machine.0].host_page.lock();
        page.publish_load(load, compute_congestion_factor(load.cpu_delay));
    }

    /// Runs the machine's process so rarely that its timers and messages wait for `mean_delay` on average.
    pub fn set_cpu_delay(&mut self, machine: MachineId, mean_delay: Duration) {
        let skipped_tick_count = 2 * mean_delay.as_millis() as u64 / self.settings.tick_ms;
        self.machines[machine.0].ticks_per_step = 1 + skipped_tick_count;
    }

    pub(super) fn advance_host_pages(&self, start_ms: u64, end_ms: u64) {
        let interval_ms = SAMPLE_INTERVAL.as_millis() as u64;
        for page in &self.host_pages {
            page.set_time(Duration::from_millis(start_ms));
            if start_ms / interval_ms != end_ms / interval_ms {
                page.decay_sync_times(SAMPLE_INTERVAL);
            }
        }
    }
}
