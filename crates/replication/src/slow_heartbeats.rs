//! [`SlowHeartbeats`]: keeps the lease of a leader whose followers are both distant.
//!
//! openraft sends a follower one heartbeat at a time, and dates each from when it was requested. One that
//! has waited for its predecessor therefore renews the lease by up to a round trip less. Frequent requests
//! replace the waiting one.

use std::sync::Arc;

use tokio::sync::watch;
use tokio::time::sleep;

use crate::context::ReplicaContext;
use crate::raft_types::Raft;
use crate::types::PerReplica;

/// A round trip is slow if at most this many fit in the election timeout.
pub(crate) const MIN_ROUND_TRIPS_PER_TIMEOUT: u32 = 6;
const REQUESTS_PER_TIMEOUT: u32 = 20;

/// Whether each follower's last heartbeat was slow, or `None` if it failed.
#[derive(Default)]
pub(crate) struct SlowHeartbeats(watch::Sender<PerReplica<Option<bool>>>);

impl SlowHeartbeats {
    pub fn record_heartbeat(&self, follower: u8, is_slow: Option<bool>) {
        self.0.send_if_modified(|results| {
            results[usize::from(follower)] = is_slow;
            is_slow == Some(true) && !results.contains(&Some(false))
        });
    }
}

/// Runs forever. After a slow heartbeat without a fast follower, requests further ones for a lease.
pub(crate) async fn request_fresh_heartbeats(context: Arc<ReplicaContext>, raft: Raft) {
    let mut results = context.peers.slow_heartbeats.0.subscribe();
    while results.changed().await.is_ok() {
        for _ in 0..REQUESTS_PER_TIMEOUT {
            _ = raft.trigger().heartbeat().await;
            sleep(context.settings.get_election_timeout() / REQUESTS_PER_TIMEOUT).await;
        }
    }
}
