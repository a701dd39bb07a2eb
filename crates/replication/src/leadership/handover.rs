//! Performs a handover, and chooses the successor before a planned stop.

use std::sync::atomic::Ordering;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use super::policy::list_by_preference;
use crate::Role;
use crate::context::ReplicaContext;
use crate::messages::ControlRequest;
use crate::raft_types::Raft;
use crate::types::list_peers;

/// Before a planned stop, a preferred follower may be this many entries behind the other.
const MAX_SUCCESSOR_LAG: u64 = 2;
/// A successor waits for the uncommitted entries for the inverse of this of the election timeout.
const ENTRY_WAITS_PER_TIMEOUT: u32 = 3;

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
    let preferred = list_by_preference(*context.preferred_leader.borrow())
        .filter(|index| *index != own_index)
        .find(keeps_up);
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
        let election_timeout = context.settings.get_election_timeout();
        // Otherwise this replica, which has the longest log, would win the next election.
        let skip_entries = async {
            sleep(election_timeout / ENTRY_WAITS_PER_TIMEOUT).await;
            if lacks_only_uncommitted_entries(raft, successor) {
                hand_over_without_entries(context, successor).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            // After a timeout the group holds an ordinary election.
            _ = timeout(election_timeout, following) => {}
            () = skip_entries => {}
        }
    }
}

fn lacks_only_uncommitted_entries(raft: &Raft, follower: u8) -> bool {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let matched_id = metrics.replication.as_ref().and_then(|ids| *ids.get(&follower)?);
    matched_id >= metrics.local_committed && matched_id.map(|id| id.index) < metrics.last_log_index
}

/// Makes `successor` campaign without this leader's uncommitted entries, which it would wait for in vain.
pub(super) async fn hand_over_without_entries(context: &ReplicaContext, successor: u8) {
    let peers = &context.peers;
    let Some(vote) = peers.log.get_vote().filter(|vote| vote.voted_for == peers.own_index) else {
        return;
    };
    let request = ControlRequest::TransferLeadership { vote, successor, last_log_id: None };
    join_all(list_peers(peers.own_index).map(|index| peers.call_peer(index, &request))).await;
}
