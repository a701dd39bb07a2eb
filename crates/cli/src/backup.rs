//! `backup` and `restore` for one replica; `deploy backup`, `deploy verify-backup` and `host restore`
//! for a whole network.

use std::path::{Path, PathBuf};

use buttonwood_client::ErrorCode;
use buttonwood_deployment::object_store::ColdError;
use buttonwood_deployment::{
    BackupError, Deployment, LoadedNode, NetworkBackup, NetworkBackupReport, RestoreOutcome, layout,
};
use buttonwood_protocol::ChainId;
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use crate::arguments::GlobalOptions;
use crate::connection::open_deployment;
use crate::devnet::Devnet;
use crate::failure::{Failure, FailureClass};
use crate::output::{format_time, print_notice};
use crate::supervisor_lock::LOCK_FILE;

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
    /// Where the replica writes its state; under `host run`, DATA_DIRECTORY/NODE. `restore`
    /// requires it for a replica of a host's bundle [default: the file's directory]
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
}

pub fn convert_backup_error(error: BackupError) -> Failure {
    let (class, code) = match error {
        BackupError::Local(error) => return Failure::from_admin_error(error),
        BackupError::NotReplica(_) | BackupError::NotChain(_) => {
            (FailureClass::Usage, "INVALID_ARGUMENT")
        }
        BackupError::Exists(_) => (FailureClass::Usage, "DATA_EXISTS"),
        BackupError::Unavailable { .. } | BackupError::Archive(_) => {
            (FailureClass::Retriable, "NOT_READY")
        }
        BackupError::ObjectStore(ColdError::NotConfigured) => {
            (FailureClass::Configuration, "CONFIG_MISSING_KEY")
        }
        BackupError::ObjectStore(ColdError::Altered(_)) => {
            (FailureClass::Verification, "BACKUP_INVALID")
        }
        BackupError::ObjectStore(_) => (FailureClass::Retriable, "NOT_READY"),
        BackupError::Foreign { .. } => (FailureClass::Configuration, "CONFIG_FOREIGN_DATA"),
        BackupError::Invalid(_) => (FailureClass::Verification, "BACKUP_INVALID"),
    };
    Failure::new(class, code, error)
}

/// Refuses a state directory that the replica would not read.
fn check_state_directory(replica: &ReplicaArguments, node: &LoadedNode) -> Result<(), Failure> {
    let name = node.config.node;
    let message = match &replica.state_directory {
        _ if node.config.data_directory.as_ref().is_some_and(|path| path.is_absolute()) => {
            return Ok(());
        }
        Some(directory) if directory.join(LOCK_FILE).exists() => format!(
            "--state-directory {} is a supervisor's directory; pass the replica's own, which under \
             `host run` is {}",
            directory.display(),
            directory.join(name.to_string()).display()
        ),
        None if !is_local_node(&replica.config) => format!(
            "pass --state-directory: under `host run`, {name} reads its data from \
             DATA_DIRECTORY/{name}, and under `node` without that option, from the directory of {}",
            replica.config.display()
        ),
        _ => return Ok(()),
    };
    Err(Failure::from_code(ErrorCode::InvalidArgument, message))
}

/// Returns whether the configuration is of a network without hosts, whose nodes keep their state beside it.
fn is_local_node(config_path: &Path) -> bool {
    let root = config_path.with_file_name(layout::ROOT_FROM_NODE_DIRECTORY);
    root.join(layout::OPERATOR_KEY_FILE).exists()
}

pub async fn run_command(command: BackupCommand) -> Result<Value, Failure> {
    let (BackupCommand::Backup { replica, output_file: path }
    | BackupCommand::Restore { replica, backup_file: path }) = &command;
    let node = LoadedNode::load_with_state(&replica.config, replica.state_directory.clone())?;
    let summary = match command {
        BackupCommand::Backup { .. } => node.write_backup(path).await,
        BackupCommand::Restore { .. } => {
            check_state_directory(replica, &node)?;
            node.restore_backup(path, None).await
        }
    };
    let summary = summary.map_err(convert_backup_error)?;
    Ok(json!({
        "file": path.display().to_string(),
        "source_node": summary.node.to_string(),
        "last_log_index": summary.last_log_index,
    }))
}

pub async fn back_up_network(
    deployment: &Deployment,
    output_directory: &Path,
    base_directory: Option<&Path>,
    member_chains: &[ChainId],
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let report = deployment.write_network_backup(
        output_directory,
        base_directory,
        member_chains,
        options.get_timeout(),
    );
    describe_backup(output_directory, report.await.map_err(convert_backup_error)?, json!({}))
}

pub async fn verify_network_backup(
    directory: &Path,
    scratch_directory: Option<PathBuf>,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let has_deployment = options.deployment.is_some() || options.devnet.is_some();
    let deployment = has_deployment.then(|| open_deployment(options, Devnet::open)).transpose()?;
    let open_backup =
        |network| NetworkBackup::open(directory, network).map_err(convert_backup_error);
    open_backup(options.network)?;
    let backup = open_backup(deployment.as_ref().map(Deployment::get_network_id))?;
    let scratch_directory = scratch_directory.unwrap_or_else(std::env::temp_dir);
    let report = backup.verify(deployment.as_ref(), &scratch_directory).await;
    describe_backup(directory, report.map_err(convert_backup_error)?, json!({}))
}

/// The report also gets the fields of `details`.
pub fn describe_backup(
    directory: &Path,
    report: NetworkBackupReport,
    details: Value,
) -> Result<Value, Failure> {
    let NetworkBackupReport { network, cut, failures, is_damaged, omitted_chains, reused_bytes } =
        report;
    let failed_chains =
        failures.iter().map(|(chain, cause)| json!({ "chain": chain.0, "cause": cause }));
    let mut report = json!({
        "directory": directory.display().to_string(),
        "network": network.to_string(),
        "cut_sequence": cut.sequence,
        "cut_time": format_time(cut.time_ms),
        "registry_version": cut.registry_version.0,
        "reused_bytes": reused_bytes,
        "verified_chain_count": (cut.chain_count as usize).saturating_sub(failures.len() + omitted_chains.len()),
        "omitted_member_chains": Vec::from_iter(omitted_chains.iter().map(|chain| chain.0)),
        "failed_chains": Vec::from_iter(failed_chains),
    });
    details.as_object().into_iter().flatten().for_each(|(key, value)| report[key] = value.clone());
    let (class, code) = match is_damaged {
        _ if failures.is_empty() => return Ok(report),
        true => (FailureClass::Verification, "BACKUP_INVALID"),
        false => (FailureClass::Incomplete, "BACKUP_INCOMPLETE"),
    };
    let message = format!(
        "the backup cannot fully restore {} of the chains; it restores the others",
        failures.len()
    );
    Err(Failure::new(class, code, message).with_partial_report(report))
}

pub async fn restore_host(
    backup_directory: &Path,
    bundle: &Deployment,
    data_directory: &Path,
) -> Result<Value, Failure> {
    let backup = NetworkBackup::open(backup_directory, Some(bundle.get_network_id()));
    let backup = backup.map_err(convert_backup_error)?;
    let results =
        backup.restore_bundle(bundle, data_directory).await.map_err(convert_backup_error)?;
    let list_replicas = |expected| {
        let results = results.iter().filter(|(_, result)| result.as_ref().ok() == Some(&expected));
        Vec::from_iter(results.map(|(node, _)| node.to_string()))
    };
    let missing_replicas = list_replicas(RestoreOutcome::Missing);
    let failures = results.iter().filter_map(|(node, result)| {
        Some(json!({ "node": node.to_string(), "cause": result.as_ref().err()?.to_string() }))
    });
    let resumed_replicas = list_replicas(RestoreOutcome::KeptAfterResumption);
    if let Some(node) = resumed_replicas.first() {
        print_notice(&format!(
            "{node} has already resumed from this cut, so a further `accept-loss` would return to \
             its latest checkpoint instead; to return to this cut again, move its data away"
        ));
    }
    let report = json!({
        "cut_sequence": backup.get_cut().sequence,
        "cut_time": format_time(backup.get_cut().time_ms),
        "has_aggregator_resumed": !resumed_replicas.is_empty(),
        "restored_count": list_replicas(RestoreOutcome::Restored).len(),
        "kept_replicas": ([resumed_replicas, list_replicas(RestoreOutcome::Kept)].concat()),
        "missing_replicas": missing_replicas,
        "failed_replicas": Vec::from_iter(failures),
    });
    let failure = match results.into_iter().find_map(|(node, result)| Some((node, result.err()?))) {
        Some((node, error)) => {
            convert_backup_error(error).with_note(format!("{node} is not restored"))
        }
        None if missing_replicas.is_empty() => return Ok(report),
        None => {
            let message = format!("the backup has no data for {} replicas", missing_replicas.len());
            Failure::new(FailureClass::Incomplete, "BACKUP_INCOMPLETE", message)
        }
    };
    Err(failure.with_partial_report(report))
}
