//! The order and pace in which a host's nodes stop while the network runs. No IO.
//!
//! See `journal/replication/planned-restarts.md`.

use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId};

/// Each handover costs the other hosts a few dozen handshakes.
const MAX_CHAIN_STOP_INTERVAL: Duration = Duration::from_millis(10);
/// With the stages' timeouts, this keeps a stop within the 30 s of `host stop` and of the systemd unit.
const MAX_CHAIN_STAGE_DURATION: Duration = Duration::from_secs(8);

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct StopStage {
    pub nodes: Vec<NodeId>,
    /// Between the signals to two of `nodes`.
    pub interval: Duration,
}

/// Returns the stages that precede the stop of all other nodes.
///
/// The relayers, checkers and gateways stop last. This host's sequencers use them until they hand over, and
/// a relayer tells the sources about a destination's new sequencer, or else they wait for a periodic notice.
/// The aggregator's handover is apart from the chains', because each new sequencer needs its leader.
pub(crate) fn plan_stop(nodes: impl Iterator<Item = NodeId>) -> [StopStage; 2] {
    let replicas = nodes.filter(|node| node.get_group().is_some());
    let (aggregator_nodes, chain_nodes): (Vec<_>, Vec<_>) =
        replicas.partition(|node| node.get_group() == Some(GroupId::Aggregator));
    let interval = MAX_CHAIN_STAGE_DURATION / chain_nodes.len().max(1) as u32;
    [
        StopStage { nodes: chain_nodes, interval: interval.min(MAX_CHAIN_STOP_INTERVAL) },
        StopStage { nodes: aggregator_nodes, interval: Duration::ZERO },
    ]
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::ChainId;

    use super::*;

    fn list_chain_replicas(chain_count: u32) -> impl Iterator<Item = NodeId> {
        (0..chain_count).map(|it| NodeId::Replica { group: GroupId::Chain(ChainId(it)), index: 0 })
    }

    #[test]
    fn the_chains_stop_before_the_aggregator_and_the_stateless_nodes_last() {
        let aggregator = NodeId::Replica { group: GroupId::Aggregator, index: 0 };
        let hub = [aggregator, NodeId::Gateway(0), NodeId::Relayer(0), NodeId::Checker(0)];
        let stages = plan_stop(hub.into_iter().chain(list_chain_replicas(3)));
        assert_eq!(stages.map(|it| it.nodes), [list_chain_replicas(3).collect(), vec![aggregator]]);
    }

    #[test]
    fn the_chains_stage_is_bounded_for_any_number_of_replicas() {
        for chain_count in [0, 1, 300, 10_000] {
            let [stage, _] = plan_stop(list_chain_replicas(chain_count));
            assert!(!stage.interval.is_zero(), "{chain_count}");
            assert!(stage.interval * chain_count <= MAX_CHAIN_STAGE_DURATION, "{chain_count}");
        }
    }
}
