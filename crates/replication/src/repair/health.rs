//! What a replica reports about the damage in its data directory and about its repairs.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum StoragePart {
    /// With their manifest.
    Tables,
    Archive,
    Log,
    /// The identity file, and the name of the current generation.
    Metadata,
}

impl StoragePart {
    pub const ALL: [Self; 4] = [Self::Tables, Self::Archive, Self::Log, Self::Metadata];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Tables => "tables",
            Self::Archive => "archive",
            Self::Log => "log",
            Self::Metadata => "metadata",
        }
    }
}

#[derive(Default)]
pub(crate) struct StorageHealth(Mutex<State>);

#[derive(Default)]
struct State {
    damage_causes: BTreeMap<StoragePart, String>,
    repair_counts: BTreeMap<StoragePart, u64>,
    scanned_bytes: u64,
}

impl StorageHealth {
    /// Makes the replica not ready until `clear_damage`.
    pub fn report_damage(&self, part: StoragePart, cause: String) {
        if self.0.lock().damage_causes.insert(part, cause.clone()).as_ref() != Some(&cause) {
            tracing::error!(part = part.get_name(), cause, "the data directory is damaged");
        }
    }

    pub fn clear_damage(&self, part: StoragePart) {
        self.0.lock().damage_causes.remove(&part);
    }

    pub fn count_repairs(&self, part: StoragePart, count: u64) {
        tracing::warn!(part = part.get_name(), count, "repaired damage in the data directory");
        *self.0.lock().repair_counts.entry(part).or_default() += count;
    }

    pub fn count_scanned_bytes(&self, byte_count: u64) {
        self.0.lock().scanned_bytes += byte_count;
    }

    pub fn describe_damage(&self) -> Option<String> {
        let state = self.0.lock();
        let (part, cause) = state.damage_causes.first_key_value()?;
        Some(format!("repairing its {}: {cause}", part.get_name()))
    }

    pub fn get_repair_counts(&self) -> BTreeMap<StoragePart, u64> {
        self.0.lock().repair_counts.clone()
    }

    pub fn get_scanned_bytes(&self) -> u64 {
        self.0.lock().scanned_bytes
    }
}
