//! After the load: undoes the faults without an end, and checks that the cluster has recovered.

use std::time::Duration;

use buttonwood_deployment::list_replicas;
use buttonwood_messages::chain::{
    ChainReply, ChainService, ClientId, ClientRequest, GetReplicaStatus,
};
use buttonwood_protocol::{ChainId, GroupId};
use buttonwood_replication::{Role, get_replica_status};
use buttonwood_transport::{Endpoint, RpcClient};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};

use super::FaultContext;
use crate::history::Event;

/// Bounds the open connections. A group is compared at least once, even after the timeout.
const MAX_CONCURRENT_GROUPS: usize = 512;
/// For all groups. It covers an empty replica's catch-up.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

enum Mismatch {
    /// Waiting may resolve it.
    Lagging(String),
    Diverged(String),
}

async fn compare_chain_replicas(endpoint: &Endpoint, group: GroupId) -> Result<(), Mismatch> {
    let request = &ClientRequest { client: ClientId(0), request: GetReplicaStatus.into() };
    let statuses = try_join_all(list_replicas(group).map(|node| async move {
        match RpcClient::<ChainService>::new(endpoint, node).call(request, CALL_TIMEOUT).await {
            Ok(Ok(ChainReply::GetReplicaStatus(status))) => Ok(status),
            Ok(reply) => Err(Mismatch::Lagging(format!("unexpected reply {reply:?}"))),
            Err(error) => Err(Mismatch::Lagging(error.to_string())),
        }
    }))
    .await?;
    let first = &statuses[0];
    let has_one_height =
        statuses.iter().all(|status| status.committed_height == first.committed_height);
    if has_one_height && statuses.iter().any(|status| status.header_hash != first.header_hash) {
        return Err(Mismatch::Diverged(format!(
            "the headers at height {} differ",
            first.committed_height
        )));
    }
    if has_one_height && statuses.iter().any(|status| status.is_sequencer) {
        return Ok(());
    }
    let descriptions = statuses.iter().map(|status| {
        let problem = status.problem.as_deref().unwrap_or("no known problem");
        format!(
            "{} is at height {} ({}; {problem})",
            status.node, status.committed_height, status.role
        )
    });
    Err(Mismatch::Lagging(Vec::from_iter(descriptions).join(", ")))
}

/// The aggregator's log never stops growing, and distant replicas answer at different times. So each
/// must have applied what any had applied just before.
async fn compare_aggregator_replicas(endpoint: &Endpoint) -> Result<(), Mismatch> {
    let read_statuses = async || {
        let replicas = list_replicas(GroupId::Aggregator);
        let calls = replicas.map(|node| get_replica_status(endpoint, node));
        try_join_all(calls).await.map_err(|error| Mismatch::Lagging(error.to_string()))
    };
    let highest_index = read_statuses().await?.iter().map(|status| status.applied_index).max();
    let statuses = read_statuses().await?;
    let is_caught_up = statuses.iter().all(|status| {
        status.term == statuses[0].term
            && Some(status.applied_index) >= highest_index
            && matches!(status.role, Role::Leader { .. } | Role::Follower { leader: Some(_) })
    });
    if is_caught_up { Ok(()) } else { Err(Mismatch::Lagging(format!("{statuses:?}"))) }
}

impl FaultContext {
    pub(super) fn record_recovery_failure(&self, description: String) {
        self.load.get_recorder().record_event(&Event::RecoveryFailed { description });
    }

    async fn wait_until_identical(
        &self,
        group: GroupId,
        deadline: Instant,
        get_endpoint: impl Fn() -> Endpoint,
    ) {
        let cause = loop {
            let result = match group {
                GroupId::Aggregator => compare_aggregator_replicas(&get_endpoint()).await,
                GroupId::Chain(_) => compare_chain_replicas(&get_endpoint(), group).await,
            };
            match result {
                Ok(()) => return,
                Err(Mismatch::Lagging(_)) if Instant::now() < deadline => {
                    sleep(RETRY_INTERVAL).await
                }
                Err(Mismatch::Lagging(cause) | Mismatch::Diverged(cause)) => break cause,
            }
        };
        self.record_recovery_failure(format!("the replicas of {group} are not identical: {cause}"));
    }

    /// Call it after the load has ended and before the final state is read. `get_endpoint` returns
    /// the operator's endpoint, with the current credential and records.
    pub async fn check_recovery(
        &self,
        honest_chains: &[ChainId],
        get_endpoint: impl Fn() -> Endpoint,
    ) {
        let harness = &self.harness;
        harness.load_ended.cancel();
        harness.endless_faults.close();
        harness.endless_faults.wait().await;

        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let groups = honest_chains.iter().copied().map(GroupId::Chain).chain([GroupId::Aggregator]);
        let compare = |group| self.wait_until_identical(group, deadline, &get_endpoint);
        stream::iter(groups).for_each_concurrent(MAX_CONCURRENT_GROUPS, compare).await;

        harness.pending_claims.close();
        if timeout_at(deadline, harness.pending_claims.wait()).await.is_err() {
            let claim_count = harness.pending_claims.len();
            self.record_recovery_failure(format!(
                "{claim_count} claims of fault actions were never answered"
            ));
        }
    }

    /// Records each honest node that has exited although no fault killed it.
    pub fn record_exits(&self) {
        self.harness.nodes.record_exits(&self.cluster);
        for description in self.hosts.iter().flat_map(|hosts| hosts.list_failures()) {
            self.load.get_recorder().record_event(&Event::NodeExited { description });
        }
    }
}
