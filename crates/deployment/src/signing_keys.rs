//! Adds a signing key to the nodes of a chain, a checker or the aggregator, ahead of a rotation, and
//! signs with the key that a chain's nodes hold.

use std::fs;
use std::path::Path;

use buttonwood_protocol::{
    AuthorityReplacement, ChainId, CheckerId, KeyHolder, NodeId, PublicKey, Registry,
    RegistryError, Signature,
};

use crate::config::edit_config_text;
use crate::error::{IoContext, refuse_change};
use crate::files::{read_or_create_key_file, replace_key_file, sync_parent_directory};
use crate::layout::get_added_key_file;
use crate::placement::{Placement, PlacementEditor};
use crate::{Deployment, DeploymentError, NodeConfig, read_key_file};

/// Returns the party whose key `key` is or was.
pub(crate) fn find_key_holder(registry: &Registry, key: PublicKey) -> Option<KeyHolder> {
    let chains = (0..registry.get_chain_count()).map(ChainId).map(KeyHolder::Chain);
    let checkers = (0..=u16::MAX).take(registry.get_checkers().len());
    [KeyHolder::Operator, KeyHolder::Aggregator]
        .into_iter()
        .chain(chains)
        .chain(checkers.map(CheckerId).map(KeyHolder::Checker))
        .find(|holder| registry.list_keys(*holder).contains(&key))
}

impl Deployment {
    /// Copies the key in `key_file`, which is generated if it does not exist, to each node of `holder`
    /// in this directory, and adds it to their `signing_key_files`. Returns the key and the nodes.
    ///
    /// Unless `is_forced`, it refuses an existing aggregator key that no node lists. This directory may
    /// be a copy from before that key was used, and the key's lost checkpoints would verify again.
    pub fn add_signing_key(
        &self,
        holder: KeyHolder,
        key_file: &Path,
        is_forced: bool,
    ) -> Result<(PublicKey, Vec<NodeId>), DeploymentError> {
        // `deploy apply` and the controller rewrite and move the nodes' files.
        let locked = Placement::read(self)?.map(|_| self.lock_and_reopen()).transpose()?;
        let deployment = locked.as_ref().map_or(self, |(deployment, _)| deployment);
        // A recovery copies the bundles next, and the disaster may have killed the controller during a switch.
        if Placement::read(deployment)?.is_some_and(|it| !it.pending_switches.is_empty()) {
            drop(PlacementEditor::open(deployment)?);
            return Self::open(self.get_root())?.write_signing_key(holder, key_file, is_forced);
        }
        deployment.write_signing_key(holder, key_file, is_forced)
    }

    /// Signs with the chain's key in `registry`, which one of its replicas in this directory must hold.
    pub fn sign_authority_replacement(
        &self,
        registry: &Registry,
        replacement: AuthorityReplacement,
    ) -> Result<Signature, DeploymentError> {
        let chain = replacement.chain;
        let record = registry.get_chain(chain).ok_or(RegistryError::UnknownChain(chain));
        let public_key = record.map_err(refuse_change)?.key;
        for node in self.list_holder_nodes(KeyHolder::Chain(chain)) {
            let config_path = self.get_config_path(node);
            for file in NodeConfig::read(&config_path)?.signing_key_files {
                let key = read_key_file(&self.get_node_directory(node).join(file))?;
                if key.get_public_key() == public_key {
                    return Ok(replacement.sign(registry.get_network(), &key));
                }
            }
        }
        Err(refuse_change(format!(
            "{} does not hold the key of chain {chain}; its holder runs `buttonwood \
             sign-token-authority`, and the operator passes the result as --chain-signature",
            self.get_root().display()
        )))
    }

    /// Returns the nodes of `holder` whose files are in this directory.
    fn list_holder_nodes(&self, holder: KeyHolder) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.list_records().iter().map(|signed| signed.record.node));
        nodes.retain(|node| {
            node.get_key_holder() == Some(holder) && self.get_config_path(*node).exists()
        });
        nodes
    }

    /// The hosts of `holder` must not get the secret of another party, which may be about to use it.
    fn check_key_has_no_other_holder(
        &self,
        holder: KeyHolder,
        key: PublicKey,
    ) -> Result<(), DeploymentError> {
        let nodes = self.list_records().into_iter().map(|signed| signed.record.node);
        let holders = nodes
            .filter(|node| self.get_node_directory(*node).join(get_added_key_file(key)).exists())
            .filter_map(NodeId::get_key_holder);
        let mut holders = holders.chain(find_key_holder(&self.read_registry()?, key));
        holders.find(|other| *other != holder).map_or(Ok(()), |other| {
            Err(refuse_change(format!("key {key} belongs to {other}; name a new key file")))
        })
    }

    fn write_signing_key(
        &self,
        holder: KeyHolder,
        key_file: &Path,
        is_forced: bool,
    ) -> Result<(PublicKey, Vec<NodeId>), DeploymentError> {
        let nodes = self.list_holder_nodes(holder);
        if nodes.is_empty() {
            return Err(refuse_change(format!(
                "{} holds no node of {holder}",
                self.get_root().display()
            )));
        }
        // A generated key gets its name last, so that an interrupted command can be repeated.
        let (is_generated, partial_path) =
            (!key_file.exists(), key_file.with_added_extension("partial"));
        let key = read_or_create_key_file(if is_generated { &partial_path } else { key_file })?;
        self.check_key_has_no_other_holder(holder, key.get_public_key())?;
        let name = get_added_key_file(key.get_public_key());
        let mut listing_nodes = Vec::new();
        for node in &nodes {
            let files = NodeConfig::read(&self.get_config_path(*node))?.signing_key_files;
            listing_nodes.extend(files.iter().any(|file| file == Path::new(&name)).then_some(node));
        }
        if holder == KeyHolder::Aggregator
            && !is_generated
            && !is_forced
            && listing_nodes.is_empty()
        {
            return Err(refuse_change(format!(
                "{} exists and no node lists its key, so an earlier recovery may have used it; name \
                 a new file, or pass --force if that key has never signed a checkpoint",
                key_file.display()
            )));
        }
        for node in &nodes {
            let config_path = self.get_config_path(*node);
            replace_key_file(&config_path.with_file_name(&name), &key)?;
            if !listing_nodes.contains(&node) {
                edit_config_text(&config_path, |document| {
                    let files = document["signing_key_files"].as_array_mut();
                    files.expect("the configuration is valid").push(&name);
                })?;
            }
        }
        if is_generated {
            fs::rename(&partial_path, key_file).with_path("create", key_file)?;
            sync_parent_directory(key_file)?;
        }
        Ok((key.get_public_key(), nodes))
    }
}
