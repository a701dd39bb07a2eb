//! A gateway admits each signed hub call once, and only for the method that was signed. It
//! gives a final error only if the latest registry confirms it.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use buttonwood_client::HubClient;
use buttonwood_protocol::{
    ChainId, ClaimMode, GroupId, HubAuthorization, HubMethod, HubNonce, NodeId, SecretKey, encode,
    list_replicas,
};
use serde_json::{Value, json};

use crate::api::{expect_refusal, expect_success, post_json};
use crate::harness::{Network, check_error, wait_until, withdraw_unchecked};

/// The documented number of nonces that a gateway keeps for each chain.
const NONCE_COUNT: u64 = 512;

pub fn load_chain_key(network: &Network, chain: u32) -> SecretKey {
    let node = NodeId::Replica { group: GroupId::Chain(ChainId(chain)), index: 0 };
    network.cluster.get_deployment().load_node(node).unwrap().signing_keys.remove(0)
}

fn sign_call(
    network: &Network,
    (chain, key): (u32, &SecretKey),
    time_ms: u64,
    method: HubMethod,
    payload: &[u8],
) -> Value {
    let (nonce, network_id) = (HubNonce { time_ms, random: 0 }, network.client.get_network_id());
    let hash = method.compute_request_hash(payload);
    let authorization = HubAuthorization::sign(ChainId(chain), nonce, hash, network_id, key);
    let authorization = BASE64_STANDARD.encode(encode(&authorization));
    json!({ "authorization": authorization, "payload": BASE64_STANDARD.encode(payload) })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_refuses_replayed_old_and_misdirected_hub_calls() {
    let network = Network::start().await;
    let keys = [0, 1].map(|chain| load_chain_key(&network, chain));
    let send_call = |method: &str, chain: u32, key: &SecretKey, time_ms: u64| {
        let body = sign_call(&network, (chain, key), time_ms, HubMethod::GetChainView, &[]);
        post_json(&network.get_url(), method, &body)
    };
    let get_view =
        |chain: u32, time_ms| send_call("GetChainView", chain, &keys[chain as usize], time_ms);

    // An invalid signature does not use up its nonce.
    expect_refusal(send_call("GetChainView", 0, &keys[1], 10), "INVALID_SIGNATURE", "the signer");
    expect_success(get_view(0, 10));
    expect_refusal(get_view(0, 10), "PERMISSION_DENIED", "the nonce is used");
    expect_success(get_view(0, 9));
    expect_refusal(
        send_call("SubmitHeaders", 0, &keys[0], 11),
        "INVALID_SIGNATURE",
        "request_hash",
    );

    for time_ms in 100..100 + NONCE_COUNT {
        let (status, body) = get_view(0, time_ms);
        assert!(status == 200 || body["details"][0]["debug"]["code"] == "OVERLOADED", "{body}");
    }
    // The gateway no longer holds nonce 10, and has never seen nonce 50.
    for time_ms in [10, 50] {
        expect_refusal(get_view(0, time_ms), "PERMISSION_DENIED", "below the last 512");
    }
    expect_success(get_view(1, 10));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refusals_that_a_key_rotation_can_explain_are_retriable() {
    let network = Network::start().await;
    let (client, key) = (&network.client, load_chain_key(&network, 1));
    let outputs = vec![network.build_output(5, ClaimMode::Automatic)];
    let receipt = withdraw_unchecked(client, &network.alice, ChainId(0), outputs).await;
    let height = client.wait_for_settlement(&receipt).await.unwrap()[0].certificate.header.height;
    let (_, witness) = client.get_witness(ChainId(1), height).await.unwrap();
    let check_witness = |key, time_ms| {
        let (method, payload) = (HubMethod::CheckWitness, encode(&witness));
        let body = sign_call(&network, (1, key), time_ms, method, &payload);
        post_json(&network.get_url(), "CheckWitness", &body).1["details"][0]["debug"].clone()
    };
    assert_eq!(check_witness(&key, 1), Value::Null);

    let added = network.run("add-key aggregator --key-file next.key --deployment .").expect_json();
    let next_key = added["public_key"].as_str().unwrap();
    let rotate = format!("operator --deployment . rotate-key aggregator --public-key {next_key}");
    network.run(&rotate).expect_json();
    client.get_network_info().await.unwrap();
    check_error(&check_witness(&key, 2), "UNKNOWN_REGISTRY_VERSION", "retirement proof", true);
    let hub = HubClient::new(client.clone(), ChainId(1), key.clone());
    hub.check_witness(&witness).await.unwrap();

    let unknown_key = network.bob.get_key();
    check_error(&check_witness(unknown_key, 3), "INVALID_SIGNATURE", "the signer", false);
    network.cluster.kill_nodes(&Vec::from_iter(list_replicas(GroupId::Aggregator))).unwrap();
    check_error(&check_witness(unknown_key, 4), "UNAVAILABLE", "the key of chain 1", true);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cancelled_call_counts_towards_its_chains_limit_until_the_hub_answers() {
    let network = Network::start().await;
    let (url, key, mut times_ms) = (network.get_url(), load_chain_key(&network, 0), 1..);
    let mut sign_next =
        |method| sign_call(&network, (0, &key), times_ms.next().unwrap(), method, &[]);
    // The gateway now spends 5 s on each forwarded call.
    network.cluster.kill_nodes(&Vec::from_iter(list_replicas(GroupId::Aggregator))).unwrap();
    wait_until("the cancelled calls reach the limit", || {
        let body = sign_next(HubMethod::GetChainView).to_string();
        let request = format!(
            "POST /buttonwood.v1.Buttonwood/GetChainView HTTP/1.1\r\nHost: gateway\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        std::thread::sleep(Duration::from_millis(100));
        drop(stream);
        // Its empty payload is refused after the admission, and nothing is forwarded.
        let (_, body) = post_json(&url, "CheckWitness", &sign_next(HubMethod::CheckWitness));
        body["details"][0]["debug"]["code"] == "OVERLOADED"
    });
}
