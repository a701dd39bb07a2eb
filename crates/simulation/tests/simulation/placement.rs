//! Moves and rebuilds, by the real `deploy apply` and controller.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_deployment::{Enrollment, HostAddresses, LayoutVersion, layout, read_files};
use buttonwood_messages::health::HealthService;
use buttonwood_protocol::{GroupId, NodeId, SignedNodeRecord};
use buttonwood_runtime::simulation::ProcessStatus;
use buttonwood_simulation::{Cluster, Configuration, Counters, HOST_NAMES, Workload, run_seed};
use buttonwood_transport::{Directory, Endpoint, RpcClient};

use crate::support::{DESTINATION, SECOND, SOURCE, measure_withdrawal_ms, settle_and_check};

const REFUSAL: &str = "older or a second copy";

pub fn start_cluster(seed: u64) -> (Cluster, Workload) {
    let cluster =
        Cluster::start(Configuration { has_controller: true, ..Configuration::new(seed) });
    let workload = Workload::start(&cluster);
    (cluster, workload)
}

pub fn finish_run(mut cluster: Cluster, workload: Workload) {
    workload.finish(&mut cluster);
    settle_and_check(&mut cluster);
}

pub fn list_replicas(cluster: &Cluster, host: &str) -> Vec<NodeId> {
    let mut nodes = cluster.list_current_nodes(host);
    nodes.retain(|node| node.get_group().is_some());
    nodes
}

#[test]
fn a_drain_copies_every_replica_and_then_deletes_its_old_data() {
    let (mut cluster, workload) = start_cluster(1);
    let mut nodes_by_address = BTreeMap::new();
    // In turn these move all three of the aggregator's replicas, whose copies must not halt it.
    for host in ["a1", "b1", "c1"] {
        // A client that still calls a moved replica must not reach another chain's.
        for SignedNodeRecord { record, .. } in cluster.open_deployment().list_records() {
            let Some(address) = record.public_address else { continue };
            assert_eq!(*nodes_by_address.entry(address).or_insert(record.node), record.node);
        }
        let copy_count = cluster.get_counters().get_count("placement: copies");
        let replica_count = list_replicas(&cluster, host).len() as u64;
        let apply = cluster.start_apply(Some(host));
        cluster.wait_until("draining", |cluster| apply.has_exited(cluster));
        cluster.run_for(SECOND);
        assert_eq!(cluster.list_nodes_with_data(host), []);
        assert!(replica_count > 0);
        assert!(
            cluster.get_counters().get_count("placement: copies") >= copy_count + replica_count
        );
    }
    finish_run(cluster, workload);
}

/// Returns the replicas of `SOURCE` on host c1 and in zone a.
pub fn find_source_replicas(cluster: &Cluster) -> (NodeId, NodeId) {
    let find_replica = |hosts: &[&str]| {
        let mut nodes = hosts.iter().flat_map(|host| cluster.list_current_nodes(host));
        nodes.find(|node| node.get_chain() == Some(SOURCE)).unwrap()
    };
    (find_replica(&["c1"]), find_replica(&["a1", "a2"]))
}

/// It renews the partition in each step, because the start of a new machine heals the network.
pub fn isolate_node_until(
    cluster: &mut Cluster,
    node: NodeId,
    condition: impl Fn(&Cluster) -> bool,
) {
    let (machine, deadline) =
        (cluster.get_machine(node), cluster.simulation.get_elapsed() + 60 * SECOND);
    while !condition(cluster) {
        assert!(cluster.simulation.get_elapsed() < deadline, "timeout while {node} is isolated");
        cluster.simulation.partition_machines(&[machine]);
        cluster.run_for(SECOND / 100);
    }
    cluster.simulation.heal_network();
}

#[test]
fn a_replica_that_was_down_keeps_its_data_if_a_peer_fails_while_others_are_copied() {
    let (mut cluster, workload) = start_cluster(6);
    let (replica, peer) = find_source_replicas(&cluster);
    let apply = cluster.start_apply(Some("c1"));
    isolate_node_until(&mut cluster, replica, |cluster| {
        cluster.get_counters().get_count("placement: copies") > 0
    });
    let end_time = cluster.simulation.get_elapsed() + 20 * SECOND;
    isolate_node_until(&mut cluster, peer, |cluster| cluster.simulation.get_elapsed() >= end_time);
    assert_eq!(cluster.open_deployment().get_host_name(replica), Some("c1"));

    cluster.wait_until("draining", |cluster| apply.has_exited(cluster));
    assert_eq!(cluster.list_current_nodes("c1"), []);
    finish_run(cluster, workload);
}

#[test]
fn a_dead_host_is_rebuilt_a_second_dies_and_the_first_returns_late() {
    let (mut cluster, workload) = start_cluster(2);
    let (old_copy, controller) = (cluster.copy_deployment("old"), cluster.start_controller());
    // As the only host of its zone, it has a replica of every group.
    let node_count = cluster.list_current_nodes("c1").len();
    cluster.set_host_power("c1", false);
    cluster
        .wait_until("rebuilding", |_| controller.count_lines_with("has caught up") == node_count);
    assert_eq!(cluster.list_current_nodes("c1"), []);

    controller.kill(&mut cluster);
    cluster.set_host_power("a1", false);
    cluster.set_host_power("c1", true);
    cluster.run_for(2 * SECOND);
    measure_withdrawal_ms(&mut cluster, 1);
    assert!(cluster.get_counters().get_count("placement: starts after a replacement") >= 3);

    let restored = cluster.start_controller_on(&old_copy);
    cluster.wait_until("refusing the old copy", |cluster| restored.has_exited(cluster));
    assert_eq!(restored.count_lines_with(REFUSAL), 1);
    cluster.set_host_power("a1", true);
    controller.restart(&mut cluster);
    cluster.wait_until("deleting", |cluster| cluster.list_nodes_with_data("c1").is_empty());
    finish_run(cluster, workload);
}

/// Asks the process of `signed`, also if the operator knows a later incarnation.
fn read_readiness(cluster: &mut Cluster, signed: SignedNodeRecord) -> Result<(), String> {
    let operator_key = cluster.open_deployment().read_registry().unwrap().get_operator_key();
    cluster.run_as_operator("reading a readiness", move |client| async move {
        let (own, node) = (&client.endpoint, signed.record.node);
        let endpoint = Endpoint::new(
            own.get_host().clone(),
            own.get_network_id(),
            operator_key,
            own.get_record(),
            own.get_credential().clone(),
            Directory::new([signed]),
        );
        let client = RpcClient::<HealthService>::new(&endpoint, node);
        client.call(&(), 5 * SECOND).await.unwrap().readiness
    })
}

#[test]
fn replaced_nodes_that_return_late_are_not_ready() {
    for is_restarted in [false, true] {
        let (mut cluster, workload) = start_cluster(7);
        let (old_deployment, controller) = (cluster.open_deployment(), cluster.start_controller());
        let host = HOST_NAMES
            .into_iter()
            .find(|name| old_deployment.get_host_name(NodeId::Checker(0)) == Some(name))
            .unwrap();
        let nodes = cluster.list_current_nodes(host);
        assert_ne!(list_replicas(&cluster, host), []);
        let records =
            Vec::from_iter(nodes.iter().map(|node| old_deployment.get_record(*node).unwrap()));
        cluster.isolate_hosts(&[host]);
        cluster.wait_until("rebuilding", |_| {
            controller.count_lines_with("has caught up") == nodes.len()
        });
        controller.kill(&mut cluster);
        workload.stop();
        // The aggregator's replicas pull the new records from each other.
        cluster.run_for(160 * SECOND);
        if is_restarted {
            [false, true].into_iter().for_each(|has_power| cluster.set_host_power(host, has_power));
        }
        cluster.isolate_hosts(&[]);
        cluster.run_for(30 * SECOND);
        for signed in records {
            let node = signed.record.node;
            let readiness = read_readiness(&mut cluster, signed);
            assert!(
                readiness.as_ref().is_err_and(|cause| cause.contains("was replaced")),
                "{node}: {readiness:?}"
            );
            let replacement = cluster.open_deployment().get_record(node).unwrap();
            assert_eq!(read_readiness(&mut cluster, replacement), Ok(()), "{node}");
        }
        finish_run(cluster, workload);
    }
}

#[test]
fn a_follower_is_not_ready_while_its_leader_is_silent() {
    let (mut cluster, workload) = start_cluster(8);
    let leader = cluster.wait_for_leader(GroupId::Chain(SOURCE));
    let mut peers = Vec::from_iter(buttonwood_protocol::list_replicas(GroupId::Chain(SOURCE)));
    let follower = peers.remove(usize::from(peers[0] == leader));
    let signed = cluster.open_deployment().get_record(follower).unwrap();
    let (machine, peer_machines) = (cluster.get_machine(follower), cluster.list_machines(&peers));
    cluster.run_for(3 * SECOND);
    cluster.simulation.block_links(&peer_machines, &[machine]);
    cluster.run_for(5 * SECOND);
    let expected = Err("follower: waiting for a leader".to_owned());
    assert_eq!(read_readiness(&mut cluster, signed.clone()), expected);
    cluster.simulation.heal_network();
    cluster.run_for(10 * SECOND);
    assert_eq!(read_readiness(&mut cluster, signed), Ok(()));
    finish_run(cluster, workload);
}

#[test]
fn a_decided_rebuild_waits_if_the_dead_host_returns_and_a_peer_fails() {
    for last_line in ["rebuilding", "starting"] {
        let (mut cluster, workload) = start_cluster(9);
        let (replica, peer) = find_source_replicas(&cluster);
        let controller = cluster.start_controller();
        cluster.isolate_hosts(&["c1"]);
        let last_line = format!("{last_line} {replica}");
        cluster.wait_until("deciding", |_| controller.count_lines_with(&last_line) > 0);
        controller.kill(&mut cluster);
        cluster.isolate_hosts(&[]);
        cluster.run_for(5 * SECOND);

        controller.restart(&mut cluster);
        let end_time = cluster.simulation.get_elapsed() + 20 * SECOND;
        isolate_node_until(&mut cluster, peer, |cluster| {
            cluster.simulation.get_elapsed() >= end_time
        });
        assert!(cluster.list_current_nodes("c1").contains(&replica), "after {last_line:?}");
        assert_eq!(
            cluster.simulation.get_status(cluster.get_machine(replica)),
            ProcessStatus::Running
        );

        cluster.wait_until("deleting", |cluster| {
            !cluster.list_nodes_with_data("c1").contains(&replica)
        });
        finish_run(cluster, workload);
    }
}

#[test]
fn one_host_with_an_unknown_layout_version_stops_neither_rebuilds_nor_its_own_repair() {
    let (mut cluster, workload) = start_cluster(10);
    let bundle = cluster.copy_bundle("gateways");
    let (network, enrollment) = Enrollment::read(&bundle).unwrap().unwrap();
    let version = LayoutVersion { number: 1_000, tag: 1 };
    Enrollment { version, ..enrollment }.write(&bundle, network).unwrap();
    let (controller, node_count) =
        (cluster.start_controller(), cluster.list_current_nodes("c1").len());
    cluster.set_host_power("c1", false);
    cluster.wait_until("rebuilding", |cluster| {
        assert!(!controller.has_exited(cluster), "the controller has stopped");
        controller.count_lines_with("has caught up") == node_count
    });
    assert!(controller.count_lines_with("host gateways has layout version 1000") > 0);
    let read_version = || Enrollment::read(&bundle).unwrap().unwrap().1.version;
    assert_eq!(read_version(), version);

    cluster.copy_bundle("gateways");
    cluster.wait_until("serving the host again", |_| read_version().number > 0);
    finish_run(cluster, workload);
}

#[test]
fn the_credentials_of_abandoned_moves_are_replaced() {
    let (mut cluster, workload) = start_cluster(11);
    let (replica, _) = find_source_replicas(&cluster);
    let copied_record = cluster.open_deployment().get_record(replica).unwrap().record;
    let apply = cluster.start_apply(Some("c1"));
    cluster
        .wait_until("copying", |cluster| cluster.get_counters().get_count("placement: copies") > 0);
    apply.kill(&mut cluster);

    let apply = cluster.start_apply(None);
    cluster.wait_until("applying", |cluster| apply.has_exited(cluster));
    let deployment = cluster.open_deployment();
    let record = deployment.get_record(replica).unwrap().record;
    assert_eq!(deployment.get_host_name(replica), Some("c1"));
    assert!(record.incarnation > copied_record.incarnation);
    assert_ne!(record.credential, copied_record.credential);
    cluster.run_for(SECOND);
    for host in HOST_NAMES {
        assert_eq!(cluster.list_nodes_with_data(host), cluster.list_current_nodes(host), "{host}");
    }
    finish_run(cluster, workload);
}

#[test]
fn the_target_of_a_move_gets_no_secret_but_the_credential_before_the_switch() {
    let (mut cluster, workload) = start_cluster(11);
    let apply = cluster.start_apply(Some("c1"));
    cluster
        .wait_until("copying", |cluster| cluster.get_counters().get_count("placement: copies") > 0);
    let mut names = BTreeSet::new();
    for host in HOST_NAMES {
        let bundle = cluster.open_deployment().get_bundle_directory(host);
        let directory = bundle.join(layout::INCOMING_DIRECTORY);
        if directory.exists() {
            let paths = read_files(&directory, |_| false).unwrap().into_keys();
            names.extend(paths.map(|path| path.split_once('/').unwrap().1.to_owned()));
        }
    }
    let expected = [layout::CONFIG_FILE, layout::CREDENTIAL_FILE, layout::GENERATION_FILE];
    assert_eq!(names, expected.map(str::to_owned).into());
    cluster.wait_until("draining", |cluster| apply.has_exited(cluster));
    assert_eq!(cluster.list_current_nodes("c1"), []);
    finish_run(cluster, workload);
}

#[test]
fn a_controller_that_was_cut_off_rebuilds_nothing_whenever_it_returns() {
    let (mut cluster, workload) = start_cluster(3);
    workload.stop();
    let controller = cluster.start_controller();
    for duration_ms in (5_000..14_000).step_by(700) {
        cluster.run_for(6 * SECOND);
        cluster.separate_controller_from(&HOST_NAMES);
        cluster.run_for(SECOND * duration_ms / 1_000);
        cluster.separate_controller_from(&[]);
    }
    cluster.run_for(10 * SECOND);
    assert!(controller.count_lines_with("is dead") > 0);
    assert_eq!(controller.count_lines_with("rebuilding"), 0);
    finish_run(cluster, workload);
}

/// Each controller fails to reach another host, and finds the rest of that host's groups ready.
#[test]
fn two_controllers_cannot_rebuild_two_replicas_of_one_group() {
    let (mut cluster, workload) = start_cluster(4);
    let find_host = |cluster: &Cluster, zone: &str| {
        let mut hosts = HOST_NAMES.into_iter().filter(|name| name.starts_with(zone));
        let is_aggregator = |node: &NodeId| node.get_group() == Some(GroupId::Aggregator);
        hosts.find(|name| cluster.list_current_nodes(name).iter().any(is_aggregator))
    };
    assert_eq!(["a", "b"].map(|zone| find_host(&cluster, zone)), [Some("a1"), Some("b1")]);
    let first = cluster.start_controller();
    cluster.run_for(3 * SECOND);
    let copy = cluster.copy_deployment("second");
    cluster.separate_controller_from(&["a1"]);
    cluster.wait_until("deciding", |_| first.count_lines_with("rebuilding aggregator") > 0);
    first.kill(&mut cluster);

    let nodes_of_a2 = cluster.list_current_nodes("a2");
    cluster.separate_controller_from(&["b1"]);
    cluster.separate_supervisor_from_controller(Some("a2"));
    let second = cluster.start_controller_on(&copy);
    cluster.wait_until("rebuilding", |cluster| find_host(cluster, "b") == Some("b2"));
    second.kill(&mut cluster);

    // Only the host of the first controller's standbys is still at a version that it knows.
    cluster.separate_supervisor_from_controller(None);
    cluster.separate_controller_from(&["a1", "b1", "b2", "c1", "gateways"]);
    first.restart(&mut cluster);
    cluster.run_for(30 * SECOND);
    assert_eq!(find_host(&cluster, "a"), Some("a1"));
    assert!(list_replicas(&cluster, "a2").iter().all(|node| nodes_of_a2.contains(node)));
    cluster.separate_controller_from(&[]);
    cluster.wait_until("refusing the first", |cluster| first.has_exited(cluster));
    assert_eq!(first.count_lines_with(REFUSAL), 1);

    // Each copy has served some hosts, so the operator copies the second's bundles again.
    cluster.switch_deployment(copy);
    HOST_NAMES.into_iter().for_each(|host| _ = cluster.copy_bundle(host));
    second.restart(&mut cluster);
    cluster.wait_until("deleting", |cluster| {
        assert!(!second.has_exited(cluster), "the second controller has stopped");
        cluster.list_nodes_with_data("b1").len() == cluster.list_current_nodes("b1").len()
    });
    finish_run(cluster, workload);
}

#[test]
fn a_sequencer_leaves_an_overloaded_host_within_30_seconds_and_stays_after_restarts() {
    let (mut cluster, workload) = start_cluster(5);
    let (group, controller) = (GroupId::Chain(SOURCE), cluster.start_controller());
    let leader = cluster.wait_for_leader(group);
    let mut hosts = HOST_NAMES.into_iter();
    let host = hosts.find(|name| cluster.list_current_nodes(name).contains(&leader)).unwrap();
    cluster.run_for(10 * SECOND);
    assert_eq!(controller.count_lines_with("moving"), 0);
    cluster.set_host_overloaded(host, true);
    cluster.run_for(30 * SECOND);
    let successor = cluster.wait_for_leader(group);
    assert_ne!(successor, leader);

    workload.stop();
    controller.kill(&mut cluster);
    HOST_NAMES.into_iter().for_each(|host| cluster.set_host_power(host, false));
    HOST_NAMES.into_iter().for_each(|host| cluster.set_host_power(host, true));
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.find_leader(group), Some(successor));
    finish_run(cluster, workload);
}

#[test]
fn a_host_cannot_move_the_sequencer_of_another_by_a_false_report() {
    let (mut cluster, workload) = start_cluster(5);
    let (group, controller) = (GroupId::Chain(DESTINATION), cluster.start_controller());
    cluster.run_for(10 * SECOND);
    let leader = cluster.wait_for_leader(group);
    assert!(!cluster.list_current_nodes("c1").contains(&leader));
    cluster.set_host_overloaded("c1", true);
    cluster.report_node_falsely("c1", leader);
    cluster.run_for(30 * SECOND);
    assert_eq!(controller.count_lines_with(&format!("the sequencer of chain {DESTINATION} ")), 0);
    finish_run(cluster, workload);
}

#[test]
fn a_controller_on_the_minority_side_of_a_partition_rebuilds_nothing() {
    let (mut cluster, workload) = start_cluster(3);
    let controller = cluster.start_controller();
    cluster.run_for(3 * SECOND);
    let has_checker = |name: &&str| cluster.list_current_nodes(name).contains(&NodeId::Checker(0));
    let checker_host = HOST_NAMES.into_iter().find(has_checker).unwrap();
    cluster.separate_controller_from(&["b1", "c1", checker_host]);
    cluster.run_for(40 * SECOND);
    assert_eq!(controller.count_lines_with("rebuilding"), 0);
    assert!(controller.count_lines_with("does not reach a majority") > 0);
    cluster.separate_controller_from(&[]);
    finish_run(cluster, workload);
}

#[test]
fn a_replacement_host_is_not_dead_before_the_timeout() {
    let (mut cluster, _workload) = start_cluster(3);
    let (controller, deployment) = (cluster.start_controller(), cluster.open_deployment());
    cluster.run_for(10 * SECOND);
    cluster.run_as_operator("replacing", move |_| async move {
        let address = "127.0.1.99".to_owned();
        let addresses = HostAddresses { address, public_address: None, listen_address: None };
        deployment.replace_host("c1", "c2", &addresses).unwrap();
    });
    let replaced_at = cluster.simulation.get_elapsed();
    cluster.wait_until("finding it dead", |_| controller.count_lines_with("host c2 is dead") > 0);
    assert!(cluster.simulation.get_elapsed() >= replaced_at + 5 * SECOND);
}

#[test]
fn a_replica_is_rebuilt_in_its_zone_on_a_host_that_was_added_after_its_standbys() {
    let (mut cluster, workload) = start_cluster(3);
    for drained_host in [Some("b2"), None] {
        let apply = cluster.start_apply(drained_host);
        cluster.wait_until("applying", |cluster| apply.has_exited(cluster));
    }
    let (replicas, _controller) = (list_replicas(&cluster, "b1"), cluster.start_controller());
    cluster.set_host_power("b1", false);
    cluster.wait_until("rebuilding", |cluster| cluster.list_current_nodes("b1").is_empty());
    for replica in replicas {
        assert_eq!(cluster.open_deployment().get_host_name(replica), Some("b2"), "{replica}");
    }
    finish_run(cluster, workload);
}

#[test]
fn a_host_that_was_removed_while_dead_drops_its_former_nodes_when_it_is_added_again() {
    let (mut cluster, workload) = start_cluster(3);
    cluster.set_host_power("c1", false);
    let removal = cluster.start_host_removal("c1");
    cluster.wait_until("removing", |cluster| removal.has_exited(cluster));
    let apply = cluster.start_apply(Some("c1"));
    cluster.wait_until("enrolling", |_| apply.count_lines_with("waiting for every host") > 0);
    let nodes_directory = cluster.copy_bundle("c1").join(layout::NODES_DIRECTORY);
    cluster.set_host_power("c1", true);
    cluster.wait_until("adding", |cluster| apply.has_exited(cluster));
    assert_eq!(layout::list_node_directories(&nodes_directory).unwrap(), [].into());
    finish_run(cluster, workload);
}

#[test]
fn seeds_0_to_5_with_changes_of_placement_keep_every_invariant() {
    let mut totals = Counters::default();
    for seed in 0..6 {
        println!("seed {seed}");
        let report = run_seed(Configuration { has_controller: true, ..Configuration::draw(seed) });
        report.counters.0.into_iter().for_each(|(name, count)| totals.add_count(name, count));
    }
    for name in ["placement: copies", "placement: rebuilding", "placement: deletions"] {
        assert!(totals.get_count(name) > 0, "counter {name:?} is 0 in {totals:#?}");
    }
}
