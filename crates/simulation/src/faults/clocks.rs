//! Faults of wall clocks and monotonic clocks.

use std::ops::RangeInclusive;
use std::time::Duration;

use buttonwood_protocol::GroupId;
use buttonwood_runtime::simulation::{MachineId, ProcessStatus};
use buttonwood_transport::testing::list_replicas;
use rand::RngExt;

use super::FaultInjector;

const MAX_CLOCK_OFFSET_MS: i64 = 12 * 3_600_000;
/// No two of them agree.
const SPREAD_OFFSETS_MS: [i64; 3] = [-2_000, 0, 2_000];
const SUSPENSION_SECONDS: RangeInclusive<u64> = 3..=40;

impl FaultInjector<'_> {
    fn list_aggregator_machines(&self) -> Vec<MachineId> {
        self.cluster.list_machines(&list_replicas(GroupId::Aggregator))
    }

    /// The wall clock stays wrong. For half of the offsets ahead, the monotonic clock of an aggregator
    /// replica jumps too.
    pub(super) fn skew_clock(&mut self) {
        let machine = self.draw_server();
        let offset_ms = self.random.random_range(-MAX_CLOCK_OFFSET_MS..=MAX_CLOCK_OFFSET_MS);
        self.set_clock_offset(machine, offset_ms);
        if offset_ms % 2 == 1 && self.list_aggregator_machines().contains(&machine) {
            let distance = Duration::from_millis(offset_ms.unsigned_abs());
            self.cluster.simulation.jump_monotonic_clock(machine, distance);
        }
    }

    /// Only in a fifth of the seeds, because several wrong clocks widen the checks of time.
    pub(super) fn spread_aggregator_clocks(&mut self) {
        if self.cluster.network.configuration.seed % 5 == 3 {
            let machines = self.list_aggregator_machines();
            for (machine, offset_ms) in machines.into_iter().zip(SPREAD_OFFSETS_MS) {
                self.set_clock_offset(machine, offset_ms);
            }
        }
    }

    fn set_clock_offset(&mut self, machine: MachineId, offset_ms: i64) {
        self.cluster.log_action(format_args!("  by {offset_ms} ms"));
        self.cluster.simulation.set_clock_offset_ms(machine, offset_ms);
        if self.cluster.get_record(machine).record.node.get_group() == Some(GroupId::Aggregator) {
            self.clock_faults.offsets_ms.entry(machine).or_default().push(offset_ms);
        }
    }

    /// The monotonic clocks of all running replicas stand still, so that their leader keeps its term.
    pub(super) fn suspend_aggregator(&mut self) {
        let mut machines = self.list_aggregator_machines();
        let simulation = &mut self.cluster.simulation;
        machines.retain(|machine| simulation.get_status(*machine) == ProcessStatus::Running);
        let duration = Duration::from_secs(self.random.random_range(SUSPENSION_SECONDS));
        machines.iter().for_each(|machine| simulation.set_paused(*machine, true));
        simulation.run_for(duration);
        machines.iter().for_each(|machine| simulation.resume_from_suspension(*machine));
        self.outage_duration += duration;
        self.clock_faults.suspension_ms += duration.as_millis() as u64;
        (self.clock_faults.has_outage, self.clock_faults.has_suspended_group) = (true, true);
    }
}
