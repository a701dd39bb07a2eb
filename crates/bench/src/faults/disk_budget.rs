//! Keeps a run within the fault model, in which a group loses or rolls back one disk at a time.
//!
//! A trace cannot know how long a catch-up takes. So a group's next disk fault waits until the
//! replica of its previous one has caught up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use buttonwood_deployment::{Role, list_replicas};
use buttonwood_protocol::{GroupId, NodeId};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};
use tokio::time::{sleep, timeout_at};

use super::{FaultContext, Injection};
use crate::trace::ReplicaRole;

/// From the trace's end: until then, a fault on a peer may keep the replica behind its gate.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A group's lock is held from a disk fault until its replica has caught up.
#[derive(Default)]
pub(super) struct DiskBudget(Mutex<BTreeMap<GroupId, Arc<AsyncMutex<()>>>>);

impl Injection<'_> {
    /// Runs `damage` on the replica in `role` of each targeted group.
    pub(super) async fn run_disk_fault<F: Future<Output = anyhow::Result<()>>>(
        &self,
        role: ReplicaRole,
        damage: impl FnOnce(Vec<NodeId>) -> F,
    ) -> anyhow::Result<()> {
        let deadline =
            self.load.convert_to_instant(self.get_trace().get_end_time_ms()) + CATCH_UP_TIMEOUT;
        let mut permits = Vec::new();
        // In ascending order, so that two faults cannot wait for each other.
        for group in self.list_groups() {
            let lock = self.harness.disk_budget.0.lock().entry(group).or_default().clone();
            let permit = timeout_at(deadline, lock.lock_owned()).await.with_context(|| {
                format!("{group} has not recovered from its previous disk fault")
            })?;
            permits.push((group, permit));
        }
        let replicas = self.select_replicas(role).await;
        self.mark_injected();
        let result = damage(replicas.clone()).await;
        for ((group, permit), replica) in permits.into_iter().zip(replicas) {
            tokio::spawn(self.context.clone().release_after_catch_up(group, replica, permit));
        }
        result
    }
}

impl FaultContext {
    /// Waits until `replica` has applied all that a leader had in its log after the disk fault.
    async fn release_after_catch_up(
        self,
        group: GroupId,
        replica: NodeId,
        _permit: OwnedMutexGuard<()>,
    ) {
        let (context, mut required_index) = (&self, None);
        loop {
            sleep(POLL_INTERVAL).await;
            let running = list_replicas(group).filter(|node| self.harness.nodes.is_running(*node));
            let calls =
                running.map(|node| async move { Some((node, context.fetch_status(node).await?)) });
            let statuses = Vec::from_iter(join_all(calls).await.into_iter().flatten());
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
        }
    }
}
