//! Replaces the corrupt blocks of the archive with a peer's copies.
//!
//! Nothing is discarded, so a repair is no disk loss, and each replica may need one at once.

use buttonwood_storage::ArchiveRepairer;

use crate::context::ReplicaContext;
use crate::messages::{ControlRequest, Response};
use crate::peers::Peers;
use crate::types::list_peers;

/// Repairs the marked block and the corrupt ones that directly follow it. A block that no peer
/// supplies stays marked for the next call.
pub(crate) async fn repair_archive(peers: &Peers, repairer: ArchiveRepairer) {
    loop {
        let repairer = repairer.clone();
        let find = move || (repairer.find_corrupt_block(), repairer);
        let (Some(offset), repairer) = peers.endpoint.get_host().run_blocking(find).await else {
            return;
        };
        let Some(peer) = replace_block(peers, &repairer, offset).await else {
            return tracing::error!(offset, "no peer has supplied the corrupt archive block");
        };
        tracing::warn!(offset, peer, "replaced a corrupt archive block with a peer's copy");
    }
}

/// Returns the index of the peer whose copy has replaced the block at `offset`.
async fn replace_block(peers: &Peers, repairer: &ArchiveRepairer, offset: u64) -> Option<u8> {
    for peer in list_peers(peers.own_index) {
        let response = peers.call_peer(peer, &ControlRequest::ReadArchiveBlock { offset }).await;
        let Ok(Response::ArchiveBlock(Some(block))) = response else { continue };
        let repairer = repairer.clone();
        let replace = move || repairer.replace_block(offset, &block);
        if peers.endpoint.get_host().run_blocking(replace).await {
            return Some(peer);
        }
    }
    None
}

/// Answers [`ControlRequest::ReadArchiveBlock`].
pub(crate) async fn read_archive_block(context: &ReplicaContext, offset: u64) -> Response {
    let repairer = context.get_archive_repairer();
    let read = move || repairer.read_block(offset);
    Response::ArchiveBlock(context.peers.endpoint.get_host().run_blocking(read).await)
}
