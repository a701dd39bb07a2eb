//! The archiver copies every group's committed log into the object store, and [`ArchiveReader`] turns
//! that *log archive* back into backups. No node waits for either. See `journal/replication/log-archive.md`.
//!
//! ```text
//! log/NUMBER                  one a second: the groups' new entries, and the catalog or its changes
//! base/GROUP-OBJECT-ID-PART   a backup of one group, which the entries from log object OBJECT continue
//! recent/NUMBER-INDEX         up to ten a second: the chains' entries that wait for log object NUMBER
//! branches/...                a marker for each history of the aggregator after the first
//! history-ID/                 that history's own `log`, `base` and `recent`
//! ```

mod base_copier;
mod branch;
mod catalog;
mod cut_tracker;
mod expiry;
mod format;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod reader;
mod recent;
mod session;
mod session_start;
mod settings;
mod state;
mod status;
mod store;
mod tailer;
mod upload_limit;

use std::sync::Arc;

use buttonwood_metrics::Monitored;
use buttonwood_node::NodeContext;

pub use crate::branch::open_own_branch;
pub use crate::catalog::{ArchivedCut, Base};
pub use crate::reader::{ArchiveReader, ArchivedBackups, ChunkSink};
pub use crate::settings::ArchiverSettings;
use crate::status::StatusBoard;
pub use crate::status::{ArchiveStatus, fetch_archive_status};
pub use crate::store::ArchiveError;

/// Spawns the archiver's tasks. Returns `None` if the host of `context` has no object store.
pub fn start(context: NodeContext, settings: ArchiverSettings) -> Option<Arc<dyn Monitored>> {
    let host = context.get_host().clone();
    let store = host.get_object_store()?.clone();
    let board = Arc::new(StatusBoard::new(host));
    tokio::spawn(board.clone().serve_status(&context.endpoint));
    tokio::spawn(board.clone().serve_health(&context.endpoint));
    tokio::spawn(session::run_sessions(context, settings, store, board.clone()));
    Some(board)
}
