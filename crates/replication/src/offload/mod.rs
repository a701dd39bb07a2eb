//! Moves the old part of the archive to the object store, in *rounds* of a few concurrent segments.
//!
//! 1. The leader uploads the segment, create-only and named by its hash.
//! 2. A follower downloads it and compares it with its own archive.
//! 3. The leader commits it to the manifest.
//! 4. Each replica deletes its copy after a flush of its own has made that entry durable.
//!
//! A crash before step 3 leaves at most a round's objects that no manifest names. No object is ever deleted.

mod manifest;
mod schedule;
mod verification;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_storage::{ColdError, ColdSegment, MAX_SEGMENT_BYTES, StorageError};
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

pub(crate) use self::manifest::apply_segment;
use self::schedule::OffloadSchedule;
use self::verification::{VerificationError, request_verification, serve_verifications};
use crate::Role;
use crate::backup::serve_objects;
use crate::context::ReplicaContext;
use crate::payload::Proposal;

/// A segment is cut this much shorter after each wrong object, which gives it another name.
const RENAME_STEP_BYTES: u64 = 8 << 10;
/// After uploading for this long, a leader reports whether its local archive has grown meanwhile.
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// Bounds the segments in the leader's memory. A follower holds two copies of each that it verifies.
const MAX_ROUND_SEGMENTS: usize = 4;
/// A slower round is followed by a single segment, because concurrent ones might share the bandwidth
/// until all time out.
const SLOW_ROUND_DURATION: Duration = Duration::from_secs(5);
/// At one probe every 5 minutes, a sweep of all objects takes under a week.
const PROBES_PER_SWEEP: u64 = 1500;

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
    /// By its start, the end of each segment that may be in the store, but is not in the manifest. A retry
    /// takes the same offsets, so that it leaves no further object.
    attempted_ends: BTreeMap<u64, u64>,
    /// Whether the last step ended at `BACKLOG_CHECK_INTERVAL`, so that the next starts at once.
    has_backlog: bool,
}

/// Runs forever, on a replica that has an object store and has passed its gate.
pub(crate) async fn offload_history(context: Arc<ReplicaContext>) {
    let host = context.peers.endpoint.get_host();
    let mut schedule = OffloadSchedule::new(context.settings.get_offload_delay(), Instant::now());
    let mut offloader =
        Offloader { context: context.clone(), attempted_ends: BTreeMap::new(), has_backlog: false };
    let tier = context.get_flushed_snapshot().get_cold_tier().clone();
    let run_steps = async {
        // Random, so that restarts do not starve the last objects.
        let cold_end = context.get_flushed_snapshot().get_archive_prefix().get_start();
        let mut sweep_offset = host.get_random_u64().checked_rem(cold_end).unwrap_or(0);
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
                let count = tier.get_status().totals.segment_count.div_ceil(PROBES_PER_SWEEP);
                let snapshot = context.get_flushed_snapshot();
                sweep_offset = snapshot.sweep_cold_objects(sweep_offset, count as usize).await;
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

/// Uploads the archive's `bytes` from the offset `start`, and has a follower verify the object.
async fn store_segment(
    context: &ReplicaContext,
    start: u64,
    bytes: Bytes,
) -> Result<ColdSegment, OffloadError> {
    let (tier, hashed) = (context.get_flushed_snapshot().get_cold_tier().clone(), bytes.clone());
    let segment = context.run_blocking(move || ColdSegment::from_bytes(start, &hashed)).await;
    tier.upload_segment(&segment, bytes).await?;
    request_verification(context, &segment).await?;
    Ok(segment)
}

impl Offloader {
    /// While this replica leads, commits segments that end at or below `due_end`.
    async fn offload_segments(&mut self, due_end: u64) -> Result<(), OffloadError> {
        let (started_at, initial) = (Instant::now(), self.get_local_offsets().await);
        // A failing store gets one segment for each step.
        let mut segment_count = 1;
        while matches!(*self.context.role.borrow(), Role::Leader { .. })
            && let Some(offsets) = self.select_offsets(due_end).await
        {
            if started_at.elapsed() >= BACKLOG_CHECK_INTERVAL {
                self.has_backlog = true;
                return check_backlog(initial, self.get_local_offsets().await);
            }
            let round_started_at = Instant::now();
            if !self.run_round(offsets, segment_count).await? {
                break;
            }
            let is_slow = round_started_at.elapsed() > SLOW_ROUND_DURATION;
            segment_count = if is_slow { 1 } else { MAX_ROUND_SEGMENTS };
        }
        Ok(())
    }

    async fn get_local_offsets(&self) -> Range<u64> {
        self.context.state.lock_state().await.get_store().get_local_offsets()
    }

    /// Returns the part of the archive that may move.
    async fn select_offsets(&self, due_end: u64) -> Option<Range<u64>> {
        let mut state = self.context.state.lock_state().await;
        let local = state.get_store().get_local_offsets();
        let max_end = due_end.min(local.end.saturating_sub(1));
        if max_end < local.start + self.context.settings.min_segment_bytes {
            return None;
        }
        let end = max_end.min(self.context.run_blocking(move || state.find_offload_limit()).await);
        self.select_segment_end(local.start..end).map(|_| local.start..end)
    }

    /// Returns the highest end of the first segment within `offsets`.
    fn select_segment_end(&self, Range { start, end }: Range<u64>) -> Option<u64> {
        let end = end.min(start + MAX_SEGMENT_BYTES);
        let attempted_end = self.attempted_ends.get(&start).copied().filter(|it| *it <= end);
        attempted_end.or((end >= start + self.context.settings.min_segment_bytes).then_some(end))
    }

    /// Returns the start and the bytes of the first `segment_count` segments within `offsets`, or of all.
    async fn read_segments(
        &mut self,
        offsets: Range<u64>,
        segment_count: usize,
    ) -> Result<Vec<(u64, Bytes)>, StorageError> {
        self.attempted_ends.retain(|start, _| *start >= offsets.start);
        let (mut segments, mut start) = (Vec::new(), offsets.start);
        while segments.len() < segment_count
            && let Some(max_end) = self.select_segment_end(start..offsets.end)
        {
            let snapshot = self.context.get_flushed_snapshot();
            let read_blocks = move || snapshot.read_local_blocks(start..max_end);
            let bytes = self.context.run_blocking(read_blocks).await?;
            if bytes.is_empty() {
                self.attempted_ends.remove(&start);
                break;
            }
            let end = start + bytes.len() as u64;
            self.attempted_ends.insert(start, end);
            segments.push((std::mem::replace(&mut start, end), bytes.into()));
        }
        Ok(segments)
    }

    /// Commits the segments before the first that fails. Returns whether all have entered the manifest.
    async fn run_round(
        &mut self,
        offsets: Range<u64>,
        segment_count: usize,
    ) -> Result<bool, OffloadError> {
        let segments = self.read_segments(offsets, segment_count).await?;
        let context = &*self.context;
        let uploads = segments.into_iter().map(|(start, bytes)| async move {
            (start..start + bytes.len() as u64, store_segment(context, start, bytes).await)
        });
        let mut verified = Vec::new();
        for (Range { start, end }, result) in join_all(uploads).await {
            match result {
                Ok(segment) => verified.push(segment),
                Err(error) => {
                    if matches!(
                        error,
                        OffloadError::Verification(VerificationError::WrongObject(_))
                    ) {
                        let shorter_end = end.saturating_sub(RENAME_STEP_BYTES);
                        self.attempted_ends.clear();
                        self.attempted_ends
                            .extend((shorter_end > start).then_some((start, shorter_end)));
                    }
                    self.commit_segments(&verified).await;
                    return Err(error);
                }
            }
        }
        Ok(self.commit_segments(&verified).await)
    }

    /// Returns whether the manifest ends with the last of the consecutive `segments`.
    async fn commit_segments(&self, segments: &[ColdSegment]) -> bool {
        let (Ok(raft), Some(last)) = (self.context.get_raft(), segments.last()) else {
            return false;
        };
        let proposals =
            segments.iter().map(|segment| Proposal::ColdSegment(segment.clone().into()));
        let mut role = self.context.role.subscribe();
        // An entry is valid whoever commits it, and has no effect out of order. So nothing depends on the
        // outcome of these calls.
        tokio::select! {
            biased;
            _ = join_all(proposals.map(|proposal| raft.client_write(proposal.into()))) => {}
            _ = role.wait_for(|role| !matches!(role, Role::Leader { .. })) => {}
        }
        self.get_local_offsets().await.start == last.get_offsets().end
    }
}
