//! The API without the SDK: JSON over HTTP/1, gRPC and gRPC-Web.

use std::time::Duration;

use buttonwood_api::limits::MAX_REQUEST_BYTES;
use buttonwood_api::listing::format_page_token;
use buttonwood_api::{proto, read_connect_error};
use buttonwood_client::messages::chain::{ChainReply, ChainRequest};
use buttonwood_client::messages::listing::{EntryId, EntryKind, HistoryEntry};
use buttonwood_client::protocol::{Address, ChainId, PaymentTerms, RegistryChange, RegistryEntry};
use buttonwood_client::{ApiError, ErrorCode, TransferQuery};
use buttonwood_gateway::GatewaySettings;
use connectrpc::Protocol;
use connectrpc::client::{ClientConfig, HttpClient};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::mock_chains::{MockChains, OVERDRAFT};
use crate::mock_server::*;

/// Returns the whole response. HTTP/1.0 keeps the response free of chunking.
async fn exchange_bytes(server: &MockServer, method: &str, headers: &str, body: &str) -> Vec<u8> {
    let mut socket = tokio::net::TcpStream::connect(&server.address).await.unwrap();
    let request =
        format!("POST /buttonwood.v1.Buttonwood/{method} HTTP/1.0\r\n{headers}\r\n\r\n{body}");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = Vec::new();
    socket.read_to_end(&mut response).await.unwrap();
    response
}

/// Returns the HTTP status and the JSON body.
async fn send_request(
    server: &MockServer,
    method: &str,
    headers: &str,
    body: &str,
) -> (u16, Value) {
    let response = String::from_utf8(exchange_bytes(server, method, headers, body).await).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap())
}

async fn post_json(server: &MockServer, method: &str, body: impl ToString) -> (u16, Value) {
    let body = body.to_string();
    let headers = format!("content-type: application/json\r\ncontent-length: {}", body.len());
    send_request(server, method, &headers, &body).await
}

#[track_caller]
fn assert_final_error(response: &(u16, Value), status: u16, code: &str, cause: &str) {
    let error = &response.1["details"][0]["debug"];
    let found = (response.0, &error["code"], &error["retriable"]);
    assert_eq!(found, (status, &json!(code), &json!(false)), "{response:?}");
    assert!(error["message"].as_str().unwrap().contains(cause), "{response:?}");
}

async fn describe_withdrawal(server: &MockServer, source: u32, amount: u128) -> proto::Operation {
    (&sign_withdrawal(&server.connect().await, source, &[build_output(2, amount)]).await).into()
}

#[tokio::test]
async fn json_alone_waits_for_settlement() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let signed = sign_withdrawal(&client, 0, &[build_output(2, 5)]).await;
    let mut request = json!(proto::Operation::from(&signed));
    (request["waitForSettlement"], request["timeoutMs"]) = (json!(true), json!(1_000_000));
    let (_, response) = post_json(&server, "Submit", request).await;
    let status =
        [&response["stage"], &response["waitingFor"], &response["receipt"]["exits"][0]["amount"]];
    assert_eq!(status, ["STAGE_EXIT_CERTIFIED", "WAITING_FOR_MANUAL_CLAIM", "5"], "{response}");

    client.claim_output(&client.submit(signed.clone()).await.unwrap(), 0).await.unwrap();
    let transfer = proto::GetTransferStatusRequest::from(TransferQuery::from(&signed));
    let request = json!({"transfers": [transfer], "encodedOnly": true});
    let (_, response) = post_json(&server, "WaitForSettlement", request).await;
    let status = &response["results"][0]["status"];
    assert_eq!(status["stage"], "STAGE_SETTLED", "{response}");
    let credit = status["outputs"][0]["receipt"].as_object().unwrap();
    assert_eq!(Vec::from_iter(credit.keys()), ["encoded"]);
}

#[tokio::test]
async fn json_alone_settles_a_transfer() {
    let server = MockServer::start().await;
    let withdrawal = &json!(describe_withdrawal(&server, 0, 1 << 70).await)["withdraw"];
    let (_, response) = post_json(&server, "Withdraw", withdrawal).await;
    let exit = &response["receipt"]["exits"][0];
    assert_eq!((&exit["source"], &exit["position"]), (&json!(0), &json!("0")));
    assert_eq!(exit["amount"], (1u128 << 70).to_string());

    let query = json!({"source": 0, "sender": exit["sender"], "transfer_id": exit["transferId"]});
    let (_, status) = post_json(&server, "GetTransferStatus", query).await;
    assert_eq!(status["stage"], "STAGE_EXIT_CERTIFIED");
    assert_eq!(status["waitingFor"], "WAITING_FOR_MANUAL_CLAIM");
    let position = json!({"destination": 2, "source": 0, "position": 0});
    assert_eq!(post_json(&server, "IsClaimed", &position).await.1, json!({"claimed": false}));

    let (_, response) = post_json(&server, "GetClaimProof", r#"{"source":0,"position":0}"#).await;
    let proof = &response["proof"];
    let claims = json!([{"proof": "AAAA"}, {"proof": proof, "chain": 1}, {"proof": proof}]);
    let (_, response) = post_json(&server, "ClaimBatch", json!({"claims": claims})).await;
    assert_eq!(response["claims"][0]["error"]["code"], "INVALID_ARGUMENT");
    assert_eq!(response["claims"][1]["error"]["code"], "WRONG_CHAIN");
    let receipt = &response["claims"][2]["results"][0]["receipt"];
    assert_eq!(receipt["exit"], *exit);
    let expected = json!({"claimed": true, "receipt": receipt});
    assert_eq!(post_json(&server, "IsClaimed", &position).await.1, expected);
}

#[tokio::test]
async fn batch_results_are_independent_and_in_request_order() {
    let server = MockServer::start().await;
    let operations = [
        describe_withdrawal(&server, 1, 5).await,
        proto::Operation::default(),
        describe_withdrawal(&server, 0, OVERDRAFT.0).await,
        describe_withdrawal(&server, 0, 5).await,
    ];
    let (_, response) = post_json(&server, "SubmitBatch", json!({"operations": operations})).await;
    let results = response["results"].as_array().unwrap().iter();
    let summary = results.map(|result| json!([result["id"], result["error"]["code"]]));
    let expected =
        json!([["0", null], ["1", "INVALID_ARGUMENT"], ["2", "INSUFFICIENT_BALANCE"], ["3", null]]);
    assert_eq!(Value::from_iter(summary), expected);
}

#[tokio::test]
async fn bad_json_requests_get_a_stable_code_and_reach_no_chain() {
    let server = MockServer::start().await;
    let cases = [
        ("Withdraw", "{", "JSON"),
        ("Withdraw", r#"{"chian":0}"#, "chian"),
        ("Withdraw", r#"{"chain":0,"chain":1}"#, "duplicate"),
        ("Withdraw", r#"{"chain":-1}"#, "-1"),
        ("Transfer", "{}", "chain"),
        ("SubmitBatch", r#"{"firstId":"18446744073709551615","operations":[{}]}"#, "first_id"),
        ("Claim", "{}", "proof"),
        ("GetClaimProof", r#"{"source":0}"#, "position"),
        ("GetClaimProof", r#"{"source":0,"position":0,"maxExitCount":0}"#, "max_exit_count"),
        ("IsClaimed", r#"{"destination":1,"position":0}"#, "source"),
        ("GetTransferStatus", r#"{"source":0}"#, "sender"),
        ("GetBalances", r#"{"chain":0}"#, "wallets"),
        ("GetCertificate", r#"{"chain":0,"height":0}"#, "height"),
        ("GetWitness", r#"{"chain":0}"#, "height"),
        ("ReadEpochs", r#"{"chain":0,"fromHeight":1,"maxCount":0}"#, "max_count"),
        ("GetChainGenesis", "{}", "chain"),
        ("GetReplicaStatus", r#"{"chain":0,"replicaIndex":256}"#, "replica_index"),
    ];
    for (method, body, cause) in cases {
        assert_final_error(&post_json(&server, method, body).await, 400, "INVALID_ARGUMENT", cause);
    }
    let response = post_json(&server, "GetBalances", r#"{"chain":0,"wallets":["bw1"]}"#).await;
    assert_final_error(&response, 400, "INVALID_ADDRESS", "bw1");
    assert_final_error(&post_json(&server, "Pay", "{}").await, 404, "INVALID_ARGUMENT", "Pay");
    let headers = "content-type: text/plain\r\ncontent-length: 2";
    let response = send_request(&server, "Withdraw", headers, "{}").await;
    assert_final_error(&response, 415, "INVALID_ARGUMENT", "");
    assert!(server.lock_state().requests.is_empty());
}

#[tokio::test]
async fn oversized_requests_are_refused_and_a_declared_length_needs_no_body() {
    let server = MockServer::start().await;
    let length = MAX_REQUEST_BYTES + 1;
    let headers = format!("content-type: application/json\r\ncontent-length: {length}");
    let response = send_request(&server, "Withdraw", &headers, "").await;
    assert_final_error(&response, 400, "REQUEST_TOO_LARGE", &length.to_string());
    let lists = [
        ("SubmitBatch", json!({"operations": vec![json!({}); 10_001]})),
        ("GetClaimProof", json!({"source": 0, "position": 0, "maxExitCount": 1_001})),
        ("ClaimBatch", json!({"claims": vec![json!({}); 1_001]})),
        ("GetBalances", json!({"chain": 0, "wallets": vec![""; 10_001]})),
    ];
    for (method, body) in lists {
        assert_final_error(
            &post_json(&server, method, body).await,
            400,
            "REQUEST_TOO_LARGE",
            "001",
        );
    }
}

#[tokio::test]
async fn json_of_many_empty_objects_is_refused_before_it_is_decoded() {
    let server = MockServer::start().await;
    let request = json!({"operations": vec![json!({}); 70_000]});
    let response = post_json(&server, "SubmitBatch", request.clone()).await;
    assert_final_error(&response, 400, "REQUEST_TOO_LARGE", "JSON objects and arrays");

    // One stream message: no flags, then the big-endian length 2^18.
    let message = request.to_string();
    let body = format!("\0\0\x04\0\0{message}{}", " ".repeat((1 << 18) - message.len()));
    let headers =
        format!("content-type: application/connect+json\r\ncontent-length: {}", body.len());
    let response = exchange_bytes(&server, "SubmitStream", &headers, &body).await;
    assert!(String::from_utf8_lossy(&response).contains("JSON objects and arrays"));
}

#[tokio::test]
async fn grpc_and_grpc_web_carry_receipts_and_stable_codes() {
    let server = MockServer::start().await;
    let transports = [
        (Protocol::Grpc, HttpClient::plaintext_http2_only()),
        (Protocol::GrpcWeb, HttpClient::plaintext()),
    ];
    for (protocol, transport) in transports {
        let uri = format!("http://{}", server.address).parse().unwrap();
        let config = ClientConfig::new(uri).with_protocol(protocol);
        let stub = proto::ButtonwoodClient::new(transport, config);
        let response = stub.submit(describe_withdrawal(&server, 0, 5).await).await.unwrap();
        assert_eq!(response.into_owned().receipt.exits[0].amount, "5");
        let error =
            stub.submit(describe_withdrawal(&server, 0, OVERDRAFT.0).await).await.unwrap_err();
        assert_eq!(read_connect_error(&error).unwrap().code, "INSUFFICIENT_BALANCE");
    }
}

#[tokio::test]
async fn submit_stream_answers_everything_before_it_ends() {
    let server = MockServer::start().await;
    let uri = format!("http://{}", server.address).parse().unwrap();
    let config = ClientConfig::new(uri).with_protocol(Protocol::Grpc);
    let stub = proto::ButtonwoodClient::new(HttpClient::plaintext_http2_only(), config);
    let mut stream = stub.submit_stream().await.unwrap();
    for (source, first_id) in [(0, 70), (1, 7)] {
        let operations = vec![describe_withdrawal(&server, source, 5).await];
        let request = proto::SubmitBatchRequest { operations, first_id, ..Default::default() };
        stream.send(request).await.unwrap();
    }
    stream.close_send();
    let mut sources = Vec::new();
    while let Some(response) = stream.message().await.unwrap() {
        let results = response.to_owned_message().results.into_iter();
        sources.extend(results.map(|result| (result.id, result.receipt.exits[0].source)));
    }
    sources.sort_unstable();
    assert_eq!(sources, [(Some(7), Some(1)), (Some(70), Some(0))]);
}

const TRANSFER_ID: &str = "00000000000000000000000000000001";

#[tokio::test]
async fn a_page_token_applies_only_to_its_own_chain() {
    let (server, sender) = (MockServer::start().await, Address([7; 20]));
    let page_token = format_page_token(Some((ChainId(1), Some(sender))));
    for (source, expected) in [(0, None), (1, Some(sender)), (2, None)] {
        let request = json!({"transferId": TRANSFER_ID, "source": source, "pageToken": page_token});
        assert_eq!(post_json(&server, "FindTransfers", request).await, (200, json!({})));
        let request = server.lock_state().requests.pop();
        let Some(ChainRequest::ListSenders(call)) = request else { panic!("{request:?}") };
        assert_eq!(call.after, expected, "source {source}");
    }
}

#[tokio::test]
async fn a_search_does_not_end_before_the_registry_is_confirmed() {
    let server = MockServer::start().await;
    server.lock_state().is_aggregator_down = true;
    let (_, page) = post_json(&server, "FindTransfers", json!({"transferId": TRANSFER_ID})).await;
    let page_token = page["nextPageToken"].as_str().expect("the search is incomplete");
    let request = json!({"transferId": TRANSFER_ID, "pageToken": page_token});
    assert_eq!(post_json(&server, "FindTransfers", &request).await.0, 503);
    server.lock_state().is_aggregator_down = false;
    assert_eq!(post_json(&server, "FindTransfers", &request).await, (200, json!({})));
}

#[tokio::test]
async fn a_search_calls_a_chain_closed_only_after_the_registry_is_confirmed() {
    let server = MockServer::start().await;
    set_chain_activity(&server, &[false, false, true]);
    let request = json!({"transferId": TRANSFER_ID});
    let stale_registry = server.lock_state().stale_registry.clone();
    assert_eq!(post_json(&server, "FindTransfers", &request).await, (200, json!({})));
    server.lock_state().stale_registry = stale_registry;
    server.rewrite_replies(|chain, reply| match chain {
        ChainId(1) => Err(ApiError::new(ErrorCode::Unavailable, "the chain is down")),
        _ => reply,
    });
    for is_aggregator_down in [true, false] {
        server.lock_state().is_aggregator_down = is_aggregator_down;
        let (_, page) = post_json(&server, "FindTransfers", &request).await;
        assert_eq!(page["unansweredChains"][0]["error"]["code"], "UNAVAILABLE", "{page}");
    }
}

#[tokio::test]
async fn find_wallet_drops_an_unknown_destination_only_after_the_registry_is_confirmed() {
    let server = MockServer::start().await;
    server.rewrite_replies(|chain, reply| match reply {
        Ok(ChainReply::SearchExitDestinations(mut page)) if chain == ChainId(1) => {
            (page.chains, page.is_partial) = (vec![ChainId(2), ChainId(3)], true);
            Ok(ChainReply::SearchExitDestinations(page))
        }
        reply => reply,
    });
    let request = json!({"wallet": Address([7; 20]).to_string(), "includeIncoming": true});
    assert_eq!(
        post_json(&server, "FindWallet", &request).await.1,
        json!({"incomingChains": [2], "partiallySearchedSources": [1]})
    );
    server.lock_state().is_aggregator_down = true;
    let (_, page) = post_json(&server, "FindWallet", &request).await;
    assert_eq!(page["unansweredChains"][0]["chain"], 1, "{page}");
}

#[tokio::test]
async fn a_long_list_of_kinds_is_refused() {
    let server = MockServer::start().await;
    let request =
        json!({"chain": 0, "wallet": Address([7; 20]).to_string(), "kinds": vec![1; 101]});
    let response = post_json(&server, "ListHistory", request).await;
    assert_final_error(&response, 400, "REQUEST_TOO_LARGE", "kinds");
}

/// Each request has 30 kB, and its 9,999 refusals have megabytes.
#[tokio::test]
async fn the_decoded_lists_of_waiting_calls_count_toward_the_buffered_bytes() {
    const CALL_COUNT: usize = 100;
    let settings = buttonwood_gateway::GatewaySettings {
        trusted_proxies: vec!["127.0.0.1/32".to_owned()],
        ..Default::default()
    };
    let server = MockServer::start().await.start_peer(settings).await;
    let mut operations = vec![json!({}); 10_000];
    operations[0] = json!(describe_withdrawal(&server, 0, 1).await);
    server.lock_state().stalled_chains.insert(ChainId(0));
    let body = json!({"operations": operations}).to_string();
    let headers = format!(
        "content-type: application/json\r\ncontent-length: {}\r\nx-forwarded-for: 192.0.2.1",
        body.len()
    );
    let calls = (0..CALL_COUNT).map(|_| send_request(&server, "SubmitBatch", &headers, &body));
    let mut calls = FuturesUnordered::from_iter(calls);
    let first_response = tokio::time::timeout(Duration::from_secs(120), calls.next()).await;
    let (status, response) = first_response.expect("the gateway admitted every call").unwrap();
    let message = response["message"].as_str().unwrap_or_default();
    assert!(message.contains("this client buffers"), "{status}: {message}");
}

#[tokio::test]
async fn waiting_statuses_count_their_answered_outputs_too() {
    let settings = GatewaySettings { max_items_per_chain: 10_000, ..GatewaySettings::default() };
    let server = MockServer::start().await.start_peer(settings).await;
    let waiting = submit_large_withdrawal(&server, 1).await;
    server.lock_state().stalled_chains.insert(ChainId(1));
    let mut calls = FuturesUnordered::from_iter(
        (0..6).map(|_| post_json(&server, "GetTransferStatus", &waiting)),
    );
    let (_, body) = calls.next().await.unwrap();
    assert_eq!(body["details"][0]["debug"]["code"], "OVERLOADED", "{body}");
}

#[tokio::test]
async fn statuses_that_wait_for_a_stalled_chain_leave_the_shares_of_other_chains() {
    let settings = GatewaySettings { max_items_per_chain: 12_000, ..GatewaySettings::default() };
    let server = MockServer::start().await.start_peer(settings).await;
    let waiting = submit_large_withdrawal(&server, 1).await;
    let healthy = submit_large_withdrawal(&server, 2).await;
    server.lock_state().stalled_chains.insert(ChainId(1));
    let mut calls = FuturesUnordered::from_iter(
        (0..8).map(|_| post_json(&server, "GetTransferStatus", &waiting)),
    );
    let (_, body) = calls.next().await.unwrap();
    assert_eq!(body["details"][0]["debug"]["code"], "OVERLOADED", "{body}");
    let (status, body) = post_json(&server, "GetTransferStatus", &healthy).await;
    assert_eq!(status, 200, "{body}");
}

/// Returns the status request of a withdrawal with one output to `first_destination` and 999 to chain 2.
async fn submit_large_withdrawal(server: &MockServer, first_destination: u32) -> Value {
    let (client, mut outputs) = (server.connect().await, vec![build_output(2, 1); 1_000]);
    outputs[0] = build_output(first_destination, 1);
    let signed = sign_withdrawal(&client, 0, &outputs).await;
    let (sender, id) = (signed.compute_sender(), signed.operation.transfer_id);
    client.submit(signed).await.unwrap();
    json!({"source": 0, "sender": sender.to_string(), "transferId": id.to_string()})
}

#[tokio::test]
async fn searches_skip_a_silent_closed_chain_until_it_answers_a_probe() {
    let server = MockServer::start().await;
    set_chain_activity(&server, &[false, false]);
    server.lock_state().stale_registry = None;
    server.rewrite_replies(|chain, reply| match chain {
        ChainId(1) => refuse_call(ErrorCode::Unavailable),
        _ => reply,
    });
    let request = json!({"transferId": TRANSFER_ID});
    // Only the first search's call stalls. The probes fail.
    server.lock_state().stalled_chains.insert(ChainId(1));
    tokio::join!(post_json(&server, "FindTransfers", &request), async {
        server.wait_for_requests(3).await;
        server.lock_state().stalled_chains.clear();
    });
    let (_, page) = post_json(&server, "FindTransfers", &request).await;
    assert_eq!(page["unansweredChains"][0]["error"]["code"], "NOT_FOUND", "{page}");
    let is_query = |request: &&ChainRequest| matches!(request, ChainRequest::ListSenders(_));
    assert_eq!(server.lock_state().requests.iter().filter(is_query).count(), 3 + 2);
    server.lock_state().rewrite = None;
    let recovery = async {
        while post_json(&server, "FindTransfers", &request).await != (200, json!({})) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), recovery).await.unwrap();
}

#[tokio::test]
async fn a_replicas_port_spaces_its_status_fetches_by_the_chain_count() {
    let server = MockServer::start().await;
    *server.lock_chains() = MockChains::new(400, buttonwood_protocol::ProtocolVersion::V1);
    let started_at = std::time::Instant::now();
    for _ in 0..4 {
        assert_eq!(post_json(&server, "GetNetworkStatus", json!({})).await.0, 200);
    }
    assert!(started_at.elapsed() >= 3 * Duration::from_millis(400));
}

/// Applies each of `values` to chain 1. The server's cached registry lacks the last.
fn set_chain_activity(server: &MockServer, values: &[bool]) {
    for &is_active in values {
        let network = &mut server.lock_chains().network;
        server.lock_state().stale_registry = Some(network.registry.clone().into());
        let change = RegistryChange::SetChainActive { chain: ChainId(1), is_active };
        let entry = RegistryEntry { update: network.sign_update(change), retirement: None };
        network.registry.apply_entry(entry).unwrap();
    }
}

#[tokio::test]
async fn a_senders_listing_asks_a_destination_that_only_a_stale_registry_calls_closed() {
    let server = MockServer::start().await;
    let exit = withdraw_once(&server.connect().await, 0).await.unwrap().get_exits()[0];
    set_chain_activity(&server, &[false, false, true]);
    server.lock_state().stalled_chains.insert(ChainId(1));
    server.rewrite_next_reply(move |reply| {
        let Ok(ChainReply::ListHistory(mut page)) = reply else { panic!("{reply:?}") };
        let payment = exit.payment;
        page.entries.items.push(HistoryEntry {
            id: EntryId(1),
            kind: EntryKind::Sent,
            height: page.height,
            timestamp_ms: 0,
            booked_at_ms: 0,
            reference: None,
            source: ChainId(0),
            destination: ChainId(1),
            exit: Some((exit.position, payment.claim_mode)),
            sender: payment.sender,
            recipient: payment.recipient,
            token: payment.token,
            amount: payment.amount,
            transfer_id: payment.transfer_id,
            terms: PaymentTerms::Final,
        });
        Ok(ChainReply::ListHistory(page))
    });
    let request = json!({"chain": 0, "wallet": exit.payment.sender.to_string(), "role": "WALLET_ROLE_SENDER"});
    let (_, page) = post_json(&server, "ListUnclaimedTransfers", request).await;
    assert_eq!(page["unansweredChains"][0]["chain"], 1, "{page}");
    assert!(matches!(server.lock_state().requests.last(), Some(ChainRequest::FilterUnclaimed(_))));
}

#[tokio::test]
async fn finished_results_count_while_their_batch_waits_for_another_chain() {
    let settings = GatewaySettings { max_items_per_chain: 10_000, ..GatewaySettings::default() };
    let server = MockServer::start().await.start_peer(settings).await;
    let client = server.connect().await;
    let large = sign_withdrawal(&client, 0, &[build_output(2, 1); 1_000]).await;
    let mut operations = vec![proto::Operation::from(&large); 6];
    let probe = json!({"operations": operations, "encodedOnly": true});
    operations.push((&sign_withdrawal(&client, 1, &[build_output(2, 1)]).await).into());
    server.lock_state().stalled_chains.insert(ChainId(1));
    server.lock_state().requests.clear();
    let send_probe = async {
        server.wait_for_requests(2).await;
        post_json(&server, "SubmitBatch", probe).await
    };
    let (_, body) = tokio::select! {
        response = post_json(&server, "SubmitBatch", json!({"operations": operations})) => response,
        response = send_probe => response,
    };
    assert_eq!(body["results"][0]["error"]["code"], "OVERLOADED");
}

#[tokio::test]
async fn streams_tell_a_proxy_not_to_buffer_them() {
    let server = MockServer::start().await;
    for method in ["SubscribeExits", "SubscribeCredits", "WaitForCredits", "SubmitStream"] {
        let headers = "content-type: application/connect+json\r\ncontent-length: 7";
        let response = exchange_bytes(&server, method, headers, "\0\0\0\0\x02{}").await;
        let response = String::from_utf8_lossy(&response);
        assert!(response.contains("\r\nx-accel-buffering: no\r\n"), "{method}: {response}");
    }
}

#[tokio::test]
async fn an_idle_http1_connection_outlasts_a_load_balancers_timeout() {
    let server = MockServer::start().await;
    let mut socket = tokio::net::TcpStream::connect(&server.address).await.unwrap();
    for idle_seconds in [0, 120] {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(idle_seconds)).await;
        tokio::time::resume();
        tokio::time::sleep(Duration::from_millis(50)).await;
        socket.write_all(b"HEAD /explorer/ HTTP/1.1\r\nhost: test\r\n\r\n").await.unwrap();
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.push(socket.read_u8().await.expect("the connection is open"));
        }
    }
}
