//! Each call's result when nothing fails.

use std::time::Duration;

use buttonwood_client::messages::chain::*;
use buttonwood_client::protocol::testing::{TOKEN, derive_key};
use buttonwood_client::protocol::*;
use buttonwood_client::*;

use crate::mock_chains::{BALANCE, OVERDRAFT};
use crate::mock_server::*;

#[tokio::test]
async fn transfer_status_moves_forward_for_each_output() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let signed = sign_withdrawal(&client, 0, &[build_output(2, 5), build_output(1, 6)]).await;
    let query = TransferQuery::from(&signed);
    assert_eq!(client.get_transfer_status(query).await, Ok(TransferStatus::Unknown));

    let height = Height(1);
    let committed = ChainReply::GetOperation(OperationStatus::Committed { height });
    server.rewrite_next_reply(|_| Ok(committed));
    assert_eq!(client.get_transfer_status(query).await, Ok(TransferStatus::Committed { height }));

    let receipt = client.submit(signed).await.unwrap();
    let first = client.claim_output(&receipt, 0).await.unwrap();
    let waiting = OutputStatus::ExitCertified(ClaimWait::ManualClaim);
    let outputs = vec![OutputStatus::Settled(first.clone()), waiting];
    let expected = TransferStatus::Certified { receipt: receipt.clone(), outputs };
    assert_eq!(client.get_transfer_status(query).await.as_ref(), Ok(&expected));
    assert_eq!(expected.get_stage(), Stage::ExitCertified);

    server.rewrite_replies(move |chain, reply| match chain {
        ChainId(1) => Ok(ChainReply::GetExitStatus(ExitStatus::Committed { height })),
        _ => reply,
    });
    assert_eq!(client.get_transfer_status(query).await.unwrap().get_stage(), Stage::ClaimCommitted);
    server.lock_state().rewrite = None;

    let (credits, second) =
        tokio::join!(client.wait_for_settlement(&receipt), client.claim_output(&receipt, 1));
    assert_eq!(credits, Ok(vec![first, second.unwrap()]));
    assert_eq!(client.get_transfer_status(query).await.unwrap().get_stage(), Stage::Settled);
}

#[tokio::test]
async fn transfer_expires_only_after_a_certified_timestamp_passes_valid_until() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let query = TransferQuery::from(&sign_withdrawal(&client, 0, &[build_output(1, 5)]).await);
    let time_ms = client.get_genesis().time_ms;
    let cases = [
        (None, Stage::Unknown),
        (Some(time_ms), Stage::Unknown),
        (Some(time_ms - 1), Stage::Expired),
    ];
    for (valid_until_ms, expected) in cases {
        let status = client.get_transfer_status(TransferQuery { valid_until_ms, ..query }).await;
        assert_eq!(status.unwrap().get_stage(), expected);
    }
}

#[tokio::test]
async fn each_signing_of_a_transfer_id_has_a_strictly_later_time() {
    let server = MockServer::start().await;
    let (client, transfer_id) = (server.connect().await, buttonwood_client::generate_transfer_id());
    let mut previous_ms = 0;
    for index in 0..1_000 {
        if index == 500 {
            // The same checkpoint is read again, which sets the estimated time back.
            client.get_network_info().await.unwrap();
        }
        let valid_until_ms = client.choose_valid_until_ms(transfer_id).await.unwrap();
        assert!(valid_until_ms > std::mem::replace(&mut previous_ms, valid_until_ms));
    }
}

#[tokio::test]
async fn valid_until_follows_checkpoint_time_and_not_the_local_clock() {
    let server = MockServer::start().await;
    let time_ms = 1_000;
    server.lock_chains().network.checkpoints[0].time_ms = time_ms;
    let lifetime = Duration::from_secs(1_000);
    let valid_until_ms = server.connect().await.compute_valid_until_ms(lifetime).await.unwrap();
    assert!((time_ms + 1_000_000..2_000_000).contains(&valid_until_ms), "{valid_until_ms}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_operations_are_batched_within_limits_and_fail_alone() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let mut operations = Vec::new();
    // One call can hold neither chain 0's operations nor chain 1's bytes.
    for (source, operation_count, output_count) in
        [(0, MAX_CALL_OPERATIONS + 1, 1), (1, 110, 1_000)]
    {
        for index in 0..operation_count {
            let outputs = vec![build_output(2, 1 + index as u128); output_count];
            operations.push(sign_withdrawal(&client, source, &outputs).await);
        }
    }
    let accepted_count = operations.len();
    let large_operations = operations[MAX_CALL_OPERATIONS + 1..].to_vec();
    assert!(measure_encoding(&large_operations) > buttonwood_api::limits::MAX_REQUEST_BYTES);
    let refused = [
        (0, vec![build_output(1, OVERDRAFT.0)], ErrorCode::InsufficientBalance),
        (0, vec![build_output(1, 0)], ErrorCode::InvalidAmount),
        (0, vec![build_output(0, 1)], ErrorCode::InvalidDestination),
        (3, vec![build_output(0, 1)], ErrorCode::UnknownChain),
        (0, vec![build_output(1, 1); 100_000], ErrorCode::RequestTooLarge),
    ];
    for (source, outputs, _) in &refused {
        operations.push(sign_withdrawal(&client, *source, outputs).await);
    }
    let results = client.submit_batch(operations).await;
    assert!(results[..accepted_count].iter().all(Result::is_ok));
    let codes = results[accepted_count..].iter().map(|result| result.as_ref().unwrap_err().code);
    assert!(codes.eq(refused.map(|case| case.2)));
    for error in results.iter().filter_map(|result| result.as_ref().err()) {
        // An unknown chain records nothing, and may be admitted later.
        assert_eq!(error.is_retriable(), error.code == ErrorCode::UnknownChain, "{error}");
    }
    let requests = &server.lock_state().requests;
    assert!(requests.len() < accepted_count);
    for request in requests {
        let ChainRequest::SubmitOperations(call) = request else { panic!("{request:?}") };
        // The SDK's limit on a message, which is below that of a call.
        assert!(call.operations.len() <= 4_096);
        assert!(measure_encoding(call) <= buttonwood_api::limits::MAX_REQUEST_BYTES);
    }
}

#[tokio::test]
async fn position_zero_of_chain_zero_is_claimed_once_with_a_fetched_proof() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let (source, destination, position) = (ChainId(0), ChainId(1), Position(0));
    client
        .withdraw(&get_wallet(), source, generate_transfer_id(), vec![build_output(1, 5)])
        .await
        .unwrap();
    assert_eq!(client.get_claim(destination, source, position).await, Ok(None));

    let request = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
    let bundle = client.get_claim_proof(source, request).await.unwrap().bundle;
    let mut wrong = bundle.clone();
    wrong.exits[0].payment.amount = Amount(6);
    let results = client.claim_batch(&[wrong, bundle.clone(), bundle]).await;
    assert_eq!(results[0].as_ref().unwrap_err().code, ErrorCode::InvalidProof);
    let receipt = client.get_claim(destination, source, position).await.unwrap().unwrap();
    assert_eq!(results[1..], vec![Ok(vec![Ok(receipt)]); 2]);
}

#[tokio::test]
async fn reads_return_verified_chain_and_network_state() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let (chain, wallet) = (ChainId(0), get_wallet());
    let receipt = client
        .transfer(&wallet, chain, generate_transfer_id(), Address([2; 20]), TOKEN, Amount(1))
        .await
        .unwrap();
    client
        .withdraw(&wallet, chain, generate_transfer_id(), vec![build_output(1, 5)])
        .await
        .unwrap();

    assert_eq!(client.get_balance(chain, wallet.get_address(), TOKEN).await, Ok(BALANCE));
    assert_eq!(client.get_certificate(chain, Some(Height(1))).await, Ok(receipt.certificate));
    let epochs = client.read_epochs(chain, Height(1), 10).await.unwrap();
    let latest = (epochs[1].certificate.clone(), epochs[1].record.witness.clone());
    assert_eq!(*client.get_certificate(chain, None).await.unwrap(), latest.0);
    assert_eq!(client.get_network_status().await.unwrap().chains[0].header, latest.0.header);
    assert_eq!(client.get_witness(chain, Height(2)).await, Ok(latest));
    let genesis = server.lock_chains().network.chain_geneses[0].clone();
    assert_eq!(client.get_chain_genesis(chain).await, Ok(genesis));
    let status = client.get_replica_status(chain, None).await.unwrap();
    assert_eq!((status.certified_height, status.header_hash), (Height(2), [9; 32]));
}

#[tokio::test]
async fn receipt_under_a_rotated_aggregator_key_is_verified_after_a_registry_fetch() {
    let server = MockServer::start().await;
    let (client, codes) = observe_codes(&server.connect().await);
    server.lock_chains().network.rotate_aggregator_key();
    client
        .withdraw(&get_wallet(), ChainId(0), generate_transfer_id(), vec![build_output(1, 5)])
        .await
        .unwrap();
    assert_eq!(client.get_registry().get_version(), RegistryVersion(1));
    assert_eq!(*codes.lock().unwrap(), []);
}

#[tokio::test]
async fn receipt_that_a_rotation_has_overtaken_is_stale_at_first_and_invalid_later() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    let withdraw = async |transfer_id| {
        client.withdraw(&get_wallet(), ChainId(0), transfer_id, vec![build_output(1, 5)]).await
    };
    // The mock repeats a transfer id's first receipt, without a retirement proof.
    let transfer_id = generate_transfer_id();
    withdraw(transfer_id).await.unwrap();
    server.lock_chains().network.rotate_aggregator_key();
    withdraw(generate_transfer_id()).await.unwrap();
    assert_eq!(withdraw(transfer_id).await.unwrap_err().code, ErrorCode::Unavailable);

    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(21)).await;
    tokio::time::resume();
    assert_eq!(withdraw(transfer_id).await.unwrap_err().code, ErrorCode::InvalidResponse);
}

#[tokio::test]
async fn concurrent_receipts_under_a_new_registry_version_share_one_fetch() {
    let server = MockServer::start().await;
    let (client, wallet) = (server.connect().await, get_wallet());
    server.lock_chains().network.rotate_aggregator_key();
    server.lock_state().registry_fetch_delay = Duration::from_millis(200);
    let fetch_count = server.lock_state().registry_fetch_count;
    let withdraw = |source| {
        client.withdraw(&wallet, ChainId(source), generate_transfer_id(), vec![build_output(2, 5)])
    };
    tokio::try_join!(withdraw(0), withdraw(1)).unwrap();
    assert_eq!(server.lock_state().registry_fetch_count, fetch_count + 1);
}

#[tokio::test]
async fn chain_is_unknown_only_under_the_latest_registry() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_retry_policy(RetryPolicy::none());
    server.lock_state().stale_registry = Some(client.get_registry());
    {
        let network = &mut server.lock_chains().network;
        let (key, quota) = (derive_key("chain", 3).get_public_key(), Quota::default());
        let change =
            RegistryChange::AdmitChain { key, quota, ledger_hash: [0; 32], has_replicas: true };
        let update = network.sign_update(change);
        network.registry.apply_entry(RegistryEntry { update, retirement: None }).unwrap();
    }
    let get_claim = |source| client.get_claim(ChainId(0), ChainId(source), Position(0));
    server.lock_state().is_aggregator_down = true;
    assert_eq!(get_claim(3).await.unwrap_err().code, ErrorCode::Unavailable);
    server.lock_state().is_aggregator_down = false;
    assert_eq!(get_claim(3).await, Ok(None));
    assert_eq!(get_claim(4).await.unwrap_err().code, ErrorCode::UnknownChain);
}

#[tokio::test]
async fn subscribers_share_polls_but_new_ones_take_no_page_from_a_poll_that_began_before_them() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    // The size identifies the reply.
    let mut witness_sizes = 0..;
    server.rewrite_replies(move |_, mut reply| {
        if let Ok(ChainReply::ReadTransfers(epochs)) = &mut reply {
            epochs[0].witness_bytes = witness_sizes.next().unwrap();
        }
        reply
    });
    let subscribe = || client.subscribe_transfers(ChainId(0), TransferKind::Credits, Height(1));
    let (mut first, mut second) = (subscribe(), subscribe());
    let count_polls = |height| {
        let is_match = |request: &&ChainRequest| matches!(request, ChainRequest::ReadTransfers(poll) if poll.from_height == Height(height));
        server.lock_state().requests.iter().filter(is_match).count()
    };
    let mut receive_epochs = async || {
        let certify_epoch = async {
            server.wait_for_requests(1).await;
            // This call follows both subscriptions on the connection.
            client.get_replica_status(ChainId(0), None).await.unwrap();
            server.lock_chains().certify_epoch(ChainId(0), Vec::new(), Vec::new());
        };
        let (first, second, ()) =
            tokio::join!(first.receive_epoch(), second.receive_epoch(), certify_epoch);
        (first.unwrap(), second.unwrap())
    };
    let (first, second) = receive_epochs().await;
    assert_eq!(first.certificate, second.certificate);
    assert_ne!(first.witness_bytes, second.witness_bytes, "both pages are from one reply");
    let (first, second) = receive_epochs().await;
    assert_eq!(first, second);
    assert_eq!([1, 2].map(count_polls), [2, 1]);
}

#[tokio::test]
async fn client_reads_the_time_again_after_a_step_and_signs_again() {
    const HOUR_MS: u64 = 3_600_000;
    let server = MockServer::start().await;
    let client = server.connect().await;
    let stepped_ms = client.get_genesis().time_ms + HOUR_MS;
    server.lock_chains().network.genesis.time_ms = stepped_ms;
    withdraw_once(&client, 0).await.unwrap();
    assert!(client.compute_valid_until_ms(Duration::ZERO).await.unwrap() >= stepped_ms);

    server.lock_chains().network.genesis.time_ms += HOUR_MS;
    server.refuse_next_submissions(&[ErrorCode::Expired]);
    withdraw_once(&client, 0).await.unwrap();
    let Some(ChainRequest::SubmitOperations(call)) = server.lock_state().requests.pop() else {
        panic!("the last request is not a submission");
    };
    assert!(call.operations[0].operation.valid_until_ms > stepped_ms + HOUR_MS);
}
