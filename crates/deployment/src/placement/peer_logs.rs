//! Makes a replica's log redundant before its replacement starts without it.
//!
//! An entry is committed on two replicas, so one peer may lack what the old process helped to commit.
//! If the other peer then lost its disk, no member of the group would hold that entry.

use std::time::Duration;

use buttonwood_protocol::NodeId;
use buttonwood_replication::{ReplicaStatus, Role, sync_log_behind_fence};
use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use crate::Operator;
use crate::network_health::list_peers;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the time for which one group delays the other withheld replicas.
const WITHHELD_SYNC_TIMEOUT: Duration = Duration::from_secs(5);

/// In any other role, a replica may lack entries that it has acknowledged.
fn is_participating(status: &ReplicaStatus) -> bool {
    matches!(status.role, Role::Leader { .. } | Role::Follower { .. })
}

impl Operator {
    pub(super) async fn fetch_peer_statuses(
        &self,
        node: NodeId,
    ) -> Result<Vec<ReplicaStatus>, String> {
        let fetch_status = async |peer| {
            self.get_replica_status(peer).await.map_err(|cause| format!("{peer}: {cause}"))
        };
        try_join_all(list_peers(node).map(fetch_status)).await
    }

    /// Returns whether `node` is of a retired chain, and both peers answer that they have never had an entry.
    pub(super) async fn has_empty_retired_peers(&self, node: NodeId) -> bool {
        let is_empty = |status: &ReplicaStatus| status.last_log_index.is_none();
        self.is_of_retired_chain(node)
            && self.fetch_peer_statuses(node).await.is_ok_and(|it| it.iter().all(is_empty))
    }

    /// Makes both peers of `node` refuse its incarnations below `next_incarnation` for 20 s, and waits
    /// until each has synced every entry that those helped to commit. It has no timeout.
    pub(super) async fn sync_peer_logs(
        &self,
        node: NodeId,
        next_incarnation: u64,
    ) -> Result<(), String> {
        let NodeId::Replica { index, .. } = node else { return Ok(()) };
        if self.has_empty_retired_peers(node).await {
            return Ok(());
        }
        // Beside a failed peer, a fence would only stop the group.
        let mut statuses = list_peers(node).zip(self.fetch_peer_statuses(node).await?);
        if let Some((peer, status)) = statuses.find(|(_, status)| !is_participating(status)) {
            return Err(format!("{peer}: {}", status.role));
        }
        let sync_logs = async || {
            let calls = list_peers(node)
                .map(|peer| sync_log_behind_fence(&self.endpoint, peer, index, next_incarnation));
            try_join_all(calls).await.map_err(|error| error.to_string())
        };
        // A log that is at least as up to date as another holds all committed entries of that one.
        let required_id = sync_logs().await?.iter().filter_map(|log| log.synced_id).max();
        loop {
            let logs = sync_logs().await?;
            if logs.iter().any(|log| !log.was_fenced) {
                return Err(format!("a peer of {node} has restarted during the check"));
            }
            if logs.iter().all(|log| log.synced_id >= required_id) {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Replaces the fence of `node` by one below every incarnation. That of an unreached peer expires.
    pub(super) async fn remove_temporary_fence(&self, node: NodeId) {
        let NodeId::Replica { index, .. } = node else { return };
        join_all(
            list_peers(node).map(|peer| sync_log_behind_fence(&self.endpoint, peer, index, 0)),
        )
        .await;
    }

    /// As [`Self::sync_peer_logs`], for the earlier incarnations of the withheld replica `node`. A peer
    /// that does not participate only has to answer, because its restart gate may wait for `node`.
    pub(super) async fn sync_peer_logs_of_withheld(&self, node: NodeId) -> Result<(), String> {
        if !self.fetch_peer_statuses(node).await?.iter().all(is_participating) {
            return Ok(());
        }
        let signed = self.deployment.get_record(node).map_err(|error| error.to_string())?;
        timeout(WITHHELD_SYNC_TIMEOUT, self.sync_peer_logs(node, signed.record.incarnation))
            .await
            .map_err(|_| format!("a peer of {node} lacks entries of the other"))?
    }
}
