//! Returns leadership to the preferred replica, and hands it over before a planned stop.

use std::sync::atomic::Ordering;
use std::time::Duration;

use buttonwood_protocol::REPLICA_COUNT;
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, timeout};

use super::{LeaderDependency, list_missing_dependencies};
use crate::Role;
use crate::admin::get_status;
use crate::context::ReplicaContext;
use crate::log::SYNC_STALL_TIME;
use crate::messages::{ControlRequest, Refusal, Response};
use crate::types::list_peers;

/// A successor must be caught up in this many consecutive polls, and in up to as many more, at
/// random, so that a returning host does not take over all its groups at once.
const STABLE_POLL_COUNT: u32 = 10;
/// Replaces the above when the preference changes under a leader, whose peers have been running.
const CHANGED_PREFERENCE_POLL_COUNT: u32 = 2;
/// Each handover that does not last for this many polls doubles `STABLE_POLL_COUNT`.
const LASTING_POLL_COUNT: u32 = 60;
const MAX_BACKOFF_FACTOR: u32 = 64;
/// Before a planned stop, a preferred follower may be this many entries behind the other.
const MAX_SUCCESSOR_LAG: u64 = 2;

/// Returns how often a leader that is not the preferred one polls the better replicas. An idle
/// follower needs a heartbeat in between to learn what is committed.
fn get_poll_interval(context: &ReplicaContext) -> Duration {
    context.settings.get_heartbeat_interval() * 4 / 3
}

/// Returns the replica indexes, the best leader first. It is empty without a preference.
fn list_by_preference(context: &ReplicaContext) -> impl Iterator<Item = u8> + use<> {
    let preferred = (*context.preferred_leader.borrow()).into_iter();
    preferred.flat_map(|index| [index].into_iter().chain(list_peers(index)))
}

/// Answers [`ControlRequest::GetAppliedIndex`].
pub(crate) fn report_applied_index(context: &ReplicaContext) -> Result<Response, Refusal> {
    if context.peers.log.estimate_sync_duration() >= SYNC_STALL_TIME {
        return Err(Refusal::from_error("its log's sync is slow"));
    }
    context.suspend_apply_batching();
    let status = get_status(context);
    match status.role {
        Role::Follower { .. } => Ok(Response::AppliedIndex(status.applied_index)),
        _ => Err(Refusal::Gated),
    }
}

/// Whenever this replica leads, hands over to a better one that has been stable for long enough.
pub(crate) async fn follow_leader_preference(context: &ReplicaContext) {
    let own_index = context.peers.own_index;
    let lasting_time = get_poll_interval(context) * LASTING_POLL_COUNT;
    let (mut role, mut preference) =
        (context.role.subscribe(), context.preferred_leader.subscribe());
    let (mut backoff_factor, mut last_handover, mut has_changed) = (1, None::<Instant>, false);
    while role.wait_for(|role| matches!(role, Role::Leader { .. })).await.is_ok() {
        if let Some(handover) = last_handover.take() {
            let has_lasted = handover.elapsed() >= lasting_time;
            backoff_factor =
                if has_lasted { 1 } else { MAX_BACKOFF_FACTOR.min(2 * backoff_factor) };
        }
        preference.mark_unchanged();
        let better_replicas = list_by_preference(context).take_while(|index| *index != own_index);
        let better_replicas = Vec::from_iter(better_replicas);
        let (min_count, jitter_count) = match std::mem::take(&mut has_changed) {
            true => (CHANGED_PREFERENCE_POLL_COUNT, CHANGED_PREFERENCE_POLL_COUNT),
            false => (STABLE_POLL_COUNT * backoff_factor, STABLE_POLL_COUNT),
        };
        let wait_for_successor = async {
            let random = context.peers.endpoint.get_host().get_random_u64() as u32;
            let poll_count = min_count + random % jitter_count;
            wait_for_stable_replica(context, &better_replicas, poll_count).await
        };
        let successor = tokio::select! {
            biased;
            _ = role.changed() => continue,
            _ = preference.changed() => {
                has_changed = true;
                continue;
            }
            successor = wait_for_successor, if !better_replicas.is_empty() => successor,
        };
        tracing::info!(successor, "handing over to a preferred replica");
        last_handover = Some(Instant::now());
        hand_over(context, successor).await;
    }
}

/// Returns the best of `candidates` that is caught up, once it has been for `poll_count` polls and
/// lacks no more of a leader's needs than this replica.
async fn wait_for_stable_replica(
    context: &ReplicaContext,
    candidates: &[u8],
    poll_count: u32,
) -> u8 {
    let poll_interval = get_poll_interval(context);
    let request = &ControlRequest::GetAppliedIndex;
    let poll_replica =
        |index: &u8| timeout(poll_interval, context.peers.call_peer(*index, request));
    let mut stable_counts = [0; REPLICA_COUNT as usize];
    loop {
        let applied_index = get_status(context).applied_index;
        sleep(poll_interval).await;
        let responses = join_all(candidates.iter().map(poll_replica)).await;
        let mut best_candidate = None;
        for (&index, response) in candidates.iter().zip(responses) {
            let count = &mut stable_counts[usize::from(index)];
            if matches!(response, Ok(Ok(Response::AppliedIndex(index))) if index >= applied_index) {
                *count += 1;
                best_candidate.get_or_insert(index);
            } else {
                *count = 0;
            }
        }
        let is_stable = |index: &u8| stable_counts[usize::from(*index)] >= poll_count;
        if let Some(index) = best_candidate.filter(is_stable) {
            let response =
                context.peers.call_peer(index, &ControlRequest::ListMissingDependencies).await;
            if let Ok(Response::MissingDependencies(needs)) = response
                && (needs.is_empty()
                    || needs <= list_missing_dependencies(context, &LeaderDependency::ALL).await)
            {
                return index;
            }
            stable_counts[usize::from(index)] = 0;
        }
    }
}

/// Chooses the most preferred follower that keeps up, or else the one with the longest log.
pub(crate) async fn hand_over_before_stop(context: &ReplicaContext) {
    let Ok(raft) = context.get_raft() else { return };
    let metrics = raft.metrics().borrow_watched().clone();
    // A follower that died in an idle group still has the whole log, but an older reply.
    let get_progress = |index: &u8| {
        let matched_id = metrics.replication.as_ref().and_then(|ids| *ids.get(index)?);
        (matched_id, metrics.heartbeat.as_ref().and_then(|times| *times.get(index)?))
    };
    let own_index = context.peers.own_index;
    let most_recent = list_peers(own_index).max_by_key(get_progress).expect("a replica has peers");
    let keeps_up = |index: &u8| match (get_progress(index), get_progress(&most_recent)) {
        ((Some(id), Some(time)), (Some(best_id), Some(best_time))) => {
            id.index + MAX_SUCCESSOR_LAG >= best_id.index
                && *time + context.settings.get_heartbeat_interval() / 2 >= *best_time
        }
        _ => false,
    };
    let preferred = list_by_preference(context).filter(|index| *index != own_index).find(keeps_up);
    hand_over(context, preferred.unwrap_or(most_recent)).await;
}

/// If this replica leads, resigns in favour of `successor`, and waits for at most the election
/// timeout until another replica leads.
pub(crate) async fn hand_over(context: &ReplicaContext, successor: u8) {
    let mut role = context.role.subscribe();
    let (Role::Leader { term }, Ok(raft)) = (role.borrow().clone(), context.get_raft()) else {
        return;
    };
    context.peers.lazy_follower.suspend_batching();
    context.resigned_term.store(term, Ordering::Relaxed);
    context.set_role(Role::Follower { leader: None });
    if raft.trigger().transfer_leader(successor).await.is_ok() {
        let following = role.wait_for(|role| matches!(role, Role::Follower { leader: Some(_) }));
        // After a timeout the group holds an ordinary election.
        _ = timeout(context.settings.get_election_timeout(), following).await;
    }
}
