//! Keys, records and endpoints for tests. The keys are derived from public values.

use std::collections::BTreeMap;

use buttonwood_protocol::{
    GroupId, NetworkId, NodeId, NodeRecord, SecretKey, SignedNodeRecord, encode,
};
use buttonwood_runtime::Host;

use crate::{Directory, Endpoint};

const ANY_LOOPBACK_PORT: &str = "127.0.0.1:0";

/// Issues records for one network.
#[derive(Clone)]
pub struct TestNetwork {
    pub network: NetworkId,
    pub operator_key: SecretKey,
    /// The latest record of each node. Every new endpoint gets its own directory of these.
    pub records: BTreeMap<NodeId, SignedNodeRecord>,
    credentials: BTreeMap<NodeId, SecretKey>,
}

impl Default for TestNetwork {
    fn default() -> Self {
        Self::new(NetworkId([7; 32]), SecretKey::from_seed([9; 32]))
    }
}

impl TestNetwork {
    pub fn new(network: NetworkId, operator_key: SecretKey) -> Self {
        Self { network, operator_key, records: BTreeMap::new(), credentials: BTreeMap::new() }
    }

    /// Issues a record, and makes it the one that later endpoints know.
    pub fn add_node(&mut self, node: NodeId, incarnation: u64, address: &str) -> SignedNodeRecord {
        self.add_node_with_credential(
            node,
            incarnation,
            address,
            derive_credential(node, incarnation),
        )
    }

    pub fn add_node_with_credential(
        &mut self,
        node: NodeId,
        incarnation: u64,
        address: &str,
        credential: SecretKey,
    ) -> SignedNodeRecord {
        let record = NodeRecord {
            node,
            incarnation,
            address: address.to_owned(),
            public_address: None,
            credential: credential.get_public_key(),
        };
        let signed = record.sign(self.network, &self.operator_key);
        self.records.insert(node, signed.clone());
        self.credentials.insert(node, credential);
        signed
    }

    /// Returns an endpoint that does not listen, for a node that was added.
    pub fn build_endpoint(&self, host: Host, node: NodeId) -> Endpoint {
        let signed = self.records[&node].clone();
        let credential = self.credentials[&node].clone();
        let directory = Directory::new(self.records.values().cloned());
        let operator_key = self.operator_key.get_public_key();
        Endpoint::new(host, self.network, operator_key, signed, credential, directory)
    }

    /// Starts `nodes` on free loopback ports, and returns their endpoints in the same order. A node
    /// that was added before gets the next incarnation.
    pub async fn start_endpoints(&mut self, nodes: &[NodeId]) -> Vec<Endpoint> {
        let host = Host::real();
        let mut listeners = Vec::new();
        for &node in nodes {
            let listener = host.listen(ANY_LOOPBACK_PORT).await.expect("a loopback port is free");
            let incarnation = self.records.get(&node).map_or(0, |old| old.record.incarnation + 1);
            self.add_node(node, incarnation, listener.get_local_address());
            listeners.push(listener);
        }
        let endpoints = nodes.iter().zip(listeners).map(|(&node, listener)| {
            let endpoint = self.build_endpoint(host.clone(), node);
            endpoint.attach_listener(listener);
            endpoint
        });
        endpoints.collect()
    }

    /// Starts the same incarnation of `node` at the same address, after [`Endpoint::close`].
    pub async fn restart_endpoint(&self, node: NodeId) -> Endpoint {
        let endpoint = self.build_endpoint(Host::real(), node);
        let address = &self.records[&node].record.address;
        endpoint.listen(address).await.expect("the node's address is free");
        endpoint
    }
}

pub fn derive_credential(node: NodeId, incarnation: u64) -> SecretKey {
    let bytes = encode(&(incarnation, node));
    let mut seed = [0xc5; 32];
    seed[..bytes.len()].copy_from_slice(&bytes);
    SecretKey::from_seed(seed)
}

/// [`buttonwood_protocol::list_replicas`] for tests that need a slice.
pub fn list_replicas(group: GroupId) -> Vec<NodeId> {
    buttonwood_protocol::list_replicas(group).collect()
}
