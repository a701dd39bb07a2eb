//! Fills the draft with verified jobs and commits it when it is due.
//!
//! Only one epoch is uncommitted at a time, so a draft is always built on applied state. Checking
//! and certification, which take longer, overlap with the following epochs.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::encode;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::claim_budget::ClaimBudgets;
use super::claim_selection::ClaimAdmission;
use super::draft::{Answer, Draft, ExitAllowance};
use super::job::{Job, VerifiedJob};
use super::schedule::Schedule;
use super::{Interruption, Sequencer, lock};
use crate::state::{BalanceCache, Command};

/// How often deliveries that wait for their source's budget are tried again.
const BUDGET_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The time to decide about one operation or exit.
const ITEM_COST: Duration = Duration::from_micros(3);

/// The draft and what waits to join it.
#[derive(Default)]
struct Workspace {
    /// Started at the first job, so that its timestamp is recent.
    draft: Option<Draft>,
    jobs: VecDeque<VerifiedJob>,
    budgets: ClaimBudgets,
    /// The draft holds it while there is one.
    balances: BalanceCache,
}

pub async fn run_sealer(
    sequencer: &Sequencer,
    mut verified: mpsc::Receiver<Vec<VerifiedJob>>,
) -> Result<Infallible, Interruption> {
    let chain = &sequencer.chain;
    let mut certification = sequencer.certification.subscribe();
    let checkpoint_time_ms = certification.borrow().quota.time_ms;
    let mut schedule = Schedule::new(&chain.settings, chain.id, checkpoint_time_ms, Instant::now());
    let mut workspace = Box::<Workspace>::default();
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
            workspace = commit_draft(sequencer, workspace).await?;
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
            for _ in 0..verified.len() {
                workspace.jobs.extend(verified.try_recv().into_iter().flatten());
            }
        }
        if !workspace.jobs.is_empty() {
            workspace = fill_draft(sequencer, workspace).await?;
        }
    }
}

/// Starts the draft if there is none, and adds the waiting jobs that fit.
async fn fill_draft(
    sequencer: &Sequencer,
    mut workspace: Box<Workspace>,
) -> Result<Box<Workspace>, Interruption> {
    let chain = Arc::clone(&sequencer.chain);
    let (registry, current) = (chain.context.registry.get(), sequencer.get_policy());
    let (available_exits, checkpoint_time_ms, committed_height) = {
        let certification = sequencer.certification.borrow();
        let time_ms = certification.quota.time_ms;
        (certification.get_available_exits(), time_ms, certification.get_committed_height())
    };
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
        if state.machine.get_header().height != committed_height {
            return Err(report_foreign_epoch());
        }
        let Workspace { draft, jobs, budgets, balances } = &mut *workspace;
        let max_bytes = chain.settings.max_epoch_bytes;
        let draft = draft.get_or_insert_with(|| {
            Draft::new(state, std::mem::take(balances), checkpoint_time_ms, max_bytes)
        });
        let mut admission =
            ClaimAdmission { filter: &current.policy, registry: &registry, budgets, now };
        draft.add_jobs(jobs, state, allowance, &mut admission);
        Ok((workspace, state.store.get_flushed_snapshot()))
    });
    let (workspace, flushed) = filled.await?;
    *lock(&sequencer.flushed) = Some(flushed);
    Ok(workspace)
}

async fn commit_draft(
    sequencer: &Sequencer,
    mut workspace: Box<Workspace>,
) -> Result<Box<Workspace>, Interruption> {
    if workspace.draft.is_none() {
        workspace = fill_draft(sequencer, workspace).await?;
    }
    let draft = workspace.draft.take().expect("filling starts the draft");
    let chain = &sequencer.chain;
    let registry_version = chain.context.registry.get().get_version();
    let inclusions = sequencer.certification.borrow().list_unstored_inclusions();
    let cost = Duration::from_nanos(draft.byte_count as u64 / 2);
    let (command, answers, balances) = (chain.context.get_host())
        .run_computation(cost, move || {
            let (entry, answers, balances) = draft.seal(registry_version, inclusions);
            (encode(&Command::Epoch(entry)), answers, balances)
        })
        .await;
    let epoch = chain.replica.propose(command.into()).await?.ok_or_else(report_foreign_epoch)?;
    chain.metrics.record_commit(&epoch);
    sequencer.certification.send_modify(|certification| certification.add_committed(epoch));
    workspace.balances = balances;
    answers.into_iter().for_each(Answer::send);
    Ok(workspace)
}

fn report_foreign_epoch() -> Interruption {
    Interruption::Conflict("another sequencer's epoch was committed".to_owned())
}
