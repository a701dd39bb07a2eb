//! The ordered stage: decides about verified jobs, and builds each epoch's content.
//!
//! It reads the applied state through a [`view`], and the epochs above that through an [`overlay`]
//! each. It sends nothing and reads no clock.

mod claim_budget;
mod claim_selection;
mod deadline_waits;
mod draft;
mod operations;
mod overlay;
mod prefetch;
mod quota_queue;
mod refunds;
mod refusal_table;
mod returns;
mod view;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::{MAX_RETURNS_PER_SECOND, ReturnBudget};
use buttonwood_messages::aggregator::QuotaLevel;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Address, Amount, ChainId, EpochHeader, Height, Ledger, LedgerState, OutflowTracker, Registry,
    RegistryVersion, TokenId, VersionedPolicy,
};
use buttonwood_storage::Store;
use foldhash::HashMap;
use tokio::time::Instant;

use self::claim_budget::ClaimBudgets;
pub use self::claim_selection::find_policy_hold;
use self::deadline_waits::DeadlineWaits;
use self::draft::Draft;
pub use self::draft::{DraftStatus, EpochContent, estimate_job_bytes};
use self::overlay::Overlay;
use self::prefetch::{prefetch_rows, warm_credited_balances};
use self::quota_queue::QuotaQueue;
use self::refusal_table::RefusalTable;
pub use self::view::AppliedView;
use super::confirmed_time::AdmissionTime;
use super::job::{ClaimOrigin, Job, PendingReply, VerifiedJob};
use crate::state::{
    ChainMachine, DraftLedger, LedgerWrites, RefusalChanges, list_refusals, list_revived_refusals,
};

/// How often deliveries that wait for their source's budget are tried again.
const BUDGET_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Enough for the users of a blocked chain to get their money back, and too little for its spam to cost much.
const RESTRICTED_RETURNS_PER_SECOND: u16 = 50;
/// The time to decide about one operation or exit.
const ITEM_COST: Duration = Duration::from_micros(3);

/// What the applied state lacks: the sealed epochs that are not applied yet, and the draft.
pub struct Executor {
    chain: ChainId,
    /// After the draft's operations.
    token_authority: Address,
    /// The registry version that has last changed the rules which `outflows` and the draft follow.
    rules_version: RegistryVersion,
    outflows: OutflowTracker,
    draft: Draft,
    /// Of consecutive heights below the draft's, from at most one above the applied height.
    overlays: VecDeque<Overlay>,
    ledger: DraftLedger,
    refusals: RefusalTable,
    quota_queue: QuotaQueue,
    budgets: ClaimBudgets,
    return_budget: ReturnBudget,
    /// For the exits of blocked sources, and the refused ones of epochs over quota.
    restricted_return_budget: ReturnBudget,
    budget_retry_at: Option<Instant>,
    deadline_waits: DeadlineWaits,
}

/// The quota as of the certified height, and the exits of the sealed epochs above that.
#[derive(Clone, Copy)]
pub struct QuotaUse {
    pub level: QuotaLevel,
    pub uncertified_exits: u64,
}

/// What decides about a job, beside the chain's own state.
pub struct Rules {
    pub registry: Arc<Registry>,
    pub policy: Arc<VersionedPolicy>,
    pub time: AdmissionTime,
}

pub struct ExecutionTask {
    executor: Box<Executor>,
    jobs: VecDeque<VerifiedJob>,
    /// The first jobs, which have waited for their source's budget or for the time.
    retried_count: usize,
    quota: QuotaUse,
    now: Instant,
}

pub struct ExecutionResult {
    pub executor: Box<Executor>,
    /// The jobs that wait for the next draft.
    pub remainder: VecDeque<VerifiedJob>,
    /// Each holds only if the epoch at its height is committed.
    pub replies: Vec<(Height, PendingReply)>,
}

pub struct SealedDraft {
    pub chain: ChainId,
    pub content: EpochContent,
    pub ledger_writes: Arc<LedgerWrites>,
    pub refusals: RefusalChanges,
    /// The Unix time of the seal, if the epoch has an operation or a manual claim.
    pub sealed_at_ms: Option<u64>,
}

/// A task while it runs.
struct Execution<'a> {
    executor: &'a mut Executor,
    view: &'a AppliedView,
    rules: &'a Rules,
    now: Instant,
    /// The exits that the draft may hold. It counts no refill since the aggregator's last answer, so
    /// no clock of this chain matters.
    available_exits: u64,
    /// For each token that the jobs add to, how much more the chain's holding can take.
    holding_capacities: HashMap<TokenId, Amount>,
    replies: Vec<(Height, PendingReply)>,
}

impl Executor {
    /// Starts after the applied `header`, which is that of `machine`.
    pub fn new(
        header: &EpochHeader,
        machine: &mut ChainMachine,
        store: &Store,
        max_epoch_bytes: usize,
    ) -> Self {
        let parent = EpochContent {
            height: header.height,
            timestamp_ms: header.timestamp_ms,
            registry_version: header.registry_version,
            ..EpochContent::default()
        };
        Self {
            chain: header.chain,
            token_authority: machine.get_token_authority(),
            rules_version: RegistryVersion(0),
            outflows: OutflowTracker::new(machine.list_outflow_levels(store)),
            draft: Draft::new(&parent, max_epoch_bytes),
            overlays: VecDeque::new(),
            ledger: DraftLedger::default(),
            refusals: RefusalTable::new(
                list_refusals(store, None, usize::MAX),
                header.timestamp_ms,
            )
            .with_revived_records(list_revived_refusals(store, header.timestamp_ms)),
            quota_queue: QuotaQueue::default(),
            budgets: ClaimBudgets::default(),
            return_budget: ReturnBudget::new(MAX_RETURNS_PER_SECOND),
            restricted_return_budget: ReturnBudget::new(RESTRICTED_RETURNS_PER_SECOND),
            budget_retry_at: None,
            deadline_waits: DeadlineWaits::default(),
        }
    }

    pub fn set_return_budget(&mut self, returns_per_second: u16) {
        self.return_budget = ReturnBudget::new(returns_per_second);
    }

    pub fn get_draft_status(&self) -> DraftStatus {
        self.draft.status
    }

    pub fn get_free_bytes(&self) -> usize {
        self.draft.max_bytes.saturating_sub(self.draft.content.byte_count)
    }

    pub fn may_hold_claims(&self, bundle_count: usize, credit_count: usize) -> bool {
        self.draft.may_hold_claims(bundle_count, credit_count)
    }

    pub fn has_deferred_jobs(&self) -> bool {
        self.budgets.has_deferred() || self.needs_time()
    }

    /// Returns whether a delivery waits for a more recent time.
    pub fn needs_time(&self) -> bool {
        !self.deadline_waits.is_empty()
    }

    /// Ends the draft and starts the next one. It copies no item.
    pub fn seal_draft(&mut self, certified_timestamp_ms: u64, now: Instant) -> SealedDraft {
        let mut next = Draft::new(&self.draft.content, self.draft.max_bytes);
        next.outflow_limit_count = self.draft.outflow_limit_count;
        let Draft { mut content, overlay, .. } = std::mem::replace(&mut self.draft, next);
        content.extension.outflow_limits = self.outflows.finish_epoch(content.timestamp_ms);
        self.overlays.push_back(overlay);
        let ledger_writes = self.ledger.seal_writes(content.height);
        let add_elapsed_time = |(instant, time_ms): (Instant, u64)| {
            time_ms.saturating_add((now - instant).as_millis() as u64)
        };
        SealedDraft {
            chain: self.chain,
            sealed_at_ms: content.first_executed_at.map(add_elapsed_time),
            content,
            ledger_writes,
            refusals: self.refusals.take_changes(certified_timestamp_ms),
        }
    }

    /// Makes the draft follow the chain's rules in `registry`. Returns false if they have changed, and the
    /// draft has items that the earlier ones admitted.
    fn adopt_rules(&mut self, registry: &Registry) -> bool {
        let (rules_version, content) =
            (registry.get_rules_version(self.chain), &mut self.draft.content);
        if rules_version == self.rules_version {
            return true;
        }
        if !content.operations.is_empty()
            || !content.bundles.is_empty()
            || !content.extension.refunds.is_empty()
        {
            return false;
        }
        let rules = registry.build_chain_rules(self.chain, rules_version);
        if let Some(authority) = rules.find_new_authority(content.registry_version) {
            (self.token_authority, content.extension.new_authority) = (authority, Some(authority));
        }
        // A change binds a thief only once it is in a certified header.
        self.draft.status.has_work |= rules_version > content.registry_version;
        self.outflows.set_limits(rules.outflow_limits);
        self.draft.outflow_limit_count = self.outflows.get_limit_count();
        self.rules_version = rules_version;
        true
    }

    fn iterate_overlays(&self) -> impl Iterator<Item = &Overlay> {
        self.overlays.iter().chain([&self.draft.overlay])
    }
}

impl ExecutionTask {
    pub fn new(
        mut executor: Box<Executor>,
        mut jobs: VecDeque<VerifiedJob>,
        quota: QuotaUse,
        now: Instant,
    ) -> Self {
        let new_count = jobs.len();
        for job in executor.deadline_waits.take_due_jobs().into_iter().rev() {
            jobs.push_front(Job::Claims(job));
        }
        if executor.budget_retry_at.is_none_or(|time| time <= now) {
            executor.budget_retry_at = Some(now + BUDGET_RETRY_INTERVAL);
            executor
                .budgets
                .take_deferred()
                .rev()
                .for_each(|job| jobs.push_front(Job::Claims(job)));
        }
        Self { executor, retried_count: jobs.len() - new_count, jobs, quota, now }
    }

    pub fn get_jobs(&self) -> &VecDeque<VerifiedJob> {
        &self.jobs
    }

    pub fn estimate_cost(&self) -> Duration {
        let item_counts = self.jobs.iter().map(|job| match job {
            Job::Operations(job) => job.operations.len(),
            Job::Claims(job) => job.bundle.exits.len(),
        });
        ITEM_COST * item_counts.sum::<usize>() as u32
            + self.executor.ledger.cache.estimate_load_cost()
    }

    /// Adds the jobs to the draft until it is full. `view` was captured for these jobs, and its
    /// epochs since [`Executor::new`] are all this executor's.
    pub fn run(self, view: &AppliedView, rules: &Rules) -> ExecutionResult {
        let Self { mut executor, mut jobs, retried_count, quota, now } = self;
        executor.overlays.retain(|overlay| overlay.height > view.height);
        executor.ledger.advance_base(&view.store, view.height, now);
        if !executor.adopt_rules(&rules.registry) {
            executor.draft.status.is_full = true;
            return ExecutionResult { executor, remainder: jobs, replies: Vec::new() };
        }
        executor.draft.renew_header(rules);
        executor.deadline_waits.record_time(rules.time, executor.draft.content.timestamp_ms);
        executor.quota_queue.remove_expired(now);
        prefetch_rows(&mut jobs.make_contiguous()[retried_count..], view, &mut executor.ledger);

        let bucket_limit =
            rules.registry.compute_bucket_limit(executor.chain, quota.level.registry_version);
        let compute_capacity = |(token, holding): (TokenId, Amount)| {
            let inflows =
                executor.iterate_overlays().filter_map(|overlay| overlay.inflows.get(&token));
            (
                token,
                Amount(
                    inflows
                        .fold(u128::MAX - holding.0, |free, inflow| free.saturating_sub(inflow.0)),
                ),
            )
        };
        let mut execution = Execution {
            holding_capacities: view.iterate_holdings().map(compute_capacity).collect(),
            available_exits: quota
                .level
                .available_exits
                .min(bucket_limit)
                .saturating_sub(quota.uncertified_exits),
            executor: &mut executor,
            view,
            rules,
            now,
            replies: Vec::new(),
        };
        // Counts the next jobs that need no warming.
        let mut warmed_count = retried_count;
        while let Some(job) = jobs.pop_front() {
            warmed_count = warmed_count.checked_sub(1).unwrap_or_else(|| {
                warm_credited_balances(&job, &jobs, &execution.executor.ledger.cache)
            });
            let remainder = match job {
                Job::Operations(job) => execution.add_operations(job).map(Job::Operations),
                Job::Claims(job) if matches!(job.origin, ClaimOrigin::Refund(..)) => {
                    execution.add_refund(job).map(Job::Claims)
                }
                Job::Claims(job) => execution.add_claims(job).map(Job::Claims),
            };
            if let Some(job) = remainder {
                jobs.push_front(job);
                execution.executor.draft.status.is_full = true;
                break;
            }
        }
        let replies = execution.replies;
        executor.ledger.cache.set_prefetched(HashMap::default());
        ExecutionResult { executor, remainder: jobs, replies }
    }
}

impl Execution<'_> {
    fn open_ledger(&mut self) -> Ledger<impl LedgerState> {
        let Executor { chain, token_authority, ref mut ledger, .. } = *self.executor;
        Ledger { chain, token_authority, state: ledger.overlay_store(&self.view.store) }
    }

    /// Only a claim under a forged checkpoint can take a holding past 2^128 - 1, and no replica
    /// could apply that. The forgery is abandoned later, so the error is retriable.
    fn reserve_holding(&mut self, token: TokenId, amount: Amount) -> Result<(), ApiError> {
        let capacity =
            self.holding_capacities.get_mut(&token).expect("the view has the jobs' tokens");
        *capacity = capacity.checked_sub(amount).ok_or_else(|| {
            let message = format!("the chain's holding of token {token} would pass 2^128 - 1");
            ApiError::new(ErrorCode::Unavailable, message)
        })?;
        Ok(())
    }

    fn record_execution_time(&mut self) {
        let time = (self.now, self.rules.time.current_ms);
        self.executor.draft.content.first_executed_at.get_or_insert(time);
    }

    fn add_reply(&mut self, height: Height, reply: PendingReply) {
        self.executor.draft.status.has_work |= height == self.executor.draft.content.height;
        self.replies.push((height, reply));
    }
}
