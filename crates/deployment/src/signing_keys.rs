//! Adds a signing key to the nodes of a chain, a checker or the aggregator, ahead of a rotation.

use std::path::Path;

use buttonwood_protocol::{KeyHolder, NodeId, PublicKey};

use crate::config::edit_config_text;
use crate::error::refuse_change;
use crate::files::{read_or_create_key_file, replace_key_file};
use crate::layout::get_added_key_file;
use crate::{Deployment, DeploymentError, NodeConfig};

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
        let name = get_added_key_file(key.get_public_key());
        for node in &nodes {
            let config_path = self.get_config_path(*node);
            let files = NodeConfig::read(&config_path)?.signing_key_files;
            replace_key_file(&config_path.with_file_name(&name), &key)?;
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
