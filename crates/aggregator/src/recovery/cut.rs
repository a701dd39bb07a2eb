//! The cut that a backup of the aggregator fixes.

use buttonwood_protocol::{ChainId, Checkpoint, EpochHeader, Genesis, Registry};
use buttonwood_replication::replay_log;
use buttonwood_storage::DataDirectory;

use crate::state::AggregatorState;

/// Each claim up to one of these headers is of an exit up to another.
pub struct Cut {
    pub checkpoint: Checkpoint,
    pub registry: Registry,
    /// By chain id.
    pub chains: Vec<ChainCut>,
}

#[derive(Clone)]
pub struct ChainCut {
    pub first_header: EpochHeader,
    pub header: EpochHeader,
}

/// Returns the last checkpoint of the backup that was imported into `directory`, which the caller
/// must discard afterwards. It blocks its runtime.
pub async fn read_cut(directory: &DataDirectory, genesis: &Genesis) -> Result<Cut, String> {
    let replayed = replay_log(directory, |store| AggregatorState::load(genesis, store)).await;
    let state = replayed.map_err(|error| error.to_string())?.machine;
    let checkpoint = state.get_latest_checkpoint().ok_or("it holds no checkpoint")?;
    let chains = (0..).map(ChainId).map_while(|chain| {
        let first_header = state.get_registry().get_first_header(chain)?.clone();
        Some(ChainCut { first_header, header: state.get_chain(chain).ok()?.header.clone() })
    });
    Ok(Cut {
        checkpoint,
        registry: state.get_registry().as_ref().clone(),
        chains: chains.collect(),
    })
}
