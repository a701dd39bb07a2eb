//! A relayer's settings.

use serde::{Deserialize, Serialize};

const MAX_DELIVERY_LINGER_MS: u64 = 1000;
const MAX_RESCAN_LINGER_MS: u64 = 2000;
const MIN_SOURCE_BYTES_PER_SECOND: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayerSettings {
    /// The least pause after a message to a destination, in which bundles collect for the next one. A busy
    /// relayer lengthens it by itself, and on a quiet one it saves no CPU time (`journal/network/delivery.md`).
    pub delivery_linger_ms: u64,
    /// Has no effect. Configurations of releases up to 0.3.0 may set it.
    pub rescan_linger_ms: u64,
    /// The most that is read from one source.
    pub max_source_bytes_per_second: u64,
}

impl Default for RelayerSettings {
    fn default() -> Self {
        Self {
            delivery_linger_ms: 0,
            rescan_linger_ms: 1000,
            max_source_bytes_per_second: 64 << 20,
        }
    }
}

impl RelayerSettings {
    pub fn validate(&self) -> Result<(), String> {
        for (name, value, limit) in [
            ("delivery_linger_ms", self.delivery_linger_ms, MAX_DELIVERY_LINGER_MS),
            ("rescan_linger_ms", self.rescan_linger_ms, MAX_RESCAN_LINGER_MS),
        ] {
            if value > limit {
                return Err(format!("{name} is {value}; expected at most {limit}"));
            }
        }
        if self.max_source_bytes_per_second < MIN_SOURCE_BYTES_PER_SECOND {
            return Err(format!(
                "max_source_bytes_per_second is {}; expected at least {MIN_SOURCE_BYTES_PER_SECOND}",
                self.max_source_bytes_per_second
            ));
        }
        Ok(())
    }
}
