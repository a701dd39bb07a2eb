//! A chain replica knows only its group and the hub.

use std::fs;

use buttonwood_client::{Client, ClientSettings};
use buttonwood_protocol::{ChainId, GroupId, NodeId};

use crate::harness::Network;

fn get_replica(chain: u32, index: u8) -> NodeId {
    NodeId::Replica { group: GroupId::Chain(ChainId(chain)), index }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_lists_its_group_and_the_gateways_and_serves_a_removed_genesis_file() {
    let network = Network::start().await;
    let deployment = network.cluster.get_deployment();
    fs::remove_file(deployment.get_root().join("network/genesis.bin")).unwrap();
    let url = deployment.get_public_url(get_replica(1, 0)).unwrap();
    let client = Client::connect(&[url], ClientSettings::default()).await.unwrap();
    let info = client.get_network_info().await.unwrap();
    assert_eq!(*info.genesis, *deployment.get_genesis());
    let mut expected = deployment.list_nodes();
    expected
        .retain(|node| matches!(node, NodeId::Gateway(_)) || node.get_chain() == Some(ChainId(1)));
    assert_eq!(Vec::from_iter(info.nodes.iter().map(|(node, _)| *node)), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_confirms_no_record_of_another_chain() {
    let network = Network::start().await;
    let (cluster, replaced_nodes) = (&network.cluster, [get_replica(0, 0), get_replica(1, 0)]);
    let list_unconfirmed_nodes = async || {
        let floors = cluster.get_operator().find_incarnation_floors(&replaced_nodes).await;
        Vec::from_iter(floors.unwrap().into_keys())
    };
    assert_eq!(list_unconfirmed_nodes().await, []);
    let mut nodes = cluster.get_deployment().list_nodes();
    nodes.retain(|node| *node != get_replica(1, 1));
    cluster.kill_nodes(&nodes).unwrap();
    assert_eq!(list_unconfirmed_nodes().await, [get_replica(0, 0)]);
}
