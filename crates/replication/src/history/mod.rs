//! Keeps apart the logs of a group's different histories.
//!
//! A group that has lost two disks uses Raft's terms and indexes again, so equal log ids no longer mean
//! equal entries. It therefore continues in a new history. Replicas of different histories exchange only
//! probes, and a replica changes its history only to one that contains its whole log.

mod decision;
mod fence;
mod file;
mod legacy_log;
mod lineage;
#[cfg(test)]
mod model;
mod transitions;

pub(crate) use self::decision::{
    Decision, HistoryChange, HistoryReport, HistoryState, StoredHistory, decide_history,
    find_latest_report,
};
pub(crate) use self::fence::{HistoryFence, HistoryGuard};
pub(crate) use self::file::HistoryFile;
pub(crate) use self::legacy_log::{LegacyConflict, LegacyFindings, LegacyLog, check_legacy_logs};
pub(crate) use self::lineage::History;
pub(crate) use self::transitions::{
    change_history, may_discard_data, record_catch_up, rename_directory, restart_process,
    save_history_file,
};
