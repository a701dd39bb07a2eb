//! Compares the logs of release 0.2.0 or earlier, before a group's first history merges them.
//!
//! A recovery by such a release used log ids again without a new history id, so only the entries can
//! tell a disk that it discarded from the others.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::encode;

use crate::context::ReplicaContext;
use crate::log::Log;
use crate::types::LogId;

/// The sampled entries are 0, 1, 3, 7 and so on before the last.
const MAX_SAMPLE_COUNT: u32 = 8;

/// What a replica reports of its legacy log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct LegacyLog {
    last_id: LogId,
    /// This entry is committed, so each more recent log of its history has it.
    flushed_id: Option<LogId>,
    /// False for a log that was restored from a backup, which may end anywhere.
    has_vote: bool,
    samples: Vec<(LogId, u32)>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum LegacyConflict {
    #[error("replica {peer} has another entry {id:?}")]
    DifferentEntry { peer: u8, id: LogId },
    #[error("it lacks the entry {id:?}, which replica {peer} has applied")]
    MissingEntry { peer: u8, id: LogId },
    #[error("it has the last entry of neither peer")]
    NoSharedTail,
}

async fn read_checksum(log: &Log, index: u64) -> Option<(LogId, u32)> {
    let entry = log.read_entries(index..index + 1, 0).await.pop()?;
    Some((entry.id, crc32fast::hash(&encode(&entry.payload))))
}

impl LegacyLog {
    /// Returns `None` unless the replica has a legacy log.
    pub async fn read_own(context: &ReplicaContext) -> Option<Self> {
        let (log, report) = (&context.peers.log, context.peers.history.get_report());
        let last_id = report.last_log_id.filter(|_| report.is_legacy())?;
        let mut samples = Vec::new();
        for exponent in 0..MAX_SAMPLE_COUNT {
            if let Some(index) = (last_id.index + 1).checked_sub(1 << exponent) {
                samples.extend(read_checksum(log, index).await);
            }
        }
        let flushed_id = context.flushed.borrow().id;
        Some(Self { last_id, flushed_id, has_vote: log.get_vote().is_some(), samples })
    }
}

/// Checks that `log`, the most recent of its group, continues the logs of `peers`.
pub(crate) async fn check_legacy_logs(
    log: &Log,
    peers: &[(u8, LegacyLog)],
) -> Result<(), LegacyConflict> {
    let mut own_samples = Vec::new();
    for (id, _) in peers.iter().flat_map(|(_, peer)| &peer.samples) {
        own_samples.extend(read_checksum(log, id.index).await);
    }
    compare_logs(log.get_purged_id(), |id| log.contains_entry(id), &own_samples, peers)
}

fn compare_logs(
    purged_id: Option<LogId>,
    contains_entry: impl Fn(LogId) -> bool,
    own_samples: &[(LogId, u32)],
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
    // One peer may lag or end in uncommitted entries, but the other then has all that is committed.
    let voters = Vec::from_iter(peers.iter().filter(|(_, log)| log.has_vote));
    match voters.is_empty() || voters.iter().any(|(_, log)| has_entry(log.last_id)) {
        true => Ok(()),
        false => Err(LegacyConflict::NoSharedTail),
    }
}

#[cfg(test)]
mod tests {
    use super::LegacyConflict::*;
    use super::*;

    /// Has the entries 11 to 20 of term 2 and 21 to 30 of term 3. An entry's checksum is its index.
    fn compare_with_own_log(peers: [LegacyLog; 2]) -> Result<(), LegacyConflict> {
        let build_sample = |index| (LogId { term: 2 + u64::from(index > 20), index }, index as u32);
        let samples = Vec::from_iter((11..=30).map(build_sample));
        let contains_entry = |id| samples.iter().any(|sample| sample.0 == id);
        let peers = Vec::from_iter((1..).zip(peers));
        compare_logs(Some(LogId { term: 2, index: 10 }), contains_entry, &samples, &peers)
    }

    fn build_log(term: u64, index: u64) -> LegacyLog {
        let last_id = LogId { term, index };
        let samples = vec![(last_id, index as u32)];
        LegacyLog { last_id, flushed_id: None, has_vote: true, samples }
    }

    #[test]
    fn a_log_continues_lagging_deposed_and_restored_peers() {
        let lagging =
            LegacyLog { flushed_id: Some(LogId { term: 1, index: 3 }), ..build_log(1, 5) };
        let restored = LegacyLog { has_vote: false, ..lagging.clone() };
        for peers in [
            [lagging, build_log(2, 10)],
            [build_log(2, 35), build_log(3, 29)],
            [restored.clone(), restored],
        ] {
            assert_eq!(compare_with_own_log(peers), Ok(()));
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
