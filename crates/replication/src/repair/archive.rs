//! Replaces the corrupt blocks of the archive with a peer's copies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::NodeRecord;
use buttonwood_storage::ArchiveRepairer;
use buttonwood_transport::{RpcClient, serve_rpc};
use tokio::time::timeout;

use super::{StoragePart, wait_for_damage};
use crate::context::ReplicaContext;
use crate::messages::{ARCHIVE_COPY_BYTES, ArchiveCopyService, Response};
use crate::peers::PeerError;
use crate::types::list_peers;

const COPY_TIMEOUT: Duration = Duration::from_secs(5);
/// A block that no peer has supplied is requested again after this long.
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) fn serve_archive_copies(context: Arc<ReplicaContext>) -> impl Future<Output = ()> {
    let endpoint = context.peers.endpoint.clone();
    serve_rpc::<ArchiveCopyService>(&endpoint, move |peer: Arc<NodeRecord>, request| {
        let context = context.clone();
        async move {
            let repairer = context.get_flushed_snapshot().get_archive_repairer();
            let read_blocks = async {
                let (offset, _guard) = context.peers.history.admit_request(request)?;
                let read = move || repairer.read_valid_blocks(offset, ARCHIVE_COPY_BYTES);
                Ok(Response::ArchiveBlocks(context.run_blocking(read).await))
            };
            context.peers.serve_request(&peer, read_blocks).await
        }
    })
}

/// Repairs, forever, each block that a read or the scan has found corrupt.
pub(crate) async fn repair_archive(context: Arc<ReplicaContext>) {
    let mut unrepaired_blocks = BTreeSet::new();
    loop {
        let change = wait_for_damage(&context, |damage| damage.corrupt_blocks != unrepaired_blocks);
        match unrepaired_blocks.is_empty() {
            true => drop(change.await),
            false => drop(timeout(COPY_RETRY_INTERVAL, change).await),
        }
        // Boxed, so that an intact replica reserves no memory for a repair.
        unrepaired_blocks = Box::pin(repair_marked_blocks(&context)).await;
        match unrepaired_blocks.first() {
            Some(offset) => {
                let cause = format!("no peer has supplied the corrupt block at offset {offset}");
                context.storage_health.report_damage(StoragePart::Archive, cause);
            }
            None => context.storage_health.clear_damage(StoragePart::Archive),
        }
    }
}

/// Asks the peers once for each marked block, and returns the offsets of those that remain corrupt.
async fn repair_marked_blocks(context: &ReplicaContext) -> BTreeSet<u64> {
    let peers = &context.peers;
    let (repairer, damage) = {
        let snapshot = context.get_flushed_snapshot();
        (snapshot.get_archive_repairer(), snapshot.watch_damage())
    };
    let connect = |peer| (peer, RpcClient::new(&peers.endpoint, peers.get_node_id(peer)));
    let mut clients = Vec::from_iter(list_peers(peers.own_index).map(connect));
    let mut unrepaired_blocks = BTreeSet::new();
    loop {
        let next = damage.borrow().corrupt_blocks.difference(&unrepaired_blocks).next().copied();
        let Some(offset) = next else { return unrepaired_blocks };
        let is_marked = || damage.borrow().corrupt_blocks.contains(&offset);
        for _ in 0..clients.len() {
            if let Err(error) = copy_blocks(context, &clients[0], repairer.clone(), offset).await {
                tracing::info!(offset, peer = clients[0].0, %error, "cannot copy archive blocks");
            }
            if !is_marked() {
                break;
            }
            // The peer that succeeds is asked first for the next block.
            clients.rotate_left(1);
        }
        unrepaired_blocks.extend(is_marked().then_some(offset));
    }
}

async fn copy_blocks(
    context: &ReplicaContext,
    (peer, client): &(u8, RpcClient<ArchiveCopyService>),
    repairer: ArchiveRepairer,
    offset: u64,
) -> Result<(), PeerError> {
    let request = context.peers.history.build_request(offset);
    let reply = client.call_with_idle_timeout(&request, COPY_TIMEOUT).await?;
    let Response::ArchiveBlocks(copies) = context.peers.accept_reply(*peer, reply)? else {
        return Err(PeerError::UnexpectedResponse);
    };
    let block_count =
        context.run_blocking(move || repairer.replace_blocks(offset, &copies)).await?;
    if block_count > 0 {
        context.storage_health.count_repairs(StoragePart::Archive, block_count);
    }
    Ok(())
}
