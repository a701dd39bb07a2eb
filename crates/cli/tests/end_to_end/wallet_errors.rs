//! What `transfer` and `claim` report and debit when a read fails, or only one output does.

use std::process::Stdio;
use std::time::Duration;

use buttonwood_client::{Client, ClientSettings, ErrorCode, generate_transfer_id};
use buttonwood_protocol::{Action, Amount, ChainId, ClaimMode, GroupId, Operation, list_replicas};
use serde_json::json;

use crate::guards::kill_group;
use crate::harness::{FIRST_POSITION, Network, TOKEN, build_command, run, wait_until};

const TRANSFER: &str = "transfer --key alice.key --chain 0";

pub async fn start_three_chains() -> Network {
    start_three_chains_with(buttonwood_protocol::ProtocolVersion::LATEST).await
}

pub async fn start_three_chains_with(version: buttonwood_protocol::ProtocolVersion) -> Network {
    Network::start_with_spec(|spec| {
        spec.protocol_version = version;
        spec.chains.push(spec.chains[1].clone());
    })
    .await
}

fn format_output(network: &Network, destination: u32) -> String {
    format!("--output {destination},{},{TOKEN},5base", network.bob.get_address())
}

#[tokio::test]
async fn replica_urls_cause_no_unchecked_debit_and_no_final_error_after_one() {
    let network = Network::start().await;
    let deployment = network.cluster.get_deployment();
    let urls = list_replicas(GroupId::Chain(ChainId(0)))
        .map(|node| deployment.get_record(node).unwrap().record.public_address.unwrap());
    let (urls, id) = (Vec::from_iter(urls), generate_transfer_id());
    let payment = format!("{TRANSFER} {}", format_output(&network, 1));
    let run_on_replicas = |options: &str| {
        run(
            network.directory.path(),
            &format!("{payment}{options} --json --url {}", urls.join(",")),
        )
    };
    network.run(&format!("{payment} --id {id}")).expect_json();
    let report = run_on_replicas(&format!(" --id {id}")).expect_error(4, "WRONG_CHAIN", "debited");
    assert_eq!(report["stage"], "exit_certified");
    let client = Client::connect(&urls, ClientSettings::default()).await.unwrap();
    let receipt = client.get_receipt(ChainId(0), network.alice.get_address(), id).await.unwrap();
    assert!(client.wait_for_settlement(&receipt.unwrap()).await.unwrap_err().is_retriable());

    run_on_replicas("").expect_error(3, "WRONG_CHAIN", "this run sent nothing");
    network.check_balances(5, 5).await;
}

#[tokio::test]
async fn a_local_refusal_of_a_given_id_is_not_final() {
    let network = Network::start().await;
    let Network { client, alice, .. } = &network;
    let (id, output) = (generate_transfer_id(), network.build_output(5, ClaimMode::Automatic));
    let action = Action::Withdraw { outputs: vec![output] };
    let delayed = alice.sign_action(client, ChainId(0), id, action).await.unwrap();
    network.run("policy set --chain 1 --key alice.key --block 0").expect_json();
    let repeat = format!("{TRANSFER} {} --no-wait --id {id}", format_output(&network, 1));
    network.run(&repeat).expect_error(4, "REFUSED_BY_POLICY", "may still execute");
    client.submit(delayed).await.unwrap();
    assert_eq!(network.run(&repeat).expect_json()["stage"], "exit_certified");
    network.run(&repeat.replace(" --no-wait", "")).expect_error(4, "REFUSED_BY_POLICY", "debited");
}

#[tokio::test]
async fn the_policy_of_a_reopened_destination_is_checked() {
    let network = Network::start().await;
    network.run("policy set --chain 1 --key alice.key --block 0").expect_json();
    network.run("operator --deployment . close-chain 1").expect_json();
    while !network.client.get_registry().is_chain_closed(ChainId(1)) {
        network.client.get_network_info().await.unwrap();
    }
    let output = network.build_output(5, ClaimMode::Automatic);
    let check_output = || network.client.check_destinations(ChainId(0), [&output]);
    let closed_result = check_output().await;
    network.run("operator --deployment . resume-chain 1").expect_json();
    assert_eq!(check_output().await.unwrap_err().code, ErrorCode::RefusedByPolicy);
    assert_eq!(closed_result.unwrap_err().code, ErrorCode::InvalidDestination);
}

#[tokio::test]
async fn a_destination_that_is_down_prevents_no_claim_on_another() {
    let network = start_three_chains().await;
    let minimum = format!("policy set --chain 1 --key alice.key --minimum {TOKEN}=10base");
    network.run(&minimum).expect_json();
    let outputs = [2, 1].map(|chain| format_output(&network, chain)).join(" ");
    let payment = format!("{TRANSFER} {outputs} --id {}", generate_transfer_id());
    network.run(&format!("{payment} --no-wait")).expect_json();
    kill_group(&network, GroupId::Chain(ChainId(2)));

    let arguments = format!("{payment} --url {}", network.get_url());
    let mut command = build_command(network.directory.path(), &arguments);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let balance = format!("balance --chain 1 {}", network.bob.get_address());
    wait_until("the exit is claimed", || network.run(&balance).stdout.contains("\"5\""));
    child.kill().unwrap();
    child.wait().unwrap();
    network.check_balances(10, 5).await;
}

#[tokio::test]
async fn an_external_output_does_not_end_the_wait_for_the_others() {
    let network = Network::start().await;
    network.run(&format!("member request --ledger-hash {}", "0".repeat(64))).expect_json();
    let admission = "admit-chain member/request.toml --output-file admission.bin";
    network.run(&format!("operator --deployment . {admission}")).expect_json();
    let minimum = format!("policy set --chain 1 --key alice.key --minimum {TOKEN}=10base");
    network.run(&minimum).expect_json();
    let outputs = [1, 2].map(|chain| format_output(&network, chain)).join(" ");
    let report = network.run(&format!("{TRANSFER} {outputs}")).expect_json();
    let stages = [0, 1].map(|index| report["outputs"][index]["stage"].clone());
    assert_eq!(stages, [json!("settled"), json!("exit_certified")]);

    let listing = format!("unclaimed --chain 0 --role sender {}", network.alice.get_address());
    assert!(network.run(&listing).expect_text().contains("runs other software"));
    let search = network.run(&format!("find-transfer {}", generate_transfer_id()));
    assert!(search.stderr.contains("are not searched"), "{search:?}");
}

#[tokio::test]
async fn a_position_without_a_proof_prevents_no_other_claim() {
    let network = Network::start().await;
    network.run(&format!("{TRANSFER} {} --manual", format_output(&network, 1))).expect_json();
    let outcome = network.run(&format!("claim --source 0 --position 7,{FIRST_POSITION}"));
    let report = outcome.expect_error(3, "NOT_FOUND", "1 of 2 claims failed");
    assert_eq!(report["claims"][1]["position"], "7");
    let balance = network.client.get_balance(ChainId(1), network.bob.get_address(), TOKEN).await;
    assert_eq!(balance, Ok(Amount(5)));
}

#[tokio::test]
async fn an_id_that_was_refused_with_a_longer_lifetime_is_paid_once_the_wallet_is_funded() {
    let network = Network::start().await;
    let (Network { client, alice, bob, .. }, chain) = (&network, ChainId(0));
    let (recipient, amount) = (alice.get_address(), Amount(5));
    let ids = [generate_transfer_id(), generate_transfer_id()];
    for transfer_id in ids {
        let valid_until_ms =
            client.compute_valid_until_ms(Duration::from_secs(1800)).await.unwrap();
        let action = Action::Transfer { recipient, token: TOKEN, amount };
        let operation = Operation { chain, transfer_id, valid_until_ms, action, guard: None };
        let other_client = Client::connect(&[network.get_url()], ClientSettings::default()).await;
        let signed = bob.sign_operation(client.get_network_id(), operation);
        let error = other_client.unwrap().submit(signed).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InsufficientBalance);
    }
    let funding = format!("{TRANSFER} --to {} --token {TOKEN} --amount 10base", bob.get_address());
    network.run(&funding).expect_json();
    let payment = format!("transfer --key bob.key --chain 0 --to {recipient} --token {TOKEN}");
    network.run(&format!("{payment} --amount 5base --id {}", ids[0])).expect_json();
    client.transfer(bob, chain, ids[1], recipient, TOKEN, amount).await.unwrap();
    network.check_balances(0, 0).await;
}

#[tokio::test]
async fn a_final_error_of_a_retry_covers_another_clients_signing_from_a_later_checkpoint() {
    let network = Network::start().await;
    let (Network { client, alice, bob, .. }, chain) = (&network, ChainId(0));
    let transfer_id = generate_transfer_id();
    let sign_payment = async |client| {
        let action =
            Action::Transfer { recipient: alice.get_address(), token: TOKEN, amount: Amount(5) };
        bob.sign_action(client, chain, transfer_id, action).await.unwrap()
    };
    let pay_bob = async |amount| {
        let (id, recipient) = (generate_transfer_id(), bob.get_address());
        client.transfer(alice, chain, id, recipient, TOKEN, Amount(amount)).await.unwrap();
    };
    let retry = sign_payment(client).await;
    pay_bob(1).await;
    let other_client = Client::connect(&[network.get_url()], ClientSettings::default()).await;
    let other_client = &other_client.unwrap();
    let delayed = sign_payment(other_client).await;
    assert!(retry.operation.valid_until_ms < delayed.operation.valid_until_ms);
    let error = client.submit(retry).await.unwrap_err();
    assert_eq!((error.code, error.is_retriable()), (ErrorCode::InsufficientBalance, false));
    assert!(error.message.contains("token 0:0"), "{error}");

    pay_bob(4).await;
    let error = other_client.submit(delayed).await.unwrap_err();
    assert_eq!((error.code, error.is_retriable()), (ErrorCode::InsufficientBalance, false));
    other_client.submit(sign_payment(other_client).await).await.unwrap();
}

#[tokio::test]
async fn a_repeat_does_not_guess_what_an_output_to_a_silent_destination_waits_for() {
    let network = Network::start().await;
    let payment =
        format!("{TRANSFER} {} --id {}", format_output(&network, 1), generate_transfer_id());
    network.run(&payment).expect_json();
    kill_group(&network, GroupId::Chain(ChainId(1)));
    let report = network.run(&format!("{payment} --no-wait")).expect_json();
    let waiting_for = report["outputs"][0]["waiting_for"].as_str().unwrap();
    assert!(waiting_for.contains("may have credited"), "{report}");
}
