//! A follower's comparison of an uploaded object with its own archive.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::NodeId;
use buttonwood_storage::{ColdError, ColdSegment, ColdTier, MAX_SEGMENT_BYTES};
use buttonwood_transport::{RpcClient, Service, serve_rpc};
use tokio::time::{sleep, timeout};

use crate::context::ReplicaContext;
use crate::messages::ControlService;
use crate::types::list_peers;

/// Longer than the follower's wait for its archive and its download together.
const VERIFICATION_TIMEOUT: Duration =
    ColdTier::MAX_SEGMENT_TIMEOUT.saturating_add(Duration::from_secs(10));
/// A follower applies in batches.
const APPLY_TIMEOUT: Duration = Duration::from_secs(3);
const APPLY_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub(super) enum VerificationError {
    /// Uploading the same name again cannot replace it.
    #[error("{0}")]
    WrongObject(String),
    #[error("{0}")]
    Failed(String),
}

struct VerificationService;

impl Service for VerificationService {
    const ID: u8 = 70;
    const NAME: &str = "segment-verification";
    type Request = ColdSegment;
    type Response = Result<(), VerificationError>;
    const MAX_REQUEST_BYTES: usize = 16 << 10;
    const MAX_RESPONSE_BYTES: usize = 16 << 10;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        ControlService::is_allowed(client, server)
    }
}

/// Succeeds once either peer has verified the object of `segment`.
pub(super) async fn request_verification(
    context: &ReplicaContext,
    segment: &ColdSegment,
) -> Result<(), VerificationError> {
    let (peers, mut causes, mut is_object_wrong) = (&context.peers, Vec::new(), false);
    let mut indexes = Vec::from_iter(list_peers(peers.own_index));
    // Both take turns, so that one whose store differs is noticed.
    indexes.rotate_left((peers.endpoint.get_host().get_random_u64() % 2) as usize);
    for index in indexes {
        let client =
            RpcClient::<VerificationService>::new(&peers.endpoint, peers.get_node_id(index));
        let cause = match client.call(segment, VERIFICATION_TIMEOUT).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) => {
                is_object_wrong |= matches!(error, VerificationError::WrongObject(_));
                error.to_string()
            }
            Err(error) => error.to_string(),
        };
        tracing::info!(peer = index, cause, "a follower has not verified an upload");
        causes.push(format!("replica {index}: {cause}"));
    }
    let build_error =
        if is_object_wrong { VerificationError::WrongObject } else { VerificationError::Failed };
    Err(build_error(causes.join("; ")))
}

pub(super) fn serve_verifications(context: Arc<ReplicaContext>) -> impl Future<Output = ()> {
    let endpoint = context.peers.endpoint.clone();
    serve_rpc::<VerificationService>(&endpoint, move |_, segment| {
        Box::pin(verify_object(context.clone(), segment))
    })
}

async fn verify_object(
    context: Arc<ReplicaContext>,
    segment: ColdSegment,
) -> Result<(), VerificationError> {
    use VerificationError::{Failed, WrongObject};
    let (offsets, length) = (segment.get_offsets(), segment.get_length());
    if length > MAX_SEGMENT_BYTES {
        return Err(Failed(format!("the segment's length {length} exceeds {MAX_SEGMENT_BYTES}")));
    }
    let wait_until_applied = async {
        while context.get_flushed_snapshot().get_current_archive_length() < offsets.end {
            context.suspend_apply_batching();
            sleep(APPLY_POLL_INTERVAL).await;
        }
    };
    let applied = timeout(APPLY_TIMEOUT, wait_until_applied).await;
    applied.map_err(|_| Failed(format!("its archive ends before offset {}", offsets.end)))?;
    let tier = context.get_flushed_snapshot().get_cold_tier().clone();
    let downloaded = tier.download_segment(&segment).await.map_err(|error| match error {
        ColdError::Altered(_) => WrongObject(error.to_string()),
        _ => Failed(error.to_string()),
    })?;
    let snapshot = context.get_flushed_snapshot();
    let compare = move || {
        let own = snapshot.read_local_blocks(offsets.clone());
        let own = own.map_err(|error| Failed(error.to_string()))?;
        // The second comparison covers the hashes by which later reads are verified.
        if own == downloaded && ColdSegment::from_bytes(offsets.start, &own) == segment {
            return Ok(());
        }
        Err(Failed(format!("its archive differs from object {}", segment.get_object_name())))
    };
    context.run_blocking(compare).await
}
