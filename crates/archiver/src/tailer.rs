//! Follows one group's log, at its leader if that answers, because followers apply late.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_node::get_preferred_leader;
use buttonwood_protocol::{GroupId, NodeId, REPLICA_COUNT};
use buttonwood_replication::{TailBatch, TailRequest, TailStream};
use buttonwood_runtime::{Backoff, add_jitter};
use tokio::time::{Instant, sleep, timeout};

use crate::session::{GroupSignals, Session};
use crate::session_start::AggregatorHistory;

/// Each of the aggregator's batches carries every chain's header.
const AGGREGATOR_BATCH_INTERVAL_MS: u32 = 100;
/// For a connection, and for a batch that is known to be due. It doubles with each failure in a row,
/// so that a large batch passes a slow link.
const MIN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT: Duration = Duration::from_secs(16);
/// Between two connections of one group.
const MIN_CONNECT_INTERVAL: Duration = Duration::from_millis(50);
/// After each round in which no replica has sent a batch.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A follower is followed for this long after its leader has failed.
const FAILED_LEADER_DELAY: Duration = Duration::from_secs(3);

struct Tailer {
    session: Arc<Session>,
    group: GroupId,
    signals: Arc<GroupSignals>,
    timeout: Backoff,
    /// The connections that have failed since the last new entry.
    failure_count: u64,
    /// By replica index.
    failure_times: [Option<Instant>; REPLICA_COUNT as usize],
}

pub(crate) async fn follow_log(session: Arc<Session>, group: GroupId, signals: Arc<GroupSignals>) {
    let mut index = if let GroupId::Chain(chain) = group { get_preferred_leader(chain) } else { 0 };
    let (timeout, failure_times) = (Backoff::new(MIN_TIMEOUT, MAX_TIMEOUT), Default::default());
    let mut tailer = Tailer { session, group, signals, timeout, failure_count: 0, failure_times };
    let mut retry_delay = Backoff::new(4 * MIN_CONNECT_INTERVAL, MAX_RETRY_DELAY);
    loop {
        let mut delay = MIN_CONNECT_INTERVAL;
        match Box::pin(tailer.follow_replica(index)).await {
            Ok(leader) => index = leader,
            Err(cause) => {
                tracing::debug!(%group, index, %cause, "a replica's log does not arrive");
                tailer.failure_times[usize::from(index)] = Some(Instant::now());
                (index, tailer.failure_count) =
                    ((index + 1) % REPLICA_COUNT, tailer.failure_count + 1);
                if tailer.failure_count == 1 {
                    retry_delay.reset_delay();
                } else if tailer.failure_count.is_multiple_of(REPLICA_COUNT.into()) {
                    tailer.timeout.take_delay();
                    delay = retry_delay.take_delay();
                }
            }
        }
        sleep(add_jitter(delay, tailer.session.context.get_host().get_random_u64())).await;
    }
}

impl Tailer {
    /// Returns the index of the group's leader once that is another replica.
    async fn follow_replica(&mut self, index: u8) -> Result<u8, String> {
        let (session, group) = (self.session.clone(), self.group);
        let last_position = session.state.lock().catalog.tails.get(&group).map(|it| it.position);
        let is_chain = group != GroupId::Aggregator;
        let request = TailRequest {
            last_position,
            batch_interval_ms: match is_chain {
                true => session.settings.batch_interval_ms,
                false => AGGREGATOR_BATCH_INTERVAL_MS,
            },
            // A closed or paused chain may never make an epoch, and here it replaces nothing.
            accepts_revocable_history: is_chain && last_position.is_none(),
        };
        let replica = NodeId::Replica { group, index };
        let opening = TailStream::open(&session.context.endpoint, replica, request);
        let opened = timeout(self.timeout.get_delay(), opening).await;
        let (mut stream, mut is_first) = (opened.map_err(|error| error.to_string())??, true);
        loop {
            self.wait_for_capacity().await;
            let batch = tokio::select! {
                biased;
                batch = stream.receive_batch() => batch?,
                () = self.wait_for_stall() => return Err("it sends no entries".to_owned()),
            };
            let leader = batch.leader.filter(|leader| {
                let failure_time = self.failure_times.get(usize::from(*leader));
                *leader != index
                    && failure_time
                        .is_some_and(|it| it.is_none_or(|it| it.elapsed() >= FAILED_LEADER_DELAY))
            });
            self.add_batch(batch, std::mem::take(&mut is_first))?;
            if let Some(leader) = leader {
                return Ok(leader);
            }
        }
    }

    async fn wait_for_capacity(&self) {
        while !self.session.state.lock().has_capacity(self.group) {
            let sealed = self.session.is_sealed.notified();
            if !self.session.state.lock().has_capacity(self.group) {
                sealed.await;
            }
        }
    }

    /// A chain may be silent for as long as the aggregator certifies nothing of it.
    async fn wait_for_stall(&self) {
        let deadline = Instant::now() + self.timeout.get_delay();
        if self.group == GroupId::Aggregator {
            return tokio::time::sleep_until(deadline + MIN_TIMEOUT).await;
        }
        loop {
            self.signals.is_overdue.notified().await;
            if Instant::now() >= deadline {
                return;
            }
        }
    }

    fn add_batch(&mut self, mut batch: TailBatch, is_first: bool) -> Result<(), String> {
        let end = batch.find_end().ok_or("its entries are not consecutive")?;
        let Session { history, next_history, .. } = &*self.session;
        if self.group == GroupId::Aggregator && end.history_id != history.position.history_id {
            // A replica that has missed a recovery may still answer.
            let other = AggregatorHistory::from_batch(batch).filter(|it| !history.has_replaced(it));
            other.map(|other| next_history.try_send(other));
            return Err("it is of another history".to_owned());
        }
        let mut state = self.session.state.lock();
        if state.catalog.tails.get(&self.group).is_none_or(|tail| tail.position != batch.start) {
            if !is_first {
                return Err("its batch does not continue the previous one".to_owned());
            }
            let run_id = self.session.context.get_host().get_random_u64();
            state.start_run(self.group, run_id, batch.start);
        }
        let mark = batch.mark.take();
        state.add_entries(self.group, end, mark, Instant::now(), |bytes| {
            batch.encode_entries(bytes)
        });
        if end != batch.start {
            self.failure_count = 0;
            self.timeout.reset_delay();
        }
        Ok(())
    }
}
