//! [`PeerHealth`]: what all connections of one node have found out about each peer that it dials.
//!
//! It costs no message and no timer, and holds only the peers that are being dialed or have failed.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_protocol::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A peer is unreachable once no attempt to connect has succeeded for this long.
const MIN_UNREACHABLE_TIME: Duration = Duration::from_secs(1);
/// A failure is forgotten after this long.
const FAILURE_LIFETIME: Duration = Duration::from_secs(20);

/// The keys come from operator-signed records, which bounds them.
#[derive(Default)]
pub(crate) struct PeerHealth(Mutex<BTreeMap<NodeId, PeerState>>);

#[derive(Default)]
struct PeerState {
    /// The first and the last failure or unfinished attempt since the last handshake.
    failure_times: Option<(Instant, Instant)>,
    /// When connections last stopped answering pings, and whether a handshake succeeded since.
    last_stall: Option<(Instant, bool)>,
    /// When a connection stalled although the peer had completed a handshake since the previous stall.
    repeated_stall_time: Option<Instant>,
}

fn is_recent(time: Instant, now: Instant) -> bool {
    now < time + FAILURE_LIFETIME
}

impl PeerState {
    fn record_failure(&mut self, now: Instant) {
        let earlier_times = self.failure_times.filter(|(_, last)| is_recent(*last, now));
        self.failure_times = Some((earlier_times.map_or(now, |(first, _)| first), now));
    }
}

impl PeerHealth {
    /// The attempt counts as failed until [`Self::record_handshake`], because its caller may give up first.
    pub fn record_attempt(&self, node: NodeId, now: Instant) {
        self.0.lock().entry(node).or_default().record_failure(now);
    }

    pub fn record_handshake(&self, node: NodeId, now: Instant) {
        let mut peers = self.0.lock();
        let Some(state) = peers.get_mut(&node) else { return };
        state.failure_times = None;
        match &mut state.last_stall {
            Some((time, has_reconnected)) if is_recent(*time, now) => *has_reconnected = true,
            _ => drop(peers.remove(&node)),
        }
    }

    /// An established connection has stopped answering pings.
    pub fn record_stall(&self, node: NodeId, now: Instant) {
        let mut peers = self.0.lock();
        let state = peers.entry(node).or_default();
        state.record_failure(now);
        if matches!(state.last_stall.replace((now, false)), Some((time, true)) if is_recent(time, now))
        {
            state.repeated_stall_time = Some(now);
        }
    }

    pub fn is_unreachable(&self, node: NodeId, now: Instant) -> bool {
        let times = self.0.lock().get(&node).and_then(|state| state.failure_times);
        times.is_some_and(|(first, last)| {
            now >= first + MIN_UNREACHABLE_TIME && is_recent(last, now)
        })
    }

    /// Returns whether connections to `node` open and then stall, as on a link that loses large packets.
    pub fn stalls_repeatedly(&self, node: NodeId, now: Instant) -> bool {
        let time = self.0.lock().get(&node).and_then(|state| state.repeated_stall_time);
        time.is_some_and(|time| is_recent(time, now))
    }

    pub fn list_peers(&self) -> Vec<NodeId> {
        self.0.lock().keys().copied().collect()
    }
}

impl super::Endpoint {
    /// Lists the peers that this node has recently dialed in vain for a second or more.
    pub fn list_unreachable_peers(&self) -> Vec<NodeId> {
        let mut nodes = self.0.health.list_peers();
        nodes.retain(|node| self.0.health.is_unreachable(*node, Instant::now()));
        nodes
    }

    /// Lists the peers whose connections open and then stall, as on a link that loses large packets.
    pub fn list_stalling_peers(&self) -> Vec<NodeId> {
        let mut nodes = self.0.health.list_peers();
        nodes.retain(|node| self.0.health.stalls_repeatedly(*node, Instant::now()));
        nodes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId::Relayer(0);
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn peer_is_unreachable_from_a_second_after_an_attempt_until_a_handshake_or_the_lifetime() {
        let (health, start) = (PeerHealth::default(), Instant::now());
        health.record_attempt(NODE, start);
        let states =
            [0, 1, 19, 20].map(|seconds| health.is_unreachable(NODE, start + seconds * SECOND));
        assert_eq!(states, [false, true, true, false]);
        health.record_handshake(NODE, start + SECOND);
        assert_eq!(health.list_peers(), []);
    }

    #[test]
    fn stalls_repeat_only_with_a_handshake_between_them() {
        let (health, start) = (PeerHealth::default(), Instant::now());
        (0..2).for_each(|_| health.record_stall(NODE, start));
        assert!(!health.stalls_repeatedly(NODE, start));
        health.record_handshake(NODE, start + SECOND);
        health.record_stall(NODE, start + 2 * SECOND);
        assert!(health.stalls_repeatedly(NODE, start + 2 * SECOND));
        assert!(!health.stalls_repeatedly(NODE, start + 2 * SECOND + FAILURE_LIFETIME));
    }
}
