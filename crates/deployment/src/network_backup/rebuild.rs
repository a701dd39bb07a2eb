//! Writes one chain's backup at its certified header, without a recovery of the network. It changes
//! nothing but its output file, so it can be interrupted and repeated.

use std::cmp::Reverse;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_archiver::ChunkSink;
use buttonwood_chain::{Command, ReplayedChain, SigningFence};
use buttonwood_messages::aggregator::{ChainView, GetChain};
use buttonwood_messages::recovery::GetRecoveryStatus;
use buttonwood_node::AggregatorClient;
use buttonwood_protocol::{CertifiedEpoch, ChainGenesis, ChainId, EpochHeader, GroupId, Height};
use buttonwood_replication::{BackupEditor, export_empty_group};
use buttonwood_runtime::{Host, record_io_failure};
use buttonwood_storage::DataDirectory;
use tokio::time::Instant;

use super::sources::{CopySet, GroupCopy, RecoverySources};
use crate::backup::{BackupError, BackupWriter, ObjectDirectory, TrialObjects};
use crate::error::IoContext;
use crate::files::{get_parent, sync_parent_directory};
use crate::retry::retry_until;
use crate::{Deployment, DeploymentError, LoadedNode};

/// Passes each epoch of the chain's exports to its argument, by ascending height, until that fails.
pub type ExportVisitor = Arc<
    dyn Fn(&mut dyn FnMut(CertifiedEpoch) -> Result<(), String>) -> Result<(), String>
        + Send
        + Sync,
>;

pub struct RebuildReport {
    pub certified_height: Height,
    pub source: String,
    /// That of the last epoch that a log has given. Any later ones are from the exports.
    pub log_height: Height,
    pub problems: Vec<String>,
}

fn check_is_new(path: &Path) -> Result<(), BackupError> {
    match path.exists() {
        true => Err(BackupError::Exists(format!("{} exists already", path.display()))),
        false => Ok(()),
    }
}

/// Gives the complete file `source` the new name `path`.
fn publish_file(source: &Path, path: &Path) -> Result<(), BackupError> {
    fs::hard_link(source, path).with_path("create", path)?;
    Ok(sync_parent_directory(path)?)
}

impl Deployment {
    /// Writes what the log archive holds of `chain` as a replica's backup. Returns what was missing or
    /// damaged, for which that backup may end early.
    pub async fn extract_chain(
        &self,
        chain: ChainId,
        path: &Path,
        skips_unreadable_objects: bool,
    ) -> Result<Vec<String>, BackupError> {
        check_is_new(path)?;
        self.renew_store_credentials()?;
        let mut copies = CopySet::create(self.get_network_id(), get_parent(path))?;
        copies.open_archive(self, skips_unreadable_objects).await?;
        let copy =
            copies.read_next_bases(vec![GroupId::Chain(chain)]).await?.pop().ok_or_else(|| {
                let problems =
                    String::from_iter(copies.problems.iter().map(|it| format!("; {it}")));
                BackupError::Invalid(format!(
                    "the log archive has no base of chain {chain}{problems}"
                ))
            })?;
        publish_file(&copy.path, path).map(|()| copies.problems)
    }
}

/// Fails while the aggregator is halted, because its headers may then be of a lost history.
async fn fetch_chain_view(
    node: &LoadedNode,
    chain: ChainId,
    timeout: Duration,
) -> Result<ChainView, DeploymentError> {
    let endpoint = node.create_client(Host::real());
    let aggregator = &AggregatorClient::new(&endpoint);
    let condition = "the chain's certified header (if the aggregator has moved, pass a --state-directory that knows its addresses)";
    let view = retry_until(Instant::now() + timeout, condition, || async {
        let status = aggregator.call(GetRecoveryStatus).await.map_err(|error| error.to_string())?;
        status.halt.map_or(Ok(()), |halt| Err(halt.to_string()))?;
        aggregator.call(GetChain { chain }).await.map_err(|error| error.to_string())
    });
    let view = view.await;
    endpoint.close().await;
    view
}

struct Rebuild {
    copies: CopySet,
    genesis: Arc<ChainGenesis>,
    header: EpochHeader,
    objects: TrialObjects,
}

/// `node` is any replica of the chain. Exports are used only if no log reaches the header.
pub async fn rebuild_chain(
    node: &LoadedNode,
    sources: &RecoverySources,
    exports: Option<ExportVisitor>,
    path: &Path,
    timeout: Duration,
) -> Result<RebuildReport, BackupError> {
    check_is_new(path)?;
    let chain = node.config.node.get_chain().ok_or(BackupError::NotChain(node.config.node))?;
    let group = GroupId::Chain(chain);
    let ChainView { header, inclusions, quota } = fetch_chain_view(node, chain, timeout).await?;
    let fence = SigningFence::new(quota.time_ms);
    let certified_at_ms = inclusions.last().map_or(0, |it| it.get_checkpoint().time_ms);
    let genesis = Arc::new(node.build_chain_genesis_reader()().map_err(DeploymentError::from)?);
    let copies = CopySet::create(node.config.network, get_parent(path))?;
    let directories = sources.list_object_directories(group)?;
    let store = node.attach_object_store(Host::real()).get_object_store().cloned();
    let objects = TrialObjects::new(directories.clone(), store);
    let mut rebuild = Rebuild { copies, genesis, header: header.clone(), objects };
    let mut copies = rebuild.copies.read_sources(sources, |found| found == group).await?;
    if exports.is_some() {
        copies.push(rebuild.write_empty_copy(group).await?);
    }
    let mut replayed = Vec::new();
    for copy in copies {
        let genesis = rebuild.genesis.clone();
        let inspect = async move |directory: &DataDirectory| {
            Ok(ReplayedChain::open(directory, &genesis).await?.headers)
        };
        match rebuild.copies.inspect_copy(&copy, inspect).await? {
            Ok((cold_segments, headers)) => replayed.push((copy, cold_segments, headers)),
            Err(cause) => rebuild.copies.report_problem(&copy, &cause),
        }
    }
    replayed.sort_by_key(|(_, _, it)| (it.get_last_height() < header.height, Reverse(it.recency)));
    for (copy, cold_segments, headers) in replayed {
        let log_height = headers.get_last_height();
        let exports = exports.clone().filter(|_| log_height < header.height);
        let fence = exports.as_ref().map_or(fence, |_| fence.with_lost_refusals(certified_at_ms));
        let output = match rebuild.write_output(&copy, exports, fence).await? {
            Ok(output) => output,
            Err(cause) => {
                rebuild.copies.report_problem(&copy, &cause);
                continue;
            }
        };
        // A chain that still certifies has replicas that run, and the file would fork from them.
        let current = fetch_chain_view(node, chain, timeout).await?.header;
        if current != header {
            return Err(BackupError::Exists(format!(
                "chain {chain} has certified height {} meanwhile, so its replicas run",
                current.height
            )));
        }
        ObjectDirectory::new(path, group).link_objects(&cold_segments, &directories).await?;
        publish_file(&output.path, path)?;
        let (source, problems) = (copy.source, rebuild.copies.problems);
        return Ok(RebuildReport { certified_height: header.height, source, log_height, problems });
    }
    let problems = String::from_iter(rebuild.copies.problems.iter().map(|it| format!("; {it}")));
    Err(BackupError::Invalid(format!(
        "no source reaches the certified header of chain {chain} at height {}{problems}",
        header.height
    )))
}

impl Rebuild {
    /// Returns a copy that holds only the genesis.
    async fn write_empty_copy(&mut self, group: GroupId) -> Result<GroupCopy, BackupError> {
        let copy = self.copies.allocate_copy(group, "the genesis".to_owned());
        let (identity, path) = (self.copies.get_identity(group), copy.path.with_extension("data"));
        let directory = DataDirectory::open(&Host::real(), &path, identity);
        let directory = directory.map_err(std::io::Error::other).with_path("create", &path)?;
        let mut writer = BackupWriter::create(&copy.path, identity)?;
        let chunks = export_empty_group(&directory).await.map_err(std::io::Error::other);
        for chunk in chunks.with_path("write in", &path)? {
            writer.write_chunk(chunk).with_path("write", &copy.path)?;
        }
        writer.persist(&copy.path).map(|_| copy)
    }

    /// Returns a file with the log of `copy`, any exported epochs and `fence`, once its replay has yielded the header.
    async fn write_output(
        &mut self,
        copy: &GroupCopy,
        exports: Option<ExportVisitor>,
        fence: SigningFence,
    ) -> Result<Result<GroupCopy, String>, BackupError> {
        let output = self.copies.allocate_copy(copy.group, copy.source.clone());
        let (identity, mut editor) =
            (self.copies.get_identity(copy.group), BackupEditor::default());
        let mut writer = BackupWriter::create(&output.path, identity)?;
        writer.copy_backup(&copy.path, identity, &mut editor)?;
        let (genesis, height) = (self.genesis.clone(), self.header.height);
        let history = editor.begin_history(Host::real().get_random_u64().max(1));
        writer.write_chunk(history).with_path("write", &output.path)?;
        if let Some(visit_epochs) = exports {
            let append_epochs = async move |directory: &DataDirectory| {
                let mut chain = ReplayedChain::open(directory, &genesis).await?;
                let mut append_command = |command| {
                    let result = writer.write_chunk(editor.append_command(command));
                    result.inspect_err(record_io_failure).map_err(|error| error.to_string())
                };
                visit_epochs(&mut |epoch| match epoch.certificate.header.height <= height {
                    true => chain.add_epoch(epoch)?.into_iter().try_for_each(&mut append_command),
                    false => Ok(()),
                })?;
                append_command(chain.build_closed_policy())?;
                Ok((writer, editor))
            };
            (writer, editor) = match self.copies.inspect_copy(copy, append_epochs).await? {
                Ok((_, appended)) => appended,
                Err(cause) => return Ok(Err(cause)),
            };
        }
        let fence = editor.append_command(Command::RaiseFence(fence).compress());
        for chunk in [fence, editor.finish().map_err(BackupError::Invalid)?] {
            writer.write_chunk(chunk).with_path("write", &output.path)?;
        }
        writer.persist(&output.path)?;
        let (genesis, header) = (self.genesis.clone(), self.header.clone());
        let result =
            self.copies.check_header(&output, self.objects.clone(), genesis, header).await?;
        Ok(result.map(|()| output))
    }
}
