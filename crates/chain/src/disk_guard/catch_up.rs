//! [`CatchUpTracker`]: tells a replica that regains its group's data from one whose chain grows. No IO.

use buttonwood_replication::{ReplicaStatus, Role, StoragePart};

#[derive(Default)]
pub struct CatchUpTracker {
    /// The end of the log when this process first took part in its group.
    required_index: Option<u64>,
    repair_count: u64,
}

impl CatchUpTracker {
    /// Returns whether the replica is intact, and has applied all that it lacked at its start.
    pub fn has_all_data(&mut self, status: &ReplicaStatus) -> bool {
        if !matches!(status.role, Role::Leader { .. } | Role::Follower { .. }) {
            return false;
        }
        self.required_index = self.required_index.or(status.last_log_index);
        status.damage.is_none() && status.applied_index >= self.required_index
    }

    /// Returns whether the store has been repaired since the previous call.
    pub fn take_repair(&mut self, status: &ReplicaStatus) -> bool {
        let parts = [StoragePart::Tables, StoragePart::Archive];
        let count = parts.iter().filter_map(|part| status.repair_counts.get(part)).sum();
        std::mem::replace(&mut self.repair_count, count) != count
    }
}
