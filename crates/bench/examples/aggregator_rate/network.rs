//! A generated network of which only the aggregator's replicas run.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use buttonwood_checker::HeaderSubmitter;
use buttonwood_deployment::layout::SIGNING_KEY_FILE;
use buttonwood_deployment::{
    ChainSpec, ClusterOptions, LocalCluster, LoopbackPorts, NetworkSpec, PortRange,
    generate_network, list_replicas, read_key_file,
};
use buttonwood_messages::aggregator::AttestedHeader;
use buttonwood_protocol::{
    Address, Attestation, Certificate, ChainId, CheckerId, CheckpointCache, EpochHeader, GroupId,
    NodeId, Registry, SecretKey, SignedHeader,
};
use buttonwood_rogue::create_client_context;
use rayon::prelude::*;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::chain::{Chain, Route};

const LEADER_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Network {
    cluster: LocalCluster,
    registry: Registry,
    checker_key: SecretKey,
    /// Last, so that it is removed after the nodes are gone.
    _directory: TempDir,
}

impl Network {
    pub async fn start(executable: PathBuf, chain_count: u32) -> anyhow::Result<Self> {
        let chains = vec![ChainSpec::new(Address([1; 20]), Vec::new()); chain_count as usize];
        let (directory, mut ports) =
            (tempfile::tempdir()?, LoopbackPorts::new(PortRange::Temporary));
        let deployment = generate_network(directory.path(), NetworkSpec::new(chains), |node| {
            ports.allocate_node_addresses(node)
        })?;
        let registry = Registry::from_genesis(deployment.get_genesis())?;
        let checker_key = deployment.load_node(NodeId::Checker(0))?.signing_keys.remove(0);
        let cluster = LocalCluster::new(deployment, ports, ClusterOptions::new(executable))?;
        list_replicas(GroupId::Aggregator).try_for_each(|node| cluster.start_node(node))?;
        let deadline = Instant::now() + LEADER_TIMEOUT;
        cluster.get_operator().initialize_group(GroupId::Aggregator, 0, deadline).await?;
        Ok(Self { cluster, registry, checker_key, _directory: directory })
    }

    /// Without submitters, each chain calls with the credential of its first replica.
    pub fn load_chains(&self, submitter_count: usize) -> anyhow::Result<Vec<Chain>> {
        let checker = self.cluster.get_deployment().load_node(NodeId::Checker(0))?;
        let start_submitter =
            |_| Arc::new(HeaderSubmitter::start(create_client_context(&checker).aggregator));
        let submitters = Vec::from_iter((0..submitter_count).map(start_submitter));
        let (runtime, deployment) = (Handle::current(), self.cluster.get_deployment());
        let connect_chain = |node| {
            let _guard = runtime.enter();
            anyhow::Ok(create_client_context(&deployment.load_node(node)?).aggregator)
        };
        let load_chain = |index| {
            let node = NodeId::Replica { group: GroupId::Chain(ChainId(index)), index: 0 };
            let key_path = deployment.get_config_path(node).with_file_name(SIGNING_KEY_FILE);
            Ok(Chain {
                route: match (index as usize).checked_rem(submitter_count) {
                    Some(index) => Route::Checker(submitters[index].clone()),
                    None => Route::Direct(connect_chain(node)?),
                },
                latest_header: deployment.get_genesis().chains[index as usize].first_header.clone(),
                key: read_key_file(&key_path)?,
            })
        };
        (0..self.registry.get_chain_count()).into_par_iter().map(load_chain).collect()
    }

    /// Returns the replicas' process ids, the leader's first.
    pub async fn list_process_ids(&self) -> anyhow::Result<Vec<u32>> {
        self.cluster.check_nodes()?;
        let leader = self.cluster.find_leader(GroupId::Aggregator, LEADER_TIMEOUT).await?;
        let mut processes = self.cluster.list_process_ids();
        processes.sort_by_key(|(node, _)| *node != leader);
        Ok(processes.into_iter().map(|(_, id)| id).collect())
    }

    pub fn attest_header(&self, header: EpochHeader, chain_key: &SecretKey) -> AttestedHeader {
        let (network, version) = (self.registry.get_network(), self.registry.get_version());
        let hash = header.compute_hash();
        AttestedHeader {
            attestations: vec![Attestation::sign(
                &hash,
                CheckerId(0),
                version,
                network,
                &self.checker_key,
            )],
            signed: SignedHeader::sign(header, network, chain_key),
        }
    }

    pub fn verify_certificates(&self, certificates: &[Certificate]) -> anyhow::Result<()> {
        let cache = CheckpointCache::default();
        certificates.par_iter().try_for_each(|certificate| {
            let EpochHeader { chain, height, .. } = certificate.header;
            let result = certificate.verify(&self.registry, &cache);
            result
                .with_context(|| format!("invalid certificate of chain {chain} at height {height}"))
        })
    }
}
