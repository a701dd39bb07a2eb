//! Fills the draft with verified jobs and commits it when it is due.
//!
//! Only one epoch is uncommitted at a time. The next draft is filled while it is replicated, and if
//! it fails to commit, that draft ends with the term. Checking and certification, which take
//! longer, overlap with the following epochs.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::Height;
use futures::FutureExt;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::claim_budget::ClaimBudgets;
use super::claim_selection::ClaimAdmission;
use super::draft::{Answer, Draft, ExitAllowance, OperationAdmission, SealedDraft, SealedParent};
use super::job::{Job, VerifiedJob};
use super::refusal_table::RefusalTable;
use super::schedule::Schedule;
use super::{Interruption, Sequencer};
use crate::state::{BalanceCache, Command, list_refusals};

/// How often deliveries that wait for their source's budget are tried again.
const BUDGET_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The time to decide about one operation or exit.
const ITEM_COST: Duration = Duration::from_micros(3);
/// The time to load a large table of refusals.
const REFUSAL_LOAD_COST: Duration = Duration::from_millis(100);

/// The draft and what waits to join it.
#[derive(Default)]
struct Workspace {
    /// Started at the first job, so that its timestamp is recent.
    draft: Option<Draft>,
    jobs: VecDeque<VerifiedJob>,
    budgets: ClaimBudgets,
    refusals: RefusalTable,
    /// The draft holds it while there is one.
    balances: BalanceCache,
    /// Set while its epoch is being committed, until a draft takes it.
    sealed_parent: Option<SealedParent>,
}

type VerifiedJobs = mpsc::Receiver<Vec<VerifiedJob>>;

impl Workspace {
    fn take_ready_jobs(&mut self, verified: &mut VerifiedJobs) {
        for _ in 0..verified.len() {
            self.jobs.extend(verified.try_recv().into_iter().flatten());
        }
    }
}

pub async fn run_sealer(
    sequencer: &Sequencer,
    mut verified: VerifiedJobs,
) -> Result<Infallible, Interruption> {
    let chain = &sequencer.chain;
    let mut certification = sequencer.certification.subscribe();
    let checkpoint_time_ms = certification.borrow().quota.time_ms;
    let mut schedule = Schedule::new(&chain.settings, chain.id, checkpoint_time_ms, Instant::now());
    let refusals = chain.access_state(REFUSAL_LOAD_COST, move |state| {
        RefusalTable::new(list_refusals(&state.store, None, usize::MAX), checkpoint_time_ms)
    });
    let refusals = refusals.await;
    let mut workspace = Box::new(Workspace { refusals, ..Workspace::default() });
    let mut budget_retry_at = Instant::now();
    loop {
        let now = Instant::now();
        let seal_at = match &workspace.draft {
            Some(draft) if draft.is_full => now,
            Some(draft) if draft.is_quota_exhausted => schedule.get_quota_refresh_time(now),
            draft => {
                schedule.get_seal_time(draft.as_ref().is_some_and(|draft| draft.has_work), now)
            }
        };
        if seal_at <= now {
            let _ = certification.wait_for(|certification| !certification.is_pipeline_full()).await;
            schedule.record_seal(chain.context.get_host(), Instant::now());
            workspace = commit_draft(sequencer, workspace, &mut verified).await?;
        } else {
            tokio::select! {
                biased;
                () = sleep_until(budget_retry_at), if workspace.budgets.has_deferred() => {
                    budget_retry_at = Instant::now() + BUDGET_RETRY_INTERVAL;
                    for job in workspace.budgets.take_deferred().rev() {
                        workspace.jobs.push_front(Job::Claims(job));
                    }
                }
                Some(jobs) = verified.recv() => workspace.jobs.extend(jobs),
                () = sleep_until(seal_at) => {}
            }
            workspace.take_ready_jobs(&mut verified);
        }
        if !workspace.jobs.is_empty() {
            workspace = fill_draft(sequencer, workspace).await?;
        }
    }
}

/// Starts the draft if there is none, and adds the waiting jobs that fit.
async fn fill_draft(
    sequencer: &Sequencer,
    workspace: Box<Workspace>,
) -> Result<Box<Workspace>, Interruption> {
    let height = sequencer.certification.borrow().get_committed_height();
    fill_at_height(sequencer, workspace, height, 0).await.map_err(|_| report_foreign_epoch())
}

/// Fills the draft if the applied state is at `height`, and otherwise returns `Err`.
/// `uncommitted_exit_count` exits use the quota beside those of the committed epochs.
async fn fill_at_height(
    sequencer: &Sequencer,
    mut workspace: Box<Workspace>,
    height: Height,
    uncommitted_exit_count: u64,
) -> Result<Box<Workspace>, Box<Workspace>> {
    let chain = Arc::clone(&sequencer.chain);
    let (registry, current) = (chain.context.registry.get(), sequencer.get_policy());
    let available_exits = sequencer.certification.borrow().get_available_exits(&registry, chain.id);
    let available_exits = available_exits.saturating_sub(uncommitted_exit_count);
    let time = *sequencer.time.lock();
    let record = registry.get_chain(chain.id).expect("the chain was in the registry at start");
    let allowance = ExitAllowance { available_exits, burst_exits: record.quota.get_burst_exits() };
    let item_count = workspace.jobs.iter().map(|job| match job {
        Job::Operations(job) => job.operations.len(),
        Job::Claims(job) => job.bundle.exits.len(),
    });
    let cost =
        ITEM_COST * item_count.sum::<usize>() as u32 + workspace.balances.estimate_load_cost();
    let now = Instant::now();
    let filled = sequencer.chain.access_state(cost, move |state| {
        if state.machine.get_header().height != height {
            return Err(workspace);
        }
        let Workspace { draft, jobs, budgets, refusals, balances, sealed_parent } = &mut *workspace;
        let max_bytes = chain.settings.max_epoch_bytes;
        let draft = draft.get_or_insert_with(|| {
            Draft::new(
                state,
                sealed_parent.take(),
                std::mem::take(balances),
                time.time_ms,
                max_bytes,
            )
        });
        let mut admission =
            ClaimAdmission { policy: &current.policy, registry: &registry, budgets, now };
        let time = time.get_admission_time(chain.context.get_host().get_local_time());
        let mut operation_admission =
            OperationAdmission { allowance, registry: &registry, refusals, time };
        draft.add_jobs(jobs, state, &mut operation_admission, &mut admission);
        Ok((workspace, state.store.get_flushed_snapshot()))
    });
    let (workspace, flushed) = filled.await?;
    *sequencer.flushed.lock() = Some(flushed);
    Ok(workspace)
}

async fn commit_draft(
    sequencer: &Sequencer,
    mut workspace: Box<Workspace>,
    verified: &mut VerifiedJobs,
) -> Result<Box<Workspace>, Interruption> {
    if workspace.draft.is_none() {
        workspace = fill_draft(sequencer, workspace).await?;
    }
    let draft = workspace.draft.take().expect("filling starts the draft");
    let chain = &sequencer.chain;
    let registry_version = chain.context.registry.get().get_version();
    let (parent, inclusions) = {
        let certification = sequencer.certification.borrow();
        (certification.get_committed_header().clone(), certification.list_unstored_inclusions())
    };
    let certified_timestamp_ms =
        sequencer.certification.borrow().get_certified_header().timestamp_ms;
    let refusals = workspace.refusals.take_changes(certified_timestamp_ms);
    let (parent_hash, exit_count) = (parent.compute_hash(), draft.exit_count);
    let cost = Duration::from_nanos(draft.byte_count as u64 * 2);
    let sealed = chain.context.get_host().run_computation(cost, move || {
        let SealedDraft { entry, answers, balances, as_parent } =
            draft.seal(parent_hash, registry_version, inclusions);
        (Command::SealedEpoch { entry, refusals }.compress(), answers, balances, as_parent)
    });
    let (command, answers);
    (command, answers, workspace.balances, workspace.sealed_parent) = sealed.await;

    let (commit_guard, commit_end) = oneshot::channel();
    let commit = async {
        let epoch = chain.replica.propose(command).await?.ok_or_else(report_foreign_epoch)?;
        chain.metrics.record_commit(&epoch);
        sequencer.certification.send_modify(|certification| certification.add_committed(epoch));
        answers.into_iter().for_each(Answer::send);
        drop(commit_guard);
        Ok::<_, Interruption>(())
    };
    let fill = fill_ahead(sequencer, workspace, verified, (parent.height, exit_count), commit_end);
    let ((), mut workspace) = tokio::try_join!(biased; commit, fill.map(Ok))?;
    workspace.sealed_parent = None;
    Ok(workspace)
}

/// Fills the next draft until it is full or the epoch above `height` is applied.
async fn fill_ahead(
    sequencer: &Sequencer,
    mut workspace: Box<Workspace>,
    verified: &mut VerifiedJobs,
    (height, exit_count): (Height, u64),
    mut commit_end: oneshot::Receiver<Infallible>,
) -> Box<Workspace> {
    if workspace.sealed_parent.is_none() {
        return workspace;
    }
    while !workspace.draft.as_ref().is_some_and(|draft| draft.is_full) {
        if workspace.jobs.is_empty() {
            tokio::select! {
                biased;
                _ = &mut commit_end => break,
                Some(jobs) = verified.recv() => workspace.jobs.extend(jobs),
            }
            workspace.take_ready_jobs(verified);
        }
        match fill_at_height(sequencer, workspace, height, exit_count).await {
            Ok(filled) => workspace = filled,
            Err(unchanged) => return unchanged,
        }
    }
    workspace
}

fn report_foreign_epoch() -> Interruption {
    Interruption::Conflict("another sequencer's epoch was committed".to_owned())
}
