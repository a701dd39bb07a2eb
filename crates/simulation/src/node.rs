//! The program of a simulated machine: starts one node's real role.

use std::error::Error;
use std::sync::Arc;

use buttonwood_chain::ChainConfig;
use buttonwood_checker::CheckerSettings;
use buttonwood_node::NodeContext;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{GroupId, NodeId, SignedNodeRecord};
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity};
use buttonwood_transport::Endpoint;
use buttonwood_transport::testing::TestNetwork;
use tokio::sync::{Notify, watch};

use crate::network::Network;

pub(crate) const DATA_DIRECTORY: &str = "/data";

#[derive(Clone)]
pub(crate) struct NodeProgram {
    pub network: Arc<Network>,
    pub record: SignedNodeRecord,
    /// The records that the operator has distributed to all nodes.
    pub published: watch::Receiver<TestNetwork>,
    /// Asks a replica for a planned stop.
    pub stop: Arc<Notify>,
}

impl NodeProgram {
    /// Returns the node's endpoint, which learns the records that are published later.
    pub fn build_endpoint(&self, host: Host) -> Endpoint {
        let (node, mut published) = (self.record.record.node, self.published.clone());
        let mut known = published.borrow_and_update().clone();
        known.records.insert(node, self.record.clone());
        let endpoint = known.build_endpoint(host, node);
        let directory = endpoint.get_directory().clone();
        tokio::spawn(async move {
            while published.changed().await.is_ok() {
                let records = published.borrow_and_update().records.clone();
                // A replaced node is not told, so it keeps trying to take part.
                for record in records.into_values().filter(|signed| signed.record.node != node) {
                    directory.insert_record(record);
                }
            }
        });
        endpoint
    }

    pub async fn run(self, host: Host) {
        if let Err(error) = self.run_role(host).await {
            panic!("cannot start: {error}");
        }
    }

    async fn run_role(&self, host: Host) -> Result<(), Box<dyn Error + Send + Sync>> {
        let (network, node) = (self.network.clone(), self.record.record.node);
        let endpoint = self.build_endpoint(host.clone());
        endpoint.listen(&self.record.record.address).await?;
        let context = NodeContext::new(endpoint, network.genesis.clone())?;
        let identity = DirectoryIdentity { network: network.id, node };
        let open_directory = || DataDirectory::open(&host, DATA_DIRECTORY, identity);
        match node {
            NodeId::Replica { group: GroupId::Aggregator, .. } => {
                let keys = vec![derive_key("aggregator", 0)];
                let settings = network.configuration.aggregator.clone();
                let handle =
                    buttonwood_aggregator::start(context, open_directory()?, keys, settings)
                        .await?;
                self.stop.notified().await;
                handle.stop().await;
            }
            NodeId::Replica { group: GroupId::Chain(chain), .. } => {
                let index = chain.0 as usize;
                let config = ChainConfig {
                    directory: open_directory()?,
                    chain_key: derive_key("chain", chain.0),
                    settings: network.configuration.chains[index].clone(),
                    read_genesis: Arc::new(move || Ok(network.chain_geneses[index].clone())),
                };
                let handle = buttonwood_chain::start(context, config).await?;
                self.stop.notified().await;
                handle.stop().await;
            }
            NodeId::Checker(index) => {
                // The default depends on the real machine's core count.
                let settings = CheckerSettings { worker_count: Some(2), ..Default::default() };
                buttonwood_checker::start(context, derive_key("checker", index.into()), settings);
                self.stop.notified().await;
            }
            NodeId::Relayer(_) => {
                buttonwood_relayer::start(context, Default::default());
                self.stop.notified().await;
            }
            NodeId::Operator | NodeId::Gateway(_) => unreachable!("{node} runs a client"),
        }
        Ok(())
    }
}
