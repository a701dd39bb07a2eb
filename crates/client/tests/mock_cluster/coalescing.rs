//! A gateway merges a client's small submissions to a chain that has many of its calls in flight.

use std::time::Duration;

use buttonwood_api::proto;
use buttonwood_client::messages::chain::{ChainRequest, MAX_BATCH_OPERATIONS, MAX_BATCH_OUTPUTS};
use buttonwood_client::protocol::*;
use buttonwood_client::*;
use buttonwood_gateway::GatewaySettings;
use connectrpc::client::{ClientConfig, HttpClient};
use futures::future::join_all;
use tokio::task::JoinSet;

use crate::mock_server::*;

const STALLED_CALL_COUNT: usize = 24;
const SUBMISSION_COUNT: usize = 30;
const MAX_MERGE_ATTEMPTS: usize = 10;
/// Shorter than the spacing of calls while `STALLED_CALL_COUNT` are in flight.
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(20);

/// Returns a client that has calls to chain 0 in flight.
pub async fn stall_calls(
    server: &MockServer,
    calls: &mut JoinSet<()>,
    output_count: usize,
) -> Client {
    let policy =
        RetryPolicy { attempt_timeout: Duration::from_secs(600), ..RetryPolicy::default() };
    let client = server.connect().await.with_retry_policy(policy);
    server.lock_state().stalled_chains.insert(ChainId(0));
    for _ in 0..STALLED_CALL_COUNT {
        let operation = sign_withdrawal(&client, 0, &vec![build_output(2, 5); output_count]).await;
        let (client, request_count) = (client.clone(), server.lock_state().requests.len());
        calls.spawn(async move { drop(client.submit(operation).await) });
        server.wait_for_requests(request_count + 1).await;
    }
    server.lock_state().stalled_chains.clear();
    client
}

/// Checks that each submission gets a verified receipt, or `error`, and that the gateway has merged some.
///
/// The first answer ends the spacing, so they merge only if the first two arrive within it. A pause of this
/// process can prevent that, and the attempt is then repeated.
async fn check_merged_submissions(error: Option<ErrorCode>) {
    for _ in 0..MAX_MERGE_ATTEMPTS {
        let (results, call_sizes) = submit_at_intervals(error).await;
        let codes = Vec::from_iter(results.iter().map(|it| it.as_ref().err().map(|it| it.code)));
        assert_eq!(codes, [error; SUBMISSION_COUNT], "{results:?}");
        // Each final error is confirmed in a call of its own.
        let operation_count = SUBMISSION_COUNT * (1 + usize::from(error.is_some()));
        assert_eq!(call_sizes.iter().sum::<usize>(), operation_count);
        if call_sizes.len() < operation_count {
            return;
        }
    }
    panic!("no submissions were merged in {MAX_MERGE_ATTEMPTS} attempts");
}

/// Returns the results and the size of each call to the chain, which answers with `error` if there is one.
async fn submit_at_intervals(
    error: Option<ErrorCode>,
) -> (Vec<Result<OperationReceipt, ApiError>>, Vec<usize>) {
    let (server, mut calls) = (&MockServer::start().await, JoinSet::new());
    let (signer, mut operations) = (server.connect().await, Vec::new());
    for _ in 0..SUBMISSION_COUNT {
        operations.push(sign_withdrawal(&signer, 0, &[build_output(2, 5)]).await);
    }
    let client = stall_calls(server, &mut calls, 1).await;
    if let Some(code) = error {
        server.rewrite_replies(move |_, _| refuse_call(code));
    }
    server.lock_state().requests.clear();
    let submissions = (0..).zip(&operations).map(async |(index, operation)| {
        tokio::time::sleep(SUBMISSION_INTERVAL * index).await;
        client.submit(operation.clone()).await
    });
    let results = join_all(submissions).await;
    for (result, operation) in results.iter().zip(&operations) {
        assert!(result.iter().all(|receipt| receipt.is_for(operation)));
    }
    (results, list_call_sizes(server))
}

pub fn list_call_sizes(server: &MockServer) -> Vec<usize> {
    let state = server.lock_state();
    let call_sizes = state.requests.iter().filter_map(|request| match request {
        ChainRequest::SubmitOperations(call) => Some(call.operations.len()),
        _ => None,
    });
    call_sizes.collect()
}

#[tokio::test]
async fn merged_submissions_each_get_their_own_receipt_or_the_error_of_their_call() {
    check_merged_submissions(None).await;
    check_merged_submissions(Some(ErrorCode::InvalidArgument)).await;
}

#[tokio::test]
async fn cancelled_submissions_count_as_in_flight_until_their_merged_call_ends() {
    const OUTPUT_COUNT: usize = 60;
    const CANCELLATION_DELAY: Duration = Duration::from_millis(500);
    let settings =
        GatewaySettings { max_items_per_client: MAX_BATCH_OUTPUTS, ..GatewaySettings::default() };
    let (server, mut calls) =
        (MockServer::start().await.start_peer(settings).await, JoinSet::new());
    let client = stall_calls(&server, &mut calls, 1).await;
    let signed = sign_withdrawal(&client, 0, &[build_output(2, 5); OUTPUT_COUNT]).await;
    let config = ClientConfig::new(format!("http://{}", server.address).parse().unwrap());
    let stub = proto::ButtonwoodClient::new(HttpClient::plaintext_http2_only(), config);
    server.lock_state().stalled_chains.insert(ChainId(0));
    for _ in 0..5 {
        let submissions =
            (0..SUBMISSION_COUNT).map(|_| stub.submit(proto::Operation::from(&signed)));
        // The timeout cancels those that are admitted, because the chain answers none.
        _ = tokio::time::timeout(CANCELLATION_DELAY, join_all(submissions)).await;
    }
    let merged_count: usize = list_call_sizes(&server).into_iter().filter(|size| *size > 1).sum();
    // One chain gets half of a client's limit.
    assert!((1..=MAX_BATCH_OUTPUTS / 2).contains(&(merged_count * OUTPUT_COUNT)), "{merged_count}");
}

#[tokio::test]
async fn gateway_refuses_the_excess_itself_once_a_chain_is_overloaded() {
    let (server, mut calls) = (MockServer::start().await, JoinSet::new());
    let client = stall_calls(&server, &mut calls, 60).await.with_retry_policy(RetryPolicy::none());
    server.rewrite_next_reply(|_| {
        Err(ApiError {
            is_chain_overloaded: true,
            ..ApiError::new(ErrorCode::Overloaded, "injected")
        })
    });
    for _ in 0..3 {
        let signed = sign_withdrawal(&client, 0, &[build_output(2, 5)]).await;
        assert_eq!(client.submit(signed).await.unwrap_err().code, ErrorCode::Overloaded);
    }
    assert_eq!(list_call_sizes(&server).len(), STALLED_CALL_COUNT + 1);
    client.submit(sign_withdrawal(&client, 1, &[build_output(2, 5)]).await).await.unwrap();
}

#[tokio::test]
async fn later_calls_of_a_large_batch_never_overtake_an_undecided_one() {
    const OPERATION_COUNT: usize = 2 * MAX_BATCH_OPERATIONS + 1;
    let server = MockServer::start().await;
    let (client, mut operations) = (server.connect().await, Vec::new());
    for _ in 0..OPERATION_COUNT {
        operations.push(sign_withdrawal(&client, 0, &[build_output(2, 5)]).await);
    }
    // Returns how many operations have a receipt. They and those that the chain got are a prefix.
    let submit_batch = async |server: &MockServer, sent_count: usize| {
        let config = ClientConfig::new(format!("http://{}", server.address).parse().unwrap());
        let stub = proto::ButtonwoodClient::new(HttpClient::plaintext_http2_only(), config);
        let request = proto::SubmitBatchRequest {
            operations: operations.iter().map(proto::Operation::from).collect(),
            ..Default::default()
        };
        let results = stub.submit_batch(request).await.unwrap().into_owned().results;
        let receipt_count = results.iter().take_while(|result| result.receipt.is_set()).count();
        assert_eq!(results.len(), OPERATION_COUNT);
        assert!(results[receipt_count..].iter().all(|result| result.error.retriable == Some(true)));
        let requests = std::mem::take(&mut server.lock_state().requests);
        let [ChainRequest::SubmitOperations(call)] = &requests[..] else {
            panic!("expected one call, got {}", requests.len());
        };
        assert!(call.operations == operations[..sent_count], "got {}", call.operations.len());
        receipt_count
    };
    server.rewrite_next_reply(|_| refuse_call(ErrorCode::Unavailable));
    assert_eq!(submit_batch(&server, OPERATION_COUNT).await, 0);

    // This limit refuses the second group of operations, and has room for the third.
    let max_items_per_client = 5 * MAX_BATCH_OPERATIONS / 2;
    let limited =
        server.start_peer(GatewaySettings { max_items_per_client, ..Default::default() }).await;
    assert_eq!(submit_batch(&limited, MAX_BATCH_OPERATIONS).await, MAX_BATCH_OPERATIONS);
    assert_eq!(submit_batch(&server, OPERATION_COUNT).await, OPERATION_COUNT);
}
