//! Winds a chain down and retires it, and refunds the transfers to one that is gone.

use buttonwood_client::{ErrorCode, generate_transfer_id};
use buttonwood_protocol::{
    Address, Amount, ChainId, ClaimMode, GroupId, Output, ReturnReason, list_replicas,
};
use serde_json::{Value, json};

use crate::harness::{
    FIRST_POSITION, Network, Outcome, SUPPLY, TIMEOUT, TOKEN, run, withdraw_unchecked,
};
use crate::references::call_api;
use crate::statements::check_whole_statements;

const RETIRE: &str = "operator retire-chain 1 --retirement-file 1.retirement --backup-directory";

fn run_as_operator(network: &Network, command: &str) -> Outcome {
    run(network.directory.path(), &format!("{command} --deployment . --json"))
}

fn pay_from_chain_0(network: &Network, recipient: Address, options: &str) -> Outcome {
    let payment = format!("--destination 1 --to {recipient} --token 0:0 {options}");
    network.run(&format!("transfer --key alice.key --chain 0 {payment}"))
}

/// Returns the supply's row, after both checkers have accepted each chain's export.
fn reconcile_chains(network: &Network) -> Value {
    let report = network.run("reconcile exports --deployment .").expect_json();
    let python_checker = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python-checker");
    for entry in std::fs::read_dir(network.directory.path().join("exports")).unwrap() {
        let mut command = std::process::Command::new("python3");
        command
            .args(["-B", "-m", "buttonwood_checker", "verify-export"])
            .current_dir(python_checker);
        let output = command.arg(entry.unwrap().path()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    report["supply"][0].clone()
}

#[tokio::test]
async fn a_drained_chain_is_swept_to_its_successor_and_strands_nothing() {
    let network = Network::start().await;
    let (bob, blocked) = (network.bob.get_address(), Address([7; 20]));
    // More than one page of balances.
    let wallets =
        (1..=1_200u16).map(|index| Address([index.to_be_bytes(); 10].concat().try_into().unwrap()));
    let outputs = wallets
        .map(|recipient| Output { recipient, ..network.build_output(1, ClaimMode::Automatic) });
    for outputs in Vec::from_iter(outputs).chunks(600) {
        let receipt =
            withdraw_unchecked(&network.client, &network.alice, ChainId(0), outputs.into()).await;
        network.client.wait_for_settlement(&receipt).await.unwrap();
    }
    pay_from_chain_0(&network, bob, "--amount 50base").expect_json();
    pay_from_chain_0(&network, blocked, "--amount 7base").expect_json();
    let block_wallet = |chain: u32| {
        network
            .run(&format!("wallet-state set --key alice.key --chain {chain} {blocked} blocked"))
            .expect_json();
    };
    block_wallet(1);
    let sweep = |key: &str| network.run(&format!("sweep --chain 1 --key {key}.key"));
    sweep("alice").expect_error(3, "INVALID_DESTINATION", "no successor");

    run_as_operator(&network, "operator drain-chain 1 --successor 0").expect_json();
    pay_from_chain_0(&network, bob, "--amount 1base").expect_error(
        3,
        "INVALID_DESTINATION",
        "draining",
    );
    let withdrawal = format!(
        "transfer --key bob.key --chain 1 --destination 0 --to {bob} --token 0:0 --amount 20base"
    );
    network.run(&format!("{withdrawal} --returnable")).expect_error(
        3,
        "REFUSED_BY_POLICY",
        "draining",
    );
    // Nobody claims it before the retirement.
    network.run(&format!("{withdrawal} --manual")).expect_json();
    sweep("bob").expect_error(3, "PERMISSION_DENIED", "authority");
    let report = sweep("alice").expect_error(8, "SWEEP_INCOMPLETE", "1 balances stay");
    assert_eq!(
        [&report["swept"][0]["base_units"], &report["remaining"][0]["wallet"]],
        ["1230", &blocked.to_string()]
    );
    block_wallet(0);
    assert_eq!(sweep("alice").expect_json()["swept"][0]["base_units"], "7");
    let history = network.run(&format!("history --chain 1 {bob}")).expect_json();
    assert_eq!(
        json!([history["entries"][0]["is_sweep"], history["entries"][0]["base_units"]]),
        json!([true, "30"])
    );

    let export_retirement =
        || network.run("export-retirement --chain 1 --output-file 1.retirement");
    export_retirement().expect_error(3, "PRECONDITION_FAILED", "not closed");
    run_as_operator(&network, "operator retire-chain 1 --force").expect_error(
        3,
        "CHANGE_REFUSED",
        "not closed",
    );
    run_as_operator(&network, "deploy backup --output-directory early").expect_json();
    check_whole_statements(&network).await;
    run_as_operator(&network, "operator close-chain 1").expect_json();
    assert_eq!(export_retirement().expect_json()["holdings"], json!([]));
    export_retirement().expect_error(2, "DATA_EXISTS", "retirement file");
    network.run("refund 1.retirement").expect_error(3, "PRECONDITION_FAILED", "not retired");
    run_as_operator(&network, &format!("{RETIRE} early")).expect_error(
        3,
        "CHANGE_REFUSED",
        "precedes",
    );
    run_as_operator(&network, "deploy backup --output-directory late").expect_json();
    let report = run_as_operator(&network, &format!("{RETIRE} late")).expect_json();
    assert_eq!(json!([report["refunds"], report["claims"][0]["unclaimed_count"]]), json!([[], 0]));
    run_as_operator(&network, "operator resume-chain 1").expect_error(
        3,
        "CHANGE_REFUSED",
        "retired",
    );

    for (wallet, amount) in [(bob, 50), (blocked, 7)] {
        assert_eq!(network.client.get_balance(ChainId(0), wallet, TOKEN).await, Ok(Amount(amount)));
    }
    network.run("export --all-chains --output-directory exports").expect_json();
    let supply = reconcile_chains(&network);
    assert_eq!([&supply["in_flight"], &supply["stranded"]], ["0", "0"]);
}

#[tokio::test]
async fn the_transfers_to_a_chain_that_is_gone_are_refunded_from_its_export() {
    let network = Network::start().await;
    let (alice, bob, id) =
        (network.alice.get_address(), network.bob.get_address(), generate_transfer_id());
    pay_from_chain_0(&network, bob, &format!("--amount 5base --manual --reference A-1 --id {id}"))
        .expect_json();
    pay_from_chain_0(&network, bob, "--amount 100base").expect_json();
    network.run("export --chain 1 --output-file early.export").expect_json();
    network.run(&format!("wallet-state set --key alice.key --chain 1 {bob} blocked")).expect_json();
    assert_eq!(pay_from_chain_0(&network, bob, "--amount 30base --returnable").exit_code, Some(9));
    std::fs::create_dir(network.directory.path().join("exports")).unwrap();
    network.run("export --chain 1 --output-file exports/1.export").expect_json();
    let balance = format!("balance --chain 0 {alice}");
    crate::harness::wait_until("the return is credited", || {
        network.run(&balance).expect_json()["balances"][0]["base_units"]
            == (SUPPLY - 105).to_string()
    });
    for node in list_replicas(GroupId::Chain(ChainId(1))) {
        network.cluster.kill_node(node).unwrap();
    }
    let mut receipts = Vec::new();
    for count in [1_000, 1_000, 1] {
        let outputs = vec![network.build_output(2, ClaimMode::Automatic); count];
        receipts
            .push(withdraw_unchecked(&network.client, &network.alice, ChainId(0), outputs).await);
    }

    run_as_operator(&network, "operator close-chain 1").expect_json();
    let export_retirement = "export-retirement --chain 1 --output-file 1.retirement";
    network.run(&format!("{export_retirement} early.export")).expect_error(
        6,
        "RETIREMENT_FILE_UNUSABLE",
        "claims",
    );
    let report =
        network.run(&format!("{export_retirement} exports/1.export early.export")).expect_json();
    assert_eq!(
        json!([report["holdings"][0]["base_units"], report["unclaimed_exit_count"]]),
        json!(["100", 0])
    );
    let retire = "operator retire-chain 1 --retirement-file 1.retirement --force";
    run_as_operator(&network, retire).expect_error(3, "CHANGE_REFUSED", "--strand-balances");
    let get_counts = |report: Value| {
        json!([report["refunds"][0]["refunded_count"], report["refunds"][0]["new_count"]])
    };
    let report = run_as_operator(&network, &format!("{retire} --strand-balances")).expect_json();
    assert_eq!(get_counts(report), json!([2_002, 2_002]));
    let report = run_as_operator(&network, "deploy backup --output-directory backup").expect_json();
    assert_eq!(report["omitted_member_chains"], json!([1]));
    let (operator, deadline) =
        (network.cluster.get_operator(), tokio::time::Instant::now() + TIMEOUT);
    let stopped_replicas = Vec::from_iter(list_replicas(GroupId::Chain(ChainId(1))));
    operator.wait_until_caught_up(stopped_replicas.clone(), deadline).await.unwrap();
    assert!(operator.fetch_upgrade_status(&stopped_replicas).await.unreachable_nodes.is_empty());
    // A new sequencer reads the refunds from its archive.
    for node in list_replicas(GroupId::Chain(ChainId(0))) {
        network.cluster.kill_node(node).unwrap();
        network.cluster.start_node(node).unwrap();
    }
    assert_eq!(get_counts(network.run("refund 1.retirement").expect_json()), json!([2_002, 0]));
    assert_eq!(
        network.client.get_balance(ChainId(0), alice, TOKEN).await,
        Ok(Amount(SUPPLY - 100))
    );

    let error = network.client.wait_for_settlement(&receipts[2]).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::TransferReturned);
    assert_eq!(error.return_receipt.unwrap().reason, ReturnReason::RetiredDestination);
    let status =
        network.run(&format!("transfer-status --id {id} --chain 0 --sender {alice}")).expect_json();
    assert_eq!(
        [&status["stage"], &status["outputs"][0]["return_reason"]],
        ["returned", "retired_destination"]
    );
    let query = json!({ "chain": 0, "wallet": alice.to_string(), "role": "WALLET_ROLE_SENDER" });
    let listing = call_api(&network, "ListUnclaimedTransfers", &query);
    assert_eq!(listing["transfers"][0]["waitingFor"], "WAITING_FOR_NOTHING_RETURNED");
    let statement = network.run(&format!("statement --chain 0 {alice}")).expect_json();
    let entries = statement["entries"].as_array().unwrap();
    let entry = entries.iter().rfind(|entry| entry["reference"] == "A-1").unwrap();
    assert_eq!(
        ["side", "return_reason", "original_position"].map(|name| &entry[name]),
        ["credit", "retired_destination", &FIRST_POSITION.to_string()]
    );

    network.run("export --chain 0 --output-file exports/0.export").expect_json();
    let supply = reconcile_chains(&network);
    assert_eq!(
        ["in_flight", "refunded", "stranded"].map(|name| &supply[name]),
        ["0", "4007", "100"]
    );
}
