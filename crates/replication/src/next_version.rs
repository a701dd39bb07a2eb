//! What the test-only next format version changes in a group's log: each command has a checksum.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_runtime::FormatVersion;
use buttonwood_runtime::next_version::NEXT_FORMAT_VERSION;
use bytes::Bytes;

use crate::payload::{Payload, RaftPayload};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChecksummedCommand {
    checksum: u32,
    pub command: Bytes,
}

/// Returns `payload` in the form that a group writes whose active version is `version`.
pub(crate) fn convert_payload(payload: RaftPayload, version: FormatVersion) -> RaftPayload {
    RaftPayload(match payload.0 {
        Payload::Command(command) if version >= NEXT_FORMAT_VERSION => {
            let checksum = crc32fast::hash(&command);
            Payload::ChecksummedCommand(Box::new(ChecksummedCommand { checksum, command }))
        }
        payload => payload,
    })
}
