//! Starts a chain replica, and routes each call by what the replica is doing.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::Publisher;
use buttonwood_messages::aggregator::GetChain;
use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainReply, ChainRequest, ChainService, ClientRequest, ReplicaStatus,
};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_metrics::{Monitored, Scrape};
use buttonwood_node::{Keyring, NodeContext};
use buttonwood_protocol::{ChainGenesis, ChainId, Height, NodeId};
use buttonwood_replication::{Replica, ReplicationError, Role};
use buttonwood_runtime::BoxFuture;
use buttonwood_storage::{DataDirectory, Store};
use buttonwood_transport::serve_rpc;
use tokio::sync::watch;

use crate::ChainSettings;
use crate::leadership::{Phase, follow_leadership};
use crate::metrics::collect_metrics;
use crate::sequencer::{Chain, REFUSED};
use crate::service::Call;
use crate::state::ChainMachine;

/// How long a call waits for a new leader to start its sequencer.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Leaves the answer time to reach a caller that waits for `CALL_TIMEOUT`.
const ANSWER_TIMEOUT: Duration = CALL_TIMEOUT.saturating_sub(Duration::from_millis(500));

pub struct ChainConfig {
    pub directory: DataDirectory,
    pub chain_keys: Keyring,
    /// A function, so that a large genesis is in memory only while it is needed.
    pub read_genesis: Arc<dyn Fn() -> Result<ChainGenesis, String> + Send + Sync>,
    pub settings: ChainSettings,
}

#[derive(Debug, thiserror::Error)]
pub enum ChainStartError {
    #[error("{0} is not a replica of a chain in the registry")]
    UnknownChain(NodeId),
    #[error("invalid chain settings: {0}")]
    Settings(String),
    #[error("invalid chain genesis: {0}")]
    Genesis(String),
    #[error(transparent)]
    Replication(#[from] ReplicationError),
}

#[derive(Clone)]
pub struct ChainHandle {
    chain: Arc<Chain>,
    phase: watch::Receiver<Phase>,
}

/// Starts the replica that `context` identifies, on the current runtime.
pub async fn start(
    context: NodeContext,
    config: ChainConfig,
) -> Result<ChainHandle, ChainStartError> {
    let ChainConfig { directory, chain_keys, read_genesis, settings } = config;
    settings.validate().map_err(ChainStartError::Settings)?;
    let id = check_genesis(&context, &read_genesis().map_err(ChainStartError::Genesis)?).await?;
    let load_machine = move |store: &mut Store| {
        ChainMachine::load(store).unwrap_or_else(|| {
            ChainMachine::from_genesis(&read_genesis().expect("the genesis was just read"), store)
        })
    };
    let replica =
        Replica::start(&context.endpoint, directory, settings.replication.clone(), load_machine)
            .await?;
    let role = replica.watch_role();
    let publisher = Publisher::start(&context, move || get_leader(&role.borrow()));
    let (checkpoint_cache, retirement_cache, progress, metrics) = Default::default();
    let chain = Chain {
        id,
        context,
        replica,
        keys: chain_keys,
        settings,
        publisher,
        checkpoint_cache,
        retirement_cache,
        progress,
        metrics,
    };
    let (phase_sender, phase) = watch::channel(Phase::NotLeading);
    let handle = ChainHandle { chain: Arc::new(chain), phase };
    tokio::spawn(follow_leadership(handle.chain.clone(), phase_sender));
    tokio::spawn(serve_admin(handle.chain.clone()));
    tokio::spawn(handle.clone().serve_gateways());
    Ok(handle)
}

/// Returns this node's chain, if `genesis` yields the first header that the registry has for it.
async fn check_genesis(
    context: &NodeContext,
    genesis: &ChainGenesis,
) -> Result<ChainId, ChainStartError> {
    let node = context.endpoint.get_node_id();
    let id = node.get_chain().ok_or(ChainStartError::UnknownChain(node))?;
    if context.registry.get().get_chain(id).is_none() {
        context.registry.fetch_latest().await;
    }
    let registry = context.registry.get();
    let record = registry.get_chain(id).ok_or(ChainStartError::UnknownChain(node))?;
    let state =
        genesis.build_state().map_err(|error| ChainStartError::Genesis(error.to_string()))?;
    if *state.get_header() != record.first_header {
        let message =
            format!("it does not yield the first header that the registry has for chain {id}");
        return Err(ChainStartError::Genesis(message));
    }
    Ok(id)
}

/// A chain that the aggregator has certified must never start again from its genesis.
async fn serve_admin(chain: Arc<Chain>) {
    let replica = chain.replica.clone();
    let is_run_by_member = chain.id.0 as usize >= chain.context.genesis.chains.len();
    let check_initialization = move || {
        let chain = chain.clone();
        async move {
            let view = chain.context.aggregator.call(GetChain { chain: chain.id }).await;
            match view.map_err(|error| error.to_string())?.header.height {
                Height(0) => Ok(()),
                height => Err(format!(
                    "the aggregator has certified chain {} up to height {height}",
                    chain.id
                )),
            }
        }
    };
    replica.serve_admin(is_run_by_member, check_initialization).await;
}

fn get_leader(role: &Role) -> Option<u8> {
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

    /// A sequencer that only waits for the hub is ready: restarting it would not help.
    fn check_readiness(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            self.chain.replica.get_status().check_readiness()?;
            match &*self.phase.borrow() {
                Phase::NotLeading | Phase::Sequencing(_) => Ok(()),
                Phase::Recovering => Err("leader: waiting for the aggregator's view".to_owned()),
                Phase::Halted(cause) => Err(cause.clone()),
            }
        })
    }
}

impl ChainHandle {
    pub async fn call(&self, request: ClientRequest) -> Result<ChainReply, ApiError> {
        let reply = self.route_call(request).await;
        self.chain.metrics.record_reply(&reply);
        reply
    }

    async fn route_call(
        &self,
        ClientRequest { client, request }: ClientRequest,
    ) -> Result<ChainReply, ApiError> {
        if let ChainRequest::GetReplicaStatus(_) = request {
            return Ok(ChainReply::GetReplicaStatus(self.get_status().await));
        }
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
            Phase::Halted(cause) => {
                return Err(ApiError::new(
                    ErrorCode::ChainStopped,
                    format!("chain {} {cause}", self.chain.id),
                ));
            }
        };
        let call = Call { sequencer: &sequencer, client };
        tokio::select! {
            biased;
            _ = phases.changed() => Err(self.report_role()),
            reply = tokio::time::timeout(ANSWER_TIMEOUT, call.answer_request(request)) => {
                reply.unwrap_or_else(|_| Err(self.report_stall("did not certify the answer in time")))
            }
        }
    }

    /// Hands over leadership before a planned stop.
    pub async fn stop(&self) {
        self.chain.replica.transfer_leadership().await;
    }

    async fn serve_gateways(self) {
        let endpoint = self.chain.context.endpoint.clone();
        serve_rpc::<ChainService>(&endpoint, move |_, request| {
            let handle = self.clone();
            async move { handle.call(request).await }
        })
        .await;
    }

    async fn get_status(&self) -> ReplicaStatus {
        let state = self.chain.replica.lock_state().await;
        let (header, progress) = (state.machine.get_header(), self.chain.progress.lock().clone());
        let role = self.chain.replica.watch_role().borrow().clone();
        ReplicaStatus {
            node: self.chain.context.endpoint.get_node_id(),
            is_sequencer: matches!(*self.phase.borrow(), Phase::Sequencing(_)),
            role: role.to_string(),
            is_participating: matches!(role, Role::Leader { .. }) || get_leader(&role).is_some(),
            is_refused: progress
                .problem
                .as_ref()
                .is_some_and(|problem| problem.message.starts_with(REFUSED)),
            problem: progress.problem.map(|problem| problem.message),
            committed_height: header.height,
            header_hash: state.machine.get_header_hash(),
            certified_height: progress.certified_height.max(header.stored_height),
        }
    }

    fn report_role(&self) -> ApiError {
        let role = self.chain.replica.watch_role().borrow().clone();
        report_not_sequencer(self.chain.id, &role, get_leader(&role))
    }

    fn report_stall(&self, symptom: &str) -> ApiError {
        let problem = self.chain.progress.lock().problem.clone();
        let cause = problem.map_or_else(String::new, |problem| format!(": {problem}"));
        ApiError::new(ErrorCode::Unavailable, format!("chain {} {symptom}{cause}", self.chain.id))
    }
}
