//! Audits export files into a state directory: in order of height, with progress, until a signal.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::BufReader;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use buttonwood_audit::{ExportError, ExportHeader, ExportReader, KnownRotations, SavedAudit};
use buttonwood_client::ErrorCode;
use buttonwood_deployment::raise_open_file_limit;
use buttonwood_protocol::{ChainId, Height, NetworkId, RegistryEntry, RegistryVersion};
use futures::{StreamExt, stream};
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use crate::arguments::GlobalOptions;
use crate::connection::{find_trusted_network, open_deployment};
use crate::devnet::Devnet;
use crate::failure::{Failure, IoContext};
use crate::output::{print_notice, show_progress};
use crate::signals::StopSignals;

const MAX_CONCURRENT_CHAINS: usize = 8;
/// The chains share this for their disk blocks, and each gets at least the minimum.
const CACHE_BYTES: u64 = 512 << 20;
pub const MIN_CACHE_BYTES: u64 = 4 << 20;
const READ_BUFFER_BYTES: usize = 256 << 10;

type OpenExport = (ExportReader<BufReader<File>>, ExportHeader);

pub struct ExportFile {
    path: PathBuf,
    base_height: Height,
    last_height: Height,
    /// A pipe cannot be opened again. A regular file is, so that its header is not kept in memory.
    pipe: Option<OpenExport>,
}

pub type FilesByChain = BTreeMap<ChainId, Vec<ExportFile>>;

pub struct AuditRun {
    network: NetworkId,
    state_directory: PathBuf,
    /// Present without `--state`.
    temporary_directory: Option<TempDir>,
    /// Those of all files, so that the verdict does not depend on their order.
    rotations: OnceLock<KnownRotations>,
    deployment_entries: Vec<RegistryEntry>,
    read_epoch_count: AtomicU64,
    should_stop: AtomicBool,
}

pub struct AuditedChain {
    pub audit: SavedAudit,
    /// The audited height before this run.
    pub previous_height: Height,
}

fn locate_error(path: &Path, error: impl Into<ExportError>) -> Failure {
    let failure = Failure::from(error.into());
    Failure { message: format!("{}: {}", path.display(), failure.message), ..failure }
}

fn open_export(path: &Path) -> Result<OpenExport, Failure> {
    let file = File::open(path).with_action(format_args!("read {}", path.display()))?;
    let input = BufReader::with_capacity(READ_BUFFER_BYTES, file);
    ExportReader::open(input).map_err(|error| locate_error(path, error))
}

pub fn list_directory(path: &Path) -> Result<Vec<PathBuf>, Failure> {
    let paths =
        fs::read_dir(path).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    paths.with_action(format_args!("read {}", path.display()))
}

/// Returns `path`, or the `*.export` files in it if it is a directory.
fn list_exports(path: &Path) -> Result<Vec<PathBuf>, Failure> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let mut paths = list_directory(path)?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "export"));
    paths.sort();
    if paths.is_empty() {
        let message = format!("the directory {} holds no *.export file", path.display());
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }
    Ok(paths)
}

/// Returns the registry of the deployment that names the trusted `network`, if one does.
fn read_deployment_entries(
    options: &GlobalOptions,
    network: NetworkId,
) -> Result<Vec<RegistryEntry>, Failure> {
    if options.network.is_none() || options.deployment.is_some() {
        let deployment = open_deployment(options, Devnet::open)?;
        if deployment.get_network_id() == network {
            return Ok(deployment.read_registry()?.get_entries_after(RegistryVersion(0)).to_vec());
        }
    }
    Ok(Vec::new())
}

impl AuditRun {
    pub fn new(options: &GlobalOptions, state: Option<&Path>) -> Result<Arc<Self>, Failure> {
        raise_open_file_limit();
        let network = find_trusted_network(options)?;
        let (state_directory, temporary_directory) = match state {
            Some(directory) => (directory.to_owned(), None),
            None => {
                let directory = tempfile::tempdir().with_action("create a temporary directory")?;
                (directory.path().to_owned(), Some(directory))
            }
        };
        let (rotations, read_epoch_count, should_stop) = Default::default();
        Ok(Arc::new(Self {
            network,
            state_directory,
            temporary_directory,
            rotations,
            deployment_entries: read_deployment_entries(options, network)?,
            read_epoch_count,
            should_stop,
        }))
    }

    pub fn get_network(&self) -> NetworkId {
        self.network
    }

    /// Reads the headers of `paths`, and sorts each chain's files by their first epoch.
    pub fn group_files(&self, paths: &[PathBuf]) -> Result<FilesByChain, Failure> {
        let (mut files, mut rotations) = (FilesByChain::new(), KnownRotations::default());
        let paths = paths.iter().map(|path| list_exports(path)).collect::<Result<Vec<_>, _>>()?;
        for path in paths.iter().flatten() {
            let (reader, header) = open_export(path)?;
            header.origin.check_network(self.network).map_err(|error| locate_error(path, error))?;
            rotations.add_origin(&header.origin).map_err(|error| locate_error(path, error))?;
            files.entry(header.origin.chain_genesis.chain).or_default().push(ExportFile {
                path: path.clone(),
                base_height: header.base_height,
                last_height: header.last_height,
                pipe: (!path.is_file()).then_some((reader, header)),
            });
        }
        files.values_mut().for_each(|files| files.sort_by_key(|file| file.base_height));
        self.rotations.get_or_init(|| rotations);
        Ok(files)
    }

    /// Returns the chains in id order, except those that have neither files nor a saved state. They
    /// must be dropped before this run, which may remove their directory.
    pub async fn audit_chains(
        self: &Arc<Self>,
        files: FilesByChain,
    ) -> Result<Vec<AuditedChain>, Failure> {
        let mut signals = StopSignals::install()?;
        let counts = files.values().flatten().map(|file| file.last_height.0 - file.base_height.0);
        let epoch_count = counts.fold(0, u64::saturating_add);
        let chain_count = files.len();
        let audits = stream::iter(files).map(|(chain, files)| {
            let run = self.clone();
            spawn_blocking(move || {
                let result = run.audit_chain(chain, files, chain_count);
                result.inspect_err(|_| run.should_stop.store(true, Relaxed))
            })
        });
        let describe =
            || format!("auditing: {} of {epoch_count} epochs", self.read_epoch_count.load(Relaxed));
        let audits = audits.buffer_unordered(MAX_CONCURRENT_CHAINS).collect::<Vec<_>>();
        let mut work = std::pin::pin!(show_progress(describe, audits));
        let (results, interruption) =
            match signals.run_until_signal(async { Ok(work.as_mut().await) }).await {
                Ok(results) => (results, None),
                Err(failure) => {
                    self.should_stop.store(true, Relaxed);
                    print_notice("stopping after the current epochs");
                    (work.await, Some(failure))
                }
            };
        let results = results.into_iter().map(|result| result.expect("an audit does not panic"));
        let mut chains = results.filter_map(Result::transpose).collect::<Result<Vec<_>, _>>()?;
        chains.sort_by_key(|chain| chain.audit.get_summary().header.chain);
        match (interruption, &self.temporary_directory) {
            (None, _) => Ok(chains),
            (Some(failure), None) => Err(failure.with_note("run it again to continue")),
            (Some(failure), Some(_)) => Err(failure.with_note("only --state keeps the progress")),
        }
    }

    /// Returns `None` if the run is stopping, or there is nothing of `chain` to audit.
    fn audit_chain(
        &self,
        chain: ChainId,
        files: Vec<ExportFile>,
        chain_count: usize,
    ) -> Result<Option<AuditedChain>, Failure> {
        if self.should_stop.load(Relaxed) {
            return Ok(None);
        }
        let mut exports = files.into_iter().map(|ExportFile { path, pipe, .. }| {
            Ok((pipe.map_or_else(|| open_export(&path), Ok)?, path))
        });
        let first_export = exports.next().transpose()?;
        let origin = first_export.as_ref().map(|((_, header), _)| &header.origin);
        let cache_bytes = (CACHE_BYTES / chain_count as u64).max(MIN_CACHE_BYTES);
        let audit =
            SavedAudit::open(&self.state_directory, (self.network, chain), origin, cache_bytes);
        let Some(mut audit) = audit? else { return Ok(None) };
        audit.add_rotations(self.rotations.get().expect("group_files precedes the audit"))?;
        audit.record_rotations(&self.deployment_entries)?;
        let previous_height = audit.get_summary().header.height;
        let result =
            self.verify_exports(&mut audit, first_export.map(Ok).into_iter().chain(exports));
        // The reconciliation of several chains reads their saved states, also temporary ones.
        let is_discarded = self.temporary_directory.is_some() && chain_count == 1;
        let saved = if is_discarded { Ok(()) } else { audit.save() };
        let flow = result?;
        saved?;
        Ok(flow.is_continue().then_some(AuditedChain { audit, previous_height }))
    }

    fn verify_exports(
        &self,
        audit: &mut SavedAudit,
        exports: impl Iterator<Item = Result<(OpenExport, PathBuf), Failure>>,
    ) -> Result<ControlFlow<()>, Failure> {
        for export in exports {
            let ((reader, header), path) = export?;
            let mut read_height = header.base_height;
            let flow = audit.verify_export(reader, header, |height| {
                self.read_epoch_count.fetch_add(height.0 - read_height.0, Relaxed);
                read_height = height;
                match self.should_stop.load(Relaxed) {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            });
            if flow.map_err(|error| locate_error(&path, error))?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}
