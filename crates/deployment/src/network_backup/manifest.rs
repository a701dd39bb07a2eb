//! [`NetworkBackup`]: the directory of a network's backup, and its verification without a network.
//!
//! ```text
//! manifest.bin          the genesis, the cut, and the hash of each group's file
//! aggregator.backup     its last checkpoint is the cut
//! chain-N.backup        reaches at least the chain's header in the cut
//! chain-N-genesis.bin
//! GROUP.parts/          the immutable parts of that group's state, some linked from an earlier backup
//! objects/GROUP/        its history in the object store, likewise
//! ```

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_aggregator::{ChainCut, Cut, read_cut};
use buttonwood_chain::check_backup_holds_header;
use buttonwood_protocol::{
    ChainGenesis, ChainId, Checkpoint, Genesis, GroupId, Hash, NetworkId, NodeId,
};
use buttonwood_storage::{DataDirectory, DirectoryIdentity};
use buttonwood_transport::Endpoint;
use futures::future::join_all;
use tokio::sync::Semaphore;

use super::cut_check::{check_cut_registry, check_cut_sequence};
use super::trial_thread::run_trial_step;
use crate::backup::{BackupError, ObjectDirectory, unpack_backup};
use crate::error::IoContext;
use crate::files::{BACKUP_MANIFEST, CHAIN_GENESIS, PUBLIC_MODE, replace_file};
use crate::{ConfigErrorCode, Deployment, DeploymentError};

const MANIFEST_FILE: &str = "manifest.bin";
const GENESIS_SUFFIX: &str = "-genesis.bin";
/// Bounds the memory and the temporary disk space of restores, real or trial.
pub(super) const MAX_CONCURRENT_RESTORES: usize = 8;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BackupManifest {
    pub genesis: Genesis,
    pub cut: Checkpoint,
    pub file_hashes: BTreeMap<GroupId, Hash>,
    /// The chains that could not be copied, or whose copy may lack committed entries, with the cause.
    pub failures: BTreeMap<ChainId, String>,
    pub reused_bytes: u64,
}

pub struct NetworkBackupReport {
    pub network: NetworkId,
    pub cut: Checkpoint,
    /// The chains that the backup should restore and cannot, with the cause.
    pub failures: BTreeMap<ChainId, String>,
    /// Whether one of `failures` is of a file that the manifest lists.
    pub is_damaged: bool,
    /// The chains that are left to their members' own backups.
    pub omitted_chains: Vec<ChainId>,
    /// The bytes that came from an earlier backup instead of the network.
    pub reused_bytes: u64,
}

/// The groups' files in one directory.
pub(super) struct BackupFiles {
    pub directory: PathBuf,
    pub network: NetworkId,
    /// Holds the trial restores.
    scratch_directory: PathBuf,
    trial_slots: Semaphore,
}

/// Where a trial restore gets the group's objects.
pub(super) enum ObjectSource<'a> {
    /// The backup should have them. Each is read and verified.
    Backup,
    Replica {
        endpoint: &'a Endpoint,
        replica: NodeId,
        base_directory: Option<&'a Path>,
    },
}

impl BackupFiles {
    pub fn new(directory: &Path, network: NetworkId, scratch_directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            network,
            scratch_directory: scratch_directory.to_owned(),
            trial_slots: Semaphore::new(MAX_CONCURRENT_RESTORES),
        }
    }

    /// Returns the hash of the group's file, and what `inspect` finds in a trial restore of it.
    async fn try_restore<T: Send + 'static>(
        &self,
        group: GroupId,
        expected_hash: Option<Hash>,
        source: ObjectSource<'_>,
        inspect: impl AsyncFnOnce(&DataDirectory) -> Result<T, String> + Send + 'static,
    ) -> Result<(Hash, T), BackupError> {
        let _slot = self.trial_slots.acquire().await;
        // It also removes the files of a step that has panicked.
        let scratch = tempfile::TempDir::with_prefix_in(".restore-", &self.scratch_directory);
        let scratch = scratch.with_path("write in", &self.scratch_directory)?;
        let (path, parent) = (get_group_path(&self.directory, group), scratch.path().to_owned());
        if !path.try_exists().with_path("read", &path)? {
            return Err(BackupError::Invalid(format!("{} is missing", path.display())));
        }
        let identity =
            DirectoryIdentity { network: self.network, node: NodeId::Replica { group, index: 0 } };
        let trial =
            run_trial_step(async move || unpack_backup(&path, identity, &parent).await).await?;
        trial.summary.check_hash(expected_hash)?;
        match source {
            ObjectSource::Backup => trial.objects.verify_objects(&trial.cold_segments).await?,
            ObjectSource::Replica { endpoint, replica, base_directory } => {
                let base = base_directory
                    .map(|base| ObjectDirectory::new(&get_group_path(base, group), group));
                trial
                    .objects
                    .copy_objects(&trial.cold_segments, base.as_ref(), endpoint, replica)
                    .await?
            }
        }
        run_trial_step(async move || {
            // The closure takes the temporary directory too, which has to outlive the inspection.
            let trial = &trial;
            let value = inspect(&trial.data_directory).await.map_err(BackupError::Invalid)?;
            Ok((trial.summary.hash, value))
        })
        .await
    }

    pub async fn verify_aggregator(
        &self,
        genesis: Genesis,
        expected_hash: Option<Hash>,
        source: ObjectSource<'_>,
    ) -> Result<(Hash, Cut), BackupError> {
        let inspect = async move |directory: &DataDirectory| read_cut(directory, &genesis).await;
        self.try_restore(GroupId::Aggregator, expected_hash, source, inspect).await
    }

    pub async fn verify_chain(
        &self,
        ChainCut { first_header, header }: ChainCut,
        expected_hash: Option<Hash>,
        source: ObjectSource<'_>,
    ) -> Result<Hash, BackupError> {
        let (group, network) = (GroupId::Chain(header.chain), self.network);
        let genesis_path = get_genesis_path(&self.directory, header.chain);
        let inspect = async move |directory: &DataDirectory| {
            let genesis = CHAIN_GENESIS.read(&genesis_path, Some(network));
            let (_, genesis): (_, ChainGenesis) = genesis.map_err(|error| error.to_string())?;
            if !genesis.build_state().is_ok_and(|state| *state.get_header() == first_header) {
                return Err(format!("{} is not the chain's genesis", genesis_path.display()));
            }
            check_backup_holds_header(directory, &genesis, &header).await
        };
        Ok(self.try_restore(group, expected_hash, source, inspect).await?.0)
    }
}

pub(super) fn get_genesis_path(directory: &Path, chain: ChainId) -> PathBuf {
    directory.join(format!("chain-{chain}{GENESIS_SUFFIX}"))
}

pub(super) fn get_group_path(directory: &Path, group: GroupId) -> PathBuf {
    directory.join(format!("{group}.backup"))
}

impl BackupManifest {
    pub fn write(&self, directory: &Path) -> Result<(), DeploymentError> {
        let bytes = BACKUP_MANIFEST.encode(self.genesis.compute_network_id(), self);
        replace_file(&directory.join(MANIFEST_FILE), &bytes, PUBLIC_MODE)
    }

    pub fn build_report(&self, damage: BTreeMap<ChainId, String>) -> NetworkBackupReport {
        let omitted_chains = (0..self.cut.chain_count).map(ChainId).filter(|chain| {
            !self.file_hashes.contains_key(&GroupId::Chain(*chain))
                && !self.failures.contains_key(chain)
        });
        NetworkBackupReport {
            network: self.genesis.compute_network_id(),
            cut: self.cut,
            is_damaged: !damage.is_empty(),
            failures: self.failures.clone().into_iter().chain(damage).collect(),
            omitted_chains: omitted_chains.collect(),
            reused_bytes: self.reused_bytes,
        }
    }
}

pub struct NetworkBackup {
    pub(super) directory: PathBuf,
    pub(super) manifest: BackupManifest,
}

impl NetworkBackup {
    /// Returns whether `path` is the manifest or a chain's genesis in a backup's directory.
    pub fn is_metadata_file(path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        (name == MANIFEST_FILE || name.ends_with(GENESIS_SUFFIX))
            && path.with_file_name(MANIFEST_FILE).is_file()
    }

    /// Reads only the manifest.
    pub fn open(
        directory: &Path,
        expected_network: Option<NetworkId>,
    ) -> Result<Self, BackupError> {
        let path = directory.join(MANIFEST_FILE);
        match BACKUP_MANIFEST.read(&path, expected_network) {
            Ok((_, manifest)) => Ok(Self { directory: directory.to_owned(), manifest }),
            Err(error) if error.code == ConfigErrorCode::ForeignData => {
                Err(DeploymentError::from(error).into())
            }
            Err(error) if error.code == ConfigErrorCode::Unreadable && path.is_file() => {
                Ok(Err(std::io::Error::other(error.cause)).with_path("read", &path)?)
            }
            Err(error) => Err(BackupError::Invalid(error.to_string())),
        }
    }

    pub fn get_cut(&self) -> &Checkpoint {
        &self.manifest.cut
    }

    /// Checks that the aggregator's file ends at the cut, and that `deployment` can return to it.
    pub(super) async fn verify_cut(
        &self,
        files: &BackupFiles,
        deployment: Option<&Deployment>,
    ) -> Result<Cut, BackupError> {
        let BackupManifest { genesis, file_hashes, .. } = &self.manifest;
        let hash = file_hashes.get(&GroupId::Aggregator).copied();
        let (_, cut) = files.verify_aggregator(genesis.clone(), hash, ObjectSource::Backup).await?;
        if cut.checkpoint != self.manifest.cut {
            let cause = "the aggregator's file does not end at the manifest's cut";
            return Err(BackupError::Invalid(cause.to_owned()));
        }
        if let Some(deployment) = deployment {
            check_cut_sequence(&deployment.read_registry()?, &cut.checkpoint)?;
            check_cut_registry(deployment, &cut.registry)?;
        }
        Ok(cut)
    }

    /// Restores every group under `scratch_directory`, replays its log, and checks that each chain
    /// holds its header in the cut, and that `deployment` can return to that cut.
    pub async fn verify(
        &self,
        deployment: Option<&Deployment>,
        scratch_directory: &Path,
    ) -> Result<NetworkBackupReport, BackupError> {
        let BackupManifest { genesis, file_hashes, .. } = &self.manifest;
        let files =
            &BackupFiles::new(&self.directory, genesis.compute_network_id(), scratch_directory);
        let cut = self.verify_cut(files, deployment).await?;
        let checks = cut.chains.into_iter().map(|chain_cut| async move {
            let chain = chain_cut.header.chain;
            let hash = *file_hashes.get(&GroupId::Chain(chain))?;
            Some((
                chain,
                files
                    .verify_chain(chain_cut, Some(hash), ObjectSource::Backup)
                    .await
                    .err()?
                    .to_string(),
            ))
        });
        Ok(self.manifest.build_report(join_all(checks).await.into_iter().flatten().collect()))
    }
}
