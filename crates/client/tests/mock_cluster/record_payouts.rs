//! Payouts on records: across a recovery, under changing quotas, and beside payouts on markers.

use std::collections::BTreeSet;
use std::time::Duration;

use buttonwood_client::payout::{PaymentStatus, Payout, PayoutError, PayoutOptions, PayoutRow};
use buttonwood_client::protocol::*;
use buttonwood_client::{Client, ErrorCode, Wallet};
use futures::FutureExt;

use crate::mock_server::*;
use crate::payouts::{
    MINUTE, SOURCE, build_named_payout, build_payment, certify_after, check_no_row_is_paid_twice,
    check_retriable_error, list_paid_amounts, list_signed_row_counts, set_quota,
    take_submitted_operations,
};

fn build_quota(exits_per_second: u32) -> Quota {
    Quota { exits_per_second, burst_seconds: 1 }
}

async fn start_upgraded(exits_per_second: u32) -> MockServer {
    let server = MockServer::start_with_version(ProtocolVersion::V2).await;
    set_quota(&server, build_quota(exits_per_second));
    server
}

async fn pay(payout: Payout) -> Result<(), PayoutError> {
    payout.look_up().await?.pay().await
}

async fn pay_name(server: &MockServer, name: &str) -> Result<(), PayoutError> {
    pay(build_named_payout(&server.connect().await, name)).await
}

/// Returns the signings of "june" on a network that is then lost: its naming, name, position, expiry
/// and rows.
async fn record_signings(exits_per_second: u32) -> Vec<SignedOperation> {
    let server = start_upgraded(exits_per_second).await;
    pay_name(&server, "june").await.unwrap();
    assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
    take_submitted_operations(&server)
}

/// Returns a network that a recovery has left with `kept`.
async fn recover_with(kept: &[SignedOperation], exits_per_second: u32) -> (MockServer, Client) {
    let server = start_upgraded(exits_per_second).await;
    server.lock_chains().network.rotate_aggregator_key();
    // The mock serves no receipt under a retired key, so they follow the rotation.
    certify_after(&server, Duration::ZERO, kept.to_vec());
    let client = server.connect().await;
    (server, client)
}

/// For every cut, every subset of the lost signings executes before or after a run under each name.
#[tokio::test(flavor = "multi_thread")]
async fn no_order_of_pending_signings_and_later_runs_pays_a_row_twice() {
    let signings = &record_signings(1).await;
    assert_eq!(signings.len(), 7);
    let run_case = |cut: usize, early_mask: usize, name: &'static str| async move {
        let (server, client) = recover_with(&signings[..cut], 100).await;
        let lost = signings[cut..].iter().enumerate();
        for (_, signed) in lost.filter(|(index, _)| early_mask >> index & 1 == 1) {
            client.submit(signed.clone()).await.ok();
        }
        match pay_name(&server, name).await {
            Err(PayoutError::RepeatedRows) if name == "july" => {}
            result => result.unwrap(),
        }
        for signed in &signings[cut..] {
            client.submit(signed.clone()).await.ok();
        }
        check_no_row_is_paid_twice(&server);
        assert_eq!(list_paid_amounts(&server).len(), 3, "cut {cut}, mask {early_mask}, {name}");
    };
    for cut in 1..=signings.len() {
        for early_mask in 0..1 << (signings.len() - cut) {
            tokio::join!(
                run_case(cut, early_mask, "june").boxed(),
                run_case(cut, early_mask, "july").boxed()
            );
        }
    }
}

#[tokio::test]
async fn a_pending_row_cannot_execute_without_its_record_or_under_another_part_size() {
    let (row_signings, batch_signings) = (record_signings(1).await, record_signings(100).await);
    for kept in [&[][..], &batch_signings[..2], &batch_signings] {
        let (_server, client) = recover_with(kept, 100).await;
        let error = client.submit(row_signings[5].clone()).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::PreconditionFailed);
    }
}

#[tokio::test]
async fn a_renewal_keeps_the_guard_and_the_signer() {
    let guarded_row = record_signings(1).await.pop().unwrap();
    let (server, client) = recover_with(&[], 100).await;
    let cases = [
        (get_wallet(), ErrorCode::PreconditionFailed),
        (Wallet::generate(), ErrorCode::InvalidArgument),
    ];
    for (wallet, expected_code) in cases {
        let error = client.submit_with_renewal(&wallet, guarded_row.clone()).await.unwrap_err();
        assert_eq!(error.code, expected_code);
    }
    assert_eq!(list_paid_amounts(&server), [0; 0]);
}

#[tokio::test]
async fn a_row_is_unknown_until_the_recorded_expiry_and_for_minutes_after_a_recovery() {
    let signings = record_signings(1).await;
    let look_up_after = async |server: &MockServer, delay| {
        certify_after(server, delay, Vec::new());
        let payout = build_named_payout(&server.connect().await, "june");
        payout.look_up().await.unwrap();
        payout.list_outcomes()[1].status
    };
    let server = start_upgraded(1).await;
    certify_after(&server, Duration::ZERO, signings[..3].to_vec());
    assert_eq!(look_up_after(&server, Duration::ZERO).await, PaymentStatus::Unpaid);
    certify_after(&server, Duration::ZERO, signings[3..5].to_vec());
    assert_eq!(look_up_after(&server, 3 * MINUTE).await, PaymentStatus::Unknown);
    assert_eq!(look_up_after(&server, 2 * MINUTE).await, PaymentStatus::Unpaid);

    // A resumed run records its own expiry before it signs a row.
    take_submitted_operations(&server);
    pay_name(&server, "june").await.unwrap();
    let resumed = take_submitted_operations(&server);
    assert_eq!(
        Vec::from_iter(resumed.iter().map(|it| it.operation.guard.is_some())),
        [false, true, true]
    );

    let (server, _) = recover_with(&signings[..3], 1).await;
    assert_eq!(look_up_after(&server, Duration::ZERO).await, PaymentStatus::Unknown);
    assert_eq!(look_up_after(&server, 7 * MINUTE).await, PaymentStatus::Unpaid);
}

#[tokio::test]
async fn parts_keep_their_size_and_shrink_only_once_no_larger_one_can_execute() {
    let server = start_upgraded(100).await;
    certify_after(&server, Duration::ZERO, record_signings(2).await[..4].to_vec());
    pay_name(&server, "june").await.unwrap();
    assert_eq!(list_signed_row_counts(&server), [2, 1]);

    let (server, mut signings) = (start_upgraded(2).await, record_signings(100).await);
    let pending_batch = signings.pop().unwrap();
    certify_after(&server, Duration::ZERO, signings);
    check_retriable_error(pay_name(&server, "june").await, "limited to 2");
    certify_after(&server, 5 * MINUTE, Vec::new());
    pay_name(&server, "june").await.unwrap();
    assert_eq!(list_signed_row_counts(&server), [2, 1]);
    server.connect().await.submit(pending_batch).await.ok();
    assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
}

fn build_referenced(client: &Client, name: &str, repeat_of: &str, prefix: &str) -> Payout {
    let rows = [1, 2, 3].map(|amount| {
        let reference = (!prefix.is_empty()).then(|| format!("{prefix}{amount}").parse().unwrap());
        PayoutRow::from(Output { reference, ..build_payment(amount) })
    });
    let options = PayoutOptions {
        name: name.parse().ok(),
        repeat_of: repeat_of.parse().ok(),
        terms: OutputTerms::Final,
    };
    Payout::new(client, &get_wallet(), SOURCE, &rows, options).unwrap()
}

fn upgrade_chains(server: &MockServer) {
    server.lock_chains().network.upgrade_chains(0..3);
    certify_after(server, Duration::ZERO, Vec::new());
}

#[tokio::test]
async fn a_payout_on_markers_resumes_on_markers_after_the_upgrade_from_any_point() {
    let lost = MockServer::start().await;
    set_quota(&lost, build_quota(1));
    pay_name(&lost, "june").await.unwrap();
    let signings = take_submitted_operations(&lost);
    // The first is the naming marker, which belongs to no payout.
    for count in 2..=signings.len() {
        let server = MockServer::start().await;
        set_quota(&server, build_quota(1));
        certify_after(&server, Duration::ZERO, signings[..count].to_vec());
        upgrade_chains(&server);
        let client = server.connect().await;
        let result = pay(build_referenced(&client, "june", "", "A-")).await;
        assert!(matches!(result, Err(PayoutError::NameConflict(_))), "{result:?}");
        // A run on markers that stopped just before its size marker delays the next one.
        if let result @ Err(_) = pay_name(&server, "june").await {
            check_retriable_error(result, "limited to 1");
        }
        let operations = take_submitted_operations(&server);
        assert!(operations.iter().all(|it| it.operation.measure_records() == 0));
        for prefix in ["", "A-"] {
            let result = pay(build_referenced(&client, "jnue", "", prefix)).await;
            assert!(matches!(result, Err(PayoutError::RepeatedRows)), "{result:?}");
        }
        for signed in &signings[count..] {
            client.submit(signed.clone()).await.ok();
        }
        pay_name(&server, "june").await.unwrap();
        assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
    }
}

/// Their look-ups precede the upgrade, as those of an earlier release do.
#[tokio::test]
async fn a_run_on_markers_pays_nothing_that_a_payout_on_records_has_started() {
    for (name, prefix) in [("june", ""), ("july", ""), ("june", "A-"), ("july", "A-")] {
        let server = MockServer::start().await;
        let old_payout = build_named_payout(&server.connect().await, name);
        let old_run = old_payout.look_up().await.unwrap();
        upgrade_chains(&server);
        pay(build_referenced(&server.connect().await, "june", "", prefix)).await.unwrap();
        let result = old_run.pay().await;
        assert!(
            matches!(result, Err(PayoutError::NameConflict(_) | PayoutError::RepeatedRows)),
            "{result:?}"
        );
        assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
    }
}

#[tokio::test]
async fn a_run_on_records_pays_nothing_that_a_payout_on_markers_starts_after_its_look_up() {
    for name in ["june", "july"] {
        let server = MockServer::start().await;
        let old_payout = build_named_payout(&server.connect().await, "june");
        let old_run = old_payout.look_up().await.unwrap();
        upgrade_chains(&server);
        let payout = build_referenced(&server.connect().await, name, "", "A-");
        let run = payout.look_up().await.unwrap();
        old_run.pay().await.unwrap();
        run.pay().await.unwrap_err();
        assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
    }
}

#[tokio::test]
async fn a_client_that_has_missed_the_upgrade_resumes_a_payout_on_records() {
    let server = MockServer::start().await;
    let payout = build_named_payout(&server.connect().await, "june");
    upgrade_chains(&server);
    pay_name(&server, "june").await.unwrap();
    assert_eq!(payout.look_up().await.unwrap().paid_row_count, 3);
}

#[tokio::test]
async fn no_payout_starts_on_records_while_rows_on_markers_may_have_survived_a_recovery() {
    let server = MockServer::start().await;
    server.lock_chains().network.rotate_aggregator_key();
    upgrade_chains(&server);
    check_retriable_error(pay_name(&server, "june").await, "last 6 minutes");
    certify_after(&server, 7 * MINUTE, Vec::new());
    pay_name(&server, "june").await.unwrap();
}

#[tokio::test]
async fn only_the_latest_payout_of_the_same_rows_can_be_repeated() {
    let server = MockServer::start().await;
    pay_name(&server, "jan").await.unwrap();
    upgrade_chains(&server);
    let client = server.connect().await;
    for (name, repeat_of, prefix, expected) in [
        ("feb", "jan", "B-", "paid"),
        ("fbe", "jan", "B-", "repeated"),
        ("fbe", "", "B-", "repeated"),
        ("mar", "fbe", "C-", "invalid"),
        ("mar", "mar", "C-", "invalid"),
        ("mar", "feb", "C-", "paid"),
        ("mra", "jan", "C-", "repeated"),
        ("mra", "feb", "C-", "repeated"),
        // Other references are other rows, although "mar" has the guard's id for these amounts.
        ("apr", "feb", "D-", "paid"),
        ("may", "apr", "D-", "paid"),
        ("mya", "apr", "D-", "repeated"),
    ] {
        let paid_count = list_paid_amounts(&server).len();
        let actual = match pay(build_referenced(&client, name, repeat_of, prefix)).await {
            Ok(()) => "paid",
            Err(PayoutError::RepeatedRows) => "repeated",
            Err(PayoutError::InvalidRepeat { .. }) => "invalid",
            Err(error) => panic!("{error}"),
        };
        let added_count = list_paid_amounts(&server).len() - paid_count;
        assert_eq!(
            (actual, added_count),
            (expected, if expected == "paid" { 3 } else { 0 }),
            "{name}"
        );
    }
    let exits = server.lock_chains().list_exits(SOURCE);
    assert_eq!(BTreeSet::from_iter(exits.iter().flat_map(|exit| exit.payment.reference)).len(), 9);
}

#[tokio::test]
async fn rows_with_and_without_references_are_paid_again_only_as_a_repeat() {
    for [first_prefix, second_prefix] in [["A-", ""], ["", "A-"]] {
        let server = start_upgraded(100).await;
        let client = server.connect().await;
        pay(build_referenced(&client, "june", "", first_prefix)).await.unwrap();
        let result = pay(build_referenced(&client, "july", "", second_prefix)).await;
        assert!(matches!(result, Err(PayoutError::RepeatedRows)), "{result:?}");
        assert_eq!(list_paid_amounts(&server), [1, 2, 3]);
        pay(build_referenced(&client, "july", "june", second_prefix)).await.unwrap();
        assert_eq!(list_paid_amounts(&server).len(), 6);
    }
}

const REFERENCE_PREFIXES: [&str; 3] = ["", "A-", "B-"];

/// Returns whether two files may be one, whose reference column was added or ignored.
fn are_same_rows(left_prefix: &str, right_prefix: &str) -> bool {
    left_prefix == right_prefix || left_prefix.is_empty() || right_prefix.is_empty()
}

/// Pays three months, each of which repeats the latest with its rows. After each, every command that
/// has paid is run again under a new name, as it is and with its reference column added or ignored.
#[tokio::test(flavor = "multi_thread")]
async fn no_command_pays_again_under_a_new_name_with_its_references_added_or_ignored() {
    let run_case = async |prefixes: [&str; 3], starts_on_markers: bool| {
        let version = if starts_on_markers { ProtocolVersion::V1 } else { ProtocolVersion::V2 };
        let server = MockServer::start_with_version(version).await;
        let (names, mut commands) = (["jan", "feb", "mar"], Vec::new());
        for (index, prefix) in prefixes.into_iter().enumerate() {
            let latest = prefixes[..index].iter().rposition(|it| are_same_rows(it, prefix));
            let repeat_of = latest.map_or("", |index| names[index]);
            let client = server.connect().await;
            pay(build_referenced(&client, names[index], repeat_of, prefix)).await.unwrap();
            if starts_on_markers && index == 0 {
                upgrade_chains(&server);
            }
            commands.push((repeat_of, prefix));
            for &(repeat_of, prefix) in &commands {
                for variant in REFERENCE_PREFIXES.iter().filter(|it| are_same_rows(it, prefix)) {
                    let result = pay(build_referenced(&client, "typo", repeat_of, variant)).await;
                    assert!(
                        matches!(result, Err(PayoutError::RepeatedRows)),
                        "{prefixes:?}: {variant:?} after {repeat_of:?} gave {result:?}"
                    );
                }
            }
            assert_eq!(list_paid_amounts(&server).len(), 3 * (index + 1));
        }
    };
    for number in 0..27 {
        let prefixes = [1, 3, 9].map(|divisor| REFERENCE_PREFIXES[number / divisor % 3]);
        run_case(prefixes, false).await;
        if prefixes[0].is_empty() {
            run_case(prefixes, true).await;
        }
    }
}

#[tokio::test]
async fn one_of_two_concurrent_repeats_pays_unless_their_references_differ() {
    for (prefixes, expected_count) in [(["", "B-"], 1), (["B-", ""], 1), (["B-", "C-"], 2)] {
        let server = start_upgraded(100).await;
        let client = server.connect().await;
        pay_name(&server, "jan").await.unwrap();
        let payouts = [("feb", prefixes[0]), ("fbe", prefixes[1])]
            .map(|(name, prefix)| build_referenced(&client, name, "jan", prefix));
        let results = futures::future::join_all(payouts.map(pay)).await;
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        assert!(errors.iter().all(|it| matches!(it, PayoutError::RepeatedRows)), "{errors:?}");
        assert_eq!(list_paid_amounts(&server).len(), 3 + 3 * expected_count, "{prefixes:?}");
    }
}
