//! Learns a chain's state by executing its certified epochs, which it reads through the gateways.

use buttonwood_client::{ApiError, Client, ClientSettings};
use buttonwood_deployment::LoadedNode;
use buttonwood_merkle::log::MerkleLog;
use buttonwood_merkle::map::{MerkleMap, NodeSource, StoredNode};
use buttonwood_protocol::{
    CertifiedEpoch, ChainGenesis, ChainId, ChainState, EpochError, EpochHeader, EpochInput,
    ExecutedEpoch, Exit, Gap, Hash, Height, NodeId, Position, PrunedState, Witness,
};
use foldhash::HashMap;
use futures::future::select_ok;

/// A node record does not say whether its public port serves TLS, so both schemes are tried.
pub(crate) async fn connect_to_gateways(node: &LoadedNode) -> Result<Client, ApiError> {
    let records = node.records.iter().map(|signed| &signed.record);
    let gateways = records.filter(|record| matches!(record.node, NodeId::Gateway(_)));
    let addresses = Vec::from_iter(gateways.filter_map(|record| record.public_address.clone()));
    let expected_network = Some(node.config.network);
    let connect = |scheme| {
        let urls = Vec::from_iter(addresses.iter().map(|address| format!("{scheme}://{address}")));
        let settings = ClientSettings { expected_network, ..Default::default() };
        Box::pin(async move { Client::connect(&urls, settings).await })
    };
    Ok(select_ok(["http", "https"].map(connect)).await?.0)
}

/// Returns the next page of the epochs after `header`, up to `last_height`.
pub(crate) async fn fetch_epochs(
    client: &Client,
    header: &EpochHeader,
    last_height: Height,
) -> Result<Vec<CertifiedEpoch>, ApiError> {
    let max_count = u32::try_from(last_height.0 - header.height.0).unwrap_or(u32::MAX);
    client.read_epochs(header.chain, header.height.next(), max_count).await
}

#[derive(Default)]
pub(crate) struct Nodes(HashMap<Hash, StoredNode>);

impl NodeSource for Nodes {
    fn load_node(&self, hash: &Hash) -> Option<StoredNode> {
        self.0.get(hash).cloned()
    }
}

/// A chain's state, with its map nodes held apart so that an epoch can be tried on a copy.
pub(crate) struct ForkableState {
    pub state: ChainState,
    pub nodes: Nodes,
}

impl ForkableState {
    pub fn from_genesis(genesis: &ChainGenesis) -> Self {
        let state = genesis.build_state().expect("the chain runs on this genesis");
        let mut forkable = Self { state, nodes: Nodes::default() };
        forkable.store_nodes();
        forkable
    }

    fn store_nodes(&mut self) {
        for map in self.state.get_maps() {
            map.store_changes(usize::MAX, |hash, node| {
                match node {
                    Some(node) => self.nodes.0.insert(*hash, node),
                    None => self.nodes.0.remove(hash),
                };
            });
        }
    }

    pub fn get_header(&self) -> &EpochHeader {
        self.state.get_header()
    }

    /// Returns the input of a valid, empty epoch, if the current header is certified.
    pub fn build_empty_input(&self) -> EpochInput {
        let EpochHeader { timestamp_ms, registry_version, height, .. } = *self.get_header();
        EpochInput { timestamp_ms, registry_version, stored_height: height, ..Default::default() }
    }

    /// Applies an `input` that is known to be valid.
    pub fn apply_input(&mut self, input: &EpochInput) -> (ExecutedEpoch, PrunedState) {
        let executed = self.state.execute(input, &self.nodes).expect("the input is valid");
        self.store_nodes();
        executed
    }

    /// [`Self::apply_input`], with the exits hashed by `build_exit_log`.
    pub fn apply_input_with(
        &mut self,
        input: &EpochInput,
        build_exit_log: impl FnOnce(&[Exit]) -> MerkleLog + Send,
    ) -> (ExecutedEpoch, PrunedState) {
        let executed = self.state.execute_with(input, &self.nodes, build_exit_log);
        self.store_nodes();
        executed.expect("the input is valid")
    }

    pub fn find_gap(&mut self, source: ChainId, position: Position) -> Gap {
        let gap = self.state.nullifiers.find_gap(source, position, &self.nodes);
        gap.expect("every node is stored")
    }

    /// Tries `input` on a copy. After an error, the witness holds the nodes that lead up to it.
    pub fn try_input(&self, input: EpochInput) -> (Result<ExecutedEpoch, EpochError>, Witness) {
        let (header, frontier) = (self.get_header().clone(), self.state.get_frontier().to_vec());
        let mut fork = ChainState::open(header.clone(), frontier.clone()).expect("they match");
        match fork.execute(&input, &self.nodes) {
            Ok((epoch, previous)) => (Ok(epoch), Witness::new(previous, input)),
            Err(error) => {
                // A refusal of the input alone comes before the recording starts.
                if matches!(error, EpochError::Decreased(_)) {
                    fork.get_maps().into_iter().for_each(MerkleMap::start_recording);
                }
                let [balances, nullifiers, exit_cursors] =
                    fork.get_maps().map(MerkleMap::finish_recording);
                let previous = PrunedState { header, frontier, balances, nullifiers, exit_cursors };
                (Err(error), Witness::new(previous, input))
            }
        }
    }
}
