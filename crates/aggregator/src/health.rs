//! The problems that the aggregator's leader reports in its status, readiness and metrics.

use std::time::Duration;

use buttonwood_messages::health::{MAX_HEALTHY_LAG_MS, NetworkProblem, NetworkProblemKind};
use buttonwood_messages::recovery::Halt;

use crate::service::Aggregator;

impl Aggregator {
    /// Returns none on a replica that does not lead. It locks the state.
    pub async fn list_problems(&self) -> Vec<NetworkProblem> {
        let mut problems = Vec::new();
        if self.check_role().is_err() {
            return problems;
        }
        if let Some(halt) = self.guard.get_halt() {
            let kind = match halt {
                Halt::Restored => NetworkProblemKind::AggregatorRestored,
                Halt::UnknownCheckpoint { .. } => NetworkProblemKind::AggregatorHalted,
            };
            return vec![NetworkProblem { kind, cause: halt.to_string() }];
        }
        let machine = &self.replica.lock_state().await.machine;
        // The chains' lag is in checkpoint time, which stands still without checkpoints.
        let age = machine
            .streak
            .map_or(Duration::ZERO, |streak| streak.last_applied_at.instant.elapsed());
        if age > Duration::from_millis(MAX_HEALTHY_LAG_MS) {
            let cause = format!("the aggregator has made no checkpoint for {} s", age.as_secs());
            problems.push(NetworkProblem { kind: NetworkProblemKind::CheckpointsStopped, cause });
        }
        let kind = NetworkProblemKind::TimeLag;
        problems.extend(self.find_time_problem().map(|cause| NetworkProblem { kind, cause }));
        // The replica's own description names the store's address.
        if self.replica.get_status().cold.problem.is_some() {
            let cause =
                "the aggregator cannot write or read its object store; its log names the object";
            problems.push(NetworkProblem {
                kind: NetworkProblemKind::StoreFails,
                cause: cause.to_owned(),
            });
        }
        problems
    }
}
