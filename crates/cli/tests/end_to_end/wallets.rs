//! Key files, amounts in a token's decimals, and shell completions.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use buttonwood_protocol::ProtocolVersion;
use buttonwood_protocol::{Address, Amount, ChainId, TokenListing};
use serde_json::json;

use crate::harness::{Network, TOKEN, run};

/// Lists `TOKEN` as `USD`, with 2 decimals.
pub async fn start_usd_network() -> Network {
    start_usd_network_with(ProtocolVersion::LATEST).await
}

pub async fn start_usd_network_with(version: ProtocolVersion) -> Network {
    let listing = TokenListing { token: TOKEN, symbol: "USD".to_owned(), decimals: 2 };
    Network::start_with_spec(|spec| {
        (spec.protocol_version, spec.token_listings) = (version, vec![listing])
    })
    .await
}

#[test]
fn keygen_encrypts_by_default_and_never_overwrites() {
    let directory = tempfile::tempdir().unwrap();
    let (path, run) = (directory.path().join("a.key"), |text| run(directory.path(), text));
    run("keygen a.key --json").expect_error(5, "PASSPHRASE_REQUIRED", "--no-passphrase");
    let keygen = "keygen a.key --passphrase-file passphrase --json";
    fs::write(directory.path().join("passphrase"), "\n").unwrap();
    run(keygen).expect_error(5, "PASSPHRASE_REQUIRED", "empty");
    assert!(!path.exists());

    fs::write(directory.path().join("passphrase"), "secret\n").unwrap();
    let created = run(keygen).expect_json();
    let contents = fs::read_to_string(&path).unwrap();
    assert!(contents.starts_with("buttonwood-encrypted-key-1 "), "{contents}");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    run("keygen a.key --no-passphrase --json").expect_error(1, "IO_ERROR", "never overwritten");
    assert_eq!(fs::read_to_string(&path).unwrap(), contents);
    assert_eq!(run("address a.key --json").expect_json(), created);
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    run("address a.key --json").expect_error(5, "KEY_EXPOSED", "chmod 600");
}

#[test]
fn completions_list_commands_and_options() {
    let directory = tempfile::tempdir().unwrap();
    for shell in ["bash", "zsh", "fish"] {
        let script = run(directory.path(), &format!("completions {shell}")).expect_text();
        assert!(script.contains("transfer") && script.contains("decimal-separator"), "{shell}");
    }
}

#[tokio::test]
async fn an_encrypted_wallet_receives_and_pays_exact_amounts() {
    let network = start_usd_network().await;
    let write_file = |name, text: &str| fs::write(network.directory.path().join(name), text);
    write_file("passphrase", "correct horse\n").unwrap();
    let created = network.run("keygen carol.key --passphrase-file passphrase").expect_json();
    let carol: Address = created["address"].as_str().unwrap().parse().unwrap();
    let expected = json!({ "tokens": [{ "token": "0:0", "symbol": "USD", "decimals": 2 }] });
    assert_eq!(network.run("token list").expect_json(), expected);

    let funding = format!("transfer --key alice.key --chain 0 --to {carol} --token usd --amount");
    for (amount, cause) in [("1.005", "never rounded"), ("1,5", "digits"), ("1.5base", "decimals")]
    {
        network.run(&format!("{funding} {amount}")).expect_error(2, "INVALID_ARGUMENT", cause);
    }
    assert_eq!(network.run(&format!("{funding} 12.5")).expect_json()["base_units"], "1250");
    assert_eq!(network.run(&format!("{funding} 7base")).expect_json()["amount"], "0.07");

    let bob = network.bob.get_address();
    let payment = format!(
        "transfer --key carol.key --chain 0 --destination 1 --to {bob} --token USD --amount 2"
    );
    network.run(&payment).expect_error(5, "PASSPHRASE_REQUIRED", "--passphrase-file");
    let payment = format!("{payment} --passphrase-file passphrase");
    write_file("passphrase", "wrong horse").unwrap();
    network.run(&payment).expect_error(5, "PASSPHRASE_WRONG", "carol.key");
    write_file("passphrase", "\u{feff}correct horse\r\n").unwrap();
    assert_eq!(network.run(&payment).expect_json()["stage"], "settled");
    network.check_balances(1257, 200).await;
    let report = network.run(&format!("balance --chain 0 --token USD {carol}")).expect_json();
    assert_eq!(report["balances"][0]["amount"], "10.57");

    // A token without a listing has no decimals, so a plain number is refused.
    let creation = "token create --key alice.key --chain 0 --index 1 --amount 5";
    network.run(creation).expect_error(2, "INVALID_ARGUMENT", "not listed");
    assert_eq!(network.run(&format!("{creation}base")).expect_json()["amount"], json!(null));
    let (alice, token) = (network.alice.get_address(), "0:1".parse().unwrap());
    assert_eq!(network.client.get_balance(ChainId(0), alice, token).await, Ok(Amount(5)));
}
