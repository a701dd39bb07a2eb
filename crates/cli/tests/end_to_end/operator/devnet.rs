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
