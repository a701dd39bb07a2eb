//! Starts an election without waiting for a timeout when the leader's process has ended, or a candidate
//! cannot win.
//!
//! This only affects liveness. No read relies on a lease, and the election starts with a pre-vote,
//! which the other follower refuses unless it has lost the leader too.

use std::time::Duration;

use openraft::raft::TransferLeaderRequest;
use tokio::time::{sleep, timeout};

use crate::context::ReplicaContext;
use crate::leadership::choose_successor;
use crate::messages::AppendService;
use crate::raft_types::Raft;
use crate::types::Vote;

/// The time that the other follower gets to notice the same.
const FIRST_CANDIDATE_DELAY: Duration = Duration::from_millis(20);
/// The time that the first candidate gets to win before the second one campaigns.
const SECOND_CANDIDATE_DELAY: Duration = Duration::from_millis(200);

/// The peers of a restarted leader may still be behind their gates, and a voter's first pre-vote only
/// tells it the candidate's term.
const CAMPAIGN_ATTEMPTS: u32 = 8;
const CAMPAIGN_INTERVAL: Duration = Duration::from_millis(100);

/// `vote` is for another replica. Calls to `raft` fail only if it has stopped.
async fn drop_lease(raft: &Raft, vote: Vote) {
    // A transfer to any other replica makes openraft disable the lease until the vote changes.
    // Heartbeats do not restore it, so this needs evidence that the leader is gone.
    let request = TransferLeaderRequest::new(vote.into(), vote.voted_for, None);
    _ = raft.handle_transfer_leader(request).await;
}

/// Drops the lease if `pre_vote` is from this replica's own leader, which therefore no longer leads.
/// openraft makes that exception for a vote, but not for a pre-vote.
pub(crate) async fn drop_lease_if_leader_campaigns(
    context: &ReplicaContext,
    raft: &Raft,
    pre_vote: Vote,
) {
    if let Some(vote) = context.peers.log.get_vote()
        && vote.is_committed
        && vote.voted_for == pre_vote.voted_for
        && vote.term < pre_vote.term
    {
        drop_lease(raft, vote).await;
    }
}

/// Shortens the restart of a whole group: the former leader campaigns at once. `vote` is the one
/// with which Raft has started.
pub(crate) async fn campaign_if_former_leader(
    context: &ReplicaContext,
    raft: &Raft,
    vote: Option<Vote>,
) {
    let is_own_leadership =
        |vote: &Vote| vote.is_committed && vote.voted_for == context.peers.own_index;
    let Some(vote) = vote.filter(is_own_leadership) else { return };
    campaign_until_after_term(context, raft, vote.term).await;
}

/// A silent leader's last entry can reach the voter after the successor has begun its election, which
/// that then loses. The voter campaigns instead. A live leader's lease prevents that. Runs forever.
pub(crate) async fn replace_outdated_candidates(context: &ReplicaContext, raft: &Raft) {
    let mut terms = context.outdated_candidate_term.subscribe();
    while terms.changed().await.is_ok() {
        let term = *terms.borrow_and_update();
        campaign_until_after_term(context, raft, term).await;
    }
}

/// Sends pre-votes until this replica's term exceeds `term`, at most [`CAMPAIGN_ATTEMPTS`] times.
async fn campaign_until_after_term(context: &ReplicaContext, raft: &Raft, term: u64) {
    let get_term = || context.peers.log.get_vote().map(|vote| vote.term);
    for _ in 0..CAMPAIGN_ATTEMPTS {
        if get_term() <= Some(term) && context.may_campaign() {
            _ = raft.trigger().elect(true).await;
        }
        sleep(CAMPAIGN_INTERVAL).await;
    }
}

/// Called when the append connection from replica `peer` has closed.
pub(crate) async fn replace_leader_if_stopped(context: &ReplicaContext, peer: u8) {
    let Ok(raft) = context.get_raft() else { return };
    let peers = &context.peers;
    let Some(vote) =
        peers.log.get_vote().filter(|vote| vote.is_committed && vote.voted_for == peer)
    else {
        return;
    };
    // A live leader also closes connections. A slow one is left to the election timeout.
    let opening = peers.endpoint.open::<AppendService>(peers.get_node_id(peer));
    let Ok(Err(error)) = timeout(context.settings.get_election_timeout(), opening).await else {
        return;
    };
    tracing::info!(leader = peer, %error, "the leader has stopped");

    drop_lease(raft, vote).await;
    let is_first = choose_successor(peer, *peers.hosts.slow_follower.lock()) == peers.own_index;
    let delay = if is_first { FIRST_CANDIDATE_DELAY } else { SECOND_CANDIDATE_DELAY };
    _ = timeout(delay, context.shorter_log_campaigned.notified()).await;
    let campaign = async || {
        if peers.log.get_vote() == Some(vote) && context.may_campaign() {
            _ = raft.trigger().elect(true).await;
        }
    };
    campaign().await;
    // A voter on a slow host may have refused because it had not dropped its lease yet.
    if is_first {
        sleep(CAMPAIGN_INTERVAL).await;
        campaign().await;
    }
}
