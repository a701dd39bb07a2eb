//! Node records that the holder of a stolen operator key has signed, before and after its rotation.

use buttonwood_client::messages::aggregator::{AggregatorService, GetNetworkStatus};
use buttonwood_deployment::{Deployment, list_replicas, read_key_file};
use buttonwood_protocol::{GroupId, NodeId, NodeRecord, SecretKey};
use buttonwood_runtime::Host;
use buttonwood_transport::{Directory, Endpoint, Refusal, RpcClient, TransportError};

use crate::harness::{Network, wait_until};

const SERVER: NodeId = NodeId::Replica { group: GroupId::Aggregator, index: 0 };

/// Calls [`SERVER`] as a gateway that the operator has never issued.
async fn call_as_forged_gateway(
    deployment: &Deployment,
    stolen_key: &SecretKey,
    index: u16,
) -> Result<(), TransportError> {
    let (network, credential) = (deployment.get_network_id(), SecretKey::from_seed([7; 32]));
    let record = NodeRecord {
        node: NodeId::Gateway(index),
        credential: credential.get_public_key(),
        ..deployment.get_record(NodeId::Gateway(0)).unwrap().record
    };
    let (record, directory) =
        (record.sign(network, stolen_key), Directory::new(deployment.list_records()));
    let operator_key = stolen_key.get_public_key();
    let endpoint =
        Endpoint::new(Host::real(), network, operator_key, record, credential, directory);
    let client = RpcClient::<AggregatorService>::new(&endpoint, SERVER);
    client.call(&GetNetworkStatus.into(), std::time::Duration::from_secs(30)).await.map(drop)
}

#[tokio::test]
async fn forged_record_is_reported_by_publish_and_removed_with_the_learned_files() {
    let network = Network::start().await;
    let (cluster, deployment) = (&network.cluster, network.cluster.get_deployment());
    let stolen_key = read_key_file(&deployment.get_root().join("operator/operator.key")).unwrap();
    let assert_refused = async |index| {
        let refusal = Refusal::InvalidSignature { node: NodeId::Gateway(index) };
        let result = call_as_forged_gateway(deployment, &stolen_key, index).await;
        assert_eq!(result, Err(TransportError::Refused { node: SERVER, refusal }));
    };
    let publish = || network.run("operator --deployment . publish").expect_json();
    assert_eq!(publish()["unreached_node_count"], 0);

    call_as_forged_gateway(deployment, &stolen_key, 8).await.unwrap();
    network.run("operator --deployment . rotate-key operator").expect_json();
    assert_refused(9).await;
    let nodes = publish()["unreached_nodes"].to_string();
    assert!(nodes.contains(&SERVER.to_string()) && nodes.contains("records differ"), "{nodes}");

    let aggregators = Vec::from_iter(list_replicas(GroupId::Aggregator));
    let other_nodes =
        deployment.list_nodes().into_iter().filter(|node| !aggregators.contains(node));
    for nodes in [aggregators.clone(), other_nodes.collect()] {
        cluster.kill_nodes(&nodes).unwrap();
        for node in nodes {
            std::fs::remove_file(deployment.get_node_directory(node).join("learned.bin")).unwrap();
            cluster.start_node(node).unwrap();
        }
    }
    wait_until("every node has the operator's records", || publish()["unreached_node_count"] == 0);
    assert_refused(8).await;
}
