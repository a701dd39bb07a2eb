//! A gateway admits each signed hub call once, and only for the method that was signed.

use base64::prelude::{BASE64_STANDARD, Engine};
use buttonwood_protocol::{
    ChainId, GroupId, HubAuthorization, HubMethod, HubNonce, NodeId, SecretKey, encode,
};
use serde_json::json;

use crate::api::{expect_refusal, expect_success, post_json};
use crate::harness::Network;

/// The documented number of nonces that a gateway keeps for each chain.
const NONCE_COUNT: u64 = 512;

fn load_chain_key(network: &Network, chain: u32) -> SecretKey {
    let node = NodeId::Replica { group: GroupId::Chain(ChainId(chain)), index: 0 };
    network.cluster.get_deployment().load_node(node).unwrap().signing_keys.remove(0)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_refuses_replayed_old_and_misdirected_hub_calls() {
    let network = Network::start().await;
    let (url, keys) = (network.get_url(), [0, 1].map(|chain| load_chain_key(&network, chain)));
    let send_call = |method: &str, chain: u32, key: &SecretKey, time_ms: u64| {
        let (nonce, network_id) =
            (HubNonce { time_ms, random: 0 }, network.client.get_network_id());
        let hash = HubMethod::GetChainView.compute_request_hash(&[]);
        let authorization = HubAuthorization::sign(ChainId(chain), nonce, hash, network_id, key);
        let authorization = BASE64_STANDARD.encode(encode(&authorization));
        post_json(&url, method, &json!({ "authorization": authorization }))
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
