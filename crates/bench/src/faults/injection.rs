//! [`Injection`]: one row of `faults.csv` while it is prepared and performed. The actions are its
//! methods, in the other files of this module.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_deployment::LocalCluster;
use buttonwood_protocol::{ChainId, ClaimBundle};
use buttonwood_rogue::LyingRelayer;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::duplicates::KeptProofs;
use super::{FaultContext, Harness};
use crate::history::FaultRecord;
use crate::load::Load;
use crate::trace::{Fault, FaultAction, Trace};

/// Further notes are dropped: a fault on every chain would have hundreds.
const MAX_NOTES: usize = 10;

/// What a fault keeps from before the clock starts until it is undone.
#[derive(Default)]
pub(super) struct FaultState {
    pub record: Mutex<FaultRecord>,
    /// By destination: the proofs for `claims_in_flight`.
    pub claims: Mutex<BTreeMap<ChainId, Vec<ClaimBundle>>>,
    pub proofs: KeptProofs,
    /// Set if it was started before the clock.
    pub lying_relayer: Mutex<Option<LyingRelayer>>,
    /// Cancelled once the fault has ended.
    pub ended: CancellationToken,
}

pub(super) struct Injection<'a> {
    pub context: &'a FaultContext,
    pub cluster: &'a LocalCluster,
    pub load: &'a Arc<Load>,
    pub harness: &'a Harness,
    pub fault: &'a Fault,
    pub state: &'a FaultState,
}

impl<'a> Injection<'a> {
    pub fn new(context: &'a FaultContext, fault_index: usize) -> Self {
        let FaultContext { cluster, load, harness, .. } = context;
        let fault = &load.get_trace().faults[fault_index];
        Self { context, cluster, load, harness, fault, state: &harness.states[fault_index] }
    }

    pub fn get_trace(&self) -> &'a Trace {
        self.load.get_trace()
    }

    pub fn get_time_us(&self) -> u64 {
        self.load.get_recorder().get_time_us()
    }

    pub fn edit_record(&self, edit: impl FnOnce(&mut FaultRecord)) {
        edit(&mut self.state.record.lock());
    }

    pub fn add_note(&self, note: String) {
        self.edit_record(|record| {
            if record.notes.len() < MAX_NOTES {
                record.notes.push(note);
            }
        });
    }

    pub fn add_count(&self, name: &str, count: u64) {
        self.edit_record(|record| *record.counts.entry(name.to_owned()).or_default() += count);
    }

    /// Records that the fault takes effect now. Its duration and its latency window start here.
    pub fn mark_injected(&self) {
        self.edit_record(|record| record.injected_us = self.get_time_us());
    }

    pub async fn wait_for_start(&self) {
        sleep_until(self.load.convert_to_instant(self.fault.time_ms.into())).await;
        // A rogue action runs late on a slow machine. A window keeps its time, and spam follows the
        // chain's previous spam at once, so that the burst allowance does not refill.
        let keeps_time =
            matches!(self.fault.action, FaultAction::MeasureWindow | FaultAction::StartSpam { .. });
        for (earlier, state) in self.get_trace().faults.iter().zip(&self.harness.states) {
            let is_rogue = earlier.action.is_dishonest()
                || matches!(earlier.action, FaultAction::FloodClaims { .. });
            let has_ended =
                earlier.get_end_time_ms().is_some_and(|end_ms| end_ms <= self.fault.time_ms.into());
            if is_rogue && !keeps_time && earlier.duration_ms > 0 && has_ended {
                state.ended.cancelled().await;
            }
        }
        let time_us = self.get_time_us();
        self.edit_record(|record| (record.started_us, record.injected_us) = (time_us, time_us));
    }

    /// A fault without an end is undone when the load ends, so that the final state can be read.
    pub async fn wait_for_duration(&self) {
        if self.fault.get_end_time_ms().is_none() {
            return self.harness.load_ended.cancelled().await;
        }
        let injected_us = self.state.record.lock().injected_us;
        let injected_at = self.load.get_recorder().convert_to_instant(injected_us);
        sleep_until(
            Instant::from(injected_at) + Duration::from_millis(self.fault.duration_ms.into()),
        )
        .await;
    }
}
