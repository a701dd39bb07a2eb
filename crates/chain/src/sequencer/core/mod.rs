//! The sequencer's core: a state machine that takes an [`Event`], the host's load and the time, and returns
//! [`Action`]s. It does no IO, reads no clock and never waits.
//!
//! Jobs collect in the [`intake`] until they fill a chunk or the [`schedule`] closes their batch.
//! Chunks are verified in parallel, and executed in order into the draft. Sealed epochs and their
//! replies wait in the [`pipeline`]. The [`work_limit`] keeps a backlog in the intake. A step is always short: each longer computation is an action,
//! whose result returns as an event.
//!
//! There is no event for a failure. If an epoch does not commit, the core is dropped with every
//! pending reply, and its successor starts from the committed state.

mod intake;
mod pipeline;
mod schedule;
mod service_rate;
#[cfg(test)]
mod tests;
mod work_limit;

use std::collections::VecDeque;
use std::sync::Arc;

use buttonwood_messages::aggregator::QuotaLevel;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::Certificate;
use buttonwood_runtime::HostLoad;
use tokio::time::Instant;

use self::intake::Intake;
pub use self::pipeline::MAX_UNCERTIFIED_EPOCHS;
use self::pipeline::Pipeline;
use self::schedule::Schedule;
use self::work_limit::WorkLimit;
use super::execution::{ExecutionResult, ExecutionTask, Executor, estimate_job_bytes};
use super::job::{ClaimJob, Job, PendingReply, VerifiedJob};
use super::proposal::Proposal;
use super::verifier::VerifiedChunk;
use crate::ChainSettings;
use crate::certification::Certification;
use crate::state::SequencerRun;

/// Below the blocking pool's size, so that no serial stage waits for a thread behind them.
const MAX_CONCURRENT_CHUNKS: usize = 6;
/// No chunk is started while this much waits for the draft, so a backlog stays in the fair queues.
/// It exceeds a full epoch, so that one execution task, which waits for the applier once, fills one.
const MAX_VERIFIED_BYTES: usize = 6 << 20;
/// What a unit of an unverified job's cost counts toward the work limit: a withdrawal with one output.
const BYTES_PER_COST: usize = 350;
/// A smaller chunk would gain little from batch verification.
const MIN_CHUNK_COST: usize = 64;
/// An epoch of this size joins no block of history. That saves each replica a second execution, and a read of
/// one item the execution of a block. A smaller epoch would take much more space alone.
const MIN_UNCOMPACTED_EPOCH_BYTES: usize = 16 << 10;
/// That size on a saturated host.
const MIN_SATURATED_UNCOMPACTED_BYTES: usize = 8 << 10;

/// Counts a core's chunks from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChunkNumber(u64);

pub enum Event {
    Requested(ClientId, Job),
    Delivered(ClaimJob),
    /// The time of the last [`Action::SetTimer`] has come.
    TimerExpired,
    /// In any order.
    Verified(ChunkNumber, VerifiedChunk),
    Executed(ExecutionResult),
    /// The oldest uncommitted proposal is committed and applied.
    Committed,
    /// The oldest uncertified epochs have these certificates, which left this much quota.
    Certified(Vec<Arc<Certificate>>, QuotaLevel),
}

pub enum Action {
    /// Replaces the previous timer.
    SetTimer(Instant),
    Verify(ChunkNumber, Vec<Job>),
    /// At most one is unfinished, because it holds the executor.
    Execute(ExecutionTask),
    /// Proposals must enter the log in order.
    Propose(Box<Proposal>),
    Reply(PendingReply),
}

/// The progress of a batch that is closed. Its epoch is sealed afterwards.
#[derive(Clone, Copy, PartialEq)]
enum ClosedBatch {
    /// Its jobs are in the chunks below `end`.
    Verifying {
        end: ChunkNumber,
    },
    Executing,
}

pub struct Core {
    intake: Intake,
    /// The chunks from `first_chunk` on, with their estimated bytes. `None` is one that is being
    /// verified, as the first always is.
    chunks: VecDeque<(usize, Option<Vec<VerifiedJob>>)>,
    first_chunk: ChunkNumber,
    /// With the bytes that each may add to the draft, whose sum is `verified_bytes`.
    verified: VecDeque<(usize, VerifiedJob)>,
    verified_bytes: usize,
    /// `None` while a task holds it.
    executor: Option<Box<Executor>>,
    /// With the jobs of the unfinished execution task.
    draft_bytes: usize,
    max_epoch_bytes: usize,
    work_limit: WorkLimit,
    closed_batch: Option<ClosedBatch>,
    /// Whether the draft only waits for room in the pipeline.
    is_seal_due: bool,
    pipeline: Pipeline,
    schedule: Schedule,
    timer: Option<Instant>,
}

impl Core {
    /// Continues the committed epochs of `certification`. The first event is a `TimerExpired`.
    pub fn new(
        settings: &ChainSettings,
        run: SequencerRun,
        certification: &Certification,
        executor: Executor,
        now: Instant,
    ) -> Self {
        let chain = certification.get_certified_header().chain;
        Self {
            intake: Intake::new(chain, now),
            chunks: VecDeque::new(),
            first_chunk: ChunkNumber(0),
            verified: VecDeque::new(),
            verified_bytes: 0,
            executor: Some(Box::new(executor)),
            draft_bytes: 0,
            max_epoch_bytes: settings.max_epoch_bytes,
            work_limit: WorkLimit::new(),
            closed_batch: None,
            is_seal_due: false,
            pipeline: Pipeline::new(run, certification),
            schedule: Schedule::new(settings, chain, certification.quota.time_ms, now),
            timer: None,
        }
    }

    pub fn is_pipeline_full(&self) -> bool {
        self.pipeline.get_depth().uncertified_count >= MAX_UNCERTIFIED_EPOCHS
    }

    /// Returns the deadline of a quiet chain's open batch while nothing else is under way. Until then,
    /// further jobs would only be queued.
    pub fn get_idle_end(&self) -> Option<Instant> {
        let is_idle =
            self.schedule.is_quiet() && !self.intake.is_empty() && !self.has_work_in_flight();
        self.get_close_time().filter(|_| is_idle)
    }

    /// A job that neither opens a batch nor fills a chunk causes no action.
    pub fn step(&mut self, event: Event, host_load: HostLoad, now: Instant) -> Vec<Action> {
        self.schedule.host_load = host_load;
        // A job never closes a batch: after a sleep, others that arrived in time follow it.
        let is_job = matches!(event, Event::Requested(..) | Event::Delivered(_));
        let mut actions =
            Vec::from_iter(self.apply_event(event, now).into_iter().map(Action::Reply));
        actions.extend(self.seal_draft(now).map(Action::Propose));
        if self.closed_batch.is_none() && self.has_waiting_jobs() {
            self.schedule.open_batch(now);
        }
        let is_closing = !is_job && self.get_close_time().is_some_and(|time| time <= now);
        while let Some((chunk, cost)) = self.take_chunk(is_closing, now) {
            actions.push(Action::Verify(self.get_next_chunk(), chunk));
            self.chunks.push_back((cost as usize * BYTES_PER_COST, None));
        }
        self.intake.set_blocked(self.compute_free_bytes() == 0, now);
        if is_closing {
            self.schedule.close_batch(now);
            self.closed_batch = Some(ClosedBatch::Verifying { end: self.get_next_chunk() });
        }
        actions.extend(self.start_execution(now).map(Action::Execute));
        self.work_limit.set_busy(self.has_work_in_flight(), self.is_computing(), now);
        if let Some(time) = self.get_close_time()
            && self.timer.replace(time) != Some(time)
        {
            actions.push(Action::SetTimer(time));
        }
        actions
    }

    /// Returns the replies that `event` completes.
    fn apply_event(&mut self, event: Event, now: Instant) -> Vec<PendingReply> {
        match event {
            Event::Requested(client, job) => {
                self.schedule.record_arrival(job.get_cost(), now);
                Vec::from_iter(self.intake.push_request(client, job, now))
            }
            Event::Delivered(job) => {
                self.schedule.record_arrival(job.bundle.exits.len() as u64, now);
                Vec::from_iter(self.intake.push_delivery(job))
            }
            Event::TimerExpired => {
                self.timer = None;
                Vec::new()
            }
            Event::Verified(number, VerifiedChunk { jobs, refusals }) => {
                self.chunks[(number.0 - self.first_chunk.0) as usize].1 = Some(jobs);
                while let Some((_, Some(jobs))) =
                    self.chunks.pop_front_if(|chunk| chunk.1.is_some())
                {
                    self.first_chunk.0 += 1;
                    for job in jobs {
                        let entry = self.add_verified_bytes(job);
                        self.verified.push_back(entry);
                    }
                }
                refusals
            }
            Event::Executed(ExecutionResult { executor, remainder, replies }) => {
                for job in remainder.into_iter().rev() {
                    let entry = self.add_verified_bytes(job);
                    self.verified.push_front(entry);
                }
                self.draft_bytes = self.max_epoch_bytes - executor.get_free_bytes();
                if self.closed_batch.take_if(|batch| *batch == ClosedBatch::Executing).is_some() {
                    self.schedule.set_draft_status(executor.get_draft_status());
                    self.is_seal_due |= self.schedule.get_seal_time() <= now;
                } else if executor.get_draft_status().has_work && self.closed_batch.is_none() {
                    self.schedule.open_batch(now);
                }
                self.executor = Some(executor);
                let hold_reply = |(height, reply)| self.pipeline.hold_reply(height, reply);
                replies.into_iter().filter_map(hold_reply).collect()
            }
            Event::Committed => self.pipeline.record_commit(),
            Event::Certified(certificates, quota) => {
                let mut replies = Vec::new();
                for certificate in certificates {
                    let epoch = self.pipeline.record_certificate(&certificate, quota);
                    if let Some(sealed_at) = epoch.sealed_at {
                        self.schedule.record_latency(now - sealed_at, epoch.byte_count, now);
                        let has_spare_cpu = self.schedule.has_spare_cpu();
                        self.work_limit.record_epoch(
                            epoch.byte_count,
                            now - sealed_at,
                            has_spare_cpu,
                            now,
                        );
                    }
                    replies.extend(epoch.replies);
                }
                replies
            }
        }
    }

    /// Returns the entry of `job` for `verified`.
    fn add_verified_bytes(&mut self, job: VerifiedJob) -> (usize, VerifiedJob) {
        let byte_count = estimate_job_bytes(&job);
        self.verified_bytes += byte_count;
        (byte_count, job)
    }

    fn has_waiting_jobs(&self) -> bool {
        !(self.intake.is_empty() && self.chunks.is_empty() && self.verified.is_empty())
            || self.executor.as_ref().is_some_and(|executor| executor.has_deferred_jobs())
    }

    fn get_next_chunk(&self) -> ChunkNumber {
        ChunkNumber(self.first_chunk.0 + self.chunks.len() as u64)
    }

    /// A seal always follows the close of a batch, if only an empty one, which renews the draft's time.
    fn get_close_time(&self) -> Option<Instant> {
        let seal_time = (!self.is_seal_due).then(|| self.schedule.get_seal_time());
        let deadline = self.schedule.get_batch_deadline(self.pipeline.get_depth());
        deadline.into_iter().chain(seal_time).min().filter(|_| self.closed_batch.is_none())
    }

    fn is_computing(&self) -> bool {
        !self.chunks.is_empty() || self.executor.is_none()
    }

    fn has_work_in_flight(&self) -> bool {
        self.is_computing() || self.pipeline.get_depth().uncertified_count > 0
    }

    /// Returns how much the stages behind the intake can take. The draft counts only behind another
    /// epoch, so that the limit never leaves a chain idle until its next seal.
    fn compute_free_bytes(&self) -> usize {
        if self.chunks.len() >= MAX_CONCURRENT_CHUNKS || self.verified_bytes >= MAX_VERIFIED_BYTES {
            return 0;
        }
        let chunk_bytes: usize = self.chunks.iter().map(|(byte_count, _)| byte_count).sum();
        let epoch_bytes = match self.pipeline.get_depth().uncertified_count {
            0 => 0,
            _ => self.pipeline.get_byte_count() + self.draft_bytes,
        };
        self.work_limit
            .get_max_bytes()
            .saturating_sub(chunk_bytes + self.verified_bytes + epoch_bytes)
    }

    fn take_chunk(&mut self, is_closing: bool, now: Instant) -> Option<(Vec<Job>, u64)> {
        let is_due = self.intake.has_full_chunk() || is_closing && !self.intake.is_empty();
        let free_bytes = if is_due { self.compute_free_bytes() } else { 0 };
        let max_cost = (free_bytes / BYTES_PER_COST).max(MIN_CHUNK_COST) as u64;
        (free_bytes > 0).then(|| self.intake.take_chunk(max_cost, now))
    }

    fn start_execution(&mut self, now: Instant) -> Option<ExecutionTask> {
        let ends_batch = matches!(self.closed_batch, Some(ClosedBatch::Verifying { end }) if end <= self.first_chunk);
        let is_needed = ends_batch || !self.verified.is_empty();
        let mut executor =
            self.executor.take_if(|executor| is_needed && !executor.get_draft_status().is_full)?;
        if ends_batch {
            self.closed_batch = Some(ClosedBatch::Executing);
        }
        let (mut jobs, mut task_bytes) = (VecDeque::new(), 0);
        // A task reads the gaps and balances of all its jobs, and the next one repeats that for those that did not fit.
        let (mut bundle_count, mut credit_count) = (0, 0);
        while task_bytes <= executor.get_free_bytes()
            && (jobs.is_empty() || executor.may_hold_claims(bundle_count, credit_count))
            && let Some((byte_count, job)) = self.verified.pop_front()
        {
            if let Job::Claims(job) = &job {
                bundle_count += 1;
                credit_count += job.bundle.exits.len();
            }
            task_bytes += byte_count;
            jobs.push_back(job);
        }
        self.verified_bytes -= task_bytes;
        self.draft_bytes += task_bytes;
        executor.set_max_withdrawal_timestamp_ms(self.pipeline.get_max_withdrawal_timestamp_ms());
        Some(ExecutionTask::new(executor, jobs, self.pipeline.get_quota_use(), now))
    }

    fn seal_draft(&mut self, now: Instant) -> Option<Box<Proposal>> {
        let executor = self.executor.as_mut()?;
        let is_full = executor.get_draft_status().is_full;
        if !(self.is_seal_due || is_full) || !self.pipeline.has_room(is_full) {
            return None;
        }
        (self.is_seal_due, self.draft_bytes) = (false, 0);
        self.schedule.record_seal(now);
        let draft = executor.seal_draft(self.pipeline.get_certified_timestamp_ms(), now);
        let min_byte_count = match self.schedule.is_host_saturated() {
            true => MIN_SATURATED_UNCOMPACTED_BYTES,
            false => MIN_UNCOMPACTED_EPOCH_BYTES,
        };
        let skips_block = draft.content.byte_count >= min_byte_count;
        Some(Box::new(self.pipeline.add_epoch(draft, skips_block, now)))
    }
}
