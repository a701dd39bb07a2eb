//! Lists the actions that a state of the model enables, within the bounds.

use super::group::{Action, Body, Delivery, Group, Message};
use super::process::{CURRENT_NONCE, Log, Process, Role};
use super::{Bounds, DiskFault, Weakening};

pub fn list_actions(group: &Group, bounds: &Bounds, actions: &mut Vec<Action>) {
    for process in 0..group.processes.len() {
        list_local_actions(group, process, bounds, actions);
        list_sends(group, process, bounds, actions);
    }
    for (slot, message) in group.delayed.iter().enumerate() {
        actions.push(Action::Lose { slot });
        let deliveries = list_deliveries(message.body, group, bounds);
        actions.extend(deliveries.iter().map(|&delivery| Action::Deliver { slot, delivery }));
    }
    if group.restart_count < bounds.max_restart_count {
        actions.push(Action::LosePower);
        for (process, state) in group.processes.iter().enumerate() {
            let lengths = state.synced_length..=state.log.get_length();
            actions.extend(lengths.map(|kept_length| Action::Crash { process, kept_length }));
        }
    }
    list_disk_faults(group, bounds, actions);
    if matches!(bounds.weakening, Some(Weakening::Demotion | Weakening::DemotionWithFixedVoters)) {
        // Only replica 2 is demoted. Process 3 replaces replica 0.
        for (process, voter) in [(0, 1), (1, 0), (1, 3)] {
            if voter < group.processes.len() {
                actions.extend([
                    Action::Demote { process, voter },
                    Action::Promote { process, voter },
                ]);
            }
        }
    }
}

/// Only a crash distinguishes unsynced entries from those whose acknowledgement is never used.
fn list_deliveries(body: Body, group: &Group, bounds: &Bounds) -> &'static [Delivery] {
    match body {
        Body::Append { .. } if group.restart_count < bounds.max_restart_count => {
            &[Delivery::Complete, Delivery::Unsynced]
        }
        _ => &[Delivery::Complete],
    }
}

fn list_local_actions(group: &Group, process: usize, bounds: &Bounds, actions: &mut Vec<Action>) {
    let Process { term, log, role, may_campaign, .. } = group.processes[process];
    if may_campaign {
        actions.extend((term + 1..=bounds.max_term).map(|term| Action::Campaign { process, term }));
    }
    match role {
        Role::Candidate { has_peer_vote: true } => actions.push(Action::BecomeLeader { process }),
        Role::Leader { acknowledged_lengths } => {
            if log.get_length() < bounds.max_log_length {
                actions.push(Action::Propose { process });
            }
            let lengths = 1..=acknowledged_lengths.into_iter().max().unwrap_or(0);
            let lengths = lengths.filter(|length| log.get_prefix(*length).get_last_term() == term);
            actions.extend(lengths.map(|length| Action::Commit { process, length }));
        }
        Role::Candidate { .. } | Role::Follower => {}
    }
}

fn list_sends(group: &Group, sender: usize, bounds: &Bounds, actions: &mut Vec<Action>) {
    let Process { index, term, log, role, incarnations, credentials, .. } = group.processes[sender];
    let peers = group.processes.iter().enumerate().filter(|(_, peer)| peer.index != index);
    for (receiver, peer) in peers {
        let mut push_sends = |body| {
            let message = Message { sender, receiver, body };
            let deliveries = list_deliveries(body, group, bounds).iter();
            actions.extend(deliveries.map(|&delivery| Action::Send(message, delivery)));
            if group.delayed.len() < bounds.max_delayed_count {
                actions.push(Action::Send(message, Delivery::Delayed));
            }
        };
        match role {
            Role::Follower => {}
            Role::Candidate { .. } => push_sends(Body::Vote { term, log }),
            Role::Leader { .. } => (1..=log.get_length()).for_each(|length| {
                push_sends(Body::Append { term, prefix: log.get_prefix(length) })
            }),
        }
        if !peer.may_campaign {
            push_sends(Body::Report { nonce: CURRENT_NONCE, term, log, incarnations, credentials });
        }
    }
}

fn list_disk_faults(group: &Group, bounds: &Bounds, actions: &mut Vec<Action>) {
    // A group loses one disk at a time: the previous one has caught up and is synced.
    let has_recovered = group.get_faulted_process(bounds).is_none_or(|process| {
        process.may_campaign && process.synced_length == process.log.get_length()
    });
    // The same disk may change again at any time, which for a rollback matters only to a watermark.
    let last_fault = bounds.disk_faults[..group.disk_fault_count].last();
    let is_allowed = |fault: &&DiskFault| {
        let may_repeat = bounds.is_supervised || matches!(fault, DiskFault::Replacement { .. });
        has_recovered
            || may_repeat && last_fault == Some(fault)
            || bounds.weakening == Some(Weakening::ConcurrentRebuilds)
    };
    match bounds.disk_faults.get(group.disk_fault_count).filter(is_allowed) {
        None => {}
        Some(&DiskFault::Replacement { index }) => {
            actions.push(Action::Replace { index, log: Log::default() });
        }
        Some(DiskFault::Move) => {
            let lengths = 0..=group.committed.count_common_entries(group.processes[0].log);
            let copies = lengths.map(|length| group.committed.get_prefix(length));
            actions.extend(copies.map(|log| Action::Replace { index: 0, log }));
        }
        Some(&DiskFault::Rollback { process }) => {
            let state = &group.processes[process];
            for source in [state.log, group.overwritten_log] {
                for log in (0..=source.get_length()).map(|length| source.get_prefix(length)) {
                    for term in 0..=state.term {
                        actions.extend([false, true].map(|keeps_fences| Action::RollBack {
                            process,
                            term,
                            log,
                            keeps_fences,
                        }));
                    }
                }
            }
        }
    }
}
