//! P-256, Ethereum and threshold wallets, whose signers are OpenSSL, SoftHSM and ethers.

use std::fs;
use std::process::Command;

use buttonwood_client::signing::PreparedMessage;
use buttonwood_client::{ErrorCode, generate_transfer_id};
use buttonwood_protocol::testing::{Scheme, TestWallet, derive_key};
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, Operation, SignedOperation, WalletRequest, WalletSignature,
};
use serde_json::{Value, json};

use crate::harness::{Network, Outcome, TOKEN, build_command};
use crate::references::{audit_chain, call_api, start_version_1_network, upgrade_chains};
use crate::tutorial::run_shell_blocks;

const MANUAL: &str = include_str!("../../../../docs/wallet-keys.md");
pub const P256_SIGNER: &str = "openssl dgst -sha256 -sign p256.pem $BUTTONWOOD_PAYLOAD/message.bin";
pub const SECP256K1_SIGNER: &str = "openssl pkeyutl -sign -inkey secp256k1.pem -in $BUTTONWOOD_PAYLOAD/typed-data.digest | openssl base64";
const ED25519_SIGNER: &str =
    "openssl pkeyutl -sign -rawin -inkey ed25519.pem -in $BUTTONWOOD_PAYLOAD/message.bin";
pub const GENERATE_KEYS: &str = "
    openssl ecparam -name prime256v1 -genkey -noout -out p256.pem
    openssl ecparam -name secp256k1 -genkey -noout -out secp256k1.pem
    openssl genpkey -algorithm ed25519 -out ed25519.pem
    openssl pkey -in p256.pem -pubout -out p256.pub
    openssl pkey -in secp256k1.pem -pubout -outform der -out secp256k1.pub
    openssl pkey -in ed25519.pem -pubout -outform der | openssl base64 > ed25519.pub";
pub const SHARED_HOLDERS: &str =
    "--threshold 2 --holder p256.pub --holder secp256k1.pub --holder ed25519.pub";
const FUNDS: u128 = 1_000;

pub fn run_shell(network: &Network, script: &str) -> Vec<u8> {
    let output =
        Command::new("sh").args(["-ec", script]).current_dir(&network.directory).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    output.stdout
}

pub fn run_with_signers(network: &Network, arguments: &str, signers: &[&str]) -> Outcome {
    let arguments = format!("{arguments} --json --url {}", network.get_url());
    let mut command = build_command(network.directory.path(), &arguments);
    command.env("PATH", std::env::var("PATH").unwrap());
    Outcome::from_command(command.args(signers.iter().flat_map(|signer| ["--signer", signer])))
}

fn fund_wallet(network: &Network, address: Address) {
    let payment = format!("--to {address} --token 0:0 --amount {FUNDS}base");
    network.run(&format!("transfer --key alice.key --chain 0 {payment}")).expect_json();
}

fn create_funded_wallet(network: &Network, name: &str, options: &str) -> Address {
    let report = network.run(&format!("create-wallet {name} {options}")).expect_json();
    let address = report["address"].as_str().unwrap().parse().unwrap();
    fund_wallet(network, address);
    address
}

fn build_payment(network: &Network, wallet_file: &str) -> String {
    let bob = network.bob.get_address();
    format!("transfer --key {wallet_file} --chain 0 --to {bob} --token 0:0")
}

async fn fetch_debited(network: &Network, address: Address) -> u128 {
    FUNDS - network.client.get_balance(ChainId(0), address, TOKEN).await.unwrap().0
}

#[test]
fn the_manuals_commands_succeed_and_print_the_stated_balance() {
    let stdout = run_shell_blocks(MANUAL);
    let last_line = stdout.lines().rfind(|line| line.contains("DEV0")).unwrap();
    assert!(last_line.split_whitespace().any(|word| word == "70"), "{stdout}");
}

#[tokio::test]
async fn a_payout_resumes_after_its_signer_fails_and_both_checkers_accept_the_export() {
    let network = Network::start().await;
    run_shell(&network, GENERATE_KEYS);
    let address = create_funded_wallet(&network, "shared", SHARED_HOLDERS);
    // Half of OpenSSL's signatures have a high `s`, and half of those need the other parity.
    let rows = (0..40).map(|index| {
        format!("{},{},0:0,{}base,A-{index}\n", index / 36, network.bob.get_address(), index + 1)
    });
    let file = format!("destination,recipient,token,amount,invoice\n{}", String::from_iter(rows));
    fs::write(network.directory.path().join("rows.csv"), file).unwrap();
    let payout = "transfer --key shared --chain 0 --file rows.csv --name first";
    network.run(&format!("{payout} --dry-run")).expect_json();
    run_with_signers(&network, payout, &[P256_SIGNER]).expect_error(
        2,
        "INVALID_ARGUMENT",
        "threshold 2",
    );
    run_with_signers(&network, payout, &[P256_SIGNER; 2]).expect_error(
        4,
        "INVALID_ARGUMENT",
        "1 of the 2",
    );
    network.run(&format!("{payout} --prepare file")).expect_error(
        2,
        "INVALID_ARGUMENT",
        "--prepare",
    );

    network.run(&format!("{payout} --signer-key bob.key --signer-key bob.key")).expect_error(
        2,
        "INVALID_ARGUMENT",
        "earlier one",
    );

    let failing = format!("echo >> calls; test $(wc -l < calls) -le 20 && {SECP256K1_SIGNER}");
    run_with_signers(&network, payout, &[P256_SIGNER, &failing]).expect_error(
        4,
        "UNAVAILABLE",
        "signer 2",
    );
    assert_eq!(run_shell(&network, "cat calls").len(), 21);
    let total = (1..=40).sum();
    assert!((1..total).contains(&fetch_debited(&network, address).await));
    for signers in [[SECP256K1_SIGNER, ED25519_SIGNER], ["false"; 2]] {
        run_with_signers(&network, payout, &signers).expect_json();
        assert_eq!(fetch_debited(&network, address).await, total);
    }

    for (name, signer) in
        [("p256", P256_SIGNER), ("secp256k1", SECP256K1_SIGNER), ("ed25519", ED25519_SIGNER)]
    {
        let address = create_funded_wallet(&network, name, &format!("--holder {name}.pub"));
        let payment = format!("{} --destination 1 --amount 3base", build_payment(&network, name));
        assert_eq!(
            run_with_signers(&network, &payment, &[signer]).expect_json()["stage"],
            "settled"
        );
        assert_eq!(fetch_debited(&network, address).await, 3);
    }
    assert_eq!(audit_chain(&network, 0), 2);
    network.run("export --chain 0 --output-file export").expect_json();
    let checker = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python-checker");
    run_shell(
        &network,
        &format!("PYTHONPATH='{checker}' python3 -B -m buttonwood_checker verify-export export"),
    );
}

#[tokio::test]
async fn a_prepared_operation_needs_its_threshold_and_executes_once() {
    let network = Network::start().await;
    run_shell(&network, GENERATE_KEYS);
    let address = create_funded_wallet(&network, "shared", SHARED_HOLDERS);
    let payment = build_payment(&network, "shared");
    let prepare = |options: &str| network.run(&format!("{payment} {options}"));
    let report =
        prepare("--destination 1 --amount 7base --reference A-1 --prepare a").expect_json();
    assert_eq!(
        (&report["outputs"][0]["base_units"], &report["missing_signatures"]),
        (&json!("7"), &json!(2))
    );
    assert_eq!(network.run("prepared show a").expect_json(), report);
    prepare("--amount 8base --prepare a").expect_error(1, "IO_ERROR", "create a");
    prepare("--amount 0base --prepare zero").expect_error(3, "INVALID_AMOUNT", "sent nothing");
    prepare("--amount 8base --prepare b").expect_json();
    network.run("export --chain 0 --output-file a").expect_error(2, "DATA_EXISTS", "prepared");
    network.run("export --chain 0 --output-file shared").expect_error(
        2,
        "DATA_EXISTS",
        "wallet file",
    );

    run_shell(&network, "cp a copy; sed 's/0700000000/0900000000/' a > edited");
    network.run("prepared show edited").expect_error(2, "INVALID_FILE", "damaged");
    network.run("prepared sign a --signer-key bob.key").expect_error(
        1,
        "SIGNER_FAILED",
        "no signature",
    );
    run_with_signers(&network, "prepared sign a --timeout-seconds 1", &["exec sleep 100"])
        .expect_error(1, "SIGNER_FAILED", "not ended");
    let report = run_with_signers(&network, "prepared sign a", &[P256_SIGNER; 2]).expect_json();
    assert_eq!(report["missing_signatures"], 1);
    fs::write(
        network.directory.path().join("approval"),
        report["holders"][0]["signature"].as_str().unwrap(),
    )
    .unwrap();
    network.run("prepared sign b --signature approval").expect_error(
        2,
        "INVALID_FILE",
        "no signature",
    );
    network.run("prepared submit a").expect_error(2, "INVALID_ARGUMENT", "1 of the 2");
    assert_eq!(fetch_debited(&network, address).await, 0);

    let first = run_with_signers(&network, "prepared submit a", &[SECP256K1_SIGNER]).expect_json();
    assert_eq!(
        (&first["stage"], &first["transfer_id"]),
        (&json!("settled"), &report["transfer_id"])
    );
    let repeat =
        run_with_signers(&network, "prepared submit copy --signature approval", &[ED25519_SIGNER]);
    assert_eq!(repeat.expect_json(), first);
    assert_eq!(fetch_debited(&network, address).await, 7);

    // Another operation with its id cancels it.
    let signers = [P256_SIGNER, ED25519_SIGNER];
    let id =
        run_with_signers(&network, "prepared sign b", &signers).expect_json()["transfer_id"].take();
    let cancellation =
        format!("transfer --key shared --chain 0 --to {address} --token 0:0 --amount 1base");
    run_with_signers(&network, &format!("{cancellation} --id {}", id.as_str().unwrap()), &signers)
        .expect_json();
    network.run("prepared submit b").expect_error(3, "TRANSFER_ID_CONFLICT", "other contents");
    assert_eq!(fetch_debited(&network, address).await, 7);
}

#[tokio::test]
async fn a_prepared_operation_gets_a_final_error_only_once_it_cannot_execute() {
    let network = Network::start().await;
    let payment =
        format!("{} --destination 1 --amount 7base", build_payment(&network, "alice.key"));
    network.run(&format!("{payment} --prepare valid")).expect_json();
    let text = fs::read_to_string(network.directory.path().join("valid")).unwrap();
    let mut message = text.parse::<PreparedMessage>().unwrap().get_message().clone();
    let WalletRequest::Operation(operation) = &mut message.request else { panic!("{message:?}") };
    operation.valid_until_ms = 1;
    let expired = PreparedMessage::new(message).unwrap().to_string();
    fs::write(network.directory.path().join("expired"), expired).unwrap();

    let submit =
        |options: &str| network.run(&format!("prepared submit {options} --signer-key alice.key"));
    let outcome = submit(&format!("valid --network {}", "00".repeat(32)));
    assert!(matches!(outcome.exit_code, Some(2 | 4)), "{outcome:?}");
    network.run("policy set --key alice.key --chain 1 --block 0").expect_json();
    submit("valid").expect_error(4, "REFUSED_BY_POLICY", "may still execute");
    submit("expired").expect_error(3, "EXPIRED", "valid_until_ms");
    network.run("policy set --key alice.key --chain 1 --unblock 0").expect_json();
    submit("valid").expect_json();
    network.check_balances(7, 7).await;
}

#[tokio::test]
async fn a_threshold_wallet_can_be_the_token_authority() {
    let network = Network::start().await;
    run_shell(&network, GENERATE_KEYS);
    let address = create_funded_wallet(&network, "shared", SHARED_HOLDERS);
    network.run(&format!("token set-authority --key alice.key --chain 0 {address}")).expect_json();
    let signers = [SECP256K1_SIGNER, P256_SIGNER];
    for (name, command) in [
        ("creation", "token create --index 1 --amount 5base".to_owned()),
        ("policy", "policy set --block 1".to_owned()),
        ("state", format!("wallet-state set {address} open")),
    ] {
        network.run(&format!("{command} --key shared --chain 0 --prepare {name}")).expect_json();
        run_with_signers(&network, &format!("prepared submit {name}"), &signers).expect_json();
    }
    let balance = network.client.get_balance(ChainId(0), address, "0:1".parse().unwrap()).await;
    assert_eq!(balance, Ok(Amount(5)));
    assert_eq!(network.run("policy show --chain 0").expect_json()["blocked_sources"], json!([1]));
    let report =
        run_with_signers(&network, "policy set --key shared --chain 0 --unblock 1", &signers)
            .expect_json();
    assert_eq!(network.run("policy show --chain 0").expect_json(), report);
    assert_eq!(report["version"], 2);
}

#[tokio::test]
async fn a_chain_needs_its_upgrade_and_records_no_incomplete_signature() {
    let network = start_version_1_network().await;
    let (client, recipient) = (&network.client, network.bob.get_address());
    let wallet = TestWallet::new(Scheme::Threshold, derive_key("wallet", 0));
    let address = create_funded_wallet(&network, "shared", &format!("--holder {}", wallet.key));
    let sign_payment = || {
        let (transfer_id, action) =
            (generate_transfer_id(), Action::new_transfer(recipient, TOKEN, Amount(1), None));
        let operation = Operation {
            chain: ChainId(0),
            transfer_id,
            valid_until_ms: u64::MAX,
            guard: None,
            action,
        };
        wallet.sign_operation(client.get_network_id(), operation)
    };
    assert_eq!(client.submit(sign_payment()).await.unwrap_err().code, ErrorCode::UpgradeRequired);
    let prepare = format!("{} --amount 1base --prepare a", build_payment(&network, "shared"));
    network.run(&prepare).expect_error(3, "UPGRADE_REQUIRED", "chain 0");

    upgrade_chains(&network, "0");
    let signed = sign_payment();
    let WalletSignature::Threshold(pairs) = &signed.signature else { panic!("{signed:?}") };
    let swapped = vec![(pairs[0].0, pairs[1].1), (pairs[1].0, pairs[0].1)];
    for pairs in [vec![], vec![pairs[0]], vec![pairs[0]; 2], swapped] {
        let incomplete =
            SignedOperation { signature: WalletSignature::Threshold(pairs), ..signed.clone() };
        assert_eq!(client.submit(incomplete).await.unwrap_err().code, ErrorCode::InvalidSignature);
    }
    assert_eq!(fetch_debited(&network, address).await, 0);
    client.submit(signed).await.unwrap();
    // They cost more than one job, and so than one turn, may.
    let operations = Vec::from_iter((0..FUNDS - 1).map(|_| client.submit(sign_payment())));
    assert!(futures::future::join_all(operations).await.iter().all(Result::is_ok));
    assert_eq!(fetch_debited(&network, address).await, FUNDS);
    assert_eq!(audit_chain(&network, 0), 2);
}

#[tokio::test]
async fn the_readable_api_takes_the_der_of_openssl_and_names_the_signer() {
    let network = Network::start().await;
    run_shell(&network, GENERATE_KEYS);
    let address = create_funded_wallet(&network, "p256", "--holder p256.pub");
    let key = network.run("public-key p256").expect_json()["public_key"].take();
    let payment_count = 12;
    for index in 0..payment_count {
        let options = format!("--amount 1base --prepare {index}");
        let report =
            network.run(&format!("{} {options}", build_payment(&network, "p256"))).expect_json();
        let prepared =
            fs::read_to_string(network.directory.path().join(index.to_string())).unwrap();
        let statement =
            prepared.parse::<PreparedMessage>().unwrap().get_message().encode_statement();
        fs::write(network.directory.path().join("message.bin"), statement).unwrap();
        let signature = run_shell(&network, &format!("BUTTONWOOD_PAYLOAD=.; {P256_SIGNER}"));
        let request = json!({
            "chain": 0,
            "transferId": report["transfer_id"],
            "validUntilMs": report["valid_until_ms"],
            "recipient": report["recipient"],
            "token": "0:0",
            "amount": "1",
            "signature": {
                "scheme": "SIGNATURE_SCHEME_P256",
                "publicKey": key.as_str().unwrap().strip_prefix("p256:"),
                "value": hex::encode(signature),
            },
        });
        let response = call_api(&network, "Transfer", &request);
        assert_ne!(response["receipt"], Value::Null, "{response}");
        let query = json!({ "source": 0, "sender": address.to_string(), "transferId": report["transfer_id"] });
        assert_eq!(call_api(&network, "GetPayments", &query)["signingKeys"], json!([key]));
    }
    assert_eq!(fetch_debited(&network, address).await, payment_count);
}
