//! Time and expiry after every node was down, and the operator's command that sets the time.

use std::time::{Duration, SystemTime};

use buttonwood_client::{ErrorCode, generate_transfer_id};
use buttonwood_protocol::{Action, ChainId, ClaimMode, Operation};
use buttonwood_runtime::Host;

use crate::harness::{Network, run};

const OUTAGE_DURATION: Duration = Duration::from_secs(5);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn withdrawal_that_expired_during_an_outage_never_executes() {
    let network = Network::start().await;
    let Network { cluster, client, alice, directory, .. } = &network;
    let (chain, transfer_id) = (ChainId(0), generate_transfer_id());
    let outputs = vec![network.build_output(5, ClaimMode::Manual)];
    let valid_until_ms = client.compute_valid_until_ms(OUTAGE_DURATION / 2).await.unwrap();
    let action = Action::Withdraw { outputs: outputs.clone() };
    let operation = Operation { chain, transfer_id, valid_until_ms, action, guard: None };

    let nodes = cluster.get_deployment().list_nodes();
    cluster.kill_nodes(&nodes).unwrap();
    tokio::time::sleep(OUTAGE_DURATION).await;
    let restarted_at_ms = Host::real().get_unix_time_ms();
    nodes.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    let result = client.submit(alice.sign_operation(client.get_network_id(), operation)).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::Expired);
    let receipt = client.withdraw(alice, chain, transfer_id, outputs).await.unwrap();
    assert!(receipt.certificate.header.timestamp_ms + 1_000 >= restarted_at_ms);

    let set_time = |time: &dyn std::fmt::Display| {
        run(directory.path(), &format!("operator set-time {time} --deployment . --json"))
    };
    let format_time = |offset| humantime::format_rfc3339_seconds(SystemTime::now() + offset);
    let report = set_time(&format_time(Duration::from_secs(60))).expect_json();
    let time_ms = report["checkpoint_time_ms"].as_u64().unwrap();
    assert!((restarted_at_ms..Host::real().get_unix_time_ms() + 1_000).contains(&time_ms));
    let tomorrow = format_time(Duration::from_secs(86_400));
    set_time(&tomorrow).expect_error(3, "CHANGE_REFUSED", "from the nearest clock");
    assert_eq!(set_time(&"noon").exit_code, Some(2));
}
