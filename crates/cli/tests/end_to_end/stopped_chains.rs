//! What public calls answer about a chain that is paused or down.

use buttonwood_client::listings::PageRequest;
use buttonwood_client::{ErrorCode, RetryPolicy};
use buttonwood_deployment::list_replicas;
use buttonwood_protocol::{ChainId, GroupId};

use crate::harness::{Network, wait_until};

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
