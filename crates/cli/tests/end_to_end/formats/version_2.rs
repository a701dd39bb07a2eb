//! The part of the recorded network that needs protocol version 2.

use std::fs;

use buttonwood_client::Wallet;
use buttonwood_protocol::Address;
use serde_json::Value;

use super::recording::OPERATOR;
use crate::harness::{Network, TOKEN, wait_until};
use crate::wallet_keys::{
    GENERATE_KEYS, P256_SIGNER, SECP256K1_SIGNER, SHARED_HOLDERS, run_shell, run_with_signers,
};

/// What Alice loses in each round, in the order of its steps. Bob gets nothing.
pub const ROUND_DEBIT: u128 = (2 + 3 + 5) + (1 + 2) + 3 * 4 + 6;

struct Round<'a> {
    network: &'a Network,
    /// From 1. It selects the ids, the wallets and the chain to retire.
    number: u8,
    recipient: Address,
    payment_count: u128,
    /// The commands that are safe to repeat.
    commands: Vec<String>,
}

impl Round<'_> {
    fn run_command(&self, command: &str) -> Value {
        self.network.run(command).expect_json()
    }

    fn run_repeatable(&mut self, command: String) {
        self.run_command(&command);
        self.commands.push(command);
    }

    /// Returns a payment of Alice's with a new id, and records the query of its status.
    fn build_payment(&mut self, recipient: Address, options: &str) -> String {
        let id = format!("{:032x}", 256 * u128::from(self.number) + self.payment_count);
        self.payment_count += 1;
        let alice = self.network.alice.get_address();
        self.commands.push(format!("transfer-status --chain 0 --sender {alice} --id {id}"));
        let signer = "--key alice.key --chain 0";
        format!("transfer {signer} --token {TOKEN} --id {id} --to {recipient} {options}")
    }

    fn wait_for_credits(&self, wallet: Address, expected_count: u8) {
        let command = format!("history --chain 0 {wallet} --kind received");
        wait_until(&format!("`{command}` has {expected_count} entries"), || {
            self.run_command(&command)["entries"].as_array().unwrap().len()
                == usize::from(expected_count)
        });
    }

    fn record_references_and_returns(&mut self) {
        let (number, recipient) = (self.number, self.recipient);
        let (alice, bob) = (self.network.alice.get_address(), self.network.bob.get_address());
        let blocked = Wallet::from_seed([20 + number; 32]).get_address();
        let limit = format!("--capacity {number}000000base --refill-per-second 0base");
        self.run_command(&format!("{OPERATOR} set-outflow-limit 0 {TOKEN} {limit}"));
        self.run_command(&format!("token set-authority {bob} --chain 1 --key alice.key"));
        self.run_command(&format!("wallet-state set --chain 1 --key bob.key {blocked} blocked"));
        self.run_command(&format!("{OPERATOR} replace-token-authority 1 {alice}"));
        for options in [
            "--destination 1 --amount 2base --lifetime 600 --reference Überweisung",
            "--amount 3base --reference INV-1",
            "--destination 1 --amount 5base --returnable",
        ] {
            let payment = self.build_payment(recipient, options);
            self.run_repeatable(payment);
        }
        let options = "--destination 1 --amount 7base --returnable --reference R";
        let returned = self.build_payment(blocked, options);
        self.network.run(&returned).expect_error(9, "TRANSFER_RETURNED", "blocked");
        self.wait_for_credits(alice, 2 * number - 1);
        self.commands.extend([
            format!("history --chain 0 {alice} --kind received"),
            format!("history --chain 0 {recipient} --reference INV-1"),
            format!("history --chain 1 {recipient}"),
            format!("balance --chain 1 {recipient} {blocked}"),
            format!("wallet-state show --chain 1 {blocked}"),
            "token rules --chain 0".to_owned(),
            "token rules --chain 1".to_owned(),
        ]);
    }

    /// Its record has the hashes of the references and the invoices.
    fn record_payout(&mut self) {
        let (recipient, name) = (self.recipient, format!("invoices-{}", self.number));
        let file = format!(
            "destination,recipient,token,amount,invoice,reference\n\
             0,{recipient},{TOKEN},1base,A-1,first\n1,{recipient},{TOKEN},2base,A-2,second\n"
        );
        fs::write(self.network.directory.path().join(format!("{name}.csv")), file).unwrap();
        self.run_repeatable(format!(
            "transfer --file {name}.csv --name {name} --key alice.key --chain 0"
        ));
    }

    fn record_wallet_keys(&mut self) {
        run_shell(self.network, GENERATE_KEYS);
        for (name, holders, signers) in [
            ("p256", "--holder p256.pub", &[P256_SIGNER][..]),
            ("ethereum", "--holder secp256k1.pub", &[SECP256K1_SIGNER]),
            ("threshold", SHARED_HOLDERS, &[P256_SIGNER, SECP256K1_SIGNER]),
        ] {
            let name = format!("{name}-{}", self.number);
            let wallet = self.run_command(&format!("create-wallet {name}.wallet {holders}"));
            let address = wallet["address"].as_str().unwrap().parse().unwrap();
            let funding = self.build_payment(address, "--amount 4base");
            self.run_command(&funding);
            self.run_command(&format!(
                "transfer --key {name}.wallet --chain 0 --destination 1 --to {} --token {TOKEN} \
                 --amount 3base --prepare {name}.prepared --valid-for 2m",
                self.recipient
            ));
            run_with_signers(self.network, &format!("prepared sign {name}.prepared"), signers)
                .expect_json();
            self.run_repeatable(format!("prepared submit {name}.prepared"));
            self.commands.extend([
                format!("address {name}.wallet"),
                format!("prepared show {name}.prepared"),
                format!("balance --chain 0 {address}"),
            ]);
        }
    }

    /// The chain's only balance is swept to chain 0, which refunds its other payment to it.
    fn record_retirement(&mut self) {
        let (chain, recipient) = (1 + self.number, self.recipient);
        let payment = format!("--destination {chain} --amount");
        let signer = format!("--key alice.key --chain 0 --token {TOKEN}");
        self.run_command(&format!("transfer {signer} --to {recipient} {payment} 6base"));
        let unclaimed = self.build_payment(recipient, &format!("{payment} 8base --manual"));
        self.run_command(&unclaimed);
        self.run_command(&format!("{OPERATOR} drain-chain {chain} --successor 0"));
        self.run_command(&format!("sweep --chain {chain} --key alice.key"));
        self.wait_for_credits(recipient, 1);
        let file = format!("{chain}.retirement");
        self.run_command(&format!("{OPERATOR} close-chain {chain}"));
        self.run_command(&format!("export-retirement --chain {chain} --output-file {file}"));
        let earlier_files =
            String::from_iter((2..chain).map(|it| format!(" --earlier-file {it}.retirement")));
        self.run_command(&format!(
            "{OPERATOR} retire-chain {chain} --retirement-file {file} --force{earlier_files}"
        ));
        self.wait_for_credits(self.network.alice.get_address(), 2 * self.number);
        self.commands.extend([format!("refund {file}"), format!("history --chain 0 {recipient}")]);
    }
}

/// Uses each feature once, and retires chain `number + 1`. Returns the commands that are safe to repeat.
pub fn run_round(network: &Network, number: u8) -> Vec<String> {
    let recipient = Wallet::from_seed([10 + number; 32]).get_address();
    let mut round = Round { network, number, recipient, payment_count: 0, commands: Vec::new() };
    round.record_references_and_returns();
    round.record_payout();
    round.record_wallet_keys();
    round.record_retirement();
    round.commands
}
