//! One client reads as much as it can, while another's transfers settle.

use buttonwood_client::messages::chain::MAX_REPLY_BALANCES;
use buttonwood_client::{RetryPolicy, generate_transfer_id};
use buttonwood_protocol::{Address, Allocation, Amount, ChainId, ClaimMode, GroupId, TokenId};
use tokio::task::JoinSet;

use crate::harness::{Network, TIMEOUT};

const CHAIN: ChainId = ChainId(0);
const WALLET: Address = Address([7; 20]);
const TOKEN_COUNT: u32 = MAX_REPLY_BALANCES as u32 + 1;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_with_many_tokens_is_listed_and_its_readers_stop_no_transfer() {
    let network = Network::start_with_spec(|spec| {
        spec.chains[0].allocations.extend((1..=TOKEN_COUNT).map(|index| Allocation {
            wallet: WALLET,
            token: TokenId { issuer: CHAIN, index },
            amount: Amount(index.into()),
        }));
    });
    let network = network.await;
    let leader = network.cluster.find_leader(GroupId::Chain(CHAIN), TIMEOUT).await.unwrap();
    let role = network.cluster.get_operator().get_role(leader).await.unwrap();
    let mut readers = JoinSet::new();
    for _ in 0..32 {
        let client = network.client.with_retry_policy(RetryPolicy::none());
        readers.spawn(async move {
            loop {
                client.get_balances(CHAIN, &[WALLET], None).await.unwrap_err();
            }
        });
    }
    let Network { client, alice, .. } = &network;
    for _ in 0..20 {
        let outputs = vec![network.build_output(1, ClaimMode::Automatic)];
        let receipt = client.withdraw(alice, CHAIN, generate_transfer_id(), outputs).await;
        client.wait_for_settlement(&receipt.unwrap()).await.unwrap();
    }
    assert!(readers.try_join_next().is_none());
    drop(readers);
    assert_eq!(network.cluster.get_operator().get_role(leader).await.unwrap(), role);

    let report = network.run(&format!("balance --chain 0 {WALLET}")).expect_json();
    let tokens = report["balances"].as_array().unwrap().iter().map(|row| row["token"].clone());
    assert!(tokens.eq((1..=TOKEN_COUNT).map(|index| format!("0:{index}"))));
}
