//! Schedules a trace's faults, dispatches each to its action, and records it in the history.

mod abuse;
mod claim_flood;
mod claim_history;
mod commands;
mod disk_budget;
mod disks;
mod duplicates;
mod expiry;
mod filler;
mod hosts;
mod injection;
mod log_damage;
mod neighbours;
mod nodes;
mod partition;
mod pipeline;
mod power_loss;
mod processes;
mod proxy;
mod recovery;
mod replacement;
mod returns;
mod rogue;
mod selection;
mod sick_nodes;
mod signature_flood;
mod slow_names;
mod stalling_disk;
mod stolen_cpu;
mod support;
mod window;

use std::sync::Arc;

use buttonwood_deployment::{ClusterOptions, Deployment, LocalCluster};
use buttonwood_protocol::NodeId;
use futures::future::join_all;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::history::{Event, FaultImpact, Recorder};
use crate::hosts::LoopbackHosts;
use crate::load::Load;
use crate::trace::{Direction, Fault, FaultAction, FaultTarget, ReplicaRole, Trace};
pub use commands::{FaultyNodeOptions, run_faulty_node};
use injection::{FaultState, Injection};
use nodes::{Condition, NodeControl};
pub use power_loss::{ClusterDisk, UNSYNCED_WRITES_DROPPED};
pub use stolen_cpu::{StealCpuOptions, steal_cpu};
pub use support::{ClusterType, check_faults};

/// What the faults of one run share.
pub struct Harness {
    nodes: NodeControl,
    /// `None` if no fault cuts a connection.
    proxies: Option<proxy::Proxies>,
    replaced_processes: replacement::ReplacedProcesses,
    disk: Arc<ClusterDisk>,
    /// Held while the nodes' files are changed, copied or unmounted.
    disk_lock: tokio::sync::Mutex<()>,
    disk_budget: disk_budget::DiskBudget,
    /// By fault index.
    states: Vec<FaultState>,
    /// The claims of fault actions that must get an answer.
    pending_claims: TaskTracker,
    endless_faults: TaskTracker,
    load_ended: CancellationToken,
}

impl Harness {
    /// Edits the configuration and the commands of a cluster that has not started.
    pub fn prepare(
        trace: &Trace,
        deployment: &Deployment,
        options: &mut ClusterOptions,
        disk: Arc<ClusterDisk>,
        recorder: Arc<Recorder>,
    ) -> anyhow::Result<Self> {
        commands::override_commands(options, &deployment.list_nodes(), &trace.faults)?;
        slow_names::assign_host_names(deployment, &trace.faults)?;
        Ok(Self {
            nodes: NodeControl::new(recorder, trace.list_dishonest_chains()),
            proxies: partition::start_proxies(deployment, &trace.faults)?,
            replaced_processes: Default::default(),
            disk,
            disk_lock: Default::default(),
            disk_budget: Default::default(),
            states: trace.faults.iter().map(|_| FaultState::default()).collect(),
            pending_claims: TaskTracker::new(),
            endless_faults: TaskTracker::new(),
            load_ended: CancellationToken::new(),
        })
    }
}

/// What an action works with.
///
/// Its traffic goes through `load.get_client()`, so that the checks account for it: define a
/// transfer with `get_table().add_transfer`, then call `withdraw` and `claim`.
#[derive(Clone)]
pub struct FaultContext {
    pub cluster: Arc<LocalCluster>,
    /// With `--hosts`, they run the honest nodes.
    pub hosts: Option<Arc<LoopbackHosts>>,
    pub load: Arc<Load>,
    pub harness: Arc<Harness>,
    pub rogue_chains: rogue::RogueChains,
}

impl Injection<'_> {
    /// Does what the fault needs before the clock starts.
    async fn prepare_fault(&self) -> anyhow::Result<()> {
        use FaultAction::*;
        match self.fault.action {
            KillSequencer { claims_in_flight: Some(count @ 1..), .. }
            | PauseSequencer { claims_in_flight: Some(count @ 1..), .. } => {
                self.prepare_claims_in_flight(count).await?
            }
            DuplicateClaims { percent, maximum_delay_ms } => {
                self.prepare_claim_duplicates(percent, maximum_delay_ms)
            }
            ReplayAcknowledgedClaims { claim_count } => self.prepare_claim_replay(claim_count),
            StartLyingRelayer { .. } if self.fault.time_ms == 0 => {
                rogue::prepare_lying_relayer(self).await?
            }
            _ => {}
        }
        Ok(())
    }

    /// Performs the fault at its time, and returns once it is undone. An error makes it a skipped fault.
    async fn perform_fault(&self) -> anyhow::Result<()> {
        use Condition::{Killed, Paused};
        use FaultAction::*;
        let Self { context, fault, .. } = *self;
        if !fault.action.is_prefill() && !matches!(fault.action, RestoreOldDisk { .. }) {
            self.wait_for_start().await;
        }
        match fault.action {
            KillSequencer { claims_in_flight, step } => {
                self.stop_sequencers(Killed, claims_in_flight, step).await
            }
            PauseSequencer { claims_in_flight, step } => {
                self.stop_sequencers(Paused, claims_in_flight, step).await
            }
            KillFollower => {
                self.stop_nodes(&self.select_replicas(ReplicaRole::Follower).await, Killed).await
            }
            KillChain => self.stop_nodes(&self.list_replicas(), Killed).await,
            PauseChain => self.stop_nodes(&self.list_replicas(), Paused).await,
            KillAggregatorLeader => self.kill_aggregator_leader().await,
            KillChecker => self.kill_busiest(|node| matches!(node, NodeId::Checker(_))).await,
            KillRelayer => self.kill_busiest(|node| matches!(node, NodeId::Relayer(_))).await,
            KillGateway => self.kill_busiest(|node| matches!(node, NodeId::Gateway(_))).await,
            WipeReplicaDisk { role } => self.wipe_disks(role).await,
            RestoreOldDisk { role } => self.restore_old_disks(role).await,
            DamageLog { role, damage } => self.damage_logs(role, damage).await,
            FillDisk { role } => self.fill_disks(role).await,
            ReplaceReplica { role } => self.replace_replicas(role).await,
            PowerLoss => self.cut_power().await,
            PartitionChain { mode, direction } => {
                self.partition_target(mode, direction).await;
                Ok(())
            }
            DuplicateWithdrawals { percent, maximum_delay_ms } => {
                self.duplicate_withdrawals(percent, maximum_delay_ms).await;
                Ok(())
            }
            DuplicateClaims { .. } => {
                self.wait_for_duration().await;
                Ok(())
            }
            ReplayAcknowledgedClaims { claim_count } => {
                self.replay_acknowledged_claims(claim_count).await
            }
            PrefillClaimHistory { claim_count, unclaimed_percent } => {
                self.prefill_claim_history(claim_count, unclaimed_percent).await
            }
            SendExpiringTransfers { validity_ms } => {
                self.send_expiring_transfers(validity_ms).await
            }
            SendReturnableTransfers { transfer_count } => {
                self.send_returnable_transfers(transfer_count).await
            }
            CrashBesideDeadReplica { role } => self.crash_beside_dead_replicas(role).await,
            StallDisk { role } => self.stall_disks(role).await,
            IsolateLeader { peers } => {
                self.isolate_leaders(peers.into(), Direction::Both).await;
                Ok(())
            }
            StartAbuse { mode } => self.start_abuse(mode),
            FloodInvalidSignatures { operations_per_second } => {
                self.flood_invalid_signatures(operations_per_second).await
            }
            SpinProcesses { process_count } => self.spin_processes(process_count).await,
            SlowHost { resource, percent } => self.slow_host(resource, percent).await,
            KillZone => self.disable_zone(LoopbackHosts::set_zone_killed).await,
            PartitionZone => self.disable_zone(LoopbackHosts::set_zone_cut).await,
            MeasureWindow => self.measure_window().await,
            PrefillExitTree { exit_count } => {
                anyhow::ensure!(
                    fault.target != FaultTarget::Aggregator,
                    "the aggregator has no exit tree"
                );
                self.add_note(format!("genesis offset: the first position is {exit_count}"));
                Ok(())
            }
            // The nodes have started with these.
            SkewClocks { .. } | BlockLog => Ok(()),
            SlowNameResolution => self.slow_name_resolution().await,
            StartSpam { exits_per_minute, destination } => {
                rogue::start_spam(self, exits_per_minute, destination).await
            }
            StartLying { mode } => rogue::start_lying(context, fault, mode).await,
            StartLyingRelayer { mode } => rogue::start_lying_relayer(self, mode).await,
            FloodClaims { source_chain, claim_type, claims_per_second } => {
                claim_flood::flood_claims(self, source_chain, claim_type, claims_per_second).await
            }
        }
    }

    fn record_failure(&self, result: anyhow::Result<()>) {
        if let Err(error) = result {
            self.edit_record(|record| record.skip_reason = Some(format!("{error:#}")));
        }
    }

    async fn run_fault(&self) {
        if self.state.record.lock().skip_reason.is_none() {
            self.record_failure(self.perform_fault().await);
        }
        let mut record = self.state.record.lock().clone();
        record.ended_us = self.get_time_us();
        self.load.get_recorder().record_event(&Event::Fault(record));
    }
}

fn get_impact(fault: &Fault) -> FaultImpact {
    use FaultAction::*;
    match (fault.action, fault.target) {
        (_, FaultTarget::Host(_) | FaultTarget::HostOf(_) | FaultTarget::Zone(_)) => {
            FaultImpact::None
        }
        (PowerLoss, _) => FaultImpact::Network,
        (KillAggregatorLeader, _) => FaultImpact::Failover,
        // The group recovers by itself within the deadline.
        (CrashBesideDeadReplica { .. } | StallDisk { .. } | IsolateLeader { .. }, target) => {
            match target {
                FaultTarget::Chain(chain) => FaultImpact::Delay(chain),
                _ => FaultImpact::None,
            }
        }
        // A pool survives the loss of one node, and extra requests may delay nobody.
        (
            KillChecker
            | KillRelayer
            | KillGateway
            | StartLyingRelayer { .. }
            | FloodClaims { .. }
            | FloodInvalidSignatures { .. }
            | StartAbuse { .. }
            | SpinProcesses { .. }
            | DuplicateWithdrawals { .. }
            | DuplicateClaims { .. }
            | ReplayAcknowledgedClaims { .. }
            | SkewClocks { .. }
            | BlockLog
            | MeasureWindow
            | SendExpiringTransfers { .. }
            | SendReturnableTransfers { .. }
            | PrefillExitTree { .. }
            | PrefillClaimHistory { .. },
            _,
        ) => FaultImpact::None,
        (_, FaultTarget::Chain(chain)) => FaultImpact::Chain(chain),
        (KillChain | PauseChain | PartitionChain { .. }, _) => FaultImpact::Network,
        (_, FaultTarget::All | FaultTarget::Aggregator) => FaultImpact::Failover,
    }
}

/// Returns whether the fault is undone only after the load. Spam, lies and floods end with the trace.
fn is_endless(fault: &Fault) -> bool {
    use FaultAction::*;
    let ends_with_trace = matches!(
        fault.action,
        StartSpam { .. } | StartLying { .. } | StartLyingRelayer { .. } | StartAbuse { .. }
    ) || fault.action.is_flood();
    fault.get_end_time_ms().is_none() && !ends_with_trace
}

impl FaultContext {
    /// Returns each running node and supervisor on this machine that the run has started.
    pub fn list_process_ids(&self) -> Vec<(NodeId, u32)> {
        let mut processes = self.cluster.list_process_ids();
        processes.extend(self.hosts.iter().flat_map(|hosts| hosts.list_process_ids()));
        processes
    }

    fn iterate_injections(&self) -> impl Iterator<Item = Injection<'_>> {
        (0..self.harness.states.len()).map(|index| Injection::new(self, index))
    }

    /// Prepares every fault, and performs the prefill actions. The trace's clock has not started.
    pub async fn prepare_faults(&self) {
        let preparations = self.iterate_injections().map(|injection| async move {
            let (fault, time_us) = (injection.fault, injection.get_time_us());
            injection.edit_record(|record| {
                (record.row, record.impact) = (fault.to_string(), get_impact(fault));
                (record.started_us, record.injected_us) = (time_us, time_us);
                if let FaultTarget::Chain(chain) = fault.target {
                    record.target_chain = Some(chain);
                }
            });
            injection.record_failure(injection.prepare_fault().await);
            if fault.action.is_prefill() {
                injection.run_fault().await;
            }
        });
        join_all(preparations).await;
    }

    /// Performs every other fault at its time, in its own task, and returns once all that have an end
    /// are undone.
    pub async fn run_timed_faults(&self) {
        let mut tasks = Vec::new();
        for (index, Injection { fault, .. }) in self.iterate_injections().enumerate() {
            let context = self.clone();
            let task = async move {
                let injection = Injection::new(&context, index);
                injection.run_fault().await;
                injection.state.ended.cancel();
            };
            match (fault.action.is_prefill(), is_endless(fault)) {
                (true, _) => {}
                (false, true) => drop(self.harness.endless_faults.spawn(task)),
                (false, false) => tasks.push(tokio::spawn(task)),
            }
        }
        for result in join_all(tasks).await {
            result.expect("a fault action does not panic");
        }
    }
}
