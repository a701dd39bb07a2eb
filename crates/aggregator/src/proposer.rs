//! The leader's loop: proposes a checkpoint for each batch of verified requests without waiting for
//! earlier ones, and answers each batch once its checkpoint is applied.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::{AggregatorError, Certifications};
use buttonwood_protocol::{RegistryUpdate, RegistryVersion};
use buttonwood_replication::{NotLeader, Role};
use buttonwood_runtime::LocalTime;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::clock::{CheckpointClock, ClockReadings, MAX_BOUNDING_SAMPLE_AGE, has_clock_jumped};
use crate::clock_service::ReplicaClocks;
use crate::held_submissions::HeldSubmissions;
use crate::pipeline::Pipeline;
use crate::round::{Decision, decide_submission, decide_update, plan_proposal};
use crate::service::Aggregator;
use crate::state::{AggregatorState, CheckpointReader, Proposal};
use crate::submission::{Origin, VerifiedSubmission};
use crate::time_report::TimeReport;

pub const MAX_QUEUED_BATCHES: usize = 8;
/// Covers a round trip between distant zones. Beyond it, as on a slow disk, rounds grow instead.
const MAX_ROUNDS_IN_FLIGHT: usize = 16;
/// A round stops taking batches at this many headers, about 750 KB of Raft entry.
const MAX_ROUND_HEADERS: usize = 2_048;
/// How long a replica whose round failed waits for its role to change before it tries again.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds how long reads wait after a jump of the wall clock, whatever `idle_checkpoint_interval_ms` is.
const JUMP_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An idle leader sweeps only every [`JUMP_CHECK_INTERVAL`].
const HOLD_SWEEP_INTERVAL: Duration = Duration::from_millis(100);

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
    requests: mpsc::Receiver<Vec<Request>>,
    clocks: Arc<ReplicaClocks>,
}

/// What a leader keeps for the length of one term.
struct Term {
    clock: CheckpointClock,
    pipeline: Pipeline,
    /// The requests of the next round.
    pending: Vec<Request>,
    held: HeldSubmissions<ReplySender<Certifications>>,
    /// When `held` was last searched for expired submissions.
    swept_at: Instant,
    /// When a checkpoint is proposed even without work.
    idle_deadline: Instant,
    /// When the wall clock was last checked for a jump.
    checked_at: LocalTime,
}

impl Term {
    /// Holds the pending submissions that have overtaken their parents, and adds those that they complete.
    fn order_submissions(&mut self, state: &AggregatorState) {
        let mut arrivals = Vec::with_capacity(self.pending.len());
        for request in std::mem::take(&mut self.pending) {
            match request {
                Request::Submission(verified, reply) => arrivals.push((verified, reply)),
                request => self.pending.push(request),
            }
        }
        let get_proposed_height =
            |chain| Some(self.pipeline.get_latest_header(state.get_chain(chain).ok()?).0.height);
        let due = self.held.select_due(arrivals, get_proposed_height, Instant::now());
        self.add_submissions(due);
    }

    fn has_paused_before(&self, now: Instant) -> bool {
        now - self.checked_at.instant > MAX_BOUNDING_SAMPLE_AGE
    }

    fn release_expired_submissions(&mut self, now: Instant) {
        if now >= self.swept_at + HOLD_SWEEP_INTERVAL {
            self.swept_at = now;
            let expired = self.held.take_expired(now);
            self.add_submissions(expired);
        }
    }

    fn add_submissions(&mut self, items: Vec<(VerifiedSubmission, ReplySender<Certifications>)>) {
        let requests =
            items.into_iter().map(|(verified, reply)| Request::Submission(verified, reply));
        self.pending.extend(requests);
    }
}

/// A commit, or without a proposal a ReadIndex round, follows the arrival of each of its requests.
/// That makes refusals linearizable too.
struct Round {
    requests: Vec<Request>,
    proposal: Option<(Proposal, TimeReport)>,
}

/// A round with a registry update is alone in flight: a rotation pins every earlier checkpoint, and
/// later headers are verified under the new version.
fn has_update(requests: &[Request]) -> bool {
    requests.iter().any(|request| matches!(request, Request::Update(..)))
}

async fn replicate_round(aggregator: &Aggregator, round: Round) -> Result<Round, NotLeader> {
    let replica = &aggregator.replica;
    match &round.proposal {
        Some((proposal, _)) if replica.propose(proposal.to_bytes().into()).await? => {}
        // The later proposals build on this one.
        Some(_) => return Err(NotLeader { leader: None }),
        None => replica.confirm_leadership().await?,
    }
    Ok(round)
}

impl Proposer {
    pub fn new(
        aggregator: Arc<Aggregator>,
        requests: mpsc::Receiver<Vec<Request>>,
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
    async fn lead(&mut self) -> Result<Infallible, NotLeader> {
        let aggregator = self.aggregator.clone();
        let replicated = aggregator.replica.lock_state().await;
        let (mut clock, state) = (replicated.machine.build_clock(), &replicated.machine.state);
        aggregator.verifier.set_registry(state.get_registry());
        if !aggregator.signer.has_current_key(state) {
            let (key, _) = state.get_registry().get_aggregator_key();
            tracing::error!(%key, "this replica lacks the current aggregator key and cannot lead");
            drop(replicated);
            aggregator.replica.transfer_leadership().await;
            return Err(NotLeader { leader: None });
        }
        let (pipeline, is_first) = (Pipeline::new(state), state.get_sequence() == 0);
        drop(replicated);
        let checked_at = aggregator.context.get_host().get_local_time();
        let now = checked_at.instant;
        clock.advance_time(now, self.clocks.read_clocks(now));
        if !clock.has_caught_up() {
            self.clocks.renew_samples().await;
        }
        if is_first {
            clock.limit_genesis_time(self.clocks.read_clocks(Instant::now()).wall_clocks);
        }
        let mut term = Term {
            clock,
            pipeline,
            pending: Vec::new(),
            held: HeldSubmissions::default(),
            swept_at: now,
            idle_deadline: now,
            checked_at,
        };
        let (mut rounds, mut is_update_in_flight) = (FuturesOrdered::new(), false);
        loop {
            self.resample_after_jump(&mut term).await;
            term.release_expired_submissions(Instant::now());
            let is_exclusive = is_update_in_flight || has_update(&term.pending);
            let has_capacity = rounds.len() < if is_exclusive { 1 } else { MAX_ROUNDS_IN_FLIGHT };
            if has_capacity && (!term.pending.is_empty() || term.idle_deadline <= Instant::now()) {
                let replicated = aggregator.replica.lock_state().await;
                term.order_submissions(&replicated.machine.state);
                let proposal = self.build_proposal(&replicated.machine.state, &mut term)?;
                if proposal.is_none() && term.pending.is_empty() {
                    continue;
                }
                let requests = std::mem::take(&mut term.pending);
                is_update_in_flight = has_update(&requests);
                rounds.push_back(replicate_round(&aggregator, Round { requests, proposal }));
                continue;
            }
            let wake_at = term.idle_deadline.min(term.checked_at.instant + JUMP_CHECK_INTERVAL);
            tokio::select! {
                biased;
                Some(round) = rounds.next() => {
                    self.answer_round(round?, &mut term.pending).await?;
                    is_update_in_flight = false;
                }
                Some(batch) = self.requests.recv(), if has_capacity => {
                    self.collect_requests(&mut term, batch);
                }
                () = sleep_until(wake_at), if has_capacity => {}
            }
        }
    }

    /// A jump of the wall clock may hide a suspension, so it voids the samples and the last report. The
    /// next round then has a checkpoint, even if it only repeats an answer. After a pause, or a jump of the
    /// monotonic clock, that checkpoint's time needs a recent sample.
    async fn resample_after_jump(&self, term: &mut Term) {
        loop {
            let now = self.aggregator.context.get_host().get_local_time();
            let has_paused = term.has_paused_before(now.instant);
            let has_jumped = has_clock_jumped(std::mem::replace(&mut term.checked_at, now), now);
            if has_jumped || has_paused {
                term.idle_deadline = now.instant;
            }
            if has_jumped {
                self.clocks.renew_samples().await;
                let now = Instant::now();
                term.clock.record_jump(now, self.clocks.read_clocks(now));
            } else if has_paused
                && self.clocks.read_clocks(now.instant).recent_peer_clocks == [None; _]
            {
                self.clocks.renew_samples().await;
            } else {
                return;
            }
        }
    }

    /// Adds `batch` to the next round, and the batches that are queued behind it.
    fn collect_requests(&mut self, term: &mut Term, batch: Vec<Request>) {
        let (mut next_batch, mut header_count) = (Some(batch), 0);
        while let Some(batch) = next_batch.take() {
            header_count += batch.iter().map(Request::get_cost).sum::<usize>();
            batch.into_iter().for_each(|request| self.accept_request(term, request));
            if header_count < MAX_ROUND_HEADERS {
                next_batch = self.requests.try_recv().ok();
            }
        }
    }

    fn accept_request(&self, term: &mut Term, request: Request) {
        let Request::SetTime(time_ms, reply) = request else { return term.pending.push(request) };
        let now = Instant::now();
        match term.clock.set_time(now, time_ms, self.clocks.read_clocks(now)) {
            Ok(()) => {
                term.idle_deadline = now;
                term.pending.push(Request::SetTime(time_ms, reply));
            }
            Err(cause) => drop(reply.send(Err(AggregatorError::InvalidRequest(cause)))),
        }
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
        let now = Instant::now();
        let readings @ ClockReadings { wall_clocks, .. } = self.clocks.read_clocks(now);
        let time_ms = term.clock.advance_time(now, readings);
        let mut proposal = plan_proposal(state, &term.pipeline, submissions.collect(), time_ms);
        proposal.registry_entry = term.pending.iter().find_map(|request| match request {
            Request::Update(update, _) => signer.build_registry_entry(state, update).ok(),
            _ => None,
        });
        let has_work = !proposal.headers.is_empty()
            || !proposal.equivocations.is_empty()
            || proposal.registry_entry.is_some();
        if !has_work && now < term.idle_deadline {
            return Ok(None);
        }
        term.idle_deadline = now + Duration::from_millis(settings.idle_checkpoint_interval_ms);
        let max_time_ms = term.clock.compute_max_time_ms(wall_clocks);
        let lag_ms = term.clock.compute_lag_ms(wall_clocks);
        let proposal = term.pipeline.push_proposal(state, signer, proposal);
        let proposal = proposal.ok_or(NotLeader { leader: None })?;
        // Either value exposes a pause or a jump since the last check to the report's readers.
        let proposed_at = match term.has_paused_before(now) {
            true => term.checked_at,
            false => term.checked_at + (now - term.checked_at.instant),
        };
        Ok(Some((proposal, TimeReport { proposed_at, lag_ms, max_time_ms })))
    }

    /// Adds to `pending` the requests that need another round.
    async fn answer_round(
        &self,
        round: Round,
        pending: &mut Vec<Request>,
    ) -> Result<(), NotLeader> {
        let aggregator = &*self.aggregator;
        if let Some((proposal, report)) = round.proposal {
            aggregator.time_report.send_replace(Some(report));
            let mut refusals = aggregator.lock_refusals();
            for signed in &proposal.headers {
                refusals.remove(&signed.header.chain);
            }
        }
        let replicated = aggregator.replica.lock_state().await;
        let view = aggregator.build_view(&replicated)?;
        aggregator.verifier.set_registry(view.state.get_registry());
        for request in round.requests {
            match request {
                Request::Submission(verified, reply) => match decide_submission(&view, &verified) {
                    Decision::Reply(result) => {
                        if let Err(error) = &result
                            && !is_out_of_order(&verified, error)
                            // Every change of leader causes it.
                            && *error != AggregatorError::UnconfirmedClaims
                        {
                            let chain = verified.submission.chain;
                            aggregator.lock_refusals().insert(chain, error.clone());
                        }
                        drop(reply.send(result));
                    }
                    Decision::ReadInclusions(headers, quota) => {
                        let (host, reader) =
                            (aggregator.context.get_host().clone(), view.reader.clone());
                        // The chain's header rate and its requests in flight bound these tasks.
                        tokio::spawn(async move {
                            let read =
                                move |reader: &CheckpointReader| reader.read_inclusions(&headers);
                            let result = reader.run_read(&host, read).await;
                            drop(reply.send(
                                result.map(|inclusions| Certifications { inclusions, quota }),
                            ));
                        });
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

/// Returns whether `error` only means that a submission has overtaken the one with its parent header, or is
/// the late duplicate of a checker that its sequencer has bypassed.
fn is_out_of_order(
    VerifiedSubmission { submission, .. }: &VerifiedSubmission,
    error: &AggregatorError,
) -> bool {
    match error {
        AggregatorError::NotNextHeader { certified_height } => {
            submission.get_first_height() > certified_height.next()
        }
        AggregatorError::AlreadyStored { .. } => {
            matches!(submission.origin, Origin::Checker { .. })
        }
        _ => false,
    }
}
