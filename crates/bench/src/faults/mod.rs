//! Schedules a trace's faults, dispatches each to its action, and records it in the history.

use std::sync::Arc;

use buttonwood_deployment::LocalCluster;
use buttonwood_protocol::ChainId;
use futures::future::join_all;
use tokio::time::sleep_until;

use crate::history::{Event, FaultImpact, FaultRecord};
use crate::load::Load;
use crate::trace::{Fault, FaultAction, FaultTarget, Trace};

/// What an action works with.
///
/// Its traffic goes through `load.get_client()`, so that the checks account for it: define a
/// transfer with `get_table().add_transfer`, then call `withdraw` and `claim`.
#[derive(Clone)]
pub struct FaultContext {
    pub cluster: Arc<LocalCluster>,
    pub load: Arc<Load>,
}

/// Performs `fault`, and returns once it is undone. An error makes it a skipped fault.
///
/// Work that never ends (`Fault::get_end_time_ms` is `None`) belongs in `Load::spawn_task`.
async fn perform_fault(_context: &FaultContext, fault: &Fault) -> anyhow::Result<()> {
    anyhow::bail!("action {} is not implemented", fault.action.get_name())
}

/// Returns the targets of `start_lying` and `start_spam`, in ascending order.
pub fn list_dishonest_chains(trace: &Trace) -> Vec<ChainId> {
    let is_dishonest = |chain: &ChainId| {
        let mut faults = trace.faults.iter();
        faults
            .any(|fault| fault.action.is_dishonest() && fault.target == FaultTarget::Chain(*chain))
    };
    (0..trace.chain_count).map(ChainId).filter(is_dishonest).collect()
}

fn get_impact(fault: &Fault) -> FaultImpact {
    use FaultAction::*;
    match (fault.action, fault.target) {
        (PowerLoss | KillAggregatorLeader, _) => FaultImpact::Network,
        // A pool survives the loss of one node, and extra requests may delay nobody.
        (
            KillChecker
            | KillRelayer
            | KillGateway
            | DuplicateWithdrawals { .. }
            | DuplicateClaims { .. }
            | ReplayAcknowledgedClaims { .. }
            | PrefillExitTree { .. }
            | PrefillClaimHistory { .. },
            _,
        ) => FaultImpact::None,
        (_, FaultTarget::Chain(chain)) => FaultImpact::Chain(chain),
        (_, FaultTarget::All | FaultTarget::Aggregator) => FaultImpact::Network,
    }
}

impl FaultContext {
    fn iterate_faults(&self) -> impl Iterator<Item = &Fault> {
        self.load.get_client().get_table().get_trace().faults.iter()
    }

    /// Performs the prefill actions in order. The trace's clock has not started.
    pub async fn run_prefill_faults(&self) {
        for fault in self.iterate_faults().filter(|fault| fault.action.is_prefill()) {
            self.run_fault(*fault).await;
        }
    }

    /// Performs every other fault at its time, in its own task, and returns once all are undone.
    pub async fn run_timed_faults(&self) {
        let faults = self.iterate_faults().filter(|fault| !fault.action.is_prefill());
        let tasks = faults.map(|&fault| {
            let context = self.clone();
            tokio::spawn(async move {
                sleep_until(context.load.convert_to_instant(fault.time_ms.into())).await;
                context.run_fault(fault).await;
            })
        });
        for result in join_all(tasks).await {
            result.expect("a fault action does not panic");
        }
    }

    async fn run_fault(&self, fault: Fault) {
        let recorder = self.load.get_client().get_recorder();
        let started_us = recorder.get_time_us();
        let skip_reason = perform_fault(self, &fault).await.err().map(|error| format!("{error:#}"));
        recorder.record_event(&Event::Fault(FaultRecord {
            row: fault.to_string(),
            started_us,
            ended_us: recorder.get_time_us(),
            impact: if skip_reason.is_some() { FaultImpact::None } else { get_impact(&fault) },
            skip_reason,
        }));
    }
}
