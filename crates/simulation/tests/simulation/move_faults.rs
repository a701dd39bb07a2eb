//! Faults at single steps of `deploy apply`.

use buttonwood_deployment::Operator;
use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_runtime::simulation::ProcessStatus;
use buttonwood_simulation::Cluster;
use send_wrapper::SendWrapper;
use tokio::time::Instant;

use crate::placement::{finish_run, list_replicas, start_cluster};
use crate::support::SECOND;

/// As the only host of its zone, it has a replica of every group.
const SOURCE_HOST: &str = "c1";

fn find_moved_replica(cluster: &Cluster, group: GroupId) -> NodeId {
    let mut replicas = list_replicas(cluster, SOURCE_HOST).into_iter();
    replicas.find(|node| node.get_group() == Some(group)).unwrap()
}

#[test]
fn a_wait_for_one_unreachable_node_notices_a_host_that_dies_meanwhile() {
    let (mut cluster, workload) = start_cluster(1);
    let deployment = cluster.open_deployment();
    let mut checkers = cluster.list_checkers().into_iter();
    let checker = checkers.find(|node| deployment.get_host_name(*node) != Some(SOURCE_HOST));
    let machine = cluster.get_machine(checker.unwrap());
    cluster.simulation.partition_machines(&[machine]);
    let wait = cluster.spawn_task(NodeId::Operator, move |_| {
        SendWrapper::new(async move {
            let (operator, deadline) = (Operator::new(&deployment)?, Instant::now() + 60 * SECOND);
            operator.wait_until_caught_up(deployment.list_nodes(), deadline).await
        })
    });
    cluster.run_for(30 * SECOND);
    assert!(!wait.is_finished());
    cluster.set_host_power(SOURCE_HOST, false);
    cluster.simulation.heal_network();
    let error = cluster.wait_for_task("waiting", wait).unwrap_err();
    assert!(error.to_string().contains("nodes to catch up"), "{error}");
    cluster.set_host_power(SOURCE_HOST, true);
    finish_run(cluster, workload);
}

#[test]
fn an_apply_that_is_killed_while_the_aggregator_lacks_a_replica_continues_without_a_leader() {
    let (mut cluster, workload) = start_cluster(1);
    let machine = cluster.get_machine(find_moved_replica(&cluster, GroupId::Aggregator));
    let apply = cluster.start_apply(Some(SOURCE_HOST));
    cluster.wait_until("stopping", |cluster| {
        cluster.simulation.get_status(machine) != ProcessStatus::Running
    });
    apply.kill(&mut cluster);
    [false, true].into_iter().for_each(|has_power| cluster.set_host_power("a1", has_power));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.find_leader(GroupId::Aggregator), None);

    apply.restart(&mut cluster);
    cluster.wait_until("draining", |cluster| apply.has_exited(cluster));
    assert_eq!(cluster.list_current_nodes(SOURCE_HOST), []);
    finish_run(cluster, workload);
}
