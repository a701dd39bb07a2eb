//! Node records that the holder of a stolen operator key has signed, before and after its rotation.

use buttonwood_client::messages::aggregator::{AggregatorService, GetNetworkStatus};
use buttonwood_deployment::{Deployment, Operator, read_key_file};
use buttonwood_protocol::{ChainId, GroupId, NodeId, NodeRecord, SecretKey};
use buttonwood_runtime::Host;
use buttonwood_transport::{Directory, Endpoint, Refusal, RpcClient, TransportError};

use crate::harness::{Network, TIMEOUT, wait_until};

const SERVER: NodeId = NodeId::Replica { group: GroupId::Aggregator, index: 0 };

/// Calls [`SERVER`] with a record that the operator has never issued.
async fn call_as_forged_gateway(
    deployment: &Deployment,
    stolen_key: &SecretKey,
    (index, incarnation): (u16, u64),
) -> Result<(), TransportError> {
    let (network, credential) = (deployment.get_network_id(), SecretKey::from_seed([7; 32]));
    let record = NodeRecord {
        node: NodeId::Gateway(index),
        incarnation,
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
async fn rotation_removes_forged_records_and_a_replacement_supersedes_them() {
    const MAX_FIRST_KEY_INCARNATION: u64 = 999_999;
    let network = Network::start().await;
    let (cluster, deployment) = (&network.cluster, network.cluster.get_deployment());
    let stolen_key = read_key_file(&deployment.get_root().join("operator/operator.key")).unwrap();
    let assert_refused = async |forgery: (u16, u64)| {
        let refusal = Refusal::InvalidSignature { node: NodeId::Gateway(forgery.0) };
        let result = call_as_forged_gateway(deployment, &stolen_key, forgery).await;
        assert_eq!(result, Err(TransportError::Refused { node: SERVER, refusal }));
    };
    let publish = || network.run("operator --deployment . publish").expect_json();
    assert_eq!(publish()["unreached_node_count"], 0);

    // A node that does not exist, and one in place of a genuine node.
    let forgeries = [(8, 1), (1, MAX_FIRST_KEY_INCARNATION)];
    for forgery in forgeries {
        call_as_forged_gateway(deployment, &stolen_key, forgery).await.unwrap();
    }
    assert_refused((1, MAX_FIRST_KEY_INCARNATION + 1)).await;
    let nodes = publish()["unreached_nodes"].to_string();
    assert!(nodes.contains(&SERVER.to_string()) && nodes.contains("records differ"), "{nodes}");

    // An older copy of the directory lacks genuine records in the same way.
    let rotation = "operator --deployment . rotate-key operator";
    network.run(rotation).expect_error(3, "CHANGE_REFUSED", "older or a second copy");
    network.run(&format!("{rotation} --force")).expect_json();
    wait_until("every node has the operator's records", || publish()["unreached_node_count"] == 0);
    for forgery in forgeries.into_iter().chain([(9, 1)]) {
        assert_refused(forgery).await;
    }
    cluster.kill_node(SERVER).unwrap();
    cluster.start_node(SERVER).unwrap();
    wait_until("the restarted node answers", || publish()["unreached_node_count"] == 0);
    assert_refused(forgeries[0]).await;

    let replica = NodeId::Replica { group: GroupId::Chain(ChainId(1)), index: 2 };
    cluster.kill_node(replica).unwrap();
    let reopened = Deployment::open(deployment.get_root()).unwrap();
    let replacement = reopened.issue_replacement(replica, None).unwrap();
    assert!(replacement.record.incarnation > MAX_FIRST_KEY_INCARNATION);
    std::fs::remove_dir_all(deployment.get_data_directory(replica)).unwrap();
    cluster.start_node(replica).unwrap();
    let operator = Operator::new(&reopened).unwrap();
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    operator.wait_until_caught_up(vec![replica], deadline).await.unwrap();
}
