//! The program of a simulated machine: starts one node's real role.

use std::error::Error;
use std::sync::Arc;

use buttonwood_chain::ChainConfig;
use buttonwood_checker::CheckerSettings;
use buttonwood_node::{NodeContext, start_announcements};
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{GroupId, NodeId, NodeRecord, SignedNodeRecord};
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity};
use buttonwood_transport::testing::TestNetwork;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::network::Network;

pub(crate) const DATA_DIRECTORY: &str = "/data";

#[derive(Clone)]
pub(crate) struct NodeProgram {
    pub network: Arc<Network>,
    pub record: SignedNodeRecord,
    /// The machine's file of node records, which a process reads only when it starts.
    pub records: Arc<Mutex<TestNetwork>>,
    /// Asks a replica for a planned stop.
    pub stop: Arc<Notify>,
}

impl NodeProgram {
    pub async fn create_context(&self, host: Host) -> NodeContext {
        let NodeRecord { node, address, .. } = &self.record.record;
        let mut known = self.records.lock().clone();
        known.records.insert(*node, self.record.clone());
        let endpoint = known.build_endpoint(host, *node);
        start_announcements(&endpoint);
        endpoint.listen(address).await.expect("each machine has its own address");
        let context = NodeContext::new(endpoint, self.network.genesis.clone());
        context.expect("the genesis is valid")
    }

    pub async fn run(self, host: Host) {
        if let Err(error) = self.run_role(host).await {
            panic!("cannot start: {error}");
        }
    }

    async fn run_role(&self, host: Host) -> Result<(), Box<dyn Error + Send + Sync>> {
        let (network, node) = (self.network.clone(), self.record.record.node);
        let context = self.create_context(host.clone()).await;
        let identity = DirectoryIdentity { network: network.id, node };
        let open_directory = || DataDirectory::open(&host, DATA_DIRECTORY, identity);
        match node {
            NodeId::Replica { group: GroupId::Aggregator, .. } => {
                // The second key is for a rotation.
                let keys = vec![derive_key("aggregator", 0), derive_key("aggregator", 1)];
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
                    chain_keys: derive_key("chain", chain.0).into(),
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
