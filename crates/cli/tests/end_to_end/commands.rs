//! Every client command, with good and bad input.

use std::fs;

use buttonwood_audit::{ExportReader, encode_export};
use buttonwood_protocol::{Amount, Witness};
use serde_json::{Value, json};

use crate::harness::{FIRST_POSITION, Network, SUPPLY, run};

const ID: &str = "000102030405060708090a0b0c0d0e0f";

#[test]
fn keygen_creates_a_key_once_and_address_reads_it() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments| run(directory.path(), arguments);
    let created = run("keygen carol.key --no-passphrase --json").expect_json();
    run("keygen carol.key --json").expect_error(1, "IO_ERROR", "carol.key");
    assert_eq!(
        run("address carol.key").expect_text(),
        format!("address: {}\n", created["address"].as_str().unwrap())
    );
    run("address absent.key --json").expect_error(5, "CONFIG_UNREADABLE", "absent.key");
    run("status --json").expect_error(1, "DEVNET_NOT_FOUND", "devnet up");
    run("balance --chain x bw1 --json").expect_error(2, "INVALID_ARGUMENT", "--chain");
}

#[tokio::test]
async fn every_command_works_on_a_cluster() {
    let network = Network::start().await;
    check_automatic_withdrawal(&network);
    check_manual_claims(&network);
    check_local_operations(&network);
    check_queries(&network);
    check_refusals(&network);
    network.check_balances(10 + 6 + 4, 10 + 6).await;
    check_export(&network);
    network.cluster.check_nodes().unwrap();
}

fn build_withdrawal(network: &Network, amount: u128) -> String {
    let bob = network.bob.get_address();
    format!(
        "withdraw --key alice.key --chain 0 --destination 1 --to {bob} --token 0:0 --amount {amount}"
    )
}

fn check_automatic_withdrawal(network: &Network) {
    let command = format!("{} --id {ID}", build_withdrawal(network, 10));
    let outcome = network.run(&command);
    assert!(outcome.stderr.contains(ID), "{outcome:?}");
    let first = outcome.expect_json();
    assert_eq!(first["stage"], "settled");
    assert_eq!(first["outputs"][0]["position"], FIRST_POSITION.to_string());
    assert_eq!(network.run(&command).expect_json(), first);
    let status = format!("transfer-status --chain 0 --sender {}", network.alice.get_address());
    assert_eq!(network.run(&format!("{status} --id {ID}")).expect_json(), first);
    let unused = format!("{status} --id {}", "f".repeat(32));
    assert_eq!(network.run(&unused).expect_json()["stage"], "unknown");
    assert_eq!(
        network.run(&format!("{unused} --valid-until-ms 1")).expect_json()["stage"],
        "expired"
    );
}

fn check_manual_claims(network: &Network) {
    let bob = network.bob.get_address();
    let outputs = [1, 2, 3].map(|amount| format!("--output 1,{bob},0:0,{amount}")).join(" ");
    let report = network
        .run(&format!("withdraw --key alice.key --chain 0 --manual {outputs}"))
        .expect_json();
    assert!(report["outputs"][2]["waiting_for"].as_str().unwrap().contains("manual"), "{report}");
    let [first, second, third] = [1, 2, 3].map(|offset| FIRST_POSITION + offset);
    let is_claimed =
        || network.run(&format!("is-claimed --source 0 --position {first}")).expect_json();
    assert_eq!(is_claimed()["is_claimed"], false);

    let command = format!("claim-proof --source 0 --position {first} --max-exit-count 2");
    let proof = network.run(&command).expect_json();
    assert_eq!(proof["exits"].as_array().unwrap().len(), 2);
    network.run(&format!("{command} --output-file good.proof")).expect_json();
    // The destination, then the source's summary: its chain, height, first position, exit count and root.
    let mut bytes = hex::decode(proof["proof"].as_str().unwrap()).unwrap();
    bytes[4 + 4 + 8 + 8 + 4] ^= 1;
    fs::write(network.directory.path().join("bad.proof"), hex::encode(bytes)).unwrap();
    let report = network.run("claim bad.proof good.proof").expect_error(
        3,
        "INVALID_PROOF",
        "2 of 4 claims failed",
    );
    let credits = &report["claims"].as_array().unwrap()[2..];
    assert_eq!(is_claimed(), json!({ "is_claimed": true, "claim": credits[0] }));

    let again =
        network.run(&format!("claim --source 0 --position {first},{second},{third}")).expect_json();
    assert_eq!(&again["claims"].as_array().unwrap()[..2], credits);
    assert_eq!(again["claims"][2]["amount"], "3");
}

fn check_local_operations(network: &Network) {
    let bob = network.bob.get_address();
    let transfer = format!("transfer --key alice.key --chain 0 --to {bob} --token 0:0 --amount 4");
    assert_eq!(network.run(&transfer).expect_json()["stage"], "settled");
    let issuance = format!("--chain 1 --index 7 --to {bob} --amount");
    let created = network
        .run(&format!("token create --key alice.key --cap 50base {issuance} 20base"))
        .expect_json();
    assert_eq!(created["token"], "1:7");
    network.run(&format!("token mint --key alice.key {issuance} 30base")).expect_json();
    network.run(&format!("token mint --key alice.key {issuance} 1base")).expect_error(
        3,
        "SUPPLY_CAP_EXCEEDED",
        "50",
    );
    network.run(&format!("token create --key alice.key {issuance} 1base")).expect_error(
        3,
        "TOKEN_EXISTS",
        "7",
    );
    network.run(&format!("token mint --key bob.key {issuance} 1base")).expect_error(
        3,
        "PERMISSION_DENIED",
        "authority",
    );

    // Chain 0 accepts only listed tokens, so this exit stays unclaimed.
    let unlisted = format!("withdraw --key bob.key --chain 1 --output 0,{bob},1:7,8base");
    network.run(&unlisted).expect_error(
        3,
        "REFUSED_BY_POLICY",
        "not listed; this run sent nothing",
    );
    network.run(&format!("{unlisted} --manual")).expect_json();
    let report =
        network.run(&format!("balance --chain 1 {}", bob.to_string().to_uppercase())).expect_json();
    let address = bob.to_string();
    let expected = json!([
        { "address": address, "token": "0:0", "symbol": "T0-0", "amount": "16", "base_units": "16" },
        { "address": address, "token": "1:7", "symbol": null, "amount": null, "base_units": "42" },
    ]);
    assert_eq!(report["balances"], expected);
    let text = network.run_text(&format!("balance --chain 0 --token 1:7 {bob}")).expect_text();
    assert!(text.ends_with(&format!("{bob}  1:7    0\n")), "{text}");
}

fn check_queries(network: &Network) {
    let status = network.run("status").expect_json();
    assert_eq!(status["chains"][0]["next_position"], (FIRST_POSITION + 4).to_string());
    let replicas = network.run("status --chain 1").expect_json()["chains"][0]["replicas"].take();
    assert_eq!(
        replicas
            .as_array()
            .unwrap()
            .iter()
            .filter(|replica| replica["is_sequencer"] == true)
            .count(),
        1
    );

    let stream = |kind: &str, chain: usize, from_height: &Value| {
        let to_height = &status["chains"][chain]["height"];
        let command = format!(
            "stream {kind} --chain {chain} --from-height {from_height} --to-height {to_height}"
        );
        let text = network.run(&command).expect_text();
        Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()))
    };
    let list_amounts =
        |lines: &[Value]| Vec::from_iter(lines.iter().map(|line| line["amount"].clone()));
    let exits = stream("exits", 0, &json!(1));
    assert_eq!(list_amounts(&exits), ["10", "1", "2", "3"]);
    assert_eq!(stream("exits", 0, &exits[1]["height"]), exits[1..]);
    assert_eq!(list_amounts(&stream("credits", 1, &json!(1))), ["10", "1", "2", "3"]);

    let height = &exits[1]["height"];
    let certificate =
        network.run(&format!("certificate --chain 0 --height {height}")).expect_json();
    assert_eq!(certificate["exit_count"], 3);
    network
        .run(&format!("witness --chain 0 --height {height} --output-file epoch.witness"))
        .expect_json();
    let witness =
        Witness::from_bytes(&fs::read(network.directory.path().join("epoch.witness")).unwrap());
    let header = witness.unwrap().execute().unwrap().header;
    assert_eq!(certificate["header_hash"], hex::encode(header.compute_hash()));
}

fn check_refusals(network: &Network) {
    let (withdrawal, bob) = (build_withdrawal(network, 1), network.bob.get_address().to_string());
    let mistyped = format!("{}{}", &bob[..40], if bob.ends_with('q') { 'p' } else { 'q' });
    let oversized = vec![format!("--output 1,{bob},0:0,1"); 1001].join(" ");
    for (command, exit_code, code, cause) in [
        (build_withdrawal(network, SUPPLY), 3, "INSUFFICIENT_BALANCE", "less than"),
        (build_withdrawal(network, 0), 3, "INVALID_AMOUNT", "0"),
        (format!("{withdrawal} --id {ID}"), 3, "TRANSFER_ID_CONFLICT", "other contents"),
        (withdrawal.replace(&bob, &mistyped), 2, "INVALID_ADDRESS", "mistyped"),
        (
            format!("withdraw --key alice.key --chain 0 --output 0,{bob},0:0,1"),
            3,
            "INVALID_DESTINATION",
            "source chain",
        ),
        (
            withdrawal.replace("--destination 1", "--destination 2"),
            3,
            "INVALID_DESTINATION",
            "chain 2",
        ),
        (withdrawal.replace("--chain 0", "--chain 9"), 3, "UNKNOWN_CHAIN", "9"),
        (format!("withdraw --key alice.key --chain 0 {oversized}"), 3, "REQUEST_TOO_LARGE", "1001"),
        ("claim alice.key".to_owned(), 2, "INVALID_ARGUMENT", "not a claim proof"),
        ("status --chain 2".to_owned(), 3, "UNKNOWN_CHAIN", "chain 2"),
        (
            "certificate --chain 0 --height 1000000 --timeout-seconds 5".to_owned(),
            4,
            "NOT_CERTIFIED",
            "1000000",
        ),
    ] {
        network.run(&command).expect_error(exit_code, code, cause);
    }
    let outcome = network.run_text(&build_withdrawal(network, SUPPLY));
    assert!(
        outcome.stderr.contains("error INSUFFICIENT_BALANCE (not retriable): wallet"),
        "{outcome:?}"
    );
    assert_eq!(outcome.stdout, "");
}

fn check_export(network: &Network) {
    let directory = network.directory.path();
    let network_id = network.client.get_network_id();
    let audit = |bytes: &[u8]| {
        fs::write(directory.join("copy.export"), bytes).unwrap();
        run(directory, &format!("audit copy.export --json --network {network_id}"))
    };
    let exported = network.run("export --chain 0 --output-file chain.export").expect_json();
    let bytes = fs::read(directory.join("chain.export")).unwrap();
    let report = audit(&bytes).expect_json();
    assert_eq!((&report["height"], &report["exit_count"]), (&exported["height"], &json!(4)));
    assert_eq!(
        report["holdings"],
        json!([{ "token": "0:0", "symbol": "T0-0", "amount": (SUPPLY - 16).to_string(), "base_units": (SUPPLY - 16).to_string() }])
    );
    let other_network = format!("audit chain.export --json --network {}", "0".repeat(64));
    run(directory, &other_network).expect_error(6, "AUDIT_FAILED", &network_id.to_string());
    audit(&bytes[..bytes.len() - 36]).expect_error(6, "AUDIT_FAILED", "truncated");

    // The doctored file has a valid checksum.
    let (mut reader, header) = ExportReader::open(&bytes[..]).unwrap();
    let mut epochs = reader.read_epochs().unwrap().unwrap();
    let epoch = epochs.iter_mut().find(|epoch| epoch.certificate.header.exit_count > 0).unwrap();
    epoch.record.witness.input.withdrawals[0].payment.amount = Amount(11);
    let cause = format!("epoch {} of chain 0", epoch.certificate.header.height);
    audit(&encode_export(&header.origin, header.base_height, &epochs)).expect_error(
        6,
        "AUDIT_FAILED",
        &cause,
    );
}
