//! [`Payload`]: the typed envelope of a log entry, and [`Proposal`], the part of it that is applied.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_runtime::FormatVersion;
use buttonwood_storage::{ColdSegment, decode_value};
use bytes::Bytes;

/// Data formats 1 and 2 store a segment as a command with this prefix, which no machine's command has.
const COMMAND_PREFIX: &[u8] = b"\xff\xff\xff\xffcold-segment";

/// It is stored, so a new kind of entry is a new variant after the released ones.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Payload {
    /// The first entry of a term.
    Blank,
    /// The first entry of the log. The members are always the indexes below `REPLICA_COUNT`.
    Membership,
    /// Only the group's state machine decodes these bytes.
    Command(Bytes),
    /// Adds a verified segment to the manifest of the object store.
    ColdSegment(Box<ColdSegment>),
    /// Raises the group's active version. Later entries may have that version's forms.
    FormatVersion(FormatVersion),
    #[cfg(feature = "next-version")]
    ChecksummedCommand(Box<crate::next_version::ChecksummedCommand>),
}

/// A payload that a leader proposes and each replica applies. The others are Raft's own.
pub(crate) enum Proposal {
    Command(Bytes),
    ColdSegment(Box<ColdSegment>),
    FormatVersion(FormatVersion),
}

impl Payload {
    /// Returns `None` for an entry of Raft's own.
    pub fn to_proposal(&self) -> Option<Proposal> {
        match self {
            Self::Blank | Self::Membership => None,
            Self::Command(command) => Some(match command.strip_prefix(COMMAND_PREFIX) {
                Some(segment) => Proposal::ColdSegment(decode_value(segment)),
                None => Proposal::Command(command.clone()),
            }),
            Self::ColdSegment(segment) => Some(Proposal::ColdSegment(segment.clone())),
            Self::FormatVersion(version) => Some(Proposal::FormatVersion(*version)),
            #[cfg(feature = "next-version")]
            Self::ChecksummedCommand(entry) => Some(Proposal::Command(entry.command.clone())),
        }
    }

    /// Returns the lowest version that may store this entry.
    pub fn get_format_version(&self) -> FormatVersion {
        match self {
            Self::Blank | Self::Membership | Self::Command(_) | Self::ColdSegment(_) => {
                FormatVersion::MIN
            }
            Self::FormatVersion(version) => *version,
            #[cfg(feature = "next-version")]
            Self::ChecksummedCommand(_) => buttonwood_runtime::next_version::NEXT_FORMAT_VERSION,
        }
    }

    /// Returns the size of the part that varies.
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Blank | Self::Membership | Self::FormatVersion(_) => 0,
            #[cfg(feature = "next-version")]
            Self::ChecksummedCommand(entry) => entry.command.len(),
            Self::Command(command) => command.len(),
            Self::ColdSegment(segment) => {
                borsh::object_length(segment).expect("a segment has a bounded length")
            }
        }
    }
}

impl From<Proposal> for Payload {
    fn from(proposal: Proposal) -> Self {
        match proposal {
            Proposal::Command(command) => Self::Command(command),
            Proposal::ColdSegment(segment) => Self::ColdSegment(segment),
            Proposal::FormatVersion(version) => Self::FormatVersion(version),
        }
    }
}

/// What openraft replicates: the stored payload, so that a follower's log gets the leader's bytes.
pub(crate) struct RaftPayload(pub Payload);

impl From<Proposal> for RaftPayload {
    fn from(proposal: Proposal) -> Self {
        Self(proposal.into())
    }
}

impl fmt::Display for RaftPayload {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "payload of {} bytes", self.0.get_size_bytes())
    }
}

impl fmt::Debug for RaftPayload {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::{decode, encode};

    use super::*;

    #[test]
    fn a_segment_is_read_from_its_variant_and_from_the_command_of_earlier_formats() {
        let segment = ColdSegment::from_bytes(4_096, b"history");
        let earlier = Payload::Command([COMMAND_PREFIX, &encode(&segment)].concat().into());
        let current = Payload::from(Proposal::ColdSegment(Box::new(segment.clone())));
        assert_eq!(encode(&current), [&[3], &encode(&segment)[..]].concat());
        assert_eq!(current.get_size_bytes(), encode(&segment).len());
        for payload in [earlier, current] {
            let proposal = decode::<Payload>(&encode(&payload)).unwrap().to_proposal();
            assert!(matches!(proposal, Some(Proposal::ColdSegment(found)) if *found == segment));
        }
    }

    #[test]
    fn only_a_command_reaches_the_machine() {
        let proposal = Payload::Command(b"\xff\xff\xff\xffother"[..].into()).to_proposal();
        assert!(matches!(proposal, Some(Proposal::Command(bytes)) if bytes.ends_with(b"other")));
        assert!(Payload::Blank.to_proposal().is_none());
        assert!(Payload::Membership.to_proposal().is_none());
    }
}
