//! Retries, failover, isolation and the refusal of forged responses.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_client::ErrorCode::*;
use buttonwood_client::messages::chain::*;
use buttonwood_client::protocol::*;
use buttonwood_client::*;
use buttonwood_gateway::GatewaySettings;
use futures::FutureExt;

use crate::mock_server::*;

/// Makes `follower` answer as a replica of chain 0 whose sequencer is `sequencer`.
fn redirect_calls(follower: &MockServer, sequencer: &MockServer) {
    let node = NodeId::Replica { group: GroupId::Chain(ChainId(0)), index: 1 };
    follower.lock_state().public_addresses.insert(node, sequencer.address.clone());
    let error = ApiError { sequencer: Some(1), ..ApiError::new(NotSequencer, "follower") };
    follower.rewrite_replies(move |_, _| Err(error.clone()));
}

#[tokio::test]
async fn lost_reply_is_retried_with_the_same_bytes() {
    let server = MockServer::start().await;
    let (client, codes) = observe_codes(&server.connect().await);
    server.rewrite_next_reply(|_| refuse_call(Unavailable));
    let receipt = withdraw_once(&client, 0).await.unwrap();
    assert_eq!(receipt.get_exits()[0].position, Position(0));
    assert_eq!(*codes.lock().unwrap(), [Unavailable]);
    let requests = Vec::from_iter(server.lock_state().requests.iter().map(encode));
    assert_eq!(requests, vec![requests[0].clone(); 2]);
}

#[tokio::test]
async fn final_error_and_single_attempt_client_do_not_retry() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let single = client.with_retry_policy(RetryPolicy::none());
    for (client, code) in [(client, InsufficientBalance), (single, Overloaded)] {
        server.refuse_next_submissions(&[code]);
        let signed = sign_withdrawal(&client, 0, &[build_output(2, 5)]).await;
        assert_eq!(client.submit(signed).await, Err(ApiError::new(code, "injected")));
    }
}

#[tokio::test]
async fn deadline_says_that_the_outcome_is_unknown() {
    let server = MockServer::start().await;
    let policy = RetryPolicy::from_deadline(Duration::from_millis(50));
    let client = server.connect().await.with_retry_policy(policy);
    server.rewrite_replies(|_, _| refuse_call(QuotaExceeded));
    server.lock_state().stalled_chains.insert(ChainId(1));
    for source in [0, 1] {
        let error = withdraw_once(&client, source).await.unwrap_err();
        assert!(error.is_retriable() && error.message.contains("outcome is unknown"), "{error}");
    }
}

#[tokio::test]
async fn follower_redirects_to_the_sequencer_unless_the_client_makes_single_attempts() {
    let follower = MockServer::start().await;
    let sequencer = follower.start_peer(GatewaySettings::default()).await;
    redirect_calls(&follower, &sequencer);
    let (client, codes) = observe_codes(&follower.connect().await);
    withdraw_once(&client, 0).await.unwrap();
    client.get_certificate(ChainId(0), None).await.unwrap();
    assert_eq!(*codes.lock().unwrap(), [NotSequencer]);
    let error = withdraw_once(&client.with_retry_policy(RetryPolicy::none()), 0).await.unwrap_err();
    assert_eq!((error.code, error.sequencer), (NotSequencer, Some(1)));
}

#[tokio::test]
async fn wrong_chain_ends_a_submission_only_when_no_url_serves_the_chain() {
    let gateway = MockServer::start().await;
    let follower = gateway.start_peer(GatewaySettings::default()).await;
    let sequencer = gateway.start_peer(GatewaySettings::default()).await;
    redirect_calls(&follower, &sequencer);
    sequencer.rewrite_replies(|_, _| refuse_call(WrongChain));
    let client = follower.connect().await;
    let error = withdraw_once(&client, 0).await.unwrap_err();
    assert_eq!((error.code, error.is_retriable()), (WrongChain, true), "a gateway can execute it");
    let urls = [&follower.address, &sequencer.address, &gateway.address];
    withdraw_once(&client.with_urls(&urls).unwrap(), 0).await.unwrap();
}

#[tokio::test]
async fn operation_in_flight_fails_over_when_its_server_stops() {
    let first = MockServer::start().await;
    let second = first.start_peer(GatewaySettings::default()).await;
    let client = first.connect().await.with_urls(&[&first.address, &second.address]).unwrap();
    let (client, codes) = observe_codes(&client);
    first.lock_state().stalled_chains.insert(ChainId(0));
    let stop_server = async move { first.wait_for_requests(1).await };
    tokio::join!(withdraw_once(&client, 0), stop_server).0.unwrap();
    withdraw_once(&client, 1).await.unwrap();
    assert_eq!(*codes.lock().unwrap(), [Unavailable]);
}

#[tokio::test]
async fn silent_server_is_left_without_an_attempt_timeout() {
    let server = MockServer::start().await;
    // Like a paused process, it has a listen queue and never answers.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let urls = [silent.local_addr().unwrap().to_string(), server.address.clone()];
    let policy = RetryPolicy { attempt_timeout: Duration::MAX, ..RetryPolicy::default() };
    let client = server.connect().await.with_urls(&urls).unwrap().with_retry_policy(policy);
    withdraw_once(&client, 0).await.unwrap();
}

#[tokio::test]
async fn client_of_another_network_does_not_connect() {
    let server = MockServer::start().await;
    let network = server.connect().await.get_network_id();
    for (expected, is_accepted) in [(network, true), (NetworkId([0; 32]), false)] {
        let settings = ClientSettings { expected_network: Some(expected), ..Default::default() };
        assert_eq!(Client::connect(&[&server.address], settings).await.is_ok(), is_accepted);
    }
}

#[tokio::test]
async fn client_connects_but_does_not_sign_while_the_aggregator_is_down() {
    let server = MockServer::start().await;
    server.lock_state().is_aggregator_down = true;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    assert_eq!(withdraw_once(&client, 0).await.unwrap_err().code, Unavailable);
    server.lock_state().is_aggregator_down = false;
    withdraw_once(&client, 0).await.unwrap();
}

#[tokio::test]
async fn forged_operation_receipts_are_refused() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let other = withdraw_once(&client, 0).await.unwrap();
    let forgeries: [fn(&mut OperationReceipt, OperationReceipt); 3] = [
        |receipt, other| *receipt = other,
        |receipt, other| receipt.certificate = other.certificate,
        |receipt, _| {
            Arc::make_mut(&mut receipt.certificate).inclusion.checkpoint.signature.0[0] ^= 1
        },
    ];
    for forge in forgeries {
        let other = other.clone();
        server.rewrite_next_reply(move |mut reply| {
            let Ok(ChainReply::SubmitOperations(results)) = &mut reply else { unreachable!() };
            forge(results[0].as_mut().unwrap(), other);
            reply
        });
        assert_eq!(withdraw_once(&client, 0).await.unwrap_err().code, InvalidResponse);
    }
}

#[tokio::test]
async fn valid_proofs_of_something_else_are_refused() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let (source, destination) = (ChainId(0), ChainId(2));
    let first = withdraw_once(&client, 0).await.unwrap();
    let signed = sign_withdrawal(&client, 0, &[build_output(2, 5)]).await;
    let second = client.submit(signed.clone()).await.unwrap();
    let credit = client.claim_output(&first, 0).await.unwrap();
    let bundle = first.build_claim_bundle(0).unwrap();
    let other_genesis = encode(&server.lock_chains().network.chain_geneses[1]).into();
    server.rewrite_replies(move |_, reply| {
        Ok(match reply? {
            ChainReply::SubmitClaim(_) => ChainReply::SubmitClaim(vec![Ok(credit.clone())]),
            ChainReply::GetClaim(_) => ChainReply::GetClaim(Some(credit.clone())),
            ChainReply::GetExitStatus(_) => {
                ChainReply::GetExitStatus(ExitStatus::Claimed(credit.clone()))
            }
            ChainReply::GetCertificate(_) => ChainReply::GetCertificate(credit.certificate.clone()),
            ChainReply::GetClaimProof(proof) => {
                ChainReply::GetClaimProof(ClaimProof { bundle: bundle.clone(), ..proof })
            }
            ChainReply::GetGenesisChunk(_) => ChainReply::GetGenesisChunk(GenesisChunk {
                chunk_count: 1,
                bytes: Clone::clone(&other_genesis),
            }),
            reply => reply,
        })
    });
    let position = Position(1);
    let request = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
    // The headers no longer match the latest checkpoint.
    server.lock_chains().network.checkpoints.truncate(1);
    let errors = [
        client.get_network_status().await.err(),
        client.claim_output(&second, 0).await.err(),
        client.get_claim(destination, source, position).await.err(),
        client.get_transfer_status((&signed).into()).await.err(),
        client.get_certificate(source, None).await.err(),
        client.get_claim_proof(source, request).await.err(),
        client.get_chain_genesis(source).await.err(),
    ];
    assert_eq!(errors.map(|error| error.map(|error| error.code)), [Some(InvalidResponse); 7]);
}

#[tokio::test]
async fn claim_retries_one_exit_and_keeps_the_results_of_the_others() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    client
        .withdraw(&get_wallet(), ChainId(0), generate_transfer_id(), vec![build_output(1, 5); 3])
        .await
        .unwrap();
    let request =
        GetClaimProof { position: Position(0), max_exit_count: 3, exit_root_height: None };
    let bundle = client.get_claim_proof(ChainId(0), request).await.unwrap().bundle;
    let mut refusals = vec![[(0, Overloaded), (2, RefusedByPolicy)], [(1, Overloaded); 2]];
    server.rewrite_replies(move |_, mut reply| {
        let Ok(ChainReply::SubmitClaim(results)) = &mut reply else { unreachable!() };
        for (index, code) in refusals.remove(0) {
            results[index] = Err(ApiError::new(code, "injected"));
        }
        reply
    });
    let results = client.claim(&bundle).await.unwrap();
    let codes = Vec::from_iter(results.into_iter().map(|result| Some(result.err()?.code)));
    assert_eq!(codes, [None, None, Some(RefusedByPolicy)]);
}

#[tokio::test]
async fn unreachable_destination_fails_the_status_instead_of_moving_it_back() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let signed = sign_withdrawal(&client, 0, &[build_output(1, 5)]).await;
    client.submit(signed.clone()).await.unwrap();
    server.rewrite_replies(
        |chain, reply| if chain.0 == 1 { refuse_call(Unavailable) } else { reply },
    );
    assert_eq!(client.get_transfer_status((&signed).into()).await.unwrap_err().code, Unavailable);
}

#[tokio::test]
async fn stalled_chain_is_refused_and_does_not_block_its_stream() {
    let settings = GatewaySettings { max_items_per_client: 10_000, ..Default::default() };
    let server = MockServer::start().await.start_peer(settings).await;
    server.lock_state().stalled_chains.insert(ChainId(0));
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let withdraw = |source| {
        let client = client.clone();
        let outputs = vec![build_output(2, 1); 1_000];
        tokio::spawn(async move {
            client.withdraw(&get_wallet(), ChainId(source), generate_transfer_id(), outputs).await
        })
    };
    let mut stalled = Vec::new();
    for request_count in 1..=5 {
        stalled.push(withdraw(0));
        server.wait_for_requests(request_count).await;
    }
    assert_eq!(withdraw(0).await.unwrap().unwrap_err().code, Overloaded);
    withdraw(1).await.unwrap().unwrap();
    assert!(stalled.iter().all(|task| !task.is_finished()));
}

#[tokio::test]
async fn stream_resumes_without_gap_or_repeat_after_faults_and_cancellation() {
    let first = MockServer::start().await;
    let second = first.start_peer(GatewaySettings::default()).await;
    let client = first.connect().await.with_urls(&[&first.address, &second.address]).unwrap();
    let (client, codes) = observe_codes(&client);
    let chain = ChainId(0);
    let mut stream = client.subscribe_transfers(chain, TransferKind::Exits, Height(1));
    let mut first = Some(first);
    for height in 1..=8 {
        assert!(stream.receive_epoch().now_or_never().is_none());
        match height {
            3 => drop(first.take()),
            5 => second.rewrite_next_reply(|_| refuse_call(Unavailable)),
            7 => second.rewrite_next_reply(|mut reply| {
                let Ok(ChainReply::ReadTransfers(epochs)) = &mut reply else { unreachable!() };
                epochs[0].transfers.clear();
                reply
            }),
            _ => {}
        }
        let mut operations = vec![sign_withdrawal(&client, 0, &[build_output(1, 5)]).await];
        operations.truncate(height as usize % 2);
        second.lock_chains().certify_epoch(chain, Vec::new(), operations);
        let epoch = stream.receive_epoch().await.unwrap();
        assert_eq!(epoch.certificate.header.height, Height(height));
        assert_eq!(epoch.transfers.len() as u64, height % 2);
        assert_eq!(stream.get_next_height(), Height(height + 1));
    }
    assert!(codes.lock().unwrap().contains(&InvalidResponse));
}

#[tokio::test]
async fn stream_reconnects_or_fails_although_every_call_is_cancelled() {
    async fn poll_epoch(stream: &mut TransferStream) -> Result<EpochTransfers, ApiError> {
        let started_at = tokio::time::Instant::now();
        loop {
            if let Some(result) = stream.receive_epoch().now_or_never() {
                return result;
            }
            assert!(started_at.elapsed() < Duration::from_secs(60), "the stream has stalled");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    let server = MockServer::start().await;
    let client = server.connect().await;
    let subscribe =
        |client: &Client| client.subscribe_transfers(ChainId(0), TransferKind::Exits, Height(1));
    server.lock_chains().certify_epoch(ChainId(0), Vec::new(), Vec::new());
    server.rewrite_next_reply(|mut reply| {
        let Ok(ChainReply::ReadTransfers(epochs)) = &mut reply else { unreachable!() };
        epochs.push(epochs[0].clone());
        reply
    });
    poll_epoch(&mut subscribe(&client)).await.unwrap();

    drop(server);
    let client = client.with_retry_policy(RetryPolicy::from_deadline(Duration::from_millis(100)));
    assert!(poll_epoch(&mut subscribe(&client)).await.unwrap_err().is_retriable());
}

#[tokio::test]
async fn an_export_through_a_server_with_a_stale_registry_passes_its_audit() {
    let server = MockServer::start().await;
    let stale_registry = server.connect().await.get_registry();
    {
        let mut chains = server.lock_chains();
        let change = RegistryChange::SetChainQuota { chain: ChainId(1), quota: Quota::default() };
        let entry = RegistryEntry { update: chains.network.sign_update(change), retirement: None };
        chains.network.registry.apply_entry(entry).unwrap();
        chains.certify_epoch(ChainId(0), Vec::new(), Vec::new());
    }
    let client = server.connect().await;
    server.lock_state().is_aggregator_down = true;
    server.lock_state().stale_registry = Some(stale_registry);
    let mut export = Vec::new();
    buttonwood_audit::export_chain(&client, ChainId(0), &mut export).await.unwrap();
    buttonwood_audit::audit_export(&export[..], None).unwrap();
}

#[tokio::test]
async fn a_page_of_epochs_may_take_longer_than_the_attempt_timeout() {
    let server = MockServer::start().await;
    server.lock_chains().certify_epoch(ChainId(0), Vec::new(), Vec::new());
    let attempt_timeout = Duration::from_millis(10);
    let policy =
        RetryPolicy { attempt_timeout, ..RetryPolicy::from_deadline(Duration::from_secs(10)) };
    let client = server.connect().await.with_retry_policy(policy);
    server.rewrite_replies(move |_, reply| {
        std::thread::sleep(10 * attempt_timeout);
        reply
    });
    assert_eq!(client.read_epochs(ChainId(0), Height(1), 1).await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_blocked_source_is_refused_without_the_aggregator() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    server.lock_state().is_aggregator_down = true;
    server.rewrite_replies(|_, _| {
        let policy = ClaimPolicy { blocked_sources: [ChainId(0)].into(), ..Default::default() };
        Ok(ChainReply::GetClaimPolicy(VersionedPolicy::new(1, policy)))
    });
    let output = Output { claim_mode: ClaimMode::Automatic, ..build_output(1, 5) };
    assert_eq!(
        client.check_destinations(ChainId(0), [&output]).await.unwrap_err().code,
        RefusedByPolicy
    );
}

#[tokio::test]
async fn stream_refuses_a_skipped_epoch() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    (0..2).for_each(|_| server.lock_chains().certify_epoch(ChainId(0), Vec::new(), Vec::new()));
    server.rewrite_next_reply(|mut reply| {
        let Ok(ChainReply::ReadTransfers(epochs)) = &mut reply else { unreachable!() };
        epochs.remove(0);
        reply
    });
    let mut stream = client.subscribe_transfers(ChainId(0), TransferKind::Exits, Height(1));
    assert_eq!(stream.receive_epoch().await.unwrap_err().code, InvalidResponse);
    assert_eq!(stream.receive_epoch().await.unwrap().certificate.header.height, Height(1));
}

#[tokio::test]
async fn refusal_after_an_unanswered_attempt_is_final() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    for first_code in [Unavailable, Overloaded] {
        server.refuse_next_submissions(&[first_code, InsufficientBalance]);
        let signed = sign_withdrawal(&client, 0, &[build_output(2, 5)]).await;
        let error = client.submit(signed).await.unwrap_err();
        assert_eq!((error.code, error.is_retriable()), (InsufficientBalance, false));
    }
}

#[tokio::test]
async fn remote_url_needs_the_network_id() {
    let server = MockServer::start().await;
    // The first URL would answer, so the second is never dialled.
    let urls = [server.address.as_str(), "https://gateway.invalid"];
    let error = Client::connect(&urls, ClientSettings::default()).await.err().unwrap();
    assert!(error.code == InvalidArgument && error.message.contains("network id"), "{error}");
    let expected_network = Some(server.connect().await.get_network_id());
    let settings = ClientSettings { expected_network, ..ClientSettings::default() };
    assert!(Client::connect(&urls, settings).await.is_ok());
}

#[tokio::test]
async fn an_unlisted_token_is_refused_for_good_only_under_the_latest_registry() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let token = TokenId { issuer: ChainId(0), index: 9 };
    let output = Output { token, claim_mode: ClaimMode::Automatic, ..build_output(1, 5) };
    for (is_down, expected) in [(true, ErrorCode::Unavailable), (false, ErrorCode::RefusedByPolicy)]
    {
        server.lock_state().is_aggregator_down = is_down;
        let error = client.check_destinations(ChainId(0), [&output]).await.unwrap_err();
        assert_eq!(error.code, expected);
    }
}

#[tokio::test]
async fn a_clients_reads_beyond_its_window_wait_at_the_gateway() {
    const WINDOW: usize = 512;
    let server = MockServer::start().await;
    let client = server.connect().await;
    server.lock_state().stalled_chains.insert(ChainId(1));
    let read_claim = |chain| client.get_claim(ChainId(chain), ChainId(0), Position(0));
    let flood = futures::future::join_all((0..2 * WINDOW).map(|_| read_claim(1)));
    let read_other_chain = async {
        server.wait_for_requests(WINDOW).await;
        assert_eq!(read_claim(2).await, Ok(None));
    };
    tokio::select! {
        biased;
        _ = flood => unreachable!("the chain is stalled"),
        () = read_other_chain => assert_eq!(server.lock_state().requests.len(), WINDOW + 1),
    }
}

#[tokio::test]
async fn unanswered_claims_of_a_client_reach_a_chain_one_window_at_a_time() {
    const CLAIM_COUNT: usize = 4 * 512;
    const WINDOW_HOLD_DURATION: Duration = Duration::from_millis(250);
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let bundle = withdraw_once(&client, 0).await.unwrap().build_claim_bundle(0).unwrap();
    server.lock_state().stalled_chains.insert(bundle.destination);
    server.lock_state().answers_probes = true;
    server.lock_state().requests.clear();
    let started_at = tokio::time::Instant::now();
    let flood = futures::future::join_all((0..CLAIM_COUNT).map(|_| client.claim(&bundle)));
    tokio::select! {
        biased;
        _ = flood => unreachable!("the chain is stalled"),
        () = server.wait_for_requests(CLAIM_COUNT) => {}
    }
    let elapsed = started_at.elapsed();
    assert!(elapsed >= 3 * WINDOW_HOLD_DURATION, "all claims were forwarded in {elapsed:?}");
}

#[tokio::test]
async fn a_chain_that_reads_no_call_gets_only_one_window_of_a_clients_claims() {
    const WINDOW: usize = 512;
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let bundle = withdraw_once(&client, 0).await.unwrap().build_claim_bundle(0).unwrap();
    server.lock_state().stalled_chains.insert(bundle.destination);
    server.lock_state().requests.clear();
    let flood = futures::future::join_all((0..2 * WINDOW).map(|_| client.claim(&bundle)));
    let wait = async {
        server.wait_for_requests(WINDOW + 1).await;
        tokio::time::sleep(Duration::from_millis(600)).await;
    };
    tokio::select! {
        biased;
        _ = flood => unreachable!("the chain is stalled"),
        () = wait => {}
    }
    let is_claim = |request: &&ChainRequest| matches!(request, ChainRequest::SubmitClaim(_));
    assert_eq!(server.lock_state().requests.iter().filter(is_claim).count(), WINDOW);
}

#[tokio::test]
async fn cancelled_claims_keep_their_slots_in_the_window() {
    const WINDOW: usize = 512;
    const WINDOW_HOLD_DURATION: Duration = Duration::from_millis(250);
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let bundle = withdraw_once(&client, 0).await.unwrap().build_claim_bundle(0).unwrap();
    server.lock_state().stalled_chains.insert(bundle.destination);
    server.lock_state().answers_probes = true;
    server.lock_state().requests.clear();
    let started_at = tokio::time::Instant::now();
    for round in 1..=4 {
        let flood = futures::future::join_all((0..WINDOW).map(|_| client.claim(&bundle)));
        tokio::select! {
            biased;
            _ = flood => unreachable!("the chain is stalled"),
            () = server.wait_for_requests(round * WINDOW) => {}
        }
    }
    let elapsed = started_at.elapsed();
    assert!(elapsed >= 3 * WINDOW_HOLD_DURATION, "all claims were forwarded in {elapsed:?}");
}

#[tokio::test]
async fn large_claims_are_charged_by_their_bytes_before_they_reach_the_chain() {
    use futures::StreamExt;
    const CLAIM_COUNT: usize = 40;
    const MAX_FORWARDED_COUNT: usize = 16;
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let mut bundle = withdraw_once(&client, 0).await.unwrap().build_claim_bundle(0).unwrap();
    bundle.exit_proof = vec![[0; 32]; 32_000];
    server.lock_state().stalled_chains.insert(bundle.destination);
    let claims = (0..CLAIM_COUNT).map(|_| client.claim(&bundle));
    let codes =
        futures::stream::FuturesUnordered::from_iter(claims).map(|result| result.unwrap_err().code);
    let codes: Vec<_> = codes.take(CLAIM_COUNT - MAX_FORWARDED_COUNT).collect().await;
    assert_eq!(codes, [ErrorCode::Overloaded; CLAIM_COUNT - MAX_FORWARDED_COUNT]);
}

#[tokio::test]
async fn at_most_16_rejected_large_claims_of_a_client_reach_a_chain_in_a_second() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let mut bundle = withdraw_once(&client, 0).await.unwrap().build_claim_bundle(0).unwrap();
    bundle.exit_proof = vec![[0; 32]; 32_000];
    server.rewrite_replies(|_, _| Err(ApiError::new(InvalidProof, "injected")));
    let (started_at, mut forwarded_count) = (tokio::time::Instant::now(), 0);
    while forwarded_count <= 16 {
        match client.claim(&bundle).await.unwrap_err().code {
            InvalidProof => forwarded_count += 1,
            code => assert_eq!(code, Overloaded),
        }
    }
    assert!(started_at.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_stream_stops_if_a_recovery_has_discarded_its_last_epoch() {
    let chain = ChainId(0);
    let cases = [(1, false), (2, false), (3, false), (1, true)];
    for (recovered_height, is_paused) in cases {
        // Both have the same genesis, and each its own history.
        let (lost, recovered) = (MockServer::start().await, MockServer::start().await);
        let client = lost.connect().await.with_urls(&[&lost.address, &recovered.address]).unwrap();
        let mut stream = client.subscribe_transfers(chain, TransferKind::Exits, Height(1));
        for _ in 0..2 {
            withdraw_once(&client, 0).await.unwrap();
            stream.receive_epoch().await.unwrap();
        }
        recovered.lock_state().sends_heartbeats = true;
        recovered.lock_chains().network.rotate_aggregator_key();
        for _ in 0..recovered_height {
            recovered.lock_chains().certify_epoch(chain, Vec::new(), Vec::new());
        }
        // A paused chain never answers for its latest certificate.
        recovered.rewrite_replies(move |_, reply| match reply {
            Ok(ChainReply::GetCertificate(_)) if is_paused => refuse_call(ChainStopped),
            reply => reply,
        });
        drop(lost);
        let resumed = client.subscribe_transfers(chain, TransferKind::Exits, Height(3));
        for mut stream in [resumed.with_previous_hash(stream.get_previous_hash()), stream] {
            let result =
                tokio::time::timeout(Duration::from_secs(90), stream.receive_epoch()).await;
            let error = result.unwrap().unwrap_err();
            assert!(!error.is_retriable() && error.message.contains("recovery"), "{error}");
        }
    }
}

#[tokio::test]
async fn a_cached_policy_refuses_nothing_for_good() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let output = Output { claim_mode: ClaimMode::Automatic, ..build_output(1, 5) };
    let check_output = || client.check_destinations(ChainId(0), [&output]);
    let mut blocking = VersionedPolicy::default();
    blocking.policy.blocked_sources.insert(ChainId(0));
    server.rewrite_replies(move |_, _| Ok(ChainReply::GetClaimPolicy(blocking.clone())));
    assert_eq!(check_output().await.unwrap_err().code, RefusedByPolicy);
    server.rewrite_replies(|_, _| refuse_call(Unavailable));
    assert_eq!(check_output().await.unwrap_err().code, Unavailable);
}

#[tokio::test]
async fn a_later_client_signs_an_id_with_no_earlier_time() {
    let (server, transfer_id) = (MockServer::start().await, generate_transfer_id());
    let first_client = server.connect().await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    let first_ms = first_client.choose_valid_until_ms(transfer_id).await.unwrap();
    assert!(server.connect().await.choose_valid_until_ms(transfer_id).await.unwrap() >= first_ms);
}

#[tokio::test]
async fn a_running_client_signs_a_retry_with_no_earlier_time_than_another_client() {
    let (server, transfer_id) = (MockServer::start().await, generate_transfer_id());
    let retrying_client = server.connect().await;
    server.lock_chains().network.checkpoints[0].time_ms += 8_000;
    let first_ms = server.connect().await.choose_valid_until_ms(transfer_id).await.unwrap();
    // This is the documented minimum between the signings.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let action = Action::Withdraw { outputs: vec![build_output(1, 5)] };
    let retry = get_wallet().sign_action(&retrying_client, ChainId(0), transfer_id, action).await;
    assert!(retry.unwrap().operation.valid_until_ms >= first_ms);
}

#[tokio::test]
async fn another_payment_at_a_void_exits_position_does_not_settle_it() {
    let (lost, recovered) = (MockServer::start().await, MockServer::start().await);
    let void_receipt = withdraw_once(&lost.connect().await, 0).await.unwrap();
    let client = recovered.connect().await;
    client.claim_output(&withdraw_once(&client, 0).await.unwrap(), 0).await.unwrap();
    let error = client.wait_for_settlement(&void_receipt).await.unwrap_err();
    assert!(error.is_retriable() && error.message.contains("recovery"), "{error}");
}

#[tokio::test]
async fn a_new_client_leaves_a_first_gateway_that_is_partitioned() {
    let partitioned = MockServer::start().await;
    let healthy = partitioned.start_peer(Default::default()).await;
    partitioned.lock_state().is_aggregator_down = true;
    partitioned.lock_state().stalled_chains.insert(ChainId(0));
    // This ends before a gateway gives up on a chain.
    let retry = RetryPolicy::from_deadline(Duration::from_secs(14));
    let settings = ClientSettings { retry, ..Default::default() };
    let client =
        Client::connect(&[&partitioned.address, &healthy.address], settings).await.unwrap();
    client.get_claim_policy(ChainId(0)).await.unwrap();
}
