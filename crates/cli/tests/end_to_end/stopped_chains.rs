//! What public calls answer about a chain that is paused, closed or down.

use buttonwood_client::listings::PageRequest;
use buttonwood_client::{ErrorCode, RetryPolicy, generate_transfer_id};
use buttonwood_deployment::list_replicas;
use buttonwood_protocol::{Action, ChainId, ClaimMode, GroupId, Operation};

use crate::harness::{Network, wait_until, withdraw_unchecked};

const CHAIN: ChainId = ChainId(1);

#[tokio::test]
async fn reads_of_a_paused_chain_name_the_pause_instead_of_timing_out() {
    let network = Network::start().await;
    let (client, page) =
        (network.client.with_retry_policy(RetryPolicy::none()), PageRequest::default());
    network.run("operator --deployment . pause-chain 1").expect_json();
    wait_until("the chain's next epoch is refused", || {
        network.run("status --chain 1").stdout.contains("refused until")
    });
    let search = client.find_wallet(network.alice.get_address(), &page).await.unwrap();
    assert_eq!(search.items, [ChainId(0)]);
    let [(chain, error)] = &search.unanswered_chains[..] else { panic!("{search:?}") };
    assert_eq!((*chain, error.code), (CHAIN, ErrorCode::ChainStopped), "{error}");
    let error = client.get_balance_tree(CHAIN, &page).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::ChainStopped, "{error}");

    // The next sequencer inherits the refused epoch, on which the claim policy does not depend.
    let sequencer = network.client.get_replica_status(CHAIN, None).await.unwrap().node;
    network.cluster.restart_node(sequencer).unwrap();
    network
        .run("policy set --chain 1 --key alice.key --block 0 --timeout-seconds 20")
        .expect_json();

    network.run("operator --deployment . resume-chain 1").expect_json();
    network.client.get_balance_tree(CHAIN, &page).await.unwrap();
}

#[tokio::test]
async fn public_errors_do_not_reveal_the_addresses_of_nodes() {
    let network = Network::start().await;
    let replicas = Vec::from_iter(list_replicas(GroupId::Chain(CHAIN)));
    network.cluster.kill_nodes(&replicas).unwrap();
    let mut text = String::new();
    wait_until("the gateway cannot connect to any replica", || {
        text = network.run("status --chain 1").stdout;
        replicas.iter().all(|node| text.contains(&format!("cannot connect to {node}")))
    });
    for node in replicas {
        let address = network.cluster.get_deployment().get_record(node).unwrap().record.address;
        assert!(!text.contains(&address), "{text}");
    }
}

#[tokio::test]
async fn closed_chain_takes_no_new_exit_and_fails_no_call_about_other_chains() {
    let network = Network::start().await;
    let Network { cluster, client, alice, .. } = &network;
    let replicas = Vec::from_iter(list_replicas(GroupId::Chain(CHAIN)));
    cluster.kill_nodes(&replicas).unwrap();
    let outputs = vec![network.build_output(3, ClaimMode::Automatic)];
    let stranded = withdraw_unchecked(client, alice, ChainId(0), outputs.clone()).await;
    for _ in 0..2 {
        let report = network.run("operator --deployment . close-chain 1").expect_json();
        assert_eq!(report["registry_version"], 2);
    }

    let (transfer_id, action) =
        (generate_transfer_id(), Action::Withdraw { outputs: outputs.clone() });
    let operation = Operation { chain: ChainId(0), transfer_id, valid_until_ms: u64::MAX, action };
    let refused = alice.sign_operation(client.get_network_id(), operation);
    let error = client.submit(refused.clone()).await.unwrap_err();
    assert!(
        error.code == ErrorCode::InvalidDestination && error.message.contains("closed"),
        "{error}"
    );

    let address = alice.get_address();
    let report = network.run(&format!("find-wallet {address}")).expect_json();
    assert_eq!(
        (&report["chains"][0], &report["unanswered_chains"][0]["chain"]),
        (&0.into(), &1.into())
    );
    network.run(&format!("unclaimed --chain 0 {address}")).expect_json();
    for filter in ["", " --other-chain 1"] {
        let report = network.run(&format!("unclaimed --chain 0 {address} --role sender{filter}"));
        let transfer = &report.expect_json()["transfers"][0];
        assert_eq!(transfer["position"], stranded.get_exits()[0].position.to_string());
        assert!(transfer["waiting_for"].as_str().unwrap().contains("closed"), "{transfer}");
    }
    let report = network.run("export --all-chains --output-directory exports").expect_json();
    assert_eq!(
        (&report["exports"][0]["chain"], &report["closed_chains"][0]),
        (&0.into(), &1.into())
    );

    replicas.iter().for_each(|replica| cluster.start_node(*replica).unwrap());
    network.run("operator --deployment . resume-chain 1").expect_json();
    assert_eq!(client.submit(refused).await.unwrap_err().code, ErrorCode::InvalidDestination);
    for receipt in [stranded, withdraw_unchecked(client, alice, ChainId(0), outputs).await] {
        client.wait_for_settlement(&receipt).await.unwrap();
    }
    network.check_balances(6, 6).await;
}
