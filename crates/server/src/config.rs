//! [`NodeConfig`]: the TOML file of one node, and the checks that need no other file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use buttonwood_aggregator::AggregatorSettings;
use buttonwood_archiver::ArchiverSettings;
use buttonwood_chain::ChainSettings;
use buttonwood_checker::CheckerSettings;
use buttonwood_gateway::GatewaySettings;
use buttonwood_protocol::{GroupId, NetworkId, NodeId, is_loopback};
use buttonwood_relayer::RelayerSettings;
use serde::{Deserialize, Serialize};
use serde_with::{As, DisplayFromStr, Same};
use toml::{Table, Value};
use tracing_subscriber::filter::Targets;

use crate::addresses::{has_public_api, parse_port};
use crate::files::{PUBLIC_MODE, read_toml_file, replace_file};
use crate::object_store::ObjectStoreConfig;
use crate::{ConfigError, ConfigErrorCode, DeploymentError, read_text_file};

/// Paths are relative to the directory of the file. `docs/configuration.md` describes each key.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    #[serde(with = "As::<DisplayFromStr>")]
    pub node: NodeId,
    #[serde(with = "As::<DisplayFromStr>")]
    pub network: NetworkId,
    pub listen_address: String,
    pub public_listen_address: Option<String>,
    /// Without it the node serves no metrics.
    pub monitoring_listen_address: Option<String>,
    pub genesis_file: PathBuf,
    pub node_records_file: PathBuf,
    pub chain_genesis_file: Option<PathBuf>,
    pub credential_file: PathBuf,
    /// The node signs with the one that the registry names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signing_key_files: Vec<PathBuf>,
    pub data_directory: Option<PathBuf>,
    pub log_filter: Option<String>,
    /// Where this node connects to a peer, instead of the address in the peer's record.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[serde(with = "As::<BTreeMap<DisplayFromStr, Same>>")]
    pub address_overrides: BTreeMap<NodeId, String>,
    /// Without it a replica keeps all history on its own disk.
    pub object_store: Option<ObjectStoreConfig>,
    pub chain: Option<ChainSettings>,
    pub aggregator: Option<AggregatorSettings>,
    pub checker: Option<CheckerSettings>,
    pub relayer: Option<RelayerSettings>,
    pub gateway: Option<GatewaySettings>,
    pub archiver: Option<ArchiverSettings>,
}

impl NodeConfig {
    /// Parses and validates the file at `path`.
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = read_toml_file(path)?;
        config.validate(path)?;
        Ok(config)
    }

    /// `path` is named in the error.
    pub fn validate(&self, path: &Path) -> Result<(), ConfigError> {
        self.check_keys_of_role(path)?;
        let check_value = |key: &str, result: Option<Result<(), String>>| {
            result.unwrap_or(Ok(())).map_err(|cause| {
                ConfigError::new(ConfigErrorCode::InvalidValue, path, cause).with_key(key)
            })
        };
        let check_address = |address: &String| parse_port(address).map(drop);
        check_value("listen_address", Some(check_address(&self.listen_address)))?;
        check_value(
            "public_listen_address",
            self.public_listen_address.as_ref().map(check_address),
        )?;
        check_value(
            "monitoring_listen_address",
            self.monitoring_listen_address.as_ref().map(check_address),
        )?;
        for (peer, address) in &self.address_overrides {
            check_value(&format!("address_overrides.{peer}"), Some(check_address(address)))?;
        }
        check_value("log_filter", Some(self.parse_log_filter().map(drop)))?;
        let location = self.object_store.as_ref().map(ObjectStoreConfig::get_location);
        check_value("object_store", location.map(|location| location.validate()))?;
        check_value("chain", self.chain.as_ref().map(ChainSettings::validate))?;
        check_value("aggregator", self.aggregator.as_ref().map(AggregatorSettings::validate))?;
        check_value("checker", self.checker.as_ref().map(CheckerSettings::validate))?;
        check_value("relayer", self.relayer.as_ref().map(RelayerSettings::validate))?;
        check_value("archiver", self.archiver.as_ref().map(ArchiverSettings::validate))?;
        check_value("gateway", self.gateway.as_ref().map(GatewaySettings::validate))
    }

    /// Refuses a key that the node's role would ignore, and requires those that it needs.
    fn check_keys_of_role(&self, path: &Path) -> Result<(), ConfigError> {
        let node = self.node;
        let refuse = |code, key, cause| Err(ConfigError::new(code, path, cause).with_key(key));
        if node == NodeId::Operator {
            let cause = "the operator does not run as a node".to_owned();
            return refuse(ConfigErrorCode::InvalidValue, "node", cause);
        }
        let is_chain = node.get_chain().is_some();
        let is_aggregator = matches!(node, NodeId::Replica { group: GroupId::Aggregator, .. });
        let is_checker = matches!(node, NodeId::Checker(_));
        let (is_replica, is_archiver) = (is_chain || is_aggregator, node == NodeId::Archiver);
        // Each row: the key, whether it is present, and whether the role uses it.
        let required_keys = [
            ("public_listen_address", self.public_listen_address.is_some(), has_public_api(node)),
            ("chain_genesis_file", self.chain_genesis_file.is_some(), is_chain),
            ("signing_key_files", !self.signing_key_files.is_empty(), is_replica || is_checker),
            ("data_directory", self.data_directory.is_some(), is_replica),
            ("object_store", self.object_store.is_some() && !is_replica, is_archiver),
        ];
        let optional_keys = [
            ("archiver", self.archiver.is_some(), is_archiver),
            ("chain", self.chain.is_some(), is_chain),
            ("aggregator", self.aggregator.is_some(), is_aggregator),
            ("checker", self.checker.is_some(), is_checker),
            ("relayer", self.relayer.is_some(), matches!(node, NodeId::Relayer(_))),
            ("gateway", self.gateway.is_some(), has_public_api(node)),
        ];
        for (key, is_present, is_used) in required_keys {
            if is_used && !is_present {
                return refuse(ConfigErrorCode::MissingKey, key, format!("{node} needs this key"));
            }
        }
        for (key, is_present, is_used) in required_keys.into_iter().chain(optional_keys) {
            if is_present && !is_used {
                let cause = format!("{node} does not use this key");
                return refuse(ConfigErrorCode::UnknownKey, key, cause);
            }
        }
        Ok(())
    }

    /// Returns whether other machines can reach the node's public API.
    pub fn has_exposed_api(&self) -> bool {
        self.public_listen_address.as_deref().is_some_and(|address| !is_loopback(address))
    }

    /// Makes an exposed API serve TLS, unless the settings choose otherwise.
    pub fn enable_default_tls(&mut self) {
        if self.has_exposed_api() {
            self.gateway.get_or_insert_default().self_signed_tls.get_or_insert(true);
        }
    }

    pub fn parse_log_filter(&self) -> Result<Option<Targets>, String> {
        let Some(filter) = &self.log_filter else { return Ok(None) };
        // `Targets` reads a mistyped level as a module name, which would turn all logging off.
        let targets = filter.parse::<Targets>().ok();
        targets.filter(|targets| targets.default_level().is_some()).map(Some).ok_or_else(|| {
            format!("{filter:?} is not a level with optional module=level pairs, such as \"info\"")
        })
    }

    /// Leaves out settings that have their default value, so that a later version's defaults apply.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        let mut table = Table::try_from(self)?;
        let defaults = Table::from_iter([
            ("chain".to_owned(), Value::try_from(ChainSettings::default())?),
            ("aggregator".to_owned(), Value::try_from(AggregatorSettings::default())?),
            ("checker".to_owned(), Value::try_from(CheckerSettings::default())?),
            ("relayer".to_owned(), Value::try_from(RelayerSettings::default())?),
            ("archiver".to_owned(), Value::try_from(ArchiverSettings::default())?),
            ("gateway".to_owned(), Value::try_from(GatewaySettings::default())?),
        ]);
        remove_defaults(&mut table, &defaults);
        toml::to_string(&table)
    }
}

/// Changes the valid configuration file at `path`, and keeps its comments.
pub fn edit_config_text(
    path: &Path,
    edit: impl FnOnce(&mut toml_edit::DocumentMut),
) -> Result<(), DeploymentError> {
    NodeConfig::read(path)?;
    let document = read_text_file(path)?.parse();
    let mut document =
        document.map_err(|error| ConfigError::new(ConfigErrorCode::Malformed, path, error))?;
    edit(&mut document);
    replace_file(path, document.to_string().as_bytes(), PUBLIC_MODE)
}

fn remove_defaults(table: &mut Table, defaults: &Table) {
    table.retain(|key, value| defaults.get(key) != Some(value));
    for (key, value) in table.iter_mut() {
        if let (Value::Table(table), Some(Value::Table(defaults))) = (value, defaults.get(key)) {
            remove_defaults(table, defaults);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partial_replication_table_keeps_the_aggregators_other_defaults() {
        let settings: AggregatorSettings =
            toml::from_str("replication.preferred_leader = 1").unwrap();
        let mut expected = AggregatorSettings::default().replication;
        expected.preferred_leader = Some(1);
        assert_eq!(settings.replication, expected);
    }
}
