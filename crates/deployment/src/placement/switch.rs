//! Switches nodes to their new hosts. Every step before the new records is reversible.

use std::collections::BTreeSet;
use std::time::Duration;

use buttonwood_protocol::NodeId;
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep, timeout};

use super::NodeMove;
use super::apply::Application;
use crate::DeploymentError;
use crate::network_health::list_peers;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the time for which a switch that cannot finish leaves its groups without a replica.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);

impl Application<'_> {
    /// The old processes hand over and exit, and their peers sync all that they helped to commit. If
    /// that fails, they start again at once, because a restarted peer's gate waits for them.
    pub async fn switch_running_nodes(
        &mut self,
        moves: &[NodeMove],
    ) -> Result<(), DeploymentError> {
        // A member's replica has no source host, and a host that leaves the topology may be cut off.
        let (stopped_moves, unstopped_moves): (Vec<_>, Vec<_>) = moves
            .iter()
            .filter(|step| step.changes_host())
            .partition(|step| step.source.as_ref().is_some_and(|host| self.is_awaited_host(host)));
        let deadline = Instant::now() + self.timeout;
        while let Some(last_error) = self.stop_old_processes(moves, &stopped_moves).await? {
            if Instant::now() >= deadline {
                let condition = "both peers of each moving replica to hold its log".to_owned();
                return Err(DeploymentError::Timeout { condition, last_error });
            }
            let peers = moves.iter().flat_map(|step| list_peers(step.node));
            self.wait_until_replicating(peers.collect()).await?;
        }
        let unstopped_nodes = unstopped_moves.iter().map(|step| step.node);
        let fenced_replicas =
            Vec::from_iter(unstopped_nodes.filter(|node| node.get_group().is_some()));
        // Their fences expire, so after an interruption they are checked again.
        self.editor.placement.withheld_replicas.extend(&fenced_replicas);
        self.assign_nodes(moves)?;
        if !fenced_replicas.is_empty() {
            self.admin.reopen_deployment()?;
            let peers = fenced_replicas.iter().flat_map(|node| list_peers(*node));
            self.admin.publish_to(peers.collect()).await;
            self.editor.placement.withheld_replicas.retain(|node| !fenced_replicas.contains(node));
            self.editor.save_placement()?;
        }
        self.distribute_bundles().await
    }

    /// Gives each node its new record and directory, without publishing them.
    pub fn assign_nodes(&mut self, moves: &[NodeMove]) -> Result<(), DeploymentError> {
        // A move supersedes the node's standbys, which frees their ports.
        moves.iter().for_each(|step| _ = self.editor.placement.standbys.remove(&step.node));
        let mut signer = self.editor.create_signer()?;
        let assignments = moves
            .iter()
            .map(|step| self.editor.sign_assignment(&mut signer, step.node, &step.target));
        let assignments = assignments.collect::<Result<_, _>>()?;
        self.editor.switch_nodes(assignments)
    }

    async fn wait_for_sources(&self, sources: &BTreeSet<&str>) -> Result<(), DeploymentError> {
        let waits = sources.iter().map(|host| self.wait_for_host(host, |_| Ok(())));
        try_join_all(waits).await.map(drop)
    }

    /// Makes one attempt for all groups, so that no fence has expired at its end. After a failure, it
    /// restores the old processes and returns the cause.
    async fn stop_old_processes(
        &mut self,
        moves: &[NodeMove],
        stopped_moves: &[&NodeMove],
    ) -> Result<Option<String>, DeploymentError> {
        let (operator, mut replicas) = (self.create_operator()?, Vec::new());
        for step in moves.iter().filter(|step| step.changes_host()) {
            if step.node.get_group().is_some() {
                let incarnation = self.editor.deployment.get_record(step.node)?.record.incarnation;
                replicas.push((step.node, incarnation + 1));
            }
        }
        let sources =
            BTreeSet::from_iter(stopped_moves.iter().filter_map(|step| step.source.as_deref()));
        self.editor.publish_bundles(&Vec::from_iter(stopped_moves.iter().map(|step| step.node)))?;
        let attempt = async {
            self.wait_for_sources(&sources).await.map_err(|error| error.to_string())?;
            let syncs = replicas.iter().map(|&(node, next)| operator.sync_peer_logs(node, next));
            try_join_all(syncs).await
        };
        let cause = match timeout(self.timeout.min(ATTEMPT_TIMEOUT), attempt).await {
            Ok(Ok(_)) => return Ok(None),
            Ok(Err(cause)) => cause,
            Err(_) => "a host has not stopped its nodes, or a peer lacks entries".to_owned(),
        };
        (self.report_progress)(&format!("restarting the old processes: {cause}"));
        self.editor.publish_bundles(&[])?;
        join_all(replicas.iter().map(|&(node, _)| operator.remove_temporary_fence(node))).await;
        // The bundles are served only while the command runs.
        self.wait_for_sources(&sources).await.map(|()| Some(cause))
    }

    /// Starts the replacements that a controller or an interrupted command has withheld. One whose peer
    /// stays down remains withheld, and does not block the repair of other groups.
    pub async fn release_withheld_replicas(&mut self) -> Result<(), DeploymentError> {
        let (operator, deadline) = (self.create_operator()?, Instant::now() + self.timeout);
        let check_replica = async |node: &NodeId| {
            operator.sync_peer_logs_of_withheld(*node).await.err().map(|cause| (*node, cause))
        };
        loop {
            let checks = self.editor.placement.withheld_replicas.iter().map(&check_replica);
            let failures = Vec::from_iter(join_all(checks).await.into_iter().flatten());
            self.editor.placement.withheld_replicas =
                failures.iter().map(|(node, _)| *node).collect();
            self.distribute_bundles().await?;
            if failures.is_empty() || Instant::now() >= deadline {
                for (node, cause) in failures {
                    (self.report_progress)(&format!(
                        "cannot start the replacement of {node}: {cause}"
                    ));
                }
                return Ok(());
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
