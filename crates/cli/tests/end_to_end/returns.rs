//! Returns and wallet states on the command line, in the API, in payouts, statements and audits.

use buttonwood_client::{ErrorCode, generate_transfer_id};
use buttonwood_protocol::{Address, Amount, ChainId, ClaimMode, Output, OutputTerms};
use serde_json::{Value, json};

use crate::harness::{
    FIRST_POSITION, Network, Outcome, SUPPLY, TOKEN, wait_until, withdraw_unchecked,
};
use crate::payouts::{HEADER, PAYOUT, read_column, write_file};
use crate::references::{call_api, get_error_code, start_version_1_network, upgrade_chains};
use crate::statements::{check_whole_statements, query_camt};

fn set_state(network: &Network, chain: u32, wallet: Address, state: &str) -> Outcome {
    network.run(&format!("wallet-state set --key alice.key --chain {chain} {wallet} {state}"))
}

fn pay_bob(network: &Network, options: &str) -> Outcome {
    let bob = network.bob.get_address();
    network.run(&format!("transfer --key alice.key --chain 0 --to {bob} --token 0:0 {options}"))
}

/// Waits until Alice has lost exactly `debited` on chain 0.
fn wait_for_returns(network: &Network, debited: u128) {
    let command = format!("balance --chain 0 {}", network.alice.get_address());
    wait_until("the returns are credited", || {
        let report = network.run(&command).expect_json();
        report["balances"][0]["base_units"] == (SUPPLY - debited).to_string()
    });
}

/// Audits both chains, and checks that they agree and that nothing is in flight.
fn reconcile_chains(network: &Network) {
    network.run("export --all-chains --output-directory exports").expect_json();
    let report = network.run("reconcile exports --deployment .").expect_json();
    assert_eq!(report["supply"][0]["in_flight"], "0", "{report}");
}

#[tokio::test]
async fn a_blocked_recipients_payment_goes_back_and_no_view_shows_it_as_credited() {
    let network = Network::start().await;
    let (alice, bob, id) =
        (network.alice.get_address(), network.bob.get_address(), generate_transfer_id());
    set_state(&network, 1, bob, "blocked").expect_json();
    let options =
        format!("--destination 1 --amount 5base --lifetime 600 --reference A-1 --id {id}");
    for _ in 0..2 {
        let report = pay_bob(&network, &options).expect_error(9, "TRANSFER_RETURNED", "blocked");
        let output = &report["outputs"][0];
        assert_eq!([&output["stage"], &output["return_reason"]], ["returned", "blocked_recipient"]);
    }
    wait_for_returns(&network, 0);
    set_state(&network, 1, bob, "open").expect_json();
    let claim = format!("claim --source 0 --position {FIRST_POSITION}");
    network.run(&claim).expect_error(9, "TRANSFER_RETURNED", "blocked");
    network.check_balances(0, 0).await;

    let mut query =
        json!({ "source": 0, "sender": alice.to_string(), "transferId": id.to_string() });
    let response = call_api(&network, "GetTransferStatus", &query);
    assert_eq!(get_error_code(&response), Some("TRANSFER_RETURNED"));
    query["protocolVersion"] = json!(2);
    let status = call_api(&network, "GetTransferStatus", &query);
    assert_eq!(status["stage"], "STAGE_RETURNED");
    assert_eq!(status["outputs"][0]["returnReason"], "RETURN_REASON_BLOCKED_RECIPIENT");
    let exit = json!({ "source": 0, "position": FIRST_POSITION, "destination": 1 });
    assert_eq!(call_api(&network, "IsClaimed", &exit)["claimed"], false);
    let query = json!({ "chain": 0, "wallet": alice.to_string(), "role": "WALLET_ROLE_SENDER" });
    let listing = call_api(&network, "ListUnclaimedTransfers", &query);
    assert_eq!(listing["transfers"][0]["waitingFor"], "WAITING_FOR_NOTHING_RETURNED");
    for wallet in [alice, bob] {
        let history = network.run(&format!("history --chain 1 {wallet}")).expect_json();
        assert_eq!(history["entries"], json!([]));
    }

    let statement = network.run(&format!("statement --chain 0 {alice}")).expect_json();
    let entry = &statement["entries"][1];
    assert_eq!(
        ["side", "reference", "return_reason", "original_position"].map(|name| &entry[name]),
        ["credit", "A-1", "blocked_recipient", &FIRST_POSITION.to_string()]
    );

    pay_bob(&network, "--destination 1 --amount 7base --returnable").expect_json();
    network.check_balances(7, 7).await;
    check_whole_statements(&network).await;
    reconcile_chains(&network);
}

#[tokio::test]
async fn a_camt_statement_gives_the_reason_of_a_return() {
    let network = Network::start().await;
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    // Alice's balance has too many digits for the format.
    pay_bob(&network, "--amount 5base").expect_json();
    set_state(&network, 1, alice, "blocked").expect_json();
    let payment = format!("--destination 1 --to {alice} --token 0:0 --amount 5base --returnable");
    assert_eq!(
        network.run(&format!("transfer --key bob.key --chain 0 {payment}")).exit_code,
        Some(9)
    );
    wait_until("the return is credited", || {
        let report = network.run(&format!("history --chain 0 {bob}")).expect_json();
        report["entries"][0]["kind"] == "received"
    });
    let camt = format!("statement --chain 0 {bob} --format camt053 --output-file a.xml");
    network.run(&camt).expect_json();
    assert_eq!(query_camt(&network, "a.xml", ["//RtrInf/Rsn/Prtry"]), ["blocked_recipient"]);
}

#[tokio::test]
async fn a_policy_returns_the_exits_that_it_refuses_and_never_refuses_a_return() {
    let network = Network::start().await;
    let set_policy = |chain: u32, change: &str| {
        network.run(&format!("policy set --chain {chain} --key alice.key {change}")).expect_json();
    };
    set_policy(0, "--block 1 --minimum 0:0=100base");
    let output =
        Output { terms: OutputTerms::Returnable, ..network.build_output(5, ClaimMode::Automatic) };
    for (change, expected_reason) in
        [("--minimum 0:0=6base", "below_minimum"), ("--block 0", "blocked_source")]
    {
        set_policy(1, change);
        let (client, outputs) = (&network.client, vec![output]);
        let receipt = withdraw_unchecked(client, &network.alice, ChainId(0), outputs).await;
        let error = match expected_reason {
            "blocked_source" => client.claim_output(&receipt, 0).await.unwrap_err(),
            _ => client.wait_for_settlement(&receipt).await.unwrap_err(),
        };
        assert_eq!((error.code, error.is_retriable()), (ErrorCode::TransferReturned, false));
        assert_eq!(error.return_receipt.unwrap().reason.get_name(), expected_reason);
        wait_for_returns(&network, 0);
    }
    reconcile_chains(&network);
}

#[tokio::test]
async fn wallet_states_need_the_authority_and_an_upgraded_chain() {
    let network = start_version_1_network().await;
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    set_state(&network, 0, bob, "open").expect_error(3, "UPGRADE_REQUIRED", "chain 0");
    upgrade_chains(&network, "0");
    let returnable = "--destination 1 --amount 1base --returnable";
    pay_bob(&network, returnable).expect_error(3, "UPGRADE_REQUIRED", "chain 1");

    let require_open = |key: &str| {
        network.run(&format!("wallet-state require-open --key {key}.key --chain 0 true"))
    };
    require_open("bob").expect_error(3, "PERMISSION_DENIED", "authority");
    require_open("alice").expect_json();
    pay_bob(&network, "--amount 1base").expect_error(3, "WALLET_NOT_OPEN", &bob.to_string());
    set_state(&network, 0, bob, "open").expect_json();
    pay_bob(&network, "--amount 1base").expect_json();
    set_state(&network, 0, alice, "blocked").expect_json();
    for options in ["--amount 1base", "--amount 1base --destination 1"] {
        pay_bob(&network, options).expect_error(3, "WALLET_BLOCKED", &alice.to_string());
    }
    let report = network.run(&format!("wallet-state show --chain 0 {alice} {bob}")).expect_json();
    let [first, second] = [0, 1].map(|index| &report["wallets"][index]["state"]);
    assert_eq!(
        json!([report["requires_open_wallets"], first, second]),
        json!([true, "blocked", "open"])
    );
    network.check_balances(1, 0).await;
}

#[tokio::test]
async fn a_payout_reports_its_returned_rows_and_never_pays_them_again() {
    let network = Network::start().await;
    let (bob, unopened) = (network.bob.get_address(), Address([7; 20]));
    network.run("wallet-state require-open --key alice.key --chain 1 true").expect_json();
    set_state(&network, 1, bob, "open").expect_json();
    let rows = format!("1,{unopened},0:0,2base\n1,{bob},0:0,3base\n0,{bob},0:0,4base");
    write_file(&network, "a.csv", format!("{HEADER}\n{rows}\n"));
    let run_payout = |options: &str| network.run(&format!("{PAYOUT} a.csv --name june{options}"));
    let get_counts = |report: Value| json!([report["settled_count"], report["returned_count"]]);
    for option in ["", "", " --dry-run", " --no-wait"] {
        let report = run_payout(&format!(" --returnable{option}")).expect_error(
            9,
            "TRANSFER_RETURNED",
            "returned 1 of",
        );
        assert_eq!(get_counts(report), json!([2, 1]));
        let statuses = read_column(&network, "a.june.results.csv", "status");
        assert_eq!(statuses, ["returned", "settled", "settled"]);
        set_state(&network, 1, unopened, "open").expect_json();
    }
    run_payout("").expect_error(7, "PAYOUT_CONFLICT", "other terms");
    wait_for_returns(&network, 7);
    network.check_balances(7, 3).await;
    assert_eq!(network.client.get_balance(ChainId(1), unopened, TOKEN).await, Ok(Amount::ZERO));
}
