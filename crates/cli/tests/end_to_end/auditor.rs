//! `export`, `audit` and `reconcile` while transfers flow.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use buttonwood_audit::{ExportReader, encode_export};
use buttonwood_client::{Client, Wallet, generate_transfer_id};
use buttonwood_protocol::{ChainId, ClaimMode, Height, Output, TokenListing};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::harness::{Network, Outcome, TOKEN, build_command, run, wait_until};

const UNCLAIMED_AMOUNT: u128 = 1250;
const LOAD_AMOUNT: u128 = 100;

/// Settles transfers of 1.00 one after another, and counts them until the receiver is dropped.
async fn send_transfers(client: Client, output: Output, settled_count: watch::Sender<u64>) -> u64 {
    let alice = Wallet::from_seed([1; 32]);
    while !settled_count.is_closed() {
        let receipt = client
            .withdraw(&alice, ChainId(0), generate_transfer_id(), vec![output])
            .await
            .unwrap();
        client.wait_for_settlement(&receipt).await.unwrap();
        settled_count.send_modify(|count| *count += 1);
    }
    *settled_count.borrow()
}

struct Auditor<'a> {
    network: &'a Network,
    settled_count: watch::Receiver<u64>,
}

fn run_offline(network: &Network, arguments: &str) -> Outcome {
    let network_id = network.client.get_network_id();
    run(network.directory.path(), &format!("{arguments} --json --network {network_id}"))
}

impl Auditor<'_> {
    /// Returns after transfers that started later have settled, each in an epoch of its own.
    fn wait_for_transfers(&self, count: u64) {
        let target = *self.settled_count.borrow() + count + 1;
        wait_until("transfers settle", || *self.settled_count.borrow() >= target);
    }

    fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.network.directory.path().join(name)).unwrap()
    }

    fn write_file(&self, name: &str, bytes: &[u8]) {
        fs::write(self.network.directory.path().join(name), bytes).unwrap();
    }

    fn export_chain(&self, arguments: &str) -> Value {
        self.network.run(&format!("export --chain 1 --output-file {arguments}")).expect_json()
    }

    fn check_ranges(&self) {
        let audit = |arguments: &str| run_offline(self.network, &format!("audit {arguments}"));
        self.wait_for_transfers(6);
        self.export_chain("first --to-height 3");
        self.export_chain("late --from-height 5");
        self.export_chain("overlap --from-height 2 --to-height 5");
        let outcome = run(self.network.directory.path(), "audit first --json");
        outcome.expect_error(2, "INVALID_ARGUMENT", "pass --network");
        let outcome = audit("first --state saved");
        assert!(outcome.stderr.contains(" of 3 epochs"), "{outcome:?}");
        assert_eq!(outcome.expect_json()["height"], 3);
        audit("late --state saved").expect_error(2, "EXPORT_GAP", "needs epoch 4");
        let overlap = self.read_file("overlap");
        self.write_file("cut", &overlap[..overlap.len() - 1]);
        audit("cut --state saved").expect_error(6, "AUDIT_FAILED", "cut: epoch 5 is incomplete");
        assert_eq!(audit("overlap --state saved").expect_json()["new_epoch_count"], 1);

        for state in ["svaed", "network"] {
            let outcome =
                self.network.run(&format!("export --chain 1 --output-file next --state {state}"));
            outcome.expect_error(2, "INVALID_ARGUMENT", "holds no audit state");
        }
        audit("network").expect_error(2, "INVALID_ARGUMENT", "no *.export file");
        let next = self.export_chain("next --state saved");
        assert_eq!(next["first_height"], 6);
        let mut continued = audit("next --state saved --credits-csv credits.csv").expect_json();
        let whole = audit("next overlap first").expect_json();
        continued["new_epoch_count"] = next["height"].clone();
        assert_eq!(continued, whole);
        let (credits, count) = (&whole["credits"][0], &whole["claim_count"]);
        assert_eq!(
            (&credits["credit_count"], &credits["credited"]),
            (count, &json!(count.to_string()))
        );
        assert_eq!(credits["source_exit_count"], count.as_u64().unwrap() + 1);
        let csv = String::from_utf8(self.read_file("credits.csv")).unwrap();
        assert!(csv.contains(&format!("\n0,token 0:0,USD,{count},{count},")), "{csv}");
        let outcome =
            self.network.run("export --chain 1 --output-file x --from-height 5 --to-height 2");
        outcome.expect_error(2, "INVALID_ARGUMENT", "starts at epoch 5, but ends at epoch 2");
        let outcome = self.network.run("export --chain 1 --output-file x --to-height 999999");
        outcome.expect_error(4, "NOT_CERTIFIED", "--to-height 999999 is above");
        self.check_overwrites();
    }

    fn check_overwrites(&self) {
        let read_files = || ["alice.key", "first"].map(|name| self.read_file(name));
        let expected = read_files();
        for command in ["export --chain 1", "witness --chain 1 --height 1"] {
            let outcome = self.network.run(&format!("{command} --output-file alice.key"));
            outcome.expect_error(2, "DATA_EXISTS", "alice.key holds a secret key");
        }
        let outcome = run_offline(self.network, "audit --credits-csv first first");
        outcome.expect_error(2, "DATA_EXISTS", "first holds an export");
        self.write_file("replica", buttonwood_deployment::BACKUP_MAGIC);
        let outcome = self.network.run("export --chain 1 --output-file replica");
        outcome.expect_error(2, "DATA_EXISTS", "replica holds a backup");
        assert_eq!(read_files(), expected);
        self.export_chain("first --to-height 3");
    }

    /// A killed export leaves a prefix of its file, whose range ended earlier.
    fn check_interrupted_export(&self) {
        self.export_chain("old --to-height 4");
        let old = self.read_file("old");
        self.write_file("resumed.partial", &old[..old.len() - 10]);
        self.write_file("other.partial", &self.read_file("overlap"));
        assert_eq!(self.export_chain("resumed --to-height 6")["reused_epoch_count"], 3);
        assert_eq!(self.export_chain("other --to-height 6")["reused_epoch_count"], 0);
        assert_eq!(self.read_file("resumed"), self.read_file("other"));
    }

    /// The audit reads a pipe that lacks the last byte until the signal has been sent.
    fn check_interrupted_audit(&self) {
        let network_id = self.network.client.get_network_id();
        let arguments = format!("audit /dev/stdin --state stopped --network {network_id}");
        let mut command = build_command(self.network.directory.path(), &arguments);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let (mut input, export) = (child.stdin.take().unwrap(), self.read_file("first"));
        let (start, end) = export.split_at(export.len() - 1);
        input.write_all(start).unwrap();
        let mut progress = BufReader::new(child.stderr.take().unwrap()).lines();
        wait_until("the audit has started", || {
            self.network.directory.path().join("stopped/chain-1").exists()
        });
        kill_process(Pid::from_child(&child), Signal::INT).unwrap();
        assert!(progress.any(|line| line.unwrap().starts_with("stopping")));
        input.write_all(end).unwrap();
        drop(input);
        assert_eq!(child.wait().unwrap().code(), Some(130));
        let report = run_offline(self.network, "audit old --state stopped").expect_json();
        assert_eq!(report["new_epoch_count"], 1);
    }

    /// Builds another network, whose genesis allocates one base unit more than it issues.
    fn check_discrepancy(&self) {
        let mut origin = ExportReader::open(&self.read_file("source")[..]).unwrap().1.origin;
        origin.chain_genesis.allocations[0].amount.0 += 1;
        let state = origin.chain_genesis.build_state().unwrap();
        origin.genesis.chains[0].first_header = state.get_header().clone();
        self.write_file("inflated", &encode_export(&origin, Height(0), &[]));
        let outcome = run_offline(self.network, "reconcile inflated");
        outcome.expect_error(6, "AUDIT_FAILED", "not of the expected network");
        let arguments =
            format!("reconcile inflated --json --network {}", origin.genesis.compute_network_id());
        let outcome = run(self.network.directory.path(), &arguments);
        let report = outcome.expect_error(6, "SUPPLY_DISCREPANCY", "token 0:0");
        assert_eq!(report["supply"][0]["difference"], "-0.01");
    }

    fn check_reconciliation(&self) {
        let reconcile =
            |arguments: &str| run_offline(self.network, &format!("reconcile {arguments}"));
        let report =
            reconcile("first").expect_error(8, "RECONCILIATION_INCOMPLETE", "no export of chain 0");
        assert_eq!(
            (&report["result"], &report["missing_chains"]),
            (&json!("incomplete"), &json!([0]))
        );
        self.network.run("export --chain 0 --output-file source --to-height 1").expect_json();
        let outcome = reconcile("source resumed");
        let report =
            outcome.expect_error(8, "RECONCILIATION_INCOMPLETE", "later epochs of chain 0");
        assert_eq!(report["supply"][0]["difference"], "0");
        assert_ne!(report["supply"][0]["unmatched"], "0");
        for _ in 0..3 {
            self.wait_for_transfers(1);
            let report = reconcile_all_chains(self.network);
            let in_flight = report["supply"][0]["in_flight"].as_str().unwrap();
            assert!(["12.5", "13.5"].contains(&in_flight), "{report}");
        }
    }
}

/// Exports the epochs that the state lacks, and reconciles them.
fn reconcile_all_chains(network: &Network) -> Value {
    fs::create_dir_all(network.directory.path().join("all")).unwrap();
    network.run("export --all-chains --output-directory exports --state all").expect_json();
    let report = run_offline(network, "reconcile exports --state all").expect_json();
    assert_eq!(report["result"], "balanced");
    report
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ranges_are_audited_continued_and_reconciled_under_load() {
    let network = Network::start_with_spec(|spec| {
        spec.token_listings =
            vec![TokenListing { token: TOKEN, symbol: "USD".into(), decimals: 2 }];
    })
    .await;
    let unclaimed = network.build_output(UNCLAIMED_AMOUNT, ClaimMode::Manual);
    network
        .client
        .withdraw(&network.alice, ChainId(0), generate_transfer_id(), vec![unclaimed])
        .await
        .unwrap();
    let (sender, settled_count) = watch::channel(0);
    let output = network.build_output(LOAD_AMOUNT, ClaimMode::Automatic);
    let load = tokio::spawn(send_transfers(network.client.clone(), output, sender));
    let auditor = Auditor { network: &network, settled_count };
    auditor.check_ranges();
    auditor.check_interrupted_export();
    auditor.check_interrupted_audit();
    auditor.check_reconciliation();
    auditor.check_discrepancy();
    drop(auditor);
    let count = load.await.unwrap();

    reconcile_all_chains(&network);
    let arguments =
        "reconcile --state all --credits-of 1 --credits-csv credits.csv --supply-csv supply.csv";
    let report = run_offline(&network, arguments).expect_json();
    assert_eq!(report["credits"][0]["credit_count"], count);
    let read_row = |name: &str| {
        let text = fs::read_to_string(network.directory.path().join(name)).unwrap();
        text.lines().nth(1).unwrap().to_owned()
    };
    let (exit_count, exited) = (count + 1, count + 12);
    let expected =
        format!("1,0,token 0:0,USD,balanced,{exit_count},{exited}.5,{count},{count},12.5,0,0,0");
    assert_eq!(read_row("credits.csv"), expected);
    let expected = "token 0:0,USD,balanced,1000000000000000000,999999999999999987.5,12.5,0,0,0,0,0";
    assert_eq!(read_row("supply.csv"), expected);
    network.cluster.check_nodes().unwrap();
}
