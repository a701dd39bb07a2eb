//! Tests whether this replica reaches everything that a sequencer needs.

use std::time::Duration;

use buttonwood_messages::aggregator::GetChain;
use buttonwood_node::{AggregatorCallError, PoolProbe};
use buttonwood_protocol::{Height, NodeId};
use buttonwood_replication::{LeaderCheck, LeaderNeed, MAX_LEADER_CHECK_TIME};
use buttonwood_runtime::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::ChainHandle;

/// A sequencer cannot tell a lost gateway or relayer from an idle one, so it probes them this often.
const PROBE_INTERVAL: Duration = Duration::from_secs(4);

pub struct SequencerCheck {
    handle: ChainHandle,
    gateways: PoolProbe,
    relayers: PoolProbe,
    relayer_majority: PoolProbe,
    checkers: PoolProbe,
    /// As of the last call of `has_symptom`.
    certified_height: Mutex<Option<Height>>,
    probed_at: Mutex<Instant>,
}

fn is_relayer(node: &NodeId) -> bool {
    matches!(node, NodeId::Relayer(_))
}

impl SequencerCheck {
    pub fn new(handle: ChainHandle) -> Self {
        let endpoint = &handle.chain.context.endpoint;
        Self {
            gateways: PoolProbe::new(endpoint).with_callback(),
            relayers: PoolProbe::new(endpoint),
            relayer_majority: PoolProbe::new(endpoint),
            checkers: PoolProbe::new(endpoint),
            handle,
            certified_height: Mutex::default(),
            probed_at: Mutex::new(Instant::now()),
        }
    }

    async fn reaches_aggregator_leader(&self) -> bool {
        let chain = &self.handle.chain;
        let call = chain.context.aggregator.call(GetChain { chain: chain.id });
        matches!(
            timeout(MAX_LEADER_CHECK_TIME, call).await,
            Ok(Ok(_) | Err(AggregatorCallError::Refused(_)))
        )
    }

    async fn reaches_enough_checkers(&self) -> bool {
        let registry = self.handle.chain.context.registry.get();
        self.checkers.reaches_checkers(&registry, MAX_LEADER_CHECK_TIME).await
    }

    /// A healthy sequencer needs no probe for this, because the relayers are connected to it.
    async fn reaches_most_relayers(&self) -> bool {
        let chain = &self.handle.chain;
        let mut nodes = chain.context.endpoint.get_directory().list_nodes();
        nodes.retain(is_relayer);
        let count = nodes.len() / 2 + 1;
        chain.publisher.count_connected_relayers() >= count
            || self.relayer_majority.reaches_enough(nodes, count, MAX_LEADER_CHECK_TIME).await
    }

    async fn probe_pools(&self) -> (bool, bool, bool) {
        *self.probed_at.lock() = Instant::now();
        let is_gateway = |node: &NodeId| matches!(node, NodeId::Gateway(_));
        tokio::join!(
            self.gateways.reaches_any(is_gateway, MAX_LEADER_CHECK_TIME),
            self.relayers.reaches_any(is_relayer, MAX_LEADER_CHECK_TIME),
            self.reaches_most_relayers()
        )
    }
}

impl LeaderCheck for SequencerCheck {
    fn has_symptom(&self) -> BoxFuture<'_, bool> {
        Box::pin(async {
            let status = self.handle.get_status().await;
            let previous_height = self.certified_height.lock().replace(status.certified_height);
            let awaits_hub =
                !status.is_sequencer || status.committed_height > status.certified_height;
            if awaits_hub && !status.is_refused && previous_height == Some(status.certified_height)
            {
                return true;
            }
            let is_probe_due = self.probed_at.lock().elapsed() >= PROBE_INTERVAL;
            is_probe_due && Box::pin(self.probe_pools()).await != (true, true, true)
        })
    }

    fn list_missing_needs(&self) -> BoxFuture<'_, Vec<LeaderNeed>> {
        Box::pin(async {
            let (has_aggregator, has_checkers, (has_gateway, has_relayer, has_most_relayers)) = tokio::join!(
                self.reaches_aggregator_leader(),
                self.reaches_enough_checkers(),
                self.probe_pools()
            );
            LeaderNeed::list_missing([
                (LeaderNeed::Aggregator, has_aggregator),
                (LeaderNeed::Checkers, has_checkers),
                (LeaderNeed::Gateways, has_gateway),
                (LeaderNeed::Relayers, has_relayer),
                (LeaderNeed::MostRelayers, has_most_relayers),
            ])
        })
    }
}
