//! Compares a layout with the data on its host, which an outdated controller cannot know.

use std::collections::BTreeMap;
use std::path::Path;

use buttonwood_protocol::{NetworkId, NodeId, NodeRecord, SignedNodeRecord};
use buttonwood_server::error::refuse_change;
use buttonwood_server::files::NODE_RECORDS;
use buttonwood_server::{DeploymentError, layout};

use crate::{BundleContents, NodeRunner};

fn decode_records(
    contents: &BundleContents,
    network: NetworkId,
) -> Result<BTreeMap<NodeId, NodeRecord>, DeploymentError> {
    let path = Path::new(layout::NODE_RECORDS_FILE);
    let bytes = path.file_name().and_then(|name| contents.network_files.get(name.to_str()?));
    let (_, records): (_, Vec<SignedNodeRecord>) =
        NODE_RECORDS.decode(path, bytes.map_or(&[], Vec::as_slice), Some(network))?;
    Ok(records.into_iter().map(|signed| (signed.record.node, signed.record)).collect())
}

/// Refuses `contents` if a replica that they or `bundle` name has run on this host with a record that
/// fences the one in `contents`.
pub(crate) async fn check_layout_is_current(
    runner: &impl NodeRunner,
    bundle: &Path,
    network: NetworkId,
    contents: &BundleContents,
) -> Result<(), DeploymentError> {
    let records = decode_records(contents, network)?;
    let mut nodes = layout::list_node_directories(&bundle.join(layout::NODES_DIRECTORY))?;
    nodes.extend(contents.nodes.keys().chain(contents.incoming_replicas.keys()));
    nodes.extend(contents.removed_nodes.keys());
    for node in nodes {
        if let Some(saved) = runner.read_saved_record(node).await
            && records
                .get(&node)
                .is_none_or(|record| saved.fences_process(record.incarnation, record.credential))
        {
            return Err(refuse_change(format!(
                "the layout lacks the record of incarnation {} of {node}, whose data is on this host; \
                 the controller runs on an older or a second copy of the deployment",
                saved.incarnation
            )));
        }
    }
    Ok(())
}
