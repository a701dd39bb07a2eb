//! The cut that a backup of the aggregator fixes.

use buttonwood_protocol::{ChainId, Checkpoint, EpochHeader, Genesis, Hash, Height, Registry};
use buttonwood_replication::{read_history_start, replay_log, replay_log_with};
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

/// A checkpoint at which a backup of the aggregator can be ended.
#[derive(Clone, Debug)]
pub struct CutChoice {
    pub log_index: u64,
    pub checkpoint: Checkpoint,
    /// Of every chain's next position. It grows by one with each exit.
    pub position_sum: u128,
    /// In ascending order, the chains whose header under `checkpoint` is not available.
    pub lacking_chains: Vec<ChainId>,
}

/// As [`read_cut`], but returns the last checkpoint before each change of the lacking chains, and the
/// very last one. `has_header` tells whether a chain's header of that height and hash is available.
pub async fn list_cut_choices(
    directory: &DataDirectory,
    genesis: &Genesis,
    has_header: impl Fn(ChainId, Height, &Hash) -> bool,
) -> Result<Vec<CutChoice>, String> {
    let min_index = read_history_start(directory).await.map_err(|error| error.to_string())?;
    let mut choices = Vec::<CutChoice>::new();
    let load = |store: &mut _| AggregatorState::load(genesis, store);
    let replay = replay_log_with(directory, load, |state: &AggregatorState, position| {
        let Some(checkpoint) =
            state.get_latest_checkpoint().filter(|_| position.index >= min_index)
        else {
            return;
        };
        let (mut position_sum, mut lacking_chains) = (0, Vec::new());
        for entry in (0..).map_while(|chain| state.get_chain(ChainId(chain)).ok()) {
            let EpochHeader { chain, height, .. } = entry.header;
            position_sum += u128::from(entry.header.get_next_position().0);
            let is_needed = !state.get_registry().is_chain_retired(chain);
            let is_lacking = is_needed && !has_header(chain, height, &entry.header_hash);
            lacking_chains.extend(is_lacking.then_some(chain));
        }
        choices.pop_if(|last| last.lacking_chains == lacking_chains);
        choices.push(CutChoice {
            log_index: position.index,
            checkpoint,
            position_sum,
            lacking_chains,
        });
    });
    replay.await.map_err(|error| error.to_string())?;
    Ok(choices)
}
