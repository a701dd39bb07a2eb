//! The operator's commands find the devnet, which starts again after their changes.

use buttonwood_deployment::create_key_file;
use buttonwood_protocol::SecretKey;

use crate::processes::{Devnet, create_directory};

#[test]
fn devnet_starts_again_with_a_paused_chain_a_new_checker_and_a_forced_rotation() {
    let devnet = Devnet(create_directory());
    devnet.run("operator registry").expect_error(1, "DEVNET_NOT_FOUND", "--deployment");
    let wallet = devnet.run("devnet up --chains 2").expect_json()["wallets"][1]["address"].take();
    let transfer = format!(
        "transfer --key .devnet/wallets/alice.key --chain 0 --destination 1 --token DEV0 --amount 1 --to {}",
        wallet.as_str().unwrap()
    );
    for change in ["add-checker 2", "set-threshold 3", "rotate-key operator", "pause-chain 1"] {
        devnet.run(&format!("operator {change}")).expect_json();
    }
    let registry = devnet.run("operator registry").expect_json();
    devnet.run("devnet down").expect_json();
    devnet.run("devnet up").expect_json();
    assert_eq!(devnet.run("operator registry").expect_json(), registry);
    devnet.run("operator resume-chain 1").expect_json();
    devnet.run(&transfer).expect_json();

    let key = SecretKey::from_seed([9; 32]);
    create_key_file(&devnet.0.path().join("next.key"), &key).unwrap();
    let rotation = format!("operator rotate-key chain-0 --public-key {}", key.get_public_key());
    devnet.run(&rotation).expect_error(3, "CHANGE_REFUSED", "every node of chain-0 must hold");
    devnet.run(&format!("{rotation} --force")).expect_json();
    devnet.run(&format!("{transfer} --timeout-seconds 3")).expect_error(4, "UNAVAILABLE", "");
    devnet.run("add-key chain-0 --key-file next.key").expect_json();
    devnet.run(&transfer).expect_json();
}

#[test]
fn a_stream_without_a_hash_starts_only_after_an_epoch_that_no_recovery_can_have_replaced() {
    let devnet = Devnet(create_directory());
    let wallet = devnet.run("devnet up --chains 2").expect_json()["wallets"][1]["address"].take();
    let pay = || {
        let options = "--chain 0 --destination 1 --token DEV0 --amount 1";
        let key = "--key .devnet/wallets/alice.key";
        devnet
            .run(&format!("transfer {key} {options} --to {}", wallet.as_str().unwrap()))
            .expect_json();
        devnet.run("certificate --chain 1").expect_json()["height"].as_u64().unwrap()
    };
    let read_credits = |from_height: u64, to_height: u64, option: &str| {
        let heights = format!("--from-height {from_height} --to-height {to_height}");
        devnet.run(&format!("stream credits --chain 1 {heights}{option}"))
    };
    let first_height = pay();
    let key =
        devnet.run("add-key aggregator --key-file next.key").expect_json()["public_key"].take();
    devnet
        .run(&format!("operator rotate-key aggregator --public-key {}", key.as_str().unwrap()))
        .expect_json();
    let second_height = pay();
    let credit = read_credits(first_height + 1, second_height, "").expect_json();
    let (from_height, to_height) = (credit["height"].as_u64().unwrap() + 1, pay());
    for (from_height, to_height) in [(from_height, to_height), (1_000_000, 1_000_000)] {
        read_credits(from_height, to_height, "").expect_error(
            3,
            "NOT_FOUND",
            "a recovery may have",
        );
    }
    let hash_option = format!(" --previous-hash {}", credit["header_hash"].as_str().unwrap());
    let expected = read_credits(from_height, to_height, &hash_option).expect_json();
    assert_eq!(read_credits(from_height, to_height, " --new-reader").expect_json(), expected);
}
