//! Payouts on markers as time passes, and across a recovery.

use std::collections::BTreeSet;
use std::time::Duration;

use buttonwood_client::messages::chain::{ChainReply, ChainRequest};
use buttonwood_client::payout::{PaymentStatus, Payout, PayoutError, PayoutOptions, PayoutRow};
use buttonwood_client::protocol::*;
use buttonwood_client::{Client, ErrorCode, RetryPolicy};

use crate::mock_server::*;

pub const SOURCE: ChainId = ChainId(0);
pub const MINUTE: Duration = Duration::from_secs(60);

async fn build_payout(server: &MockServer) -> Payout {
    let rows = [1, 2].map(|destination| {
        PayoutRow::from(Output { claim_mode: ClaimMode::Automatic, ..build_output(destination, 5) })
    });
    Payout::new(&server.connect().await, &get_wallet(), SOURCE, &rows, PayoutOptions::default())
        .unwrap()
}

pub fn take_submitted_operations(server: &MockServer) -> Vec<SignedOperation> {
    let requests = std::mem::take(&mut server.lock_state().requests);
    let operations = requests.into_iter().flat_map(|request| match request {
        ChainRequest::SubmitOperations(call) => call.operations,
        _ => Vec::new(),
    });
    operations.collect()
}

fn take_row_signings(server: &MockServer) -> Vec<SignedOperation> {
    let mut operations = take_submitted_operations(server);
    operations.retain(|signed| !signed.operation.get_outputs().is_empty());
    operations
}

pub fn set_quota(server: &MockServer, quota: Quota) {
    let network = &mut server.lock_chains().network;
    let update = network.sign_update(RegistryChange::SetChainQuota { chain: SOURCE, quota });
    network.registry.apply_entry(RegistryEntry { update, retirement: None }).unwrap();
}

/// Returns the guards, the expiry marker and the first row of a run on another network.
async fn record_operations() -> (Vec<SignedOperation>, SignedOperation, SignedOperation) {
    let server = MockServer::start().await;
    build_payout(&server).await.look_up().await.unwrap().pay().await.unwrap();
    let operations = take_submitted_operations(&server).into_iter();
    let (mut guards, mut rows): (Vec<_>, Vec<_>) =
        operations.partition(|signed| signed.operation.get_outputs().is_empty());
    rows.sort_by_key(|signed| signed.operation.get_outputs()[0].destination);
    let marker = guards.pop().unwrap();
    (guards, marker, rows.remove(0))
}

/// Certifies an epoch of `operations`, `delay` after the previous one.
pub fn certify_after(server: &MockServer, delay: Duration, operations: Vec<SignedOperation>) {
    let mut chains = server.lock_chains();
    chains.network.genesis.time_ms += delay.as_millis() as u64;
    chains.certify_epoch(SOURCE, Vec::new(), operations);
}

/// Returns the status of the second row after `delay`.
async fn look_up_after(server: &MockServer, delay: Duration) -> PaymentStatus {
    certify_after(server, delay, Vec::new());
    let payout = build_payout(server).await;
    payout.look_up().await.unwrap();
    let outcomes = payout.list_outcomes();
    assert_ne!(outcomes[0].transfer_id, outcomes[1].transfer_id);
    outcomes[1].status
}

#[tokio::test]
async fn a_row_is_unknown_until_the_period_of_its_marker_has_ended() {
    let (server, (guards, marker, first_row)) =
        (MockServer::start().await, record_operations().await);
    certify_after(&server, Duration::ZERO, [guards, vec![marker, first_row]].concat());
    assert_eq!(look_up_after(&server, 3 * MINUTE).await, PaymentStatus::Unknown);
    assert_eq!(look_up_after(&server, 2 * MINUTE).await, PaymentStatus::Unpaid);
}

/// Release 0.2.0 executes no marker, and signs its rows for 5 minutes.
#[tokio::test]
async fn without_a_marker_a_row_is_unknown_for_a_lifetime_after_the_last_operation() {
    let (server, (guards, _, first_row)) = (MockServer::start().await, record_operations().await);
    for operations in [guards, vec![first_row]] {
        certify_after(&server, Duration::ZERO, operations);
        assert_eq!(look_up_after(&server, 5 * MINUTE).await, PaymentStatus::Unknown);
        assert_eq!(look_up_after(&server, 2 * MINUTE).await, PaymentStatus::Unpaid);
    }
}

/// Its rows pay the amounts 1 to 3 on chain 1, in one batch.
pub fn build_named_payout(client: &Client, name: &str) -> Payout {
    let rows = [1, 2, 3].map(|amount| PayoutRow::from(build_payment(amount)));
    let options =
        PayoutOptions { name: name.parse().ok(), repeat_of: None, terms: OutputTerms::Final };
    Payout::new(client, &get_wallet(), SOURCE, &rows, options).unwrap()
}

pub fn build_payment(amount: u128) -> Output {
    Output { claim_mode: ClaimMode::Automatic, ..build_output(1, amount) }
}

pub fn list_paid_amounts(server: &MockServer) -> Vec<u128> {
    server.lock_chains().list_exits(SOURCE).iter().map(|exit| exit.payment.amount.0).collect()
}

/// Pays the first row of the payout "june" on `server` as a part of its own.
async fn find_second_part_id(server: &MockServer) -> TransferId {
    let client = server.connect().await;
    let payout = build_named_payout(&client, "june");
    let first_id = payout.list_outcomes()[0].transfer_id;
    client.withdraw(&get_wallet(), SOURCE, first_id, vec![build_payment(1)]).await.unwrap();
    payout.look_up().await.unwrap();
    payout.list_outcomes()[1].transfer_id
}

#[tokio::test]
async fn a_part_that_executed_after_a_recovery_is_found_without_its_guards_and_earlier_part() {
    let (lost, recovered) = (MockServer::start().await, MockServer::start().await);
    let (client, second_id) = (recovered.connect().await, find_second_part_id(&lost).await);
    client.withdraw(&get_wallet(), SOURCE, second_id, vec![build_payment(2)]).await.unwrap();

    let payout = build_named_payout(&client, "june");
    let run = payout.look_up().await.unwrap();
    let statuses = Vec::from_iter(payout.list_outcomes().iter().map(|outcome| outcome.status));
    assert_eq!(statuses, [PaymentStatus::Unknown, PaymentStatus::Sent, PaymentStatus::Unknown]);
    run.pay().await.unwrap();
    assert_eq!(list_paid_amounts(&recovered), [2, 1, 3]);
    let result = build_named_payout(&client, "july").look_up().await.map(drop);
    assert!(matches!(result, Err(PayoutError::RepeatedRows)), "{result:?}");
}

#[tokio::test]
async fn a_run_that_continues_across_a_recovery_executes_its_guards_again() {
    let (lost, recovered) = (MockServer::start().await, MockServer::start().await);
    recovered.lock_chains().network.rotate_aggregator_key();
    // The network is lost at the first row.
    let mut is_lost = false;
    lost.rewrite_replies(move |_, reply| {
        is_lost |= matches!(&reply, Ok(ChainReply::SubmitOperations(results))
            if results.iter().flatten().any(|receipt| !receipt.get_exits().is_empty()));
        if is_lost { refuse_call(ErrorCode::Unavailable) } else { reply }
    });
    let client = lost.connect().await.with_urls(&[&lost.address, &recovered.address]).unwrap();
    let payout = build_named_payout(&client, "june");
    payout.look_up().await.unwrap().pay().await.unwrap();
    assert_eq!([&lost, &recovered].map(list_paid_amounts), [[1, 2, 3]; 2]);
    assert!(payout.list_outcomes().iter().all(|row| row.is_paid() && !row.is_from_earlier_run));
    let result = build_named_payout(&recovered.connect().await, "july").look_up().await.map(drop);
    assert!(matches!(result, Err(PayoutError::RepeatedRows)), "{result:?}");
}

#[tokio::test]
async fn a_part_that_is_pending_at_a_recovery_overlaps_no_part_of_a_later_run() {
    let second_id = find_second_part_id(&MockServer::start().await).await;
    // The pending part has expired in the last case, so one withdrawal pays all rows.
    for (delay, expected_id_count) in [(Duration::ZERO, 3), (7 * MINUTE, 1)] {
        let server = MockServer::start().await;
        for quota in [Quota { exits_per_second: 1, burst_seconds: 1 }, Quota::default()] {
            set_quota(&server, quota);
        }
        server.lock_chains().network.rotate_aggregator_key();
        for delay in [Duration::ZERO, delay] {
            certify_after(&server, delay, Vec::new());
        }
        let client = server.connect().await;
        build_named_payout(&client, "june").look_up().await.unwrap().pay().await.unwrap();
        if delay.is_zero() {
            client
                .withdraw(&get_wallet(), SOURCE, second_id, vec![build_payment(2)])
                .await
                .unwrap();
        }
        assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
        let exits = server.lock_chains().list_exits(SOURCE);
        let ids = BTreeSet::from_iter(exits.iter().map(|exit| exit.payment.transfer_id));
        assert_eq!(ids.len(), expected_id_count);
    }
}

#[tokio::test]
async fn a_recovery_is_recent_although_its_first_epoch_has_the_timestamp_of_an_old_cut() {
    let server = MockServer::start().await;
    server.lock_chains().network.rotate_aggregator_key();
    for delay in [7 * MINUTE, Duration::ZERO] {
        server.lock_chains().epoch_lag_ms = delay.as_millis() as u64;
        certify_after(&server, delay, Vec::new());
    }
    build_named_payout(&server.connect().await, "june")
        .look_up()
        .await
        .unwrap()
        .pay()
        .await
        .unwrap();
    let exits = server.lock_chains().list_exits(SOURCE);
    let ids = BTreeSet::from_iter(exits.iter().map(|exit| exit.payment.transfer_id));
    assert_eq!(ids.len(), 3, "an operation has several rows");
}

#[tokio::test]
async fn a_pending_part_overlaps_no_later_run_if_the_recovery_dropped_its_quota() {
    let (server, client, pending_row) = recover_with_pending_row().await;
    build_named_payout(&client, "june").look_up().await.unwrap().pay().await.unwrap();
    client.submit(pending_row).await.unwrap();
    assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
}

#[tokio::test]
async fn a_rerun_restores_the_digest_guards_if_a_recovery_kept_only_the_name_guards() {
    let (server, client, pending_row) = recover_with_pending_row().await;
    // The naming marker precedes the name guards, and the expiry marker follows the digest guards.
    let mut operations = record_guards_and_markers(Quota::default()).await;
    operations.truncate(operations.len() / 2);
    certify_after(&server, Duration::ZERO, operations);
    client.submit(pending_row).await.unwrap();
    build_named_payout(&client, "june").look_up().await.unwrap().pay().await.unwrap();
    pay_under_another_name(&client).await;
    assert_eq!(list_paid_amounts(&server), [2, 1, 3]);
}

#[tokio::test]
async fn a_payout_with_a_paid_row_and_void_guards_is_never_refused_for_good() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let build_payout = |amounts: [u128; 2], name: Option<&str>, repeat_of: Option<&str>| {
        let rows = amounts.map(|amount| PayoutRow::from(build_payment(amount)));
        let [name, repeat_of] = [name, repeat_of].map(|it| it.map(|it| it.parse().unwrap()));
        Payout::new(
            &client,
            &get_wallet(),
            SOURCE,
            &rows,
            PayoutOptions { name, repeat_of, terms: OutputTerms::Final },
        )
        .unwrap()
    };
    let pay_first_row = async |payout: &Payout, amount| {
        let transfer_id = payout.list_outcomes()[0].transfer_id;
        client
            .withdraw(&get_wallet(), SOURCE, transfer_id, vec![build_payment(amount)])
            .await
            .unwrap();
    };
    build_payout([1, 2], Some("may"), None).look_up().await.unwrap().pay().await.unwrap();
    // The first has no name although the wallet uses names. The second's predecessor is void.
    for (amounts, name, repeat_of) in [([3, 4], None, None), ([5, 6], Some("july"), Some("june"))] {
        let payout = build_payout(amounts, name, repeat_of);
        pay_first_row(&payout, amounts[0]).await;
        payout.look_up().await.unwrap().pay().await.unwrap();
    }
    assert_eq!(list_paid_amounts(&server), [1, 2, 3, 4, 5, 6]);

    // Another payout has taken the name, or the rows, since the recovery.
    for (amounts, name) in [([7, 8], "may"), ([1, 2], "august")] {
        let payout = build_payout(amounts, Some(name), None);
        pay_first_row(&payout, amounts[0]).await;
        let result = payout.look_up().await.map(drop);
        assert!(
            matches!(&result, Err(PayoutError::Api(error))
                if error.is_retriable() && error.message.contains("1 of its rows")),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn a_run_that_waits_for_credits_during_a_recovery_pays_its_rows_again() {
    let (lost, recovered) = (MockServer::start().await, MockServer::start().await);
    recovered.lock_chains().network.rotate_aggregator_key();
    // As on a real network, the new key signs a checkpoint. A client refuses the retired key's.
    certify_after(&recovered, Duration::ZERO, Vec::new());
    let client = lost.connect().await.with_urls(&[&lost.address, &recovered.address]).unwrap();
    let payout = build_named_payout(&client, "june");
    let run = payout.look_up().await.unwrap();
    let second_payment = async {
        while payout.count_rows(PaymentStatus::Sent) < 3 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        drop(lost);
        while list_paid_amounts(&recovered).len() < 3 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    // No relayer delivers the mock chains' exits.
    tokio::select! {
        result = run.pay_and_settle() => panic!("the run has ended: {result:?}"),
        () = second_payment => assert_eq!(list_paid_amounts(&recovered), [1, 2, 3]),
    }
}

#[tokio::test]
async fn a_payout_that_cannot_afford_its_void_guards_still_excludes_other_payouts() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    find_second_part_id(&server).await;
    server.rewrite_replies(|_, reply| match reply {
        Ok(ChainReply::GetBalances(mut balances)) => {
            balances.wallets[0][0].1 = Amount(1);
            Ok(ChainReply::GetBalances(balances))
        }
        reply => reply,
    });
    let result = build_named_payout(&client, "june").look_up().await.unwrap().pay().await;
    assert!(matches!(&result, Err(PayoutError::Api(error)) if error.is_retriable()), "{result:?}");
    server.lock_state().rewrite = None;

    let result = build_named_payout(&client, "july").look_up().await.map(drop);
    assert!(matches!(result, Err(PayoutError::RepeatedRows)), "{result:?}");
    let options =
        PayoutOptions { name: "june".parse().ok(), repeat_of: None, terms: OutputTerms::Final };
    let edited = Payout::new(&client, &get_wallet(), SOURCE, &[build_payment(1).into()], options);
    let result = edited.unwrap().look_up().await.map(drop);
    assert!(matches!(result, Err(PayoutError::NameConflict(_))), "{result:?}");
    build_named_payout(&client, "june").look_up().await.unwrap().pay().await.unwrap();
    assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
}

/// Returns a network whose source once had a small quota, 7 minutes after a key rotation.
async fn start_with_old_rotation() -> MockServer {
    let server = MockServer::start().await;
    set_quota(&server, Quota { exits_per_second: 1, burst_seconds: 1 });
    set_quota(&server, Quota::default());
    server.lock_chains().network.rotate_aggregator_key();
    for delay in [Duration::ZERO, 7 * MINUTE] {
        certify_after(&server, delay, Vec::new());
    }
    server
}

/// Returns "june" for a run to which the source's certificates before its latest are `UNAVAILABLE`.
async fn build_payout_without_old_certificates(server: &MockServer) -> Payout {
    let client = server.connect().await;
    let latest_height = client.get_certificate(SOURCE, None).await.unwrap().header.height;
    server.rewrite_replies(move |chain, reply| match &reply {
        Ok(ChainReply::GetCertificate(certificate))
            if chain == SOURCE && certificate.header.height < latest_height =>
        {
            refuse_call(ErrorCode::Unavailable)
        }
        _ => reply,
    });
    // A zero deadline allows one attempt for each call.
    let client = client.with_retry_policy(RetryPolicy::from_deadline(Duration::ZERO));
    build_named_payout(&client, "june")
}

#[track_caller]
pub fn check_retriable_error(result: Result<(), PayoutError>, cause: &str) {
    assert!(
        matches!(&result, Err(PayoutError::Api(error))
            if error.is_retriable() && error.message.contains(cause)),
        "{result:?}"
    );
}

#[tokio::test]
async fn a_new_payout_needs_no_old_certificate() {
    let server = start_with_old_rotation().await;
    let payout = build_payout_without_old_certificates(&server).await;
    let run = payout.look_up().await.unwrap();
    assert_eq!(payout.count_rows(PaymentStatus::Unknown), 3);
    run.pay().await.unwrap();
    assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
    assert_eq!(take_row_signings(&server).len(), 3);
}

/// After a recovery, its second row and the pending batch would both execute.
#[tokio::test]
async fn a_run_without_old_certificates_sends_no_row_while_a_whole_batch_is_pending() {
    let other = start_with_old_rotation().await;
    let payout = build_named_payout(&other.connect().await, "june");
    payout.look_up().await.unwrap().pay().await.unwrap();
    let mut guards_and_marker = take_submitted_operations(&other);
    assert_eq!(guards_and_marker.pop().unwrap().operation.get_outputs().len(), 3);

    let server = start_with_old_rotation().await;
    let payout = build_payout_without_old_certificates(&server).await;
    let run = payout.look_up().await.unwrap();
    certify_after(&server, Duration::ZERO, guards_and_marker);
    let later_payout = build_payout_without_old_certificates(&server).await;
    check_retriable_error(later_payout.look_up().await.map(drop), "injected");
    check_retriable_error(run.pay().await, "larger operations");
    server.lock_state().rewrite = None;
    let payout = build_named_payout(&server.connect().await, "june");
    check_retriable_error(payout.look_up().await.unwrap().pay().await, "larger operations");
    assert_eq!(take_row_signings(&server), []);

    certify_after(&server, 7 * MINUTE, Vec::new());
    let payout = build_named_payout(&server.connect().await, "june");
    payout.look_up().await.unwrap().pay().await.unwrap();
    assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
    assert_eq!(take_row_signings(&server).len(), 3);
}

#[tokio::test]
async fn no_whole_batch_is_sent_after_a_run_without_old_certificates() {
    let server = start_with_old_rotation().await;
    let healthy = build_named_payout(&server.connect().await, "june");
    let healthy_run = healthy.look_up().await.unwrap();
    let degraded = build_payout_without_old_certificates(&server).await;
    degraded.look_up().await.unwrap().pay().await.unwrap();
    take_row_signings(&server);
    healthy_run.pay().await.unwrap();
    assert_eq!(list_signed_row_counts(&server), [1, 1, 1]);
    assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
}

pub fn list_signed_row_counts(server: &MockServer) -> Vec<usize> {
    take_row_signings(server).iter().map(|signed| signed.operation.get_outputs().len()).collect()
}

/// Returns what a run of "june" under `quota` executes before its first row.
async fn record_guards_and_markers(quota: Quota) -> Vec<SignedOperation> {
    let mut operations = record_submitted_operations(quota).await;
    operations.retain(|signed| signed.operation.get_outputs().is_empty());
    operations
}

#[tokio::test]
async fn a_run_under_a_raised_quota_keeps_the_part_size_of_a_pending_run() {
    let server = MockServer::start().await;
    let quota = Quota { exits_per_second: 2, burst_seconds: 1 };
    for operation in record_guards_and_markers(quota).await {
        certify_after(&server, Duration::ZERO, vec![operation]);
    }
    let payout = build_named_payout(&server.connect().await, "june");
    payout.look_up().await.unwrap().pay().await.unwrap();
    assert_eq!(list_signed_row_counts(&server), [2, 1]);
}

#[tokio::test]
async fn a_run_under_a_lowered_quota_sends_no_row_while_a_larger_part_is_pending() {
    let server = MockServer::start().await;
    certify_after(&server, Duration::ZERO, record_guards_and_markers(Quota::default()).await);
    set_quota(&server, Quota { exits_per_second: 2, burst_seconds: 1 });
    let payout = build_named_payout(&server.connect().await, "june");
    check_retriable_error(payout.look_up().await.unwrap().pay().await, "larger operations");
    assert_eq!(take_row_signings(&server), []);

    certify_after(&server, 5 * MINUTE, Vec::new());
    let payout = build_named_payout(&server.connect().await, "june");
    payout.look_up().await.unwrap().pay().await.unwrap();
    assert_eq!(list_signed_row_counts(&server), [2, 1]);
}

#[tokio::test]
async fn a_new_payout_stops_if_recovery_markers_execute_after_its_look_up() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let july = build_named_payout(&client, "july");
    let run = july.look_up().await.unwrap();
    find_second_part_id(&server).await;
    server.rewrite_replies(|_, mut reply| {
        if let Ok(ChainReply::GetBalances(balances)) = &mut reply {
            balances.wallets[0][0].1 = Amount(1);
        }
        reply
    });
    let result = build_named_payout(&client, "june").look_up().await.unwrap().pay().await;
    check_retriable_error(result, "the unpaid rows need");
    server.lock_state().rewrite = None;
    check_retriable_error(run.pay().await, "has resumed a payout");
    assert_eq!(list_paid_amounts(&server), [1]);
}

// The `known_issue_*` tests are expected failures. Delete `should_panic` with the fix.

/// Returns the signings that the payout "june" sends under `quota` to a network that is lost.
async fn record_submitted_operations(quota: Quota) -> Vec<SignedOperation> {
    let server = MockServer::start().await;
    set_quota(&server, quota);
    let payout = build_named_payout(&server.connect().await, "june");
    payout.look_up().await.unwrap().pay().await.unwrap();
    take_submitted_operations(&server)
}

/// Returns a recovered network, and a valid signing of the second row of "june" from before that.
async fn recover_with_pending_row() -> (MockServer, Client, SignedOperation) {
    let mut signings =
        record_submitted_operations(Quota { exits_per_second: 1, burst_seconds: 1 }).await;
    let server = MockServer::start().await;
    server.lock_chains().network.rotate_aggregator_key();
    certify_after(&server, Duration::ZERO, Vec::new());
    let client = server.connect().await;
    (server, client, signings.swap_remove(signings.len() - 2))
}

/// Pays the rows of "june" under another name, unless that is refused.
async fn pay_under_another_name(client: &Client) {
    match build_named_payout(client, "july").look_up().await {
        Err(PayoutError::RepeatedRows) => {}
        result => result.unwrap().pay().await.unwrap(),
    }
}

#[track_caller]
pub fn check_no_row_is_paid_twice(server: &MockServer) {
    let amounts = list_paid_amounts(server);
    assert_eq!(BTreeSet::from_iter(&amounts).len(), amounts.len(), "paid the amounts {amounts:?}");
}

#[tokio::test]
async fn a_row_that_is_pending_at_a_recovery_is_not_unpaid() {
    let (server, client, pending) = recover_with_pending_row().await;
    let payout = build_named_payout(&client, "june");
    payout.look_up().await.unwrap();
    let status = payout.list_outcomes()[1].status;
    client.submit(pending).await.unwrap();
    assert_eq!(list_paid_amounts(&server), [2]);
    assert_eq!(status, PaymentStatus::Unknown);

    let server = start_with_old_rotation().await;
    let payout = build_named_payout(&server.connect().await, "june");
    payout.look_up().await.unwrap();
    assert_eq!(payout.count_rows(PaymentStatus::Unpaid), 3);
}

#[tokio::test]
#[should_panic(expected = "paid the amounts [2, 1, 2, 3]")]
async fn known_issue_l30_a_run_that_is_killed_after_a_pending_row_excludes_other_names() {
    let (server, client, pending) = recover_with_pending_row().await;
    client.submit(pending).await.unwrap();
    pay_under_another_name(&client).await;
    check_no_row_is_paid_twice(&server);
}

#[tokio::test]
#[should_panic(expected = "paid the amounts [2, 1, 2, 3]")]
async fn known_issue_l30_a_run_with_an_empty_wallet_excludes_other_names() {
    let (server, client, pending) = recover_with_pending_row().await;
    client.submit(pending).await.unwrap();
    server.rewrite_replies(|_, mut reply| {
        if let Ok(ChainReply::GetBalances(balances)) = &mut reply {
            balances.wallets[0][0].1 = Amount::ZERO;
        }
        reply
    });
    let result = build_named_payout(&client, "june").look_up().await.unwrap().pay().await;
    assert!(
        matches!(&result, Err(PayoutError::Api(error))
            if error.code == ErrorCode::InsufficientBalance),
        "{result:?}"
    );
    server.lock_state().rewrite = None;
    pay_under_another_name(&client).await;
    check_no_row_is_paid_twice(&server);
}

#[tokio::test]
#[should_panic(expected = "paid the amounts [1, 2, 3, 2]")]
async fn known_issue_l30_pending_runs_from_before_and_after_a_key_change_do_not_overlap() {
    let mut operations = record_submitted_operations(Quota::default()).await;
    let (lost, pending_batch) = (MockServer::start().await, operations.pop().unwrap());
    set_quota(&lost, Quota { exits_per_second: 1, burst_seconds: 1 });
    set_quota(&lost, Quota::default());
    lost.lock_chains().network.rotate_aggregator_key();
    // The mock serves no receipt under a retired key, so the earlier run's guards follow the rotation.
    certify_after(&lost, Duration::ZERO, operations);
    build_named_payout(&lost.connect().await, "june").look_up().await.unwrap().pay().await.unwrap();
    let pending_row = take_row_signings(&lost).remove(1);

    let (server, client, _) = recover_with_pending_row().await;
    client.submit(pending_batch).await.unwrap();
    // A fix may refuse it.
    client.submit(pending_row).await.ok();
    check_no_row_is_paid_twice(&server);
}

/// Release 0.2.0 signs the next row of a resumed payout without a marker.
#[tokio::test]
#[should_panic(expected = "a row that executed was reported as unpaid")]
async fn known_issue_a4_a_row_that_a_resumed_run_signed_without_a_marker_is_not_unpaid() {
    let (server, (guards, _, first_row)) = (MockServer::start().await, record_operations().await);
    certify_after(&server, Duration::ZERO, [guards, vec![first_row]].concat());
    certify_after(&server, 7 * MINUTE, Vec::new());
    let client = server.connect().await;
    let transfer_id = build_payout(&server).await.list_outcomes()[1].transfer_id;
    let outputs = vec![Output { claim_mode: ClaimMode::Automatic, ..build_output(2, 5) }];
    let pending = get_wallet()
        .sign_action(&client, SOURCE, transfer_id, Action::Withdraw { outputs })
        .await
        .unwrap();
    let status = look_up_after(&server, Duration::ZERO).await;
    client.submit(pending).await.unwrap();
    assert_eq!(look_up_after(&server, Duration::ZERO).await, PaymentStatus::Sent);
    assert_ne!(status, PaymentStatus::Unpaid, "a row that executed was reported as unpaid");
}
