//! `buttonwood node`, and the controls of a local cluster.

use std::fs;

use buttonwood_audit::audit_chain;
use buttonwood_client::{Wallet, generate_transfer_id};
use buttonwood_deployment::{ClusterOptions, DeploymentError, LocalCluster, NodeAddresses, Role};
use buttonwood_protocol::{ChainId, ClaimMode, GroupId, NodeId};

use crate::curl::is_ready;
use crate::damaged_data::settle_transfers;
use crate::harness::{EXECUTABLE, Network, TIMEOUT, generate_deployment, run, wait_until};

const DESTINATION: GroupId = GroupId::Chain(ChainId(1));

#[tokio::test]
async fn bad_configuration_stops_the_node_before_it_writes() {
    let directory = tempfile::tempdir().unwrap();
    let (deployment, ports) = generate_deployment(directory.path(), &Wallet::generate());
    let node = NodeId::Replica { group: DESTINATION, index: 0 };
    let path = deployment.get_config_path(node);
    fs::write(&path, fs::read_to_string(&path).unwrap() + "[chain]\ninterval = 5\n").unwrap();
    let outcome = run(directory.path(), &format!("node --json --config nodes/{node}/node.toml"));
    outcome.expect_error(5, "CONFIG_UNKNOWN_KEY", "node.toml: key `chain.interval`: unknown field");
    assert!(!deployment.get_data_directory(node).exists());

    let error = LocalCluster::start(deployment, ports, ClusterOptions::new(EXECUTABLE))
        .await
        .err()
        .unwrap();
    let DeploymentError::NodeExited { node: exited, log_tail, .. } = error else {
        panic!("{error}")
    };
    assert!(exited == node && log_tail.contains("CONFIG_UNKNOWN_KEY"), "{exited}: {log_tail}");
}

#[tokio::test]
async fn transfers_settle_while_leaders_are_stopped_paused_and_replaced() {
    let network = Network::start().await;
    let Network { cluster, client, alice, .. } = &network;
    let settle_transfer = async || {
        let outputs = vec![network.build_output(1, ClaimMode::Automatic)];
        client
            .wait_for_settlement(
                &client.withdraw(alice, ChainId(0), generate_transfer_id(), outputs).await.unwrap(),
            )
            .await
            .unwrap();
    };
    settle_transfer().await;

    let aggregator = cluster.find_leader(GroupId::Aggregator, TIMEOUT).await.unwrap();
    cluster.stop_node(aggregator).await.unwrap();
    assert_eq!(cluster.get_process_id(aggregator), None);
    settle_transfer().await;
    cluster.start_node(aggregator).unwrap();

    let paused = cluster.find_leader(DESTINATION, TIMEOUT).await.unwrap();
    cluster.pause_node(paused).unwrap();
    settle_transfer().await;
    let replaced = cluster.find_leader(DESTINATION, TIMEOUT).await.unwrap();
    assert_ne!(replaced, paused);
    cluster.resume_node(paused).unwrap();

    cluster.kill_node(replaced).unwrap();
    let deployment = cluster.get_deployment();
    fs::remove_dir_all(deployment.get_data_directory(replaced)).unwrap();
    let addresses =
        NodeAddresses::new(cluster.allocate_address().unwrap(), cluster.allocate_address().ok());
    deployment.issue_replacement(replaced, Some(addresses)).unwrap();
    cluster.start_node(replaced).unwrap();
    settle_transfer().await;

    // Without one of the others, the chain settles only if the replacement has joined.
    let has_joined = async || {
        let role = cluster.get_operator().get_role(replaced).await;
        matches!(role, Ok(Role::Follower { leader: Some(_) } | Role::Leader { .. }))
    };
    let wait_for_join = async {
        while !has_joined().await {
            tokio::time::sleep(TIMEOUT / 1000).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_join).await.unwrap();
    cluster.kill_node(paused).unwrap();
    settle_transfer().await;

    network.check_balances(5, 5).await;
    assert_eq!(
        audit_chain(client, ChainId(1), |_, _| {}).await.unwrap().get_totals().claim_count,
        5
    );
    cluster.check_nodes().unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn crashed_replicas_settle_transfers_without_their_dead_peer() {
    let network = Network::start().await;
    let cluster = &network.cluster;
    let groups = [GroupId::Aggregator, DESTINATION];
    let list_nodes = |index| groups.map(|group| NodeId::Replica { group, index });
    for node in [0, 1].map(list_nodes).concat() {
        wait_until("the replica has caught up", || is_ready(cluster, node));
    }
    cluster.kill_nodes(&list_nodes(2)).unwrap();
    settle_transfers(&network, 1).await;
    for index in [0, 1] {
        list_nodes(index).into_iter().for_each(|node| cluster.restart_node(node).unwrap());
        settle_transfers(&network, 1).await;
    }
    network.check_balances(60, 60).await;
}
