//! Checks the operator's answer against the request, writes the replicas' files, and initializes them.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use buttonwood_messages::aggregator::GetChain;
use buttonwood_node::{AggregatorClient, FIRST_INCARNATION, MembershipDigest, pull_membership};
use buttonwood_protocol::{
    ChainId, GroupId, Height, KeyHolder, NetworkId, NodeId, NodeRecord, Registry, list_replicas,
};
use buttonwood_replication::{AdminError, check_aggregator_version};
use buttonwood_runtime::FormatVersion;
use buttonwood_transport::Endpoint;
use futures::future::join_all;
use tokio::time::Instant;

use super::{Admission, Member};
use crate::addresses::{get_listen_address, parse_port, remove_port, replace_port};
use crate::config::edit_config_text;
use crate::error::{IoContext, refuse_change};
use crate::files::{
    CHAIN_GENESIS, GENESIS, NODE_RECORDS, PUBLIC_MODE, REGISTRY, create_directory, replace_file,
    replace_key_file,
};
use crate::generate::build_config;
use crate::layout;
use crate::retry::retry_until;
use crate::topology::get_preferred_leader;
use crate::{Deployment, DeploymentError, NodeAddresses, Operator, RoleSettings};

const PROMETHEUS_TARGETS_FILE: &str = "prometheus-targets.json";

/// Where a member's replicas serve their metrics.
#[derive(Clone, Copy, Debug)]
pub struct MonitoringOptions {
    /// Added to the port at which other nodes reach a replica.
    pub port_offset: i32,
    /// Metrics have no authentication, so without it they stay on the replica's own address.
    pub listen_address: Option<IpAddr>,
}

impl MonitoringOptions {
    /// As between a host's default `first_port` and `first_monitoring_port`.
    pub const DEFAULT_PORT_OFFSET: i32 = 6_000;

    fn build_address(self, record: &NodeRecord) -> Result<String, DeploymentError> {
        let port = i32::from(parse_port(&record.address).map_err(refuse_change)?)
            .saturating_add(self.port_offset);
        let port = u16::try_from(port).ok().filter(|port| *port != 0).ok_or_else(|| {
            refuse_change(format!(
                "the monitoring port of {} would be {port}; pass another --monitoring-port-offset",
                record.node
            ))
        })?;
        Ok(match self.listen_address {
            Some(address) => SocketAddr::new(address, port).to_string(),
            None => replace_port(&record.address, port),
        })
    }
}

/// Returns the host of `address` as the name of a directory.
fn get_host_name(address: &str) -> String {
    format!("at-{}", remove_port(address).trim_matches(['[', ']']).replace(':', "-"))
}

impl Member {
    /// Writes a bundle for each host, and returns the directory of each replica. It keeps the data,
    /// settings and signing keys of an earlier installation.
    pub fn install(
        &self,
        admission: &Admission,
        monitoring: MonitoringOptions,
    ) -> Result<Vec<(NodeId, PathBuf)>, DeploymentError> {
        let registry = admission.build_registry().map_err(refuse_change)?;
        let (network, records) =
            (registry.get_network(), self.check_admission(admission, &registry)?);
        if Deployment::exists(&self.root) {
            let installed = Deployment::open(&self.root)?.get_network_id();
            if installed != network {
                return Err(refuse_change(format!(
                    "the chain is in network {installed}, not {network}"
                )));
            }
        }
        self.write_network_files(&self.root, admission, network)?;
        if self.request.token_authority.is_none() {
            return Ok(Vec::new());
        }
        let deployment = Deployment::open(&self.root)?;
        let install_replica = |record: NodeRecord| {
            let bundle = deployment.get_bundle_directory(&get_host_name(&record.address));
            self.write_network_files(&bundle, admission, network)?;
            self.write_replica(&deployment, &bundle, &record, monitoring.build_address(&record)?)?;
            Ok((record.node, bundle))
        };
        let bundles =
            records.into_iter().map(install_replica).collect::<Result<_, DeploymentError>>()?;
        Deployment::open(&self.root)?
            .write_prometheus_targets_to(&self.root.join(PROMETHEUS_TARGETS_FILE))?;
        Ok(bundles)
    }

    /// Returns the records of the member's replicas.
    fn check_admission(
        &self,
        admission: &Admission,
        registry: &Registry,
    ) -> Result<Vec<NodeRecord>, DeploymentError> {
        let (chain, request) = (admission.chain, &self.request);
        let ledger_hash = registry.get_first_header(chain).map(|header| header.ledger_hash);
        if registry.list_keys(KeyHolder::Chain(chain)).first() != Some(&request.key)
            || ledger_hash != Some(request.compute_ledger_hash(chain))
        {
            return Err(refuse_change(format!("chain {chain} was admitted for another request")));
        }
        let (network, operator_keys) =
            (registry.get_network(), registry.list_keys(KeyHolder::Operator));
        for signed in &admission.node_records {
            signed.verify_under_any_key(network, &operator_keys).map_err(refuse_change)?;
        }
        let find_record = |requested: NodeRecord| {
            let mut records = admission.node_records.iter().map(|signed| &signed.record);
            let record = records.find(|record| {
                **record == NodeRecord { incarnation: record.incarnation, ..requested.clone() }
            });
            record.cloned().ok_or_else(|| {
                let path = self.get_request_path();
                refuse_change(format!(
                    "the record of {} differs from {}",
                    requested.node,
                    path.display()
                ))
            })
        };
        request.build_records(chain, FIRST_INCARNATION).into_iter().map(find_record).collect()
    }

    fn write_network_files(
        &self,
        root: &Path,
        admission: &Admission,
        network: NetworkId,
    ) -> Result<(), DeploymentError> {
        create_directory(&root.join(layout::NETWORK_DIRECTORY))?;
        let write =
            |name: &str, bytes: Vec<u8>| replace_file(&root.join(name), &bytes, PUBLIC_MODE);
        if let Some(genesis) = self.request.build_chain_genesis(admission.chain) {
            write(
                &layout::get_chain_genesis_file(genesis.chain),
                CHAIN_GENESIS.encode(network, &genesis),
            )?;
        }
        write(layout::REGISTRY_FILE, REGISTRY.encode(network, &admission.registry_entries))?;
        write(layout::NODE_RECORDS_FILE, NODE_RECORDS.encode(network, &admission.node_records))?;
        write(layout::GENESIS_FILE, GENESIS.encode(network, &admission.genesis))
    }

    fn write_replica(
        &self,
        deployment: &Deployment,
        bundle: &Path,
        record: &NodeRecord,
        monitoring_address: String,
    ) -> Result<(), DeploymentError> {
        let (node, directory) = (record.node, layout::get_node_directory(bundle, record.node));
        let (previous, config_path) =
            (deployment.get_node_directory(node), directory.join(layout::CONFIG_FILE));
        let is_installed = deployment.get_config_path(node).exists();
        if is_installed && previous != directory {
            create_directory(&bundle.join(layout::NODES_DIRECTORY))?;
            fs::rename(&previous, &directory).with_path("move", &previous)?;
        }
        create_directory(&directory)?;
        let write_secret =
            |name, key| replace_key_file(&directory.join(name), &self.read_secret(key)?);
        write_secret(layout::CREDENTIAL_FILE, record.credential)?;
        let listen_address = get_listen_address(&record.address);
        let public_listen_address = record.public_address.as_deref().map(get_listen_address);
        if is_installed {
            let is_replacement = record.incarnation > FIRST_INCARNATION;
            return edit_config_text(&config_path, |document| {
                if is_replacement {
                    document["listen_address"] = toml_edit::value(listen_address);
                    document["public_listen_address"] =
                        toml_edit::value(public_listen_address.unwrap_or_default());
                }
                if is_replacement || !document.contains_key("monitoring_listen_address") {
                    document["monitoring_listen_address"] = toml_edit::value(monitoring_address);
                }
            });
        }
        write_secret(layout::SIGNING_KEY_FILE, self.request.key)?;
        let addresses = NodeAddresses {
            listen_address,
            public_listen_address,
            monitoring_address: Some(monitoring_address),
            ..NodeAddresses::new(record.address.clone(), record.public_address.clone())
        };
        let network = deployment.get_network_id();
        let config = build_config(node, network, &addresses, true, &RoleSettings::default());
        // Last, because a supervisor starts the node as soon as this file exists.
        replace_file(&config_path, config.to_toml().map_err(refuse_change)?.as_bytes(), PUBLIC_MODE)
    }

    /// Initializes the running replicas unless they have been, and waits for the chain's first
    /// certificate. Returns the chain and its certified height.
    pub async fn initialize_chain(
        &self,
        deadline: Instant,
    ) -> Result<(ChainId, Height), DeploymentError> {
        let (chain, admin) = self.create_admin()?;
        admin
            .initialize_group(GroupId::Chain(chain), get_preferred_leader(chain), deadline)
            .await?;
        replace_file(&self.root.join(layout::INITIALIZED_CHAIN_MARKER), &[], PUBLIC_MODE)?;
        let aggregator = AggregatorClient::new(admin.get_endpoint());
        let registry = admin.deployment.read_registry()?;
        retry_until(deadline, format!("a certified epoch of chain {chain}"), || async {
            match aggregator.call(GetChain { chain }).await.map(|view| view.header.height) {
                Ok(Height(0)) => Err("the aggregator holds only its first header".to_owned()),
                Ok(height) => Ok((chain, height)),
                Err(error) => {
                    pull_aggregator_records(&admin.endpoint, registry.clone(), chain).await;
                    Err(error.to_string())
                }
            }
        })
        .await
    }

    /// Makes the chain write the highest format version of this executable. The operator must have finalized it.
    pub async fn finalize_upgrade(
        &self,
        deadline: Instant,
    ) -> Result<(ChainId, FormatVersion), DeploymentError> {
        let (chain, admin) = self.create_admin()?;
        pull_aggregator_records(&admin.endpoint, admin.deployment.read_registry()?, chain).await;
        let version = admin.endpoint.get_host().get_max_format_version();
        // Before the member's directory shuts out the previous release.
        check_aggregator_version(&admin.endpoint, version).await.map_err(|error| match error {
            AdminError::Refused { cause, .. } => refuse_change(cause),
            error => DeploymentError::Timeout {
                condition: "the aggregator's format version".to_owned(),
                last_error: error.to_string(),
            },
        })?;
        admin
            .finalize_upgrade(&Vec::from_iter(list_replicas(GroupId::Chain(chain))), deadline)
            .await?;
        Ok((chain, version))
    }

    /// Returns the chain, and an administrator with the credential of its first replica.
    fn create_admin(&self) -> Result<(ChainId, Operator), DeploymentError> {
        let deployment = Deployment::open(&self.root)?;
        let credential = self.request.replicas.first().map(|replica| replica.credential);
        let mut records = deployment.list_records().into_iter();
        let record = records.find(|signed| Some(signed.record.credential) == credential);
        let record =
            record.ok_or_else(|| refuse_change("the answer to the request is not installed"))?;
        let chain = record.record.node.get_chain().expect("the installation checked the record");
        let secret = self.read_secret(record.record.credential)?;
        Ok((chain, Operator::from_credential(&deployment, record, secret)?))
    }
}

/// The aggregator's replicas may have moved since the admission. The replicas of `chain` know where to.
async fn pull_aggregator_records(endpoint: &Endpoint, mut registry: Registry, chain: ChainId) {
    let digest = MembershipDigest::compute(&registry, endpoint.get_directory());
    let pulls =
        list_replicas(GroupId::Chain(chain)).map(|node| pull_membership(endpoint, node, &digest));
    let updates = Vec::from_iter(join_all(pulls).await.into_iter().flatten());
    let first_key_index = registry.get_operator_key_index();
    for update in &updates {
        _ = registry.apply_later_entries(&update.registry_entries);
    }
    if registry.get_operator_key_index() > first_key_index {
        endpoint.set_operator_key(registry.get_operator_key(), registry.get_operator_key_index());
    }
    for signed in updates.into_iter().flat_map(|update| update.node_records) {
        if signed.record.node.get_group() == Some(GroupId::Aggregator)
            && signed.is_signed_by_current_key(&registry)
        {
            endpoint.get_directory().insert_record(signed);
        }
    }
}
