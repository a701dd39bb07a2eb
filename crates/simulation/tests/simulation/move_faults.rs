//! Faults at single steps of `deploy apply`.

use std::time::Duration;

use buttonwood_deployment::{Operator, RegistryAdmin};
use buttonwood_protocol::{GroupId, Height, NodeId};
use buttonwood_runtime::simulation::{Failure, ProcessStatus, SimulatedDisk};
use buttonwood_simulation::{Cluster, Command, Configuration, Workload};
use send_wrapper::SendWrapper;
use tokio::time::Instant;

use crate::object_store::settle_until_cold;
use crate::placement::{
    find_source_replicas, finish_run, isolate_node_until, list_replicas, start_cluster,
};
use crate::support::{SECOND, SOURCE};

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

fn list_peers(replica: NodeId) -> Vec<NodeId> {
    let replicas = buttonwood_protocol::list_replicas(replica.get_group().unwrap());
    replicas.filter(|peer| *peer != replica).collect()
}

fn erase_disk(cluster: &mut Cluster, node: NodeId) {
    let machine = cluster.get_machine(node);
    cluster.simulation.fail_machine(machine, Failure::PowerLoss);
    cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
}

fn count_copies(cluster: &Cluster) -> usize {
    cluster.get_counters().get_count("placement: copies") as usize
}

/// The arguments of [`try_disk_loss`]: a cluster in which a move has started, and its number of copies.
type StartedMove = (Cluster, Workload, Command, usize);

/// Runs [`try_disk_loss`] with the shortest delay that follows the last check of the group, whose time
/// depends on the simulation's schedule.
fn lose_disk_at_switch(group: GroupId, start_move: impl Fn() -> StartedMove) {
    let mut delays = (8..=12).map(|tenths| SECOND * tenths / 10);
    assert!(
        delays.any(|delay| try_disk_loss(start_move(), group, delay)),
        "the move has not passed its last check of the group"
    );
}

/// `delay` after the copies, one peer of the moved replica of `group` stops receiving entries. Returns
/// `false` if the last check of the group has noticed that. Otherwise the other peer loses its disk at the
/// switch, or while the move waits for it.
fn try_disk_loss(started: StartedMove, group: GroupId, delay: Duration) -> bool {
    let (mut owned_cluster, workload, apply, copy_count) = started;
    let cluster = &mut owned_cluster;
    let replica = find_moved_replica(cluster, group);
    cluster.wait_until("copying", |cluster| count_copies(cluster) == copy_count);
    cluster.run_for(delay);
    let mut peers = list_peers(replica);
    peers.sort_by_key(|peer| cluster.find_leader(group) == Some(*peer));
    let (lagging_machines, other_machines) =
        (cluster.list_machines(&[peers[0]]), cluster.list_machines(&[replica, peers[1]]));
    let directory = cluster.open_deployment().get_node_directory(replica);
    assert!(directory.exists(), "the switch has preceded the fault, after a delay of {delay:?}");
    let deadline = cluster.simulation.get_elapsed() + 5 * SECOND;
    while directory.exists() && cluster.simulation.get_elapsed() < deadline {
        // The start of a new machine heals the network.
        cluster.simulation.block_links(&other_machines, &lagging_machines);
        cluster.run_for(SECOND / 100);
    }
    if directory.exists() && cluster.find_leader(group).is_some() {
        return false;
    }
    erase_disk(cluster, peers[1]);
    cluster.simulation.reset_connections(lagging_machines[0]);
    cluster.simulation.heal_network();
    cluster.wait_until("moving", |cluster| apply.has_exited(cluster));
    assert_eq!(list_replicas(cluster, SOURCE_HOST), []);
    finish_run(owned_cluster, workload);
    true
}

#[test]
fn a_disk_that_is_lost_at_the_switch_of_a_peer_loses_no_entry() {
    for group in [GroupId::Chain(SOURCE), GroupId::Aggregator] {
        lose_disk_at_switch(group, || {
            let (mut cluster, workload) = start_cluster(1);
            let copy_count = list_replicas(&cluster, SOURCE_HOST).len();
            let apply = cluster.start_apply(Some(SOURCE_HOST));
            (cluster, workload, apply, copy_count)
        });
    }
}

#[test]
fn a_disk_that_is_lost_at_a_switch_with_an_object_store_loses_no_entry() {
    lose_disk_at_switch(GroupId::Chain(SOURCE), || {
        let configuration = Configuration { has_controller: true, ..Configuration::new(1) };
        let mut cluster = Cluster::start(configuration.with_object_store());
        settle_until_cold(&mut cluster, Height(1));
        let (workload, copy_count) =
            (Workload::start(&cluster), list_replicas(&cluster, SOURCE_HOST).len());
        let apply = cluster.start_apply(Some(SOURCE_HOST));
        (cluster, workload, apply, copy_count)
    });
}

#[test]
fn a_disk_that_is_lost_at_a_switch_without_a_copy_loses_no_entry() {
    lose_disk_at_switch(GroupId::Chain(SOURCE), || {
        let (mut cluster, workload) = start_cluster(1);
        let (replica, _) = find_source_replicas(&cluster);
        let copy_count = list_replicas(&cluster, SOURCE_HOST).len() - 1;
        let apply = cluster.start_apply(Some(SOURCE_HOST));
        isolate_node_until(&mut cluster, replica, |cluster| count_copies(cluster) > 0);
        (cluster, workload, apply, copy_count)
    });
}

/// A hosted member's replica cannot be stopped either.
#[test]
fn a_disk_that_is_lost_at_the_switch_of_a_process_that_cannot_be_stopped_loses_no_entry() {
    lose_disk_at_switch(GroupId::Chain(SOURCE), || {
        let (mut cluster, workload) = start_cluster(1);
        cluster.separate_supervisor_from_controller(Some(SOURCE_HOST));
        let copy_count = list_replicas(&cluster, SOURCE_HOST).len();
        let apply = cluster.start_host_removal(SOURCE_HOST);
        (cluster, workload, apply, copy_count)
    });
}

#[test]
fn a_chain_that_has_lost_epochs_keeps_its_old_data_and_delays_no_other_move() {
    let (mut cluster, _workload) = start_cluster(1);
    let (replica, _) = find_source_replicas(&cluster);
    let apply = cluster.start_apply(Some(SOURCE_HOST));
    let directory = cluster.open_deployment().get_node_directory(replica);
    cluster.wait_until("switching", |_| !directory.exists());
    list_peers(replica).into_iter().for_each(|peer| erase_disk(&mut cluster, peer));
    cluster.run_for(60 * SECOND);
    assert_ne!(cluster.list_halts(), [""; 0]);
    assert_eq!(cluster.list_nodes_with_data(SOURCE_HOST), [replica]);

    apply.kill(&mut cluster);
    let controller = cluster.start_controller();
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.list_nodes_with_data(SOURCE_HOST), [replica]);
    assert!(controller.count_lines_with("does not hold the certified epoch") > 0);
}

#[test]
fn an_apply_starts_no_withheld_replacement_while_the_old_process_has_only_one_peer() {
    let (mut cluster, workload) = start_cluster(9);
    let ((replica, peer), controller) =
        (find_source_replicas(&cluster), cluster.start_controller());
    cluster.isolate_hosts(&[SOURCE_HOST]);
    let line = format!("rebuilding {replica}");
    cluster.wait_until("deciding", |_| controller.count_lines_with(&line) > 0);
    controller.kill(&mut cluster);
    cluster.isolate_hosts(&[]);
    cluster.run_for(5 * SECOND);

    let apply = cluster.start_apply(Some(SOURCE_HOST));
    let end_time = cluster.simulation.get_elapsed() + 20 * SECOND;
    isolate_node_until(&mut cluster, peer, |cluster| cluster.simulation.get_elapsed() >= end_time);
    assert!(cluster.list_current_nodes(SOURCE_HOST).contains(&replica));
    cluster.wait_until("draining", |cluster| apply.has_exited(cluster));
    finish_run(cluster, workload);
}

#[test]
fn a_host_that_dies_before_its_new_checker_starts_can_be_removed() {
    let (mut cluster, workload) = start_cluster(1);
    let checker_count = cluster.list_checkers().len() as u16;
    let (checker, resize) =
        (NodeId::Checker(checker_count), cluster.start_checker_resize(checker_count + 1));
    cluster
        .wait_until("assigning", |cluster| cluster.open_deployment().get_record(checker).is_ok());
    resize.kill(&mut cluster);
    let host = cluster.open_deployment().get_host_name(checker).unwrap().to_owned();
    cluster.set_host_power(&host, false);
    let removal = cluster.start_host_removal(&host);
    cluster.wait_until("removing", |cluster| removal.has_exited(cluster));
    assert!(cluster.open_deployment().read_registry().unwrap().is_removed_checker(checker));
    finish_run(cluster, workload);
}

#[test]
fn the_controller_rebuilds_a_dead_host_after_an_apply_has_timed_out() {
    for has_moved_nodes in [false, true] {
        let (mut cluster, workload) = start_cluster(1);
        let replica = find_moved_replica(&cluster, GroupId::Aggregator);
        let directory = cluster.open_deployment().get_node_directory(replica);
        let removal = cluster.start_host_removal(SOURCE_HOST);
        cluster.wait_until("switching", |_| !has_moved_nodes || !directory.exists());
        cluster.separate_supervisor_from_controller(Some("gateways"));
        cluster.wait_until("timing out", |_| removal.count_lines_with("host gateways") > 0);
        removal.kill(&mut cluster);
        cluster.separate_supervisor_from_controller(None);

        let (deployment, _controller) = (cluster.open_deployment(), cluster.start_controller());
        let host = if has_moved_nodes { deployment.get_host_name(replica).unwrap() } else { "a1" };
        cluster.set_host_power(host, false);
        cluster.wait_until("rebuilding", |cluster| cluster.list_current_nodes(host).is_empty());
        finish_run(cluster, workload);
    }
}

#[test]
fn a_peer_that_reboots_at_the_stop_of_a_moved_replica_does_not_wait_for_the_timeout() {
    let (mut cluster, workload) = start_cluster(1);
    let replica = find_moved_replica(&cluster, GroupId::Chain(SOURCE));
    let [machine, peer_machine] =
        [replica, list_peers(replica)[0]].map(|node| cluster.get_machine(node));
    let apply = cluster.start_apply(Some(SOURCE_HOST));
    cluster.wait_until("stopping", |cluster| {
        cluster.simulation.get_status(machine) != ProcessStatus::Running
    });
    cluster.simulation.fail_machine(peer_machine, Failure::PowerLoss);
    cluster.wait_until("draining", |cluster| apply.has_exited(cluster));
    assert_eq!(apply.count_lines_with("timed out"), 0);
    assert!(apply.count_lines_with("restarting the old processes") > 0);
    finish_run(cluster, workload);
}

#[test]
fn a_returned_replica_is_not_fenced_for_a_replacement_whose_host_is_dead() {
    let (mut cluster, workload) = start_cluster(9);
    workload.stop();
    let controller = cluster.start_controller();
    cluster.isolate_hosts(&[SOURCE_HOST]);
    cluster.wait_until("deciding", |_| controller.count_lines_with("rebuilding aggregator") > 0);
    ["a2", "b2"].into_iter().for_each(|host| cluster.set_host_power(host, false));
    cluster.isolate_hosts(&[]);
    cluster.run_for(40 * SECOND);
    let peer = list_peers(find_moved_replica(&cluster, GroupId::Aggregator))[0];
    let end_time = cluster.simulation.get_elapsed() + 10 * SECOND;
    isolate_node_until(&mut cluster, peer, |cluster| cluster.simulation.get_elapsed() >= end_time);
    assert!(cluster.find_leader(GroupId::Aggregator).is_some());
}

#[test]
fn a_returned_replica_and_its_peer_restart_while_its_replacement_is_withheld() {
    let (mut cluster, workload) = start_cluster(9);
    workload.stop();
    let replica = find_moved_replica(&cluster, GroupId::Aggregator);
    let (machine, controller) = (cluster.get_machine(replica), cluster.start_controller());
    cluster.isolate_hosts(&[SOURCE_HOST]);
    cluster.wait_until("deciding", |_| controller.count_lines_with("rebuilding aggregator") > 0);
    ["a2", "b2"].into_iter().for_each(|host| cluster.set_host_power(host, false));
    cluster.isolate_hosts(&[]);
    let (deployment, peers) = (cluster.open_deployment(), list_peers(replica));
    for host in [SOURCE_HOST, deployment.get_host_name(peers[1]).unwrap()] {
        cluster.run_for(20 * SECOND);
        [false, true].into_iter().for_each(|has_power| cluster.set_host_power(host, has_power));
    }
    cluster.run_for(20 * SECOND);
    let publish = cluster.spawn_task(NodeId::Operator, move |_| {
        SendWrapper::new(async move { RegistryAdmin::publish_records(&deployment, &[]).await })
    });
    assert!(cluster.wait_for_task("publishing", publish).unwrap().updated_count > 0);
    assert_eq!(controller.count_lines_with(&format!("starting {replica}")), 0);
    assert_eq!(cluster.simulation.get_status(machine), ProcessStatus::Running);

    let end_time = cluster.simulation.get_elapsed() + 10 * SECOND;
    isolate_node_until(&mut cluster, peers[0], |cluster| {
        cluster.simulation.get_elapsed() >= end_time
    });
    assert!(cluster.find_leader(GroupId::Aggregator).is_some());
}
