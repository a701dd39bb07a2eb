//! The upgrade to protocol version 2, and references on the command line and in the API.

use buttonwood_client::generate_transfer_id;
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimMode, Operation, Output, ProtocolVersion, SignedOperation,
};
use serde_json::{Value, json};

use crate::curl::run_curl;
use crate::harness::{Network, TOKEN, run};

/// It has markup, a spreadsheet's formula, quotes and a right-to-left override.
const HOSTILE_REFERENCE: &str = "=<b>\"{é}\"&\u{202e}";

pub async fn start_version_1_network() -> Network {
    Network::start_with_spec(|spec| spec.protocol_version = ProtocolVersion::V1).await
}

pub fn upgrade_chains(network: &Network, selection: &str) -> Value {
    let arguments = format!("operator --deployment . upgrade-chains {selection} --json");
    run(network.directory.path(), &arguments).expect_json()
}

pub fn call_api(network: &Network, method: &str, request: &Value) -> Value {
    let url = format!("{}/buttonwood.v1.Buttonwood/{method}", network.get_url());
    let path = network.directory.path().join("request.json");
    std::fs::write(&path, request.to_string()).unwrap();
    let response =
        run_curl(&url, &["--header", "Expect:", "--json", &format!("@{}", path.display())]);
    serde_json::from_str(&response.unwrap().body).unwrap()
}

pub fn get_error_code(response: &Value) -> Option<&str> {
    response["details"][0]["debug"]["code"].as_str()
}

/// Exports and audits `chain`, and returns the export's version.
pub fn audit_chain(network: &Network, chain: u32) -> u8 {
    let name = generate_transfer_id().to_string();
    network.run(&format!("export --chain {chain} --output-file {name}")).expect_json();
    let audit = format!("audit {name} --json --network {}", network.client.get_network_id());
    run(network.directory.path(), &audit).expect_json();
    std::fs::read(network.directory.path().join(name)).unwrap()
        [buttonwood_audit::EXPORT_MAGIC.len()]
}

#[tokio::test]
async fn a_reference_is_refused_until_both_of_its_chains_are_upgraded() {
    let network = start_version_1_network().await;
    let bob = network.bob.get_address();
    let pay = |options: &str| {
        network.run(&format!(
            "transfer --key alice.key --chain 0 --to {bob} --token 0:0 --amount 1base {options}"
        ))
    };
    let read_witness = |chain: u32, version: Option<u32>| {
        let request = json!({ "chain": chain, "height": 1, "protocolVersion": version });
        get_error_code(&call_api(&network, "GetWitness", &request)).map(str::to_owned)
    };
    pay("--destination 1").expect_json();
    pay("--reference A-1").expect_error(3, "UPGRADE_REQUIRED", "chain 0");
    assert_eq!((read_witness(0, None), audit_chain(&network, 0)), (None, 1));

    assert_eq!(upgrade_chains(&network, "0")["registry_version"], 1);
    assert_eq!(pay("--reference A-1").expect_json()["reference"], "A-1");
    pay("--destination 1 --reference A-2").expect_error(3, "UPGRADE_REQUIRED", "chain 1");
    pay("--destination 1").expect_json();
    let refusal = Some("UPGRADE_REQUIRED".to_owned());
    assert_eq!(
        [(0, None), (0, Some(2)), (1, None)].map(|it| read_witness(it.0, it.1)),
        [refusal, None, None]
    );
    let info = call_api(&network, "GetNetworkInfo", &json!({}));
    assert_eq!((&info["protocolVersion"], &info["version1Chains"]), (&json!(2), &json!([1])));
    let refresh = call_api(&network, "GetNetworkInfo", &json!({ "isRefresh": true }));
    assert_eq!(refresh["encodedRegistryEntries"], info["encodedRegistryEntries"]);
    for field in ["encodedGenesis", "nodes"] {
        assert!(refresh[field].is_null() && !info[field].is_null(), "{field}");
    }
    let info = call_api(&network, "GetNetworkInfo", &json!({ "protocolVersion": 1 }));
    assert_eq!(get_error_code(&info), Some("UPGRADE_REQUIRED"));

    for _ in 0..2 {
        assert_eq!(upgrade_chains(&network, "--all")["registry_version"], 2);
    }
    let report = pay("--destination 1 --reference A-2").expect_json();
    let output = &report["outputs"][0];
    assert_eq!((&output["reference"], &output["stage"]), (&json!("A-2"), &json!("settled")));
    network.check_balances(4, 3).await;
    assert_eq!([0, 1].map(|chain| audit_chain(&network, chain)), [2, 2]);
}

#[tokio::test]
async fn a_reference_stays_text_from_the_command_to_the_credit() {
    let network = Network::start().await;
    let (bob, id) = (network.bob.get_address(), generate_transfer_id());
    let command = |reference: &str| {
        format!(
            "transfer --key alice.key --chain 0 --to {bob} --token 0:0 --amount 1base --destination 1 \
             --id {id} --reference={reference}"
        )
    };
    for invalid in ["", "a\u{1b}[2J", &"é".repeat(33)] {
        assert_eq!(network.run(&command(invalid)).exit_code, Some(2), "{invalid:?}");
    }
    let report = network.run(&command(HOSTILE_REFERENCE)).expect_json();
    assert_eq!(report["outputs"][0]["reference"], HOSTILE_REFERENCE);
    network.run(&command("other")).expect_error(3, "TRANSFER_ID_CONFLICT", "other contents");

    let height = &report["outputs"][0]["destination_height"];
    let stream = format!("stream credits --chain 1 --to-height {height}");
    assert_eq!(network.run(&stream).expect_json()["reference"], HOSTILE_REFERENCE);
    for arguments in [stream, command(HOSTILE_REFERENCE)] {
        let text = network.run_text(&arguments).expect_text();
        assert!(text.contains(r#""=<b>\"{é}\"&\u{202e}""#), "{text}");
    }
    network.check_balances(1, 1).await;
}

#[tokio::test]
async fn history_finds_only_the_entries_with_exactly_a_reference() {
    let network = Network::start().await;
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    for (amount, options) in (1..).zip([
        "--destination 1 --reference INV-1",
        "--destination 1 --reference INV-10",
        "--destination 1",
        "--reference INV-1",
        "--reference inv-1",
    ]) {
        let payment = format!("--to {bob} --token 0:0 --amount {amount}base {options}");
        network.run(&format!("transfer --key alice.key --chain 0 {payment}")).expect_json();
    }
    for (chain, wallet, reference, expected_amounts) in [
        (0, alice, "INV-1", &["1", "4"][..]),
        (0, bob, "INV-1", &["4"]),
        (1, bob, "INV-1", &["1"]),
        (1, bob, "INV-10", &["2"]),
        (1, bob, "INV", &[]),
    ] {
        let request = json!({
            "chain": chain,
            "wallet": wallet.to_string(),
            "reference": reference,
            "order": "ORDER_OLDEST_FIRST",
        });
        let response = call_api(&network, "ListHistory", &request);
        let entries = response["entries"].as_array().into_iter().flatten();
        let amounts = Vec::from_iter(entries.map(|entry| entry["amount"].as_str().unwrap()));
        assert_eq!(amounts, expected_amounts, "{request}");
        let command = format!("history --chain {chain} {wallet} --reference {reference}");
        let report = network.run(&command).expect_json();
        assert_eq!(report["entries"].as_array().unwrap().len(), expected_amounts.len());
    }
}

fn sign_action(network: &Network, action: Action) -> SignedOperation {
    let (chain, transfer_id) = (ChainId(0), generate_transfer_id());
    let operation = Operation { chain, transfer_id, valid_until_ms: u64::MAX, action, guard: None };
    network.alice.sign_operation(network.client.get_network_id(), operation)
}

/// Its brackets are more than a request may have objects and arrays.
#[tokio::test]
async fn the_largest_withdrawals_with_the_longest_references_are_accepted_as_json_and_credited() {
    let network = Network::start().await;
    let reference = Some("{".repeat(64).parse().unwrap());
    let output = Output { reference, ..network.build_output(1, ClaimMode::Automatic) };
    let mut actions = vec![Action::Withdraw { outputs: vec![output; 1_000] }; 3];
    actions.push(Action::new_transfer(output.recipient, TOKEN, Amount(1), reference));
    let signed = Vec::from_iter(actions.into_iter().map(|action| sign_action(&network, action)));
    let operations = Vec::from_iter(signed.iter().map(buttonwood_api::proto::Operation::from));
    let response = call_api(&network, "SubmitBatch", &json!({ "operations": operations }));
    assert_eq!(response["results"][2]["receipt"]["exits"][999]["reference"], "{".repeat(64));
    for signed in signed {
        let receipt = network.client.submit(signed).await.unwrap();
        let credits = network.client.wait_for_settlement(&receipt).await.unwrap();
        assert!(credits.iter().all(|credit| credit.exit.payment.reference == reference));
    }
    network.check_balances(3_001, 3_000).await;
}
