//! Calls to whichever replica leads a Raft group.
//!
//! While the leader is unknown, one call at a time probes the replicas with its own request, and
//! the others wait for its result. A probe uses only established connections, so a dead or paused
//! replica delays a round by `CONNECT_WAIT` at most.
//!
//! A call whose replica is suspected, because it has not answered a ping, stays pending there while a
//! copy searches the other replicas. So a wrong suspicion costs only redirects.
//!
//! A node that calls thousands of groups gives them one [`SearchBudget`], and tells them of new leaders.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId, REPLICA_COUNT};
use buttonwood_runtime::{BoxFuture, Host, RateLimiter};
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::leader_search::LeaderSearch;
use crate::{Endpoint, LeaderService, RpcClient, TransportError};

/// How long a search waits for a connection. The attempt continues in the background.
const CONNECT_WAIT: Duration = Duration::from_millis(25);
/// A replica that holds a probe this long without a redirect is taken to lead, so that a long poll
/// does not block the other calls.
const PROBE_WAIT: Duration = Duration::from_millis(100);
/// A connection is closed after this long without a call. A firewall may forget an idle one, and only the ping
/// timeout would tell that.
const MAX_IDLE_TIME: Duration = Duration::from_secs(60);
/// In the units of a [`SearchBudget`], on a host without congestion.
const DIAL_COST: u64 = 10;

/// Bounds how fast the searches that share it dial replicas that nothing names as the leader. Under overload
/// every leader is late, and each search would otherwise add two handshakes to the load.
#[derive(Clone)]
pub struct SearchBudget(Arc<Mutex<RateLimiter>>);

impl SearchBudget {
    /// Both limits are divided by the host's congestion factor.
    pub fn new(dials_per_second: u64, burst: u64) -> Self {
        let limiter =
            RateLimiter::new(dials_per_second * DIAL_COST, burst * DIAL_COST, Instant::now());
        Self(Arc::new(Mutex::new(limiter)))
    }

    fn try_charge_dial(&self, host: &Host) -> bool {
        let cost = host.stretch_interval(Duration::from_millis(DIAL_COST)).as_millis() as u64;
        self.0.lock().try_take(cost, Instant::now())
    }
}

/// Clones share their connections and their search.
pub struct GroupClient<S: LeaderService>(Arc<Shared<S>>);

struct Shared<S: LeaderService> {
    endpoint: Endpoint,
    group: GroupId,
    replicas: [RpcClient<S>; REPLICA_COUNT as usize],
    leader: watch::Sender<Option<u8>>,
    /// Held by the call that probes.
    probe_lock: tokio::sync::Mutex<()>,
    search: Mutex<LeaderSearch>,
    search_budget: OnceLock<SearchBudget>,
    /// When each replica was last dialed or called, if that was recent.
    use_times: Mutex<[Option<Instant>; REPLICA_COUNT as usize]>,
    /// Each replica's latest failure since the last success.
    failures: Mutex<[Option<String>; REPLICA_COUNT as usize]>,
}

/// Takes its replica to lead when it is dropped, also if the probing call is cancelled. After a long
/// outage the call that probes is the oldest, so it times out before any answer.
struct UnansweredProbe<'a> {
    leader: &'a watch::Sender<Option<u8>>,
    index: Option<u8>,
}

impl Drop for UnansweredProbe<'_> {
    fn drop(&mut self) {
        if self.index.is_some() {
            self.leader.send_replace(self.index);
        }
    }
}

impl<S: LeaderService> Clone for GroupClient<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: LeaderService> GroupClient<S> {
    pub fn new(endpoint: &Endpoint, group: GroupId) -> Self {
        Self(Arc::new(Shared {
            endpoint: endpoint.clone(),
            group,
            replicas: std::array::from_fn(|index| {
                RpcClient::new(endpoint, NodeId::Replica { group, index: index as u8 })
            }),
            leader: watch::Sender::new(None),
            probe_lock: tokio::sync::Mutex::new(()),
            search: Mutex::new(LeaderSearch::new(Instant::now())),
            search_budget: OnceLock::new(),
            use_times: Mutex::default(),
            failures: Mutex::default(),
        }))
    }

    /// Makes the next search for the leader start at replica `index`.
    pub fn set_first_candidate(&self, index: u8) {
        self.0.search.lock().set_next_index(index);
    }

    /// Sends further calls, and those that are searching, to replica `index`. A wrong hint costs a redirect.
    pub fn set_leader_hint(&self, index: u8) {
        self.record_leader(index % REPLICA_COUNT);
    }

    /// Only the first call has an effect.
    pub fn set_search_budget(&self, budget: SearchBudget) {
        _ = self.0.search_budget.set(budget);
    }

    /// Closes the connections that no call has used for a minute, such as those of an earlier search.
    pub fn close_idle_connections(&self) {
        for (time, replica) in self.0.use_times.lock().iter_mut().zip(&self.0.replicas) {
            if time.take_if(|time| time.elapsed() > MAX_IDLE_TIME).is_some() {
                replica.close_unused_connection();
            }
        }
    }

    /// Adds `delay` between the rounds of a search, for a group that has thousands of callers.
    pub fn set_search_delay(&self, delay: Duration) {
        self.0.search.lock().added_interval = delay;
    }

    /// Returns the index of the replica believed to lead. Only calls and hints update it.
    pub fn find_leader_hint(&self) -> Option<u8> {
        *self.0.leader.borrow()
    }

    /// Retries on other replicas until `timeout`, so `request` must be idempotent. At the timeout
    /// it returns the last redirect that this call received, if any. Like an error, that redirect
    /// does not mean that no replica executed the request.
    pub async fn call(
        &self,
        request: &S::Request,
        timeout: Duration,
    ) -> Result<S::Response, TransportError> {
        self.close_idle_connections();
        let mut last_redirect = None;
        let result = tokio::time::timeout(timeout, self.retry_call(request, &mut last_redirect));
        result.await.unwrap_or_else(|_| {
            last_redirect.ok_or_else(|| {
                let cause = self.describe_failures();
                TransportError::GroupTimeout { group: self.0.group, timeout, cause }
            })
        })
    }

    async fn retry_call(
        &self,
        request: &S::Request,
        last_redirect: &mut Option<S::Response>,
    ) -> Result<S::Response, TransportError> {
        loop {
            let (index, mut probe_guard) = self.choose_replica().await;
            let is_probe = probe_guard.is_some();
            let replica = &self.0.replicas[usize::from(index)];
            let mut call = pin!(replica.call_without_timeout(request));
            let result = 'answer: {
                // A probe that is answered in time keeps the lock until its outcome is recorded.
                if is_probe {
                    let mut unanswered =
                        UnansweredProbe { leader: &self.0.leader, index: Some(index) };
                    if let Ok(result) = timeout(PROBE_WAIT, &mut call).await {
                        unanswered.index = None;
                        break 'answer result;
                    }
                    drop(unanswered);
                    probe_guard = None;
                }
                tokio::select! {
                    biased;
                    result = call => result,
                    result = self.hedge_call(index, request, last_redirect) => return result,
                }
            };
            match result {
                Ok(response) => match S::get_redirect(&response) {
                    Some(redirect) => {
                        let cause = format!("{} does not lead", replica.get_node_id());
                        self.record_failure(index, redirect.leader, cause);
                        *last_redirect = Some(response);
                    }
                    None => {
                        if probe_guard.is_some()
                            || is_probe && self.find_leader_hint() == Some(index)
                        {
                            self.record_leader(index);
                        }
                        return Ok(response);
                    }
                },
                Err(error @ TransportError::TooLarge { .. }) => return Err(error),
                Err(error) => self.record_failure(index, None, error.to_string()),
            }
        }
    }

    /// Calls the other replicas whenever replica `index` is suspected.
    async fn hedge_call(
        &self,
        index: u8,
        request: &S::Request,
        last_redirect: &mut Option<S::Response>,
    ) -> Result<S::Response, TransportError> {
        let mut suspicion = self.0.replicas[usize::from(index)].watch_suspicion();
        while suspicion.wait_for(|is_suspected| *is_suspected).await.is_ok() {
            tokio::select! {
                biased;
                true = async { suspicion.wait_for(|is_suspected| !is_suspected).await.is_ok() } => {}
                result = self.box_retry_call(request, last_redirect) => return result,
            }
        }
        // The connection has closed, which ends the original call.
        std::future::pending().await
    }

    /// The recursion is at most one level deep for each replica, because a suspected one is skipped.
    fn box_retry_call<'a>(
        &'a self,
        request: &'a S::Request,
        last_redirect: &'a mut Option<S::Response>,
    ) -> BoxFuture<'a, Result<S::Response, TransportError>> {
        Box::pin(self.retry_call(request, last_redirect))
    }

    /// Returns a connected replica: the presumed leader, or a candidate with the right to probe it.
    async fn choose_replica(&self) -> (u8, Option<MutexGuard<'_, ()>>) {
        loop {
            let (index, probe_guard) = match self.find_leader_hint() {
                Some(index) => (index, None),
                None => {
                    let mut leader = self.0.leader.subscribe();
                    let probe_guard = tokio::select! {
                        biased;
                        _ = leader.wait_for(Option::is_some) => continue,
                        probe_guard = self.0.probe_lock.lock() => probe_guard,
                    };
                    if self.find_leader_hint().is_some() {
                        continue;
                    }
                    tokio::select! {
                        biased;
                        _ = leader.wait_for(Option::is_some) => continue,
                        index = self.wait_for_candidate() => (index, Some(probe_guard)),
                    }
                }
            };
            let replica = &self.0.replicas[usize::from(index)];
            self.0.use_times.lock()[usize::from(index)] = Some(Instant::now());
            let connect_wait = self.0.endpoint.get_host().stretch_interval(CONNECT_WAIT);
            match timeout(connect_wait, replica.connect()).await {
                Ok(Ok(())) if *replica.watch_suspicion().borrow() => {
                    let cause = format!("{} has not answered a ping", replica.get_node_id());
                    self.record_failure(index, None, cause);
                }
                Ok(Ok(())) => return (index, probe_guard),
                Ok(Err(error)) => self.record_failure(index, None, error.to_string()),
                Err(_) => self.record_failure(index, None, replica.describe_disconnection()),
            }
        }
    }

    async fn wait_for_candidate(&self) -> u8 {
        loop {
            let (host, now) = (self.0.endpoint.get_host(), Instant::now());
            let choice = self.0.search.lock().choose_replica(now, host.get_random_u64());
            match choice {
                Ok(index) if self.may_dial(index) => return index,
                Ok(_) => {}
                Err(next_round_time) => sleep(host.stretch_interval(next_round_time - now)).await,
            }
        }
    }

    /// A replica that was dialed recently needs no further handshake, unless it is down, which costs none either.
    fn may_dial(&self, index: u8) -> bool {
        let is_free = self.0.use_times.lock()[usize::from(index)].is_some()
            || self.0.search.lock().is_named(index);
        let host = self.0.endpoint.get_host();
        is_free || self.0.search_budget.get().is_none_or(|budget| budget.try_charge_dial(host))
    }

    fn record_leader(&self, index: u8) {
        self.0.search.lock().record_success(index);
        *self.0.failures.lock() = Default::default();
        self.0.leader.send_if_modified(|hint| hint.replace(index) != Some(index));
    }

    fn record_failure(&self, index: u8, leader: Option<u8>, cause: String) {
        self.0.failures.lock()[usize::from(index)] = Some(cause);
        self.0.search.lock().record_failure(index, leader);
        self.0.leader.send_if_modified(|hint| hint.take_if(|hint| *hint == index).is_some());
    }

    /// Returns why the last call to each replica failed.
    pub fn describe_failures(&self) -> String {
        let causes: Vec<_> = self.0.failures.lock().iter().flatten().cloned().collect();
        match self.find_leader_hint() {
            Some(index) => format!("replica {index} is believed to lead and has not responded"),
            None if causes.is_empty() => "no replica has responded".to_owned(),
            None => causes.join("; "),
        }
    }
}
