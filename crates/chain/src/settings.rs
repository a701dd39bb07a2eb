//! A chain replica's settings. All replicas of a chain should have the same.

use buttonwood_replication::ReplicationSettings;
use serde::{Deserialize, Serialize};

use crate::state::{MAX_EPOCH_BYTES, MIN_EPOCH_BYTES};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EpochCadence {
    /// Seals an epoch once its oldest item has waited for `seal_delay_ms`, and `min_epoch_interval_ms`
    /// has passed since the last one.
    #[default]
    Adaptive,
    /// Seals one epoch every 10 s, and earlier only when it is full or has used up the quota.
    Fixed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChainSettings {
    pub epoch_cadence: EpochCadence,
    pub min_epoch_interval_ms: u64,
    /// With 0, `min_epoch_interval_ms` alone paces the epochs, as a timer. A lone transfer then waits
    /// for nothing, so that suits a nearly idle chain. It is not the default, because the same p99 takes
    /// more epochs under load (journal/chain/sequencer-core.md).
    pub seal_delay_ms: u64,
    /// An epoch that reaches this size is sealed at once.
    pub max_epoch_bytes: usize,
    pub replication: ReplicationSettings,
}

impl Default for ChainSettings {
    fn default() -> Self {
        Self {
            epoch_cadence: EpochCadence::default(),
            min_epoch_interval_ms: 10,
            seal_delay_ms: 40,
            max_epoch_bytes: 4 << 20,
            replication: ReplicationSettings::default(),
        }
    }
}

impl ChainSettings {
    pub fn validate(&self) -> Result<(), String> {
        for (name, value, range) in [
            ("min_epoch_interval_ms", self.min_epoch_interval_ms, 10..=3_000),
            ("seal_delay_ms", self.seal_delay_ms, 0..=1_000),
            (
                "max_epoch_bytes",
                self.max_epoch_bytes as u64,
                MIN_EPOCH_BYTES as u64..=MAX_EPOCH_BYTES as u64,
            ),
        ] {
            if !range.contains(&value) {
                let (minimum, maximum) = range.into_inner();
                return Err(format!("{name} is {value}; it must be from {minimum} to {maximum}"));
            }
        }
        self.replication.validate().map_err(|error| error.to_string())
    }
}
