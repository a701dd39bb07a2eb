//! `mark-fault`: the operator tells the coordinator when a fault that it performs starts and ends.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::connection::{Connection, Greeting};
use crate::history::{Event, FaultImpact, FaultRecord, Recorder};

const MAX_FAULT_COUNT: usize = 10_000;

#[derive(Clone, Copy, Debug, clap::ValueEnum, BorshSerialize, BorshDeserialize)]
enum Transition {
    /// A fault starts, during which every promise must hold.
    Start,
    /// A fault starts that takes the quorum from every group. It suspends the 10 s deadline.
    StartOutage,
    /// The fault is undone.
    End,
}

#[derive(Clone, Debug, clap::Args, BorshSerialize, BorshDeserialize)]
pub(super) struct FaultMark {
    #[arg(value_enum)]
    transition: Transition,
    /// The fault's name in the report.
    name: String,
}

#[derive(Clone, Debug, clap::Args)]
pub struct MarkFaultOptions {
    /// The `host:port` at which `run` listens.
    #[arg(long)]
    coordinator: String,
    #[command(flatten)]
    mark: FaultMark,
}

#[tokio::main(flavor = "current_thread")]
pub async fn mark_fault(options: MarkFaultOptions) -> anyhow::Result<()> {
    let greeting = Greeting::Fault(options.mark);
    Connection::connect(&options.coordinator, &greeting, Duration::ZERO)
        .await?
        .receive_answer()
        .await
}

#[derive(Default)]
pub(super) struct ExternalFaults {
    started_count: usize,
    /// By name.
    lasting: BTreeMap<String, FaultRecord>,
}

impl ExternalFaults {
    pub fn is_empty(&self) -> bool {
        self.started_count == 0
    }

    pub fn apply_mark(&mut self, mark: FaultMark, recorder: &Recorder) -> Result<(), String> {
        let (FaultMark { transition, name }, time_us) = (mark, recorder.get_time_us());
        let impact = match transition {
            Transition::Start => FaultImpact::None,
            Transition::StartOutage => FaultImpact::Network,
            Transition::End => {
                let record = self.lasting.remove(&name);
                let record = record.ok_or_else(|| format!("fault {name:?} has not started"))?;
                recorder.record_event(&Event::Fault(FaultRecord { ended_us: time_us, ..record }));
                return Ok(());
            }
        };
        if self.lasting.contains_key(&name) {
            return Err(format!("fault {name:?} has already started"));
        }
        if self.started_count == MAX_FAULT_COUNT {
            return Err(format!("a run has at most {MAX_FAULT_COUNT} faults"));
        }
        self.started_count += 1;
        let (row, started_us, injected_us) = (name.clone(), time_us, time_us);
        let record = FaultRecord { row, started_us, injected_us, impact, ..FaultRecord::default() };
        self.lasting.insert(name, record);
        Ok(())
    }

    /// An outage without an end would excuse every deadline and row, so it fails the run.
    pub fn end_lasting_faults(&mut self, recorder: &Recorder) {
        for record in std::mem::take(&mut self.lasting).into_values() {
            let skip_reason = (record.impact == FaultImpact::Network)
                .then(|| "the outage had not ended when the load ended".to_owned());
            let ended_us = recorder.get_time_us();
            recorder.record_event(&Event::Fault(FaultRecord { ended_us, skip_reason, ..record }));
        }
    }
}
