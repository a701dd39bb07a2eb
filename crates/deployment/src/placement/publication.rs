//! Publishes the bundles. A supervisor sees only published files, and so no half-written change.

use std::path::PathBuf;

use buttonwood_protocol::NodeId;
use buttonwood_runtime::Host;

use super::PlacementEditor;
use crate::files::{PUBLISHED_BUNDLE, SECRET_MODE, create_directory, get_parent, replace_file};
use crate::membership_files::{DROPPED_ENTRIES_FILE, LEARNED_FILE};
use crate::{
    BundleContents, Deployment, DeploymentError, Enrollment, Files, LayoutVersion, OldData, layout,
    read_files,
};

pub(super) fn get_published_path(deployment: &Deployment, supervisor: NodeId) -> PathBuf {
    deployment.get_root().join(format!("operator/published/{supervisor}.bin"))
}

/// Returns `None` for a supervisor that has no bundle yet, or no longer.
pub(super) fn read_published(
    deployment: &Deployment,
    supervisor: NodeId,
) -> Result<Option<(LayoutVersion, BundleContents)>, DeploymentError> {
    let path = get_published_path(deployment, supervisor);
    let read =
        path.exists().then(|| PUBLISHED_BUNDLE.read(&path, Some(deployment.get_network_id())));
    Ok(read.transpose()?.map(|(_, published)| published))
}

/// Returns whether a node writes `name`, in case it has been run from the deployment's own directory.
pub(super) fn is_node_state(name: &str) -> bool {
    [layout::DATA_DIRECTORY, LEARNED_FILE, DROPPED_ENTRIES_FILE].contains(&name)
        || name.starts_with(layout::LOG_FILE)
}

impl PlacementEditor {
    pub(super) fn read_network_files(&self) -> Result<Files, DeploymentError> {
        read_files(&self.deployment.get_root().join(layout::NETWORK_DIRECTORY), |name| {
            name.starts_with("chain-")
        })
    }

    /// Publishes each bundle that has changed, under one new version. `stopped_nodes` exit and keep
    /// their data. That is not saved, so the next publication starts them again.
    pub(super) fn publish_bundles(
        &mut self,
        stopped_nodes: &[NodeId],
    ) -> Result<(), DeploymentError> {
        let (network_files, mut changes) = (self.read_network_files()?, Vec::new());
        let withheld_replicas = &self.placement.withheld_replicas;
        let unreleased_replicas = withheld_replicas - &self.released_replicas;
        let (network, registry) =
            (self.deployment.get_network_id(), self.deployment.read_registry()?);
        for (host, &supervisor) in &self.placement.supervisors {
            let mut contents = BundleContents {
                network_files: network_files.clone(),
                ..BundleContents::default()
            };
            let directories = [
                (layout::NODES_DIRECTORY, &mut contents.nodes),
                (layout::INCOMING_DIRECTORY, &mut contents.incoming_replicas),
            ];
            for (name, nodes) in directories {
                let directory = self.deployment.get_bundle_directory(host).join(name);
                if directory.exists() {
                    for node in layout::list_node_directories(&directory)? {
                        nodes.insert(
                            node,
                            read_files(&directory.join(node.to_string()), is_node_state)?,
                        );
                    }
                }
            }
            for (node, files) in &mut contents.nodes {
                let leaders = &self.placement.preferred_leaders;
                if let Some(index) = node.get_chain().and_then(|chain| leaders.get(&chain)) {
                    let text = index.map_or_else(String::new, |index| format!("{index}\n"));
                    files.insert(layout::PREFERRED_LEADER_FILE.to_owned(), text.into_bytes());
                }
            }
            contents.removed_nodes =
                self.placement.removed_nodes.get(host).cloned().unwrap_or_default();
            contents.removed_nodes.retain(|node, _| {
                !contents.nodes.contains_key(node)
                    && !contents.incoming_replicas.contains_key(node)
                    && !withheld_replicas.contains(node)
            });
            contents.nodes.retain(|node, _| !unreleased_replicas.contains(node));
            for node in stopped_nodes {
                if contents.nodes.remove(node).is_some() {
                    contents.removed_nodes.insert(*node, OldData::Keep);
                }
            }
            let bundle = self.deployment.get_bundle_directory(host);
            let published = read_published(&self.deployment, supervisor)?;
            // A node that started with the record of a replacement would fence the old process.
            if let Some((_, published)) = &published
                && !unreleased_replicas.is_empty()
            {
                let mut earlier_records = published.decode_records(network)?;
                earlier_records.retain(|signed| {
                    unreleased_replicas.contains(&signed.record.node)
                        && signed.is_signed_by_current_key(&registry)
                });
                contents.withhold_records(earlier_records, network)?;
            }
            match published {
                Some((version, published)) if published == contents => {
                    Enrollment::write_version(&bundle, version)?;
                }
                _ => changes.push((
                    get_published_path(&self.deployment, supervisor),
                    bundle,
                    contents,
                )),
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        let tag = Host::real().get_random_u64();
        self.placement.version_tags.push(tag);
        self.save_placement()?;
        let version = LayoutVersion { number: self.placement.version_tags.len() as u64, tag };
        changes.into_iter().try_for_each(|(path, bundle, contents)| {
            create_directory(get_parent(&path))?;
            let bytes = PUBLISHED_BUNDLE.encode(network, &(version, contents));
            replace_file(&path, &bytes, SECRET_MODE)?;
            Enrollment::write_version(&bundle, version)
        })
    }
}
