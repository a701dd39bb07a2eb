//! [`GateRounds`]: probes the peers for the restart gate, and acts on each complete round.

use buttonwood_protocol::REPLICA_COUNT;
use buttonwood_runtime::FormatVersion;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::Role;
use crate::context::ReplicaContext;
use crate::gate::Report;
use crate::history::{
    Decision, HistoryReport, LegacyConflict, LegacyLog, change_history, check_legacy_logs,
    decide_history, find_latest_report, may_discard_data, rename_directory, restart_process,
};
use crate::messages::{ControlRequest, Refusal};
use crate::peers::PeerError;
use crate::startup::probe_peer;
use crate::types::{PerReplica, list_peers};

/// The replica has asked for a restart of its process.
pub(crate) struct Restarting;

pub(crate) struct GateRounds<'a> {
    context: &'a ReplicaContext,
    /// A peer's is that of the reply which the gate has last recorded.
    reports: Mutex<PerReplica<PeerReport>>,
    /// Whether the state has yet to be copied from a peer.
    is_rebuilding: Mutex<bool>,
    /// The format version of a peer's data, if this executable lacks it.
    unsupported_version: Mutex<Option<FormatVersion>>,
}

#[derive(Clone, Default)]
struct PeerReport {
    history: HistoryReport,
    has_passed_gate: bool,
    legacy_log: Option<LegacyLog>,
}

impl<'a> GateRounds<'a> {
    pub fn new(context: &'a ReplicaContext) -> Self {
        let is_rebuilding = Mutex::new(*context.role.borrow() == Role::Rebuilding);
        Self {
            context,
            reports: Mutex::default(),
            is_rebuilding,
            unsupported_version: Mutex::default(),
        }
    }

    pub fn is_rebuilding(&self) -> bool {
        *self.is_rebuilding.lock()
    }

    pub fn finish_rebuild(&self) {
        *self.is_rebuilding.lock() = false;
        self.publish_waiting_role();
    }

    fn publish_waiting_role(&self) {
        let waiting_for = self.context.lock_gate().list_missing_peers();
        let role = match *self.unsupported_version.lock() {
            _ if self.is_rebuilding() => Role::Rebuilding,
            Some(format_version) => Role::Outdated { format_version },
            None => Role::Gated { waiting_for },
        };
        self.context.set_role(role);
    }

    fn has_diverged(&self) -> bool {
        matches!(*self.context.role.borrow(), Role::Diverged { .. })
    }

    fn is_undone(&self, reports: &PerReplica<HistoryReport>) -> bool {
        reports[usize::from(self.context.peers.own_index)].is_undone(reports)
    }

    fn is_gate_open(&self) -> bool {
        self.context.lock_gate().get_term_floor().is_some()
    }

    /// Probes, once, each peer whose report the gate's current round lacks.
    pub async fn probe_missing_peers(&self) -> Result<(), Restarting> {
        let nonce = self.context.lock_gate().get_nonce();
        let missing_peers = self.context.lock_gate().list_missing_peers();
        join_all(missing_peers.into_iter().map(|index| self.fetch_report(index, nonce))).await;
        let peers = &self.context.peers;
        let (decision, reports) = {
            // The history changes only under this lock, and that starts another round.
            let mut gate = self.context.lock_gate();
            if !gate.list_missing_peers().is_empty() {
                return Ok(());
            }
            let mut reports = self.reports.lock().clone().map(|report| report.history);
            reports[usize::from(peers.own_index)] = peers.history.get_report();
            let decision = decide_history(peers.own_index, &reports);
            match decision {
                Decision::Run => gate.complete_round(&reports),
                _ => gate.start_round(),
            }
            (decision, reports)
        };
        self.apply_decision(decision, reports).await
    }

    async fn fetch_report(&self, index: u8, nonce: u64) {
        let response = match probe_peer(&self.context.peers, index, nonce).await {
            Ok(response) => response,
            Err(PeerError::Transport(error)) if !error.is_retriable() => {
                return tracing::error!(peer = index, %error, "the restart gate cannot be passed");
            }
            Err(
                error @ (PeerError::ConflictingRecords { .. }
                | PeerError::Refused(Refusal::Replaced(_))),
            ) => {
                return tracing::error!(peer = index, %error, "the restart gate cannot be passed");
            }
            Err(error) => return tracing::debug!(peer = index, %error, "probe failed"),
        };
        if !self.is_gate_open()
            && self.context.peers.check_format_version(response.format_version).is_err()
        {
            *self.unsupported_version.lock() = Some(response.format_version);
            return self.publish_waiting_role();
        }
        let report = Report::new(&response.hard_state, response.last_log_id);
        self.context.lock_gate().record_report(index, response.nonce, report);
        let history = HistoryReport { state: response.history, last_log_id: report.last_log_id };
        self.reports.lock()[usize::from(index)] = PeerReport {
            history,
            has_passed_gate: response.has_passed_gate,
            legacy_log: response.legacy_log,
        };
        let is_waiting = !self.context.lock_gate().list_missing_peers().is_empty();
        if is_waiting && !self.is_gate_open() && !self.has_diverged() {
            self.publish_waiting_role();
        }
    }

    async fn apply_decision(
        &self,
        decision: Decision,
        reports: PerReplica<HistoryReport>,
    ) -> Result<(), Restarting> {
        let context = self.context;
        match (decision, self.is_gate_open()) {
            (Decision::Run, _) if self.has_diverged() => {
                self.publish_waiting_role();
            }
            (Decision::Stop { .. }, true) if self.is_undone(&reports) => {
                tracing::warn!("an original disk has returned; restarting behind the gate");
                restart_process(context);
                return Err(Restarting);
            }
            // Raft has started with the floors of the replica's own history.
            (Decision::Join(_) | Decision::Stop { has_peer_quorum: true }, true) => {
                tracing::warn!("both peers are in another history; restarting behind the gate");
                restart_process(context);
                return Err(Restarting);
            }
            (Decision::Run, _) | (_, true) => {}
            (Decision::Create(_), false) if self.has_void_tail(&reports) => {
                tracing::warn!(
                    "this data is of release 0.2.0 or earlier, and a peer's log has replaced its \
                     last entries, so the replica copies its peers' data instead"
                );
                return self.restart_empty(&reports).await;
            }
            (Decision::Create(_), false) if !self.may_merge_logs(&reports).await => {}
            (Decision::Join(change) | Decision::Create(change), false) => {
                let version = reports[usize::from(context.peers.own_index)].state.version;
                change_history(context, |state| (state.version == version).then_some(change));
                self.publish_waiting_role();
            }
            (Decision::Stop { has_peer_quorum }, false) => {
                return self.stop_replica(has_peer_quorum, reports).await;
            }
        }
        Ok(())
    }

    /// Returns whether the replica with the most recent log has found this one's last entry void.
    fn has_void_tail(&self, reports: &PerReplica<HistoryReport>) -> bool {
        let (own_index, latest) = (self.context.peers.own_index, find_latest_report(reports));
        let own_tail = reports[usize::from(own_index)].last_log_id.map(|id| (own_index, id));
        let peers = self.reports.lock();
        let latest = peers.iter().find(|peer| peer.history == *latest);
        own_tail.is_some() && latest.and_then(|it| it.legacy_log.as_ref()?.void_tail) == own_tail
    }

    /// A history that continues a legacy log is created by that log's replica, once it has compared its
    /// entries with its peers'. They adopt the history from its next probe.
    async fn may_merge_logs(&self, reports: &PerReplica<HistoryReport>) -> bool {
        let (peers, latest) = (&self.context.peers, find_latest_report(reports));
        if !latest.is_legacy() || latest.last_log_id.is_none() {
            return true;
        }
        let index = reports.iter().position(|report| std::ptr::eq(report, latest));
        if let Some(index) = index.filter(|index| *index != usize::from(peers.own_index)) {
            // A conflict concerns the whole group, because either side may be the discarded one.
            let latest_log = self.reports.lock()[index].legacy_log.clone();
            match latest_log.is_some_and(|log| log.has_diverged) {
                true => self.publish_divergence(reports),
                false => self.publish_waiting_role(),
            }
            return false;
        }
        let legacy_logs = (0..).zip(self.reports.lock().clone());
        let legacy_logs =
            Vec::from_iter(legacy_logs.filter_map(|(index, it)| Some((index, it.legacy_log?))));
        let Err(conflict) =
            Box::pin(check_legacy_logs(self.context, self.is_rebuilding(), &legacy_logs)).await
        else {
            return true;
        };
        if let LegacyConflict::VoidTail { .. } = conflict {
            tracing::info!(%conflict, "waiting for a peer");
            self.publish_waiting_role();
            return false;
        }
        if !self.has_diverged() {
            tracing::error!(%conflict, "this log does not continue its peers'");
        }
        self.publish_divergence(reports);
        false
    }

    fn publish_divergence(&self, reports: &PerReplica<HistoryReport>) {
        let is_discarded = |index: &u8| reports[usize::from(*index)].is_discarded(reports);
        let own = &reports[usize::from(self.context.peers.own_index)];
        let role = Role::Diverged {
            may_be_original: own.may_be_original(reports),
            discarded_replicas: (0..REPLICA_COUNT).filter(is_discarded).collect(),
            history_ids: reports.iter().map(|report| report.state.get_id()).collect(),
            directory: self.context.directory.get_path().display().to_string(),
        };
        if *self.context.role.borrow() != role {
            tracing::error!("{role}");
            self.context.set_role(role);
        }
    }

    async fn stop_replica(
        &self,
        has_peer_quorum: bool,
        reports: PerReplica<HistoryReport>,
    ) -> Result<(), Restarting> {
        let context = self.context;
        let own = &reports[usize::from(context.peers.own_index)];
        // Until the peers' history is irrevocable, the operator may be restoring this one host by host.
        let is_own_discarded = own.is_discarded(&reports);
        // Such data adds nothing to the peer's log, so it gives way even to a single survivor.
        let is_superseded = own.is_superseded(&reports) && !own.may_be_original(&reports);
        let is_undone = self.is_undone(&reports);
        // The operator must not be told to move away the disk that the group is about to continue.
        if !is_undone && reports.iter().any(|report| report.is_undone(&reports)) {
            self.publish_waiting_role();
            // A running peer refuses the ping, and then compares the histories too.
            let peers = list_peers(context.peers.own_index);
            join_all(peers.map(|index| context.peers.call_peer(index, &ControlRequest::Ping)))
                .await;
            return Ok(());
        }
        let running_count = self.reports.lock().iter().filter(|it| it.has_passed_gate).count();
        let is_replaceable = is_undone
            || (is_superseded || is_own_discarded && has_peer_quorum && running_count > 1)
                && may_discard_data(context).await;
        // No recovery need have taken place, and the operator has nothing to decide.
        match is_superseded && is_replaceable {
            true => tracing::warn!(
                "this data is of release 0.2.0 or earlier, and the group has run since its upgrade, \
                 so the replica copies its peers' data instead"
            ),
            false => self.publish_divergence(&reports),
        }
        if is_replaceable { self.restart_empty(&reports).await } else { Ok(()) }
    }

    async fn restart_empty(&self, reports: &PerReplica<HistoryReport>) -> Result<(), Restarting> {
        if let Err(error) = rename_directory(self.context).await {
            tracing::warn!(%error, "cannot rename the data directory");
            self.publish_divergence(reports);
            return Ok(());
        }
        restart_process(self.context);
        Err(Restarting)
    }
}
