//! Waits for settlement: what ends them, and what a destination's failures and lies do to them.

use std::time::Duration;

use buttonwood_api::proto;
use buttonwood_client::messages::chain::{ChainReply, ChainRequest, ExitStatus, OperationStatus};
use buttonwood_client::messages::credit_waits::{MAX_CREDIT_WAIT, WaitOutcome};
use buttonwood_client::protocol::*;
use buttonwood_client::*;
use buttonwood_gateway::GatewaySettings;
use connectrpc::client::{ClientConfig, HttpClient};
use futures::future::join_all;

use crate::mock_chains::OVERDRAFT;
use crate::mock_server::*;

const UNANSWERED: OutputStatus = OutputStatus::ExitCertified(ClaimWait::UnansweredDestination);

fn build_automatic_output(destination: u32) -> Output {
    Output { claim_mode: ClaimMode::Automatic, ..build_output(destination, 5) }
}

fn connect_stub(server: &MockServer) -> proto::ButtonwoodClient<HttpClient> {
    let config = ClientConfig::new(format!("http://{}", server.address).parse().unwrap());
    proto::ButtonwoodClient::new(HttpClient::plaintext_http2_only(), config)
}

fn get_outputs(status: TransferStatus) -> Vec<OutputStatus> {
    let TransferStatus::Certified { outputs, .. } = status else { panic!("{status:?}") };
    outputs
}

fn count_waits(server: &MockServer) -> usize {
    let requests = &server.lock_state().requests;
    requests.iter().filter(|request| matches!(request, ChainRequest::WaitForCredits(_))).count()
}

async fn wait_for_registrations(server: &MockServer, count: usize) {
    while count_waits(server) < count {
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

/// Does a relayer's work for the first output of `signed`, once `wait_count` waits have been registered.
async fn deliver_output(
    server: &MockServer,
    signed: &SignedOperation,
    wait_count: usize,
) -> ClaimReceipt {
    wait_for_registrations(server, wait_count).await;
    let client = server.connect().await;
    client.claim_output(&client.submit(signed.clone()).await.unwrap(), 0).await.unwrap()
}

#[tokio::test]
async fn submit_waits_for_an_automatic_output_and_not_for_a_manual_one() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let signed =
        sign_withdrawal(&client, 0, &[build_automatic_output(1), build_output(2, 5)]).await;
    let (status, credit) =
        tokio::join!(client.submit_and_wait(signed.clone()), deliver_output(&server, &signed, 1));
    let manual = OutputStatus::ExitCertified(ClaimWait::ManualClaim);
    assert_eq!(get_outputs(status.unwrap()), [OutputStatus::Settled(credit), manual]);
    assert_eq!(count_waits(&server), 1);
}

#[tokio::test]
async fn wait_is_registered_again_after_its_destination_was_unavailable() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let signed = sign_withdrawal(&client, 0, &[build_automatic_output(1)]).await;
    server.lock_state().wait_replies.push_back(refuse_call(ErrorCode::Unavailable));
    server.lock_state().wait_replies.push_back(Ok(ChainReply::WaitForCredits(Vec::new())));
    let (status, credit) =
        tokio::join!(client.submit_and_wait(signed.clone()), deliver_output(&server, &signed, 3));
    assert_eq!(get_outputs(status.unwrap()), [OutputStatus::Settled(credit)]);
}

#[tokio::test]
async fn long_wait_for_credits_outlasts_a_registration_that_timed_out_after_a_failover() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let receipt = withdraw_once(&client, 0).await.unwrap();
    let request = proto::WaitForCreditsRequest {
        exits: vec![encode(&receipt.get_exits()[0]).into()],
        timeout_ms: Some(60_000),
    };
    let stub = connect_stub(&server);
    let wait = async {
        let mut stream = stub.wait_for_credits(request).await.unwrap();
        stream.message().await.unwrap().unwrap().to_owned_message()
    };
    let fail_and_claim = async {
        wait_for_registrations(&server, 1).await;
        tokio::time::sleep(MAX_CREDIT_WAIT).await;
        server.lock_state().wait_replies.push_back(refuse_call(ErrorCode::Unavailable));
        client.claim_output(&receipt, 0).await.unwrap();
    };
    let (response, ()): (proto::WaitForCreditsResponse, _) = tokio::join!(wait, fail_and_claim);
    assert_eq!((response.credit_groups.len(), response.failures), (1, Vec::new()));
    assert_eq!(count_waits(&server), 2);
}

#[tokio::test]
async fn held_output_is_answered_with_its_hold() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let signed = sign_withdrawal(&client, 0, &[build_automatic_output(1)]).await;
    let held = ChainReply::WaitForCredits(vec![(0, WaitOutcome::Held)]);
    server.lock_state().wait_replies.push_back(Ok(held));
    let hold = PolicyHold::BlockedSource(ChainId(0));
    let status = ChainReply::GetExitStatus(ExitStatus::Unclaimed { hold: Some(hold.clone()) });
    server.rewrite_replies(move |_, reply| match reply {
        Ok(ChainReply::GetExitStatus(_)) => Ok(status.clone()),
        reply => reply,
    });
    let outputs = get_outputs(client.submit_and_wait(signed).await.unwrap());
    assert_eq!(outputs, [OutputStatus::ExitCertified(ClaimWait::DestinationPolicy(hold))]);
    assert_eq!(count_waits(&server), 1);
}

#[tokio::test]
async fn timeout_gives_the_receipt_and_the_current_stage() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let signed = sign_withdrawal(&client, 0, &[build_automatic_output(1)]).await;
    let receipt = client.submit(signed.clone()).await.unwrap();
    let request = proto::WaitForSettlementRequest {
        transfers: vec![TransferQuery::from(&signed).into()],
        timeout_ms: Some(300),
        ..Default::default()
    };
    let response = connect_stub(&server).wait_for_settlement(request).await.unwrap().into_owned();
    let status = response.results[0].status.clone().into_option().unwrap().try_into();
    let outputs = vec![OutputStatus::ExitCertified(ClaimWait::AutomaticDelivery)];
    assert_eq!(status, Ok(TransferStatus::Certified { receipt, outputs }));
}

#[tokio::test]
async fn destination_cannot_give_a_waiting_call_an_error_or_another_payments_credit() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let other = client.claim_output(&withdraw_once(&client, 0).await.unwrap(), 0).await.unwrap();
    let credited = |index| (index, WaitOutcome::Credited(other.clone()));
    let false_status = ChainReply::GetExitStatus(ExitStatus::Claimed(other.clone()));
    for (wait_reply, status_reply) in [
        (refuse_call(ErrorCode::ChainStopped), refuse_call(ErrorCode::Expired)),
        (Ok(ChainReply::WaitForCredits(vec![credited(0)])), Ok(false_status)),
    ] {
        server.lock_state().rewrite = None;
        let signed = sign_withdrawal(&client, 0, &[build_automatic_output(2)]).await;
        server.lock_state().wait_replies.push_back(wait_reply);
        server.rewrite_replies(move |chain, reply| match chain {
            ChainId(2) => status_reply.clone(),
            _ => reply,
        });
        assert_eq!(get_outputs(client.submit_and_wait(signed).await.unwrap()), [UNANSWERED]);
    }

    server.lock_state().rewrite = None;
    let receipt = withdraw_once(&client, 0).await.unwrap();
    for wait_reply in [
        refuse_call(ErrorCode::Expired),
        Ok(ChainReply::WaitForCredits(vec![credited(0)])),
        Ok(ChainReply::WaitForCredits(vec![credited(1)])),
        Ok(ChainReply::WaitForCredits(vec![(0, WaitOutcome::Held)])),
    ] {
        server.lock_state().wait_replies.push_back(wait_reply);
        assert!(client.wait_for_settlement(&receipt).await.unwrap_err().is_retriable());
        assert!(server.lock_state().wait_replies.is_empty());
    }
}

#[tokio::test]
async fn sdk_refuses_a_credit_with_a_false_proof() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let receipt = withdraw_once(&client, 0).await.unwrap();
    let credit = client.claim_output(&receipt, 0).await.unwrap();
    let forged = ClaimReceipt { proof: vec![[7; 32]], ..credit.clone() };
    let reply = ChainReply::WaitForCredits(vec![(0, WaitOutcome::Credited(forged))]);
    server.lock_state().wait_replies.push_back(Ok(reply));
    let (client, codes) = observe_codes(&client);
    assert_eq!(client.wait_for_settlement(&receipt).await, Ok(vec![credit]));
    assert_eq!(*codes.lock().unwrap(), [ErrorCode::InvalidResponse]);
}

#[tokio::test]
async fn concurrent_waits_share_a_registration_and_each_ends_with_its_own_credit() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let receipts = join_all((0..50).map(|_| withdraw_once(&client, 0))).await;
    let receipts = Vec::from_iter(receipts.into_iter().map(Result::unwrap));
    let unclaimed = join_all(receipts[1..].iter().map(|it| client.wait_for_settlement(it)));
    let claim = async {
        wait_for_registrations(&server, 1).await;
        client.claim_output(&receipts[0], 0).await.unwrap()
    };
    let (credits, credit) = tokio::select! {
        biased;
        results = unclaimed => panic!("{results:?}"),
        results = async { tokio::join!(client.wait_for_settlement(&receipts[0]), claim) } => results,
    };
    assert_eq!(credits, Ok(vec![credit]));
    let requests = &server.lock_state().requests;
    let first_size = requests.iter().find_map(|request| match request {
        ChainRequest::WaitForCredits(call) => Some(call.exits.len()),
        _ => None,
    });
    assert_eq!(first_size, Some(receipts.len()));
}

#[tokio::test]
async fn each_transfer_of_a_wait_has_its_own_status_or_its_sources_error() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let committed = sign_withdrawal(&client, 0, &[build_automatic_output(1)]).await;
    let unknown = sign_withdrawal(&client, 1, &[build_output(2, OVERDRAFT.0)]).await;
    let receipt = client.submit(committed.clone()).await.unwrap();
    let mut first_status = Some(OperationStatus::Committed { height: Height(1) });
    server.rewrite_replies(move |chain, reply| match (chain, reply) {
        (ChainId(0), Ok(ChainReply::GetOperation(status))) => {
            Ok(ChainReply::GetOperation(first_status.take().unwrap_or(status)))
        }
        (ChainId(2), _) => refuse_call(ErrorCode::ChainStopped),
        (_, reply) => reply,
    });
    let stopped = TransferQuery { source: ChainId(2), ..(&unknown).into() };
    let queries = [(&unknown).into(), stopped, (&committed).into()];
    let (statuses, credit) =
        tokio::join!(client.wait_for_transfers(&queries), deliver_output(&server, &committed, 1));
    let statuses = statuses.unwrap().into_iter().map(|status| status.map_err(|error| error.code));
    let settled =
        TransferStatus::Certified { receipt, outputs: vec![OutputStatus::Settled(credit)] };
    let expected = [Ok(TransferStatus::Unknown), Err(ErrorCode::ChainStopped), Ok(settled)];
    assert_eq!(Vec::from_iter(statuses), expected);
}

#[tokio::test]
async fn waits_for_a_stalled_destination_fill_only_its_share() {
    const OUTPUT_COUNT: usize = 1_000;
    let settings = GatewaySettings { max_items_per_chain: 10_000, ..Default::default() };
    let server = MockServer::start().await.start_peer(settings).await;
    let client = server.connect().await;
    let large = sign_withdrawal(&client, 0, &[build_automatic_output(1); OUTPUT_COUNT]).await;
    server.lock_state().stalled_chains.insert(ChainId(1));
    let mut waits = tokio::task::JoinSet::new();
    // One client gets half of a chain's limit.
    for wait_count in 1..=5 {
        let (client, large) = (client.clone(), large.clone());
        waits.spawn(async move { client.submit_and_wait(large).await });
        wait_for_registrations(&server, wait_count).await;
    }
    let outputs = get_outputs(client.submit_and_wait(large).await.unwrap());
    assert_eq!(outputs, [UNANSWERED; OUTPUT_COUNT]);
    let signed = sign_withdrawal(&client, 0, &[build_automatic_output(2)]).await;
    let (status, credit) =
        tokio::join!(client.submit_and_wait(signed.clone()), deliver_output(&server, &signed, 6));
    assert_eq!(get_outputs(status.unwrap()), [OutputStatus::Settled(credit)]);
}

#[tokio::test]
async fn expired_request_reaches_no_chain_and_all_of_it_is_retriable() {
    let server = MockServer::start().await;
    let (client, stub) = (server.connect().await, connect_stub(&server));
    let signed = sign_withdrawal(&client, 0, &[build_output(1, 5)]).await;
    let operation = proto::Operation::from(&signed);
    let operations = vec![operation.clone(); 2_500];
    let request =
        proto::SubmitBatchRequest { operations, timeout_ms: Some(0), ..Default::default() };
    let results = stub.submit_batch(request).await.unwrap().into_owned().results;
    assert_eq!(results.len(), 2_500);
    assert!(results.iter().all(|result| result.error.retriable == Some(true)));
    let timed = proto::Operation { timeout_ms: Some(0), ..operation };
    let error = stub.submit(timed.clone()).await.unwrap_err();
    assert_eq!(buttonwood_api::read_connect_error(&error).unwrap().retriable, Some(true));

    // A misplaced option is the request's error, which is not the outcome of the operation.
    let request = proto::SubmitBatchRequest { operations: vec![timed], ..Default::default() };
    stub.submit_batch(request).await.unwrap_err();
    assert!(server.lock_state().requests.is_empty());
}
