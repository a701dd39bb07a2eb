//! The public API without the SDK: JSON over HTTP/1.1 as curl sends it, and gRPC over HTTP/2.

use std::io::{Read, Write};
use std::net::TcpStream;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use buttonwood_protocol::{
    Action, Certificate, ChainId, CheckpointCache, ClaimBundle, ClaimMode, GroupId, Operation,
    SecretKey, TransferId, decode, encode,
};
use bytes::Bytes;
use serde_json::{Value, json};

use crate::harness::{FIRST_POSITION, Network, SUPPLY, TIMEOUT, check_error};

const SERVICE_PATH: &str = "/buttonwood.v1.Buttonwood";

/// Returns the HTTP status and the body.
pub fn post_json(url: &str, method: &str, request: &Value) -> (u16, Value) {
    let (address, body) = (url.strip_prefix("http://").unwrap(), request.to_string());
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let request = format!(
        "POST {SERVICE_PATH}/{method} HTTP/1.1\r\nHost: {address}\r\nUser-Agent: curl/8.5.0\r\n\
         Accept: */*\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    // Chunk sizes and chunks alternate, and compact JSON holds no line break.
    let body = match head.contains("transfer-encoding: chunked") {
        true => body.split("\r\n").skip(1).step_by(2).collect(),
        false => body.to_owned(),
    };
    (head[9..12].parse().unwrap(), serde_json::from_str(&body).expect(&response))
}

#[track_caller]
pub fn expect_success((status, body): (u16, Value)) -> Value {
    assert_eq!(status, 200, "{body}");
    body
}

#[track_caller]
pub fn expect_refusal((status, body): (u16, Value), code: &str, cause: &str) {
    assert!((400..500).contains(&status), "{status} {body}");
    check_error(&body["details"][0]["debug"], code, cause, false);
}

async fn build_withdrawal(network: &Network, id: u8, amount: u128) -> Value {
    let output = network.build_output(amount, ClaimMode::Manual);
    let operation = Operation {
        chain: ChainId(0),
        transfer_id: TransferId([id; 16]),
        valid_until_ms: network.client.compute_valid_until_ms(10 * TIMEOUT).await.unwrap(),
        action: Action::Withdraw { outputs: vec![output] },
        guard: None,
    };
    let signed = network.alice.sign_operation(network.client.get_network_id(), operation);
    json!({
        "chain": 0,
        "transferId": signed.operation.transfer_id.to_string(),
        "validUntilMs": signed.operation.valid_until_ms.to_string(),
        "signature": {
            "scheme": "SIGNATURE_SCHEME_ED25519",
            "publicKey": network.alice.get_key().get_public_key().to_string(),
            "value": hex::encode(buttonwood_protocol::encode(&signed.signature)),
        },
        "outputs": [{
            "destination": 1,
            "recipient": output.recipient.to_string(),
            "token": "0:0",
            "amount": amount.to_string(),
            "claimMode": "CLAIM_MODE_MANUAL",
        }],
    })
}

#[tokio::test]
async fn json_and_grpc_serve_transfers_and_refuse_bad_input() {
    let network = Network::start().await;
    let url = network.get_url();
    let withdrawal = build_withdrawal(&network, 1, 25).await;
    let receipt = expect_success(post_json(&url, "Withdraw", &withdrawal));
    assert_eq!(receipt["receipt"]["exits"][0]["position"], FIRST_POSITION.to_string());
    assert_eq!(expect_success(post_json(&url, "Withdraw", &withdrawal)), receipt);
    let request = json!({ "source": 0, "position": FIRST_POSITION.to_string() });
    let proof = expect_success(post_json(&url, "GetClaimProof", &request))["proof"].take();

    check_bad_withdrawals(&network).await;
    check_bad_claims(&network, &proof);
    network.check_balances(25, 0).await;

    // A chain's sequencer serves the same API as a gateway.
    let sequencer = network.cluster.find_leader(GroupId::Chain(ChainId(1)), TIMEOUT).await.unwrap();
    let sequencer_url = network.cluster.get_deployment().get_public_url(sequencer).unwrap();
    let claim = expect_success(post_json(&sequencer_url, "Claim", &json!({ "proof": proof })));
    assert_eq!(claim["results"][0]["receipt"]["exit"]["amount"], "25");
    assert_eq!(expect_success(post_json(&url, "Claim", &json!({ "proof": proof }))), claim);
    let wallet = format!(" {} ", network.bob.get_address()).to_uppercase();
    let balances =
        expect_success(post_json(&url, "GetBalances", &json!({ "chain": 1, "wallets": [wallet] })));
    assert_eq!(balances["wallets"][0]["balances"], json!([{ "token": "0:0", "amount": "25" }]));

    check_grpc(&network).await;
    network.cluster.check_nodes().unwrap();
}

async fn check_bad_withdrawals(network: &Network) {
    let valid = build_withdrawal(network, 2, 1).await;
    let replace = |pointer: &str, value: Value| {
        let mut request = valid.clone();
        *request.pointer_mut(pointer).unwrap() = value;
        request
    };
    let mut mistyped = network.bob.get_address().to_string();
    let last = mistyped.pop().unwrap();
    mistyped.push(if last == 'q' { 'p' } else { 'q' });
    for (request, code, cause) in [
        (build_withdrawal(network, 3, SUPPLY).await, "INSUFFICIENT_BALANCE", "less than"),
        (build_withdrawal(network, 1, 26).await, "TRANSFER_ID_CONFLICT", "other contents"),
        (replace("/outputs/0/amount", json!("2")), "INVALID_SIGNATURE", "signature"),
        (replace("/outputs/0/recipient", json!(mistyped)), "INVALID_ADDRESS", "mistyped"),
        (replace("/outputs", json!(vec![&valid["outputs"][0]; 1001])), "REQUEST_TOO_LARGE", "1001"),
        (replace("/chain", Value::Null), "INVALID_ARGUMENT", "chain"),
    ] {
        expect_refusal(post_json(&network.get_url(), "Withdraw", &request), code, cause);
    }
}

fn check_bad_claims(network: &Network, proof: &Value) {
    let bundle: ClaimBundle =
        decode(&BASE64_STANDARD.decode(proof.as_str().unwrap()).unwrap()).unwrap();
    let mut inflated = bundle.clone();
    inflated.exits[0].payment.amount.0 += 1;
    let mut uncertified = bundle.clone();
    let checkpoint = &mut uncertified.inclusion.checkpoint;
    *checkpoint =
        checkpoint.checkpoint.sign(network.client.get_network_id(), &SecretKey::from_seed([9; 32]));
    let build_request = |bundle| json!({ "proof": BASE64_STANDARD.encode(encode(bundle)) });
    for (request, code, cause) in [
        (build_request(&inflated), "INVALID_PROOF", "not included"),
        (build_request(&uncertified), "UNCERTIFIED_PROOF", "not signed"),
        (json!({ "proof": proof, "chain": 0 }), "WRONG_CHAIN", "chain 1"),
    ] {
        expect_refusal(post_json(&network.get_url(), "Claim", &request), code, cause);
    }
}

/// Returns the `grpc-status` and the response's frames.
async fn call_grpc(url: &str, method: &str, message: &[u8]) -> (String, Vec<u8>) {
    let socket =
        tokio::net::TcpStream::connect(url.strip_prefix("http://").unwrap()).await.unwrap();
    let (sender, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::post(format!("{url}{SERVICE_PATH}/{method}"))
        .header("content-type", "application/grpc")
        .header("te", "trailers");
    let mut sender = sender.ready().await.unwrap();
    let (response, mut stream) = sender.send_request(request.body(()).unwrap(), false).unwrap();
    let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    stream.send_data(Bytes::from(frame), true).unwrap();
    let (head, mut body) = response.await.unwrap().into_parts();
    let mut frames = Vec::new();
    while let Some(chunk) = body.data().await {
        frames.extend(chunk.unwrap());
    }
    let trailers = body.trailers().await.unwrap().unwrap_or(head.headers);
    (trailers["grpc-status"].to_str().unwrap().to_owned(), frames)
}

async fn check_grpc(network: &Network) {
    // The protobuf encoding of `chain: 1, height: 1`.
    let (status, frame) =
        call_grpc(&network.get_url(), "GetCertificate", &[0x08, 1, 0x10, 1]).await;
    assert_eq!(status, "0");
    // After the frame's 5-byte prefix: the tag of field 1, its length as a 2-byte varint, its bytes.
    assert_eq!(frame[5], 0x0a);
    let length = usize::from(frame[6] & 0x7f) | usize::from(frame[7]) << 7;
    let certificate: Certificate = decode(&frame[8..8 + length]).unwrap();
    assert_eq!((certificate.header.chain.0, certificate.header.height.0), (1, 1));
    certificate.verify(&network.client.get_registry(), &CheckpointCache::default()).unwrap();

    let (status, frame) = call_grpc(&network.get_url(), "GetCertificate", &[]).await;
    assert_eq!((&*status, frame.len()), ("3", 0), "a missing chain is INVALID_ARGUMENT");
}
