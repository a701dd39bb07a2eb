//! What a payout pays and reports beside other runs, and if a destination refuses or is down.

use std::collections::BTreeSet;
use std::fs::File;
use std::process::Stdio;
use std::time::Duration;

use buttonwood_client::RetryPolicy;
use buttonwood_client::payout::{PaymentStatus, Payout, PayoutError, PayoutOptions, PayoutRow};
use buttonwood_protocol::{
    Address, Amount, ChainId, ClaimMode, GroupId, Output, OutputTerms, ProtocolVersion, Quota,
};

use crate::guards::kill_group;
use crate::harness::{Network, TIMEOUT, TOKEN, build_command, wait_until};
use crate::payouts::{
    HEADER, PAYOUT, copy_guards_to_bob, list_guards, read_column, test_both_versions, write_file,
};
use crate::wallet_errors::{start_three_chains, start_three_chains_with};

const RESULTS: &str = "a.default.results.csv";
/// At one exit a second, a payout of this many rows outlasts a test.
const SLOW_ROW_COUNT: usize = 1_000;

async fn start_slow_network(version: ProtocolVersion) -> Network {
    let quota = Quota { exits_per_second: 1, burst_seconds: 1 };
    Network::start_with_spec(|spec| {
        (spec.protocol_version, spec.chains[0].quota) = (version, quota)
    })
    .await
}

fn write_rows(network: &Network, destinations: &[u32]) {
    let bob = network.bob.get_address();
    let rows = destinations.iter().map(|chain| format!("{chain},{bob},{TOKEN},1000base\n"));
    write_file(network, "a.csv", format!("{HEADER}\n{}", String::from_iter(rows)));
}

#[tokio::test]
async fn results_call_no_row_unpaid_beside_a_paying_run_or_with_an_executed_id() {
    let network = start_slow_network(ProtocolVersion::LATEST).await;
    write_rows(&network, &[1; SLOW_ROW_COUNT]);
    let run_dry = || network.run(&format!("{PAYOUT} a.csv --dry-run"));
    assert_eq!(run_dry().expect_json()["unpaid_count"], SLOW_ROW_COUNT);
    // A paying run holds this lock from before its first operation, when the chain has no marker.
    let lock = File::open(network.directory.path().join(format!(".{RESULTS}.lock"))).unwrap();
    lock.lock_shared().unwrap();
    assert_eq!(run_dry().expect_json()["unknown_count"], SLOW_ROW_COUNT);
    assert_eq!(read_column(&network, RESULTS, "status"), ["unknown"; SLOW_ROW_COUNT]);
    lock.unlock().unwrap();

    let arguments = format!("{PAYOUT} a.csv --timeout-seconds 600 --url {}", network.get_url());
    let mut command = build_command(network.directory.path(), &arguments);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let balance = format!("balance --chain 1 {}", network.bob.get_address());
    wait_until("a row is credited", || network.run(&balance).stdout.contains("000\""));
    let (outcome, is_locked) = (run_dry(), lock.try_lock().is_err());
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(is_locked);
    assert_eq!(outcome.expect_json()["unpaid_count"], 0);
    assert!(!read_column(&network, RESULTS, "status").contains(&"unpaid".to_owned()));

    assert_eq!(run_dry().expect_json()["unpaid_count"], 0);
    let [statuses, ids] =
        ["status", "transfer_id"].map(|name| read_column(&network, RESULTS, name));
    let paid_count = statuses.iter().position(|status| status == "unknown").unwrap();
    assert!(paid_count > 0 && statuses[paid_count..].iter().all(|status| status == "unknown"));
    assert!(ids[paid_count..].iter().all(String::is_empty));
    // The quota makes each row a part of its own.
    assert_eq!(BTreeSet::from_iter(&ids[..paid_count]).len(), paid_count);
    for id in &ids[..paid_count] {
        let sender = network.alice.get_address();
        let receipt = network.client.get_receipt(ChainId(0), sender, id.parse().unwrap()).await;
        assert_eq!(receipt.unwrap().unwrap().get_exits().len(), 1);
    }
}

test_both_versions!(an_interrupted_run_calls_no_row_unpaid_while_its_signings_are_valid);
async fn an_interrupted_run_calls_no_row_unpaid_while_its_signings_are_valid(
    version: ProtocolVersion,
) {
    let network = start_slow_network(version).await;
    let rows = [PayoutRow::from(network.build_output(1000, ClaimMode::Automatic)); SLOW_ROW_COUNT];
    let options = PayoutOptions::default();
    let payout = Payout::new(&network.client, &network.alice, ChainId(0), &rows, options).unwrap();
    let run = payout.look_up().await.unwrap();
    let first_debit = async {
        while payout.count_rows(PaymentStatus::Sent) == 0 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = run.pay() => panic!("the payout has ended: {result:?}"),
        () = first_debit => {}
    }
    let unpaid_count = payout.count_rows(PaymentStatus::Unpaid);
    let paid_count = payout.look_up().await.unwrap().paid_row_count;
    let outcomes = payout.list_outcomes();
    let is_id_shared = outcomes[paid_count].transfer_id == outcomes[0].transfer_id;
    assert_eq!((unpaid_count, is_id_shared), (0, false));
    assert_eq!(payout.count_rows(PaymentStatus::Unknown), SLOW_ROW_COUNT - paid_count);
}

#[tokio::test]
async fn a_new_payout_lists_every_refused_row_and_pays_nothing() {
    let network = start_three_chains().await;
    write_rows(&network, &[0, 1, 2]);
    network.run("operator --deployment . close-chain 2").expect_json();
    for options in [" --dry-run", ""] {
        let outcome = network.run(&format!("{PAYOUT} a.csv{options}"));
        outcome.expect_error(3, "INVALID_DESTINATION", "this run paid nothing");
    }
    network.run("policy set --chain 1 --key alice.key --block 0").expect_json();
    let outcome = network.run("transfer --key bob.key --chain 0 --file a.csv");
    let report = outcome.expect_error(3, "INSUFFICIENT_BALANCE", "this run paid nothing");
    assert_eq!([0, 1].map(|index| report["errors"][index]["row"].as_u64()), [Some(3), Some(4)]);
    let errors = read_column(&network, RESULTS, "error");
    assert!(errors[0].is_empty() && errors[1].contains("blocks") && errors[2].contains("closed"));
    network.check_balances(0, 0).await;
}

#[tokio::test]
async fn a_destination_that_is_down_or_closed_later_holds_only_its_own_rows() {
    let network = start_three_chains().await;
    write_rows(&network, &[1, 2]);
    kill_group(&network, GroupId::Chain(ChainId(2)));
    let arguments = format!("{PAYOUT} a.csv --no-wait --url {}", network.get_url());
    let mut command = build_command(network.directory.path(), &arguments);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let balance = format!("balance --chain 1 {}", network.bob.get_address());
    wait_until("a row is credited", || network.run(&balance).stdout.contains("\"1000\""));
    network.run("operator --deployment . close-chain 2").expect_json();
    assert_eq!(child.wait().unwrap().code(), Some(4));
    network.run(&format!("{PAYOUT} a.csv")).expect_error(4, "INVALID_DESTINATION", "closed");
    network.check_balances(1000, 1000).await;
}

#[tokio::test]
async fn a_started_payout_without_a_paid_row_pays_the_destinations_that_are_open() {
    let network = start_three_chains_with(ProtocolVersion::V1).await;
    write_rows(&network, &[1, 2]);
    network.run(&format!("{PAYOUT} a.csv")).expect_json();
    let funding = format!("transfer --key alice.key --chain 0 --to {}", network.bob.get_address());
    network.run(&format!("{funding} --token {TOKEN} --amount 2000base")).expect_json();
    // Bob's run of the same file was killed before its first row.
    copy_guards_to_bob(&network, &list_guards(&network).await).await;
    network.run("operator --deployment . close-chain 2").expect_json();
    let outcome = network.run("transfer --key bob.key --chain 0 --file a.csv");
    outcome.expect_error(4, "INVALID_DESTINATION", "closed");
    assert_eq!(read_column(&network, RESULTS, "status"), ["settled", "unknown"]);
}

#[tokio::test]
async fn an_unnamed_payout_resumes_by_name_after_its_first_token_is_spent() {
    let network =
        Network::start_with_spec(|spec| spec.protocol_version = ProtocolVersion::V1).await;
    let (bob, recipient) = (network.bob.get_address(), buttonwood_protocol::Address([7; 20]));
    network.run("token create --key alice.key --chain 0 --index 1 --amount 9000base").expect_json();
    let rows = format!("0,{recipient},0:0,1000base\n0,{recipient},0:1,1000base");
    write_file(&network, "a.csv", format!("{HEADER}\n{rows}"));
    network.run(&format!("{PAYOUT} a.csv")).expect_json();
    for token in ["0:0", "0:1"] {
        let funding = format!("transfer --key alice.key --chain 0 --to {bob} --token {token}");
        network.run(&format!("{funding} --amount 1000base")).expect_json();
    }
    // Bob's run of the same file was killed after its first row.
    copy_guards_to_bob(&network, &list_guards(&network).await).await;
    let id = read_column(&network, RESULTS, "transfer_id")[0].parse().unwrap();
    let first_row =
        network.client.transfer(&network.bob, ChainId(0), id, recipient, TOKEN, Amount(1000));
    first_row.await.unwrap();
    let outcome = network.run("transfer --key bob.key --chain 0 --file a.csv --name default");
    assert_eq!(outcome.expect_json()["settled_count"], 2);
}

#[tokio::test]
async fn a_row_is_unpaid_only_if_no_signing_of_an_earlier_run_can_execute() {
    let network =
        Network::start_with_spec(|spec| spec.protocol_version = ProtocolVersion::V1).await;
    write_rows(&network, &[1]);
    network.run(&format!("{PAYOUT} a.csv")).expect_json();
    let funding = format!("transfer --key alice.key --chain 0 --to {}", network.bob.get_address());
    network.run(&format!("{funding} --token {TOKEN} --amount 1000base")).expect_json();
    let guards = list_guards(&network).await;
    // Bob's run of the same file was killed after its guards. That of release 0.2.0 has no marker.
    for (guard_count, expected) in
        [(0, "unpaid"), (guards.len() - 1, "unknown"), (guards.len(), "unknown")]
    {
        copy_guards_to_bob(&network, &guards[..guard_count]).await;
        network.run("transfer --key bob.key --chain 0 --file a.csv --dry-run").expect_json();
        assert_eq!(read_column(&network, RESULTS, "status"), [expected]);
    }
}

test_both_versions!(a_payout_reports_its_rows_after_its_source_is_closed);
async fn a_payout_reports_its_rows_after_its_source_is_closed(version: ProtocolVersion) {
    let network = Network::start_with_spec(|spec| spec.protocol_version = version).await;
    write_rows(&network, &[1]);
    let payout = format!("{PAYOUT} a.csv --name june");
    network.run(&payout).expect_json();
    network.run("operator --deployment . close-chain 0").expect_json();
    let balance = format!("balance --chain 0 {} --timeout-seconds 1", network.bob.get_address());
    wait_until("balances are unreadable", || {
        network.run(&balance).stdout.contains("CHAIN_STOPPED")
    });
    assert_eq!(network.run(&format!("{payout} --dry-run")).expect_json()["settled_count"], 1);
    let outcome = network.run(&format!("{payout}-2 --repeat-of june --dry-run"));
    assert_eq!(outcome.exit_code, Some(4), "{outcome:?}");
    assert_eq!(read_column(&network, "a.june-2.results.csv", "status"), ["unpaid"]);
}

/// A row that executes after a recovery has voided the guards leaves this state.
#[tokio::test]
async fn a_wallet_that_holds_only_the_unpaid_rows_finishes_a_payout_without_guards() {
    let network =
        Network::start_with_spec(|spec| spec.protocol_version = ProtocolVersion::V1).await;
    let Network { client, bob, .. } = &network;
    let (chain, recipient) = (ChainId(0), Address([7; 20]));
    let fund_bob = |amount: u32| {
        let command = format!("transfer --key alice.key --chain 0 --to {}", bob.get_address());
        network.run(&format!("{command} --token {TOKEN} --amount {amount}base")).expect_json();
    };
    let build_payout = |name: &str, amounts: [u128; 2]| {
        let rows = amounts.map(|amount| {
            let output = network.build_output(amount, ClaimMode::Automatic);
            PayoutRow::from(Output { destination: chain, recipient, ..output })
        });
        let options =
            PayoutOptions { name: name.parse().ok(), repeat_of: None, terms: OutputTerms::Final };
        Payout::new(client, bob, chain, &rows, options).unwrap()
    };
    fund_bob(1_000);
    let payout = build_payout("june", [999, 1]);
    let transfer_id = payout.list_outcomes()[0].transfer_id;
    client.transfer(bob, chain, transfer_id, recipient, TOKEN, Amount(999)).await.unwrap();
    payout.look_up().await.unwrap().pay().await.unwrap();
    assert_eq!(client.get_balance(chain, recipient, TOKEN).await, Ok(Amount(1_000)));

    fund_bob(2_000);
    let result = build_payout("july", [999, 1]).look_up().await.map(drop);
    assert!(matches!(result, Err(PayoutError::RepeatedRows)), "{result:?}");
    let result = build_payout("june", [999, 2]).look_up().await.map(drop);
    assert!(matches!(result, Err(PayoutError::NameConflict(_))), "{result:?}");

    let rows = format!("0,{recipient},{TOKEN},999base\n0,{recipient},{TOKEN},1base");
    write_file(&network, "a.csv", format!("{HEADER}\n{rows}"));
    let command = "transfer --key bob.key --chain 0 --file a.csv --name july --repeat-of june";
    network.run(command).expect_json();
    assert_eq!(client.get_balance(chain, recipient, TOKEN).await, Ok(Amount(2_000)));
}

test_both_versions!(a_settled_payout_is_reported_while_the_aggregator_is_down);
async fn a_settled_payout_is_reported_while_the_aggregator_is_down(version: ProtocolVersion) {
    let network = Network::start_with_spec(|spec| spec.protocol_version = version).await;
    write_rows(&network, &[0, 1]);
    let command = format!("{PAYOUT} a.csv --name june");
    network.run(&command).expect_json();
    kill_group(&network, GroupId::Aggregator);
    let client = network.client.with_retry_policy(RetryPolicy::from_deadline(Duration::ZERO));
    let read_balance = || client.get_balance(ChainId(0), network.alice.get_address(), TOKEN);
    tokio::time::timeout(TIMEOUT, async {
        while read_balance().await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await
    .expect("a balance needs the aggregator");
    let report = network.run(&command).expect_json();
    assert!(report["settled_count"] == 2 && report["paid_earlier_count"] == 2, "{report}");
}

#[tokio::test]
async fn a_running_payout_stops_once_its_destination_blocks_the_source() {
    let network = start_slow_network(ProtocolVersion::LATEST).await;
    let row = PayoutRow::from(network.build_output(1, ClaimMode::Automatic));
    let (rows, options) = (vec![row; SLOW_ROW_COUNT], PayoutOptions::default());
    let payout = Payout::new(&network.client, &network.alice, ChainId(0), &rows, options).unwrap();
    let run = payout.look_up().await.unwrap();
    let block_source = async {
        while payout.count_rows(PaymentStatus::Sent) == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        network.run("policy set --chain 1 --key alice.key --block 0").expect_json();
    };
    let steps = tokio::time::timeout(2 * TIMEOUT, async { tokio::join!(run.pay(), block_source) });
    let (result, ()) = steps.await.expect("the payout continues after the refusal");
    assert!(
        matches!(&result, Err(PayoutError::Api(error))
            if error.is_retriable() && error.message.contains("blocks source chain 0")),
        "{result:?}"
    );
}
