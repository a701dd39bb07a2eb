//! `slow_name_resolution`: gateways and relayers reach the target by a host name, whose look-up is
//! slow while a marker file exists.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;
use std::{fs, io};

use buttonwood_deployment::Deployment;
use buttonwood_protocol::NodeId;
use buttonwood_runtime::{Host, look_up_name};

use super::Injection;
use super::partition::resolve_node;
use super::selection::is_targeted;
use crate::trace::{Fault, FaultAction};

const LOOKUP_DELAY: Duration = Duration::from_secs(10);

/// That of the node in this process.
static MARKER_PATH: OnceLock<PathBuf> = OnceLock::new();

fn get_marker_path(config_path: &Path) -> PathBuf {
    config_path.with_extension("slow-names")
}

pub(super) fn is_resolving_node(node: NodeId) -> bool {
    matches!(node, NodeId::Gateway(_) | NodeId::Relayer(_))
}

/// Appends one byte to the marker file for each look-up that it delays.
fn look_up_slowly(address: &str) -> io::Result<Vec<SocketAddr>> {
    let path = MARKER_PATH.get().expect("create_host has set the path");
    if let Ok(mut marker) = fs::File::options().append(true).open(path) {
        io::Write::write_all(&mut marker, b".")?;
        std::thread::sleep(LOOKUP_DELAY);
    }
    look_up_name(address)
}

pub(super) fn create_host(config_path: &Path) -> Host {
    MARKER_PATH.get_or_init(|| get_marker_path(config_path));
    Host::with_name_lookup(look_up_slowly)
}

/// A proxy that is added later takes precedence.
pub(super) fn assign_host_names(deployment: &Deployment, faults: &[Fault]) -> anyhow::Result<()> {
    let nodes = deployment.list_nodes();
    for fault in faults.iter().filter(|fault| fault.action == FaultAction::SlowNameResolution) {
        let targets = nodes.iter().filter(|node| is_targeted(fault.target, **node));
        let overrides = Vec::from_iter(targets.map(|&node| {
            (node, resolve_node(deployment, node).1.replace("127.0.0.1", "localhost"))
        }));
        for &node in nodes.iter().filter(|node| is_resolving_node(**node)) {
            deployment
                .edit_config(node, |config| config.address_overrides.extend(overrides.clone()))?;
        }
    }
    Ok(())
}

impl Injection<'_> {
    pub(super) async fn slow_name_resolution(&self) -> anyhow::Result<()> {
        let deployment = self.cluster.get_deployment();
        let nodes = deployment.list_nodes().into_iter().filter(|node| is_resolving_node(*node));
        let paths =
            Vec::from_iter(nodes.map(|node| get_marker_path(&deployment.get_config_path(node))));
        paths.iter().try_for_each(|path| fs::write(path, ""))?;
        self.wait_for_duration().await;
        for path in paths {
            self.add_count("lookup_count", fs::metadata(&path)?.len());
            fs::remove_file(path)?;
        }
        Ok(())
    }
}
