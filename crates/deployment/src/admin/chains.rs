//! Admits, pauses and resumes chains, sets their quotas, and replaces a member's replica.

use std::path::{Path, PathBuf};

use buttonwood_node::FIRST_INCARNATION;
use buttonwood_protocol::{
    ChainGenesis, ChainId, ChainRecord, KeyHolder, NodeRecord, PublicKey, Quota, Registry,
    RegistryChange, RegistryError, RegistryVersion,
};

use super::RegistryAdmin;
use crate::error::{IoContext, refuse_change};
use crate::files::{CHAIN_GENESIS, PUBLIC_MODE, create_directory, get_parent, replace_file};
use crate::layout::get_chain_genesis_file;
use crate::{Admission, AdmissionRequest, Deployment, DeploymentError};

/// Holds the request of each admitted chain, named by its first key.
const REQUESTS_DIRECTORY: &str = "operator/requests";
/// Holds an empty file for each replaced credential of a member's replica.
const RETIRED_CREDENTIALS_DIRECTORY: &str = "operator/retired-credentials";

impl Deployment {
    fn get_saved_request_path(&self, first_key: PublicKey) -> PathBuf {
        self.get_root().join(REQUESTS_DIRECTORY).join(format!("{first_key}.toml"))
    }

    fn get_retirement_path(&self, credential: PublicKey) -> PathBuf {
        self.get_root().join(RETIRED_CREDENTIALS_DIRECTORY).join(credential.to_string())
    }

    /// Requires that `credential` is not current. Earlier releases saved only the admitted request.
    fn is_retired_credential(
        &self,
        first_key: PublicKey,
        credential: PublicKey,
    ) -> Result<bool, DeploymentError> {
        let exists = |path: &Path| path.try_exists().with_path("read", path);
        let request_path = self.get_saved_request_path(first_key);
        let is_admitted = |request: AdmissionRequest| {
            request.replicas.iter().any(|replica| replica.credential == credential)
        };
        Ok(exists(&self.get_retirement_path(credential))?
            || (exists(&request_path)? && is_admitted(AdmissionRequest::read(&request_path)?)))
    }

    /// That of an admitted chain follows from its request.
    pub(crate) fn read_chain_genesis(
        &self,
        chain: ChainId,
        registry: &Registry,
    ) -> Result<ChainGenesis, DeploymentError> {
        if chain.0 < self.get_chain_count() {
            let path = self.get_root().join(get_chain_genesis_file(chain));
            return Ok(CHAIN_GENESIS.read(&path, Some(self.get_network_id()))?.1);
        }
        let genesis = self.read_saved_request(chain, registry)?.build_chain_genesis(chain);
        genesis.ok_or_else(|| refuse_change(format!("chain {chain} runs other software")))
    }

    fn read_saved_request(
        &self,
        chain: ChainId,
        registry: &Registry,
    ) -> Result<AdmissionRequest, DeploymentError> {
        let first_key = registry.list_keys(KeyHolder::Chain(chain)).first().copied();
        let first_key =
            first_key.ok_or_else(|| refuse_change(RegistryError::UnknownChain(chain)))?;
        Ok(AdmissionRequest::read(&self.get_saved_request_path(first_key))?)
    }
}

impl RegistryAdmin {
    fn get_chain(&self, chain: ChainId) -> Result<&ChainRecord, DeploymentError> {
        self.registry
            .get_chain(chain)
            .ok_or_else(|| refuse_change(RegistryError::UnknownChain(chain)))
    }

    pub async fn set_chain_active(
        &mut self,
        chain: ChainId,
        is_active: bool,
    ) -> Result<(), DeploymentError> {
        if self.get_chain(chain)?.is_active == is_active {
            return Ok(());
        }
        self.submit_change(RegistryChange::SetChainActive { chain, is_active }).await
    }

    pub async fn close_chain(&mut self, chain: ChainId) -> Result<(), DeploymentError> {
        while !self.get_chain(chain)?.is_closed {
            self.submit_change(RegistryChange::SetChainActive { chain, is_active: false }).await?;
        }
        Ok(())
    }

    pub async fn set_chain_draining(
        &mut self,
        chain: ChainId,
        successor: Option<ChainId>,
        is_draining: bool,
    ) -> Result<(), DeploymentError> {
        if (self.get_chain(chain)?.is_draining, self.registry.find_chain_successor(chain))
            == (is_draining, successor)
        {
            return Ok(());
        }
        let change = RegistryChange::SetChainDraining { chain, successor, is_draining };
        self.check_change(&change)?;
        self.submit_change(change).await
    }

    /// Fails unless `chain` is retired, or can be.
    pub fn check_retirement(&self, chain: ChainId) -> Result<(), DeploymentError> {
        match self.registry.is_chain_retired(chain) {
            true => Ok(()),
            false => self.check_change(&RegistryChange::RetireChain { chain }),
        }
    }

    pub async fn retire_chain(&mut self, chain: ChainId) -> Result<(), DeploymentError> {
        if self.registry.is_chain_retired(chain) {
            return Ok(());
        }
        self.submit_change(RegistryChange::RetireChain { chain }).await
    }

    /// Lists the chains that have protocol version 1, except those that run other software.
    pub fn list_upgradable_chains(&self) -> Result<Vec<ChainId>, DeploymentError> {
        let (deployment, registry, mut chains) = (&self.deployment, &self.registry, Vec::new());
        for chain in (0..registry.get_chain_count()).map(ChainId) {
            if !registry.is_chain_upgraded(chain)
                && !registry.lacks_replicas(chain)
                && (chain.0 < deployment.get_chain_count()
                    || deployment.read_saved_request(chain, registry)?.ledger_hash.is_none())
            {
                chains.push(chain);
            }
        }
        Ok(chains)
    }

    /// Raises those of `chains` that have protocol version 1 to version 2.
    pub async fn upgrade_chains(&mut self, chains: &[ChainId]) -> Result<(), DeploymentError> {
        chains.iter().try_for_each(|chain| self.get_chain(*chain).map(drop))?;
        let mut chains = chains.to_vec();
        chains.retain(|chain| !self.registry.is_chain_upgraded(*chain));
        chains.sort_unstable();
        chains.dedup();
        if chains.is_empty() {
            return Ok(());
        }
        self.submit_change(RegistryChange::UpgradeChains { chains }).await
    }

    /// `None` keeps the chain's `burst_seconds`.
    pub async fn set_chain_quota(
        &mut self,
        chain: ChainId,
        exits_per_second: u32,
        burst_seconds: Option<u32>,
    ) -> Result<(), DeploymentError> {
        let current = self.get_chain(chain)?.quota;
        let quota = Quota {
            exits_per_second,
            burst_seconds: burst_seconds.unwrap_or(current.burst_seconds),
        };
        if quota == current {
            return Ok(());
        }
        self.submit_change(RegistryChange::SetChainQuota { chain, quota }).await
    }

    /// Returns the chain's id. A request that has been admitted before gets the same id.
    pub async fn admit_chain(
        &mut self,
        request: &AdmissionRequest,
        quota: Quota,
    ) -> Result<ChainId, DeploymentError> {
        let saved_path = self.deployment.get_saved_request_path(request.key);
        let admitted = self.find_first_key(request);
        let chain = admitted.unwrap_or(ChainId(self.registry.get_chain_count()));
        let mut records = request.build_records(chain, FIRST_INCARNATION);
        // Anyone can copy a public key, so it alone must not yield the records of its chain.
        let is_repeated = admitted.is_some()
            && AdmissionRequest::read(&saved_path).is_ok_and(|saved| saved == *request);
        if !is_repeated {
            self.check_key_is_unused(request.key)?;
            records.iter().try_for_each(|record| self.check_record_is_distinct(record))?;
            create_directory(get_parent(&saved_path))?;
            request.write(&saved_path)?;
            let (key, ledger_hash) = (request.key, request.compute_ledger_hash(chain));
            let has_replicas = !request.replicas.is_empty();
            self.submit_change(RegistryChange::AdmitChain {
                key,
                quota,
                ledger_hash,
                has_replicas,
            })
            .await?;
        }
        // Only now is the id certain to be this member's.
        records.retain(|record| self.deployment.get_record(record.node).is_err());
        self.issue_records(records)?;
        Ok(chain)
    }

    fn find_first_key(&self, request: &AdmissionRequest) -> Option<ChainId> {
        let mut chains = (0..self.registry.get_chain_count()).map(ChainId);
        chains.find(|chain| self.registry.list_keys(KeyHolder::Chain(*chain))[0] == request.key)
    }

    /// Issues a record with a higher incarnation for the replica of `chain` that `request` changes.
    pub fn replace_replica(
        &mut self,
        chain: ChainId,
        request: &AdmissionRequest,
    ) -> Result<(), DeploymentError> {
        let is_member = self.get_chain(chain)?.admitted_version > RegistryVersion(0);
        if !is_member || self.find_first_key(request) != Some(chain) {
            return Err(refuse_change(format!(
                "chain {chain} was not admitted with key {}",
                request.key
            )));
        }
        let mut replacements = Vec::new();
        for record in request.build_records(chain, FIRST_INCARNATION) {
            let current = self.deployment.get_record(record.node)?.record;
            let incarnation = current.incarnation;
            // The operator moves the replicas that it hosts, without the member's request.
            let is_hosted = self.deployment.get_host_name(record.node).is_some();
            if is_hosted || (NodeRecord { incarnation, ..record.clone() }) == current {
                continue;
            }
            if record.credential == current.credential {
                return Err(refuse_change(format!(
                    "the replacement of {} needs a new credential",
                    record.node
                )));
            }
            if self.deployment.is_retired_credential(request.key, record.credential)? {
                return Err(refuse_change(format!(
                    "the request names a credential of {} that has been replaced; use the member's \
                     latest request",
                    record.node
                )));
            }
            self.check_record_is_distinct(&record)?;
            let incarnation =
                current.compute_next_incarnation(self.registry.get_operator_key_index());
            replacements.push(NodeRecord { incarnation, ..record });
        }
        if replacements.len() > 1 {
            return Err(refuse_change(format!(
                "the request replaces {} replicas, but a chain can lose only one disk at a time",
                replacements.len()
            )));
        }
        for record in &replacements {
            let retired = self.deployment.get_record(record.node)?.record.credential;
            let path = self.deployment.get_retirement_path(retired);
            create_directory(get_parent(&path))?;
            replace_file(&path, &[], PUBLIC_MODE)?;
        }
        self.issue_records(replacements)
    }

    /// Returns the public data that the member of `chain` needs.
    pub fn build_admission(&self, chain: ChainId) -> Admission {
        Admission {
            chain,
            genesis: self.deployment.get_genesis().clone(),
            registry_entries: self.registry.get_entries_after(RegistryVersion(0)).to_vec(),
            node_records: self.deployment.list_records(),
        }
    }
}
