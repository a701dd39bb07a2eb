//! A cluster of three chains whose positions start at 0, on each of which Alice has funds.

use buttonwood_client::{Client, ClientSettings, Wallet, generate_transfer_id};
use buttonwood_deployment::{
    ChainSpec, ClusterOptions, LocalCluster, LoopbackPorts, NetworkSpec, PortRange,
    generate_network,
};
use buttonwood_protocol::*;
use tempfile::TempDir;

use crate::harness::{EXECUTABLE, SUPPLY, TOKEN};

/// Alice holds all `u128::MAX` of it on chain 1.
pub const LARGEST_TOKEN: TokenId = TokenId { issuer: ChainId(1), index: 0 };

/// On each chain, Alice is the token authority and holds `SUPPLY` of `TOKEN`.
pub struct ThreeChains {
    pub cluster: LocalCluster,
    pub client: Client,
    pub alice: Wallet,
    /// Last, so that it is removed after the nodes are gone.
    _directory: TempDir,
}

/// Returns a payment of `TOKEN`.
pub fn build_output(
    destination: u32,
    recipient: Address,
    amount: u128,
    claim_mode: ClaimMode,
) -> Output {
    let (destination, amount) = (ChainId(destination), Amount(amount));
    Output {
        destination,
        recipient,
        token: TOKEN,
        amount,
        claim_mode,
        reference: None,
        terms: OutputTerms::Final,
    }
}

impl ThreeChains {
    pub async fn start() -> Self {
        let (directory, alice) = (tempfile::tempdir().unwrap(), Wallet::from_seed([1; 32]));
        let wallet = alice.get_address();
        let allocate = |token, amount| Allocation { wallet, token, amount: Amount(amount) };
        let mut chains = vec![ChainSpec::new(wallet, vec![allocate(TOKEN, SUPPLY)]); 3];
        chains[1].allocations.push(allocate(LARGEST_TOKEN, u128::MAX));
        let mut ports = LoopbackPorts::new(PortRange::Temporary);
        let deployment = generate_network(directory.path(), NetworkSpec::new(chains), |node| {
            ports.allocate_node_addresses(node)
        });
        let (deployment, options) = (deployment.unwrap(), ClusterOptions::new(EXECUTABLE));
        let urls = deployment.list_gateway_urls();
        let cluster = LocalCluster::start(deployment, ports, options).await.unwrap();
        let client = Client::connect(&urls, ClientSettings::default()).await.unwrap();
        Self { cluster, client, alice, _directory: directory }
    }

    pub async fn withdraw(&self, source: u32, outputs: Vec<Output>) -> OperationReceipt {
        self.client
            .withdraw(&self.alice, ChainId(source), generate_transfer_id(), outputs)
            .await
            .unwrap()
    }

    /// Withdraws `output`, whose claim is automatic, and returns its credit.
    pub async fn settle_output(&self, source: u32, output: Output) -> ClaimReceipt {
        let receipt = self.withdraw(source, vec![output]).await;
        self.client.wait_for_settlement(&receipt).await.unwrap().remove(0)
    }

    pub async fn get_balance(&self, chain: u32, wallet: Address, token: TokenId) -> u128 {
        self.client.get_balance(ChainId(chain), wallet, token).await.unwrap().0
    }
}
