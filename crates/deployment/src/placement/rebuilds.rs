//! Decides which nodes of dead hosts may start on a standby host. No IO.

use std::collections::BTreeMap;

use buttonwood_protocol::{NodeId, list_replicas};

use crate::NodeHealth;
use crate::network_health::find_unready_peer;

/// Returns why `node`, one of `dead_nodes`, must not be rebuilt. `health` covers its group.
///
/// `health` is later than `dead_nodes`. If the controller itself was cut off in between, a whole group
/// is in `dead_nodes` and yet ready, and rebuilding each replica for the sake of the other two would
/// lose all three.
pub(super) fn find_rebuild_obstacle(
    node: NodeId,
    dead_nodes: &[NodeId],
    health: &BTreeMap<NodeId, NodeHealth>,
) -> Option<&'static str> {
    let mut replicas = node.get_group().into_iter().flat_map(list_replicas);
    if health[&node] == NodeHealth::Retired {
        Some("its chain is retired, and no replica that runs has its data")
    } else if health[&node].is_ready() {
        Some("it answers again")
    } else if replicas.any(|peer| peer != node && dead_nodes.contains(&peer))
        || find_unready_peer(health, node).is_some()
    {
        Some("another replica of its group is down or behind")
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::GroupId;

    use super::*;

    #[test]
    fn only_the_one_dead_replica_of_an_otherwise_ready_group_is_rebuilt() {
        let replicas = Vec::from_iter(list_replicas(GroupId::Aggregator));
        let select_replicas = |mask: u8| {
            Vec::from_iter(
                (0..3).filter(|index| mask >> index & 1 == 1).map(|index| replicas[index]),
            )
        };
        for (dead_mask, unready_mask) in (0..64).map(|masks| (masks / 8, masks % 8)) {
            let dead_nodes = select_replicas(dead_mask);
            let mut health =
                BTreeMap::from_iter(replicas.iter().map(|node| (*node, NodeHealth::Ready)));
            for node in select_replicas(unready_mask) {
                health.insert(node, NodeHealth::NotReady("no reply".to_owned()));
            }
            let mut rebuilt = dead_nodes.clone();
            rebuilt.retain(|node| find_rebuild_obstacle(*node, &dead_nodes, &health).is_none());
            let is_single_failure = dead_nodes.len() == 1 && dead_mask == unready_mask;
            let expected = if is_single_failure { dead_nodes } else { Vec::new() };
            assert_eq!(rebuilt, expected, "dead {dead_mask:03b}, not ready {unready_mask:03b}");
        }
    }
}
