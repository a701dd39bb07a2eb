//! Rotates the operator's key together with its credential.
//!
//! Both new secrets are durable before the registry names the key. Their files stay until everything
//! else is written, so whichever command runs next completes an interrupted rotation.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use buttonwood_node::{PushScope, pull_registry_entries};
use buttonwood_protocol::{
    NodeId, NodeRecord, RegistryChange, RegistryEntry, RegistryVersion, SecretKey, SignedNodeRecord,
};
use buttonwood_runtime::Host;
use buttonwood_transport::{Directory, Endpoint};
use futures::{StreamExt, stream};
use rayon::prelude::*;

use super::{PushConnections, RegistryAdmin};
use crate::error::{IoContext, refuse_change};
use crate::files::{
    PUBLIC_MODE, generate_key, is_file_present, read_or_create_key_file, replace_file,
    replace_key_file, sync_parent_directory,
};
use crate::layout::{OPERATOR_CREDENTIAL_FILE, OPERATOR_KEY_FILE};
use crate::loaded_node::create_endpoint;
use crate::placement::PlacementEditor;
use crate::{Deployment, DeploymentError, read_key_file, read_text_file};

/// Written second and removed first.
const NEXT_KEY_FILE: &str = "operator/next-operator.key";
const NEXT_CREDENTIAL_FILE: &str = "operator/next-credential.key";
/// Holds the version of the last rotation that a command has sent, in decimal.
const SENT_VERSION_FILE: &str = "operator/last-sent-version";
const MAX_CONCURRENT_PULLS: usize = 128;

struct NextIdentity {
    key: SecretKey,
    key_index: usize,
    credential: SecretKey,
    record: SignedNodeRecord,
}

impl RegistryAdmin {
    pub async fn rotate_operator_key(&mut self) -> Result<(), DeploymentError> {
        if self.has_rotated_operator_key {
            return Ok(());
        }
        self.withheld_replicas.clear();
        // It calls every node five times.
        self.push_connections = PushConnections::keep_open();
        // Afterwards nodes accept a record of the old key only from an aggregator replica.
        self.publish().await;
        if !is_file_present(&self.get_path(NEXT_KEY_FILE))? {
            replace_key_file(&self.get_path(NEXT_CREDENTIAL_FILE), &generate_key())?;
        }
        let key = read_or_create_key_file(&self.get_path(NEXT_KEY_FILE))?;
        self.push_next_signatures(&key).await;
        self.submit_change(RegistryChange::RotateOperatorKey { key: key.get_public_key() }).await
    }

    /// Lets each node's TLS certificate stay valid if the command is interrupted after the commit.
    async fn push_next_signatures(&self, next_key: &SecretKey) {
        let records = self.deployment.list_records().into_iter().map(|signed| signed.record);
        // The next key must never vouch for the credential that it retires.
        let records = records.filter(|record| record.node != NodeId::Operator);
        let records = Directory::new(self.sign_records(records.collect(), next_key));
        self.push_to_nodes(self.list_all_nodes(), &records, PushScope::NextSignatures).await;
    }

    fn sign_records(&self, records: Vec<NodeRecord>, key: &SecretKey) -> Vec<SignedNodeRecord> {
        let network = self.registry.get_network();
        records.into_par_iter().map(|record| record.sign(network, key)).collect()
    }

    /// Completes an interrupted rotation if any reachable node knows of it. It does not need the
    /// aggregator, which may be waiting for a record that only the next key can sign.
    pub async fn complete_interrupted_rotation(
        deployment: &Deployment,
    ) -> Result<Deployment, DeploymentError> {
        if !is_file_present(&deployment.get_root().join(NEXT_KEY_FILE))? {
            return Ok(deployment.clone());
        }
        let mut admin = Self::open_offline(deployment, Duration::ZERO)?;
        // Only the nodes that know of the rotation accept the next identity.
        if let Some(endpoint) = &admin.create_next_endpoint()? {
            let digest = &admin.compute_digest();
            let pulls = stream::iter(admin.list_all_nodes())
                .map(|node| pull_registry_entries(endpoint, node, digest));
            let mut pulls = pulls.buffer_unordered(MAX_CONCURRENT_PULLS);
            let key_index = admin.registry.get_operator_key_index();
            while admin.registry.get_operator_key_index() == key_index
                && let Some(entries) = pulls.next().await
            {
                // A member may answer with anything.
                _ = admin.registry.apply_later_entries(&entries.unwrap_or_default());
            }
        }
        admin.deployment.write_registry(&admin.registry)?;
        admin.complete_operator_rotation().await?;
        Ok(admin.deployment)
    }

    /// Completes a rotation that was sent to an aggregator that has lost its data since. An unreachable
    /// node may hold that entry, which no recovery can replace. Signing it again gives the same bytes.
    pub(super) async fn adopt_pending_rotation(&mut self) -> Result<(), DeploymentError> {
        let Some(next) = self.read_next_identity()? else { return Ok(()) };
        let key = next.key.get_public_key();
        if key != self.registry.get_operator_key() && self.has_pending_rotation()? {
            let update = self.sign_change(RegistryChange::RotateOperatorKey { key })?;
            let entry = RegistryEntry { update, retirement: None };
            self.registry.apply_entry(entry).map_err(refuse_change)?;
            self.deployment.write_registry(&self.registry)?;
        }
        self.complete_operator_rotation().await
    }

    /// Must precede the sending of a rotation.
    pub(super) fn save_sent_version(
        &self,
        version: RegistryVersion,
    ) -> Result<(), DeploymentError> {
        let text = format!("{}\n", version.0);
        replace_file(&self.get_path(SENT_VERSION_FILE), text.as_bytes(), PUBLIC_MODE)
    }

    /// Returns whether a rotation has been sent whose version the known registry has not reached.
    fn has_pending_rotation(&self) -> Result<bool, DeploymentError> {
        let path = self.get_path(SENT_VERSION_FILE);
        if !is_file_present(&path)? {
            return Ok(false);
        }
        let sent_version: u32 = read_text_file(&path)?.trim().parse().map_err(|error| {
            refuse_change(format!("{} is not a registry version: {error}", path.display()))
        })?;
        Ok(sent_version > self.registry.get_version().0)
    }

    pub(super) fn get_path(&self, name: &str) -> PathBuf {
        self.deployment.get_root().join(name)
    }

    fn read_next_identity(&self) -> Result<Option<NextIdentity>, DeploymentError> {
        if !is_file_present(&self.get_path(NEXT_KEY_FILE))? {
            return Ok(None);
        }
        let key = read_key_file(&self.get_path(NEXT_KEY_FILE))?;
        let credential = read_key_file(&self.get_path(NEXT_CREDENTIAL_FILE))?;
        let is_current = key.get_public_key() == self.registry.get_operator_key();
        let key_index = self.registry.get_operator_key_index() + usize::from(!is_current);
        let mut record = self.deployment.get_record(NodeId::Operator)?.record;
        if record.credential != credential.get_public_key() {
            let incarnation = record.compute_next_incarnation(key_index);
            record = NodeRecord { incarnation, credential: credential.get_public_key(), ..record };
        }
        let record = record.sign(self.registry.get_network(), &key);
        Ok(Some(NextIdentity { key, key_index, credential, record }))
    }

    /// Returns the endpoint of the next identity, if a rotation has begun.
    pub(super) fn create_next_endpoint(&self) -> Result<Option<Endpoint>, DeploymentError> {
        Ok(self.read_next_identity()?.map(|NextIdentity { key, key_index, credential, record }| {
            let (genesis, records) =
                (self.deployment.get_genesis(), self.deployment.list_records());
            let endpoint = create_endpoint(Host::real(), genesis, record, credential, &records);
            endpoint.set_operator_key(key.get_public_key(), key_index);
            endpoint
        }))
    }

    /// Adopts the next identity, if the registry names its key.
    pub(super) async fn complete_operator_rotation(&mut self) -> Result<(), DeploymentError> {
        let is_current =
            |next: &NextIdentity| next.key.get_public_key() == self.registry.get_operator_key();
        let Some(next) = self.read_next_identity()?.filter(is_current) else { return Ok(()) };
        // Only the deployment's records are signed again.
        self.withheld_replicas.clear();
        // A node that does not know the new key yet accepts only the old credential.
        self.publish().await;
        let old_key = self.deployment.read_operator_key()?;
        if old_key.get_public_key() != next.key.get_public_key() {
            let name = format!("operator/retired-{}.key", old_key.get_public_key());
            replace_key_file(&self.get_path(&name), &old_key)?;
        }
        for (name, key) in
            [(OPERATOR_KEY_FILE, &next.key), (OPERATOR_CREDENTIAL_FILE, &next.credential)]
        {
            replace_key_file(&self.get_path(name), key)?;
        }
        self.deployment.insert_records(vec![next.record])?;
        // Nodes refuse a record of the retired key that they have not seen.
        if let Some(mut editor) = PlacementEditor::open_existing(&self.deployment)? {
            editor.renew_standbys()?;
            self.reopen_deployment()?;
        }
        // A client trusts a node's TLS certificate only under the current key.
        let records = self.deployment.list_records().into_iter().map(|signed| signed.record);
        self.deployment.insert_records(self.sign_records(records.collect(), &next.key))?;
        self.endpoint = self.create_next_endpoint()?.expect("the next identity was just read");
        self.push_connections.close_all();
        self.publish().await;
        for path in [NEXT_KEY_FILE, NEXT_CREDENTIAL_FILE].map(|name| self.get_path(name)) {
            fs::remove_file(&path).with_path("remove", &path)?;
            sync_parent_directory(&path)?;
        }
        self.has_rotated_operator_key = true;
        Ok(())
    }
}
