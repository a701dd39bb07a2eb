//! A Raft group of three replicas around a deterministic [`StateMachine`].
//!
//! openraft decides; this crate supplies its log, network and snapshots, and the restart gate
//! that makes a start on an old or empty disk safe. Raft's node id is the replica index, and the
//! membership never changes: a replacement is the same index with a higher incarnation.

mod admin;
mod append_stream;
mod applier;
mod apply_job;
mod backup;
mod checksummed_file;
mod commit_batcher;
mod context;
mod error;
mod failover;
mod failure_detector;
mod flush_schedule;
mod format_version;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod gate;
mod gate_rounds;
mod heartbeats;
mod history;
mod lazy_follower;
mod leadership;
mod log;
mod log_adapter;
mod messages;
mod metrics;
mod network;
#[cfg(feature = "next-version")]
mod next_version;
mod offload;
mod payload;
mod peers;
mod pre_vote_block;
mod purge;
mod raft_types;
mod repair;
mod replica;
mod request_checks;
mod role;
mod saved_record;
mod server;
mod settings;
mod slow_heartbeats;
mod snapshot_transfer;
mod startup;
mod state;
mod stored_size;
mod temporary_fence;
mod types;
mod watermark;

pub use admin::{
    ReplicaStatus, SyncedLog, fetch_busy_percent, finalize_format_version, get_replica_status,
    initialize_group, sync_log_behind_fence,
};
pub use backup::{
    AppliedMark, BackupChunk, BackupEditor, BackupStream, CheckpointMark, HeaderMark,
    ImportedBackup, LogPosition, MAX_BACKUP_CHUNK_BYTES, ObjectClient, RESTORE_MARKER_FILE,
    TailBatch, TailRequest, TailStream, export_directory, export_empty_group, has_log_entries,
    has_running_replica_advanced, has_stopped_replica_advanced, import_backup, list_cold_segments,
    read_history_start, replay_log, replay_log_with,
};
pub use context::LOG_DIRECTORY;
pub use error::{AdminError, NotLeader, ReplicationError};
pub use format_version::{
    FormatVersions, check_aggregator_version, fetch_format_versions, serve_format_versions,
};
pub use leadership::{LeaderCheck, LeaderDependency, MAX_LEADER_CHECK_TIME};
pub use repair::StoragePart;
pub use replica::Replica;
pub use role::Role;
pub use saved_record::{read_saved_record, save_record};
pub use settings::ReplicationSettings;
pub use state::{ReplicatedState, StateMachine};
pub use stored_size::measure_stored_bytes;
pub use types::MAX_COMMAND_BYTES;
