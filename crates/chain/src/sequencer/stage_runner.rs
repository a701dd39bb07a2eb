//! [`StageRunner`]: a sequencer's stages without its queues, threads and Raft, so that
//! `examples/stage_cost` can time each alone.

use std::collections::VecDeque;
use std::sync::Arc;

use buttonwood_messages::aggregator::QuotaLevel;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::{
    CheckpointCache, CheckpointInclusion, ClaimBundle, ClaimMode, Height, Registry,
    SignedOperation, WalletVerifier,
};
use buttonwood_runtime::LocalTime;
use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::confirmed_time::ConfirmedTime;
use super::execution::{AppliedView, ExecutionTask, Executor, QuotaUse, Rules};
use super::job::{ClaimJob, ClaimOrigin, Job, OperationJob, VerifiedJob};
use super::proposal::Proposal;
use super::verifier::Verifier;
use crate::ChainSettings;
use crate::retirement::RetirementCache;
use crate::state::{PreparedEpochs, RunId, SequencerRun, State};

pub struct StageRunner {
    registry: Arc<Registry>,
    caches: (CheckpointCache, RetirementCache, WalletVerifier),
    run: SequencerRun,
    prepared_epochs: Arc<PreparedEpochs>,
    executor: Option<Box<Executor>>,
    verified: VecDeque<VerifiedJob>,
    task: Option<(ExecutionTask, AppliedView)>,
}

impl StageRunner {
    /// `state` is at its genesis.
    pub fn new(registry: Arc<Registry>, State { machine, store }: &mut State) -> Self {
        let (header, settings) = (machine.get_header().clone(), ChainSettings::default());
        let executor = Executor::new(&header, machine, store, settings.max_epoch_bytes);
        Self {
            registry,
            caches: Default::default(),
            run: SequencerRun { id: RunId(0), base_hash: machine.get_header_hash() },
            prepared_epochs: machine.open_prepared_epochs(),
            executor: Some(Box::new(executor)),
            verified: VecDeque::new(),
            task: None,
        }
    }

    /// Verifies one chunk. A bundle of manual exits comes from a client, and any other from a relayer.
    pub fn verify_chunk(
        &mut self,
        state: &State,
        bundles: Vec<ClaimBundle>,
        operations: Vec<SignedOperation>,
    ) {
        let mut jobs = Vec::from_iter(bundles.into_iter().map(|bundle| {
            let origin = match bundle.exits[0].payment.claim_mode {
                ClaimMode::Manual => ClaimOrigin::Client(oneshot::channel().0),
                ClaimMode::Automatic => ClaimOrigin::Relayer { report: Box::new(drop) },
            };
            Job::Claims(ClaimJob { bundle, origin })
        }));
        if !operations.is_empty() {
            jobs.push(Job::Operations(
                OperationJob::new(ClientId(0), operations, Instant::now()).0,
            ));
        }
        let (checkpoint_cache, retirement_cache, wallet_verifier) = &self.caches;
        let verifier = Verifier {
            chain: state.machine.get_header().chain,
            registry: &self.registry,
            checkpoint_cache,
            retirement_cache,
            wallet_verifier,
            id_runs: state.store.get_view().get_id_runs(),
        };
        let chunk = verifier.verify_chunk(jobs, [7; 32]);
        assert!(chunk.refusals.is_empty(), "a bundle is invalid");
        self.verified.extend(chunk.jobs);
    }

    pub fn has_verified_jobs(&self) -> bool {
        !self.verified.is_empty()
    }

    /// The part of an execution task that holds the state.
    pub fn capture_view(&mut self, State { machine, store }: &mut State, now: Instant) {
        let registry_version = self.registry.get_version();
        let level = QuotaLevel { available_exits: u64::MAX, time_ms: 0, registry_version };
        let task = ExecutionTask::new(
            self.executor.take().expect("the previous task has run"),
            std::mem::take(&mut self.verified),
            QuotaUse { level, uncertified_exits: 0 },
            now,
        );
        let view = AppliedView::capture(machine, store, task.get_jobs());
        self.task = Some((task, view));
    }

    /// Returns whether the draft is full.
    pub fn execute_jobs(&mut self, time_ms: u64, instant: Instant) -> bool {
        let (task, view) = self.task.take().expect("a view was captured");
        let now = LocalTime { instant, unix_time_ms: 0 };
        let time = ConfirmedTime {
            time_ms,
            max_time_ms: time_ms,
            registry_version: self.registry.get_version(),
            requested_at: now,
            received_at: now,
        };
        let rules = Rules {
            registry: self.registry.clone(),
            policy: Arc::default(),
            time: time.get_admission_time(now),
        };
        let result = task.run(&view, &rules);
        self.verified = result.remainder;
        self.executor.insert(result.executor).get_draft_status().is_full
    }

    /// Returns the command of the draft. `inclusions` are those of all earlier epochs that no command has.
    pub fn prepare_epoch(&mut self, inclusions: Vec<CheckpointInclusion>, now: Instant) -> Bytes {
        let draft = self.executor.as_mut().expect("the task has run").seal_draft(0, now);
        let stored_height = Height(draft.content.height.0 - 1);
        let proposal =
            Proposal { run: self.run, stored_height, inclusions, draft, skips_block: false };
        self.prepared_epochs.add_epoch(proposal.prepare_epoch())
    }
}
