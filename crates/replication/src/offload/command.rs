//! The log entry that adds a verified segment to the manifest.

use buttonwood_protocol::encode;
use buttonwood_storage::{ColdSegment, Store, decode_value};
use bytes::Bytes;

use crate::StateMachine;

/// No machine's command starts with this.
const COMMAND_PREFIX: &[u8] = b"\xff\xff\xff\xffcold-segment";

pub(super) fn encode_command(segment: &ColdSegment) -> Bytes {
    [COMMAND_PREFIX, &encode(segment)].concat().into()
}

/// Returns `None` for a command of the machine.
pub(crate) fn decode_command(command: &[u8]) -> Option<ColdSegment> {
    command.strip_prefix(COMMAND_PREFIX).map(decode_value)
}

/// It has no effect if another segment came first, or if the machine has come to need those records.
/// That depends only on the log, not on this replica's configuration.
pub(crate) fn apply_segment(
    machine: &mut impl StateMachine,
    store: &mut Store,
    segment: &ColdSegment,
) {
    let end = segment.get_offsets().end;
    if store.is_next_cold_segment(segment) && end <= machine.find_offload_limit(store) {
        machine.prepare_offload(store, end);
        store.add_cold_segment(segment);
    }
}
