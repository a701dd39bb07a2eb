//! The actions that kill or pause processes.

use anyhow::bail;
use buttonwood_protocol::{GroupId, NodeId};
use futures::future::join_all;

use super::Injection;
use super::nodes::Condition;
use crate::history::FaultImpact;
use crate::trace::{PipelineStep, ReplicaRole};

impl Injection<'_> {
    /// Keeps `nodes` in `condition` while `work` runs.
    pub(super) async fn run_with_condition<T>(
        &self,
        nodes: &[NodeId],
        condition: Condition,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        self.harness.nodes.add_condition(self.cluster, nodes, condition)?;
        let result = work.await;
        match (result, self.harness.nodes.remove_condition(self.cluster, nodes, condition)) {
            (result, Ok(())) => result,
            (Ok(_), Err(error)) => Err(error.into()),
            (Err(cause), Err(error)) => bail!("{cause:#}; undoing the fault also failed: {error}"),
        }
    }

    /// Kills `node` if it runs, and starts it unless another fault keeps it down.
    pub(super) async fn restart_node(&self, node: NodeId) -> anyhow::Result<()> {
        self.run_with_condition(&[node], Condition::Killed, async { Ok(()) }).await
    }

    /// Keeps `nodes` in `condition` for the fault's duration.
    pub(super) async fn stop_nodes(
        &self,
        nodes: &[NodeId],
        condition: Condition,
    ) -> anyhow::Result<()> {
        self.mark_injected();
        let wait = async {
            self.wait_for_duration().await;
            Ok(())
        };
        self.run_with_condition(nodes, condition, wait).await
    }

    pub(super) async fn stop_sequencers(
        &self,
        condition: Condition,
        claims_in_flight: Option<u32>,
        step: Option<PipelineStep>,
    ) -> anyhow::Result<()> {
        if claims_in_flight.unwrap_or(0) == 0 {
            let leaders = self.select_replicas(ReplicaRole::Sequencer).await;
            return self.stop_nodes(&leaders, condition).await;
        }
        let groups = self.list_groups().into_iter();
        let stops = groups.map(|group| self.stop_with_claims_in_flight(group, condition, step));
        join_all(stops).await.into_iter().collect()
    }

    pub(super) async fn kill_aggregator_leader(&self) -> anyhow::Result<()> {
        let leader = self.select_replica(GroupId::Aggregator, ReplicaRole::Sequencer).await;
        self.stop_nodes(&[leader], Condition::Killed).await
    }

    pub(super) async fn kill_busiest(&self, is_member: fn(&NodeId) -> bool) -> anyhow::Result<()> {
        let (node, has_other_member) = self.select_busiest(is_member);
        if !has_other_member {
            self.edit_record(|record| record.impact = FaultImpact::Network);
        }
        self.stop_nodes(&[node], Condition::Killed).await
    }
}
