//! Applies a topology's `settings` and `object_store` to a node's configuration.

use buttonwood_protocol::NodeId;
use toml::{Table, Value};

use crate::error::refuse_spec;
use crate::{Deployment, DeploymentError, HostRole, NodeConfig, ObjectStoreSpec};

pub(super) struct SettingsChange {
    previous: Table,
    next: Table,
    /// `None` leaves each replica's as it is, because history may be there.
    pub object_store: Option<ObjectStoreSpec>,
}

impl SettingsChange {
    /// `previous` and `next` are a topology's `settings` tables.
    pub fn new(
        previous: &str,
        next: &str,
        object_store: Option<ObjectStoreSpec>,
    ) -> Result<Self, DeploymentError> {
        Ok(Self {
            object_store,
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
    /// Every other key keeps its value. Returns `None` if that changes nothing, and the node needs
    /// no new credential for the object store. It writes nothing.
    pub fn apply_to(
        &self,
        deployment: &Deployment,
        node: NodeId,
    ) -> Result<Option<NodeConfig>, DeploymentError> {
        let config = NodeConfig::read(&deployment.get_config_path(node))?;
        let (text, role) =
            (config.to_toml().map_err(refuse_spec)?, HostRole::from_node(config.node).get_name());
        let mut table: Table = text.parse().map_err(refuse_spec)?;
        let [previous, next] = [&self.previous, &self.next].map(|settings| {
            Table::from_iter(settings.get(&role).map(|value| (role.clone(), value.clone())))
        });
        remove_keys(&mut table, &previous);
        overlay_table(&mut table, &next);
        let mut changed: NodeConfig = table.try_into().map_err(refuse_spec)?;
        let (store, directory) = (self.object_store.as_ref(), deployment.get_node_directory(node));
        changed.object_store =
            store.and_then(|store| store.build_config(node)).or(config.object_store);
        let is_changed = changed.to_toml().map_err(refuse_spec)? != text
            || store.is_some_and(|store| store.has_new_credential(node, &directory));
        Ok(is_changed.then_some(changed))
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
