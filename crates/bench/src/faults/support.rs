//! Refuses, before the run starts, a fault that its layout cannot perform.

use anyhow::ensure;

use crate::trace::{FaultAction, LyingMode, Trace};

/// What runs the nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClusterType {
    /// This process.
    Local,
    /// The supervisors of `--hosts`.
    LoopbackHosts,
    /// The operator's hosts.
    Remote,
}

/// `is_sharded` means that several processes send the load.
pub fn check_faults(trace: &Trace, cluster: ClusterType, is_sharded: bool) -> anyhow::Result<()> {
    use FaultAction::*;
    for fault in &trace.faults {
        // Only the first process of the load knows the transfers that a fault defines.
        let needs_whole_load = matches!(
            fault.action,
            KillSequencer { claims_in_flight: Some(1..), .. }
                | PauseSequencer { claims_in_flight: Some(1..), .. }
                | StartLying { mode: LyingMode::DoubleClaim }
                | StartAbuse { .. }
                | DuplicateWithdrawals { .. }
                | DuplicateClaims { .. }
                | ReplayAcknowledgedClaims { .. }
                | PrefillClaimHistory { .. }
                | SendExpiringTransfers { .. }
                | SendReturnableTransfers { .. }
        );
        let needs_no_process = fault.action.is_dishonest()
            || fault.action.is_flood()
            || matches!(fault.action, PrefillExitTree { .. });
        let acts_on_hosts = matches!(fault.action, SlowHost { .. } | KillZone | PartitionZone);
        match cluster {
            ClusterType::Local => ensure!(!acts_on_hosts, "fault {fault} needs --hosts"),
            ClusterType::LoopbackHosts => ensure!(
                needs_no_process
                    || acts_on_hosts
                    || matches!(
                        fault.action,
                        MeasureWindow
                            | DuplicateWithdrawals { .. }
                            | DuplicateClaims { .. }
                            | ReplayAcknowledgedClaims { .. }
                            | PrefillClaimHistory { .. }
                            | SendExpiringTransfers { .. }
                            | SendReturnableTransfers { .. }
                    ),
                "fault {fault} acts on single processes, so it needs a run without --hosts"
            ),
            ClusterType::Remote => ensure!(
                needs_no_process && !needs_whole_load,
                "fault {fault} needs a local cluster; on other hosts, perform faults yourself and \
                 record them with mark-fault"
            ),
        }
        ensure!(
            !(is_sharded && needs_whole_load),
            "fault {fault} needs the whole load in one process; lower --client-count"
        );
    }
    Ok(())
}
