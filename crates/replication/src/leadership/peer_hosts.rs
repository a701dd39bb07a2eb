//! [`PeerHosts`]: what a replica knows of its peers' hosts, from messages that they send anyway.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::HostReport;
use crate::types::{PerReplica, list_peers};

/// What a leader adds to its appends and heartbeats.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct LeaderNote {
    pub host: HostReport,
    /// The follower whose host is clearly slower than the other's. An election avoids it.
    pub slow_follower: Option<u8>,
}

#[derive(Default)]
pub(crate) struct PeerHosts {
    /// Each with the time at which it arrived.
    reports: Mutex<PerReplica<Option<(HostReport, Instant)>>>,
    /// As the last leader has named it, which may be this replica.
    pub slow_follower: Mutex<Option<u8>>,
}

impl PeerHosts {
    pub fn record_report(&self, peer: u8, report: HostReport) {
        self.reports.lock()[usize::from(peer)] = Some((report, Instant::now()));
    }

    pub fn record_note(&self, leader: u8, note: LeaderNote) {
        self.record_report(leader, note.host);
        *self.slow_follower.lock() = note.slow_follower;
    }

    pub fn find_report(&self, peer: u8, max_age: Duration) -> Option<HostReport> {
        let (report, time) = self.reports.lock()[usize::from(peer)]?;
        (time.elapsed() <= max_age).then_some(report)
    }
}

/// Returns the follower that should replace `leader` if both have the same log: the next in order, so that
/// a lost host's groups spread, unless that is `slow_follower`.
pub(crate) fn choose_successor(leader: u8, slow_follower: Option<u8>) -> u8 {
    let successor = list_peers(leader).find(|index| Some(*index) != slow_follower);
    successor.expect("a group has two followers")
}
