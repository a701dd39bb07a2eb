//! The daily `export` and `reconcile` while a chain is down, paused or closed.

use std::fs;

use buttonwood_protocol::{ChainId, GroupId};
use serde_json::json;

use crate::guards::kill_group;
use crate::harness::{Network, Outcome, TOKEN, wait_until};

const NEW_EPOCH: &str = "token create --key alice.key --chain 1 --index 0 --amount 777base";

fn export_all(network: &Network, arguments: &str) -> Outcome {
    fs::create_dir_all(network.directory.path().join("saved")).unwrap();
    network.run(&format!("export --all-chains --state saved --output-directory {arguments}"))
}

fn reconcile_exports(network: &Network, paths: &str) -> Outcome {
    network.run(&format!("reconcile {paths} --state saved --deployment ."))
}

#[tokio::test]
async fn a_day_without_one_chains_export_is_incomplete() {
    let network = Network::start().await;
    export_all(&network, "exports").expect_json();
    reconcile_exports(&network, "exports").expect_json();
    let outcome = reconcile_exports(&network, "exports/chain-0-from-1.export");
    let report = outcome.expect_error(8, "RECONCILIATION_INCOMPLETE", "export of chain 1");
    assert_eq!(report["missing_chains"], json!([1]));
    assert_eq!(report["supply"][0]["result"], "incomplete");

    // The directory still holds the first day's file of that chain.
    network.run(NEW_EPOCH).expect_json();
    kill_group(&network, GroupId::Chain(ChainId(1)));
    wait_until("an export has failed", || {
        export_all(&network, "exports --timeout-seconds 2").stdout.contains("failed_chains")
    });
    let outcome = reconcile_exports(&network, "exports");
    let report = outcome.expect_error(8, "RECONCILIATION_INCOMPLETE", "no export of");
    assert!(report["missing_chains"].as_array().unwrap().contains(&json!(1)), "{report}");
}

#[tokio::test]
async fn a_paused_or_closed_chain_is_exported_and_reconciled() {
    let network = Network::start().await;
    network.run("operator --deployment . pause-chain 1").expect_json();
    wait_until("the chain's next epoch is refused", || {
        network.run("status --chain 1").stdout.contains("refused until")
    });
    let height = network.run("export --chain 1 --output-file a").expect_json()["height"].clone();
    network.run("operator --deployment . close-chain 1").expect_json();
    network.run(&format!("export --chain 1 --output-file b --to-height {height}")).expect_json();
    wait_until("the closed chain answers an export", || {
        export_all(&network, "first").expect_json()["exports"][1]["height"] == height
    });
    reconcile_exports(&network, "first").expect_json();

    kill_group(&network, GroupId::Chain(ChainId(1)));
    export_all(&network, "second").expect_json();
    assert_eq!(reconcile_exports(&network, "second").expect_json()["chains"][1]["height"], height);

    network.run("export --all-chains --output-directory whole").expect_json();
    network.run("reconcile whole b --deployment .").expect_json();

    let key = network.run("add-key aggregator --key-file next.key --deployment .").expect_json();
    let key = key["public_key"].as_str().unwrap();
    network
        .run(&format!("operator --deployment . rotate-key aggregator --public-key {key}"))
        .expect_json();
    network.run("audit b --deployment .").expect_error(8, "AUDIT_INCOMPLETE", "retired");
    export_all(&network, "third").expect_json();
    reconcile_exports(&network, "third").expect_json();
    network.run("audit b --state saved --deployment .").expect_json();
}

#[tokio::test]
async fn a_state_without_a_closed_chains_last_epoch_is_incomplete() {
    let network = Network::start().await;
    export_all(&network, "first").expect_json();
    reconcile_exports(&network, "first").expect_json();
    network.run(NEW_EPOCH).expect_json();
    network.run("operator --deployment . close-chain 1").expect_json();
    kill_group(&network, GroupId::Chain(ChainId(1)));
    let report = export_all(&network, "second").expect_json();
    for paths in [report["exports"][0]["file"].as_str().unwrap(), "first second"] {
        reconcile_exports(&network, paths).expect_error(8, "RECONCILIATION_INCOMPLETE", "chain 1");
    }
}

#[tokio::test]
async fn a_closed_member_without_an_epoch_needs_no_export() {
    let network = Network::start().await;
    let bob = network.bob.get_address();
    // Nothing listens on these ports.
    let replicas = [2, 3, 4].map(|index| format!("--replica 127.0.0.{index}:1,127.0.0.{index}:2"));
    let request = format!("member request --token-authority {bob} {}", replicas.join(" "));
    network.run(&request).expect_json();
    let admission = "admit-chain member/request.toml --output-file admission.bin";
    network.run(&format!("operator --deployment . {admission}")).expect_json();
    let output = format!("--output 2,{bob},{TOKEN},7base");
    network.run(&format!("transfer --key alice.key --chain 0 --manual {output}")).expect_json();
    network.run("operator --deployment . close-chain 2").expect_json();
    export_all(&network, "exports").expect_json();
    let report = reconcile_exports(&network, "exports --credits-of 2").expect_json();
    assert_eq!(report["credits"][0]["in_flight"], report["credits"][0]["exited"]);

    // The chain could have run since that export.
    let marker_path = network.directory.path().join("exports/chain-2-to-0.pending");
    let earlier_marker = fs::read(&marker_path).unwrap();
    for command in ["resume-chain", "close-chain"] {
        network.run(&format!("operator --deployment . {command} 2")).expect_json();
    }
    export_all(&network, "exports").expect_json();
    reconcile_exports(&network, "exports").expect_json();
    let marker = fs::read(&marker_path).unwrap();
    fs::write(&marker_path, earlier_marker).unwrap();
    reconcile_exports(&network, "exports").expect_error(8, "RECONCILIATION_INCOMPLETE", "chain 2");
    fs::write(&marker_path, marker).unwrap();

    // Without the export's record of that height, or with a higher one, the chain is missing.
    fs::write(network.directory.path().join("exports/chain-2-to-5.pending"), "").unwrap();
    for paths in ["exports", "exports/chain-0-from-1.export exports/chain-1-from-1.export"] {
        reconcile_exports(&network, paths).expect_error(8, "RECONCILIATION_INCOMPLETE", "chain 2");
    }
}
