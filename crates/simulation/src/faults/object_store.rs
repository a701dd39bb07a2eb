//! Faults of the object store. None destroys an object that a manifest names.

use std::time::Duration;

use buttonwood_runtime::simulation::ObjectStoreFault::*;

use super::FaultInjector;
use crate::configuration::choose;

impl FaultInjector<'_> {
    pub(super) fn impair_object_store(&mut self) {
        let faults = [
            Slow(Duration::from_millis(self.draw_duration_ms())),
            RefusesConnections,
            NeverResponds,
            Full,
            LosesWrites,
            LosesAcknowledgements,
            CorruptsWrites,
            TruncatesWrites,
            CorruptsReads,
            HidesObjects,
        ];
        let fault = choose(&mut self.random, &faults);
        self.record_fault("object store");
        self.cluster.log_action(format_args!("  {fault:?}"));
        self.cluster.object_store.set_fault(Some(fault));
        self.schedule_undo(|injector| injector.cluster.object_store.set_fault(None));
    }
}
