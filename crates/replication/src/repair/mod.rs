//! Finds damage in the data directory, and repairs it while the replica runs.
//!
//! No repair discards a vote or a log entry that the state lacks, so none is a disk loss, and all
//! three replicas may need one at the same time.

mod archive;
mod health;
mod log;
mod parity;
mod rebuild;
mod scan;
mod state_copy;

use std::time::Duration;

use buttonwood_storage::{Damage, StoreSnapshot};

pub(crate) use self::archive::{repair_archive, serve_archive_copies};
pub(crate) use self::health::StorageHealth;
pub use self::health::StoragePart;
pub(crate) use self::parity::write_parity;
pub(crate) use self::rebuild::{rebuild_damaged_state, rebuild_state_at_start};
pub(crate) use self::scan::scan_storage;
pub(crate) use self::state_copy::serve_state_copy;
use crate::context::ReplicaContext;

/// The pause before a repair that could not finish goes on.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the last flush once `condition` holds for the damage of its store.
async fn wait_for_damage(
    context: &ReplicaContext,
    condition: impl Fn(&Damage) -> bool,
) -> StoreSnapshot {
    let mut flushed = context.flushed.subscribe();
    loop {
        let mut damage = flushed.borrow_and_update().snapshot.watch_damage();
        if condition(&damage.borrow_and_update()) {
            return context.get_flushed_snapshot();
        }
        tokio::select! {
            biased;
            _ = flushed.changed() => {}
            _ = damage.changed() => {}
        }
    }
}
