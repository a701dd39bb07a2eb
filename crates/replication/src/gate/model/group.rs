//! The state of the modelled group, and the effect of each action on it.

use super::process::{CURRENT_NONCE, Log, MAX_LOG_LENGTH, Process, Role, STALE_NONCE};
use super::{Bounds, DiskFault, Weakening};
use crate::gate::Report;
use crate::types::list_peers;

const DEMOTED_INDEX: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Body {
    Vote { term: u8, log: Log },
    Append { term: u8, prefix: Log },
    Report { nonce: u64, term: u8, log: Log, incarnations: [u8; 3], credentials: [u8; 3] },
}

/// `sender` and `receiver` are indexes in `Group::processes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Message {
    pub sender: usize,
    pub receiver: usize,
    pub body: Body,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The request is handled, and its reply recorded if the sender still awaits it.
    Complete,
    /// The entries are appended, but neither synced nor acknowledged.
    Unsynced,
    Delayed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Terms may be skipped, which covers learning a term from a rejection.
    Campaign {
        process: usize,
        term: u8,
    },
    BecomeLeader {
        process: usize,
    },
    Propose {
        process: usize,
    },
    Commit {
        process: usize,
        length: u8,
    },
    /// Sends a request. A report is sent in reply to the receiver's probe.
    Send(Message, Delivery),
    Deliver {
        slot: usize,
        delivery: Delivery,
    },
    Lose {
        slot: usize,
    },
    Crash {
        process: usize,
        kept_length: u8,
    },
    /// Restarts all processes, and loses all unsynced entries and all watermarks.
    LosePower,
    RollBack {
        process: usize,
        term: u8,
        log: Log,
        keeps_fences: bool,
    },
    Replace {
        index: u8,
        log: Log,
    },
    /// In one step, which no real protocol improves on.
    Demote {
        process: usize,
        voter: usize,
    },
    Promote {
        process: usize,
        voter: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    /// By replica index, and then each replacement once it has started.
    pub processes: Vec<Process>,
    /// Sorted, so that the order of sending does not distinguish states.
    pub delayed: Vec<Message>,
    pub restart_count: u8,
    pub disk_fault_count: usize,
    /// The last log of the next rollback's replica that a leader overwrote. A backup may hold it.
    pub overwritten_log: Log,
    /// One bit for each term that has had a leader.
    elected_terms: u8,
    pub has_second_leader: bool,
    pub committed: Log,
    /// The lowest term in which each entry of `committed` was committed.
    pub commit_terms: [u8; MAX_LOG_LENGTH],
    pub has_conflicting_commit: bool,
}

impl Group {
    pub fn new() -> Self {
        let mut processes = Vec::from_iter((0..3).map(|index| Process::new(index, 0)));
        processes.iter_mut().for_each(Process::bypass_gate);
        Self {
            processes,
            delayed: Vec::new(),
            restart_count: 0,
            disk_fault_count: 0,
            overwritten_log: Log::default(),
            elected_terms: 0,
            has_second_leader: false,
            committed: Log::default(),
            commit_terms: [0; MAX_LOG_LENGTH],
            has_conflicting_commit: false,
        }
    }

    /// Returns the process whose disk the last fault affected.
    pub fn get_faulted_process(&self, bounds: &Bounds) -> Option<&Process> {
        Some(match bounds.disk_faults[self.disk_fault_count.checked_sub(1)?] {
            DiskFault::Rollback { process } => &self.processes[process],
            DiskFault::Replacement { .. } | DiskFault::Move => self.processes.last()?,
        })
    }

    fn get_latest_incarnation(&self, index: u8) -> u8 {
        let processes = self.processes.iter().filter(|process| process.index == index);
        processes.map(Process::get_incarnation).max().expect("each replica has a process")
    }

    /// Returns whether a current replica has synced every committed entry, and every leader holds
    /// those that were committed up to its term.
    pub fn preserves_commits(&self) -> bool {
        let is_durable = self.processes.iter().any(|process| {
            process.get_incarnation() == self.get_latest_incarnation(process.index)
                && process.log.get_prefix(process.synced_length).starts_with(self.committed)
        });
        let mut leaders =
            self.processes.iter().filter(|process| matches!(process.role, Role::Leader { .. }));
        let are_leaders_complete = leaders.all(|leader| {
            let terms = self.commit_terms.iter().filter(|term| (1..=leader.term).contains(*term));
            leader.log.starts_with(self.committed.get_prefix(terms.count() as u8))
        });
        is_durable && are_leaders_complete && !self.has_conflicting_commit
    }

    /// Returns `None` if `action` is refused.
    pub fn apply_action(mut self, action: Action, bounds: &Bounds) -> Option<Self> {
        let is_late = bounds.weakening == Some(Weakening::WatermarkAfterReply);
        if is_late && !matches!(action, Action::RollBack { .. }) {
            self.record_watermarks(bounds);
        }
        match action {
            Action::Campaign { process, term } => {
                let candidate = &mut self.processes[process];
                (candidate.term, candidate.voted_for) = (term, Some(candidate.index));
                candidate.role = Role::Candidate { has_peer_vote: false };
            }
            Action::BecomeLeader { process } => {
                let leader = &mut self.processes[process];
                leader.role = Role::Leader { acknowledged_lengths: [0; 3] };
                if leader.log.get_length() < bounds.max_log_length {
                    leader.append_entry();
                }
                self.has_second_leader |= self.elected_terms & 1 << leader.term != 0;
                self.elected_terms |= 1 << leader.term;
            }
            Action::Propose { process } => self.processes[process].append_entry(),
            Action::Commit { process, length } => {
                self.commit_entries(process, length);
                let leader = &mut self.processes[process];
                let id =
                    leader.log.get_prefix(length).get_last_id().filter(|_| bounds.is_supervised);
                leader.unsynced_commit = leader.unsynced_commit.max(id);
            }
            Action::Send(message, delivery) => self.send_message(message, delivery, bounds)?,
            Action::Deliver { slot, delivery } => {
                let message = self.delayed.remove(slot);
                self.deliver_message(message, delivery, false, bounds)?;
            }
            Action::Lose { slot } => _ = self.delayed.remove(slot),
            Action::Crash { process, kept_length } => {
                self.restart_count += 1;
                let log = self.processes[process].log.get_prefix(kept_length);
                self.restart_process(process, log, bounds);
            }
            Action::LosePower => {
                self.restart_count += 1;
                for process in 0..self.processes.len() {
                    let Process { log, synced_length, .. } = self.processes[process];
                    self.processes[process].watermark = None;
                    self.restart_process(process, log.get_prefix(synced_length), bounds);
                }
            }
            Action::RollBack { process, term, log, keeps_fences } => {
                self.disk_fault_count += 1;
                self.overwritten_log = Log::default();
                let restored = &mut self.processes[process];
                if !keeps_fences {
                    let mut empty = Process::new(restored.index, restored.get_incarnation());
                    empty.credentials[usize::from(empty.index)] = restored.get_credential();
                    *restored = Process { watermark: restored.watermark, ..empty };
                }
                (restored.term, restored.voted_for) = (term, None);
                self.restart_process(process, log, bounds);
            }
            Action::Demote { process, voter } => {
                let [own, other] = [process, voter].map(|index| &self.processes[index]);
                let is_covered =
                    own.term <= other.term && own.log.get_last_id() <= other.log.get_last_id();
                let is_allowed = is_covered && own.may_campaign && other.may_campaign;
                (is_allowed && self.are_connected(process, voter, bounds)).then_some(())?;
                self.processes[voter].covered_process = Some(process as u8);
                self.processes[process].demoted_index = Some(DEMOTED_INDEX);
            }
            Action::Promote { process, voter } => {
                let is_allowed = bounds.weakening != Some(Weakening::DemotionWithFixedVoters)
                    || self.processes[voter].covered_process == Some(process as u8);
                (is_allowed && self.are_connected(process, voter, bounds)).then_some(())?;
                self.processes[voter].covered_process = None;
                self.processes[process].demoted_index = None;
            }
            Action::Replace { index, log } => {
                self.disk_fault_count += 1;
                let incarnation = match bounds.reuses_incarnation {
                    true => 1,
                    false => self.get_latest_incarnation(index) + 1,
                };
                let mut replacement = Process::new(index, incarnation);
                if bounds.weakening != Some(Weakening::NoCredentials) {
                    replacement.credentials[usize::from(index)] = self.processes.len() as u8;
                }
                self.processes.push(replacement);
                self.restart_process(self.processes.len() - 1, log, bounds);
            }
        }
        self.processes.iter_mut().for_each(Process::observe_log);
        if !is_late {
            self.record_watermarks(bounds);
        }
        self.delayed.sort_unstable();
        Some(self)
    }

    pub fn record_watermarks(&mut self, bounds: &Bounds) {
        if bounds.is_supervised {
            self.processes
                .iter_mut()
                .for_each(|process| process.record_watermark(bounds.weakening));
        }
    }

    fn commit_entries(&mut self, process: usize, length: u8) {
        let leader = &mut self.processes[process];
        let Role::Leader { acknowledged_lengths } = leader.role else { unreachable!() };
        // With both followers in the quorum, the leader's own entries may still be unsynced.
        if acknowledged_lengths.iter().filter(|acknowledged| **acknowledged >= length).count() < 2 {
            leader.synced_length = leader.synced_length.max(length);
        }
        let prefix = leader.log.get_prefix(length);
        if prefix.starts_with(self.committed) {
            self.committed = prefix;
        }
        self.has_conflicting_commit |= !self.committed.starts_with(prefix);
        for term in &mut self.commit_terms[..length.into()] {
            *term = if *term == 0 { leader.term } else { leader.term.min(*term) };
        }
    }

    fn restart_process(&mut self, process: usize, log: Log, bounds: &Bounds) {
        self.processes[process].restart(log);
        self.processes[process].resume(bounds.weakening);
        if bounds.weakening == Some(Weakening::NoGate) {
            self.processes[process].bypass_gate();
        }
        self.expire_nonce(process);
    }

    fn expire_nonce(&mut self, process: usize) {
        for message in self.delayed.iter_mut().filter(|message| message.receiver == process) {
            if let Body::Report { nonce, .. } = &mut message.body {
                *nonce = STALE_NONCE;
            }
        }
    }

    /// Mirrors `Peers::check_incarnation` and `Peers::accept_reply`.
    fn is_fenced(&self, process: usize, peer: usize, bounds: &Bounds) -> bool {
        let (process, peer) = (&self.processes[process], &self.processes[peer]);
        let (index, incarnation) = (usize::from(process.index), process.get_incarnation());
        bounds.weakening != Some(Weakening::NoFence)
            && (incarnation < peer.incarnations[index]
                || peer.has_other_credential(index, incarnation, process.get_credential()))
    }

    fn are_connected(&self, process: usize, peer: usize, bounds: &Bounds) -> bool {
        !self.is_fenced(process, peer, bounds) && !self.is_fenced(peer, process, bounds)
    }

    fn send_message(
        &mut self,
        mut message: Message,
        delivery: Delivery,
        bounds: &Bounds,
    ) -> Option<()> {
        if let Body::Report { incarnations, credentials, .. } = &mut message.body {
            // Mirrors `handle_probe`.
            if self.is_fenced(message.receiver, message.sender, bounds) {
                return None;
            }
            let prober = &self.processes[message.receiver];
            let (index, incarnation) = (usize::from(prober.index), prober.get_incarnation());
            if incarnations[index] < incarnation {
                let sender = &self.processes[message.sender];
                if bounds.weakening == Some(Weakening::DemotionWithFixedVoters)
                    && (sender.demoted_index.is_some() || sender.covered_process.is_some())
                {
                    return None;
                }
                (incarnations[index], credentials[index]) = (incarnation, prober.get_credential());
            }
            let sender = &mut self.processes[message.sender];
            (sender.incarnations, sender.credentials) = (*incarnations, *credentials);
        }
        if delivery == Delivery::Delayed {
            self.delayed.push(message);
            return Some(());
        }
        self.deliver_message(message, delivery, true, bounds)
    }

    /// A delayed request whose sender still awaits the reply has the effect of a new request, so
    /// only `is_awaited` ones record a reply.
    fn deliver_message(
        &mut self,
        Message { sender, receiver, body }: Message,
        delivery: Delivery,
        is_awaited: bool,
        bounds: &Bounds,
    ) -> Option<()> {
        if self.is_fenced(sender, receiver, bounds) {
            return None;
        }
        let records_reply = is_awaited && !self.is_fenced(receiver, sender, bounds);
        let sender_index = self.processes[sender].index;
        let [from, to] = [sender, receiver].map(|index| &self.processes[index]);
        let is_covered = from.covered_process == Some(receiver as u8);
        let is_demoted =
            from.demoted_index == Some(to.index) || to.demoted_index == Some(from.index);
        let process = &mut self.processes[receiver];
        match body {
            Body::Vote { .. } | Body::Append { .. } if is_demoted => return None,
            Body::Vote { term, log } => {
                process.handle_vote(sender_index, term, log).then_some(())?;
                if records_reply {
                    self.processes[sender].role = Role::Candidate { has_peer_vote: true };
                }
            }
            Body::Append { term, prefix } => {
                let previous_log = process.log;
                process.handle_append(sender_index, term, prefix).then_some(())?;
                let rollback = DiskFault::Rollback { process: receiver };
                if !process.log.starts_with(previous_log)
                    && bounds.disk_faults.get(self.disk_fault_count) == Some(&rollback)
                {
                    self.overwritten_log = previous_log;
                }
                if delivery == Delivery::Complete {
                    process.synced_length = process.synced_length.max(prefix.get_length());
                    let index = usize::from(process.index);
                    if records_reply
                        && let Role::Leader { acknowledged_lengths: lengths } =
                            &mut self.processes[sender].role
                    {
                        lengths[index] = lengths[index].max(prefix.get_length());
                    }
                }
            }
            Body::Report { nonce, term, log, incarnations, credentials } => {
                let has_conflict = (0..3).any(|index| {
                    process.has_other_credential(index, incarnations[index], credentials[index])
                });
                (!has_conflict).then_some(())?;
                let (term, last_log_id) = (term.into(), log.get_last_id());
                let report =
                    Report { term, last_log_id, incarnations: incarnations.map(u64::from) };
                let mut weakening = bounds.weakening;
                if is_covered {
                    (process.demoted_index, weakening) =
                        (Some(DEMOTED_INDEX), Some(Weakening::OnePeer));
                }
                if receive_report(process, sender_index, nonce, report, credentials, weakening) {
                    self.expire_nonce(receiver);
                }
            }
        }
        Some(())
    }
}

/// Mirrors `probe_missing_peers`, and starts the next round as soon as one is complete. Returns
/// whether it did. A weakening falsifies the gate's input, so the gate itself is always the real one.
fn receive_report(
    process: &mut Process,
    peer: u8,
    mut nonce: u64,
    mut report: Report,
    credentials: [u8; 3],
    weakening: Option<Weakening>,
) -> bool {
    let had_passed_gate = process.has_passed_gate();
    match weakening {
        Some(Weakening::NoTermFloor) => report.term = 0,
        Some(Weakening::NoLogFloor) => report.last_log_id = None,
        Some(Weakening::NoNonce) => nonce = CURRENT_NONCE,
        Some(Weakening::NoReportedIncarnations) => report.incarnations = [0; 3],
        Some(Weakening::OnePeer) => {
            for other in list_peers(process.index).filter(|other| *other != peer) {
                process.gate.receive_report(other, nonce, report);
            }
        }
        _ => {}
    }
    if nonce == CURRENT_NONCE {
        for index in list_peers(process.index).map(usize::from) {
            if process.incarnations[index] < report.incarnations[index] as u8 {
                process.incarnations[index] = report.incarnations[index] as u8;
                process.credentials[index] = credentials[index];
            }
        }
    }
    process.gate.receive_report(peer, nonce, report);
    let is_complete = process.gate.list_missing_peers().is_empty();
    if is_complete {
        if !had_passed_gate {
            process.store_term_floor();
        }
        process.start_round();
    }
    is_complete
}
