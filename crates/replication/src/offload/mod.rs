//! Moves the old part of the archive to the object store, one segment at a time.
//!
//! 1. The leader uploads the segment, create-only and named by its hash.
//! 2. A follower downloads it and compares it with its own archive.
//! 3. The leader commits it to the manifest.
//! 4. Each replica deletes its copy after a flush of its own has made that entry durable.
//!
//! A crash before step 3 leaves at most an object that no manifest names. No object is ever deleted.

mod command;
mod schedule;
mod verification;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_storage::{ColdError, ColdSegment, MAX_SEGMENT_BYTES, StorageError};
use bytes::Bytes;
use tokio::time::{Instant, sleep};

pub(crate) use self::command::{apply_segment, decode_command};
use self::schedule::OffloadSchedule;
use self::verification::{VerificationError, request_verification, serve_verifications};
use crate::Role;
use crate::backup::serve_objects;
use crate::context::ReplicaContext;
use crate::raft_types::Command;

/// A segment is cut this much shorter after each wrong object, which gives it another name.
const RENAME_STEP_BYTES: u64 = 8 << 10;
/// After uploading for this long, a leader reports whether its local archive has grown meanwhile.
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
enum OffloadError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Upload(#[from] ColdError),
    #[error("no follower has verified an upload: {0}")]
    Verification(#[from] VerificationError),
    #[error(
        "the object store is too slow: it has taken {moved_bytes} bytes while the archive has \
         grown by {appended_bytes}"
    )]
    TooSlow { moved_bytes: u64, appended_bytes: u64 },
}

struct Offloader {
    context: Arc<ReplicaContext>,
    /// The offsets of a segment that may be in the store, but is not in the manifest. A retry takes
    /// the same ones, so that it leaves no further object.
    attempted_offsets: Option<Range<u64>>,
    /// Whether the last step ended at `BACKLOG_CHECK_INTERVAL`, so that the next starts at once.
    has_backlog: bool,
}

/// Runs forever, on a replica that has an object store and has passed its gate.
pub(crate) async fn offload_history(context: Arc<ReplicaContext>) {
    let host = context.peers.endpoint.get_host();
    let mut schedule = OffloadSchedule::new(context.settings.get_offload_delay(), Instant::now());
    let mut offloader =
        Offloader { context: context.clone(), attempted_offsets: None, has_backlog: false };
    let tier = context.get_flushed_snapshot().get_cold_tier().clone();
    let run_steps = async {
        loop {
            if !std::mem::take(&mut offloader.has_backlog) {
                sleep(schedule.draw_interval(host.get_random_u64())).await;
            }
            let length = context.get_flushed_snapshot().get_current_archive_length();
            let due_end = schedule.record_length(length, Instant::now());
            let result = offloader.offload_segments(due_end).await;
            tier.record_upload(result.err().map(|error| error.to_string()));
            tier.retry_failed_pages().await;
            if schedule.take_probe(Instant::now()) {
                context.get_flushed_snapshot().probe_cold_page(host.get_random_u64()).await;
            }
        }
    };
    tokio::join!(serve_verifications(context.clone()), serve_objects(context.clone()), run_steps);
}

/// Fails if the local archive has grown from the offsets `initial` to `current`.
fn check_backlog(initial: Range<u64>, current: Range<u64>) -> Result<(), OffloadError> {
    let moved_bytes = current.start.saturating_sub(initial.start);
    let appended_bytes = current.end.saturating_sub(initial.end);
    match moved_bytes < appended_bytes {
        true => Err(OffloadError::TooSlow { moved_bytes, appended_bytes }),
        false => Ok(()),
    }
}

impl Offloader {
    /// While this replica leads, commits segments that end at or below `due_end`.
    async fn offload_segments(&mut self, due_end: u64) -> Result<(), OffloadError> {
        let (started_at, initial) = (Instant::now(), self.get_local_offsets().await);
        while matches!(*self.context.role.borrow(), Role::Leader { .. })
            && let Some(offsets) = self.select_offsets(due_end).await
        {
            if started_at.elapsed() >= BACKLOG_CHECK_INTERVAL {
                self.has_backlog = true;
                return check_backlog(initial, self.get_local_offsets().await);
            }
            if !self.offload_segment(offsets).await? {
                break;
            }
        }
        Ok(())
    }

    async fn get_local_offsets(&self) -> Range<u64> {
        self.context.state.lock_state().await.get_store().get_local_offsets()
    }

    async fn select_offsets(&self, due_end: u64) -> Option<Range<u64>> {
        let min_bytes = self.context.settings.min_segment_bytes;
        let mut state = self.context.state.lock_state().await;
        let local = state.get_store().get_local_offsets();
        let max_end = due_end.min(local.end.saturating_sub(1)).min(local.start + MAX_SEGMENT_BYTES);
        if max_end < local.start + min_bytes {
            return None;
        }
        let end = max_end.min(self.context.run_blocking(move || state.find_offload_limit()).await);
        let attempted = self.attempted_offsets.clone();
        let attempted = attempted.filter(|it| it.start == local.start && it.end <= end);
        attempted.or((end >= local.start + min_bytes).then_some(local.start..end))
    }

    /// Returns whether the whole blocks within `offsets` have entered the manifest.
    async fn offload_segment(&mut self, offsets: Range<u64>) -> Result<bool, OffloadError> {
        let (context, snapshot) = (&self.context, self.context.get_flushed_snapshot());
        let tier = snapshot.get_cold_tier().clone();
        let read_segment = move || {
            let bytes = snapshot.read_local_blocks(offsets.clone())?;
            Ok::<_, StorageError>((ColdSegment::from_bytes(offsets.start, &bytes), bytes))
        };
        let (segment, bytes) = context.run_blocking(read_segment).await?;
        let Range { start, end } = segment.get_offsets();
        self.attempted_offsets = (start < end).then_some(start..end);
        if start == end {
            return Ok(false);
        }
        tier.upload_segment(&segment, Bytes::from(bytes)).await?;
        if let Err(error) = request_verification(context, &segment).await {
            if matches!(error, VerificationError::WrongObject(_)) {
                let shorter = start..end.saturating_sub(RENAME_STEP_BYTES);
                self.attempted_offsets = Some(shorter).filter(|it| !it.is_empty());
            }
            return Err(error.into());
        }
        let Ok(raft) = context.get_raft() else { return Ok(false) };
        let mut role = context.role.subscribe();
        // The entry is valid whoever commits it, so nothing depends on the outcome of this call.
        tokio::select! {
            biased;
            _ = raft.client_write(Command(command::encode_command(&segment))) => {}
            _ = role.wait_for(|role| !matches!(role, Role::Leader { .. })) => {}
        }
        Ok(self.get_local_offsets().await.start == end)
    }
}
