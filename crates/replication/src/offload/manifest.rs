//! Applies the log entry that adds a verified segment to the manifest.

use buttonwood_storage::{ColdSegment, Store};

use crate::StateMachine;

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
