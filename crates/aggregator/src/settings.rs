//! The aggregator's settings.

use buttonwood_protocol::limits::MAX_UNSTORED_EPOCHS;
use buttonwood_replication::ReplicationSettings;
use serde::{Deserialize, Serialize};

/// Leaves a chain time to meet its 10 s deadline.
const MAX_INTERVAL_MS: u64 = 5_000;
/// Leaves a delayed submission time to be answered within its caller's timeout of 5 s.
const MAX_SUBMISSION_INTERVAL_MS: u64 = 2_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AggregatorSettings {
    /// The shortest time between two checkpoints. It is at least 20 ms while fewer than 5% of the
    /// chains have a header waiting.
    pub checkpoint_interval_ms: u64,
    /// The time between checkpoints without work. They keep checkpoint time advancing.
    pub idle_checkpoint_interval_ms: u64,
    /// The headers that one chain may submit a second, resubmitted and invalid ones included.
    pub headers_per_second: u64,
    pub header_burst: u64,
    /// The submissions of a chain that submits more often are delayed, and certified together. It
    /// bounds the checkpoints that one chain causes, and is set for the fixed cadence. At the
    /// adaptive cadence honest chains already cause far more, so it would save
    /// nothing. See `journal/protocol/aggregator.md`.
    pub submission_interval_ms: Option<u64>,
    #[serde(deserialize_with = "ReplicationTable::deserialize")]
    pub replication: ReplicationSettings,
}

/// One group saves little by batching, and every transfer waits for two of its commits.
fn build_replication_defaults() -> ReplicationSettings {
    ReplicationSettings {
        follower_apply_interval_ms: 0,
        lazy_follower_interval_ms: 0,
        ..ReplicationSettings::default()
    }
}

/// Gives the keys that a table omits the aggregator's defaults instead of a chain's.
#[derive(Deserialize)]
#[serde(
    remote = "ReplicationSettings",
    default = "build_replication_defaults",
    deny_unknown_fields
)]
struct ReplicationTable {
    heartbeat_interval_ms: u64,
    election_timeout_ms: u64,
    flush_interval_bytes: u64,
    min_flush_interval_ms: u32,
    retained_log_bytes: u64,
    follower_apply_interval_ms: u16,
    lazy_follower_interval_ms: u16,
    use_io_uring: bool,
    scan_bytes_per_second: u64,
    offload_delay_ms: u32,
    min_segment_bytes: u64,
    preferred_leader: Option<u8>,
}

impl Default for AggregatorSettings {
    fn default() -> Self {
        Self {
            checkpoint_interval_ms: 4,
            idle_checkpoint_interval_ms: 1_000,
            headers_per_second: 250,
            header_burst: 4 * MAX_UNSTORED_EPOCHS,
            submission_interval_ms: None,
            replication: build_replication_defaults(),
        }
    }
}

impl AggregatorSettings {
    pub fn validate(&self) -> Result<(), String> {
        let idle_intervals_ms = self.checkpoint_interval_ms..=MAX_INTERVAL_MS;
        for (name, value, range) in [
            ("checkpoint_interval_ms", self.checkpoint_interval_ms, 1..=MAX_INTERVAL_MS),
            ("idle_checkpoint_interval_ms", self.idle_checkpoint_interval_ms, idle_intervals_ms),
            ("headers_per_second", self.headers_per_second, 1..=u32::MAX.into()),
            ("header_burst", self.header_burst, 1..=u32::MAX.into()),
            (
                "submission_interval_ms",
                self.submission_interval_ms.unwrap_or(0),
                0..=MAX_SUBMISSION_INTERVAL_MS,
            ),
        ] {
            if !range.contains(&value) {
                let (minimum, maximum) = range.into_inner();
                return Err(format!("{name} is {value}; expected {minimum} to {maximum}"));
            }
        }
        self.replication.validate().map_err(|cause| format!("replication: {cause}"))
    }
}
