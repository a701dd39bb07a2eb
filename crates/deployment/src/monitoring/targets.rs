//! The targets file for Prometheus's file-based service discovery.

use buttonwood_protocol::{GroupId, NodeId};
use serde_json::{Value, json};

use crate::NodeConfig;

fn get_role_name(node: NodeId) -> &'static str {
    match node {
        NodeId::Replica { group: GroupId::Chain(_), .. } => "chain",
        NodeId::Replica { group: GroupId::Aggregator, .. } => "aggregator",
        NodeId::Checker(_) => "checker",
        NodeId::Relayer(_) => "relayer",
        NodeId::Gateway(_) => "gateway",
        NodeId::Operator => "operator",
    }
}

/// Lists the nodes of `configs` that have a monitoring address.
pub(crate) fn encode_prometheus_targets<'a>(
    configs: impl IntoIterator<Item = &'a NodeConfig>,
) -> Vec<u8> {
    let groups = configs.into_iter().filter_map(|config| {
        let (node, address) = (config.node, config.monitoring_listen_address.as_ref()?);
        let mut labels = json!({"node": node.to_string(), "role": get_role_name(node)});
        if let Some(chain) = node.get_chain() {
            labels["group"] = format!("chain-{chain}").into();
        }
        Some(json!({"targets": [address], "labels": labels}))
    });
    format!("{:#}\n", Value::from_iter(groups)).into_bytes()
}
