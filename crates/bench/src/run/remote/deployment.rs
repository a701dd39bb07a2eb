//! What a run needs from a network that the operator runs on other hosts.

use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use buttonwood_client::Client;
use buttonwood_deployment::{Deployment, list_replicas};
use buttonwood_protocol::{ChainId, GroupId, NodeId};
use buttonwood_replication::get_replica_status;
use buttonwood_transport::Endpoint;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::timeout;

use crate::trace::Trace;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_GROUPS: usize = 128;

pub(in crate::run) fn open_deployment(root: &Path, trace: &Trace) -> anyhow::Result<Deployment> {
    let deployment = Deployment::open(root)?;
    let (found, expected) = (deployment.get_chain_count(), trace.chain_count);
    ensure!(
        found == expected,
        "deployment {} has {found} chains, but the trace has {expected}; run prepare with this trace",
        root.display()
    );
    Ok(deployment)
}

/// Returns the nodes that the coordinator runs itself, so that it can take their chains over.
pub(in crate::run) fn list_local_nodes(trace: &Trace) -> Vec<NodeId> {
    trace.list_dishonest_chains().into_iter().map(GroupId::Chain).flat_map(list_replicas).collect()
}

/// The checks account for every exit since the genesis.
pub(in crate::run) async fn check_network_is_unused(client: &Client) -> anyhow::Result<()> {
    let (status, genesis) = (client.get_network_status().await?, client.get_genesis());
    for (current, chain) in status.chains.iter().zip(&genesis.chains) {
        ensure!(
            current.header.get_next_position() == chain.first_header.get_next_position(),
            "chain {} already has exits; run prepare again, and start the hosts on empty disks",
            current.header.chain
        );
    }
    Ok(())
}

/// Returns the sum of the Raft terms of the aggregator and `chains`, if each has a replica that
/// answers. Every election and every handover adds at least 1.
pub(in crate::run) async fn count_terms(endpoint: &Endpoint, chains: &[ChainId]) -> Option<u64> {
    let read_term = |group| async move {
        let calls = list_replicas(group)
            .map(|replica| timeout(STATUS_TIMEOUT, get_replica_status(endpoint, replica)));
        join_all(calls).await.into_iter().flatten().flatten().map(|status| status.term).max()
    };
    let groups = chains.iter().copied().map(GroupId::Chain).chain([GroupId::Aggregator]);
    let terms = stream::iter(groups).map(read_term).buffer_unordered(MAX_CONCURRENT_GROUPS);
    terms.collect::<Vec<_>>().await.into_iter().sum()
}
