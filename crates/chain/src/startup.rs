//! Starts a chain replica, after checking its settings and genesis.

use std::sync::Arc;

use buttonwood_messages::aggregator::GetChain;
use buttonwood_node::{Keyring, NodeContext};
use buttonwood_protocol::{ChainGenesis, ChainId, Height, NodeId};
use buttonwood_replication::{Replica, ReplicationError};
use buttonwood_storage::{DataDirectory, Store};
use tokio::sync::watch;

use crate::chain::Chain;
use crate::disk_guard::run_disk_guard;
use crate::leader_check::SequencerCheck;
use crate::leadership::{Phase, follow_leadership};
use crate::metrics::ChainMetrics;
use crate::state::ChainMachine;
use crate::{ChainHandle, ChainSettings};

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

/// Starts the replica that `context` identifies, on the current runtime.
pub async fn start(
    context: NodeContext,
    config: ChainConfig,
) -> Result<ChainHandle, ChainStartError> {
    let ChainConfig { directory, chain_keys, read_genesis, settings } = config;
    settings.validate().map_err(ChainStartError::Settings)?;
    let genesis = read_genesis().map_err(ChainStartError::Genesis)?;
    let id = check_genesis(&context, &genesis).await?;
    // The first load takes the checked copy, because a new bundle may have removed the file by then.
    let checked_genesis = parking_lot::Mutex::new(Some(genesis));
    let load_machine = move |store: &mut Store| {
        let genesis = checked_genesis.lock().take();
        ChainMachine::load(store).unwrap_or_else(|| {
            let genesis = genesis.map_or_else(|| read_genesis(), Ok);
            let genesis = genesis.expect("a state without tables needs the chain's genesis");
            ChainMachine::from_genesis(&genesis, store)
        })
    };
    let data_path = directory.get_path().to_owned();
    let replica =
        Replica::start(&context.endpoint, directory, settings.replication.clone(), load_machine)
            .await?;
    let metrics = ChainMetrics::default();
    let (checkpoint_cache, retirement_cache, progress) = Default::default();
    let chain = Chain {
        id,
        context,
        replica,
        keys: chain_keys,
        settings,
        checkpoint_cache,
        retirement_cache,
        wallet_verifier: Default::default(),
        height_fetches: Default::default(),
        progress,
        disk_guard: Default::default(),
        metrics,
    };
    let (phase_sender, phase) = watch::channel(Phase::NotLeading);
    let handle = ChainHandle {
        chain: Arc::new(chain),
        phase,
        call_budget: Arc::default(),
        wait_budget: Arc::default(),
    };
    tokio::spawn(follow_leadership(handle.chain.clone(), phase_sender));
    let check = Arc::new(SequencerCheck::new(handle.clone()));
    tokio::spawn(handle.chain.replica.clone().use_leader_check(check));
    tokio::spawn(run_disk_guard(handle.chain.clone(), data_path));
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
    context.registry.fetch_chain(id).await.ok_or(ChainStartError::UnknownChain(node))?;
    let state =
        genesis.build_state().map_err(|error| ChainStartError::Genesis(error.to_string()))?;
    if Some(state.get_header()) != context.registry.get().get_first_header(id) {
        let message =
            format!("it does not yield the first header that the registry has for chain {id}");
        return Err(ChainStartError::Genesis(message));
    }
    Ok(id)
}

/// A chain that the aggregator has certified must never start again from its genesis.
async fn serve_admin(chain: Arc<Chain>) {
    let replica = chain.replica.clone();
    let is_run_by_member = chain.context.is_admitted_chain(chain.id);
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
