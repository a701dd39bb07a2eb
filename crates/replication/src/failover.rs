//! Starts an election without waiting for a timeout when the leader's process has ended.
//!
//! This only affects liveness. No read relies on a lease, and the election starts with a pre-vote,
//! which the other follower refuses unless it has lost the leader too.

use std::time::Duration;

use openraft::raft::TransferLeaderRequest;
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::messages::AppendService;
use crate::types::list_peers;

/// The time that the other follower gets to notice the same.
const FIRST_CANDIDATE_DELAY: Duration = Duration::from_millis(20);
/// The time that the first candidate gets to win before the second one campaigns.
const SECOND_CANDIDATE_DELAY: Duration = Duration::from_millis(200);

/// Called when the append connection from replica `peer` has closed.
pub(crate) async fn replace_leader_if_stopped(member: &Member, peer: u8) {
    let Ok(raft) = member.get_raft() else { return };
    let peers = &member.peers;
    let get_vote = || peers.log.read_hard_state(|state| state.vote);
    let Some(vote) = get_vote().filter(|vote| vote.is_committed && vote.voted_for == peer) else {
        return;
    };
    // A live leader also closes connections. A slow one is left to the election timeout.
    let opening = peers.endpoint.open::<AppendService>(peers.get_node_id(peer));
    let Ok(Err(error)) = timeout(member.settings.get_election_timeout(), opening).await else {
        return;
    };
    tracing::info!(leader = peer, %error, "the leader has stopped");

    // A transfer to any other replica makes openraft drop the lease of `vote`, and nothing more.
    // Both calls fail only if Raft has stopped.
    _ = raft.handle_transfer_leader(TransferLeaderRequest::new(vote.into(), peer, None)).await;
    let is_first = list_peers(peer).next() == Some(peers.own_index);
    sleep(if is_first { FIRST_CANDIDATE_DELAY } else { SECOND_CANDIDATE_DELAY }).await;
    if get_vote() == Some(vote) && member.may_campaign() {
        _ = raft.trigger().elect(true).await;
    }
}
