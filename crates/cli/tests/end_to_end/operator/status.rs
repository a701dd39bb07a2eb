//! `status` names each fault of a chain. The chain's revoked keys cause the refusals.

use buttonwood_client::messages::aggregator::{
    AggregatorError, AttestedHeader, GetChain, SubmitHeaders,
};
use buttonwood_deployment::{list_replicas, read_key_file};
use buttonwood_node::AggregatorCallError;
use buttonwood_protocol::{
    Attestation, ChainId, CheckerId, EpochHeader, GroupId, NodeId, RegistryVersion, SecretKey,
    SignedHeader,
};
use buttonwood_rogue::create_client_context;
use serde_json::Value;

use super::list_problem_kinds;
use crate::harness::{Network, wait_until};

const GROUP: GroupId = GroupId::Chain(ChainId(1));
const REPLICAS: [NodeId; 3] = [
    NodeId::Replica { group: GROUP, index: 0 },
    NodeId::Replica { group: GROUP, index: 1 },
    NodeId::Replica { group: GROUP, index: 2 },
];

fn get_causes(status: &Value) -> String {
    status["chains"][1]["problems"].to_string()
}

/// Returns the old and the new key of the holder of `node`.
fn rotate_key(network: &Network, node: NodeId) -> [SecretKey; 2] {
    let holder = node.get_key_holder().unwrap();
    let old_key = network.cluster.get_deployment().load_node(node).unwrap().signing_keys.remove(0);
    network.run(&format!("add-key {holder} --key-file {holder}.key --deployment .")).expect_json();
    let new_key = read_key_file(&network.directory.path().join(format!("{holder}.key"))).unwrap();
    let rotation = format!("rotate-key {holder} --public-key {}", new_key.get_public_key());
    network.run(&format!("operator --deployment . {rotation}")).expect_json();
    [old_key, new_key]
}

fn check_dead_and_gated_replicas(network: &Network) {
    network.cluster.kill_node(REPLICAS[0]).unwrap();
    wait_until("the gateway's reports have expired", || {
        get_causes(&network.run("status --replicas").expect_json())
            .contains("replica 0 is unreachable")
    });
    network.run("status --replicas --check").expect_error(6, "UNHEALTHY", "1 of 2");

    network.cluster.discard_supervisor_memory(REPLICAS[1]);
    network.cluster.restart_node(REPLICAS[1]).unwrap();
    // A stopped process accepts connections and never answers.
    network.cluster.pause_node(REPLICAS[2]).unwrap();
    let gate = "replica 1 is behind the restart gate: waiting for replica 0";
    wait_until("the chain is behind, and its gate is reported", || {
        let status = network.run("status").expect_json();
        list_problem_kinds(&status, 1) == ["behind"] && get_causes(&status).contains(gate)
    });
    let text = network.run_text("status").expect_text();
    let rows = Vec::from_iter(text.lines().skip_while(|line| !line.starts_with("chain ")).skip(1));
    assert!(text.starts_with("chains: 1 healthy, 1 behind\n"), "{text}");
    assert!(
        rows[0].starts_with("    1  behind") && rows[0].contains("replica 2 is unreachable"),
        "{text}"
    );
}

#[tokio::test]
async fn status_names_dead_replicas_revoked_keys_an_exceeded_quota_and_equivocation() {
    let network = Network::start().await;
    wait_until("every replica takes part", || {
        network.run("status --replicas --check").exit_code == Some(0)
    });
    let [old_chain_key, chain_key] = rotate_key(&network, REPLICAS[0]);
    let [old_checker_key, checker_key] = rotate_key(&network, NodeId::Checker(0));
    check_dead_and_gated_replicas(&network);

    network.cluster.kill_nodes(&Vec::from_iter(list_replicas(GROUP))).unwrap();
    let replica = network.cluster.get_deployment().load_node(REPLICAS[0]).unwrap();
    let (aggregator, id) = (create_client_context(&replica).aggregator, replica.config.network);
    let previous = aggregator.call(GetChain { chain: ChainId(1) }).await.unwrap().header;
    let (height, previous_hash) = (previous.height.next(), previous.compute_hash());
    let submit_header = async |exit_count, chain_key: &SecretKey, checker_key: &SecretKey| {
        let header = EpochHeader { height, previous_hash, exit_count, ..previous.clone() };
        let attestation = Attestation::sign(
            &header.compute_hash(),
            CheckerId(0),
            RegistryVersion(2),
            id,
            checker_key,
        );
        let signed = SignedHeader::sign(header, id, chain_key);
        let headers = vec![AttestedHeader { signed, attestations: vec![attestation] }];
        match aggregator.call(SubmitHeaders { headers, checked_version: RegistryVersion(0) }).await
        {
            Ok(_) => None,
            Err(AggregatorCallError::Refused(error)) => Some(error),
            Err(error) => panic!("{error}"),
        }
    };
    for (keys, expected) in [
        ([&old_chain_key, &checker_key], AggregatorError::InvalidSignature(RegistryVersion(2))),
        (
            [&chain_key, &old_checker_key],
            AggregatorError::InsufficientAttestations(RegistryVersion(2)),
        ),
    ] {
        assert_eq!(submit_header(0, keys[0], keys[1]).await, Some(expected.clone()));
        let status = network.run("status").expect_json();
        assert_eq!(list_problem_kinds(&status, 1), ["refused"]);
        assert!(get_causes(&status).contains(&expected.to_string()), "{status}");
    }
    assert_eq!(submit_header(u32::MAX, &chain_key, &checker_key).await, None);
    assert_eq!(list_problem_kinds(&network.run("status").expect_json(), 1), ["over_quota"]);
    let conflict = submit_header(1, &chain_key, &checker_key).await;
    assert_eq!(conflict, Some(AggregatorError::Equivocation { height }));
    let status = network.run("status").expect_json();
    assert_eq!(list_problem_kinds(&status, 1)[0], "equivocated");
    assert!(status["chains"][1]["equivocation"].is_string());
}
