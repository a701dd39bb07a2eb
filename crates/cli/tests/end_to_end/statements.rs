//! Booking times, and statements in each format.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use buttonwood_client::listings::{HistoryQuery, Order, PageRequest};
use buttonwood_client::statement::{StatementQuery, StatementScope};
use buttonwood_client::{ErrorCode, RetryPolicy, generate_transfer_id};
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, ClaimMode, GroupId, Operation, Output, TokenOperation,
};
use buttonwood_runtime::Host;
use serde_json::{Value, json};

use crate::api::post_json;
use crate::harness::{Network, SUPPLY, TIMEOUT, TOKEN, wait_until, withdraw_unchecked};

const SCHEMA_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../test-support/iso20022/camt.053.001.08.xsd");

async fn submit_action(network: &Network, chain: u32, action: Action) {
    let (chain, transfer_id) = (ChainId(chain), generate_transfer_id());
    let operation = Operation { chain, transfer_id, valid_until_ms: u64::MAX, action, guard: None };
    let signed = network.alice.sign_operation(network.client.get_network_id(), operation);
    network.client.submit(signed).await.unwrap();
}

async fn settle_outputs(network: &Network, outputs: Vec<Output>) {
    let receipt = withdraw_unchecked(&network.client, &network.alice, ChainId(0), outputs).await;
    network.client.wait_for_settlement(&receipt).await.unwrap();
}

fn get_list<'a>(report: &'a Value, name: &str) -> &'a [Value] {
    report[name].as_array().unwrap()
}

fn get_number(value: &Value) -> u128 {
    value.as_str().unwrap().parse().unwrap()
}

/// Returns the JSON statement for `arguments`, whose entries must add up.
fn read_statement(network: &Network, arguments: &str) -> Value {
    let statement = network.run(&format!("statement {arguments}")).expect_json();
    for balance in get_list(&statement, "balances") {
        let mut amount = get_number(&balance["opening_base_units"]);
        let entries = get_list(&statement, "entries").iter();
        for entry in entries.filter(|entry| entry["token"] == balance["token"]) {
            match entry["side"].as_str().unwrap() {
                "debit" => amount -= get_number(&entry["base_units"]),
                _ => amount += get_number(&entry["base_units"]),
            }
            assert_eq!(amount, get_number(&entry["balance_base_units"]), "{entry}");
        }
        assert_eq!(amount, get_number(&balance["closing_base_units"]), "{balance}");
    }
    statement
}

/// Returns the nonzero `field` of each of the `list`, by token.
fn collect_amounts(report: &Value, list: &str, field: &str) -> BTreeMap<String, u128> {
    let amounts = get_list(report, list).iter();
    let amounts =
        amounts.map(|it| (it["token"].as_str().unwrap().to_owned(), get_number(&it[field])));
    amounts.filter(|(_, amount)| *amount > 0).collect()
}

/// Compares the statements since the genesis with the genesis and the current balances. No payment may
/// be in flight.
pub async fn check_whole_statements(network: &Network) {
    for chain in [0, 1] {
        let genesis = network.client.get_chain_genesis(ChainId(chain)).await.unwrap();
        for wallet in [None, Some(network.alice.get_address()), Some(network.bob.get_address())] {
            let address = wallet.map_or(String::new(), |wallet| format!(" {wallet}"));
            let statement = read_statement(network, &format!("--chain {chain}{address}"));
            let mut expected = BTreeMap::new();
            for it in
                genesis.allocations.iter().filter(|it| wallet.is_none_or(|only| only == it.wallet))
            {
                *expected.entry(it.token.to_string()).or_default() += it.amount.0;
            }
            assert_eq!(collect_amounts(&statement, "balances", "opening_base_units"), expected);
            if wallet.is_some() {
                let current =
                    network.run(&format!("balance --chain {chain}{address}")).expect_json();
                assert_eq!(
                    collect_amounts(&statement, "balances", "closing_base_units"),
                    collect_amounts(&current, "balances", "base_units")
                );
            }
        }
    }
}

/// Validates the file `name` against the schema, and returns the value of each XPath expression. They
/// ignore the namespace.
pub fn query_camt<const N: usize>(network: &Network, name: &str, paths: [&str; N]) -> [String; N] {
    let path = network.directory.path().join(name);
    let run_xmllint = |options: &[&str]| {
        let output = Command::new("xmllint").arg("--nonet").args(options).arg(&path).output();
        let output = output.expect("xmllint is installed");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim_end_matches('\n').to_owned()
    };
    run_xmllint(&["--noout", "--schema", SCHEMA_PATH]);
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.replacen("xmlns=", "namespace=", 1)).unwrap();
    paths.map(|expression| run_xmllint(&["--xpath", &format!("string({expression})")]))
}

#[tokio::test]
async fn a_payment_on_a_quiet_chain_is_booked_after_it_is_sent_and_before_its_credit() {
    let network = &Network::start().await;
    let read_booking_time = async |chain, wallet| {
        let (chain, kinds, order) = (ChainId(chain), Vec::new(), Order::NewestFirst);
        let query = HistoryQuery { chain, wallet, kinds, order, reference: None };
        let page = network.client.list_history(&query, &PageRequest::default()).await.unwrap();
        (page.items[0].booked_at_ms, page.items[0].timestamp_ms, page.items[0].transfer_id)
    };
    for _ in 0..3 {
        tokio::time::sleep(Duration::from_millis(700)).await;
        let before_ms =
            network.client.get_network_status().await.unwrap().checkpoint.checkpoint.time_ms;
        settle_outputs(network, vec![network.build_output(1, ClaimMode::Automatic)]).await;
        let alice = network.alice.get_address();
        let (debited_at_ms, timestamp_ms, id) = read_booking_time(0, alice).await;
        let (credited_at_ms, ..) = read_booking_time(1, network.bob.get_address()).await;
        assert!([before_ms.max(timestamp_ms), debited_at_ms, credited_at_ms].is_sorted());

        let status = network.run(&format!("transfer-status --chain 0 --sender {alice} --id {id}"));
        let status = status.expect_json();
        let times = [&status["exit_certified_at"], &status["outputs"][0]["settled_at"]].map(|it| {
            let time = humantime::parse_rfc3339(it.as_str().unwrap()).unwrap();
            time.duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as u64
        });
        assert_eq!(times, [debited_at_ms, credited_at_ms]);
    }
}

#[tokio::test]
async fn consecutive_statements_add_up_from_the_genesis_in_every_format() {
    let network = &Network::start().await;
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    let pay_locally = |recipient, amount| Action::Transfer { recipient, token: TOKEN, amount };
    let outputs = (1..=1_000).map(|amount| network.build_output(amount, ClaimMode::Automatic));
    settle_outputs(network, outputs.collect()).await;
    submit_action(network, 0, pay_locally(bob, Amount(7))).await;
    let first = read_statement(network, &format!("--chain 0 {alice}"));
    assert_eq!(get_list(&first, "entries").len(), 1_001);
    let boundary = first["to"].as_str().unwrap();

    submit_action(network, 0, pay_locally(alice, Amount(9))).await;
    submit_action(network, 0, pay_locally(bob, Amount(11))).await;
    let operation = TokenOperation::Create { index: 5, amount: Amount(40), cap: Amount(40) };
    submit_action(network, 0, Action::Issue { recipient: bob, operation }).await;
    // The next sequencer reads each epoch from the archive.
    let leader = network.cluster.find_leader(GroupId::Chain(ChainId(0)), TIMEOUT).await.unwrap();
    network.cluster.restart_node(leader).unwrap();
    assert_eq!(read_statement(network, &format!("--chain 0 {alice} --to {boundary}")), first);
    check_whole_statements(network).await;

    let summarize = |arguments: String| {
        let statement = read_statement(network, &format!("{arguments} --from {boundary}"));
        let entries = get_list(&statement, "entries").iter();
        let lines =
            entries.map(|it| json!([it["kind"], it["side"], it["wallet"], it["base_units"]]));
        (collect_amounts(&statement, "balances", "opening_base_units"), Vec::from_iter(lines))
    };
    let build_opening = |amount| BTreeMap::from([(TOKEN.to_string(), amount)]);
    let lines = [
        json!(["local", "debit", alice.to_string(), "11"]),
        json!(["local", "credit", bob.to_string(), "11"]),
        json!(["mint", "credit", bob.to_string(), "40"]),
    ];
    for (arguments, opening, lines) in [
        (format!("--chain 0 {alice}"), SUPPLY - 500_507, &lines[..1]),
        (format!("--chain 0 {bob}"), 7, &lines[1..]),
        (format!("--chain 0 {bob} --token {TOKEN}"), 7, &lines[1..2]),
        ("--chain 0".to_owned(), SUPPLY - 500_500, &lines[..]),
    ] {
        assert_eq!(summarize(arguments), (build_opening(opening), lines.to_vec()));
    }

    let text =
        network.run_text(&format!("statement --chain 0 {bob} --from {boundary}")).expect_text();
    let rows = csv::Reader::from_reader(text.as_bytes()).into_deserialize();
    let rows = rows.map(Result::unwrap).map(|row: BTreeMap<String, String>| {
        ["kind", "token", "balance_base_units"].map(|name| row[name].as_str()).join(" ")
    });
    let expected = "opening_balance 0:0 7,opening_balance 0:5 0,local 0:0 18,mint 0:5 40,\
                    closing_balance 0:0 18,closing_balance 0:5 40";
    assert_eq!(Vec::from_iter(rows).join(","), expected);

    let paths = [
        "count(//Stmt)",
        "count(//Ntry)",
        "sum(//Stmt[1]/Ntry[CdtDbtInd='CRDT']/Amt)",
        "//Stmt[1]/Bal[Tp//Cd='CLBD']/Amt",
        "//Stmt[1]/Acct/Prxy/Id",
    ];
    let stranger = Address([9; 20]);
    for (arguments, expected) in [
        (format!("--chain 0 {bob}"), ["2", "3", "18", "18", &bob.to_string()]),
        ("--chain 1".to_owned(), ["1", "1000", "500500", "500500", ""]),
        (format!("--chain 1 {stranger}"), ["1", "0", "0", "0", &stranger.to_string()]),
    ] {
        network
            .run(&format!("statement {arguments} --format camt053 --output-file a.xml"))
            .expect_json();
        assert_eq!(query_camt(network, "a.xml", paths), expected);
    }
    let outcome =
        network.run(&format!("statement --chain 0 {alice} --format camt053 --output-file b.xml"));
    outcome.expect_error(2, "INVALID_ARGUMENT", "18 digits");
    assert!(!network.directory.path().join("b.xml").exists());
}

#[tokio::test]
async fn the_stream_of_deposits_has_credits_local_transfers_and_mints() {
    let network = &Network::start().await;
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    let output = network.build_output(9, ClaimMode::Automatic);
    settle_outputs(network, vec![Output { recipient: alice, ..output }]).await;
    submit_action(network, 1, Action::Transfer { recipient: bob, token: TOKEN, amount: Amount(4) })
        .await;
    let outputs = vec![Output { destination: ChainId(0), amount: Amount(1), ..output }];
    submit_action(network, 1, Action::Withdraw { outputs }).await;
    let operation = TokenOperation::Create { index: 5, amount: Amount(40), cap: Amount(40) };
    submit_action(network, 1, Action::Issue { recipient: bob, operation }).await;
    let height = network.client.get_certificate(ChainId(1), None).await.unwrap().header.height;
    let text =
        network.run(&format!("stream deposits --chain 1 --to-height {height}")).expect_text();
    let deposits = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let deposits = deposits.map(|it| json!([it["kind"], it["recipient"], it["base_units"]]));
    let expected = [("received", alice, "9"), ("local", bob, "4"), ("mint", bob, "40")];
    let expected = expected.map(|(kind, wallet, amount)| json!([kind, wallet.to_string(), amount]));
    assert_eq!(Vec::from_iter(deposits), expected);
}

#[tokio::test]
async fn pages_of_any_size_have_the_same_entries() {
    let network = &Network::start().await;
    let (bob, token) = (network.bob.get_address(), TOKEN);
    let mut operations = Vec::new();
    for index in 0..600 {
        let action = match index % 3 {
            0 => Action::Transfer { recipient: bob, token, amount: Amount(index + 1) },
            1 => Action::Withdraw {
                outputs: vec![network.build_output(index, ClaimMode::Manual); 2],
            },
            _ => {
                let (index, amount) = (index as u32, Amount(1));
                let operation = TokenOperation::Create { index, amount, cap: amount };
                Action::Issue { recipient: bob, operation }
            }
        };
        let (chain, transfer_id) = (ChainId(0), generate_transfer_id());
        let operation =
            Operation { chain, transfer_id, valid_until_ms: u64::MAX, action, guard: None };
        operations.push(network.alice.sign_operation(network.client.get_network_id(), operation));
    }
    assert!(network.client.submit_batch(operations).await.iter().all(Result::is_ok));
    let call = |method, request: Value| post_json(&network.get_url(), method, &request).1;
    for (wallet, expected_count) in [(None, 800), (Some(bob.to_string()), 400)] {
        let mut request = json!({ "chain": 0, "wallet": wallet });
        let mut statement = call("GetStatement", request.clone());
        while let Some(token) = statement.get("nextPageToken") {
            request["pageToken"] = token.clone();
            statement = call("GetStatement", request.clone());
        }
        let [whole, paged] = [10_000, 37].map(|size| {
            let (mut entries, mut token) = (Vec::new(), statement["entriesPageToken"].clone());
            while !token.is_null() {
                let request = json!({ "chain": 0, "pageToken": token, "pageSize": size });
                let mut page = call("ListStatementEntries", request);
                let items = page["entries"].as_array().cloned().unwrap_or_default();
                assert!(items.len() <= size, "{page}");
                entries.extend(items);
                token = page["nextPageToken"].take();
            }
            entries
        });
        assert!(whole.len() == expected_count && whole == paged, "{}", whole.len());
        let request = json!({ "chain": 1, "pageToken": statement["entriesPageToken"] });
        assert_eq!(call("ListStatementEntries", request)["code"], "not_found");
    }
}

#[tokio::test]
async fn references_stay_text_in_every_format() {
    let network = &Network::start().await;
    let (bob, texts) =
        (network.bob.get_address(), ["=1+1;@a;\"-b", "</Ustrd><a>&amp;ü \"a\", ]]>"]);
    let [first, second] = texts.map(|text| text.parse().unwrap());
    let output = network.build_output(9, ClaimMode::Automatic);
    let recipient = network.alice.get_address();
    settle_outputs(network, vec![Output { recipient, reference: Some(first), ..output }]).await;
    let (token, amount) = (TOKEN, Amount(4));
    let action = Action::TransferWithReference {
        recipient: bob,
        token,
        amount,
        reference: Box::new(second),
    };
    submit_action(network, 1, action).await;
    submit_action(network, 1, Action::Transfer { recipient, token, amount }).await;

    let arguments = format!("--chain 1 {recipient}");
    let list_field = |report: &Value, name| {
        Value::from_iter(get_list(report, "entries").iter().map(|it| it[name].clone()))
    };
    let history = network.run(&format!("history {arguments} --oldest-first")).expect_json();
    assert_eq!(list_field(&history, "reference"), json!([texts[0], texts[1], null]));
    assert_eq!(list_field(&history, "is_self_transfer"), json!([false, false, true]));
    assert_eq!(list_field(&read_statement(network, &arguments), "reference"), json!(texts));

    let text = network.run_text(&format!("statement {arguments}")).expect_text();
    let rows = csv::Reader::from_reader(text.as_bytes()).into_deserialize();
    let cells =
        rows.map(Result::unwrap).map(|row: BTreeMap<String, String>| row["reference"].clone());
    assert_eq!(Vec::from_iter(cells), ["", "'=1+1;'@a;'\"-b", texts[1], ""]);

    network
        .run(&format!("statement {arguments} --format camt053 --output-file a.xml"))
        .expect_json();
    assert_eq!(query_camt(network, "a.xml", ["(//Ustrd)[1]", "(//Ustrd)[2]"]), texts);
}

#[tokio::test]
async fn a_period_is_complete_only_once_it_has_ended_and_also_on_a_paused_chain() {
    let network = &Network::start().await;
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    let client = network.client.with_retry_policy(RetryPolicy::none());
    let to_ms = Some(Host::real().get_unix_time_ms() + 3_600_000);
    let query =
        StatementQuery { chain: ChainId(0), scope: StatementScope::default(), from_ms: 0, to_ms };
    assert_eq!(client.get_statement(query).await.err().unwrap().code, ErrorCode::NotCertified);
    network.run("statement --chain 0 --to 2999-01-01").expect_error(
        4,
        "NOT_CERTIFIED",
        "incomplete",
    );
    let outcome = network.run("statement --chain 0 --from 2020-01-01 --to 2020-01-01");
    outcome.expect_error(2, "INVALID_ARGUMENT", "excludes --to");
    for period in ["--from 2020-01-01 --to 2020-02-01", "--to 2020-02-01"] {
        let outcome = network.run(&format!("statement --chain 0 {alice} {period}"));
        outcome.expect_error(2, "INVALID_ARGUMENT", "before the genesis");
    }

    let action = Action::Transfer { recipient: bob, token: TOKEN, amount: Amount(5) };
    submit_action(network, 0, action.clone()).await;
    let (chain, transfer_id) = (ChainId(0), generate_transfer_id());
    let operation = Operation { chain, transfer_id, valid_until_ms: u64::MAX, action, guard: None };
    let signed = network.alice.sign_operation(client.get_network_id(), operation);
    network.run("operator --deployment . pause-chain 0").expect_json();
    // The chain commits the payment before it learns of the pause, or else after its end.
    client.submit(signed.clone()).await.unwrap_err();
    wait_until("the chain's next epoch is refused", || {
        network.run("status --chain 0").stdout.contains("refused until")
    });
    let paused = read_statement(network, &format!("--chain 0 {alice}"));
    assert_eq!(paused["balances"][0]["opening_base_units"], SUPPLY.to_string());
    assert_eq!(paused["balances"][0]["closing_base_units"], (SUPPLY - 5).to_string());

    network.run("operator --deployment . resume-chain 0").expect_json();
    network.client.submit(signed).await.unwrap();
    let to = paused["to"].as_str().unwrap();
    assert_eq!(read_statement(network, &format!("--chain 0 {alice} --to {to}")), paused);
    let later = read_statement(network, &format!("--chain 0 {alice} --from {to}"));
    assert_eq!(get_list(&later, "entries").len(), 1);
}
