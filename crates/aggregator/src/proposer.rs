//! The leader's loop: collects verified requests, commits one checkpoint, answers, and repeats.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::{AggregatorError, Certifications};
use buttonwood_protocol::{RegistryUpdate, RegistryVersion, encode};
use buttonwood_replication::{NotLeader, Role};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::clock::CheckpointClock;
use crate::clock_service::ReplicaClocks;
use crate::round::{Decision, decide_submission, decide_update, plan_proposal};
use crate::service::Aggregator;
use crate::state::{AggregatorState, Proposal};
use crate::submission::VerifiedSubmission;
use crate::time_report::TimeReport;

pub const MAX_QUEUED_REQUESTS: usize = 2_048;
/// A round stops taking requests at this many headers, about 750 KB of Raft entry.
const MAX_ROUND_HEADERS: usize = 2_048;
/// How long a replica whose round failed waits for its role to change before it tries again.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Dropping it answers [`AggregatorError::NotLeader`].
pub type ReplySender<T> = oneshot::Sender<Result<T, AggregatorError>>;

pub enum Request {
    Submission(VerifiedSubmission, ReplySender<Certifications>),
    Update(RegistryUpdate, ReplySender<RegistryVersion>),
    SetTime(u64, ReplySender<u64>),
}

impl Request {
    fn get_cost(&self) -> usize {
        match self {
            Self::Submission(verified, _) => verified.verdicts.len(),
            _ => 1,
        }
    }
}

pub struct Proposer {
    aggregator: Arc<Aggregator>,
    role: watch::Receiver<Role>,
    requests: mpsc::Receiver<Request>,
    clocks: Arc<ReplicaClocks>,
}

/// What a leader keeps for the length of one term.
struct Term {
    clock: CheckpointClock,
    pending: Vec<Request>,
    /// When a checkpoint is proposed even without work.
    idle_deadline: Instant,
}

impl Proposer {
    pub fn new(
        aggregator: Arc<Aggregator>,
        requests: mpsc::Receiver<Request>,
        clocks: Arc<ReplicaClocks>,
    ) -> Self {
        Self { role: aggregator.guard.watch_signing_role(), aggregator, requests, clocks }
    }

    pub async fn run(mut self) {
        loop {
            let is_leader = matches!(*self.role.borrow_and_update(), Role::Leader { .. });
            if is_leader {
                let mut role = self.role.clone();
                tokio::select! {
                    biased;
                    _ = role.changed() => {}
                    _ = self.lead() => {}
                }
                self.aggregator.lock_refusals().clear();
                self.aggregator.time_report.send_replace(None);
            }
            let retry_at = Instant::now() + RETRY_INTERVAL;
            loop {
                tokio::select! {
                    biased;
                    changed = self.role.changed() => match changed {
                        Ok(()) => break,
                        Err(_) => return,
                    },
                    () = sleep_until(retry_at), if is_leader => break,
                    Some(request) = self.requests.recv() => drop(request),
                }
            }
        }
    }

    /// Runs rounds until one fails.
    async fn lead(&mut self) -> NotLeader {
        let aggregator = self.aggregator.clone();
        let replicated = aggregator.replica.lock_state().await;
        let (mut clock, state) = (replicated.machine.build_clock(), &replicated.machine.state);
        aggregator.verifier.set_registry(state.get_registry());
        if !aggregator.signer.has_current_key(state) {
            let (key, _) = state.get_registry().get_aggregator_key();
            tracing::error!(%key, "this replica lacks the current aggregator key and cannot lead");
            drop(replicated);
            aggregator.replica.transfer_leadership().await;
            return NotLeader { leader: None };
        }
        drop(replicated);
        let now = Instant::now();
        clock.advance_time(now, self.clocks.estimate_wall_clocks(now));
        if clock.follows_outage() {
            self.clocks.renew_samples().await;
        }
        let interval = Duration::from_millis(aggregator.settings.checkpoint_interval_ms);
        let mut term = Term { clock, pending: Vec::new(), idle_deadline: Instant::now() };
        loop {
            self.collect_requests(&mut term).await;
            let next_round_at =
                Instant::now() + self.aggregator.context.get_host().stretch_interval(interval);
            if let Err(error) = self.run_round(&mut term).await {
                return error;
            }
            if Instant::now() < next_round_at {
                sleep_until(next_round_at).await;
            }
        }
    }

    /// Returns once there is work, or at the idle deadline.
    async fn collect_requests(&mut self, term: &mut Term) {
        if term.pending.is_empty()
            && let Ok(Some(request)) = timeout_at(term.idle_deadline, self.requests.recv()).await
        {
            self.accept_request(term, request);
        }
        let mut header_count: usize = term.pending.iter().map(Request::get_cost).sum();
        while header_count < MAX_ROUND_HEADERS
            && let Ok(request) = self.requests.try_recv()
        {
            header_count += request.get_cost();
            self.accept_request(term, request);
        }
    }

    fn accept_request(&self, term: &mut Term, request: Request) {
        let Request::SetTime(time_ms, reply) = request else { return term.pending.push(request) };
        let now = Instant::now();
        let wall_clocks = self.clocks.estimate_wall_clocks(now);
        term.clock.advance_time(now, wall_clocks);
        match term.clock.set_time(time_ms, wall_clocks) {
            Ok(()) => {
                term.idle_deadline = now;
                term.pending.push(Request::SetTime(time_ms, reply));
            }
            Err(cause) => drop(reply.send(Err(AggregatorError::InvalidRequest(cause)))),
        }
    }

    /// A commit or a ReadIndex round follows the arrival of every pending request, and nothing else
    /// changes the state until they are answered. That makes refusals linearizable too.
    async fn run_round(&self, term: &mut Term) -> Result<(), NotLeader> {
        let replica = &self.aggregator.replica;
        let proposal = self.build_proposal(&replica.lock_state().await.machine.state, term)?;
        match proposal {
            Some((proposal, report)) => {
                if replica.propose(encode(&proposal).into()).await? {
                    self.aggregator.time_report.send_replace(Some(report));
                    let mut refusals = self.aggregator.lock_refusals();
                    for signed in &proposal.headers {
                        refusals.remove(&signed.header.chain);
                    }
                }
            }
            None => replica.confirm_leadership().await?,
        }
        self.answer_requests(&mut term.pending).await
    }

    /// Returns `None` if no checkpoint is needed.
    fn build_proposal(
        &self,
        state: &AggregatorState,
        term: &mut Term,
    ) -> Result<Option<(Proposal, TimeReport)>, NotLeader> {
        let Aggregator { signer, settings, .. } = &*self.aggregator;
        let submissions = term.pending.iter().filter_map(|request| match request {
            Request::Submission(verified, _) => Some(verified),
            _ => None,
        });
        let mut proposal = plan_proposal(state, submissions.collect());
        proposal.registry_entry = term.pending.iter().find_map(|request| match request {
            Request::Update(update, _) => signer.build_registry_entry(state, update).ok(),
            _ => None,
        });
        let now = Instant::now();
        let has_work = !proposal.headers.is_empty()
            || !proposal.equivocations.is_empty()
            || proposal.registry_entry.is_some();
        if !has_work && now < term.idle_deadline {
            return Ok(None);
        }
        if state.get_latest_checkpoint().is_some() {
            let parent = signer.sign_latest_checkpoint(state).ok_or(NotLeader { leader: None })?;
            proposal.parent = Some((parent.checkpoint.sequence, parent.signature));
        }
        let wall_clocks = self.clocks.estimate_wall_clocks(now);
        proposal.time_ms = term.clock.advance_time(now, wall_clocks);
        term.idle_deadline = now + Duration::from_millis(settings.idle_checkpoint_interval_ms);
        let lag_ms = term.clock.compute_lag_ms(wall_clocks);
        Ok(Some((proposal, TimeReport { proposed_at: now, lag_ms })))
    }

    /// Leaves in `pending` the requests that need another round.
    async fn answer_requests(&self, pending: &mut Vec<Request>) -> Result<(), NotLeader> {
        let aggregator = &*self.aggregator;
        let replicated = aggregator.replica.lock_state().await;
        let view = aggregator.build_view(&replicated)?;
        aggregator.verifier.set_registry(view.state.get_registry());
        for request in std::mem::take(pending) {
            match request {
                Request::Submission(verified, reply) => match decide_submission(&view, &verified) {
                    Decision::Reply(result) => {
                        if let Err(error) = &result {
                            let chain = verified.submission.chain;
                            aggregator.lock_refusals().insert(chain, error.clone());
                        }
                        drop(reply.send(result));
                    }
                    Decision::Defer => pending.push(Request::Submission(verified, reply)),
                    Decision::VerifyAgain => {
                        aggregator.verifier.push_submission(verified.submission, reply);
                    }
                },
                Request::SetTime(_, reply) => drop(reply.send(Ok(view.state.get_time_ms()))),
                Request::Update(update, reply) => {
                    match decide_update(view.state, &aggregator.signer, &update) {
                        Some(result) => drop(reply.send(result)),
                        None => pending.push(Request::Update(update, reply)),
                    }
                }
            }
        }
        Ok(())
    }
}
