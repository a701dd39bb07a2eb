//! Decides from the origins of a group's disks whether its log holds every committed entry. No IO.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::REPLICA_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DiskOrigin {
    /// Built from a backup.
    Restored,
    /// Without a log when this process or an earlier one started.
    Empty,
    /// Neither, or it has since caught up with a group that has lost nothing unrecorded.
    Intact,
    /// As `Intact`, and the replica leads and has checked the group in this term.
    CheckedLeader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogVerdict {
    /// The restart gate gives every replica all that was committed.
    Complete,
    /// Also the verdict on a new group.
    PossiblyRolledBack,
}

/// `origins` are those of the replicas that have answered. Returns `None` if more must.
pub fn judge_origins(origins: &[DiskOrigin]) -> Option<LogVerdict> {
    let count = |origin| origins.iter().filter(|found| **found == origin).count();
    let majority = usize::from(REPLICA_COUNT) / 2 + 1;
    if count(DiskOrigin::CheckedLeader) > 0 || count(DiskOrigin::Intact) >= majority {
        return Some(LogVerdict::Complete);
    }
    (count(DiskOrigin::Restored) + count(DiskOrigin::Empty) >= majority)
        .then_some(LogVerdict::PossiblyRolledBack)
}

#[cfg(test)]
mod tests {
    use super::DiskOrigin::*;
    use super::LogVerdict::*;
    use super::*;

    #[test]
    fn a_restored_disk_needs_two_intact_ones_beside_it() {
        for (origins, expected) in [
            (&[Intact, Intact][..], Some(Complete)),
            (&[Restored, Intact, Intact], Some(Complete)),
            (&[Restored, CheckedLeader], Some(Complete)),
            (&[Empty, Empty, Empty], Some(PossiblyRolledBack)),
            (&[Intact, Empty, Empty], Some(PossiblyRolledBack)),
            (&[Restored, Restored], Some(PossiblyRolledBack)),
            (&[Restored, Empty], Some(PossiblyRolledBack)),
            (&[Intact, Restored, Restored], Some(PossiblyRolledBack)),
            (&[Intact, Empty, Restored], Some(PossiblyRolledBack)),
            (&[Intact], None),
            (&[Intact, Restored], None),
            (&[Intact, Empty], None),
        ] {
            assert_eq!(judge_origins(origins), expected, "{origins:?}");
        }
    }
}
