//! Compares a layout with the data and the bundle on its host, which an outdated controller cannot know.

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
    let records = contents.decode_records(network)?.into_iter();
    let records = records.chain(contents.decode_withheld_records(network)?);
    Ok(records.map(|signed| (signed.record.node, signed.record)).collect())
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
        if let Some(saved) = runner.read_saved_record(node).await {
            check_record(&records, &saved, "whose data is on this host")?;
        }
    }
    Ok(())
}

/// For a `bundle` without a layout version: refuses `contents` if they lack one of its records, and have
/// no later one.
pub(crate) fn check_layout_follows_bundle(
    bundle: &Path,
    network: NetworkId,
    contents: &BundleContents,
) -> Result<(), DeploymentError> {
    let records = decode_records(contents, network)?;
    let (_, installed): (_, Vec<SignedNodeRecord>) =
        NODE_RECORDS.read(&bundle.join(layout::NODE_RECORDS_FILE), Some(network))?;
    installed.iter().try_for_each(|signed| {
        check_record(&records, &signed.record, "which this host's bundle has")
    })
}

fn check_record(
    records: &BTreeMap<NodeId, NodeRecord>,
    known: &NodeRecord,
    origin: &str,
) -> Result<(), DeploymentError> {
    let NodeRecord { node, incarnation, .. } = known;
    if records
        .get(node)
        .is_none_or(|record| known.fences_process(record.incarnation, record.credential))
    {
        return Err(refuse_change(format!(
            "the layout lacks the record of incarnation {incarnation} of {node}, {origin}; the controller \
             runs on an older or a second copy of the deployment"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::SecretKey;

    use super::*;
    use crate::write_files;

    #[test]
    fn a_layout_with_an_earlier_record_than_the_bundles_is_refused() {
        let (network, key) = (NetworkId([1; 32]), SecretKey::from_seed([2; 32]));
        let build_contents = |incarnation| {
            let record = NodeRecord {
                node: NodeId::Gateway(0),
                incarnation,
                address: String::new(),
                public_address: None,
                credential: key.get_public_key(),
            };
            let bytes = NODE_RECORDS.encode(network, &vec![record.sign(network, &key)]);
            let network_files = [("node-records.bin".to_owned(), bytes)].into();
            BundleContents { network_files, ..BundleContents::default() }
        };
        let bundle = tempfile::tempdir().unwrap();
        write_files(
            &bundle.path().join(layout::NETWORK_DIRECTORY),
            &build_contents(2).network_files,
        )
        .unwrap();
        let is_accepted = |incarnation| {
            check_layout_follows_bundle(bundle.path(), network, &build_contents(incarnation))
                .is_ok()
        };
        assert_eq!([1, 2, 3].map(is_accepted), [false, true, true]);
    }
}
