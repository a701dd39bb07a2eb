//! Tells the operator of a limit on open files that is too low for the network's chains.

use buttonwood_protocol::NodeId;
use rustix::process::{Resource, getrlimit};

pub(crate) const FILE_LIMIT: &str = "the limit on open files (ulimit -n)";
/// For a node's tables, log and archive, its peers and the hub.
const BASE_FILE_COUNT: u64 = 256;
/// A gateway has a connection to each sequencer and one from it, and further ones after a search.
const GATEWAY_FILES_PER_CHAIN: u64 = 3;

/// Warns if `node` may need more files than it can open.
pub(crate) fn check_file_limit(node: NodeId, chain_count: u32) {
    let files_per_chain = match node {
        NodeId::Gateway(_) => GATEWAY_FILES_PER_CHAIN,
        _ => node.get_chain().is_none().into(),
    };
    let needed = BASE_FILE_COUNT + files_per_chain * u64::from(chain_count);
    if let Some(limit) = getrlimit(Resource::Nofile).current.filter(|limit| *limit < needed) {
        tracing::warn!(limit, needed, "{FILE_LIMIT} is too low for {chain_count} chains");
    }
}
