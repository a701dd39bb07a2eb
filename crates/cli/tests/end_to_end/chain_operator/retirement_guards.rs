//! A retirement strands nothing without `--strand-balances`, and works from a backup and across a key rotation.

use buttonwood_audit::RetirementFile;
use buttonwood_protocol::{Address, Amount, ChainId, GroupId, list_replicas};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::harness::{Network, Outcome, SUPPLY, TOKEN, wait_until};

impl Network {
    fn pay_alice_manually(&self, source: u32, destination: u32, options: &str) -> Value {
        let alice = self.alice.get_address();
        let route = format!("--chain {source} --destination {destination} --to {alice}");
        let command = format!("transfer --key alice.key {route} --token 0:0 --manual {options}");
        self.run(&command).expect_json()
    }

    fn close_and_export(&self, chain: u32) -> Value {
        self.run_operator(&format!("close-chain {chain}")).expect_json();
        self.export_retirement(chain)
    }

    fn export_retirement(&self, chain: u32) -> Value {
        _ = std::fs::remove_file(self.directory.path().join(format!("{chain}.retirement")));
        let command = format!("export-retirement --chain {chain} --output-file {chain}.retirement");
        self.run(&command).expect_json()
    }

    fn retire_chain(&self, chain: u32, options: &str) -> Outcome {
        let file = format!("--retirement-file {chain}.retirement");
        self.run_operator(format!("retire-chain {chain} {file} --force {options}").trim_end())
    }

    /// Resumes `chain`, and moves Alice's `amount` to chain 0 once it is credited.
    fn resume_and_empty(&self, chain: u32, amount: u128, command: Option<&str>) {
        self.run_operator(&format!("resume-chain {chain}")).expect_json();
        if let Some(command) = command {
            self.run(command).expect_json();
        }
        let alice = self.alice.get_address();
        wait_until("the credit", || {
            let outcome = self.run(&format!("balance --chain {chain} {alice}"));
            outcome.stdout.contains(&format!("\"{amount}\""))
        });
        self.pay_wallet(chain, 0, alice, amount);
    }

    fn pay_wallet(&self, source: u32, destination: u32, recipient: Address, amount: u128) {
        let route = format!("--chain {source} --destination {destination} --to {recipient}");
        let command = format!("transfer --key alice.key {route} --token 0:0 --amount {amount}base");
        self.run(&command).expect_json();
    }

    async fn check_alice_has_supply(&self) {
        let balance = self.client.get_balance(ChainId(0), self.alice.get_address(), TOKEN).await;
        assert_eq!(balance, Ok(Amount(SUPPLY)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retirement_is_refused_while_a_payment_may_return_and_until_its_return_is_credited() {
    let network = Network::start().await;
    let alice = network.alice.get_address();
    network.pay_wallet(0, 1, alice, 5);
    let id = buttonwood_client::generate_transfer_id();
    network.pay_alice_manually(1, 0, &format!("--amount 5base --returnable --id {id}"));
    let receipt = network.client.get_receipt(ChainId(1), alice, id).await.unwrap().unwrap();
    assert_eq!(network.close_and_export(1)["holdings"], json!([]));
    network.retire_chain(1, "").expect_error(3, "CHANGE_REFUSED", "claimed returnable exits (1,");

    let set_state = |state: &str| {
        network
            .run(&format!("wallet-state set --key alice.key --chain 0 {alice} {state}"))
            .expect_json();
    };
    set_state("blocked");
    let error = network.client.claim_output(&receipt, 0).await.unwrap_err();
    assert!(error.return_receipt.is_some(), "{error}");
    assert_eq!(network.export_retirement(1)["unclaimed_exit_count"], 0);
    network.retire_chain(1, "").expect_error(3, "CHANGE_REFUSED", "not credited (1)");

    set_state("open");
    network.resume_and_empty(1, 5, None);
    network.close_and_export(1);
    let replicas = Vec::from_iter(list_replicas(GroupId::Chain(ChainId(0))));
    network.cluster.kill_nodes(&replicas).unwrap();
    let outcome = network.retire_chain(1, "--timeout-seconds 3");
    outcome.expect_error(3, "CHANGE_REFUSED", "may have sent returns");
    replicas.into_iter().for_each(|node| network.cluster.start_node(node).unwrap());
    network.retire_chain(1, "").expect_json();
    network.check_alice_has_supply().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_retirement_is_refused_until_the_transfers_with_the_first_chain_are_settled() {
    let network = Network::start_with_spec(|spec| spec.chains.push(spec.chains[1].clone())).await;
    let alice = network.alice.get_address();
    network.pay_wallet(0, 1, alice, 7);
    network.pay_wallet(0, 2, alice, 3);
    network.pay_wallet(1, 2, alice, 2);
    network.pay_alice_manually(1, 2, "--amount 5base");
    network.pay_alice_manually(2, 1, "--amount 5base");
    network.close_and_export(2);
    network.close_and_export(1);
    let outcome = network.retire_chain(1, "--timeout-seconds 3");
    outcome.expect_error(3, "CHANGE_REFUSED", "Closed chain 2 is not known to have claimed exits");
    let outcome = network.retire_chain(2, "--strand-balances --timeout-seconds 3");
    outcome.expect_error(8, "REFUND_INCOMPLETE", "repeat `refund`");

    assert_eq!(network.export_retirement(1)["holdings"], json!([]));
    network.retire_chain(1, "").expect_error(3, "CHANGE_REFUSED", "--earlier-file");
    let earlier_file = "--earlier-file 2.retirement";
    for cause in ["are not refunded (1,", "are not claimed (1,"] {
        network.retire_chain(1, earlier_file).expect_error(3, "CHANGE_REFUSED", cause);
    }
    network.resume_and_empty(1, 10, Some("refund 2.retirement"));
    network.close_and_export(1);
    network.retire_chain(1, earlier_file).expect_json();
    network.check_alice_has_supply().await;

    let replicas = Vec::from_iter(list_replicas(GroupId::Chain(ChainId(1))));
    network.cluster.kill_nodes(&replicas).unwrap();
    let report = network.run("refund 2.retirement").expect_json();
    assert_eq!(json!([report["claims"], report["retired_destinations"]]), json!([[], [1]]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_chain_is_retired_from_a_backup_that_lacks_its_last_epochs() {
    let (network, chain) = (Network::start().await, ChainId(1));
    let bob = network.bob.get_address();
    network.pay_wallet(0, 1, bob, 5);
    network.withdraw_manually(9).await;
    let get_height = || network.run("certificate --chain 1").expect_json()["height"].to_string();
    let wait_for_epoch = || {
        let height = get_height();
        wait_until("the next epoch", || get_height() != height);
    };
    wait_for_epoch();
    network.back_up_groups(&[GroupId::Chain(chain)]).await;
    wait_for_epoch();
    network.run_operator("close-chain 1").expect_json();
    network.restore_groups(&[GroupId::Chain(chain)]);
    wait_until("the chain halts", || {
        let outcome = network.run(&format!("balance --chain 1 {bob} --timeout-seconds 2"));
        outcome.stdout.contains("halted to prevent a fork")
    });

    let report = network.export_retirement(1);
    assert_ne!(report["height"], report["final_height"]);
    let report = network.retire_chain(1, "--strand-balances").expect_json();
    assert_eq!(report["refunds"][0]["new_count"], 1);
    let balance = network.client.get_balance(ChainId(0), network.alice.get_address(), TOKEN).await;
    assert_eq!(balance, Ok(Amount(SUPPLY - 5)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refund_continues_after_a_rotation_of_the_aggregators_key() {
    let network = Network::start().await;
    network.withdraw_manually(9).await;
    network.close_and_export(1);
    network.run_operator("retire-chain 1 --force").expect_error(
        3,
        "CHANGE_REFUSED",
        "--strand-balances",
    );
    network.run_operator("retire-chain 1 --force --strand-balances").expect_json();
    let client = &network.client;
    client.fetch_latest_registry().await.unwrap();
    let state = client.fetch_final_state(ChainId(1)).await.unwrap();
    let rotation = format!("rotate-key aggregator {}", network.add_aggregator_key());
    network.run_operator(&rotation).expect_json();

    let bytes = std::fs::read(network.directory.path().join("1.retirement")).unwrap();
    let nullifiers = RetirementFile::decode(&bytes).unwrap().0.open_nullifiers(&state.header);
    let destination = (&state, &Mutex::new(nullifiers.unwrap()));
    client.refund_exits(ChainId(0), destination, &Mutex::default()).await.unwrap();
    network.check_alice_has_supply().await;
}
