//! Adds and removes checkers and sets the threshold, so that enough checkers keep attesting.

use std::collections::BTreeMap;

use buttonwood_node::FIRST_INCARNATION;
use buttonwood_protocol::{CheckerId, NodeId, NodeRecord, RegistryChange};

use super::RegistryAdmin;
use super::rotation::join_failures;
use crate::addresses::{parse_port, remove_port, replace_port};
use crate::error::refuse_change;
use crate::files::{PUBLIC_MODE, create_directory, read_or_create_key_file, replace_file};
use crate::generate::build_config;
use crate::layout::{self, REMOVED_CONFIG_FILE};
use crate::placement::Placement;
use crate::replacement::is_at_host;
use crate::retry::retry_until;
use crate::{
    Deployment, DeploymentError, LoopbackPorts, NodeAddresses, NodeConfig, PortRange, RoleSettings,
    read_text_file,
};

impl RegistryAdmin {
    /// Writes the files of `checker`, in the bundle of `host` if the deployment has hosts. Then it
    /// waits until the checker runs, so that no chain asks one that does not.
    pub async fn add_checker(
        &mut self,
        checker: CheckerId,
        host: Option<&str>,
    ) -> Result<(), DeploymentError> {
        if self.registry.get_checker_key(checker).is_some() {
            return Ok(());
        }
        let (node, next_id) = (NodeId::Checker(checker.0), self.registry.get_checkers().len());
        if usize::from(checker.0) != next_id {
            return Err(refuse_change(format!(
                "the next checker id is {next_id}, not {checker}; an id is never used again"
            )));
        }
        if !self.deployment.get_config_path(node).exists() {
            self.write_checker(node, host)?;
            self.deployment = Deployment::open(self.deployment.get_root())?;
        }
        self.deployment.write_prometheus_targets()?;
        let key = self.deployment.load_node(node)?.signing_keys[0].get_public_key();
        self.publish().await;
        let directory = self.deployment.get_node_directory(node);
        let condition = format!("{node} to run from {}", directory.display());
        retry_until(self.compute_deadline(), condition, || async {
            let failures = self.find_missing_keys(BTreeMap::from([(node, key)])).await;
            failures.into_values().next().map_or(Ok(()), Err)
        })
        .await?;
        self.submit_change(RegistryChange::AddChecker { key }).await
    }

    /// Ids enter the registry in order, so a checker that never ran is added before it is removed.
    pub(crate) async fn remove_unlisted_checker(
        &mut self,
        checker: CheckerId,
    ) -> Result<(), DeploymentError> {
        let loaded = self.deployment.load_node(NodeId::Checker(checker.0))?;
        let key = loaded.signing_keys[0].get_public_key();
        self.submit_change(RegistryChange::AddChecker { key }).await?;
        self.submit_change(RegistryChange::RemoveChecker { checker }).await
    }

    fn write_checker(&self, node: NodeId, host: Option<&str>) -> Result<(), DeploymentError> {
        let addresses = self.allocate_addresses(node, host)?;
        let directory = layout::get_node_directory(
            &layout::get_host_root(self.deployment.get_root(), host),
            node,
        );
        create_directory(&directory)?;
        read_or_create_key_file(&directory.join(layout::SIGNING_KEY_FILE))?;
        let credential = read_or_create_key_file(&directory.join(layout::CREDENTIAL_FILE))?;
        let interrupted = self.deployment.get_record(node).ok();
        let record = NodeRecord {
            node,
            incarnation: interrupted
                .map_or(FIRST_INCARNATION, |signed| signed.record.incarnation + 1),
            address: addresses.address.clone(),
            public_address: None,
            credential: credential.get_public_key(),
        };
        self.check_record_is_distinct(&record)?;
        self.issue_records(vec![record])?;
        let network = self.registry.get_network();
        let mut config = build_config(node, network, &addresses, true, &RoleSettings::default());
        if let Ok(first) = NodeConfig::read(&self.deployment.get_config_path(NodeId::Checker(0))) {
            config.checker = first.checker;
        }
        // Last, because a supervisor starts the node as soon as this file exists.
        let text = config.to_toml().map_err(refuse_change)?;
        replace_file(&directory.join(layout::CONFIG_FILE), text.as_bytes(), PUBLIC_MODE)
    }

    /// On a host, a new node takes the ports that follow those of the host's last node.
    fn allocate_addresses(
        &self,
        node: NodeId,
        host: Option<&str>,
    ) -> Result<NodeAddresses, DeploymentError> {
        let Some(host) = host else {
            let hosts = self.deployment.list_hosts();
            if !hosts.is_empty() {
                return Err(refuse_change(format!(
                    "{node} needs a host: one of {}",
                    hosts.join(", ")
                )));
            }
            return LoopbackPorts::new(PortRange::Persistent).allocate_node_addresses(node);
        };
        if let Some(placement) = Placement::read(&self.deployment)?
            && let Some(host) = placement.find_host(host)
        {
            return placement.allocate_addresses(&self.deployment, host, node);
        }
        let nodes = self.deployment.list_host_nodes(host)?.into_iter();
        let saved_path = self.deployment.get_bundle_directory(host).join(REMOVED_CONFIG_FILE);
        let paths = nodes.map(|node| self.deployment.get_config_path(node));
        let configs = paths
            .chain(saved_path.exists().then_some(saved_path))
            .map(|path| NodeConfig::read(&path));
        let configs = configs.collect::<Result<Vec<_>, _>>()?.into_iter();
        let last = configs.max_by_key(|config| parse_port(&config.listen_address).ok());
        let last = last.ok_or_else(|| refuse_change(format!("host {host:?} has no node")))?;
        // A removed checker's record outlasts its files.
        let address = self.deployment.get_record(last.node)?.record.address;
        let records = self.deployment.list_records().into_iter().map(|signed| signed.record);
        let records = records.filter(|record| {
            matches!(record.node, NodeId::Checker(_)) && is_at_host(record, remove_port(&address))
        });
        let highest_port = records.filter_map(|record| parse_port(&record.address).ok()).max();
        let step =
            highest_port.unwrap_or(0).saturating_sub(parse_port(&address).map_err(refuse_change)?)
                + 1;
        let increment_port = |address: &str| {
            let port = parse_port(address).map_err(refuse_change)?.checked_add(step);
            let port = port.ok_or_else(|| refuse_change(format!("no port follows {address}")))?;
            Ok::<_, DeploymentError>(replace_port(address, port))
        };
        let monitoring_address = last.monitoring_listen_address.as_deref().map(increment_port);
        Ok(NodeAddresses {
            listen_address: increment_port(&last.listen_address)?,
            monitoring_address: monitoring_address.transpose()?,
            ..NodeAddresses::new(increment_port(&address)?, None)
        })
    }

    pub async fn remove_checker(&mut self, checker: CheckerId) -> Result<(), DeploymentError> {
        let record = self.registry.get_checkers().get(usize::from(checker.0));
        if record.is_none_or(|record| record.is_active) {
            let change = RegistryChange::RemoveChecker { checker };
            self.check_change(&change)?;
            self.check_checker_is_spare(checker).await?;
            let node = NodeId::Checker(checker.0);
            if let Some(host) = self.deployment.get_host_name(node) {
                let text = read_text_file(&self.deployment.get_config_path(node))?;
                let path = self.deployment.get_bundle_directory(host).join(REMOVED_CONFIG_FILE);
                replace_file(&path, text.as_bytes(), PUBLIC_MODE)?;
            }
            self.submit_change(change).await?;
        }
        self.deployment.write_prometheus_targets()
    }

    pub async fn set_attestation_threshold(
        &mut self,
        threshold: u8,
    ) -> Result<(), DeploymentError> {
        let current = self.registry.get_attestation_threshold();
        if threshold == current {
            return Ok(());
        }
        let change = RegistryChange::SetAttestationThreshold { threshold };
        self.check_change(&change)?;
        if threshold > current {
            self.check_working_checkers(threshold, None).await?;
        }
        self.submit_change(change).await
    }

    /// Refuses unless the other checkers meet the threshold.
    pub(super) async fn check_checker_is_spare(
        &self,
        checker: CheckerId,
    ) -> Result<(), DeploymentError> {
        self.check_working_checkers(self.registry.get_attestation_threshold(), Some(checker)).await
    }

    async fn check_working_checkers(
        &self,
        threshold: u8,
        excluded: Option<CheckerId>,
    ) -> Result<(), DeploymentError> {
        let checkers =
            self.registry.iterate_active_checkers().filter(|(id, _)| excluded != Some(*id));
        let keys = BTreeMap::from_iter(checkers.map(|(id, key)| (NodeId::Checker(id.0), key)));
        let (checker_count, failures) = (keys.len(), self.find_missing_keys(keys).await);
        let working_count = checker_count - failures.len();
        if working_count >= usize::from(threshold) {
            return Ok(());
        }
        Err(refuse_change(format!(
            "the attestation threshold would be {threshold} with {working_count} working checkers, \
             which stalls every chain; {}",
            join_failures(&failures)
        )))
    }
}
