//! [`ChainHandle`]: routes each call by what the replica is doing, and reports its status.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::call_batch::{CallBatch, ReplySink};
use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainReply, ChainRequest, ChainService, ClientId, ClientRequest, ReplicaStatus,
};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_metrics::{Monitored, Scrape};
use buttonwood_protocol::{ChainId, decode, measure_encoding};
use buttonwood_replication::Role;
use buttonwood_runtime::BoxFuture;
use buttonwood_transport::serve_rpc;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::call_budget::{CallBudget, CallCharge};
use crate::chain::Chain;
use crate::health::check_sequencer_readiness;
use crate::leadership::Phase;
use crate::metrics::collect_metrics;
use crate::sequencer::Sequencer;
use crate::service::Call;

/// How long a call waits for a new leader to start its sequencer.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Leaves the answer time to reach a caller that waits for `CALL_TIMEOUT`.
const ANSWER_TIMEOUT: Duration = CALL_TIMEOUT.saturating_sub(Duration::from_millis(500));
/// A smaller batch of reads takes this thread less time than its changes of thread would.
const MIN_OFFLOADED_READS: usize = 8;
/// With fewer, each change of thread would wait for a CPU.
const MIN_SPARE_CORES: f32 = 1.0;

#[derive(Clone)]
pub struct ChainHandle {
    pub(crate) chain: Arc<Chain>,
    pub(crate) phase: watch::Receiver<Phase>,
    pub(crate) call_budget: Arc<CallBudget>,
    /// Apart from `call_budget`, so that waits for a stalled source refuse no operation.
    pub(crate) wait_budget: Arc<CallBudget>,
}

/// A gateway's batch has only reads, only waits, or only operations and claims.
fn is_large_read_batch(batch: &CallBatch) -> bool {
    use ChainRequest::*;
    batch.calls.len() >= MIN_OFFLOADED_READS
        && !matches!(
            decode(&batch.calls[0].request),
            Ok(SubmitPacked(_) | SubmitOperations(_) | SubmitClaim(_) | WaitForCredits(_)) | Err(_)
        )
}

/// Returns whether `request` reads only the genesis or epochs whose certificates `sequencer` has.
fn is_history_read(request: &ChainRequest, sequencer: &Sequencer) -> bool {
    let height = match request {
        ChainRequest::GetGenesisChunk(_) => return true,
        ChainRequest::GetCertificate(call) => call.height,
        ChainRequest::ReadEpochs(call) => Some(call.from_height),
        _ => None,
    };
    height.is_some_and(|height| height <= sequencer.epochs.get_certified_height())
}

pub(crate) fn get_leader(role: &Role) -> Option<u8> {
    match role {
        Role::Follower { leader } => *leader,
        _ => None,
    }
}

pub(crate) fn report_not_sequencer(
    chain: ChainId,
    cause: impl Display,
    leader: Option<u8>,
) -> ApiError {
    let message = format!("this replica is not the sequencer of chain {chain}: {cause}");
    ApiError { sequencer: leader, ..ApiError::new(ErrorCode::NotSequencer, message) }
}

impl Monitored for ChainHandle {
    fn collect_metrics<'a>(&'a self, scrape: &'a mut Scrape) -> BoxFuture<'a, ()> {
        Box::pin(async {
            self.chain.replica.get_status().collect_metrics(scrape);
            collect_metrics(&self.chain, &self.get_status().await, scrape);
        })
    }

    fn check_readiness(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            self.chain.replica.get_status().check_readiness()?;
            match &*self.phase.borrow() {
                Phase::NotLeading => Ok(()),
                Phase::Sequencing(_) => check_sequencer_readiness(&self.chain),
                Phase::Recovering => Err("leader: waiting for the aggregator's view".to_owned()),
                Phase::Halted { cause, .. } => Err(cause.clone()),
            }
        })
    }
}

impl ChainHandle {
    /// See `Replica::override_preferred_leader`.
    pub fn override_preferred_leader(&self, index: Option<u8>) {
        self.chain.replica.override_preferred_leader(index);
    }

    /// After `deadline`, no operation or claim of `request` is admitted, and a wait ends.
    pub async fn answer_call(
        &self,
        request: ClientRequest,
        deadline: Instant,
    ) -> Result<ChainReply, ApiError> {
        let reply = self.route_call(request, deadline).await;
        self.chain.metrics.record_reply(&reply);
        reply
    }

    async fn route_call(
        &self,
        ClientRequest { client, request }: ClientRequest,
        deadline: Instant,
    ) -> Result<ChainReply, ApiError> {
        if let ChainRequest::GetReplicaStatus(_) = request {
            return Ok(ChainReply::GetReplicaStatus(self.get_status().await));
        }
        let _charge = self.charge_call(client, &request)?;
        let mut phases = self.phase.clone();
        let recovered = phases.wait_for(|phase| !matches!(phase, Phase::Recovering));
        drop(tokio::time::timeout(RECOVERY_TIMEOUT, recovered).await);
        let phase = phases.borrow_and_update().clone();
        let sequencer = match phase {
            Phase::Sequencing(sequencer) => sequencer,
            Phase::NotLeading => return Err(self.report_role()),
            Phase::Recovering => {
                return Err(self.report_stall("has a new sequencer that is not ready"));
            }
            Phase::Halted { history: Some(it), .. } if is_history_read(&request, &it) => it,
            Phase::Halted { cause, .. } => {
                return Err(ApiError::new(
                    ErrorCode::ChainStopped,
                    format!("chain {} {cause}", self.chain.id),
                ));
            }
        };
        let call = Call { sequencer: &sequencer, epochs: &sequencer.epochs, client, deadline };
        self.run_in_phase(phases, call.answer_request(request)).await
    }

    fn charge_call(
        &self,
        client: ClientId,
        request: &ChainRequest,
    ) -> Result<CallCharge<'_>, ApiError> {
        let is_wait = matches!(request, ChainRequest::WaitForCredits(_));
        let budget = if is_wait { &self.wait_budget } else { &self.call_budget };
        budget.charge_call(client, measure_encoding(request))
    }

    /// Cancels `answer` once the phase that `phases` has seen ends, or the caller's time.
    async fn run_in_phase(
        &self,
        mut phases: watch::Receiver<Phase>,
        answer: impl Future<Output = Result<ChainReply, ApiError>>,
    ) -> Result<ChainReply, ApiError> {
        tokio::select! {
            biased;
            _ = phases.changed() => Err(self.report_role()),
            reply = tokio::time::timeout(ANSWER_TIMEOUT, answer) => {
                reply.unwrap_or_else(|_| Err(self.report_stall("did not certify the answer in time")))
            }
        }
    }

    /// The calls of a sequencer's batch share their timer and their watch of the term.
    async fn answer_batch(&self, mut batch: CallBatch) -> Result<ChainReply, ApiError> {
        let mut phases = self.phase.clone();
        let phase = phases.borrow_and_update().clone();
        let Phase::Sequencing(sequencer) = phase else {
            let answer_call = |call, deadline| self.answer_call(call, deadline);
            return Box::pin(crate::answer_batch(batch, answer_call)).await;
        };
        let host = self.chain.context.get_host();
        let reply = if is_large_read_batch(&batch) && host.get_load().spare_cores >= MIN_SPARE_CORES
        {
            // A poll on another thread may outlast the phase, and its replies must not.
            let seen_phases = phases.clone();
            batch.sink = batch.sink.map(|sink| -> ReplySink {
                Arc::new(move |reply| matches!(seen_phases.has_changed(), Ok(false)) && sink(reply))
            });
            let (handle, reader) = (self.clone(), sequencer.clone());
            let reads = Box::pin(async move { handle.answer_as_sequencer(&reader, batch).await });
            self.run_in_phase(phases, sequencer.epochs.read_threads.run_reads(host, reads)).await
        } else {
            self.run_in_phase(phases, self.answer_as_sequencer(&sequencer, batch)).await
        };
        if reply.is_err() {
            self.chain.metrics.record_reply(&reply);
        }
        reply
    }

    async fn answer_as_sequencer(
        &self,
        sequencer: &Sequencer,
        batch: CallBatch,
    ) -> Result<ChainReply, ApiError> {
        let answer_call = |ClientRequest { client, request }, deadline| async move {
            let reply = match self.charge_call(client, &request) {
                _ if matches!(request, ChainRequest::GetReplicaStatus(_)) => {
                    Ok(ChainReply::GetReplicaStatus(Box::pin(self.get_status()).await))
                }
                Ok(_charge) => {
                    let call = Call { sequencer, epochs: &sequencer.epochs, client, deadline };
                    call.answer_request(request).await
                }
                Err(error) => Err(error),
            };
            self.chain.metrics.record_reply(&reply);
            reply
        };
        crate::answer_batch(batch, answer_call).await
    }

    /// Hands over leadership before a planned stop.
    pub async fn stop(&self) {
        self.chain.replica.transfer_leadership().await;
    }

    pub(crate) async fn serve_gateways(self) {
        let endpoint = self.chain.context.endpoint.clone();
        serve_rpc::<ChainService>(&endpoint, move |_, call: ClientRequest| {
            let handle = self.clone();
            async move {
                match call.request {
                    ChainRequest::CallBatch(batch) => handle.answer_batch(batch).await,
                    _ => Box::pin(handle.answer_call(call, Instant::now() + CALL_TIMEOUT)).await,
                }
            }
        })
        .await;
    }

    pub(crate) async fn get_status(&self) -> ReplicaStatus {
        let state = self.chain.replica.lock_state().await;
        let (header, progress) = (state.machine.get_header(), self.chain.progress.lock().clone());
        let replica = self.chain.replica.get_status();
        let readiness = replica.check_readiness();
        ReplicaStatus {
            node: self.chain.context.endpoint.get_node_id(),
            is_sequencer: matches!(*self.phase.borrow(), Phase::Sequencing(_)),
            is_participating: readiness.is_ok(),
            role: readiness.err().unwrap_or_else(|| replica.role.to_string()),
            is_refused: progress.problem.as_ref().is_some_and(|problem| problem.is_refusal),
            problem: progress.problem.map(|problem| problem.message),
            disk_problem: self.chain.disk_guard.get_problem(),
            committed_height: header.height,
            header_hash: state.machine.get_header_hash(),
            certified_height: progress.certified_height.max(header.stored_height),
        }
    }

    fn report_role(&self) -> ApiError {
        self.chain.replica.request_leader_ping();
        let role = self.chain.replica.watch_role().borrow().clone();
        report_not_sequencer(self.chain.id, &role, get_leader(&role))
    }

    fn report_stall(&self, symptom: &str) -> ApiError {
        let problem = self.chain.progress.lock().problem.clone();
        let cause = problem.map_or_else(String::new, |problem| format!(": {problem}"));
        ApiError::new(ErrorCode::Unavailable, format!("chain {} {symptom}{cause}", self.chain.id))
    }
}
