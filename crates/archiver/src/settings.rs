//! The archiver's settings.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiverSettings {
    /// The least time between two messages of one chain. At 0, a sequencer sends each epoch as it applies it.
    pub batch_interval_ms: u32,
    /// A group whose log has grown gets a new base about this often. It bounds the replay of a recovery.
    pub base_interval_seconds: u32,
    /// How long the archive keeps a base and its entries once a later base has replaced them.
    pub retention_seconds: u32,
}

impl Default for ArchiverSettings {
    fn default() -> Self {
        Self { batch_interval_ms: 0, base_interval_seconds: 600, retention_seconds: 3_600 }
    }
}

impl ArchiverSettings {
    pub fn validate(&self) -> Result<(), String> {
        for (name, value, range) in [
            ("batch_interval_ms", self.batch_interval_ms, 0..=500),
            ("base_interval_seconds", self.base_interval_seconds, 5..=86_400),
            ("retention_seconds", self.retention_seconds, 5..=86_400),
        ] {
            if !range.contains(&value) {
                let (min, max) = range.into_inner();
                return Err(format!("{name} is {value}; expected {min} to {max}"));
            }
        }
        Ok(())
    }
}
