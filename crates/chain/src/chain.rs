//! [`Chain`]: what a replica's sequencers share across terms, and the problem that it reports.

use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_node::{Keyring, NodeContext};
use buttonwood_protocol::{ChainId, CheckpointCache, Height, WalletVerifier};
use buttonwood_replication::Replica;
use buttonwood_runtime::SharedFetch;
use parking_lot::Mutex;

use crate::ChainSettings;
use crate::disk_guard::DiskGuard;
use crate::metrics::ChainMetrics;
use crate::retirement::RetirementCache;
use crate::state::{ChainMachine, State};

/// A submitted header's certificate usually arrives within this time. Only then does a read ask the
/// aggregator, and at most once in this time.
pub const HEIGHT_FETCH_DELAY: Duration = Duration::from_millis(100);

/// What lasts as long as the replica's process.
pub struct Chain {
    pub id: ChainId,
    pub context: NodeContext,
    pub replica: Replica<ChainMachine>,
    pub keys: Keyring,
    pub settings: ChainSettings,
    pub checkpoint_cache: CheckpointCache,
    pub wallet_verifier: WalletVerifier,
    pub retirement_cache: RetirementCache,
    pub height_fetches: HeightFetches,
    pub progress: Mutex<Progress>,
    pub disk_guard: DiskGuard,
    pub metrics: ChainMetrics,
}

/// Reads of the height at which the aggregator has the chain, with its latest checkpoint's time.
pub struct HeightFetches(pub SharedFetch<Result<(Height, u64), ApiError>>);

impl Default for HeightFetches {
    fn default() -> Self {
        Self(SharedFetch::new(HEIGHT_FETCH_DELAY))
    }
}

/// What this process has learned as a sequencer, in any term.
#[derive(Clone, Default)]
pub struct Progress {
    pub certified_height: Height,
    /// Why epochs are not being certified.
    pub problem: Option<Problem>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    /// The stable name that metrics use.
    pub reason: &'static str,
    pub message: String,
    /// Whether the hub refuses the next epoch until the registry changes.
    pub is_refusal: bool,
}

impl Chain {
    /// Runs `work` on the applied state, off the main thread if `estimated_cost` is high.
    pub async fn access_state<T: Send + 'static>(
        &self,
        estimated_cost: Duration,
        work: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> T {
        let mut state = self.replica.lock_state().await;
        self.context.get_host().run_computation(estimated_cost, move || work(&mut state)).await
    }

    pub fn report_problem(&self, reason: &'static str, message: impl ToString) {
        self.record_problem(Problem { reason, message: message.to_string(), is_refusal: false });
    }

    pub fn report_refusal(&self, reason: &'static str, cause: &str) {
        let message = format!("refused until the registry changes: {cause}");
        self.record_problem(Problem { reason, message, is_refusal: true });
    }

    fn record_problem(&self, problem: Problem) {
        let mut progress = self.progress.lock();
        if progress.problem.as_ref() != Some(&problem) {
            tracing::warn!(chain = %self.id, reason = problem.reason, %problem, "epochs are not being certified");
            progress.problem = Some(problem);
        }
    }
}
