//! The faults that a group must survive without an operator, within every chain's deadline.

use std::fs;
use std::time::Duration;

use tokio::time::sleep;

use super::Injection;
use super::nodes::Condition;
use super::partition::Peers;
use super::stalling_disk::get_stall_marker_path;
use crate::trace::{Direction, ReplicaRole};

/// Meanwhile the two remaining replicas commit entries that the dead one lacks.
const CRASH_DELAY: Duration = Duration::from_millis(500);

impl Injection<'_> {
    pub(super) async fn crash_beside_dead_replicas(&self, role: ReplicaRole) -> anyhow::Result<()> {
        let dead_replicas = self.select_replicas(ReplicaRole::Follower).await;
        let crash_replicas = async {
            sleep(CRASH_DELAY).await;
            let replicas = self.select_replicas(role).await;
            self.mark_injected();
            self.run_with_condition(&replicas, Condition::Killed, async { Ok(()) }).await?;
            self.wait_for_duration().await;
            Ok(())
        };
        self.run_with_condition(&dead_replicas, Condition::Killed, crash_replicas).await
    }

    pub(super) async fn stall_disks(&self, role: ReplicaRole) -> anyhow::Result<()> {
        let get_marker_path =
            |node| get_stall_marker_path(&self.cluster.get_deployment().get_config_path(node));
        let replicas = self.select_replicas(role).await;
        let paths = Vec::from_iter(replicas.iter().copied().map(get_marker_path));
        paths.iter().try_for_each(|path| fs::write(path, ""))?;
        self.mark_injected();
        self.wait_for_duration().await;
        let successors = self.select_replicas(role).await.into_iter();
        let moved_count = successors.filter(|node| !replicas.contains(node)).count();
        self.add_count("role_change_count", moved_count as u64);
        Ok(paths.iter().try_for_each(fs::remove_file)?)
    }

    pub(super) async fn isolate_leaders(&self, peers: Peers, direction: Direction) {
        let leaders = self.select_replicas(ReplicaRole::Sequencer).await.into_iter();
        self.mark_injected();
        let _holds = Vec::from_iter(leaders.map(|leader| self.cut_node(leader, peers, direction)));
        self.wait_for_duration().await;
    }
}
