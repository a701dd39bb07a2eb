//! One replica process of the model: minimal Raft behind the real [`Gate`].

use super::Weakening;
use crate::gate::{Gate, Report};
use crate::types::{LogId, PerReplica, list_peers};

pub const MAX_LOG_LENGTH: usize = 3;
/// Every round uses this nonce, and a delayed reply to an earlier round gets `STALE_NONCE`. The
/// gate only compares nonces, and without a counter the number of rounds needs no bound.
pub const CURRENT_NONCE: u64 = 0;
pub const STALE_NONCE: u64 = 1;

/// The term of each entry, then zeros. With one leader a term, term and index identify an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(pub [u8; MAX_LOG_LENGTH]);

impl Log {
    pub fn get_length(self) -> u8 {
        self.0.iter().take_while(|term| **term > 0).count() as u8
    }

    pub fn get_prefix(self, length: u8) -> Self {
        Self(std::array::from_fn(|index| if index < length.into() { self.0[index] } else { 0 }))
    }

    pub fn get_last_term(self) -> u8 {
        self.0.into_iter().max().unwrap_or(0)
    }

    pub fn get_last_id(self) -> Option<LogId> {
        let index = self.get_length().checked_sub(1)?;
        Some(LogId { term: self.get_last_term().into(), index: index.into() })
    }

    pub fn count_common_entries(self, other: Self) -> u8 {
        self.0.iter().zip(other.0).take_while(|(own, other)| *other > 0 && **own == *other).count()
            as u8
    }

    pub fn starts_with(self, prefix: Self) -> bool {
        self.count_common_entries(prefix) == prefix.get_length()
    }
}

/// A granted vote or an acknowledgement is recorded at once and takes effect in any later step,
/// which covers every delay of that reply within the process start that sent the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    Candidate { has_peer_vote: bool },
    Leader { acknowledged_lengths: PerReplica<u8> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub index: u8,
    pub term: u8,
    pub voted_for: Option<u8>,
    pub log: Log,
    /// A crash keeps at least this many entries.
    pub synced_length: u8,
    /// The highest known incarnation of each replica. At `index` it is the process's own.
    pub incarnations: PerReplica<u8>,
    /// The credential of each of `incarnations`.
    pub credentials: PerReplica<u8>,
    pub role: Role,
    pub gate: Gate,
    pub may_campaign: bool,
    /// In the supervisor's memory.
    pub watermark: Option<Report>,
    /// What a supervised process has committed as a leader, until it has synced that too.
    pub unsynced_commit: Option<LogId>,
    /// Only with `Weakening::Demotion`: the replica with which this one exchanges no vote or entry.
    pub demoted_index: Option<u8>,
    /// Likewise: the process that has demoted the third replica, and whose gate needs only this one's report.
    pub covered_process: Option<u8>,
}

impl Process {
    /// Returns a process on an empty disk, behind its gate.
    pub fn new(index: u8, incarnation: u8) -> Self {
        let mut incarnations = PerReplica::default();
        incarnations[usize::from(index)] = incarnation;
        Self {
            index,
            term: 0,
            voted_for: None,
            log: Log::default(),
            synced_length: 0,
            incarnations,
            credentials: PerReplica::default(),
            role: Role::Follower,
            gate: Gate::new(index, CURRENT_NONCE),
            may_campaign: false,
            watermark: None,
            unsynced_commit: None,
            demoted_index: None,
            covered_process: None,
        }
    }

    pub fn get_incarnation(&self) -> u8 {
        self.incarnations[usize::from(self.index)]
    }

    pub fn get_credential(&self) -> u8 {
        self.credentials[usize::from(self.index)]
    }

    /// Mirrors `Peers::check_credential`.
    pub fn has_other_credential(&self, index: usize, incarnation: u8, credential: u8) -> bool {
        self.incarnations[index] == incarnation && self.credentials[index] != credential
    }

    pub fn has_passed_gate(&self) -> bool {
        self.gate.get_term_floor().is_some()
    }

    /// Replaces the gate by an open one that restricts nothing.
    pub fn bypass_gate(&mut self) {
        self.gate = Gate::new(self.index, CURRENT_NONCE);
        for peer in list_peers(self.index) {
            self.gate.receive_report(peer, CURRENT_NONCE, Report::default());
        }
        self.start_round();
        self.may_campaign = true;
    }

    pub fn restart(&mut self, log: Log) {
        (self.log, self.synced_length) = (log, log.get_length());
        (self.role, self.may_campaign) = (Role::Follower, false);
        (self.unsynced_commit, self.demoted_index, self.covered_process) = (None, None, None);
        self.gate = Gate::new(self.index, CURRENT_NONCE);
    }

    pub fn report_synced_state(&self) -> Report {
        let last_log_id = self.log.get_prefix(self.synced_length).get_last_id();
        Report {
            term: self.term.into(),
            last_log_id,
            incarnations: self.incarnations.map(u64::from),
        }
    }

    /// Mirrors `Watermark`. A step's replies take effect only in later steps, so a
    /// record at its end precedes them.
    pub fn record_watermark(&mut self, weakening: Option<Weakening>) {
        let is_synced = self.synced_length == self.log.get_length();
        let is_recording = match weakening {
            Some(Weakening::WatermarkBeforeCatchUp) => self.has_passed_gate(),
            _ => self.may_campaign && (is_synced || self.watermark.is_some()),
        };
        let synced = self.report_synced_state();
        self.unsynced_commit.take_if(|id| {
            Some(*id) <= synced.last_log_id || weakening == Some(Weakening::NoWatermarkCommit)
        });
        if is_recording {
            self.watermark =
                Some(Report { last_log_id: self.unsynced_commit.or(synced.last_log_id), ..synced });
        }
    }

    /// Mirrors `ReplicaContext::start`, after `restart`.
    pub fn resume(&mut self, weakening: Option<Weakening>) {
        let Some(mut watermark) = self.watermark else { return };
        match weakening {
            Some(Weakening::NoWatermarkTerm) => watermark.term = 0,
            Some(Weakening::NoWatermarkLog) => watermark.last_log_id = None,
            Some(Weakening::NoWatermarkIncarnations) => watermark.incarnations = [0; 3],
            _ => {}
        }
        if self.gate.resume(watermark, self.report_synced_state()) {
            self.store_term_floor();
        } else if weakening != Some(Weakening::WatermarkKeptBehindGate) {
            self.watermark = None;
        }
    }

    pub fn start_round(&mut self) {
        self.gate.start_round();
        self.gate.nonce = CURRENT_NONCE;
    }

    /// Mirrors `start_raft`.
    pub fn store_term_floor(&mut self) {
        let floor = self.gate.get_term_floor().expect("the gate is open") as u8;
        let term = floor.max(self.log.get_last_term());
        if self.term < term {
            (self.term, self.voted_for) = (term, Some(self.index));
        }
    }

    /// Mirrors `ReplicaContext::may_campaign`, at the earliest moment at which it can hold.
    pub fn observe_log(&mut self) {
        if !self.may_campaign && self.gate.observe_log(self.log.get_last_id()) {
            self.may_campaign = true;
            self.start_round();
        }
        // Raft refuses all that such a gate would, so these states need not be distinguished.
        if self.may_campaign
            && self
                .gate
                .get_term_floor()
                .is_some_and(|floor| (1..self.term.into()).contains(&floor))
        {
            self.bypass_gate();
        }
    }

    /// Returns whether the vote is granted.
    pub fn handle_vote(&mut self, candidate: u8, term: u8, log: Log) -> bool {
        let is_granted = self.gate.may_grant_vote(term.into(), log.get_last_id())
            && log.get_last_id() >= self.log.get_last_id()
            && (term > self.term
                || term == self.term && self.voted_for.is_none_or(|index| index == candidate));
        if is_granted {
            (self.term, self.voted_for, self.role) = (term, Some(candidate), Role::Follower);
        }
        is_granted
    }

    /// Returns whether `prefix` of the leader's log is accepted. It is not synced yet.
    pub fn handle_append(&mut self, leader: u8, term: u8, prefix: Log) -> bool {
        if !self.has_passed_gate() || term < self.term {
            return false;
        }
        (self.term, self.voted_for, self.role) = (term, Some(leader), Role::Follower);
        if !self.log.starts_with(prefix) {
            self.synced_length = self.synced_length.min(self.log.count_common_entries(prefix));
            self.log = prefix;
        }
        true
    }

    pub fn append_entry(&mut self) {
        self.log.0[usize::from(self.log.get_length())] = self.term;
    }
}
