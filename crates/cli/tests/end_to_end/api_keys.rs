//! A gateway with an `api_keys_file` serves a chain's data only to that chain's keys and to auditors'.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use buttonwood_client::{Client, ClientSettings, ErrorCode};
use buttonwood_gateway::GatewaySettings;
use buttonwood_protocol::{ChainId, ClaimMode, GroupId, Height, NodeId, TransferKind, encode};
use serde_json::{Value, json};

use crate::curl::{Response, is_ready, run_curl};
use crate::formats::interface_schema::describe_api;
use crate::harness::{Network, Outcome, TIMEOUT, run, wait_until, withdraw_unchecked};
use crate::public_port::restart_with_settings;

const KEYS_FILE: &str = "api-keys.txt";
const STREAM_TYPE: &str = "content-type: application/connect+json";

/// Restarts the gateway with the keys `source` of chain 0, `destination` of chain 1, `outsider` of
/// chain 9, and `auditor`. Each is in the file with its name.
pub fn require_keys(network: &Network) {
    let directory = network.directory.path();
    for (name, scope) in [
        ("source", "--chains 0"),
        ("destination", "--chains 1"),
        ("outsider", "--chains 9"),
        ("auditor", "--auditor"),
    ] {
        let command = format!("add-api-key {name} {scope} --keys-file {KEYS_FILE} --json");
        let report = run(directory, &command).expect_json();
        fs::write(directory.join(name), report["api_key"].as_str().unwrap()).unwrap();
        run(directory, &command).expect_error(2, "INVALID_ARGUMENT", "already has a key");
    }
    let api_keys_file = Some(format!("../../{KEYS_FILE}").into());
    let settings = GatewaySettings { api_keys_file, ..Default::default() };
    restart_with_settings(network, NodeId::Gateway(0), settings);
}

pub fn read_key(network: &Network, name: &str) -> String {
    fs::read_to_string(network.directory.path().join(name)).unwrap()
}

fn fetch_path(network: &Network, key: &str, path: &str, options: &[&str]) -> Response {
    let header = format!("authorization: Bearer {key}");
    let url = format!("{}/{path}", network.get_url());
    run_curl(&url, &[&["--header", &header], options].concat()).unwrap()
}

pub fn call_api(network: &Network, name: &str, method: &str, request: &Value) -> Response {
    let path = format!("buttonwood.v1.Buttonwood/{method}");
    fetch_path(network, &read_key(network, name), &path, &["--json", &request.to_string()])
}

fn encode_envelope(request: &Value) -> Vec<u8> {
    let message = request.to_string();
    [&[0][..], &(message.len() as u32).to_be_bytes(), message.as_bytes()].concat()
}

/// Returns the whole response of a stream that ends by itself.
pub fn open_stream(network: &Network, key: &str, method: &str, request: &Value) -> String {
    let file = network.directory.path().join("envelope");
    fs::write(&file, encode_envelope(request)).unwrap();
    let (output, url) = (file.with_extension("out"), network.get_url());
    let mut curl = std::process::Command::new("curl");
    curl.args([
        "--disable",
        "--silent",
        "--noproxy",
        "*",
        "--max-time",
        "60",
        "--header",
        STREAM_TYPE,
    ]);
    curl.args(["--header", &format!("authorization: Bearer {key}"), "--data-binary"]);
    curl.arg(format!("@{}", file.display())).arg("--output").arg(&output);
    assert!(
        curl.arg(format!("{url}/buttonwood.v1.Buttonwood/{method}")).status().unwrap().success()
    );
    String::from_utf8_lossy(&fs::read(output).unwrap()).into_owned()
}

#[tokio::test]
async fn every_method_refuses_an_unknown_key_and_shows_an_outsider_no_transfer() {
    let network = Network::start().await;
    let outputs = vec![network.build_output(7, ClaimMode::Automatic)];
    let receipt = withdraw_unchecked(&network.client, &network.alice, ChainId(0), outputs).await;
    network.client.wait_for_settlement(&receipt).await.unwrap();
    require_keys(&network);

    let schema = describe_api();
    let methods =
        schema.iter().filter_map(|it| it.strip_prefix("api rpc buttonwood.v1.Buttonwood."));
    let mut method_count = 0;
    for (method, signature) in methods.filter_map(|line| line.split_once('(')) {
        for key in [String::new(), format!("bwk_{}", "0".repeat(64))] {
            let path = format!("buttonwood.v1.Buttonwood/{method}");
            let body = match signature.contains("stream ") {
                true => open_stream(&network, &key, method, &json!({})),
                false => fetch_path(&network, &key, &path, &["--json", "{}"]).body,
            };
            assert_eq!(
                body.contains("UNAUTHENTICATED"),
                method != "GetTlsCertificate",
                "{method}: {body}"
            );
        }
        method_count += 1;
    }
    assert!(method_count > 40);
    let statuses = ["", &read_key(&network, "outsider")]
        .map(|key| fetch_path(&network, key, "explorer/summary.json", &[]).status);
    assert_eq!(statuses, [401, 200]);

    let exit = receipt.get_exits()[0];
    let (wallet, id) = (exit.payment.sender.to_string(), exit.payment.transfer_id.to_string());
    let (position, transfer) =
        (exit.position.0, json!({ "source": 0, "sender": wallet, "transferId": id }));
    let of_wallet = json!({ "chain": 0, "wallet": wallet });
    for (method, request, is_for_destination) in [
        ("GetBalances", json!({ "chain": 0, "wallets": [wallet] }), false),
        ("ListBalances", of_wallet.clone(), false),
        ("ListHistory", of_wallet.clone(), false),
        ("GetRecords", of_wallet, false),
        (
            "ListUnclaimedTransfers",
            json!({ "chain": 0, "wallet": wallet, "role": "WALLET_ROLE_SENDER" }),
            false,
        ),
        ("GetStatement", json!({ "chain": 0 }), false),
        ("GetBalanceTree", json!({ "chain": 0 }), false),
        ("GetChainRules", json!({ "chain": 0 }), false),
        ("GetChainGenesis", json!({ "chain": 0 }), false),
        ("GetCertificate", json!({ "chain": 0 }), false),
        ("ListCertificates", json!({ "chain": 0 }), false),
        ("GetWitness", json!({ "chain": 0, "height": 1, "protocolVersion": 2 }), false),
        ("ReadEpochs", json!({ "chain": 0, "fromHeight": 1, "protocolVersion": 2 }), false),
        ("GetReceipt", transfer.clone(), false),
        ("GetPayments", transfer.clone(), false),
        ("GetTransferStatus", transfer.clone(), false),
        ("WaitForSettlement", json!({ "transfers": [transfer] }), false),
        ("ProveOperations", json!({ "source": 0, "sender": wallet, "transferIds": [id] }), false),
        ("FindTransfers", json!({ "source": 0, "transferId": id }), false),
        ("GetClaimProof", json!({ "source": 0, "position": position }), true),
        ("GetIncomingExits", json!({ "source": 0, "destination": 1 }), true),
        ("IsClaimed", json!({ "source": 0, "destination": 1, "position": position }), true),
        ("ProveCredits", json!({ "source": 0, "destination": 1, "positions": [position] }), true),
    ] {
        let statuses = ["source", "auditor", "destination", "outsider"]
            .map(|name| call_api(&network, name, method, &request).status);
        assert_eq!(
            statuses,
            [200, 200, if is_for_destination { 200 } else { 403 }, 403],
            "{method}"
        );
    }
    for (method, request) in [
        ("SubscribeExits", json!({ "chain": 0, "fromHeight": 1 })),
        ("SubscribeCredits", json!({ "chain": 1, "fromHeight": 1 })),
        ("WaitForCredits", json!({ "exits": [STANDARD.encode(encode(&exit))] })),
    ] {
        let body = open_stream(&network, &read_key(&network, "outsider"), method, &request);
        assert!(body.contains("ACCESS_DENIED"), "{method}: {body}");
    }
    for (method, request) in [
        ("FindTransfers", json!({ "transferId": id })),
        (
            "FindWallet",
            json!({ "wallet": network.bob.get_address().to_string(), "includeIncoming": true }),
        ),
    ] {
        let are_empty = ["source", "auditor", "outsider"].map(|name| {
            call_api(&network, name, method, &request).body == r#"{"hasDeniedChains":true}"#
        });
        assert_eq!(are_empty, [false, false, true], "{method}");
        for name in ["source", "auditor"] {
            assert_ne!(call_api(&network, name, method, &request).body, "{}", "{name}: {method}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_key_pays_and_exports_its_chain_until_it_is_revoked() {
    let network = Network::start().await;
    require_keys(&network);
    let run_as = |name: &str, command: &str| -> Outcome {
        network.run(&format!("{command} --api-key-file {name}"))
    };
    let bob = network.bob.get_address();
    let pay = format!(
        "transfer --key alice.key --chain 0 --destination 1 --to {bob} --token 0:0 --amount 3base"
    );
    network.run(&pay).expect_error(4, "UNAUTHENTICATED", "API key");
    assert_eq!(run_as("source", &pay).expect_json()["stage"], "settled");
    let position =
        run_as("source", &format!("{pay} --manual")).expect_json()["outputs"][0]["position"].take();
    run_as("destination", &format!("claim --source 0 --position {}", position.as_str().unwrap()))
        .expect_json();
    for command in
        [format!("balance --chain 1 {bob}"), "export --chain 1 --output-file export".to_owned()]
    {
        run_as("source", &command).expect_error(3, "ACCESS_DENIED", "chain 0");
        run_as("destination", &command).expect_json();
    }

    let api_key = Some(read_key(&network, "source").parse().unwrap());
    let settings = ClientSettings { api_key, ..Default::default() };
    let client = Client::connect(&[network.get_url()], settings).await.unwrap();
    let mut stream = client.subscribe_transfers(ChainId(0), TransferKind::Exits, Height(1));
    stream.receive_epoch().await.unwrap();
    // A line that is damaged grants nothing, and the other lines stay in force.
    let path = network.directory.path().join(KEYS_FILE);
    let text = fs::read_to_string(&path).unwrap().replace(" 0 source", " source");
    fs::write(path.with_extension("new"), text).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
    let read_status = |name| call_api(&network, name, "GetNetworkInfo", &json!({})).status;
    wait_until("the key is revoked", || read_status("source") == 401);
    assert_eq!(read_status("destination"), 200);
    let last_height = run_as("auditor", "certificate --chain 0").expect_json()["height"].as_u64();
    let error = loop {
        match stream.receive_epoch().await {
            Ok(epoch) => assert!(epoch.certificate.header.height.0 <= last_height.unwrap()),
            Err(error) => break error,
        }
    };
    assert_eq!(error.code, ErrorCode::Unauthenticated);
}

/// Returns the error code of a read without a key at each replica of chain 0.
fn read_from_replicas(network: &Network) -> [Option<String>; 3] {
    [0, 1, 2].map(|index| {
        let replica = NodeId::Replica { group: GroupId::Chain(ChainId(0)), index };
        let url = network.cluster.get_deployment().get_public_url(replica).unwrap();
        let url = format!("{url}/buttonwood.v1.Buttonwood/GetReplicaStatus");
        let request = json!({ "chain": 0, "replicaIndex": index }).to_string();
        let body: Value =
            serde_json::from_str(&run_curl(&url, &["--json", &request]).unwrap().body).unwrap();
        body["details"][0]["debug"]["code"].as_str().map(str::to_owned)
    })
}

fn wait_for_replica_errors(network: &Network, expected: Option<&str>) {
    wait_until(&format!("each replica's error is {expected:?}"), || {
        read_from_replicas(network).iter().all(|code| code.as_deref() == expected)
    });
}

#[tokio::test]
async fn a_replica_without_a_keys_file_answers_only_while_no_gateway_has_one() {
    let network = Network::start_with_spec(|spec| spec.gateway_count = 2).await;
    let gateways = [NodeId::Gateway(0), NodeId::Gateway(1)];
    wait_for_replica_errors(&network, None);

    require_keys(&network);
    wait_for_replica_errors(&network, Some("UNAUTHENTICATED"));
    // Chain 0's replicas ask the first gateway, which must answer for the second too.
    let settings = network.cluster.get_deployment().load_node(gateways[0]).unwrap().config.gateway;
    restart_with_settings(&network, gateways[1], settings.unwrap());
    restart_with_settings(&network, gateways[0], GatewaySettings::default());
    for index in 0..3 {
        let replica = NodeId::Replica { group: GroupId::Chain(ChainId(0)), index };
        restart_with_settings(&network, replica, GatewaySettings::default());
    }
    assert!(read_from_replicas(&network).iter().all(Option::is_some));
    wait_for_replica_errors(&network, Some("UNAUTHENTICATED"));

    network.cluster.kill_nodes(&gateways).unwrap();
    wait_for_replica_errors(&network, Some("UNAVAILABLE"));
    network.cluster.start_node(gateways[0]).unwrap();
    restart_with_settings(&network, gateways[1], GatewaySettings::default());
    wait_for_replica_errors(&network, None);
}

/// Sends the source's key and `body` over HTTP/1.1. Without a body, the request stays open.
fn start_call(network: &Network, method: &str, content_type: &str, body: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(network.get_url().trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let length = match body.len() {
        0 => "transfer-encoding: chunked".to_owned(),
        length => format!("content-length: {length}"),
    };
    let head = format!(
        "POST /buttonwood.v1.Buttonwood/{method} HTTP/1.1\r\nhost: gateway\r\n{content_type}\r\n\
         {length}\r\nauthorization: Bearer {}\r\n\r\n",
        read_key(network, "source")
    );
    socket.write_all(&[head.as_bytes(), body].concat()).unwrap();
    socket
}

/// Returns the response up to and including `expected`.
fn read_until(socket: &mut TcpStream, expected: &str) -> String {
    let (mut bytes, mut byte) = (Vec::new(), [0]);
    while !bytes.ends_with(expected.as_bytes()) {
        let result = socket.read_exact(&mut byte);
        assert!(result.is_ok(), "no {expected:?} in {}", String::from_utf8_lossy(&bytes));
        bytes.extend(byte);
    }
    String::from_utf8_lossy(&bytes).into_owned()
}

#[tokio::test]
async fn revoking_a_key_ends_every_stream_and_wait() {
    let network = Network::start().await;
    let mut relayers = network.cluster.get_deployment().list_nodes();
    relayers.retain(|node| matches!(node, NodeId::Relayer(_)));
    network.cluster.kill_nodes(&relayers).unwrap();
    let outputs = vec![network.build_output(7, ClaimMode::Automatic)];
    let receipt = withdraw_unchecked(&network.client, &network.alice, ChainId(0), outputs).await;
    require_keys(&network);
    let exit = receipt.get_exits()[0];
    let (sender, id) = (exit.payment.sender.to_string(), exit.payment.transfer_id.to_string());
    let transfers = json!([{ "source": 0, "sender": sender, "transferId": id }]);
    let request = json!({ "transfers": transfers, "timeoutMs": 60_000 }).to_string();
    let json_type = "content-type: application/json";
    let mut wait = start_call(&network, "WaitForSettlement", json_type, request.as_bytes());

    let schema = describe_api();
    let methods = schema.iter().filter_map(|line| {
        let line = line.strip_prefix("api rpc buttonwood.v1.Buttonwood.")?;
        Some(line.split_once('(').filter(|(_, signature)| signature.contains("stream "))?.0)
    });
    let streams = Vec::from_iter(methods.map(|method| {
        let body = match method {
            "SubmitStream" | "SubmitPacked" => Vec::new(),
            "WaitForCredits" => encode_envelope(
                &json!({ "exits": [STANDARD.encode(encode(&exit))], "timeoutMs": 60_000 }),
            ),
            _ => encode_envelope(&json!({ "chain": 0, "fromHeight": 1 })),
        };
        let mut socket = start_call(&network, method, STREAM_TYPE, &body);
        let head = read_until(&mut socket, "\r\n\r\n");
        assert!(head.contains("x-accel-buffering: no"), "{method}: {head}");
        socket
    }));
    assert_eq!(streams.len(), 5);

    let path = network.directory.path().join(KEYS_FILE);
    let text = fs::read_to_string(&path).unwrap();
    let lines = Vec::from_iter(text.lines().filter(|line| !line.ends_with(" source")));
    fs::write(path.with_extension("new"), lines.join("\n")).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
    for mut socket in streams {
        read_until(&mut socket, "UNAUTHENTICATED");
    }
    let claim = format!("claim --source 0 --position {} --api-key-file auditor", exit.position);
    network.run(&claim).expect_json();
    assert_eq!(read_until(&mut wait, "\r\n"), "HTTP/1.1 401 Unauthorized\r\n");
}

#[tokio::test]
async fn a_client_leaves_a_gateway_whose_keys_file_is_unreadable_or_lacks_its_key() {
    let network = Network::start_with_spec(|spec| spec.gateway_count = 2).await;
    require_keys(&network);
    let directory = network.directory.path();
    fs::copy(directory.join(KEYS_FILE), directory.join("copy")).unwrap();
    let settings =
        GatewaySettings { api_keys_file: Some("../../copy".into()), ..Default::default() };
    restart_with_settings(&network, NodeId::Gateway(1), settings);
    let urls = network.cluster.get_deployment().list_gateway_urls().join(",");
    let bob = network.bob.get_address();
    let pay = format!(
        "transfer --key alice.key --chain 0 --to {bob} --token 0:0 --amount 3base --json \
         --api-key-file source --url {urls}"
    );
    let read_status = || call_api(&network, "source", "GetNetworkInfo", &json!({})).status;

    fs::remove_file(directory.join(KEYS_FILE)).unwrap();
    wait_until("the first gateway is unavailable", || read_status() == 503);
    assert!(!is_ready(&network.cluster, NodeId::Gateway(0)));
    run(directory, &pay).expect_json();
    fs::write(directory.join(KEYS_FILE), "").unwrap();
    wait_until("the first gateway has no key", || read_status() == 401);
    run(directory, &pay).expect_json();
    fs::write(directory.join("source"), format!("bwk_{}", "0".repeat(64))).unwrap();
    run(directory, &pay).expect_error(4, "UNAUTHENTICATED", "API key");
}

#[tokio::test]
async fn commands_work_within_a_chains_key_and_replace_no_key_file() {
    let network = Network::start().await;
    let create = "token create --key alice.key --chain 1 --index 7 --amount 1000base";
    let id = network.run(create).expect_json()["transfer_id"].take();
    require_keys(&network);
    let run_as =
        |name: &str, command: &str| network.run(&format!("{command} --api-key-file {name}"));
    run_as("source", "policy set --key alice.key --chain 0 --accept 1:7").expect_json();
    for (path, kind) in [("auditor", "a secret key"), (KEYS_FILE, "list of API keys")] {
        let statement = format!("statement --chain 0 --output-file {path}");
        run_as("source", &statement).expect_error(2, "DATA_EXISTS", kind);
    }

    let search = format!("find-transfer {}", id.as_str().unwrap());
    run_as("source", &search).expect_error(3, "ACCESS_DENIED", "were not searched");
    let wallet_search = format!("find-wallet {}", network.alice.get_address());
    run_as("outsider", &wallet_search).expect_error(3, "ACCESS_DENIED", "were not searched");
    for (name, expected) in [("destination", json!(true)), ("auditor", Value::Null)] {
        let report = run_as(name, &search).expect_json();
        assert_eq!(report["transfers"].as_array().unwrap().len(), 1);
        assert_eq!(report["has_denied_chains"], expected);
    }
}
