//! The submitter, batches, and receipts that share a certificate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_client::messages::chain::ChainReply;
use buttonwood_client::protocol::*;
use buttonwood_client::*;

use crate::mock_server::*;

/// Sends one withdrawal from each of `sources`, and returns the results in that order.
async fn submit_once(client: &Client, sources: &[u32]) -> Vec<Result<OperationReceipt, ErrorCode>> {
    let mut operations = Vec::new();
    for source in sources {
        operations.push(sign_withdrawal(client, *source, &[build_output(2, 5)]).await);
    }
    let mut submitter = client.open_submitter();
    for (index, operation) in operations.iter().enumerate() {
        submitter.send_operation(index, operation.clone()).await;
    }
    let mut results = BTreeMap::new();
    while submitter.count_pending() > 0 {
        let answer = submitter.receive_answer().await;
        let (index, operation, result) = submitter.verify_answer(answer).await;
        assert_eq!(operation, operations[index]);
        assert!(result.iter().all(|receipt| receipt.is_for(&operation)));
        results.insert(index, result.map_err(|error| error.code));
    }
    results.into_values().collect()
}

fn forge_certificates(_: ChainId, mut reply: Reply) -> Reply {
    let Ok(ChainReply::SubmitOperations(results)) = &mut reply else { return reply };
    let mut forged = results[0].as_ref().unwrap().certificate.clone();
    Arc::make_mut(&mut forged).inclusion.checkpoint.signature.0[0] ^= 1;
    results.iter_mut().flatten().for_each(|receipt| receipt.certificate = forged.clone());
    reply
}

#[tokio::test]
async fn stalled_chain_times_out_without_holding_up_other_results() {
    let server = MockServer::start().await;
    let policy = RetryPolicy { attempt_timeout: Duration::from_secs(3), ..RetryPolicy::default() };
    let (client, codes) = observe_codes(&server.connect().await.with_retry_policy(policy));
    server.lock_state().stalled_chains.insert(ChainId(1));
    let results = submit_once(&client, &[0, 1, 0]).await;
    let errors = Vec::from_iter(results.into_iter().map(Result::err));
    assert_eq!(errors, [None, Some(ErrorCode::Unavailable), None]);
    assert_eq!(*codes.lock().unwrap(), [ErrorCode::Unavailable]);
}

#[tokio::test]
async fn forged_certificate_fails_every_receipt_that_shares_it() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    server.rewrite_replies(forge_certificates);
    assert_eq!(submit_once(&client, &[0; 5]).await, vec![Err(ErrorCode::InvalidResponse); 5]);
}

#[tokio::test]
async fn reply_with_shared_certificates_decodes_to_the_same_results() {
    let server = MockServer::start().await;
    let receipts = submit_once(&server.connect().await, &[0, 1]).await;
    let [first, second] = [0, 1].map(|index| Ok(receipts[index].clone().unwrap()));
    let error = Err(ApiError::new(ErrorCode::Expired, "injected"));
    let results = vec![error.clone(), first.clone(), error, first.clone(), second, first];
    let encoded = encode(&ChainReply::SubmitOperations(results.clone()));
    assert!(encoded.len() < encode(&results).len());
    let Ok(ChainReply::SubmitOperations(decoded)) = decode(&encoded) else { unreachable!() };
    assert_eq!(decoded, results);
}

async fn submit_batch(client: &Client, sources: &[u32]) -> Vec<Option<ErrorCode>> {
    let mut operations = Vec::new();
    for source in sources {
        operations.push(sign_withdrawal(client, *source, &[build_output(2, 5)]).await);
    }
    let results = operations.iter().zip(client.submit_batch(operations.clone()).await);
    let get_code = |(operation, result): (_, Result<OperationReceipt, ApiError>)| {
        assert!(result.iter().all(|receipt| receipt.is_for(operation)));
        result.err().map(|error| error.code)
    };
    results.map(get_code).collect()
}

#[tokio::test]
async fn batch_retries_a_failed_attempt_while_another_chain_stalls_until_the_deadline() {
    let server = MockServer::start().await;
    let policy = RetryPolicy::from_deadline(Duration::from_secs(5));
    let client = server.connect().await.with_retry_policy(policy);
    server.lock_state().stalled_chains.insert(ChainId(1));
    server.rewrite_next_reply(|_| refuse_call(ErrorCode::Overloaded));
    assert_eq!(submit_batch(&client, &[0, 1, 0]).await, [None, Some(ErrorCode::Unavailable), None]);
    assert_eq!(submit_batch(&client, &[]).await, []);
}

#[tokio::test]
async fn batch_returns_a_refusal_that_follows_a_failed_first_attempt() {
    use ErrorCode::{InsufficientBalance, Overloaded, Unavailable};
    let server = MockServer::start().await;
    let client = server.connect().await;
    for first_code in [Unavailable, Overloaded] {
        server.refuse_next_submissions(&[first_code, InsufficientBalance]);
        assert_eq!(submit_batch(&client, &[0]).await, [Some(InsufficientBalance)]);
    }
}

/// Each forged receipt asks for a fetch of the registry, and at most four are made a second.
#[tokio::test]
async fn verification_of_forged_receipts_ends_at_the_attempt_timeout() {
    let server = MockServer::start().await;
    let policy = RetryPolicy { attempt_timeout: Duration::from_secs(2), ..RetryPolicy::default() };
    let client = server.connect().await.with_retry_policy(policy);
    server.rewrite_replies(forge_certificates);
    let results = submit_once(&client, &[0; 200]).await;
    let count_errors = |code| results.iter().filter(|result| **result == Err(code)).count();
    let verified_count = count_errors(ErrorCode::InvalidResponse);
    assert!(verified_count < 100, "{verified_count}");
    assert_eq!(verified_count + count_errors(ErrorCode::Unavailable), 200);
}

#[tokio::test]
async fn receipts_that_share_a_proof_are_each_verified() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    assert!(submit_once(&client, &[0; 100]).await.iter().all(Result::is_ok));
    server.rewrite_replies(|_, mut reply| {
        let Ok(ChainReply::SubmitOperations(results)) = &mut reply else { return reply };
        for receipt in results.iter_mut().flatten() {
            let OperationInclusion::Exits { exits, .. } = &mut receipt.inclusion else { continue };
            exits[0].range_start.0 ^= 1;
        }
        reply
    });
    assert_eq!(submit_once(&client, &[0; 100]).await, vec![Err(ErrorCode::InvalidResponse); 100]);
}
