//! Keeps a run within the fault model, in which a group loses or rolls back one disk at a time.
//!
//! A trace cannot know how long a catch-up takes. So a group's next disk fault waits until the
//! replica of its previous one has caught up.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Context;
use buttonwood_deployment::{Role, list_replicas};
use buttonwood_protocol::{GroupId, NodeId};
use futures::future::join_all;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};
use tokio::time::{sleep, timeout};

use super::{Injection, lock_mutex};
use crate::trace::ReplicaRole;

/// Covers other faults that keep a peer down, and with it the replica behind its gate.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// By group: the replica that last lost data. Locked during a disk fault.
#[derive(Default)]
pub(super) struct DiskBudget(Mutex<BTreeMap<GroupId, Arc<AsyncMutex<Option<NodeId>>>>>);

pub(super) type DiskPermit = OwnedMutexGuard<Option<NodeId>>;

impl Injection<'_> {
    /// Returns the replica in `role` of each targeted group. Keep the permits until the fault is undone.
    pub(super) async fn select_disks(
        &self,
        role: ReplicaRole,
    ) -> anyhow::Result<(Vec<NodeId>, Vec<DiskPermit>)> {
        let mut permits = Vec::new();
        // In ascending order, so that two faults cannot wait for each other.
        for group in self.list_groups() {
            let lock = lock_mutex(&self.harness.disk_budget.0).entry(group).or_default().clone();
            let permit = lock.lock_owned().await;
            if let Some(replica) = *permit {
                timeout(CATCH_UP_TIMEOUT, self.wait_until_caught_up(group, replica)).await.with_context(|| {
                    format!("{replica} has not caught up after its disk fault within {CATCH_UP_TIMEOUT:?}")
                })?;
            }
            permits.push(permit);
        }
        let replicas = self.select_replicas(role).await;
        for (permit, replica) in permits.iter_mut().zip(&replicas) {
            **permit = Some(*replica);
        }
        Ok((replicas, permits))
    }

    /// Waits until `replica` has applied all that a leader had in its log after the disk fault.
    async fn wait_until_caught_up(&self, group: GroupId, replica: NodeId) {
        let mut required_index = None;
        loop {
            let running = list_replicas(group).filter(|node| self.harness.nodes.is_running(*node));
            let fetch_status = |node| async move { Some((node, self.fetch_status(node).await?)) };
            let statuses =
                Vec::from_iter(join_all(running.map(fetch_status)).await.into_iter().flatten());
            let leader =
                statuses.iter().find(|(_, status)| matches!(status.role, Role::Leader { .. }));
            required_index =
                required_index.or(leader.and_then(|(_, status)| status.last_log_index));
            let own = statuses.iter().find(|(node, _)| *node == replica);
            if required_index.is_some()
                && own.is_some_and(|(_, status)| status.applied_index >= required_index)
            {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
