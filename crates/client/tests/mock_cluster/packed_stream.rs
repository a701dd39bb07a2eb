//! A gateway forwards a chain's receipts unread, so the SDK has to refuse the malformed ones.

use std::time::Duration;

use buttonwood_client::messages::packed::{FailedRange, PackedResults, ReceiptGroup};
use buttonwood_client::protocol::*;
use buttonwood_client::*;
use futures::future::join_all;
use tokio::task::JoinSet;

use crate::coalescing::{list_call_sizes, stall_calls};
use crate::mock_server::*;

/// The runtime has one thread, so they share a message.
const OPERATION_COUNT: usize = 3;

fn change_group(parts: &mut [PackedResults], change: fn(&mut ReceiptGroup)) {
    let mut groups = ReceiptGroup::decode_groups(&parts[0].receipts, OPERATION_COUNT).unwrap();
    change(&mut groups[0]);
    parts[0].receipts = encode(&groups[0]);
}

fn add_failure(parts: &mut [PackedResults], first_index: u16, count: u16) {
    let error = ApiError::new(ErrorCode::InsufficientBalance, "lie");
    parts[0].failures.push(FailedRange { first_index, count, error });
}

async fn sign_withdrawals(client: &Client, count: usize) -> Vec<SignedOperation> {
    let outputs = Vec::from_iter((1..=count).map(|amount| [build_output(2, amount as u128)]));
    join_all(outputs.iter().map(|outputs| sign_withdrawal(client, 0, outputs))).await
}

#[tokio::test]
async fn each_operation_gets_its_own_receipt_or_a_retriable_error_whatever_the_chain_sends() {
    use ErrorCode::{InvalidResponse, Unavailable};
    let (invalid, unavailable) = (Some(InvalidResponse), Some(Unavailable));
    let cases: [(PackedRewrite, [Option<ErrorCode>; OPERATION_COUNT]); 12] = [
        (|_| {}, [None; 3]),
        (|parts| parts.clear(), [unavailable; 3]),
        (|parts| parts[0].receipts.clear(), [invalid; 3]),
        (|parts| parts[0].receipts.push(0), [invalid; 3]),
        (|parts| parts[0].receipts = parts[0].receipts.repeat(2), [invalid; 3]),
        (|parts| add_failure(parts, 2, 2), [unavailable; 3]),
        (|parts| add_failure(parts, u16::MAX, u16::MAX), [unavailable; 3]),
        // A receipt proves more than an error does.
        (|parts| add_failure(parts, 0, 3), [None; 3]),
        (
            |parts| change_group(parts, |group| group.shared_indexes.swap(0, 2)),
            [invalid, None, invalid],
        ),
        (|parts| change_group(parts, |group| group.shared_indexes[1] = 0), [None, invalid, None]),
        (|parts| change_group(parts, |group| group.shared_indexes[2] = 3), [None, None, invalid]),
        (|parts| change_group(parts, |group| group.exits[1].range_start.0 += 1), [invalid; 3]),
    ];
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    for (index, (rewrite, expected)) in cases.into_iter().enumerate() {
        server.lock_state().packed_rewrite = Some(rewrite);
        let results = client.submit_batch(sign_withdrawals(&client, OPERATION_COUNT).await).await;
        let codes = Vec::from_iter(results.into_iter().map(|result| Some(result.err()?.code)));
        assert_eq!(codes, expected, "case {index}");
    }
}

#[tokio::test]
async fn interleaved_streams_of_one_address_get_their_own_receipts() {
    const STREAM_COUNT: usize = 4;
    const ROUND_COUNT: usize = 10;
    let (server, mut calls) = (MockServer::start().await, JoinSet::new());
    let operations = sign_withdrawals(&server.connect().await, STREAM_COUNT * ROUND_COUNT).await;
    // The gateway then holds its next batch for 100 ms, so the streams' operations interleave in one call.
    let client = stall_calls(&server, &mut calls, 1).await.with_retry_policy(RetryPolicy::none());
    let streams = [(); STREAM_COUNT].map(|()| client.with_urls(&[&server.address]).unwrap());
    server.lock_state().requests.clear();
    let submissions = operations.iter().enumerate().map(async |(index, operation)| {
        tokio::time::sleep(Duration::from_millis(index as u64)).await;
        streams[index % STREAM_COUNT].submit(operation.clone()).await.unwrap()
    });
    let (registry, cache) = (client.get_registry(), CheckpointCache::default());
    for (receipt, operation) in join_all(submissions).await.into_iter().zip(&operations) {
        assert!(receipt.is_for(operation));
        receipt.verify(&registry, &cache).unwrap();
    }
    assert_eq!(list_call_sizes(&server).iter().sum::<usize>(), operations.len());
}

#[tokio::test]
async fn operation_that_waits_for_its_message_fails_with_its_connection() {
    let server = MockServer::start().await;
    let policy = RetryPolicy { attempt_timeout: Duration::from_secs(600), ..RetryPolicy::none() };
    let client = server.connect().await.with_retry_policy(policy);
    let mut operations = sign_withdrawals(&client, 3).await;
    // A slow receipt gives the stream its longest spacing.
    server.rewrite_next_reply(|reply| {
        std::thread::sleep(Duration::from_millis(700));
        reply
    });
    client.submit(operations.remove(0)).await.unwrap();
    server.lock_state().stalled_chains.insert(ChainId(0));
    let mut submitter = client.open_submitter();
    for operation in operations {
        submitter.send_operation((), operation).await;
        tokio::task::yield_now().await;
    }
    drop(server);
    while submitter.count_pending() > 0 {
        let answer = tokio::time::timeout(Duration::from_secs(30), submitter.receive_answer());
        let answer = answer.await.expect("the operation was lost");
        let (.., result) = submitter.verify_answer(answer).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
    }
}
