//! A gateway forges final errors, balances and the absence of operations.

use buttonwood_client::messages::chain::{ChainReply, OperationStatus};
use buttonwood_client::messages::packed::PackedResults;
use buttonwood_client::messages::signed_answers::ConfirmedOutcome;
use buttonwood_client::payout::PaymentStatus;
use buttonwood_client::protocol::*;
use buttonwood_client::*;
use buttonwood_gateway::GatewaySettings;

use crate::mock_chains::OVERDRAFT;
use crate::mock_server::*;
use crate::payouts::{MINUTE, build_named_payout, certify_after};

const FORGED_CODE: ErrorCode = ErrorCode::InsufficientBalance;

/// Makes `server` execute each operation, and report a final error.
fn forge_errors(server: &MockServer) {
    server.lock_state().packed_rewrite = Some(|parts| {
        parts.fill(PackedResults::from_results([Err(ApiError::new(FORGED_CODE, "forged"))]));
    });
}

/// Returns the error, if any, of an executed withdrawal through each method that retries.
async fn submit_through_every_method(client: &Client) -> [Option<ApiError>; 3] {
    let sign = async || sign_withdrawal(client, 0, &[build_output(1, 5)]).await;
    [
        client.submit(sign().await).await.err(),
        client.submit_batch(vec![sign().await]).await.remove(0).err(),
        client.submit_and_wait(sign().await).await.err(),
    ]
}

#[tokio::test]
async fn an_executed_operation_gets_its_receipt_after_a_forged_error() {
    let server = MockServer::start().await;
    forge_errors(&server);
    assert_eq!(submit_through_every_method(&server.connect().await).await, [None, None, None]);
    assert_eq!(server.lock_chains().list_exits(ChainId(0)).len(), 3);
}

#[tokio::test]
async fn no_error_without_the_signature_for_this_request_is_final() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let (sender, receiver) = std::sync::mpsc::channel();
    server.lock_state().signed_rewrite = Some(Box::new(move |reply| {
        sender.send(reply.clone()).unwrap();
        reply
    }));
    let overdraft = sign_withdrawal(&client, 0, &[build_output(1, OVERDRAFT.0)]).await;
    let error = client.submit(overdraft.clone()).await.unwrap_err();
    assert_eq!((error.code, error.is_retriable()), (ErrorCode::InsufficientBalance, false));

    forge_errors(&server);
    let earlier_refusal = receiver.recv().unwrap();
    for forgery in [earlier_refusal.clone(), refuse_call(FORGED_CODE)] {
        server.lock_state().signed_rewrite = Some(Box::new(move |_| forgery.clone()));
        let errors = submit_through_every_method(&client).await;
        assert!(
            errors.iter().all(|it| it.as_ref().is_some_and(ApiError::is_retriable)),
            "{errors:?}"
        );
        assert!(client.submit(overdraft.clone()).await.unwrap_err().is_retriable());
    }
    server.lock_state().signed_rewrite = Some(Box::new(|mut reply| {
        if let Ok(ChainReply::ConfirmOperation(ConfirmedOutcome::Refused(error, _))) = &mut reply {
            error.code = ErrorCode::Expired;
        }
        reply
    }));
    assert_eq!(client.submit(overdraft).await.unwrap_err().code, ErrorCode::InvalidResponse);
}

#[tokio::test]
async fn a_client_leaves_a_gateway_that_forges_signatures() {
    let liar = MockServer::start().await;
    let honest = liar.start_peer(GatewaySettings::default()).await;
    forge_errors(&liar);
    let signature = AnswerSignature { header_hash: [0; 32], signature: Signature([1; 64]) };
    let forgery = ConfirmedOutcome::Refused(ApiError::new(FORGED_CODE, "forged"), signature);
    liar.lock_state().signed_rewrite =
        Some(Box::new(move |_| Ok(ChainReply::ConfirmOperation(forgery.clone()))));
    let client = liar.connect().await.with_urls(&[&liar.address, &honest.address]).unwrap();
    withdraw_once(&client, 0).await.unwrap();
    assert_eq!(liar.lock_chains().list_exits(ChainId(0)).len(), 1);
}

#[tokio::test]
async fn altered_or_replayed_balances_fail_verification() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let read_error = async || {
        let result = client.get_signed_balances(ChainId(0), &[Address([2; 20])], None).await;
        result.err().map(|error| error.code)
    };
    let mut first_reply = None;
    server.lock_state().signed_rewrite =
        Some(Box::new(move |reply| first_reply.get_or_insert(reply).clone()));
    assert_eq!([read_error().await, read_error().await], [None, Some(ErrorCode::InvalidResponse)]);
    server.lock_state().signed_rewrite = Some(Box::new(|mut reply| {
        if let Ok(ChainReply::GetSignedBalances((balances, _))) = &mut reply {
            balances.wallets[0][0].1.0 += 1;
        }
        reply
    }));
    assert_eq!(read_error().await, Some(ErrorCode::InvalidResponse));
}

/// Makes `server` deny every operation and record. With `forges_lookups` it alters the signed reads too.
fn deny_operations(server: &MockServer, forges_lookups: bool) {
    server.rewrite_replies(move |_, reply| {
        Ok(match reply? {
            ChainReply::GetRecords(records) => ChainReply::GetRecords(vec![None; records.len()]),
            ChainReply::GetOperation(_) => ChainReply::GetOperation(OperationStatus::Unknown {
                certified_timestamp_ms: u64::MAX,
            }),
            ChainReply::ProveOperations(mut items) => {
                items.absent_indexes.extend(items.receipts.drain(..).flat_map(|it| it.0));
                ChainReply::ProveOperations(items)
            }
            ChainReply::LookUpOperations((mut result, signature)) if forges_lookups => {
                result.certified_timestamp_ms = u64::MAX;
                result.heights.fill(None);
                result.records.fill(None);
                ChainReply::LookUpOperations((result, signature))
            }
            reply => reply,
        })
    });
}

#[tokio::test]
async fn a_gateway_cannot_make_an_executed_or_valid_transfer_expired() {
    for (is_executed, forges_lookups) in
        [(true, false), (true, true), (false, false), (false, true)]
    {
        let server = MockServer::start().await;
        let client = server.connect().await.with_retry_policy(RetryPolicy::none());
        let signed = sign_withdrawal(&client, 0, &[build_output(1, 5)]).await;
        let query = TransferQuery::from(&signed);
        if is_executed {
            client.submit(signed).await.unwrap();
            certify_after(&server, 10 * MINUTE, Vec::new());
        }
        deny_operations(&server, forges_lookups);
        let errors = [
            client.get_transfer_status(query).await.unwrap_err(),
            client.wait_for_transfers(&[query]).await.unwrap_err(),
        ];
        assert_eq!(errors.map(|error| error.code), [ErrorCode::InvalidResponse; 2]);
    }
}

#[tokio::test]
async fn a_gateway_cannot_make_a_paid_row_unpaid() {
    for version in [ProtocolVersion::V1, ProtocolVersion::V2] {
        let server = MockServer::start_with_version(version).await;
        let client = server.connect().await.with_retry_policy(RetryPolicy::none());
        let count_unpaid_rows = async || {
            let payout = build_named_payout(&client, "june");
            payout.look_up().await.unwrap();
            payout.count_rows(PaymentStatus::Unpaid)
        };
        assert_eq!(count_unpaid_rows().await, 3);
        build_named_payout(&client, "june").look_up().await.unwrap().pay().await.unwrap();
        certify_after(&server, 10 * MINUTE, Vec::new());
        for forges_lookups in [false, true] {
            deny_operations(&server, forges_lookups);
            assert_eq!(count_unpaid_rows().await, 0, "{version:?}");
        }
    }
}
