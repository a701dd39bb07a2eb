//! A replica's Raft metrics and readiness, derived from its status.

use buttonwood_metrics::{LabeledCounter, Scrape};

use crate::{ReplicaStatus, Role, StoragePart};

const MAX_READY_SYNC_AGE_MS: u64 = 2000;
const ROLE_NAMES: [&str; 9] = [
    "uninitialized",
    "rebuilding",
    "gated",
    "diverged",
    "outdated",
    "catching_up",
    "leaderless",
    "follower",
    "leader",
];

fn get_role_name(role: &Role) -> &'static str {
    match role {
        Role::Uninitialized => "uninitialized",
        Role::Rebuilding => "rebuilding",
        Role::Gated { .. } => "gated",
        Role::Diverged { .. } => "diverged",
        Role::Outdated { .. } => "outdated",
        Role::CatchingUp => "catching_up",
        Role::Follower { leader: None } => "leaderless",
        Role::Follower { leader: Some(_) } => "follower",
        Role::Leader { .. } => "leader",
    }
}

impl ReplicaStatus {
    pub fn collect_metrics(&self, scrape: &mut Scrape) {
        let (help, role) = ("1 for the replica's current role", get_role_name(&self.role));
        scrape.add_states("buttonwood_raft_role", help, "state", &ROLE_NAMES, role);
        let waiting_count = match &self.role {
            Role::Gated { waiting_for } => waiting_for.len() as u64,
            _ => 0,
        };
        let gauges = [
            ("term", "The Raft term. Each election raises it", Some(self.term)),
            ("incarnation", "The replica's incarnation", Some(self.incarnation)),
            ("format_version", "The active format version", Some(self.format_version.0.into())),
            ("gate_waiting_peers", "Peers that the restart gate waits for", Some(waiting_count)),
            ("last_log_index", "The last entry in the log", self.last_log_index),
            ("applied_index", "The last applied entry", self.applied_index),
            ("flushed_index", "The last entry in the durable state", self.flushed_index),
        ];
        for (name, help, value) in gauges {
            scrape.add_gauge(&format!("buttonwood_raft_{name}"), help, value.unwrap_or(0) as f64);
        }
        let help = "How long the log's running sync has taken so far";
        scrape.add_gauge(
            "buttonwood_raft_sync_age_seconds",
            help,
            self.sync_age_ms as f64 / 1000.0,
        );
        let help = "1 while the data directory has damage that is not yet repaired";
        scrape.add_gauge("buttonwood_storage_is_damaged", help, self.damage.is_some().into());
        let repairs = LabeledCounter::new("part", &StoragePart::ALL.map(StoragePart::get_name));
        self.repair_counts
            .iter()
            .for_each(|(part, count)| repairs.add_count(part.get_name(), *count));
        let help = "Repairs of the data directory. For the archive, blocks";
        scrape.add_labeled_counter("buttonwood_storage_repairs", help, &repairs);
        let help = "Bytes that the background scan has verified";
        scrape.add_total("buttonwood_storage_scanned_bytes", help, self.scanned_bytes as f64);
        self.collect_object_store_metrics(scrape);
    }

    fn collect_object_store_metrics(&self, scrape: &mut Scrape) {
        let cold = &self.cold;
        let gauges = [
            ("bytes", "The group's history in the object store", cold.totals.byte_count),
            ("segments", "The objects in the group's manifest", cold.totals.segment_count),
            ("damaged_objects", "Objects found missing or altered", cold.damaged_object_count),
            ("is_failing", "1 while uploads or reads fail", cold.problem.is_some().into()),
        ];
        for (name, help, value) in gauges {
            scrape.add_gauge(&format!("buttonwood_object_store_{name}"), help, value as f64);
        }
        let help = "Ranged reads of the object store";
        scrape.add_total("buttonwood_object_store_reads", help, cold.read_count as f64);
        let help = "Ranged reads, uploads and verifications of uploads that failed";
        scrape.add_total("buttonwood_object_store_failures", help, cold.failure_count as f64);
    }

    /// A replica is ready while it leads, or has caught up and follows a leader, and its disk is sound.
    pub fn check_readiness(&self) -> Result<(), String> {
        if let Some(damage) = &self.damage {
            return Err(damage.clone());
        }
        if self.sync_age_ms > MAX_READY_SYNC_AGE_MS {
            return Err(format!(
                "waiting for its disk: a sync has taken {} s",
                self.sync_age_ms / 1000
            ));
        }
        match &self.role {
            Role::Leader { .. } | Role::Follower { leader: Some(_) } => Ok(()),
            role => Err(role.to_string()),
        }
    }
}
