//! Compares the logs of release 0.2.0 or earlier, before a group's first history merges them.
//!
//! A recovery by such a release used log ids again without a new history id, so only the entries can
//! tell a disk that it discarded from the others.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{PublicKey, encode};

use crate::Role;
use crate::context::ReplicaContext;
use crate::log::Log;
use crate::payload::Proposal;
use crate::peers::Peers;
use crate::types::LogId;

/// Bounds a probe and its reply.
const MAX_COMPARED_TERMS: usize = 256;
const MAX_READ_BYTES: usize = 4 << 20;

/// What the replica with the most recent legacy log keeps between the gate's rounds.
#[derive(Default)]
pub(crate) struct LegacyFindings {
    /// The last key that was searched for, and whether an unflushed entry shows it.
    key_search: Option<(PublicKey, bool)>,
    /// See [`LegacyConflict::VoidTail`].
    void_tail: Option<(u8, LogId)>,
}

/// What a replica reports of its legacy log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct LegacyLog {
    last_id: LogId,
    /// This entry is committed, so each more recent log of its history has it.
    flushed_id: Option<LogId>,
    /// False for a log that was restored from a backup, which may end anywhere.
    has_vote: bool,
    rotated_key: Option<PublicKey>,
    samples: Vec<(LogId, u32)>,
    pub has_diverged: bool,
    /// The peer that has to move its data away, and that data's last entry.
    pub void_tail: Option<(u8, LogId)>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum LegacyConflict {
    #[error("replica {peer} has another entry {id:?}")]
    DifferentEntry { peer: u8, id: LogId },
    #[error("it lacks the entry {id:?}, which replica {peer} has applied")]
    MissingEntry { peer: u8, id: LogId },
    #[error("it has the last entry of neither peer")]
    NoSharedTail,
    #[error(
        "it lacks the last entry {id:?} of replica {peer}, and a recovery may have discarded it"
    )]
    UnprovenTail { peer: u8, id: LogId },
    /// That peer was deposed or discarded. Raft could mend only the former, so it starts empty.
    #[error("replica {peer} has yet to move away its data, whose last entry {id:?} is void")]
    VoidTail { peer: u8, id: LogId },
}

/// What the rotations of the aggregator's key say about the most recent log. Each recovery is one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RotationEvidence {
    NoRotation,
    /// Its state or an entry shows the latest key that any replica knows, so it is not a discarded one.
    FollowsLastRotation,
    MayPrecedeRecovery,
}

/// Returns the aggregator's key in this node's registry, unless that is the first.
fn find_rotated_key(peers: &Peers) -> Option<PublicKey> {
    peers.endpoint.get_aggregator_keys().iter().skip(1).next_back().copied()
}

async fn find_rotation_evidence(
    context: &ReplicaContext,
    is_damaged: bool,
    peers: &[(u8, LegacyLog)],
) -> RotationEvidence {
    let (endpoint, own_key) = (&context.peers.endpoint, find_rotated_key(&context.peers));
    let peer_keys = Vec::from_iter(peers.iter().filter_map(|(_, log)| log.rotated_key));
    let known_keys = endpoint.get_aggregator_keys();
    match own_key {
        None if peer_keys.is_empty() => RotationEvidence::NoRotation,
        Some(key) if !is_damaged && peer_keys.iter().all(|it| known_keys.contains(it)) => {
            let known = context.legacy_findings.lock().key_search.filter(|it| it.0 == key);
            let is_shown = match known {
                Some((_, is_shown)) => is_shown,
                None => has_unflushed_key(context, key).await,
            };
            context.legacy_findings.lock().key_search = Some((key, is_shown));
            let state = context.state.lock_state().await;
            let check = state.has_seen_aggregator_key(endpoint.get_network_id(), key);
            drop(state);
            match is_shown || check.await {
                true => RotationEvidence::FollowsLastRotation,
                false => RotationEvidence::MayPrecedeRecovery,
            }
        }
        _ => RotationEvidence::MayPrecedeRecovery,
    }
}

/// Returns whether an entry after the flushed state shows the aggregator's `key`.
async fn has_unflushed_key(context: &ReplicaContext, key: PublicKey) -> bool {
    let (log, network) = (&context.peers.log, context.peers.endpoint.get_network_id());
    let [mut index, end_index] =
        [context.flushed.borrow().id, log.get_last_id()].map(|id| id.map_or(0, |id| id.index + 1));
    while index < end_index {
        let entries = log.read_entries(index..end_index, MAX_READ_BYTES).await;
        let Some(last) = entries.last() else { break };
        index = last.id.index + 1;
        let state = context.state.clone();
        let search = move || {
            entries.iter().any(|entry| {
                matches!(entry.payload.to_proposal(), Some(Proposal::Command(command))
                    if state.shows_aggregator_key(&command, network, key))
            })
        };
        if context.run_blocking(search).await {
            return true;
        }
    }
    false
}

/// Returns the checksum of each of the entries `ids` that `log` has.
async fn read_checksums(log: &Log, ids: BTreeSet<LogId>) -> Vec<(LogId, u32)> {
    let mut checksums = Vec::new();
    for id in ids.into_iter().filter(|id| log.contains_entry(*id)) {
        for entry in log.read_entries(id.index..id.index + 1, 0).await {
            checksums.push((entry.id, crc32fast::hash(&encode(&entry.payload))));
        }
    }
    checksums
}

impl LegacyLog {
    /// Returns the end of each term in a legacy log. The last id that two logs share in a term is the
    /// end of that term in one of them.
    pub fn list_compared_ids(peers: &Peers) -> Vec<LogId> {
        match peers.history.get_report().is_legacy() {
            true => peers.log.list_term_ends(MAX_COMPARED_TERMS),
            false => Vec::new(),
        }
    }

    /// Returns `None` unless the replica has a legacy log. `peer_ids` are the asking peer's compared ids.
    pub async fn read_own(context: &ReplicaContext, peer_ids: Vec<LogId>) -> Option<Self> {
        let (log, report) = (&context.peers.log, context.peers.history.get_report());
        let last_id = report.last_log_id.filter(|_| report.is_legacy())?;
        let peer_ids = peer_ids.into_iter().take(MAX_COMPARED_TERMS);
        let ids = peer_ids.chain(Self::list_compared_ids(&context.peers)).collect();
        let samples = read_checksums(log, ids).await;
        let flushed_id = context.flushed.borrow().id;
        let has_diverged = matches!(*context.role.borrow(), Role::Diverged { .. });
        Some(Self {
            last_id,
            flushed_id,
            has_diverged,
            void_tail: context.legacy_findings.lock().void_tail,
            has_vote: log.get_vote().is_some(),
            rotated_key: find_rotated_key(&context.peers),
            samples,
        })
    }
}

/// Checks that this replica's log, the most recent of its group, continues the logs of `peers`.
pub(crate) async fn check_legacy_logs(
    context: &ReplicaContext,
    is_damaged: bool,
    peers: &[(u8, LegacyLog)],
) -> Result<(), LegacyConflict> {
    let (log, evidence) =
        (&context.peers.log, find_rotation_evidence(context, is_damaged, peers).await);
    // The log of a damaged replica may have gaps, which look like a conflict.
    if is_damaged && evidence == RotationEvidence::NoRotation {
        return Ok(());
    }
    let ids = peers.iter().flat_map(|(_, peer)| &peer.samples).map(|(id, _)| *id).collect();
    let own_samples = read_checksums(log, ids).await;
    let contains_entry = |id| log.contains_entry(id);
    let result = compare_logs(log.get_purged_id(), contains_entry, &own_samples, evidence, peers);
    context.legacy_findings.lock().void_tail = match result {
        Err(LegacyConflict::VoidTail { peer, id }) => Some((peer, id)),
        _ => None,
    };
    result
}

fn compare_logs(
    purged_id: Option<LogId>,
    contains_entry: impl Fn(LogId) -> bool,
    own_samples: &[(LogId, u32)],
    evidence: RotationEvidence,
    peers: &[(u8, LegacyLog)],
) -> Result<(), LegacyConflict> {
    let has_entry = |id| purged_id == Some(id) || contains_entry(id);
    let may_be_purged =
        |id: LogId| purged_id.is_some_and(|it| id.index < it.index && id.term <= it.term);
    for &(peer, ref log) in peers {
        let is_different = |(id, checksum): &&(LogId, u32)| {
            own_samples.iter().any(|own| own.0 == *id && own.1 != *checksum)
        };
        if let Some(&(id, _)) = log.samples.iter().find(is_different) {
            return Err(LegacyConflict::DifferentEntry { peer, id });
        }
        if let Some(id) = log.flushed_id.filter(|id| !has_entry(*id) && !may_be_purged(*id)) {
            return Err(LegacyConflict::MissingEntry { peer, id });
        }
    }
    // One of two voters has all that is committed. A single one may lag by any distance.
    let voters = Vec::from_iter(peers.iter().filter(|(_, log)| log.has_vote));
    // After a recovery, a voter that seems to lag, or to be deposed, may be the only sound one.
    let is_proven = |id| match evidence {
        RotationEvidence::NoRotation => true,
        // A snapshot replaces all of such a peer's data, whichever history that has.
        RotationEvidence::FollowsLastRotation => has_entry(id) || may_be_purged(id),
        RotationEvidence::MayPrecedeRecovery => has_entry(id),
    };
    let is_continued = |id| has_entry(id) || voters.len() == 1 && may_be_purged(id);
    let shares_tail = voters.is_empty() || voters.iter().any(|(_, log)| is_continued(log.last_id));
    match voters.iter().map(|(peer, log)| (*peer, log.last_id)).find(|(_, id)| !is_proven(*id)) {
        Some((peer, id)) if shares_tail && evidence == RotationEvidence::FollowsLastRotation => {
            Err(LegacyConflict::VoidTail { peer, id })
        }
        Some((peer, id)) => Err(LegacyConflict::UnprovenTail { peer, id }),
        None if shares_tail => Ok(()),
        None => Err(LegacyConflict::NoSharedTail),
    }
}

#[cfg(test)]
mod tests {
    use super::LegacyConflict::*;
    use super::*;

    /// Has the entries 11 to 20 of term 2 and 21 to 30 of term 3. An entry's checksum is its index.
    fn compare_with_own_log(peers: [LegacyLog; 2]) -> Result<(), LegacyConflict> {
        compare_with_evidence(RotationEvidence::NoRotation, peers)
    }

    fn compare_with_evidence(
        evidence: RotationEvidence,
        peers: [LegacyLog; 2],
    ) -> Result<(), LegacyConflict> {
        let build_sample = |index| (LogId { term: 2 + u64::from(index > 20), index }, index as u32);
        let samples = Vec::from_iter((11..=30).map(build_sample));
        let contains_entry = |id| samples.iter().any(|sample| sample.0 == id);
        let peers = Vec::from_iter((1..).zip(peers));
        compare_logs(Some(LogId { term: 2, index: 10 }), contains_entry, &samples, evidence, &peers)
    }

    fn build_log(term: u64, index: u64) -> LegacyLog {
        let last_id = LogId { term, index };
        let samples = vec![(last_id, index as u32)];
        LegacyLog {
            last_id,
            flushed_id: None,
            has_vote: true,
            rotated_key: None,
            samples,
            has_diverged: false,
            void_tail: None,
        }
    }

    #[test]
    fn a_log_continues_lagging_deposed_and_restored_peers() {
        let lagging =
            LegacyLog { flushed_id: Some(LogId { term: 1, index: 3 }), ..build_log(1, 5) };
        let restored = LegacyLog { has_vote: false, ..lagging.clone() };
        for peers in [
            [lagging.clone(), build_log(2, 10)],
            [lagging, restored.clone()],
            [build_log(2, 35), build_log(3, 29)],
            [restored.clone(), restored],
        ] {
            assert_eq!(compare_with_own_log(peers), Ok(()));
        }
    }

    #[test]
    fn a_log_from_after_the_last_rotation_continues_a_lagging_peer_and_voids_another_tail() {
        let compare = |peer| {
            compare_with_evidence(RotationEvidence::FollowsLastRotation, [peer, build_log(3, 30)])
        };
        assert_eq!(compare(build_log(2, 5)), Ok(()));
        let id = LogId { term: 2, index: 25 };
        assert_eq!(compare(build_log(2, 25)), Err(VoidTail { peer: 1, id }));
        // Without a peer that shares its tail, the most recent log may be a restored one.
        for third in [build_log(2, 25), LegacyLog { has_vote: false, ..build_log(3, 30) }] {
            let peers = [build_log(2, 25), third];
            let result = compare_with_evidence(RotationEvidence::FollowsLastRotation, peers);
            assert_eq!(result, Err(UnprovenTail { peer: 1, id }));
        }
    }

    #[test]
    fn after_a_possible_recovery_a_log_must_have_the_last_entry_of_each_voter() {
        let compare = |peers| compare_with_evidence(RotationEvidence::MayPrecedeRecovery, peers);
        let restored = LegacyLog { has_vote: false, ..build_log(1, 5) };
        for third in [build_log(3, 30), restored] {
            for (term, index) in [(2, 5), (2, 25)] {
                let result = compare([build_log(term, index), third.clone()]);
                assert_eq!(result, Err(UnprovenTail { peer: 1, id: LogId { term, index } }));
            }
            assert_eq!(compare([build_log(2, 15), third]), Ok(()));
        }
    }

    #[test]
    fn a_log_of_another_recovery_continues_no_peer() {
        for (term, index) in [(2, 5), (2, 25), (2, 35), (3, 15)] {
            let peers = [build_log(term, index), build_log(term, index)];
            assert_eq!(compare_with_own_log(peers), Err(NoSharedTail));
        }
        let id = LogId { term: 2, index: 15 };
        let different = LegacyLog { samples: vec![(id, 0)], ..build_log(2, 25) };
        let result = compare_with_own_log([build_log(3, 30), different]);
        assert_eq!(result, Err(DifferentEntry { peer: 2, id }));
        for id in [LogId { term: 2, index: 25 }, LogId { term: 3, index: 5 }] {
            let applied = LegacyLog { flushed_id: Some(id), ..build_log(id.term, id.index) };
            let result = compare_with_own_log([applied, build_log(3, 30)]);
            assert_eq!(result, Err(MissingEntry { peer: 1, id }));
        }
    }
}
