//! The targets file for Prometheus's file-based service discovery.

use std::path::Path;

use buttonwood_protocol::{GroupId, NodeId, NodeRecord};
use serde_json::{Value, json};

use crate::addresses::{parse_port, replace_port};
use crate::files::{PUBLIC_MODE, replace_file};
use crate::layout;
use crate::{Deployment, DeploymentError, NodeConfig};

fn get_role_name(node: NodeId) -> &'static str {
    match node {
        NodeId::Replica { group: GroupId::Chain(_), .. } => "chain",
        NodeId::Replica { group: GroupId::Aggregator, .. } => "aggregator",
        NodeId::Checker(_) => "checker",
        NodeId::Relayer(_) => "relayer",
        NodeId::Gateway(_) => "gateway",
        NodeId::Archiver => "archiver",
        NodeId::Operator => "operator",
        NodeId::Supervisor(_) => "supervisor",
    }
}

/// Lists those of `nodes` that have a monitoring address, at the host that their record names.
pub(crate) fn encode_prometheus_targets<'a>(
    nodes: impl IntoIterator<Item = (&'a NodeConfig, &'a NodeRecord)>,
) -> Vec<u8> {
    let groups = nodes.into_iter().filter_map(|(config, record)| {
        let port = parse_port(config.monitoring_listen_address.as_ref()?).ok()?;
        let (node, address) = (config.node, replace_port(&record.address, port));
        let mut labels = json!({"node": node.to_string(), "role": get_role_name(node)});
        if let Some(chain) = node.get_chain() {
            labels["group"] = format!("chain-{chain}").into();
        }
        Some(json!({"targets": [address], "labels": labels}))
    });
    format!("{:#}\n", Value::from_iter(groups)).into_bytes()
}

impl Deployment {
    /// Rewrites the targets file with the nodes whose configuration is in this directory, except
    /// removed checkers.
    pub(crate) fn write_prometheus_targets(&self) -> Result<(), DeploymentError> {
        self.write_prometheus_targets_to(&self.get_root().join(layout::PROMETHEUS_TARGETS_FILE))
    }

    pub(crate) fn write_prometheus_targets_to(&self, path: &Path) -> Result<(), DeploymentError> {
        let (mut nodes, registry) = (Vec::new(), self.read_registry()?);
        for signed in self.list_records() {
            let path = self.get_config_path(signed.record.node);
            if path.exists() && !registry.is_removed_checker(signed.record.node) {
                nodes.push((NodeConfig::read(&path)?, signed.record));
            }
        }
        let bytes =
            encode_prometheus_targets(nodes.iter().map(|(config, record)| (config, record)));
        replace_file(path, &bytes, PUBLIC_MODE)
    }
}
