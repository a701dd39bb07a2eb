//! `deploy finalize-upgrade`: ends a rolling upgrade, or says what that waits for.

use std::collections::BTreeMap;

use buttonwood_deployment::{Deployment, Operator};
use buttonwood_protocol::NodeId;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::failure::Failure;

/// Counts `nodes` by the name of their host, which a devnet lacks.
fn count_by_host(deployment: &Deployment, nodes: impl Iterator<Item = NodeId>) -> Value {
    let mut counts = BTreeMap::<&str, usize>::new();
    nodes.for_each(|node| {
        *counts.entry(deployment.get_host_name(node).unwrap_or("-")).or_default() += 1
    });
    counts.into_iter().map(|(host, count)| json!({ "host": host, "node_count": count })).collect()
}

pub async fn finalize_upgrade(
    deployment: &Deployment,
    is_dry_run: bool,
    deadline: Instant,
) -> Result<Value, Failure> {
    let operator = Operator::new(deployment)?;
    let nodes = operator.list_upgraded_nodes()?;
    let status = match is_dry_run {
        true => operator.fetch_upgrade_status(&nodes).await,
        false => {
            operator.finalize_upgrade(&nodes, deadline).await.map_err(Failure::from_admin_error)?
        }
    };
    let lagging_members = operator.list_lagging_members().await?;
    Ok(json!({
        "format_version": status.version.0,
        "pending_group_count": status.pending_groups.len(),
        "outdated_hosts": count_by_host(deployment, status.outdated_nodes.into_keys()),
        "unreachable_hosts": count_by_host(deployment, status.unreachable_nodes.into_keys()),
        "lagging_member_chains": Vec::from_iter(lagging_members.iter().map(|chain| chain.0)),
    }))
}
