//! `deploy apply` and `deploy controller`: where the nodes of a running network run.

use std::path::Path;
use std::time::Duration;

use buttonwood_deployment::{
    ControllerOptions, Deployment, NodeMove, Topology, TopologyPlan, apply_topology,
};
use buttonwood_protocol::NodeId;
use serde_json::{Value, json};

use crate::deploy::check_zone_majorities;
use crate::failure::Failure;
use crate::output::{print_notice, render_lines};
use crate::signals::StopSignals;

fn describe_plan(plan: &TopologyPlan) -> Value {
    let moves = plan.moves.iter().map(|NodeMove { node, source, target }| {
        json!({ "node": node.to_string(), "from": source, "to": target.name })
    });
    json!({
        "added_hosts": plan.added_hosts,
        "removed_hosts": plan.removed_hosts,
        "moves": Vec::from_iter(moves),
        "removed_nodes": Vec::from_iter(plan.removed_nodes.iter().map(NodeId::to_string)),
        "restarted_node_count": plan.restarted_nodes.len(),
    })
}

pub async fn apply_topology_file(
    deployment: &Deployment,
    topology_file: &Path,
    is_dry_run: bool,
    accepts_zone_majority: bool,
    timeout: Duration,
) -> Result<Value, Failure> {
    let topology = Topology::read_without_allocations(topology_file)?;
    if is_dry_run {
        let plan = TopologyPlan::compute(deployment, &topology);
        let plan = plan.map_err(Failure::from_admin_error)?;
        if let Err(failure) = check_zone_majorities(&plan.new_zone_majorities) {
            print_notice(&failure.message);
        }
        return Ok(describe_plan(&plan));
    }
    // `apply_topology` reports a plan's error, once it has the lock.
    if !accepts_zone_majority && let Ok(plan) = TopologyPlan::compute(deployment, &topology) {
        check_zone_majorities(&plan.new_zone_majorities)?;
    }
    let print_plan = |plan: &TopologyPlan| {
        render_lines(&describe_plan(plan)).iter().for_each(|line| print_notice(line))
    };
    let applied = apply_topology(deployment, &topology, timeout, print_plan, &print_notice).await;
    let (plan, deployment) = applied.map_err(Failure::from_admin_error)?;
    Ok(json!({
        "state": "applied",
        "moved_node_count": plan.moves.len(),
        "removed_node_count": plan.removed_nodes.len(),
        "restarted_node_count": plan.restarted_nodes.len(),
        "gateways": deployment.list_gateway_urls(),
    }))
}

pub async fn run_controller(
    deployment: &Deployment,
    options: ControllerOptions,
) -> Result<Value, Failure> {
    let run = async {
        Ok(buttonwood_deployment::run_controller(deployment, options, &print_notice).await)
    };
    match StopSignals::install()?.run_until_signal(run).await {
        Ok(Err(error)) => Err(Failure::from_admin_error(error)),
        Err(_signal) => Ok(json!({ "state": "stopped" })),
    }
}
