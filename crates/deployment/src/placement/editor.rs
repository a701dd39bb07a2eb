//! [`PlacementEditor`]: the exclusive right to change where nodes run, and the hosts that it covers.

use std::collections::BTreeSet;
use std::fs::File;
use std::time::{Duration, Instant};

use buttonwood_node::FIRST_INCARNATION;
use buttonwood_protocol::{NodeId, NodeRecord, SecretKey, SignedNodeRecord};
use buttonwood_runtime::LockedFile;

use super::publication::get_published_path;
use super::{Hosting, Placement};
use crate::files::{
    create_directory, generate_key, lock_file, read_or_create_key_file, remove_path,
};
use crate::{
    Deployment, DeploymentError, Enrollment, HostAddresses, LayoutVersion, layout, write_files,
};

const LOCK_FILE: &str = "operator/placement.lock";
const CONTROLLER_KEY_FILE: &str = "operator/controller.key";
/// A running controller holds the lock for moments.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct PlacementEditor {
    pub(super) deployment: Deployment,
    pub(super) placement: Placement,
    /// Those of [`Placement::withheld_replicas`] that are published. It is not saved.
    pub(super) released_replicas: BTreeSet<NodeId>,
    _lock: LockedFile,
}

/// Enrolls the hosts of a new network with its controller.
pub(crate) fn initialize_placement(
    deployment: &Deployment,
    hosting: Hosting,
) -> Result<(), DeploymentError> {
    let mut editor = PlacementEditor::open(deployment)?;
    editor.placement.hosting = hosting;
    editor.enroll_hosts()?;
    editor.renew_standbys()
}

/// Returns the controller's key, which signs only the records of the bundle service, and its record.
pub(super) fn read_controller_identity(
    deployment: &Deployment,
    placement: &Placement,
) -> Result<(SecretKey, SignedNodeRecord), DeploymentError> {
    let key = read_or_create_key_file(&deployment.get_root().join(CONTROLLER_KEY_FILE))?;
    let record = build_record(NodeId::Operator, &placement.hosting.controller_address, &key);
    let signed = record.sign(deployment.get_network_id(), &key);
    Ok((key, signed))
}

fn build_record(node: NodeId, address: &str, credential: &SecretKey) -> NodeRecord {
    let (address, credential) = (address.to_owned(), credential.get_public_key());
    NodeRecord { node, incarnation: FIRST_INCARNATION, address, public_address: None, credential }
}

impl PlacementEditor {
    /// Fails with [`DeploymentError::Locked`] while another command has the right.
    pub fn try_open(deployment: &Deployment) -> Result<Self, DeploymentError> {
        let path = deployment.get_root().join(LOCK_FILE);
        let lock = lock_file(File::create(&path), &path)?;
        let deployment = Deployment::open(deployment.get_root())?;
        Ok(Self {
            placement: Placement::read(&deployment)?.unwrap_or_default(),
            deployment,
            released_replicas: BTreeSet::new(),
            _lock: lock,
        })
    }

    /// Also completes what a crash has interrupted. The caller holds the deployment's lock. It blocks.
    pub fn open(deployment: &Deployment) -> Result<Self, DeploymentError> {
        let started_at = Instant::now();
        let mut editor = loop {
            match Self::try_open(deployment) {
                Err(DeploymentError::Locked(_)) if started_at.elapsed() < LOCK_TIMEOUT => {
                    std::thread::sleep(LOCK_RETRY_INTERVAL);
                }
                result => break result?,
            }
        };
        editor.complete_switches()?;
        Ok(editor)
    }

    /// As [`Self::open`], but returns `None` for a deployment without a controller.
    pub fn open_existing(deployment: &Deployment) -> Result<Option<Self>, DeploymentError> {
        Placement::read(deployment)?.map(|_| Self::open(deployment)).transpose()
    }

    /// Takes the lock that a change of the records needs.
    pub(super) fn lock_deployment(&mut self) -> Result<LockedFile, DeploymentError> {
        let (deployment, lock) = self.deployment.lock_and_reopen()?;
        self.deployment = deployment;
        Ok(lock)
    }

    pub(super) fn unlock(self) -> (Deployment, Placement) {
        (self.deployment, self.placement)
    }

    pub(super) fn save_placement(&self) -> Result<(), DeploymentError> {
        self.placement.write(&self.deployment)
    }

    /// After a change of the bundles' directories or the records.
    pub(super) fn reopen_deployment(&mut self) -> Result<(), DeploymentError> {
        self.deployment = Deployment::open(self.deployment.get_root())?;
        Ok(())
    }

    /// Gives each host of the topology a bundle, and each bundle a credential for the controller.
    pub(super) fn enroll_hosts(&mut self) -> Result<(), DeploymentError> {
        let network_files = self.read_network_files()?;
        for host in &self.placement.hosting.hosts {
            let bundle = self.deployment.get_bundle_directory(&host.name);
            write_files(&bundle.join(layout::NETWORK_DIRECTORY), &network_files)?;
            create_directory(&bundle.join(layout::NODES_DIRECTORY))?;
        }
        self.reopen_deployment()?;
        let Placement { supervisors, next_supervisor_index, .. } = &mut self.placement;
        for host in self.deployment.list_hosts() {
            supervisors.entry(host).or_insert_with(|| {
                *next_supervisor_index += 1;
                NodeId::Supervisor(*next_supervisor_index - 1)
            });
        }
        self.save_placement()?;
        let (key, controller) = read_controller_identity(&self.deployment, &self.placement)?;
        for host in self.deployment.list_hosts() {
            let (bundle, node) =
                (self.deployment.get_bundle_directory(&host), self.placement.supervisors[&host]);
            let is_current = |found: &Enrollment| {
                found.controller == controller && found.supervisor.record.node == node
            };
            if !Enrollment::read(&bundle)?.is_some_and(|(_, found)| is_current(&found)) {
                let (network, credential) = (self.deployment.get_network_id(), generate_key());
                let enrollment = Enrollment {
                    controller: controller.clone(),
                    supervisor: build_record(node, "", &credential).sign(network, &key),
                    credential_seed: credential.get_seed(),
                    version: LayoutVersion::default(),
                };
                enrollment.write(&bundle, network)?;
            }
        }
        Ok(())
    }

    /// From then on, the machine that has the bundle of `host` gets nothing from the controller. Its
    /// removed nodes stay listed, because it still has their directories if it is added again.
    pub fn revoke_enrollment(&mut self, host: &str) -> Result<(), DeploymentError> {
        if let Some(supervisor) = self.placement.supervisors.remove(host) {
            remove_path(&get_published_path(&self.deployment, supervisor))?;
        }
        self.placement.retired_ports.remove(host);
        self.save_placement()
    }

    /// Follows the replacement of a host's machine, whose bundle has been renamed.
    pub fn enroll_replacement(
        &mut self,
        old_host: &str,
        new_host: &str,
        addresses: &HostAddresses,
    ) -> Result<(), DeploymentError> {
        if let Some(host) =
            self.placement.hosting.hosts.iter_mut().find(|host| host.name == old_host)
        {
            host.name = new_host.to_owned();
            HostAddresses {
                address: host.address,
                public_address: host.public_address,
                listen_address: host.listen_address,
            } = addresses.clone();
        }
        // They have the old machine's addresses.
        let standbys = &mut self.placement.standbys;
        standbys.retain(|_, standbys| standbys.iter().all(|standby| standby.host != old_host));
        self.enroll_hosts()?;
        self.renew_standbys()
    }
}
