//! The program of a simulated machine: starts a node from its files, as `buttonwood node` does.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use buttonwood_deployment::{LoadedNode, RunningRole, start_role, watch_preferred_leader};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{NodeId, SignedNodeRecord};
use buttonwood_runtime::Host;
use buttonwood_runtime::simulation::SimulatedObjectStore;
use futures::stream;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// On the simulated disk.
pub(crate) const STATE_DIRECTORY: &str = "/";
pub(crate) const DATA_DIRECTORY: &str = "/data";

/// Which release each node's next process runs.
#[derive(Default)]
pub(crate) struct Rollout {
    pub upgraded_nodes: BTreeSet<NodeId>,
    /// Until then, the previous release must start on every disk.
    pub has_begun_finalization: bool,
}

#[derive(Clone)]
pub(crate) struct NodeProgram {
    pub record: SignedNodeRecord,
    /// In the machine's copy of its bundle.
    pub config_path: PathBuf,
    pub object_store: Option<SimulatedObjectStore>,
    /// Asks the node for a planned stop.
    pub stop: Arc<Notify>,
    /// On a host with a controller: asks the node to read its preferred leader again.
    pub reload: Option<Arc<Notify>>,
    pub rollout: Arc<Mutex<Rollout>>,
}

impl NodeProgram {
    pub fn load_node(&self) -> LoadedNode {
        let node = LoadedNode::load_with_state(&self.config_path, Some(STATE_DIRECTORY.into()));
        node.unwrap_or_else(|error| panic!("cannot start: {error}"))
    }

    /// Starts only the node's endpoint and its membership sync, for a client that calls nodes.
    pub async fn start_endpoint(&self, host: Host) -> NodeContext {
        let node = self.load_node();
        let context = node.create_context(host).await.expect("each machine has its own address");
        node.start_membership_sync(&context, node.build_keyring());
        context
    }

    pub async fn run(self, host: Host) {
        let host =
            host.with_object_store(self.object_store.clone().map(|store| Arc::new(store) as _));
        let (node, id) = (self.load_node(), self.record.record.node);
        let is_upgraded = self.rollout.lock().upgraded_nodes.contains(&id);
        let host = if is_upgraded { host.with_next_version() } else { host };
        let path = node.get_preferred_leader_path();
        let role = start_role(node, host.clone(), tokio::runtime::Handle::current()).await;
        if role.as_ref().is_err_and(|error| error.to_string().contains("has format_version"))
            && !is_upgraded
            && self.rollout.lock().has_begun_finalization
        {
            tracing::info!("refusing a rollback after the finalization");
            self.rollout.lock().upgraded_nodes.insert(id);
            return;
        }
        let role = role.unwrap_or_else(|error| panic!("cannot start: {error}"));
        if let (RunningRole::Chain(chain), Some(reload)) = (&role, self.reload) {
            let changes = stream::unfold(reload, |reload| async move {
                reload.notified().await;
                Some(((), reload))
            });
            tokio::spawn(watch_preferred_leader(host.clone(), path, changes, chain.clone()));
        }
        tokio::select! {
            biased;
            () = self.stop.notified() => role.stop().await,
            () = host.wait_for_restart_request() => {}
        }
    }
}
