//! A replica's real backup, and its import onto a simulated disk.

use std::sync::Arc;

use buttonwood_deployment::LoadedNode;
use buttonwood_protocol::NodeId;
use buttonwood_replication::{BackupChunk, BackupStream, import_backup};
use buttonwood_runtime::Host;
use buttonwood_runtime::simulation::SimulatedDisk;
use buttonwood_storage::DataDirectory;
use buttonwood_transport::Endpoint;

pub(crate) async fn fetch_backup(
    endpoint: &Endpoint,
    node: NodeId,
) -> Result<Vec<BackupChunk>, String> {
    let (mut stream, mut chunks) = (BackupStream::open(endpoint, node, None).await?, Vec::new());
    while chunks.last().and_then(BackupChunk::get_last_index).is_none() {
        chunks.push(stream.receive_chunk(0).await?);
    }
    Ok(chunks)
}

/// Returns a disk on which `node` starts from `chunks`, and its data directory, which is locked.
pub(crate) async fn import_onto_disk(
    node: &LoadedNode,
    chunks: Vec<BackupChunk>,
) -> Result<(SimulatedDisk, DataDirectory), String> {
    let (disk, mut chunks) = (SimulatedDisk::default(), chunks.into_iter());
    let host = Host::real().with_file_system(Arc::new(disk.clone()));
    let directory = node.open_data_directory(&host).map_err(|error| error.to_string())?;
    import_backup(&directory, || chunks.next().ok_or_else(|| "no chunk is left".to_owned()))
        .await?;
    Ok((disk, directory))
}
