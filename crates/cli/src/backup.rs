//! `backup` and `restore`: a replica's data as one file.

use std::path::PathBuf;

use buttonwood_deployment::{BackupError, LoadedNode};
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use crate::failure::{Failure, FailureClass};

#[derive(Subcommand)]
pub enum BackupCommand {
    /// Copy a running replica's data, without any key, to a new file, and verify it
    Backup {
        #[command(flatten)]
        replica: ReplicaArguments,
        #[arg(long, value_name = "FILE")]
        output_file: PathBuf,
    },
    /// Create a stopped replica's data directory from a backup of any replica of its group
    Restore {
        #[command(flatten)]
        replica: ReplicaArguments,
        backup_file: PathBuf,
    },
}

#[derive(Args)]
pub struct ReplicaArguments {
    /// The replica's TOML file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where the replica writes its state; under `host run`, DATA_DIRECTORY/NODE [default: the
    /// file's directory]
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
}

fn convert_backup_error(error: BackupError) -> Failure {
    let (class, code) = match error {
        BackupError::Local(error) => return Failure::from_admin_error(error),
        BackupError::NotReplica(_) => (FailureClass::Usage, "INVALID_ARGUMENT"),
        BackupError::Exists(_) => (FailureClass::Usage, "DATA_EXISTS"),
        BackupError::Unavailable { .. } => (FailureClass::Retriable, "NOT_READY"),
        BackupError::Foreign { .. } => (FailureClass::Configuration, "CONFIG_FOREIGN_DATA"),
        BackupError::Invalid(_) => (FailureClass::Verification, "BACKUP_INVALID"),
    };
    Failure::new(class, code, error)
}

pub async fn run_command(command: BackupCommand) -> Result<Value, Failure> {
    let (BackupCommand::Backup { replica, output_file: path }
    | BackupCommand::Restore { replica, backup_file: path }) = &command;
    let node = LoadedNode::load_with_state(&replica.config, replica.state_directory.clone())?;
    let summary = match command {
        BackupCommand::Backup { .. } => node.write_backup(path).await,
        BackupCommand::Restore { .. } => node.restore_backup(path).await,
    };
    let summary = summary.map_err(convert_backup_error)?;
    Ok(json!({
        "file": path.display().to_string(),
        "source_node": summary.node.to_string(),
        "last_log_index": summary.last_log_index,
    }))
}
