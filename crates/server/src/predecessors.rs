//! Fences the processes that a node has replaced, whenever they return at its former addresses.
//!
//! Replaced hosts that reach each other never dial a new one, and would go on certifying a history
//! that a recovery has discarded.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use buttonwood_node::NodeContext;
use buttonwood_protocol::{NetworkId, NodeId};

use crate::ConfigError;
use crate::files::FORMER_ADDRESSES;

/// Fenced aggregator replicas certify nothing, and fenced gateways answer nothing, so hub nodes dial most often.
const HUB_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const CHAIN_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A fenced process saves the later record, but can lose its disk.
const FENCED_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Each address at which a replaced incarnation of a node has listened.
pub type FormerAddresses = BTreeSet<(NodeId, String)>;

/// The file does not exist until a replacement changes an address.
pub fn read_former_addresses(
    path: &Path,
    network: NetworkId,
) -> Result<FormerAddresses, ConfigError> {
    Ok(FORMER_ADDRESSES.read_if_present(path, network)?.unwrap_or_default())
}

/// Dials this node's former addresses on the current runtime, for as long as that runs.
pub(crate) fn start_fencing(context: &NodeContext, addresses: &FormerAddresses) {
    let own_record = context.endpoint.get_record().record;
    for (node, address) in addresses {
        if *node == own_record.node && *address != own_record.address {
            tokio::spawn(fence_address(context.clone(), address.clone()));
        }
    }
}

async fn fence_address(context: NodeContext, address: String) {
    loop {
        let key_rotations = context.endpoint.get_key_rotations();
        let interval = match context.endpoint.fence_predecessor(&address, &key_rotations).await {
            true => FENCED_RETRY_INTERVAL,
            false if context.endpoint.get_node_id().get_chain().is_some() => CHAIN_RETRY_INTERVAL,
            false => HUB_RETRY_INTERVAL,
        };
        tokio::time::sleep(interval).await;
    }
}
