//! Purges the log behind the flushed state.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::member::Member;
use crate::raft_types::Raft;

/// A follower that is absent for less than this catches up from the log, if `retained_log_bytes`
/// allows. The alternative, a snapshot, carries all of the tables.
const LOG_RETENTION: Duration = Duration::from_secs(60);

/// After each flush, tells openraft about the new snapshot and purges the log. Ends with Raft.
pub(crate) async fn purge_after_flushes(member: &Member, raft: &Raft) {
    let mut flushed = member.flushed.subscribe();
    // The time and the last index of each flush within `LOG_RETENTION`.
    let mut recent_flushes = VecDeque::<(Instant, u64)>::new();
    while flushed.changed().await.is_ok() {
        let Some(flushed_id) = flushed.borrow_and_update().id else { continue };
        recent_flushes.push_back((Instant::now(), flushed_id.index));
        let retained_bytes = member.settings.retained_log_bytes;
        let mut purge_index = member.peers.log.find_purge_index(flushed_id.index, retained_bytes);
        while let Some(&(time, index)) = recent_flushes.front()
            && time.elapsed() >= LOG_RETENTION
        {
            recent_flushes.pop_front();
            purge_index = purge_index.max(Some(index));
        }
        if raft.trigger().snapshot().await.is_err() {
            return;
        }
        // openraft limits the purge to the last snapshot that it has finished registering.
        if let Some(index) = purge_index
            && raft.trigger().purge_log(index).await.is_err()
        {
            return;
        }
    }
}
