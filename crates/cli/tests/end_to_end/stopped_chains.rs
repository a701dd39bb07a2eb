//! What public calls answer about a chain that is paused, closed or down.

use std::time::Duration;

use buttonwood_client::listings::{PageRequest, UnclaimedQuery, WalletRole};
use buttonwood_client::{ErrorCode, RetryPolicy, generate_transfer_id};
use buttonwood_deployment::list_replicas;
use buttonwood_protocol::{Action, ChainId, ClaimMode, GroupId, NodeId, Operation};

use crate::harness::{Network, TOKEN, wait_until, withdraw_unchecked};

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
    let error = client.get_certificate(CHAIN, None).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::ChainStopped, "{error}");
    let report = network.run("certificate --chain 1 --timeout-seconds 20").expect_json();
    let certified_header =
        network.client.get_network_status().await.unwrap().chains.remove(1).header;
    assert_eq!(report["height"], certified_header.height.0, "{report}");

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
async fn a_closed_chain_lists_the_unclaimed_transfers_of_a_wallet_that_has_a_claimed_one() {
    let network = Network::start().await;
    let Network { client, alice, bob, .. } = &network;
    let outputs = vec![network.build_output(3, ClaimMode::Manual); 2];
    let receipt = withdraw_unchecked(client, alice, ChainId(0), outputs).await;
    client.claim_output(&receipt, 0).await.unwrap();
    network.run("operator --deployment . close-chain 1").expect_json();
    wait_until("the chain's next epoch is refused", || {
        let balance = format!("balance --chain 1 {} --timeout-seconds 1", bob.get_address());
        network.run(&balance).stdout.contains("CHAIN_STOPPED")
    });
    let report = network.run(&format!("unclaimed --chain 1 {}", bob.get_address())).expect_json();
    let [transfer] = &report["transfers"].as_array().unwrap()[..] else { panic!("{report}") };
    assert_eq!(transfer["position"], receipt.get_exits()[1].position.to_string());
}

#[tokio::test]
async fn a_closed_chain_lists_a_transfer_whose_claim_is_uncertified() {
    let network = Network::start().await;
    let Network { client, alice, bob, .. } = &network;
    let outputs = vec![network.build_output(3, ClaimMode::Manual); 4];
    let receipt = withdraw_unchecked(client, alice, ChainId(0), outputs).await;
    client.claim_output(&receipt, 1).await.unwrap();
    network.run("operator --deployment . close-chain 1").expect_json();

    // The chain executes these claims in epochs that are never certified.
    let client = client.with_retry_policy(RetryPolicy::from_deadline(Duration::from_secs(20)));
    let results = tokio::join!(client.claim_output(&receipt, 0), client.claim_output(&receipt, 2));
    assert!(results.0.is_err() && results.1.is_err(), "{results:?}");
    let expected = [0, 2, 3].map(|index| receipt.get_exits()[index].position.to_string());
    let listing = format!("unclaimed --chain 1 {} --timeout-seconds 20", bob.get_address());
    let report = network.run(&listing).expect_json();
    let transfers = report["transfers"].as_array().unwrap();
    assert_eq!(
        Vec::from_iter(transfers.iter().map(|transfer| &transfer["position"])),
        expected.each_ref()
    );

    let (wallet, role) = (bob.get_address(), WalletRole::Recipient);
    let query = UnclaimedQuery { chain: CHAIN, wallet, role, other_chain: Some(ChainId(0)) };
    let mut request = PageRequest { size: Some(1), token: None };
    for position in expected {
        let page = client.list_unclaimed_transfers(query, &request).await.unwrap();
        assert_eq!(
            Vec::from_iter(page.items.iter().map(|item| item.position.to_string())),
            [position]
        );
        request = page.next.unwrap_or_default();
    }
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
    let operation =
        Operation { chain: ChainId(0), transfer_id, valid_until_ms: u64::MAX, action, guard: None };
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

#[tokio::test]
async fn new_transfer_settles_while_a_backlog_waits_for_its_budget() {
    let network = Network::start().await;
    let Network { cluster, client, alice, .. } = &network;
    let withdraw = |count| {
        let outputs = vec![network.build_output(1, ClaimMode::Automatic); count];
        withdraw_unchecked(client, alice, ChainId(0), outputs)
    };
    cluster.kill_nodes(&[0, 1].map(NodeId::Relayer)).unwrap();
    let backlog = futures::future::join_all([1_000; 12].map(withdraw)).await;
    let last = backlog.iter().max_by_key(|receipt| receipt.get_exits()[0].position).unwrap();
    // At this rate the backlog takes hours.
    network.run("operator --deployment . set-quota 0 --exits-per-second 1").expect_json();
    let old_at_ms = last.certificate.inclusion.get_checkpoint().time_ms + 3_000;
    while client.get_certificate(CHAIN, None).await.unwrap().header.timestamp_ms < old_at_ms {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    cluster.start_node(NodeId::Relayer(0)).unwrap();
    let balance = format!("balance --chain 1 {}", network.bob.get_address());
    wait_until("the catch-up has begun", || network.run(&balance).stdout.contains("\"1000\""));

    client.wait_for_settlement(&withdraw(1).await).await.unwrap();
    let balance = client.get_balance(CHAIN, network.bob.get_address(), TOKEN).await.unwrap();
    assert!(balance.0 < 2_000, "the backlog has exceeded its budget: {balance}");
}
