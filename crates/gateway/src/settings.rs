//! A gateway's settings.

use buttonwood_messages::chain::MAX_BATCH_OUTPUTS;
use serde::{Deserialize, Serialize};

/// An item is one output, local operation or claimed exit in flight. A read counts by its size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewaySettings {
    /// Further connections wait in the listen queue.
    pub max_connections: usize,
    pub max_items: usize,
    pub max_items_per_connection: usize,
    pub max_items_per_chain: usize,
}

impl Default for GatewaySettings {
    fn default() -> Self {
        Self {
            max_connections: 10_000,
            max_items: 2_000_000,
            max_items_per_connection: 500_000,
            max_items_per_chain: 250_000,
        }
    }
}

impl GatewaySettings {
    pub fn validate(&self) -> Result<(), String> {
        // The item limits must admit the largest batch.
        let limits = [
            ("max_connections", self.max_connections, 1),
            ("max_items", self.max_items, MAX_BATCH_OUTPUTS),
            ("max_items_per_connection", self.max_items_per_connection, MAX_BATCH_OUTPUTS),
            ("max_items_per_chain", self.max_items_per_chain, MAX_BATCH_OUTPUTS),
        ];
        let maximum = 1 << 28;
        match limits.iter().find(|(_, value, minimum)| !(*minimum..=maximum).contains(value)) {
            Some((name, value, minimum)) => {
                Err(format!("{name} is {value}; it must be between {minimum} and {maximum}"))
            }
            None => Ok(()),
        }
    }
}
