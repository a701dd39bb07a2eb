//! Applies a topology's `settings` to a node's configuration. No IO.

use toml::{Table, Value};

use crate::error::refuse_spec;
use crate::{DeploymentError, HostRole, NodeConfig};

pub(super) struct SettingsChange {
    previous: Table,
    next: Table,
}

impl SettingsChange {
    /// Each argument is a topology's `settings` table.
    pub fn new(previous: &str, next: &str) -> Result<Self, DeploymentError> {
        Ok(Self {
            previous: previous.parse().map_err(refuse_spec)?,
            next: next.parse().map_err(refuse_spec)?,
        })
    }

    /// Returns every key that a node may have while the change is incomplete.
    pub fn merge_tables(&self) -> String {
        let mut table = self.previous.clone();
        overlay_table(&mut table, &self.next);
        table.to_string()
    }

    /// Sets the keys that the next topology names, and removes those that only the previous one did.
    /// Every other key keeps its value. Returns `None` if that changes nothing.
    pub fn apply_to(&self, config: &NodeConfig) -> Result<Option<NodeConfig>, DeploymentError> {
        let (text, role) =
            (config.to_toml().map_err(refuse_spec)?, HostRole::from_node(config.node).get_name());
        let mut table: Table = text.parse().map_err(refuse_spec)?;
        let [previous, next] = [&self.previous, &self.next].map(|settings| {
            Table::from_iter(settings.get(&role).map(|value| (role.clone(), value.clone())))
        });
        remove_keys(&mut table, &previous);
        overlay_table(&mut table, &next);
        let changed: NodeConfig = table.try_into().map_err(refuse_spec)?;
        Ok((changed.to_toml().map_err(refuse_spec)? != text).then_some(changed))
    }
}

fn remove_keys(table: &mut Table, keys: &Table) {
    for (key, value) in keys {
        match (table.get_mut(key), value) {
            (Some(Value::Table(nested)), Value::Table(nested_keys)) => {
                remove_keys(nested, nested_keys)
            }
            _ => _ = table.remove(key),
        }
    }
}

fn overlay_table(table: &mut Table, overlay: &Table) {
    for (key, value) in overlay {
        match (table.get_mut(key), value) {
            (Some(Value::Table(nested)), Value::Table(nested_overlay)) => {
                overlay_table(nested, nested_overlay)
            }
            _ => _ = table.insert(key.clone(), value.clone()),
        }
    }
}
