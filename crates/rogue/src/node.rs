//! Runs a rogue member as the whole of this process, from the configuration of the node it replaces.

use std::convert::Infallible;
use std::path::{Path, PathBuf};

use buttonwood_deployment::{LoadedNode, NodeLifetime, prepare_node_process};
use buttonwood_protocol::NodeId;
use buttonwood_runtime::Host;

use crate::RogueError;
use crate::relayer::run_lying_relayer;
use crate::takeover::run_rogue_chain;

/// Runs until the parent process ends. It never opens the node's data directory.
pub fn run_rogue_node(
    config_path: &Path,
    state_directory: Option<PathBuf>,
) -> Result<Infallible, RogueError> {
    let node = LoadedNode::load_with_state(config_path, state_directory)?;
    let runtime = prepare_node_process(&node.config, NodeLifetime::BoundToParent)?;
    let result = runtime.block_on(async {
        let context = node.create_context(Host::real()).await?;
        match node.config.node {
            NodeId::Relayer(_) => Ok(run_lying_relayer(context).await),
            id if id.get_chain().is_some() => run_rogue_chain(context, &node).await,
            id => Err(RogueError::NotPerformed(format!(
                "node is {id}; expected a chain replica or a relayer"
            ))),
        }
    });
    runtime.shutdown_background();
    result
}
