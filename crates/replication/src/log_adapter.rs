//! openraft's log storage traits for `Log`.

use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};

use crate::format_version::find_required_version;
use crate::log::Log;
use crate::messages::MAX_APPEND_BATCH_BYTES;
use crate::payload::Proposal;
use crate::peers::Peers;
use crate::raft_types::{RaftEntry, RaftLogId, RaftVote, Types};
use crate::state::SharedState;
use crate::types::{Entry, Vote};

pub(crate) struct LogStorage(pub Arc<Peers>, pub Arc<dyn SharedState>);

/// Reports a failure if the log drops it because the replica is stopping. A request that waited
/// for the sync would otherwise keep Raft, and the lock on the data directory, alive.
struct Completion(Option<IOFlushed<Types>>);

impl Completion {
    fn report_success(mut self) {
        self.0.take().expect("a completion is reported once").io_completed(Ok(()));
    }
}

impl Drop for Completion {
    fn drop(&mut self) {
        if let Some(callback) = self.0.take() {
            callback.io_completed(Err(io::Error::other("the log's writer has stopped")));
        }
    }
}

impl LogStorage {
    /// Precedes the append of `entries`, so that the log stores the history first.
    fn record_irrevocable_entries(&self, entries: &[Entry]) {
        let (Peers { history, endpoint, log, own_index, .. }, state) = (&*self.0, &self.1);
        let keys = endpoint.get_aggregator_keys();
        let has_new_key = || keys.last().is_some_and(|key| !history.has_run_under(key));
        if history.is_irrevocable() && !has_new_key() {
            return;
        }
        // A role proposes an irrevocable command only once its registry has the key of the last recovery.
        let is_leader =
            log.get_vote().is_some_and(|it| it.is_committed && it.voted_for == *own_index);
        for Entry { id, payload } in entries {
            if (!history.is_irrevocable() || is_leader && has_new_key())
                && let Some(Proposal::Command(command)) = payload.to_proposal()
                && state.is_irrevocable(&command)
            {
                history.mark_irrevocable(*id);
                if is_leader {
                    let next_key =
                        state.find_next_aggregator_key(&command).filter(|key| !keys.contains(key));
                    history.record_aggregator_keys(&Vec::from_iter(
                        keys.iter().copied().chain(next_key),
                    ));
                }
            }
        }
        history.adopt_peer_generation(&keys);
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<RaftEntry>> {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(index) => index.saturating_add(1),
            Bound::Excluded(index) => *index,
            Bound::Unbounded => u64::MAX,
        };
        Ok(self.read_entries(start..end, usize::MAX).await.into_iter().map(Into::into).collect())
    }

    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<RaftEntry>> {
        let entries = self.read_entries(start..end, MAX_APPEND_BATCH_BYTES).await;
        Ok(entries.into_iter().map(Into::into).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<RaftVote>> {
        Ok(self.get_vote().map(Into::into))
    }
}

impl RaftLogStorage<Types> for LogStorage {
    type LogReader = Log;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState {
            last_purged_log_id: self.0.log.get_purged_id().map(Into::into),
            last_log_id: self.0.log.get_last_id().map(Into::into),
        })
    }

    async fn get_log_reader(&mut self) -> Log {
        self.0.log.clone()
    }

    async fn save_vote(&mut self, vote: &RaftVote) -> io::Result<()> {
        let (Peers { log, pre_vote_block, .. }, vote) = (&*self.0, Vote::from(*vote));
        let previous_term = log.get_vote().map(|previous| previous.term);
        log.update_hard_state(|state| state.vote = Some(vote));
        // openraft sends and answers no heartbeat until this returns, so it does not wait to record
        // only who won the term. The term, the vote cast in it and all entries are durable since the
        // previous call or the start, and this record precedes the winner's entries in the log.
        if vote.is_committed && previous_term == Some(vote.term) {
            return Ok(());
        }
        pre_vote_block.run_vote_sync(log.wait_until_synced()).await
    }

    /// openraft calls this before it applies the entries.
    async fn save_committed(&mut self, committed_id: Option<RaftLogId>) -> io::Result<()> {
        self.0.record_commit(committed_id.map(Into::into));
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
    {
        let completion = Completion(Some(callback));
        let entries = Vec::from_iter(entries.into_iter().map(Entry::from));
        let (version, active) = (find_required_version(&entries), self.1.get_active_version());
        if version > active.directory.get_format_version() {
            let (host, active) = (self.0.endpoint.get_host(), active.clone());
            Box::pin(host.run_blocking(move || active.raise_directory(version))).await;
        }
        self.record_irrevocable_entries(&entries);
        self.0.log.append_entries(entries, || completion.report_success());
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<RaftLogId>) -> io::Result<()> {
        self.0.log.truncate_after(last_log_id.map(Into::into));
        Ok(())
    }

    async fn purge(&mut self, log_id: RaftLogId) -> io::Result<()> {
        self.0.purge_or_defer(log_id.into());
        Ok(())
    }
}
