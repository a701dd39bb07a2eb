//! [`Timeline`]: adds a scenario's faults to its trace.
//!
//! A step is `start_ms,action,duration_ms,argument` on a nominal timeline, which is stretched to
//! the workload's duration.

use super::Workload;
use crate::trace::{Fault, Trace};

pub(super) struct Timeline<'a> {
    trace: &'a mut Trace,
    stretch: f64,
}

impl<'a> Timeline<'a> {
    pub fn new(trace: &'a mut Trace, workload: &Workload, nominal_duration_s: u32) -> Self {
        Self { trace, stretch: f64::from(workload.duration_s) / f64::from(nominal_duration_s) }
    }

    /// The steps' times count from `offset_ms`. Returns when the last one is undone.
    pub fn add_steps(
        &mut self,
        offset_ms: u32,
        target: impl ToString,
        steps: &[impl AsRef<str>],
    ) -> u32 {
        let (target, mut end_ms) = (target.to_string(), offset_ms);
        for step in steps {
            let fields = Vec::from_iter(step.as_ref().split(','));
            let fields = [fields[0], fields[1], &target, fields[2], fields[3]];
            let mut fault =
                Fault::from_fields(fields, self.trace.chain_count).expect("the step is valid");
            end_ms = end_ms.max(offset_ms + fault.time_ms + fault.duration_ms);
            fault.time_ms = (f64::from(offset_ms + fault.time_ms) * self.stretch) as u32;
            fault.duration_ms = (f64::from(fault.duration_ms) * self.stretch) as u32;
            let index = self.trace.faults.partition_point(|other| other.time_ms <= fault.time_ms);
            self.trace.faults.insert(index, fault);
        }
        end_ms
    }

    /// Adds one case after another, with `pause_ms` before each.
    pub fn add_cases<'b>(
        &mut self,
        target: &str,
        pause_ms: u32,
        cases: impl IntoIterator<Item = &'b &'b [&'b str]>,
    ) {
        cases.into_iter().fold(0, |end_ms, steps| self.add_steps(end_ms + pause_ms, target, steps));
    }
}
