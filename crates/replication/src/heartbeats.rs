//! Has Raft send heartbeats only once a follower has acknowledged nothing for the heartbeat interval.
//!
//! openraft's own timer has a fixed period, so it also fires between the entries of a quiet group and the
//! batches of a lazy follower. See `journal/replication/idle-cost.md`.

use std::sync::Arc;

use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep_until};

use crate::Role;
use crate::context::ReplicaContext;
use crate::raft_types::Raft;
use crate::types::list_peers;

/// Runs forever. Raft ignores the request unless it leads.
pub(crate) async fn request_due_heartbeats(context: Arc<ReplicaContext>, raft: Raft) {
    let grid = context.peers.endpoint.get_host().get_timer_grid();
    let (interval, mut role) =
        (context.settings.get_heartbeat_interval(), context.role.subscribe());
    let mut requested_at = Instant::now();
    while role.wait_for(|role| !matches!(role, Role::Follower { leader: Some(_) })).await.is_ok() {
        let contact_time =
            find_oldest_contact(&context, &raft).unwrap_or(requested_at).max(requested_at);
        if Instant::now() < contact_time + interval {
            sleep_until(grid.round_deadline(contact_time, interval)).await;
        } else {
            requested_at = Instant::now();
            _ = raft.trigger().heartbeat().await;
        }
    }
}

/// Returns when the last acknowledged message was sent, to the follower for which that is longest ago.
fn find_oldest_contact(context: &ReplicaContext, raft: &Raft) -> Option<Instant> {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let get_contact_time = |index| *metrics.heartbeat.as_ref()?.get(&index)?;
    let age = list_peers(context.peers.own_index).map(get_contact_time).min()??.elapsed();
    Some(Instant::now() - age)
}
