//! [`Placement`]: what a deployment with a controller keeps beside its bundles.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, NodeId, SignedNodeRecord};

use crate::files::{PLACEMENT, SECRET_MODE, replace_file};
use crate::{Deployment, DeploymentError, HostSpec, LayoutVersion, NodeAddresses, OldData};

const PLACEMENT_FILE: &str = "operator/placement.bin";

/// The part of a topology that can change.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hosting {
    pub controller_address: String,
    pub hosts: Vec<HostSpec>,
    pub chain_weights: Vec<u32>,
    /// The topology's `settings` table, as TOML.
    pub settings: String,
}

impl Hosting {
    /// Returns whether the topology's settings name every chain's preferred sequencer.
    pub fn pins_sequencers(&self) -> bool {
        let settings = self.settings.parse::<toml::Table>().unwrap_or_default();
        let replication = settings.get("chain").and_then(|chain| chain.get("replication"));
        replication.is_some_and(|table| table.get("preferred_leader").is_some())
    }
}

/// All that a node needs to run on a host. The operator signs it, so using it takes no signing key.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Assignment {
    pub host: String,
    pub signed: SignedNodeRecord,
    pub credential_seed: [u8; 32],
    pub addresses: NodeAddresses,
}

impl Assignment {
    pub fn get_node(&self) -> NodeId {
        self.signed.record.node
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Placement {
    pub hosting: Hosting,
    /// Set by a change of the hosts or weights, or by a rebuild, until `deploy apply` completes.
    pub needs_rebalancing: bool,
    /// The tag of each published version, from number 1.
    pub version_tags: Vec<u64>,
    /// By host name.
    pub supervisors: BTreeMap<String, NodeId>,
    pub next_supervisor_index: u32,
    /// By host name.
    pub removed_nodes: BTreeMap<String, BTreeMap<NodeId, OldData>>,
    /// The assignments that a crash may have left half written.
    pub pending_switches: Vec<Assignment>,
    /// Rebuilt replicas that their new hosts are not known to have installed. Each is published only
    /// while a running controller releases it, and until then its old process is not stopped.
    pub withheld_replicas: BTreeSet<NodeId>,
    /// By host name, the API ports of the nodes that have left it. Clients may still call them.
    pub retired_ports: BTreeMap<String, BTreeSet<u16>>,
    /// For each node, where it goes if its host dies, by ascending incarnation.
    pub standbys: BTreeMap<NodeId, Vec<Assignment>>,
    /// The highest that an assignment has had. Equal incarnations would not fence each other.
    pub last_incarnations: BTreeMap<NodeId, u64>,
    /// The replica indexes that the controller has chosen by load. `None` withdraws a choice.
    pub preferred_leaders: BTreeMap<ChainId, Option<u8>>,
    /// For each replica, the last incarnation whose credential another host has been given for a copy.
    pub copied_incarnations: BTreeMap<NodeId, u64>,
}

impl Placement {
    /// Returns `None` for a deployment without a controller.
    pub fn read(deployment: &Deployment) -> Result<Option<Self>, DeploymentError> {
        let path = deployment.get_root().join(PLACEMENT_FILE);
        Ok(PLACEMENT.read_if_present(&path, deployment.get_network_id())?)
    }

    pub fn write(&self, deployment: &Deployment) -> Result<(), DeploymentError> {
        let bytes = PLACEMENT.encode(deployment.get_network_id(), self);
        replace_file(&deployment.get_root().join(PLACEMENT_FILE), &bytes, SECRET_MODE)
    }

    pub fn find_host(&self, name: &str) -> Option<&HostSpec> {
        self.hosting.hosts.iter().find(|host| host.name == name)
    }

    /// A host has any other version only from a later or a second copy of the deployment.
    pub fn has_published(&self, version: LayoutVersion) -> bool {
        let index = version.number.checked_sub(1);
        index.is_none_or(|index| self.version_tags.get(index as usize) == Some(&version.tag))
    }

    pub fn release_old_data(&mut self, caught_up_nodes: &[NodeId]) {
        self.withheld_replicas.retain(|node| !caught_up_nodes.contains(node));
        let removed = self.removed_nodes.values_mut().flatten();
        removed
            .filter(|(node, _)| caught_up_nodes.contains(node))
            .for_each(|(_, old_data)| *old_data = OldData::Delete);
    }

    pub fn keeps_old_data(&self, host: &str, node: NodeId) -> bool {
        self.removed_nodes.get(host).and_then(|nodes| nodes.get(&node)) == Some(&OldData::Keep)
    }

    /// Lists the nodes whose old data is kept, because they have not caught up on their new host.
    pub fn list_moving_nodes(&self) -> Vec<NodeId> {
        let removed = self.removed_nodes.values().flatten();
        removed.filter(|(_, old_data)| **old_data == OldData::Keep).map(|(node, _)| *node).collect()
    }
}
