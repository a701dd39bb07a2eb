//! Makes a leader that cannot do its job hand over to a peer that can.
//!
//! A leader hands over only to a peer that lacks less, by the same test, and only if it still fails
//! that test afterwards. So neither a failure that all replicas share nor its end moves a leader.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_runtime::Backoff;
use buttonwood_transport::RpcClient;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, timeout};

use super::dependencies::{check_dependencies, lacks_less};
use super::handover::{hand_over, hand_over_without_entries};
use super::symptoms::ProbeSchedule;
use super::{LeaderDependency, MAX_LEADER_CHECK_TIME};
use crate::Role;
use crate::context::ReplicaContext;
use crate::log::SYNC_STALL_TIME;
use crate::messages::{ControlRequest, ControlService, Refusal, Response};
use crate::raft_types::Raft;
use crate::types::{LogId, list_peers};

/// Covers a peer's turn and probes, or the wait for it to apply the leader's entries.
pub(crate) const FITNESS_CALL_TIMEOUT: Duration = Duration::from_millis(2_500);
const SYMPTOM_INTERVAL: Duration = Duration::from_secs(1);
/// A leader that has applied none of its committed entries for this long is waiting for its disk.
const APPLY_STALL_TIME: Duration = Duration::from_secs(2);
/// A leader whose log has not changed for this long tests its disk with a write. A stalled read may be what
/// keeps it from proposing.
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// Exceeds a jumbo frame.
const LINK_PROBE_BYTES: usize = 12 << 10;
/// A peer's disk is better than a stalled one if its syncs are this many times shorter.
const MIN_SYNC_SPEEDUP: u32 = 4;
/// The pause after an attempt to hand over doubles from the minimum to the maximum, until there has
/// been no attempt for `BACKOFF_RESET_TIME`.
const MIN_ATTEMPT_PAUSE: Duration = Duration::from_millis(250);
const MAX_ATTEMPT_PAUSE: Duration = Duration::from_secs(4);
const BACKOFF_RESET_TIME: Duration = Duration::from_secs(15);
/// After a stalled sync, whose thread may only be waiting for a CPU, a leader waits for as long as congestion
/// lengthens this.
const SYNC_CONGESTION_PAUSE: Duration = Duration::from_millis(100);

/// What a successor must do better.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum LeaderFault {
    StalledSync {
        age_ms: u64,
    },
    StalledApply {
        committed_id: LogId,
    },
    /// The most important first, so that the lesser list is the lesser fault.
    MissingDependencies(Vec<LeaderDependency>),
    /// The appends of `leader` to both followers have timed out since its last commit.
    LostAppends {
        leader: u8,
    },
}

/// Answers [`ControlRequest::CompareFitness`].
pub(crate) async fn compare_fitness(
    context: &ReplicaContext,
    fault: LeaderFault,
) -> Result<Response, Refusal> {
    let (raft, log) = (context.get_raft()?, &context.peers.log);
    let is_fitter = match fault {
        LeaderFault::StalledSync { age_ms } => {
            let max_duration = Duration::from_millis(age_ms) / MIN_SYNC_SPEEDUP;
            log.estimate_sync_duration() < max_duration && {
                // An idle follower has not synced since the stall began.
                log.rewrite_hard_state(false);
                let sync =
                    timeout(max_duration.min(MAX_LEADER_CHECK_TIME), log.wait_until_synced());
                matches!(sync.await, Ok(Ok(())))
            }
        }
        LeaderFault::StalledApply { committed_id } => {
            context.suspend_apply_batching();
            let wait = raft.wait(Some(MAX_LEADER_CHECK_TIME));
            wait.applied_index_at_least(Some(committed_id.index), "fitness").await.is_ok()
        }
        LeaderFault::LostAppends { leader } => {
            log.estimate_sync_duration() < SYNC_STALL_TIME
                && can_lead_other_follower(context, leader).await
        }
        LeaderFault::MissingDependencies(missing) => {
            lacks_less(context, &missing).await && log.get_sync_age() < SYNC_STALL_TIME
        }
    };
    Ok(Response::IsFitter(is_fitter && matches!(*context.role.borrow(), Role::Follower { .. })))
}

/// Returns whether a large message reaches the other follower of `leader`, whose log is no longer.
async fn can_lead_other_follower(context: &ReplicaContext, leader: u8) -> bool {
    let peers = &context.peers;
    let other = list_peers(peers.own_index).find(|index| *index != leader);
    let other = other.expect("a replica has two peers");
    let request = ControlRequest::GetLastLogId { padding: vec![0; LINK_PROBE_BYTES] };
    // A connection of its own, because a lost message blocks those after it.
    let client = RpcClient::<ControlService>::new(&peers.endpoint, peers.get_node_id(other));
    let reply = client.call(&peers.history.build_request(request), MAX_LEADER_CHECK_TIME).await;
    let response = reply.map(|reply| peers.accept_reply(other, reply));
    matches!(response, Ok(Ok(Response::LastLogId(id))) if id <= peers.log.get_last_id())
}

/// Runs forever.
pub(crate) async fn hand_over_on_fault(context: &ReplicaContext, raft: &Raft) {
    let mut role = context.role.subscribe();
    // They outlast terms, so that replicas which pass the test but fail as leaders take turns slowly.
    let [mut sync_backoff, mut append_backoff, mut apply_backoff] =
        [(); 3].map(|()| Backoff::new(MIN_ATTEMPT_PAUSE, MAX_ATTEMPT_PAUSE));
    let mut schedule = ProbeSchedule::new(Instant::now());
    // A replica that has won an election takes its role only once it has committed an entry.
    let may_lead =
        |role: &Role| matches!(role, Role::Leader { .. } | Role::Follower { leader: None });
    while let Ok(is_leader) =
        role.wait_for(may_lead).await.map(|role| matches!(*role, Role::Leader { .. }))
    {
        let (successor, fault) = tokio::select! {
            biased;
            _ = role.changed() => continue,
            found = watch_syncs(context, &mut sync_backoff), if is_leader => found,
            found = Box::pin(watch_appends(context, raft, &mut append_backoff)) => found,
            found = Box::pin(watch_applying(context, raft, &mut apply_backoff)), if is_leader => found,
            found = Box::pin(watch_dependencies(context, &mut schedule)), if is_leader => found,
        };
        tracing::warn!(successor, ?fault, "handing over to a fitter replica");
        match fault {
            LeaderFault::LostAppends { .. } => hand_over_without_entries(context, successor).await,
            _ => hand_over(context, successor).await,
        }
    }
}

/// Returns a successor once the log's sync has stalled here but not there.
async fn watch_syncs(context: &ReplicaContext, backoff: &mut Backoff) -> (u8, LeaderFault) {
    let log = &context.peers.log;
    let is_stalled = || log.get_sync_age() >= SYNC_STALL_TIME;
    loop {
        while !is_stalled() {
            log.wait_for_stall().await;
        }
        pause_if_congested(context, SYNC_CONGESTION_PAUSE).await;
        if !is_stalled() {
            continue;
        }
        backoff.wait_for_attempt(BACKOFF_RESET_TIME).await;
        let fault = LeaderFault::StalledSync { age_ms: log.get_sync_age().as_millis() as u64 };
        if let Some(successor) = find_fitter_peer(context, &fault).await
            && is_stalled()
        {
            return (successor, fault);
        }
    }
}

/// Returns the applied and the committed id.
pub(super) fn read_progress(raft: &Raft) -> [Option<LogId>; 2] {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    [metrics.last_applied, metrics.local_committed].map(|id| id.map(LogId::from))
}

/// Returns a successor once the appends to both followers have timed out, and it can send to the other.
async fn watch_appends(
    context: &ReplicaContext,
    raft: &Raft,
    backoff: &mut Backoff,
) -> (u8, LeaderFault) {
    let peers = &context.peers;
    let (mut last_committed_id, mut committed_at) = (read_progress(raft)[1], Instant::now());
    loop {
        context.wait_for_tick(SYMPTOM_INTERVAL).await;
        let [_, committed_id] = read_progress(raft);
        if committed_id != last_committed_id || committed_id >= peers.log.get_last_id() {
            (last_committed_id, committed_at) = (committed_id, Instant::now());
        }
        let timeout_times = *peers.append_timeout_times.lock();
        if list_peers(peers.own_index).all(|it| timeout_times[usize::from(it)] > Some(committed_at))
            && peers
                .log
                .get_vote()
                .is_some_and(|it| it.is_committed && it.voted_for == peers.own_index)
        {
            backoff.wait_for_attempt(BACKOFF_RESET_TIME).await;
            let fault = LeaderFault::LostAppends { leader: peers.own_index };
            if let Some(successor) = find_fitter_peer(context, &fault).await
                && read_progress(raft)[1] == committed_id
            {
                return (successor, fault);
            }
        }
    }
}

/// Returns a successor once applying has stalled here but not there. It also tests an idle log's disk.
async fn watch_applying(
    context: &ReplicaContext,
    raft: &Raft,
    backoff: &mut Backoff,
) -> (u8, LeaderFault) {
    let log = &context.peers.log;
    let (mut progress_id, mut progressed_at) = (None, Instant::now());
    let (mut written_id, mut written_at) = (None, Instant::now());
    loop {
        context.wait_for_tick(SYMPTOM_INTERVAL).await;
        let ([applied_id, committed_id], last_id) = (read_progress(raft), log.get_last_id());
        if last_id != written_id {
            (written_id, written_at) = (last_id, Instant::now());
        } else if written_at.elapsed() >= DISK_PROBE_INTERVAL && log.get_sync_age().is_zero() {
            log.rewrite_hard_state(false);
            written_at = Instant::now();
        }
        if applied_id != progress_id || applied_id >= committed_id {
            (progress_id, progressed_at) = (applied_id, Instant::now());
        }
        if let Some(committed_id) =
            committed_id.filter(|_| progressed_at.elapsed() >= APPLY_STALL_TIME)
        {
            backoff.wait_for_attempt(BACKOFF_RESET_TIME).await;
            let fault = LeaderFault::StalledApply { committed_id };
            if let Some(successor) = find_fitter_peer(context, &fault).await
                && read_progress(raft)[0] == applied_id
            {
                return (successor, fault);
            }
        }
    }
}

async fn watch_dependencies(
    context: &ReplicaContext,
    schedule: &mut ProbeSchedule,
) -> (u8, LeaderFault) {
    loop {
        context.wait_for_tick(SYMPTOM_INTERVAL).await;
        if let Some(found) = check_dependencies(context, schedule).await {
            return found;
        }
    }
}

/// Waits for as long as congestion lengthens `interval`.
async fn pause_if_congested(context: &ReplicaContext, interval: Duration) {
    sleep(context.peers.endpoint.get_host().stretch_interval(interval).saturating_sub(interval))
        .await;
}

pub(super) async fn is_peer_fitter(
    context: &ReplicaContext,
    peer: u8,
    fault: &LeaderFault,
) -> bool {
    let response =
        context.peers.call_peer(peer, &ControlRequest::CompareFitness(fault.clone())).await;
    matches!(response, Ok(Response::IsFitter(true)))
}

/// Returns the first peer that reports that it is free of `fault`.
pub(super) async fn find_fitter_peer(context: &ReplicaContext, fault: &LeaderFault) -> Option<u8> {
    let ask_peer = |peer| async move { (peer, is_peer_fitter(context, peer, fault).await) };
    let mut responses =
        FuturesUnordered::from_iter(list_peers(context.peers.own_index).map(ask_peer));
    loop {
        if let (peer, true) = responses.next().await? {
            return Some(peer);
        }
    }
}
