//! `deploy assemble-backup`, `deploy extract-chain` and `rebuild`: backups from what a disaster has left.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_audit::{ExportError, ExportReader};
use buttonwood_client::ErrorCode;
use buttonwood_deployment::{
    AssemblyOptions, CutOption, Deployment, ExportVisitor, LoadedNode, NodeConfig, RecoverySources,
    rebuild_chain,
};
use buttonwood_protocol::{ChainId, NodeId};
use buttonwood_runtime::record_io_failure;
use clap::Args;
use serde_json::{Value, json};

use crate::arguments::GlobalOptions;
use crate::backup::{convert_backup_error, describe_backup};
use crate::failure::{Failure, FailureClass, IoContext};
use crate::output::{format_time, print_notice};

/// A report lists the newest choices up to this count, and the chosen and the oldest one.
const MAX_LISTED_CHOICES: usize = 10;

#[derive(Args)]
pub struct SourceArguments {
    /// The directory of a network's backup, or the file of a replica's; can be repeated
    #[arg(long = "backup", value_name = "PATH")]
    backups: Vec<PathBuf>,
    /// The data directory of a stopped host or replica, which is only read; can be repeated
    #[arg(long = "disk", value_name = "DIRECTORY")]
    disks: Vec<PathBuf>,
}

impl From<SourceArguments> for RecoverySources {
    fn from(SourceArguments { backups, disks }: SourceArguments) -> Self {
        Self { backups, disks }
    }
}

#[derive(Args)]
pub struct ArchiveArguments {
    /// Count an object of the log archive as lost if the store answers for it only with errors
    #[arg(long)]
    skip_unreadable_objects: bool,
}

#[derive(Args)]
pub struct AssembleArguments {
    /// A new directory
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    #[command(flatten)]
    sources: SourceArguments,
    /// Do not read the log archive, because its store is lost
    #[arg(long)]
    without_archive: bool,
    #[command(flatten)]
    archive: ArchiveArguments,
    /// Leave this chain out, which may allow a newer cut; can be repeated
    #[arg(long = "omit-chain", value_name = "CHAIN")]
    omitted_chains: Vec<ChainId>,
    /// Only print the choices
    #[arg(long)]
    dry_run: bool,
}

#[derive(Args)]
pub struct RebuildArguments {
    /// The TOML file of any of the chain's replicas
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// That replica's state directory, which has the aggregator's current addresses; under `host run`,
    /// DATA_DIRECTORY/NODE [default: that of a --disk, or else the file's directory]
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
    #[arg(long, value_name = "FILE")]
    output_file: PathBuf,
    #[command(flatten)]
    sources: SourceArguments,
    /// An export of the chain, for the epochs that no log has; can be repeated
    #[arg(long = "export", value_name = "FILE")]
    exports: Vec<PathBuf>,
}

fn describe_option(option: &CutOption) -> Value {
    json!({
        "is_chosen": option.is_chosen,
        "cut_sequence": option.checkpoint.sequence,
        "cut_time": format_time(option.checkpoint.time_ms),
        "lost_ms": option.lost_ms,
        "lost_exit_count": option.lost_exit_count,
        "lacking_chains": Vec::from_iter(option.lacking_chains.iter().map(|chain| chain.0)),
        "source": option.source,
    })
}

fn report_incomplete_backup(message: String, report: Value) -> Failure {
    Failure::new(FailureClass::Incomplete, "BACKUP_INCOMPLETE", message).with_partial_report(report)
}

pub async fn assemble_backup(
    deployment: &Deployment,
    arguments: AssembleArguments,
) -> Result<Value, Failure> {
    let options = AssemblyOptions {
        sources: arguments.sources.into(),
        uses_archive: !arguments.without_archive && deployment.get_record(NodeId::Archiver).is_ok(),
        skips_unreadable_objects: arguments.archive.skip_unreadable_objects,
        omitted_chains: arguments.omitted_chains,
        is_dry_run: arguments.dry_run,
    };
    if !options.uses_archive
        && options.sources.backups.is_empty()
        && options.sources.disks.is_empty()
    {
        let message = "there is no log archive to read, so name a --backup or a --disk";
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }
    let assembly = deployment.assemble_backup(&arguments.output_directory, &options).await;
    let assembly = assembly.map_err(convert_backup_error)?;
    let choices = assembly.options.iter().enumerate().filter(|(index, option)| {
        *index < MAX_LISTED_CHOICES || option.is_chosen || index + 1 == assembly.options.len()
    });
    let sources = assembly.source_counts.iter();
    let mut report = json!({
        "choices": Vec::from_iter(choices.map(|(_, option)| describe_option(option))),
        "sources": Vec::from_iter(sources.map(|(it, count)| json!({ "source": it, "group_count": count }))),
        "unusable": assembly.problems,
    });
    let check_cut = |report| match &assembly.missed_cut {
        None => Ok(report),
        Some(cut) => {
            let message = format!(
                "the chosen cut is older than checkpoint {} of {}, which {} has had; see lost_ms and \
                 unusable, and repair or add a source before you accept the loss",
                cut.sequence,
                format_time(cut.time_ms),
                cut.source
            );
            Err(report_incomplete_backup(message, report))
        }
    };
    if let Some(backup) = assembly.backup {
        return describe_backup(&arguments.output_directory, backup, report).and_then(check_cut);
    }
    let message = match &assembly.options[..] {
        options if options.iter().any(|option| option.is_chosen) => {
            report["is_dry_run"] = true.into();
            return check_cut(report);
        }
        [] => "no source holds a usable copy of the aggregator",
        _ => {
            "no cut has all of the operator's chains; add a source, or name the lacking_chains of \
              a choice with --omit-chain"
        }
    };
    Err(Failure::new(FailureClass::Verification, "BACKUP_INVALID", message)
        .with_partial_report(report))
}

pub async fn extract_chain(
    deployment: &Deployment,
    chain: ChainId,
    output_file: &Path,
    archive: ArchiveArguments,
) -> Result<Value, Failure> {
    if deployment.get_record(NodeId::Archiver).is_err() {
        return Err(Failure::from_code(
            ErrorCode::InvalidArgument,
            "the deployment has no archiver",
        ));
    }
    let problems = deployment.extract_chain(chain, output_file, archive.skip_unreadable_objects);
    let problems = problems.await.map_err(convert_backup_error)?;
    let report = json!({ "file": output_file.display().to_string(), "chain": chain.0, "unusable": problems });
    match problems.first() {
        None => Ok(report),
        Some(problem) => {
            let message = format!("the file is written, but its log may end early: {problem}");
            Err(report_incomplete_backup(message, report))
        }
    }
}

/// Returns `None` without `paths`.
fn open_exports(paths: Vec<PathBuf>) -> Result<Option<ExportVisitor>, Failure> {
    let mut exports = Vec::new();
    for path in paths {
        let file = File::open(&path).with_action(format_args!("open {}", path.display()))?;
        let (_, header) = ExportReader::open(BufReader::new(file)).map_err(|error| {
            Failure::from_code(ErrorCode::InvalidArgument, format!("{}: {error}", path.display()))
        })?;
        exports.push((header.base_height, path));
    }
    exports.sort();
    let has_exports = !exports.is_empty();
    let visitor: ExportVisitor = Arc::new(move |visit_epoch| {
        exports.iter().try_for_each(|(_, path)| {
            let describe = |error| {
                if let ExportError::Io(error) = &error {
                    record_io_failure(error);
                }
                format!("{}: {error}", path.display())
            };
            let file = BufReader::new(File::open(path).map_err(|error| describe(error.into()))?);
            let (mut reader, _) = ExportReader::open(file).map_err(describe)?;
            while let Some(epochs) = reader.read_epochs().map_err(describe)? {
                epochs.into_iter().try_for_each(&mut *visit_epoch)?;
            }
            Ok(())
        })
    });
    Ok(has_exports.then_some(visitor))
}

pub async fn rebuild(
    arguments: RebuildArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let RebuildArguments { config, state_directory, output_file, sources, exports } = arguments;
    let (exports, sources) = (open_exports(exports)?, RecoverySources::from(sources));
    let group = NodeConfig::read(&config)?.node.get_group();
    let state_directory = state_directory.or_else(|| sources.find_state_directory(group?));
    let node = LoadedNode::load_with_state(&config, state_directory)?;
    let report = rebuild_chain(&node, &sources, exports, &output_file, options.get_timeout()).await;
    let report = report.map_err(convert_backup_error)?;
    let exported_epoch_count = report.certified_height.0.saturating_sub(report.log_height.0);
    if exported_epoch_count > 0 {
        print_notice(&format!(
            "exports lack refusals and the claim policy: an operation that was refused after height {} \
             can execute if it was signed for over 5 minutes, and the chain accepts no token until \
             its authority sets the policy",
            report.log_height
        ));
    }
    Ok(json!({
        "file": output_file.display().to_string(),
        "certified_height": report.certified_height.0,
        "source": report.source,
        "exported_epoch_count": exported_epoch_count,
        "has_lost_refusals_and_policy": exported_epoch_count > 0,
        "unusable": report.problems,
    }))
}
