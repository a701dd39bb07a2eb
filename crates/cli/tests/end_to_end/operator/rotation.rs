//! Every kind of key rotates on four hosts that carry transfers.

use std::fs;
use std::io::{self, Write};

use buttonwood_audit::export_chain;
use buttonwood_client::{ErrorCode, generate_transfer_id};
use buttonwood_deployment::files::NODE_RECORDS;
use buttonwood_deployment::layout;
use buttonwood_protocol::{Amount, ChainId, ClaimMode, GroupId, NodeId, Output, OutputTerms};

use crate::harness::{TOKEN, run};
use crate::hosts::{HOSTS, Hosts, Load, get_wallet};

const HOLDERS: [&str; 3] = ["chain-0", "checker-0", "aggregator"];

/// Returns the arguments of the rotation.
pub fn add_key(hosts: &Hosts, holder: &str) -> String {
    let arguments = format!("add-key {holder} --key-file {holder}.key --deployment deployment");
    let report = hosts.run(&arguments).expect_json();
    assert_eq!(hosts.run(&arguments).expect_json(), report);
    format!("rotate-key {holder} --public-key {}", report["public_key"].as_str().unwrap())
}

/// Runs an action at the first write, when an export has its registry and none of its epochs.
struct InterruptedOutput<F>(Option<F>, fs::File);

impl<F: FnOnce()> Write for InterruptedOutput<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.take().into_iter().for_each(|action| action());
        self.1.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}

fn rotate_operator_key(hosts: &Hosts) {
    for name in ["network", "operator"] {
        hosts.copy_files(&format!("deployment/{name}"), &format!("stolen/{name}"));
    }
    let key = hosts.run_operator("rotate-key operator").expect_json()["public_key"].take();
    let stolen = "operator --deployment stolen pause-chain 0 --json --timeout-seconds 2";
    run(hosts.directory.path(), stolen).expect_error(4, "NOT_READY", "the registry");

    // The files as an interruption leaves them just after the aggregator has committed the rotation.
    for name in ["operator.key", "credential.key"] {
        let next = hosts.get_path(&format!("stolen/operator/next-{name}"));
        fs::copy(hosts.get_path(&format!("deployment/operator/{name}")), next).unwrap();
    }
    let repeated = hosts.run("operator --deployment stolen rotate-key operator").expect_json();
    assert_eq!(repeated["public_key"], key);
    let [completed, uninterrupted] = ["stolen", "deployment"].map(|root| {
        let names = fs::read_dir(hosts.get_path(root).join("operator")).unwrap();
        let paths = names.map(|entry| entry.unwrap().path());
        let keys =
            paths.filter(|path| path.extension().is_some_and(|extension| extension == "key"));
        let mut keys = Vec::from_iter(keys.map(|path| fs::read(path).unwrap()));
        keys.sort();
        keys
    });
    assert_eq!(completed, uninterrupted);
}

/// Leaves each running node of `HOLDERS` with only its current key.
fn remove_first_keys(hosts: &Hosts) {
    let deployment = hosts.open_deployment();
    for node in deployment.list_nodes() {
        if node.get_key_holder().is_some_and(|holder| HOLDERS.contains(&&*holder.to_string())) {
            let host = deployment.get_host_name(node).unwrap();
            let path = hosts.get_path(&format!("{host}/bundle/nodes/{node}/node.toml"));
            let text = fs::read_to_string(&path).unwrap();
            assert!(text.contains("\"signing.key\", "), "{text}");
            fs::write(path, text.replace("\"signing.key\", ", "")).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rotations_keep_old_exits_claimable_audits_passing_and_nodes_restartable() {
    let mut hosts = Hosts::start();
    let client = hosts.connect_client().await;
    let (recipient, claim_mode) = (get_wallet(3).get_address(), ClaimMode::Manual);
    let output = Output {
        destination: ChainId(1),
        recipient,
        token: TOKEN,
        amount: Amount(7),
        claim_mode,
        reference: None,
        terms: OutputTerms::Final,
    };
    let old_exit = client
        .withdraw(&get_wallet(4), ChainId(0), generate_transfer_id(), vec![output])
        .await
        .unwrap();
    let (load, process_ids) = (Load::start(&client), hosts.get_process_ids());
    let aggregator = NodeId::Replica { group: GroupId::Aggregator, index: 0 };
    let old_key = hosts.open_deployment().load_node(aggregator).unwrap().signing_keys.remove(0);

    let rotations = HOLDERS.map(|holder| add_key(&hosts, holder));
    for rotation in &rotations {
        hosts.run_operator(rotation).expect_error(
            3,
            "CHANGE_REFUSED",
            "signing_key_files lack the key",
        );
    }
    let outcome = hosts.run_operator(&format!("{} --force", rotations[2]));
    outcome.expect_error(3, "CHANGE_REFUSED", "a majority of aggregator must hold");
    HOSTS.into_iter().for_each(|host| hosts.update_bundle(host));
    let rotate_keys = || rotations.iter().for_each(|rotation| drop(hosts.apply_change(rotation)));
    let file = fs::File::create(hosts.get_path("during.export")).unwrap();
    export_chain(&client, ChainId(1), InterruptedOutput(Some(rotate_keys), file)).await.unwrap();
    hosts.run(&format!("audit during.export --network {}", client.get_network_id())).expect_json();
    let back = format!("rotate-key aggregator --public-key {}", old_key.get_public_key());
    hosts.run_operator(&back).expect_error(3, "CHANGE_REFUSED", "is or was the key of aggregator");
    assert_eq!(hosts.get_process_ids(), process_ids);

    let mut forged = old_exit.build_claim_bundle(0).unwrap();
    let mut checkpoint = forged.inclusion.checkpoint.checkpoint;
    checkpoint.time_ms += 1;
    forged.inclusion.checkpoint = checkpoint.sign(client.get_network_id(), &old_key);
    let result = client.claim(&forged).await.and_then(|mut results| results.remove(0));
    assert_eq!(result.unwrap_err().code, ErrorCode::UncertifiedProof);

    // This host misses the rotation, and no bundle gets the registry that holds it.
    hosts.stop_host("a2");
    rotate_operator_key(&hosts);
    hosts.start_host("a2");
    hosts.run("deploy wait").expect_json();
    remove_first_keys(&hosts);
    hosts.restart_all_hosts();

    hosts.kill_host("b1");
    hosts
        .run("deploy replace-host b1 --name b2 --address 127.0.0.9 --listen-address 127.0.0.9")
        .expect_json();
    hosts.copy_bundle("b2");
    hosts.start_host("b2");
    hosts.run("deploy wait").expect_json();
    load.stop_and_check_balances(&client).await;

    client.claim_output(&old_exit, 0).await.unwrap();
    assert_eq!(client.get_balance(ChainId(1), recipient, TOKEN).await, Ok(Amount(7)));
    for chain in 0..2 {
        hosts
            .run_client(&format!("export --chain {chain} --output-file after.export"))
            .expect_json();
        hosts
            .run(&format!("audit after.export --network {}", client.get_network_id()))
            .expect_json();
    }
}

/// Release 0.1.0 left the records under the retired key.
#[test]
fn publishing_signs_the_records_of_a_retired_operator_key_again() {
    let hosts = Hosts::start();
    let old_records = hosts.open_deployment().list_records();
    hosts.run_operator("rotate-key operator").expect_json();
    let deployment = hosts.open_deployment();
    let (expected, mut records) = (deployment.list_records(), old_records);
    let index = records.iter().position(|signed| signed.record.node == NodeId::Operator).unwrap();
    records[index] = expected[index].clone();
    assert_ne!(records, expected);
    let bytes = NODE_RECORDS.encode(deployment.get_network_id(), &records);
    fs::write(deployment.get_root().join(layout::NODE_RECORDS_FILE), bytes).unwrap();
    hosts.run_operator("publish").expect_json();
    assert_eq!(hosts.open_deployment().list_records(), expected);
}
