//! Adds a signing key to the nodes of a chain, a checker or the aggregator, ahead of a rotation.

use std::path::Path;

use buttonwood_protocol::{KeyHolder, NodeId, PublicKey, SecretKey};

use crate::admin::refuse_change;
use crate::config::edit_config_text;
use crate::files::{SECRET_MODE, encode_key, replace_file};
use crate::generate::generate_key;
use crate::{Deployment, DeploymentError, NodeConfig, read_key_file};

/// An interruption leaves no file or a complete one.
pub(crate) fn read_or_create_key_file(path: &Path) -> Result<SecretKey, DeploymentError> {
    if !path.exists() {
        replace_file(path, &encode_key(&generate_key()), SECRET_MODE)?;
    }
    Ok(read_key_file(path)?)
}

impl Deployment {
    /// Copies the key in `key_file`, which is generated if it does not exist, to each node of `holder`
    /// in this directory, and adds it to their `signing_key_files`. Returns the key and the nodes.
    pub fn add_signing_key(
        &self,
        holder: KeyHolder,
        key_file: &Path,
    ) -> Result<(PublicKey, Vec<NodeId>), DeploymentError> {
        let mut nodes = Vec::from_iter(self.list_records().iter().map(|signed| signed.record.node));
        nodes.retain(|node| {
            node.get_key_holder() == Some(holder) && self.get_config_path(*node).exists()
        });
        if nodes.is_empty() {
            return Err(refuse_change(format!(
                "{} holds no node of {holder}",
                self.get_root().display()
            )));
        }
        let key = read_or_create_key_file(key_file)?;
        let name = format!("signing-{}.key", key.get_public_key());
        for node in &nodes {
            let config_path = self.get_config_path(*node);
            let files = NodeConfig::read(&config_path)?.signing_key_files;
            replace_file(&config_path.with_file_name(&name), &encode_key(&key), SECRET_MODE)?;
            if !files.iter().any(|file| file == Path::new(&name)) {
                edit_config_text(&config_path, |document| {
                    let files = document["signing_key_files"].as_array_mut();
                    files.expect("the configuration is valid").push(&name);
                })?;
            }
        }
        Ok((key.get_public_key(), nodes))
    }
}
